# A quiet link hid the loss of large packets

**Found by** seeds 3109801390 and 4109011536 of the simulation, at a1e74b83.

**How it showed.** Large packets were lost between one anchor and several executors. A program was moved to an executor whose link to that anchor looked sound, and that link then broke too.
The wait before an effect may leave an anchor began again on each, so a call of the model brought nothing for over 30 s. In the other seed, a call with `retry = "never"` was sent into such a link, 15 s into the fault.

**The cause.** Only a link's [first message was padded](lost-large-packets-stall-users.md). If the path went bad later, a link that carried only pings went on counting as sound.

**The fix.** Each end pads one message in every 3.5 s. All links on a bad path now break within about 8 s, and none is made again until it carries large packets.

**Not chosen.** Carrying an effect's wait from one executor to the next. That is a new format, and the leader would still move programs to links that do not work.

**Test.** `a_quiet_link_that_loses_large_packets_is_known_to_be_cut_before_a_program_moves_there`. All six seeds that were tried failed before.

**Cost.** Up to 3 KB/s each way on every link, so about 1 MB/s for an anchor with 300 executors.
