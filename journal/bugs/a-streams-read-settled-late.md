# A web stream's `read` settled late

2027-01-09. Found by the web-platform-tests for streams, run in a program and in Node.js 20. [An earlier pass](typescript-differs-in-small-ways.md) had left five differences, without their names.

**How it showed.** Of 1,166 tests, Node.js passed 1,154 and a program 1,158. Six failed only in the program. Four of those need `WebAssembly`, and their error says so.
In one, a reader's `closed` settled before the `read` that took the last chunk, so code that sums up at `closed` would miss that chunk. In the other, `pipeTo` called a `then` that the project had replaced.

**Cause.** A script must not end while it reads, so `read` and `pipeTo` returned `promise.finally(…)`. That settles three microtasks later, and looks `then` up. A server does not count its reads, and had neither bug.

**Fix.** A read is counted inside the package, as its promise is made and settled. `pipeTo` and `fetch` use the `then` that the program started with.
Returning the package's promise with a handler of ours beside it was not built, since that would hide an unhandled rejection.

**Test.** Two probes in `platform/completions.js`, which are compared with Node.js.

**Cost.** A program needs a new build.
