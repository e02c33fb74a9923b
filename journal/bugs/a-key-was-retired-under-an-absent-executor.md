# A key was retired under an absent executor

**Found by** seed 831063 of the simulation, as a deletion without proof. An executor had been cut off for 40 s while its data key was retired, and then dropped a file as damaged.

**Cause.** The holder was not at fault, since nobody could read that file any more. The copy had been given up earlier, by `key retire`. Its census counted the old keys on the disks of living executors, and left out those that were down.
It reads only the last bytes of each object, so it does not prove the store's copy either. If that copy had gone bad since the last scrub, and the program's holders were down, the retirement destroyed the last good copy.

**Fix.** An executor that is down counts as having files under every key, until it is back or forgotten. `key list` and `key retire` name it, as they do one that has yet to write its files again.

| Not chosen | Why |
|---|---|
| Excuse the deletion in the checker | The checker named the wrong step, but a copy did go without proof. |
| Read every object whole in a census | That is 4 TB through the leader at full size. |
| Wait only while some program has no living holder | The leader knows that for long sleepers, but not for a sleeper whose new owner is still downloading it. |

**Test.** `no_key_is_retired_while_an_executor_is_down_whose_files_may_need_it`, which was not run without the fix. We also cut holders off for 55 s amid rotations, in 120 seeds. Only one retired a key in that time, and none failed, so that scenario was not kept.

**Cost.** After an executor is lost, a retirement waits for `driftwood forget`, or until the leader drops that boot's record, which takes at least 15 minutes. By then its programs have been copied again, wherever there is room.
