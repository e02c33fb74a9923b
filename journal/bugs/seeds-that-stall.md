# Four seeds of the simulation stalled a user

**Found by** 12,000 new seeds, and a few thousand with `--changes` that were not counted. A seed repeats only while the code that it runs is unchanged. The first three do at a1e74b83.

| Seed | How it showed | Cause |
|---|---|---|
| 3109801390 | Large packets are lost for 40 s. The program moves four times, three executors in turn lose their link to one anchor, and a call of the model brings nothing for 30 s. | [A quiet link looked sound](a-quiet-link-hid-the-loss-of-large-packets.md) until a program moved there. |
| 3109900721 and 3109901579, with `--changes` | In an outage of the store, a turn takes over 10 s. | [An upgrade had frozen the program](an-upgrade-froze-users-in-a-store-outage.md). |
| 47 of `ResumingAnswers`, at "Believe a ledger's header only if its first entry agrees" | A timer's turn takes over 10 s while one controller is down. | [A mistake of the checker](the-simulation-excused-too-many-stalls.md), which had been mended for another seed. |

A trace of the last shows that the turn began at 7.1 s, just after users' sockets had gone silent for 5 and 6 s, and that this user's went silent again from 12.5 s. The journal had no part in it.
