# SDKs for Python and TypeScript

[Components](components.md) made the interpreters run. This is about making code that people already write run in
them. Figures are from a shared 32-core VM with a load average of 100 to 250; the tables are in
[docs/benchmarks.md](benchmarks-up-to-0.3.0.md#three-languages-on-a-cluster).

## When the author's code runs

Both toolchains run the entry module during the build, and save the memory. Left like that, a top-level
`os.environ["MODEL"]` fails, and a top-level random id is the same in every program. So the entry module is ours,
and the author's runs as a script when the program starts.

For Python that alone would compile the OpenAI SDK at every start, into each program's private memory. An earlier
prototype preloaded every module instead, which took its memory from 24 to 116 MB. We read the `import` statements
at the top of the project's files, and load only those libraries, along with a short list of what they import on
first use. Everything else is loaded from the bundle on demand.

The standard library exists only inside componentize-py, which mounts it for the build. Our entry module copies it
out while it can see it. The bundle travels in a custom section of the component and not in the manifest's `files`,
so that the module works under any manifest, and under `driftwood run` with none.

## TLS that does nothing

The interpreter has no TLS, and needs none. Patching each client's way of starting TLS would tie us to their
insides. Our `ssl` instead implements `wrap_socket` and `wrap_bio` as pass-throughs, and `urllib`, `asyncio`, `httpx`,
`requests` and `aiohttp` each fetched an `https://` URL with no patch. The price is a few more copies per read.

## Waiting for a socket in JavaScript

StarlingMonkey's event loop polls only its own timers and requests.

| Option | |
|---|---|
| Look at the socket on a timer | Journals every look, delays input, and the program never sleeps. |
| An event loop of our own, over `wasi:io/poll` | We would own `fetch` too, and the engine's other tasks would starve while we block. |
| Dress connections up as `fetch` | Needs uploads that stream, which no effect has, and the engine leaks each request's handles. |
| **Tie the next timer to an event** | One host function: the timer's pollable becomes ready when the socket does. |

Only the last was built. It relies on the engine running a timer whose pollable is ready, without looking at the
deadline. The engine is pinned, and the tests would hang if that changed.

## What went wrong

None of these showed in the tests that stream through faults. They came from writing other kinds of program.

- **JavaScript ran out of memory** before two million small objects, whatever the manifest allowed. The engine stores
  a limit of 32 MiB on its collected heap, with no setting. The lab's harness did not notice, because the bytes of
  long strings are not counted. The build now rewrites that constant.
- **Everything that JavaScript sent was kept.** Echoing 30 MB grew the process by 27 to 40 MB, each time. The
  generated bindings free an import's arguments when the export returns, and ours never does. With one more call in
  the bindings, the same rounds grew it by 0 to 3 MB. Both repairs are in `sdk/js/repairs.js`, and each has a test.
- **A timer fired early,** by 2 µs, said the lab. It had not: the engine's `performance.now` passes through a 32-bit
  float. We replaced the function and kept the check.
- **`import requests` made the first name lookup trap.** urllib3 binds a socket while it is imported, and the C library
  kept the build's handle to the network. Sockets now fail during preloading.
- **Python's exit code was always 0 or 1,** which is all that its C library can say. The SDK imports `exit-with-code`.

The two repairs edit someone else's binary and generated code. Building the engine ourselves would be cleaner, and
would also let us fix its leaks, but authors would need a C++ toolchain or a download from us. They were
[fixed from outside](interpreters-memory.md) instead.
