# The memory of Python and JavaScript programs

Three things were wrong. A TypeScript harness failed after some 20,000 requests. One that kept 1 MB grew to 200 MiB.
And each Python program with the OpenAI SDK had 20 MB of its own. Figures are from a shared 32-core VM with a load
average of 30 to 100, and from single runs: sizes repeat well there, and times do not.

## What JavaScript leaked

StarlingMonkey is made to answer one request and be thrown away. To learn what else it keeps, we ran some fifty small uses
of its APIs 240,000 times each, and the doubtful ones 1,600,000 times, and watched the size of memory.

| Each use of | Leaves behind, in bytes | Now |
|---|---|---|
| `fetch` | 4,000, and 900 on the host (measured [earlier](components.md)) | ours |
| `new URLSearchParams` | 208 | a library's |
| `new URL`, without and with a base | 58, 159 | a library's |
| `new Request` | 145 | ours |
| `new AbortController` | 113 | ours |
| `new FormData` | 48, and all of each `File` | [ours](bugs/typescript-blobs-end-the-program.md) |
| A rejection that nobody handles | 428 | [freed](bugs/dropped-answers-used-up-the-streams.md) |
| Timers, events, streams, `Headers`, `Response`, `Blob`, text, crypto | 0 | |

The official SDKs make a `URL` and an `AbortController` for each request, so mending `fetch` alone would have left a
slower leak.

| Option for `fetch` | |
|---|---|
| A newer engine | We have the newest. |
| The host reclaims finished handles | It cannot know that the guest is done with them, and the guest's 4 KB would stay. |
| Ours, over `wasi:http` | Many handles to release, through generated code that leaks its arguments. |
| Ours, over a socket | An interpreter would decode each event's chunk framing. |
| **Ours, over four host calls** | They share the code behind `wasi:http`, and add nothing to a checkpoint's format. |

Only the last was built. Ordinary code often looks at a status and never reads the body. We read four pieces ahead,
which finishes most such answers, and close the rest once the collector has taken their stream. The collector is
deterministic, so replay closes them at the same call.

## Why JavaScript grew to 200 MiB

That was no leak, but a browser's settings: a nursery of up to 64 MiB, and no collection until 40 MiB of objects or
57 MiB of buffers, or twice that when busy. Wasm never returns a page. The engine has no way to change them, so the
build finds them in its memory by their values. That also replaced our edit of its machine code.

The lab's harness at 500 events a second, with the variants side by side. The executor's final PSS includes its own
fixed costs, and the first row also has the engine's `fetch`.

| Nursery, and smallest heap | Four harnesses of 1 MB | CPU per event | Three of 50 MB | CPU per event |
|---|---|---|---|---|
| 64 and 27 MiB, as it comes | 351 MB | 403 µs | 530 MB | 427 µs |
| 4 and 8 MiB | 191 MB | 441 µs | | |
| 1 and 2 MiB | 96 MB | 422 µs | 385 MB | 472 µs |
| **0.25 and 1 MiB** | 82 MB | 410 µs | 314 MB | 473 µs |

So it may cost up to a tenth more CPU. The worst delay with large heaps rose from 217 to 295 ms, on a machine too
busy to say why.

## What Python wrote to

Programs share the heap that the build leaves, until they write to a page. It was already frozen against the
collector. We compared a program's memory before and after its first answer, word by word. Half of the changed pages
differed in fewer than four words, and most of those words were in classes that the program never used.

| Private pages of the template's agent, MiB | Listening | After one answer |
|---|---|---|
| As it was | 10.6 | 21.3 |
| No abstract checks on pydantic's models | 7.4 | 14.2 |
| That, and the allocator's holes filled | 7.3 | 14.2 |
| **That, and every object immortal** instead | 2.8 | 7.0 |
| All three | 2.7 | 6.9 |

- **One `isinstance` wrote to thousands of classes.** Pydantic 1's models are abstract, so a check that fails asks every
  subclass, and each remembers the answer. The price of the fix is that `Model.register` has no effect.
- **Reference counts** were most of the rest. CPython leaves an immortal object's count alone, but has no call that
  makes one. The guest lists its objects' addresses, and the build sets one byte of each in the component. Listing
  them adds 6 MB to the shared heap, which no program touches.
- **Filling holes** was our first guess, and gained next to nothing. It was not kept, until it proved to
  [halve the pages that streaming changes](cheaper-interpreters.md#python).

Much of what remains is the interpreter specialising bytecode in place.

## What holds it

`tests/languages/ageing.rs` takes each language's template through 1,800 connections and requests, and
`fetch.rs` makes 9,000 requests, and abandons their answers in every way we know. Both compare linear memory and the host's state.
Run once for 120,000 turns, [none of them grew](benchmarks-up-to-0.3.0.md#three-languages-on-a-cluster).
