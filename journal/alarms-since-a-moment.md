# Which alarms have fired since a moment

**The problem.** A rewind must bring back each alarm that was pending at its moment and has not fired since. The host remembered the last firings of 1,024 ids, and anything that was due by a forgotten one counted as fired.
So [a cancelled alarm was lost](bugs/a-rewind-lost-a-cancelled-alarm.md), in silence, in just the programs that use many. That entry says that no bounded cure exists. An independent review pointed out that only the alarms of the one chosen moment matter.

**The design.** The review replays to the moment, lists its alarms, and settles those in doubt (`protocol/src/alarms.rs`). It asks three sources in turn, and the last only if the others leave something open:

1. The end's last 1,024 firings, as before. A program that has forgotten nothing pays nothing more.
2. The alarms that the end has *watched* since an upgrade. Without `[history]`, a way back is the one moment that lies before a gap in the records for long. So new code is told which alarms were pending, and never forgets their firings, for three days.
3. The records since the moment, read and not replayed, until they pass the date of the last forgotten firing.

The verdict is one bit for each pending alarm, in the record of the rewind.

| Option | Verdict |
|---|---|
| Put the ids that have not fired into the record | A program may have 230,000 alarms. That is 4 MB as hashes, and 29 KB as bits. |
| Carry the watch through a rewind, in the record | Needless. The rewound host has its own watch as of the moment, and the bits settle all that was pending then. |
| Note firings in the history's index | Histories of 0.5.0 lack them, so the records must be readable anyway. Doubt is rare, and one way is enough. |
| Watch the alarms at the start of every turn too | It would close the last gap below, and cost every turn a pass over all alarms. |
| Refuse when any doubt is left | Such a program could then only be forked, and a fork has no alarms at all. |

**Cost.** A checkpoint and a record of new code grow by about 25 bytes for each alarm that was pending at a recent upgrade, up to 16,384 of them. A rewind of a program that has forgotten a firing replays its moment once more.

## What is left

An alarm stays in doubt, and counts as fired, if over 1,024 other ids have fired since its time and its records are gone too. That takes one of these: a lost segment; a stretch that 0.4.0 ran; or, with no `[history]`,
a way back that 0.5.0 made, over 16,384 pending alarms, or a single turn that spans three checkpoints. `rewind` and `events` now say how many those are.
