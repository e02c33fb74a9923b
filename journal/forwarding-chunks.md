# Sending durable chunks to standbys

2027-01-08

## The problem

Reading the log was the longest step of a warm failover: 70 to 190 ms of a rack's slowest victims, from the same bookies and at the same moment as the seal (`benchmarks/stall.py`, 67907d9).
A second standby, whose drafts are older, read for 550 and 770 ms.

Storing checkpoints seldom added a worse case. An heir learns that a sleeper has written nothing only by reading its span, back to the oldest checkpoint of any busy neighbour. That is now minutes of log.

## The design

The log's writer hands each durable entry to a table of routes. Every 50 ms, each standby gets one message with its programs' chunks, and the position that the log has reached.
A connection carries *every* chunk of an incarnation from a stated position on, so silence is information, and a sleeper costs no bytes.

| Option | Why not |
|---|---|
| A message for each chunk, on the drafts' connection | A wake-up at both ends for each event, and a wait behind a base's megabytes. That queue has no bound for messages that get no answer. |
| Sequence numbers alone, to prove a run unbroken | They cannot say that nothing came after the last chunk, so a quiet program would still read the log. |
| Whole entries to every standby | Twelve times the journal's traffic. |
| The first standby only | Built first. The second needs it more, and shares the same connections and messages. |
| Dropping chunks when a draft covers them | It would tie this to the holders. They go after 8 s of the owner's time, or at a thirty-second of the executor's memory. |

Only the lineage's spans are asked for, so a refused upgrade's records, though durable, are never used. The last entry always comes from the journal, since it dates the failure.
A replica that used forwarded chunks counts as one with drafts: if it diverges, the next try reads only what is saved. A fork's choice of its point reads the journal.
A standby that falls 2 MB behind is sent none of that, and begins afresh.

What it gains is in [the stalls that are left](the-worst-stall.md). Its CPU has not been measured apart.
