# A failover began a long computation again

**How it showed.** A guest computed without making a host call, and its executor died. The successor did all of that work again. In a computation of 45 s,
the user waited 43 s longer. If executors failed more often than the computation took, it never ended.

**Cause.** The [transform](../continuations.md) lets a stack be saved only inside a host call. A guest can be [paused](../interruption.md) in any loop, but its frames are then native ones, which cannot be moved.

## The options

| | |
|---|---|
| Let the standby compute too | Doubles the CPU time, and covers one failover. Not built. |
| A flag that the host sets, on which a loop unwinds | The checkpoint would lie between two chunks and differ from the one before with no chunk to show it. Drafts, lineages and the policy all count chunks. Not built. |
| **A real host call, after a fixed number of steps** | Chosen. It is counted, so it makes a chunk, and nothing outside the runtime had to change. |

Each loop, and one function on each cycle of direct calls, compares the count of steps with a deadline. Past it, the guest calls the import `tick`. The host
counts that as a call only if 2²⁶ steps have passed since the last one, and otherwise says how many are left. So the deadline need not be saved, other
imports need not move it, and a guest that waits now and then journals nothing new. A tick also ends the time slice, so that a replay which has
diverged into a loop is still stopped for its steps. Go from the SDK gets no ticks, because [its own slices](../preempting-goroutines.md) make a host call.

## Cost

CPU time of `crates/runtime/benches/components.rs`, against the same guest without ticks, round by round on a shared machine. An interpreter runs in its
resume copy from its first checkpoint on, so the second figure of each pair is the one that counts.

| | Python, fresh | resumed | JavaScript, fresh | resumed |
|---|---|---|---|---|
| No ticks | 1 | 1.01 to 1.04 | 1 | 1.04 to 1.09 |
| In every loop | 1.01 to 1.03 | 1.07 to 1.09 | 1.04 to 1.07 | **1.27 to 1.45** |
| In none that is innermost and calls nothing | | | 1.08 | 1.12 |
| In none over 20 KB, which leaves the interpreter's own loop out | | | 1.01 | 1.08 |
| In none under 20 KB, in functions over 50 KB | | | 1.09 | 1.10 |
| **In every loop, but for innermost ones that call nothing, in functions over 48 KiB** | 1.06 to 1.10 | 1.08 to 1.10 | 1.04 to 1.05 | 1.08 to 1.10 |

So Python pays about 5%, and JavaScript 1 to 4%. Machine code grows from 64 to 75 MB and from 76 to 97 MB, and took 29% and 13% longer to compile, in one run each.

JavaScript's collapse was not a matter of peeling, as we first thought: the same loops were peeled with and without ticks. Any one of three ways of taking
sites out of the interpreter cured it, so it is presumably the register allocator, and another engine could meet it again. Peeling did bite Python: the loops
that now had sites took the sum 72 bytes past the budget, and the outermost loop of the interpreter was left out. Small loops that only tick are no longer charged.

Wasmtime's epoch is tested in the same places, and [costs an interpreter a quarter](../interruption.md). A tick could end time slices too, and replace it. That needs an
engine without epochs for modules of level 2, and a charge for long copies. It has not been tried.

## What is left

These are still saved only at their own host calls, and [the log is trimmed around them](../long-computations.md) as before:

- A module of level 1.
- One innermost loop that calls nothing, in a function of over 48 KiB.
- Recursion through indirect calls alone, with no loop anywhere in it.
- A loop of very slow steps, such as copies of many megabytes, is saved that much less often. Go charges for those.

## Tests

`a_guest_that_makes_no_call_is_saved_while_it_computes` moves a loop and a recursion at each tick. The transform's fuzzer suspends and moves its random modules
in their ticks too. The executor's tests of long computations now use a guest without ticks.
