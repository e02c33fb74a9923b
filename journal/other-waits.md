# What else a user waits for

2027-01-08. Release builds. *Quiet* is a 32-core VM that ran nothing else, and *busy* is ten cores of a loaded one. Each figure is of one run unless there are several.

| | | Machine |
|---|---|---|
| `driftwood start` of the Go template, six times | 29 to 53 ms | Busy |
| A prompt of 20 MB, until its first token: the median and the worst of 28, with the guest's own encoding | 0.38 s, 0.66 s | Busy |
| A drain of 133 streaming programs of 2 to 4 MB, to one other executor | 3.5 s | Busy |
| The same with 30 to 70 MB. The worst stall was 304 ms | 7.8 s | Quiet |
| A deploy of the Go template, which is 55 MB | 11 s | Quiet |
| The same | 25 to 27 s | Busy |

## Drains

At that slope, 133 heaps of 125 MB would take about 15 s of a spot machine's 30, so nothing was changed. With only two executors no standby had to be replaced, though. In a larger cluster `drain`
also waits until the executor is nobody's standby, and that was not timed.

## Deploys

A deploy is the worst, and it is also nearly all of [a Go edit under `dev`](edit-and-run.md#go-misses-the-aim). Of about 85 CPU-seconds, Cranelift has 72, spread thinly. Some 7 s can use only one core: 2.8 in the
controller, 1.8 in preparing, 1.6 in linking and about 1 in each executor. A third or more of that is faulting in fresh pages, for copies of a module of 91 MB and machine code of 144.

| One after another, on the quiet machine | Seconds | The compilers' CPU: user, system |
|---|---|---|
| As it was | 11.0 | 77, 4.0 |
| Cranelift without optimisation | 11.1 | 68, 4.4 |
| That, and its single-pass register allocator | 12.7 | 46, 4.1 |
| `malloc` with huge pages, 64 MB of padding and no trimming, in every process | 9.1 | 75, 1.5 |

I had expected the quick allocator to halve the wait. It takes a third off the CPU, which would show on a laptop, but Wasmtime does not trust it with hostile code.

Two small changes were kept:

- **The compiler's `malloc` uses huge pages.** Padding was left out, as it counts against the compiler's limit on memory. In three alternating pairs on the busy machine, with the setting in every process, the compilers' system time
  went from 2.8, 2.6 and 2.3 s to 2.5, 2.4 and 2.0. The wait, 25.2, 26.3 and 27.3 s against 25.1, 27.6 and 23.6, showed nothing beyond the noise.
- **The module is stored while it is compiled,** and not afterwards. That hides one upload of 91 MB, and was not timed.

**So a deploy and a Go edit are about as slow as they were.** More than 16 threads would save at most 2.4 s on 32 cores, but the memory that a module may need would then depend on the machine.
A real cure has to compile less: only the functions that have changed, or only those that run.
