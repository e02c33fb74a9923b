# The metadata store did not recover from overload

**It is open.** It showed in the first try of [the full load with histories](../the-full-load-with-histories.md), and has no test, since it took 256 machines.

**The load.** 40,000 programs with `[history]` streamed at half their pace. 5,400 had heaps of 50 to 100 MB and were being moved, and 2,960 of those were to store a checkpoint every 2 s, which is far from the defaults. The store was on store nodes, so each object is a ledger with two znodes.

**How it showed.** Moves and points came at a sixth and a twentieth of the planned rates from the start. From the sixth minute the leader's jobs and commits failed, since the metadata store was unavailable, and `status` said that no controller led. We stopped it about two minutes later.
The leader's log shows no end of its term, and it still moved a program now and then. No lab had finished, so promises were not checked.

| | The first try | The second, with default settings and small heaps |
|---|---|---|
| Transactions a second | 2,400, and 3,100 at most | 650, and 1,900 while checkpoints and moves met |
| The snapshot | 391 MB after eight minutes, written again every 25 to 35 s | 118 MB after five |
| New sessions in 10 s | Under 10 at first, then bursts of 300 to 400, then of 1,200 to 1,800 | Not counted |
| Two of the three nodes | About three cores each, with failed TLS handshakes, and hosts that took 11 and 31% | |

**The likely cause,** from those counts only. Answers come late, so clients give their connections up. Each then costs a handshake and a new session, which is a quorum write, and that makes answers later still. Nothing in the store's clients slows uploads down when the metadata store is what is short.
The snapshot's growth, about 50 MB a minute, is not explained by so few points.

**Why it matters with default settings.** The second try reached 1,900 transactions a second, which is three fifths of the most that the first did. It ran for only four minutes, and [a full history has hundreds of objects](../points-in-pages.md#znodes).

**What to try.** Keep a session while the node still answers, however slowly, and wait longer before each new one. Count the transactions that one object takes. Let executors' uploads give way to the leader's commits. A metadata node that is throttled on one machine should show the loop.
