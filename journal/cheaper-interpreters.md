# What our own code costs a Python or TypeScript agent

2027-01-08

**The problem.** An independent review found that the interpreter is 60% of what a streamed event costs an agent with an official
SDK, and that our own shims were the cheapest part of that to mend. The aims were 1.4 times native for Python and 2.4 for TypeScript, over all nodes.

## How it was measured

The machine was a shared 32-core VM with a load average of 30 to 140, where the same module took 1,700 µs for an event in one minute and 2,800 in
another. So variants ran **side by side** on the same four cores, as several processes each of the template's agent under `driftwood run`, a release build of
`67907d9`. Times are the whole process's, with its built-in anchor, and compare only within a table. Copies of one variant mostly agreed to within 3%.
One process for each variant, with evenly spaced events, could not rank changes of 5%.

A throwaway patch reported each module's own count of steps, and its host calls by name. Noise cannot touch those.

| Where the time went before, by `perf` | Guest code | Driftwood and its C library | Kernel |
|---|---|---|---|
| Python | 79%: 28 in the bytecode loop, and no other function over 2 | 13% | 8% |
| TypeScript | 72%: 20 in the bytecode loop, and 8 looking up properties | 16% | 12% |

A step of Python's takes about 100 ns here. We infer that the time goes to cold caches, since the VM has no counters.
That would explain why time falls by about half as much as Python's steps do: code that runs twice for an event is warm the second time.

## TypeScript

At 25 events a second, three processes each. Each row adds to the one before, so a change's own gain is the difference.

| | µs for an event | Steps | Host calls |
|---|---|---|---|
| Before | 1,549 | 27,200 | 46 |
| Stacks are saved only for async functions' promises | 1,442 | 26,400 | 22 |
| One `pull` for as long as the stream has room | 1,424 | 25,400 | 18 |
| Bindings by hand for reading, writing and waiting | 1,342 | 24,600 | 18 |
| **Writes skip the queue while it is empty; imports by name** | **1,294** | 24,000 | 18 |
| Not kept: no stream at all under `for await`, as an upper bound | 1,141 | 21,900 | 16 |
| Node.js 20 | 896 | | |

The pages that change in 10 s, at 50 events a second, fell from 4.8 MB to 1.5 MB (two processes each, one window).

- **Stacks.** The review's prototype turned async stacks off, which loses an error's frames from before an `await`. Node.js has those. But
  the engine takes them only from the promise of an async function, so `build/promises.js` keeps exactly those, and a streaming loop of
  generators makes none. A probe compares such a stack with Node's.
- **The streams package stays.** With no stream at all, another 10% would go, and a correct one of our own would get only a part of that. It would have
  to replace pipes, tees and byte streams too, since they share its insides. So only our source changed, and the order of a stream's microtasks is still the standard's.
- **The generated bindings** made a view of all memory, and several other objects, for each call.

| Tried, and not kept | Result |
|---|---|
| The engine's portable baseline interpreter, which has inline caches (`ENABLE_PBL=1`) | 1,384 µs against 1,371, and 13% more steps. One process each. |
| Editing the clock readings out of the engine's `RunScript` | No host call fewer: that timer was off already. The 11 readings that remain are probably the collector's, which is about 3% of the profile in all. |

## Python

The same, in a run of its own.

| | µs for an event | Steps | Host calls |
|---|---|---|---|
| Before | 2,283 | 18,900 | 22 |
| A lone thread polls the host without taking a turn | 2,132 | 16,600 | 16 |
| **A socket that does not block skips the scheduler's wrappers** | **2,118** | 16,300 | 16 |
| CPython 3.14, from conda-forge | 905 | | |

After that, our own code was some 350 of an event's 5,900 bytecodes. The review had counted 1,400.

**Filling the allocator's holes** had [gained nothing for a first answer](interpreters-memory.md#what-python-wrote-to), so we did not expect much. But a streaming agent changed
a thousand pages in 10 s. The allocator uses the smallest free block first, and the build leaves those all over the heap.

| At 50 events a second | Pages changed in 10 s, MB | CPU against no filling | Module, MB |
|---|---|---|---|
| No filling | 3.5 to 5.0 | | 97.0 |
| **Fill until 16 KiB come in a row** | 2.0 to 2.8 | 2% less (four each) | 97.1 |
| Until 1 MiB does | 0.8 and 2.2 | the same (three each) | 101.3 |
| That, with blocks of 512 bytes first | 2.0 | the same | 105.6 |

The windows were not aligned with turns, and a turn's request changes many pages, so the last three rows cannot be ranked. We kept the one that costs nothing.

| Tried or considered, and not kept | Why |
|---|---|
| Calling each pass of the event loop through C | Once a stack has been saved, the outermost bytecode loop runs in its [resume copy](continuations.md), which was 7% of the profile, so two copies compete for the caches. This avoided that, and gained 0.4% in one run and 1.7% in another of eight processes each. Too little for changing asyncio. |
| Skipping the second poll of each event, whose timeout is zero | A loop that is late for both an answer and its timeout would see the timeout first. Not built. |
| A short path while other threads wait for deadlines | Not built. An agent with such a thread, like an exporter of traces, still pays for a whole turn. |

## Inputs that it was not tuned to

| µs for an event, before and after (steps) | Python, without the filling | TypeScript |
|---|---|---|
| Anthropic's SDK, three processes each | 2,399, 2,239 (19,200, 16,500) | 1,624, 1,440 (12,900, 9,600) |
| Events of 2 KB, two each | 3,020, 2,857 (26,100, 23,400) | 3,885, 3,601 (224,000, 218,000) |
| A turn with a prompt of about 20 MB, in ms, one each | 115, 110 | 212, 144 |

TypeScript's steps grow by 100 for each byte of an event, as OpenAI's SDK looks at every byte twice. We patch no such package.

## In a cluster

`benchmarks/languages.py cpu-dense LANG --replicated` and `native-dense`: 160 agents at 20 events a second on two executors, on ten cores. The nodes are
`67907d9`'s in every run, so only the guest differs. These are single runs, one after another, and the rest of the machine moved them by more than the changes did.

| µs for an event: all nodes (workers' user time) | Python | TypeScript |
|---|---|---|
| With a load average of 20 to 40: native | 706 | 673 |
| &emsp;before | 2,074 (1,316): 2.9× | 1,343 (862): 2.0× |
| With one of 75 to 135: native | 864 | 806 |
| &emsp;before | 2,790 (1,674): 3.2× | 1,806 (1,050): 2.2× |
| &emsp;**after** | 2,268 (1,383): **2.6×** | 1,691 (875): **2.1×** |

Python's other nodes were a fifth cheaper in its run after than in its run before, so most of that gain is the machine's. Believe the 7 to 9% above.
TypeScript is within its aim here, but was before too, since Node.js also runs cold at this rate. Its 3.9× on thin executors at 100 events a second was not measured again.

**Python misses its aim by far, and no shim can close that.** What is left is the libraries' own bytecode, in a CPython that costs about twice the native one.
Ours has neither `pymalloc` nor computed gotos. The leads are in the machine code: hints that move cold
blocks out of line, hot functions placed together, and a build with `pymalloc`. None was tried.
