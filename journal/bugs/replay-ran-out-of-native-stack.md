# A replay ran out of native stack where its run had not

**Found by** reasoning, in [an earlier fix](native-stack-overflow-is-retried-for-ever.md).

**How it showed.** A function with one local kept 700 products in its compiled frame, and recursed 27,000 deep. Saved now and then on the way, it exited. Its replay overflowed, which counts as a divergence.

**The cause.** A capture empties the native stack, and a replay takes none. The [count of values](../stack-depth.md) should end a recursion first, but does not know what the compiler keeps.

**The fix.** Captures fall only between chunks. So a replay that is over 1 MiB deep there empties the stack as a capture would, which the guest cannot tell. The depth is measured between the addresses of host calls.

**Not chosen.** Going by the count of values, which is just what such a guest defeats. Unwinding after every chunk, which every replay would pay for. A larger stack for replays: each capture gives the run a whole new one.

**Test.** `a_replay_has_native_stack_for_all_that_a_run_had_which_was_saved_on_its_way_down`.

**Cost.** Two stores for each host call. No format changes.

**What is left.** A run that came within 1 MiB of the 256 can still overflow in its replay, as can one whose first host call was already deep, or whose frames are larger on another kind of processor.
