# A replay ran out of native stack where its run had not

**Found by** reasoning, in [an earlier fix](native-stack-overflow-is-retried-for-ever.md).

**How it showed.** A function with one local kept 700 products in its compiled frame, and recursed 27,000 deep. Saved now and then on the way, it exited. Its replay overflowed, which counts as a divergence.

**The cause.** A capture empties the native stack, and a replay takes none. The [count of values](../stack-depth.md) should end a recursion first, but does not know what the compiler keeps.

**The fix.** Captures fall only between chunks. So a replay that is over 1 MiB deep there empties the stack as a capture would, which the guest cannot tell. The depth is measured between the addresses of host calls.

**Not chosen.** Going by the count of values, which is just what such a guest defeats. Unwinding after every chunk, which every replay would pay for. A larger stack for replays: each capture gives the run a whole new one.

**Test.** `a_replay_has_native_stack_for_all_that_a_run_had_which_was_saved_on_its_way_down`.

**Cost.** Two stores for each host call. No format changes.

## The second fix: the journal says where the stack was empty

**What that left.** A run that came within 1 MiB of the 256 could still overflow in its replay, and so could one whose first host call was already deep.

**The plan** was to give replays a few MiB more than runs. Wasmtime cannot: the limit belongs to the engine, and is fixed when a fiber begins. A replayed guest also goes live on the fiber that it has, so its run would get the larger limit too.
Nor would it have mended the second case, where the replay needs all that the run had used before its capture.

**The fix.** A run that goes on from an empty native stack journals `EmptyStack`, and a replay empties its own at the same call. That is two bytes and one unwinding for each capture. Older journals lack the record, so the rule of 1 MiB stays for them.

**Two wrong attempts.** The first skipped the unwinding if the replaying guest was parked. But a guest that has not started is parked too, and its first call may be deep. It also unwound any module, and a test replays journals on one that was never prepared.

**Tests.** `a_replay_has_native_stack_for_a_run_whose_first_host_call_was_deep`, and `a_replay_has_native_stack_for_a_run_that_came_to_its_very_edge`, which searches for the deepest run that fits.

**What is left.** Frames may be larger on another kind of processor. A capture in the middle of a replay is not journaled, so a run that follows one has only the rule of 1 MiB until its own first capture.

## An attempt for a capture in the middle of a replay

**The idea.** A program that has been unwound in a replay sets `must_empty_stack` as it goes live. The run then journals `EmptyStack` like any other, so no format changes, and no replay does. That is three lines.

**Why it was taken back.** Its test passed without it too, so the bug has not been shown. That guest was captured 40 frames down in a replay, replayed one more chunk, went live, and recursed to the very edge.
But it had finished no host call by the capture, and a replay stops after its last finished call, so it was probably captured before its start. The next try should have it yield before it first blocks.

Frames that are larger on another kind of processor were not tried, for want of a second kind.
