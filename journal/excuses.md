# What the checks excuse

2027-01-01

**The problem.** Some faults may break a connection or repeat an effect, so a checker has to excuse those. An independent review found
that the simulation's excuses were flags that were set once and never cleared. One killed anchor excused every failed effect for the rest
of the seed, an anchor that had once been drained could reset anybody, every 503 passed, and no stall was timed until a storm was over.
Neither it nor the lab looked at revoked replays, which no user sees if the next try succeeds.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let each flag expire after 30 s | Most seeds are shorter than that. |
| Ask the nodes what they did, such as whether an anchor was draining | An anchor that wrongly stays drained would excuse itself. |
| **Write down what was done to which process and when, and derive each excuse from that** | It is more code: `history/` in the simulation. |

## The causes

Each use of a cause is tallied, so a run shows how much each has let pass.

| What is seen | What may explain it |
|---|---|
| A user is reset | The very process that it was connected to has died. If much output was unread or a frame was half sent, also a drain or the program's end. |
| A user is closed with 1012, or gets 503 | That anchor was between `drain` and `undrain`, or had been told to end. A fault between it and the leader extends that. For a 503, also an anchor that a fault has kept from registering, or a program that is exiting. |
| A user is closed with 1011, or gets 410 or 502 | The program was told to end, or a replay of it was revoked. This is provisional: the seed fails if the program later serves a new connection, unless it was retried after a revocation. |
| An effect fails | The server hung up on that attempt, or that attempt's anchor died, drained or was out of an executor's reach for 23 s on end while the effect was open. If no server saw the effect, any anchor's fate in that time will do. One that may be repeated must have used up its tries, or met a drain, a long absence or an outage of its server. |
| An effect is repeated | Each earlier attempt needs a cause of its own. |
| A guest hears "not sent" | No attempt has arrived, and none does later. The model now and then restarts just after it has read a request, so that later tries fail unsent. |
| A replay is revoked | For damaged or missing objects, damage to that program. For a divergence, a faulty processor in the cluster. Nothing explains a hole in the journal. |

A dead anchor explains failures for as long as some executor has a connection to it or is trying to reach it, and no longer.

**Stalls** count from the last fault, and not while there is no quorum. A quorum is the metadata store, the object store, a controller, an executor
and the bookies of all racks but one, none of them touched by a fault. Timing storms that way was not enough by itself: no fault in a storm lasts
30 s, so each would still have healed in time. Three seeds in forty now play a storm during a siege of 55 s, and those found one of the three bugs.

**In the lab,** `Cluster` reads its nodes' logs when it is dropped, so every test of real processes fails on a revoked replay without asking to.
The controller's events would not do, as they are lost with the leader. They are all there is of a remote cluster, and are read every five seconds.
The lab also used to ignore refusals, and to excuse a drained anchor for two minutes whenever it was undrained.

## Wrong guesses

- We took every missing layer for a revocation. But a replica that the controller has given up, or a zombie, may find its lineage rightly deleted.
  A replica now reports only what is damaged or diverges. An owner first writes an entry to its log, which a zombie cannot.
- We took two bookies of three for a quorum. After a restart [they are not](simulation.md#what-it-leaves-open).

## Letting an anchor take links from executors that it has not heard of

An anchor that was cut off from the controllers refused every executor that had started since, so a restart of the executors stranded its users.

| Option | Why not |
|---|---|
| Executors relay the anchor's settings | Those hold the secrets, which executors must not have. |
| The leader gives each executor a dated pass, and the newer word wins | It changes three messages, and admits the same executors. |
| **While it has no controller, an anchor refuses only the boots that it knows to be sealed** | |

A newcomer may have been sealed since, but so may any boot on the old list. Safety rests on the gate and on epochs in both cases.

## What was still excused widely

- A faulty processor excuses a divergence of any program in that seed, whether or not it ran there. It is in one storm of twelve.
- Damage to a program's objects excuses later revocations for damage to any of them, as the reason does not always name the object.
- The lab accepts any abnormal close from a draining anchor, and lets a move or a drain that chaos drew fail.

## Narrowed after 0.5.0

An independent review listed twelve checks that excused too much. The rule since: an excuse names a fault that the check itself injected, and somebody who did not write it reads it.

| Check | Now |
|---|---|
| Both storm checkers had been loosened by their author, and were then lost | Stricter successors are in `tests/storms`. What a known issue admits is still a breach there. |
| Two failures had become limits in the guarantees | They count as bugs. |
| Old scripts held only in copies that nobody had checked | Those copies are lost, so the originals count. |
| The judge of histories trusted the product's mark of a way back | The mark counts only for a program that was seen to be upgraded. |
| The simulation's expected failures passed whether or not the bug showed | Some seed must show it. |
| Any reading of the store excused the deletion of newer captures | Not of one that was stored before that reading could have begun. |
| A slow metadata store, controller or executor counted as no quorum | It counts as a quorum. The 30 s still begin again with each fault that concerns the user, which is what guarantee 8 says. |
| A faulty processor excused any program's divergence | Only of a program that it ran or is replaying, and of that one's forks. |
| With `--anchors-may-die` the lab accepted any 503 | Only one that says that the anchor is restarting, or has not joined yet. |
| The lab let any random move, drain or fork fail | Only while another fault is in force. |
| A retry could end in "no copy" unexplained | Confirmed as strict: it already needs a fault that kept every good copy away since the retry. |
| `a_program_that_overloads_whichever…`, and the order of first heaps | The first is confirmed, since it asserts exactly one move. The second has its test again. |

**Still wide.** Damage to a program's objects excuses later revocations for damage to any of them. The lab accepts any abnormal close from an anchor that it is draining, since the same fault then kills that anchor.
In the simulation, guests and the leader take no time, and there are no store nodes. The sleeper's test accepts sleep on a draft, and three limits on polling that were raised for 0.5.0 have not been looked at.

**A second reader,** who had written none of these changes, found each of the narrowings stricter or equal. Of the tests that changed with [what an answer may claim](what-an-answer-may-claim.md), it found these looser:

- The lab and the simulation accept a 502 that says that the anchor is restarting wherever they accepted that 503, and do not check that the program could have had the request.
- Three tests of resuming users read `cause`, and no longer pin `status`. Other tests pin it.
- A test of closed calls no longer noticed a call that was made twice. It does again.
