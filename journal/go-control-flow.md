# Giving Go its branches back

## The problem

Two thirds of an executor's time for an event was the guest's own code: about 83 of 129 µs, on a busy 32-core Xeon VM.
The same harness built natively needed 74 µs for everything, its system calls included.

Go's compiler must be able to re-enter a function after any call, so it puts each function in a loop around a `br_table`,
and then sends every jump that way. For us an `if` cost an indirect branch and an epoch check. And because all paths
meet at the top of that loop, every register looks live across every call, so Cranelift spills it, and our transform saves it.

## What was built

`continuation::straighten_go` runs ahead of the transform, on modules that Go's linker has signed:

- Forward jumps become `br`. Backward ones get a real `loop`. The table is used only to re-enter.
- Nil checks, stack checks and calls to functions that can only panic become tail calls on cold paths. They are then no
  longer sites, and a function with no other call needs no resume copy.
- It writes branch hints, which the transform now keeps.

**It is not an equivalence for all Wasm.** If every segment stayed a way in, every segment would be a join, and most of the
false liveness would be back. So a function may be entered only where Go's runtime enters one: at the start, after a call,
or at the call that runs deferred functions. Anywhere else traps. The exact variant was not built. A function that is not in
the compiler's precise form is left as it is, so a Go release that changes the form loses the speed. One that kept the form and
added a new kind of entry would trap, deterministically; the tests of Go's standard library that we run are there to notice.

## Evidence

- 400 random webs of jumps and goroutine switches take the same path before and after.
- Go's tests of `encoding/json`, `time`, `sync`, `context` and `os` pass under random checkpoints, as before. Run once by hand:
  those tests of `runtime`, `reflect` and `iter` whose names concern defer, panic, stacks, channels, maps and calls (332 passed, none failed).
- On the busy Xeon the guest's part went from about 83 µs to 41, by profile. **That flatters it:** the runs were half an hour
  apart, and that machine's figures swing by half.
- On a quieter EPYC VM, one run each with nothing else changed: the executor took 179 µs an event without and 171 with.
  The anchor, which this cannot affect, took 24 and 29 in those runs; relative to it the executor fell by a fifth.
- Medians of three against v0.1.0, with the [other changes](cpu-per-event.md) too: the executor went from 193 µs to 158.

So the first profile promised much more than a quiet machine shows. Warm, an event replays in 33 µs on that EPYC VM, against 158
live. Most of the rest appears to be cold caches and wake-ups, which better code does not cure. Neither VM has hardware counters to confirm it.

## Later

Indirect calls went through each instance's own table, which is cold for every event; `wasm_pc_f_loop` alone was 3% of the
executor. They now [share a switch](where-the-delay-goes.md#a-table-that-every-instance-had-to-itself).
