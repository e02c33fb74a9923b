# A removed program's files waited behind a sweep

**Found by** [the check of promises for 0.5.0](../promise-check-for-0.5.0.md#what-the-product-did), once: they stayed for over 100 s on an executor whose disk had been full. An independent review proposed the cause.

**The cause.** An executor's files of a removed program go once it has reported them to the leader. One loop made that report, and then read from the store the whole checkpoint of each chain that had run out of room, one after another.
With 30 such chains and a store that does not answer, the test got fewer than two reports in a minute, for three. That this is what happened then is not proved.

**The fix.** The report has a loop of its own. It costs nothing.

**Test.** `leftovers_are_reported_while_chains_that_ran_out_of_room_wait_for_the_store`. A first version with one chain passed without the fix, since each reading gives up after some seconds.

**What is left.** A file that the disk refuses to delete stays until the executor restarts. A removed parent's files stay, rightly, for as long as a failed fork needs them.
