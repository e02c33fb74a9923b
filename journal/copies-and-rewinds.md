# What `cp` leaves, when it is interrupted or its program goes back

**The problem.** An independent review found five bugs in `cp` within an hour: [a file with a hole](bugs/cp-confirmed-a-file-with-a-hole.md), [a confirmed file that a rewind dropped](bugs/a-plain-rewind-dropped-a-copied-file.md),
[half a file in the program's sight](bugs/a-program-saw-half-a-copied-file.md), [room that was lost for good](bugs/an-interrupted-cp-kept-its-room.md), and a download that could join two versions.
They had two roots. An unfinished file was an ordinary file, of which the host knew nothing. And `cp` was designed before rewinds, when a program's past only grew.

Nothing here was measured, as none of it is on a hot path.

## Where an unfinished file is

| Option | Verdict |
|---|---|
| A hidden name from the target's path, so that a repeat takes it over | Needs no new format, but the program still sees it, and a copy that is never repeated keeps its room. |
| The client cleans up on SIGINT | Does not help after a kill or a lost connection. |
| No name, and no charge until it is whole | The program never lacks the room, but the volume could then hold twice its quota, and a copy could fail at its last piece. |
| **No name, charged, and listed in the host's state** | Chosen. The list also says how far each file is filled, so a hole cannot be made. |

The list is in the checkpoint's addendum, so it lasts through moves and passes to new code with the files. The record that drops a file is made by the live recorder, from a deadline like an alarm's, so the two minutes can change without harm to a replay.

A first draft had a new copy always drop an unfinished one for the same path. Two copies to one path would then make the earlier fail, where both used to succeed. It now does so only when it lacks room.

## How a copy learns of a rewind

The mark that guards against forgotten writes was the natural place. Requiring its write to be known catches a rewind past that write, but not a rewind during a download, which writes nothing. The uid catches both.
An upgrade changes the uid too, so the predecessor's is accepted. A rollback that rewinds and then upgrades is two steps away, and is refused.

## A copy during a turn that is discarded

| Option | Verdict |
|---|---|
| Carry the files over | The best for users. But their bytes are in the journal after the moment, which the rewound lineage does not name, and the discarded turn may have changed them. Not built. |
| Count the copy as a second input of the turn | A rollback discards such turns anyway, and a copy between a timer and its first call is in no turn yet. |
| Count copies in the review's replay | That begins at the last checkpoint, which in a hung turn comes after the copy. |
| **A flag in the host, cleared at each rest** | Chosen. It covers exactly the chunks that going back unasked would drop. |

The cost is that a rollback leaves such a program failed, until an operator names the turn.
