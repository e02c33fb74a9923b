# Components

Python's and JavaScript's toolchains emit WASI 0.2 components, and their programs need what Go's get: replay,
and a checkpoint in the middle of any call. Figures are from a shared 32-core VM under heavy load; the tables are
in [docs/benchmarks.md](benchmarks-up-to-0.3.0.md).

## One module, or the engine's components

Wasmtime runs components, but keeps their handle tables and the state of each call to itself, and gives the host
no way to the memory or globals inside. A checkpoint needs all of those. So a component is flattened into one core
module when it is deployed, and from there on the transform, images and journal do not know the difference.

An earlier prototype flattened with Wasmtime's own translator, an unstable internal crate, in 0.5 s. Real
components turned out to need little of it: componentize-py has 14 core modules and componentize-js 4, on one
memory, and their nested components only rename exports. Following aliases over `wasmparser`, which we had already,
takes 0.3 to 0.5 s for either and adds no dependency. The price is that calls between components and resources
defined by the guest are refused.

Constant expressions are evaluated while merging. That is required, since they may read only imported globals and
none are left, and it keeps data segments at fixed addresses, which is what lets programs share initial memory. A
hundred waiting Python programs took 0.36 MiB each, of 15.7 MiB that each one sees.

## No generated bindings

| Option | |
|---|---|
| Wasmtime's `bindgen!` | Produces code for its component runtime, not for core imports. |
| A generator of our own, over vendored WIT | A build step, a copy of the WIT, and one set of bindings for each version that adds a case or a function. |
| **Interpret the types that the component declares** | One lifter and one lowerer. A host function is a line or two that names its arguments. |

Only the last was built. Each import's name in the flattened module is its type, so the module describes itself
and the artifact's format did not change. Versions mix freely, which they must: one JavaScript component imports
`wasi:io` 0.2.12 and `wasi:http` 0.2.10.

The compiler no longer checks a host function against its WIT. A test does instead: it borrows the 177 imports of a
real Python component and calls each with arbitrary arguments. 131 returned at least once. Of the rest, 30 belong to
UDP or to serving HTTP, which we lack, and 16 need a state or arguments that the test does not hit on; the Python
and JavaScript tests cover some of those.

## Allocating for results

A result with a list needs memory from the guest's `cabi_realloc`. Calling that from the host would put host frames
between the guest's, on a second fiber. Instead the host lays the result out and returns, and a few instructions
of glue ask what to allocate, block by block. Those questions are not host calls: they are not counted, and no
checkpoint is taken at them. An allocator that calls the host traps, as the component model says it must. So no
checkpoint holds half a result, and none shows in a digest.

## Waiting without changing anything

A blocked call is attempted any number of times, and replay will not attempt it as often as life did. Decoding an
HTTP response as it arrives would consume bytes during such attempts, and move acknowledgements. So the decoder only
looks, and bytes stay in their stream until there is something to hand over. That took one new kind of waiting in
the host: for more than *n* unread bytes.

## What went wrong

- `fetch` to an address with a `tcp://` rule was refused only after the connection had been opened. A test
  caught it.
- StarlingMonkey is made to serve one request, and never drops the handles of a `fetch`. So handles are bounded by
  their weight and not their number, a connection closes when its answer has been read and not when its handle is
  dropped, and the oldest of 128 unread answers is discarded. With 20 response headers,
  each `fetch` added 0.9 KB to every later checkpoint and about 4 KB to the guest's memory, and the program failed at
  our 64 MiB bound between its 20,000th and 25,000th. Our SDK has since got [a `fetch` of its own](interpreters-memory.md).
- JavaScript after a resume costs 1.12 to 1.14 times the untransformed module, close to the aim of 1.15, and one
  noisy run gave 1.16. Python stays within 1.05. We did not look into why they differ.
