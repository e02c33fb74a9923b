# A failover begins a long computation again

This bug is open. A fix is possible, and has not been made.

**How it shows.** A guest computes without making a host call, and its executor dies. The successor does all of that work again, so the user waits for that much longer, which can be over 30 s.
Nothing is lost, and the answer is the same. If executors fail more often than the computation takes, it never ends.

**Cause.** The [transform](continuations.md) lets a stack be saved only inside a host call. A guest can be [paused](interruption.md) in any loop, but its frames are then native ones, which cannot be moved.
So a capture waits for the next host call (`worker/src/runner/capture.rs`), and until then there is no new draft or checkpoint.

**What a fix would take.** [Two were worked out on paper](long-computations.md#why-a-failover-still-begins-it-again). Neither was built or measured.

- Make every loop a place where the stack can be saved. Every function with a loop, and all its callers, would need a resume copy, and a program that has written no chunk would have to be captured too.
  That changes prepared modules, which are a stored format, so it needs a new format level, and would not help modules that were prepared before.
- Let the standby compute too. That doubles the CPU time, and covers only one failover.

**Why it was not made.** The first is the right one. But it changes the code of every guest, where a mistake gives wrong answers, and modules near the transform's limits would be refused.
That was judged too large a risk just before a release, for a bug that costs only time.

**Until then,** a guest that computes for long can make any host call now and then, such as reading the clock.

**Test.** [A script](../known-issues/failover_repeats_a_long_computation_and_stalls_over_30_s.py) kills the executor near the end of a computation of 45 s, and is expected to fail.
