# A rewind lost an alarm that had been cancelled

**Found by** [an independent review](../review-of-going-back.md).

**How it showed.** A program set an alarm, cancelled it in a later turn, and slept past its time. Rewound to between the two, it believed that the alarm was set, and that never fired.

**Cause.** Only a replay could tell a firing from a cancellation. For the stretch between the moment and the latest checkpoint, which is not replayed, every alarm that had been due counted as fired.

| Option | Verdict |
|---|---|
| Replay all that lies between | A week of a history takes far too long, and without one the stretch is not kept. |
| Note firings in the history's index | That leaves out a long turn and an upgrade of a program that has no history. |
| **The host remembers when each alarm last fired** | Chosen. The end of the past then says it, as it says the last turn's number. |

**Fix.** Each firing makes a record, and the host keeps the last date for each of 1,024 ids, as hashes. New code inherits them, and so does a rewound program. A rewind skips those firings that the end has and the moment lacks.

**Test.** `a_rewound_program_has_that_moments_alarms_less_the_firings_though_none_is_replayed`, in `crates/runtime/tests/runtime/rewinds.rs`.

**Cost.** A record of 20 bytes for each firing, and up to 15 KB in the checkpoints of a program that uses that many ids.

## What is left

Once 1,024 other ids have fired since an alarm's time, it counts as fired, since no firing may happen twice. So does one in a stretch that 0.4.0 ran.
0.5.0 was released with that.

We looked for a cure before 0.5.0, and found none that is bounded. The end of a past must serve every earlier moment, and any subset of a program's alarms may have been cancelled, so it needs a bit for each alarm that there has ever been.

| Option | Why not |
|---|---|
| Remember 1,024 cancellations too | The doubt would then need both lists to overflow. But an agent that uses that many ids, as deadlines for its calls, cancels more of them than fire. |
| Refuse such a rewind | Nearly every alarm in doubt has really fired, so that would bar most rewinds of such an agent, and with them its rollback. |
| Fire what is in doubt | That breaks the promise that an alarm fires once, in the common case. |

That reasoning was wrong. The cure needs a bit only for each alarm that was pending at the chosen moment: see [which alarms have fired since a moment](../alarms-since-a-moment.md).
