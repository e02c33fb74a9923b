# Sleep

*A sleeper no longer keeps an executor for ever: see [long sleepers](long-sleepers.md).*

## The problem

An agent mostly waits for a person, with 100 MB or more in memory.

## The choice

*Since [each program has a process](a-process-for-each-program.md), falling asleep ends that process, and a sleeper changes owner without waking.*

After 20 s with nothing to do and no timer near, a program that has been checkpointed drops its instance. Its host state stays, so it keeps its
connections, and can attach to an anchor or show its console without waking. Waking is a lazy restore with no tail.

We did not build the alternative, which is to leave it to swap: that needs a swap device, and keeps page tables for every heap. A checkpoint exists anyway.

Its layers are first copied to the executor's own disk, so that waking does not depend on the store. That copy is [paced](sharing-a-disk.md) and
can take a while, so it is abandoned if the program runs again. Otherwise the next checkpoint would wait behind it.

## Measured

Harnesses of 100 MB with replicated stores, one run each, on a 32-core VM that ran the three at once:

| | |
|---|---|
| The executor's PSS with 1 sleeper, and with 101 | 37 MB, 104 MB: **0.67 MB each** |
| Its peak RSS while the 101 were awake | 13.7 GB |
| First token after sleep, 27 wakes, layers dropped from the page cache | p50 38 ms, worst 97 ms |

A development build with 1 and 30 sleepers gave 31 and 62 MB, which is 1.07 MB each, so part of the growth is probably not per program. PSS leaves out the
kernel's memory, and the VM's host may have had the dropped blocks in a cache of its own.
