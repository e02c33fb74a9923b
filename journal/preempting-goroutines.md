# Preempting goroutines

## The problem

Natively Go has a monitor thread, which polls the network and signals any goroutine that has run for 10 ms. Under WebAssembly it has
neither. An independent review found two consequences in ordinary programs:

- Two goroutines that passed work over a channel kept a second user waiting for 19 s, until the work gave up. The scheduler looks at the
  network only when nothing can run.
- A program with 60 MB of live data trapped at 1 GiB, in 5 runs of 5. A collection began, its worker never got the core, and all garbage stayed.

`for !flag.Load() {}` is the hard case of the kind: it calls nothing that checks the stack, so Go's cooperative preemption cannot reach it.
And whatever preempts must do so at the same instruction in every replay.

## The options

| | |
|---|---|
| Ask for preemption every 4 MB that are allocated during a collection | Cures the second case alone. **Kept,** because fresh memory can be allocated in almost no steps. It costs nothing that can be measured (1.00). |
| Interrupt by the clock, and journal the step | Replay must then compare steps at each loop anyway, and every slice costs a record. Not built. |
| The compiler's own checks at loops (`-d=ssa/insert_resched_checks/on`), with a deadline that sets the stack guard | Measured below, without the deadline that it also needs. **It is unsound.** A `range` over a slice keeps its cursor in a `uintptr` across the back edge, on the rule that no call is made there (`cmd/compile/internal/walk/range.go`). This pass puts a call just there, so a collection can free the array, or move the stack that it is on. We read that, and did not wait to see it. |
| **Do what the signal does** | Chosen. |

`straighten_go` already knows each function's jumps. It now finds the tops of loops, and there compares the module's count of steps with a
deadline. Past it, the function stores its registers under its frame and calls `runtime.asyncPreempt`, with the loop as its return address. The
collector scans those two frames conservatively and does not move the stack, exactly as it does natively. The function is then entered again at the
loop. The SDK's runtime polls the network, sets the next deadline and yields. A test at the start of one function on each cycle of calls covers
recursion. The host takes no part, so modules that were prepared earlier are untouched.

- **A slice is 4 million steps, and begins again whenever the scheduler polls.** A program that waits for events never reaches the end of one, and
  makes no more host calls than before. A poll by a goroutine does not count, since `ReadMemStats` in a loop polls and never yields.
- **Copies are charged by their length,** a step for 32 bytes. Otherwise a loop that copies a megabyte would have slices of minutes.
- **The runtime's own functions get no test.** They would refuse anyway. The collector's idle worker stops for timers instead.

## Traps

- **A backward jump is not a loop.** Go puts a write barrier's slow path after the function's body, and jumps back to the store. An interruption
  there lets a collection begin between the test of the barrier's flag and the store. So loops are found by a depth-first search, and what follows
  a test of that flag is never one. The second rule is needed because a call that panics looks as if it fell through.
- **Go's table of unsafe points is too coarse here.** One program counter stands for a whole block, and has the value of its last instruction.
  `isAsyncSafePoint` would refuse for ever a loop that begins with a pointer's store. We ask only whether the rest of the function has any safe point.
- **Entering a loop from outside makes its registers look live in the loops around it.** So each level reads them back again, on the way in.

## Cost

CPU time against the SDK without slices, round by round in one process (`cargo bench -p driftwood-continuation -- compare`). Three runs or more, on a
shared machine and in a build without link-time optimisation. The same module against itself gave 0.96 to 1.03.

| | JSON | Sorting, hashing, a dot product and recursion |
|---|---|---|
| First version | 1.09 to 1.13 | 1.04 to 1.05 |
| only its tests at loops | 1.06 | |
| only its tests at the start of functions | 1.05 to 1.07 | |
| only the charge for copies | 1.01 | |
| **Entering the function again through Go's main loop, and not by a tail call** | **1.06 to 1.08,** once 1.12 | **1.02 to 1.03** |
| only its tests at loops | 1.04 to 1.06 | |
| only its tests at the start of functions | 1.04 | |
| with slices that never end | 1.06 to 1.08 | |
| with a `br_table` in the cold path, or with no way back from it | 1.07 to 1.11 | |
| The compiler's checks, with nothing to trigger them | 1.01 to 1.05 | 1.03 to 1.04 |

Machine code grows by 3 to 5%.

The tail call was dear because it could reach any function, and so the transform counted the frames of every caller of a function with a loop. Two other
guesses were wrong: that the cost was the preemption itself, which changes when the collector runs, and that it was the layout of the cold path.
It is the tests. They sit beside Wasmtime's own test of its epoch, which [costs Go 8%](interruption.md) and has the same purpose, so the way to get
it back is to let one test serve both. The runtime's code has no test, and it is much of what a streamed event runs.

## Evidence

- `go_busy.rs` runs twelve kinds of spinning beside a timer, a collection and a user. It also keeps lists only in registers while another goroutine
  collects without pause, with `clobberfree` and `gccheckmark`, through moves, and compares the result with native Go's.
- By hand, with slices of 1,999 steps, `GOGC=20` and `clobberfree`: the tests of `sync`, `sync/atomic`, `sort`, `slices`, `container/heap`, `reflect`, `encoding/json`,
  `math/big`, `regexp`, `compress/flate`, `text/template`, `iter`, `weak`, `unique`, `strings` and `context`. Over 2,000 passed. Three failed for want of a file or of a listener.
- The review's second user now waits 0.03 s, and its conversation ends in 174 MB, in 5 runs of 5.

## What is left

A goroutine is not stopped inside one call of the runtime, such as a copy of a gigabyte, nor in a loop of `reflect` or of assembly that calls nothing.
Natively it is not either. A module from a plain `go build` has no slices.
