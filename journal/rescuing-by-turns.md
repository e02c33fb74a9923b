# Rescuing by turns

*Overturned: the search is deleted, and the operator [chooses a turn](going-back.md).*

2027-01-09

**The problem.** A rescue must have every input before the fatal one. [Six cases](bugs/rescue-took-chunks-for-turns.md) showed that chunks cannot tell which that is.

**The design.** One replay, the survey, notes where the guest reads the first byte of each request or message. It also notes where a server's answer begins, a stream ends or the clock moves.
From such a moment the program can be rehearsed with no anchors, and with its waits skipped. A search by halves finds the last turn before which the program does not fail by itself.
The rescue is the latest moment from there on at which a fork outlives the failure. If there is none, it is refused.
The search only proposes that moment. [One check](bugs/rescue-lacked-answered-inputs.md) then decides whether it lacks a harmless input.

A turn that came with others is taken out by a *cut*. The replay is exact up to the host call that would read it. Those bytes are then hidden, and the guest runs on with no further record until it waits.
That is deterministic, so the fork's record needs only five numbers.

| Option | Why not |
|---|---|
| Count only chunks before which the guest was blocked | A replay stops *before* the next call, and cannot try it without perhaps making it. It would not split a chunk either. |
| Have the live program admit one message at a time | Every program would pay a chunk for each message, and a strict one a sync. A busy guest would still get several in one stretch. |
| Fork at a host call, with nothing hidden | Go reads 4 KiB at once, so the fatal message is in its heap with the harmless ones. |
| Replay the fatal chunk with one record left out | Later records name streams by number. Without the fatal turn's streams, a server's answer could reach the wrong call. |
| Journal what the rehearsal did | A failed program has no log, and the metadata store must not hold users' data. |
| Go back to the turn that made the call whose answer was fatal | A subscription or a long poll would lose every turn that was answered while it was open. |

None of these was built. The first cut still compared its steps with the journal whenever a time slice ran out, and so diverged. Only guests that did some work after the cut showed it.

**What it cannot do.**

- A turn makes a call, another user is served, and the program then fails whatever the answer. Nothing tells that from a lost subscription, so the rescue is refused. 0.4.0 dropped the other user's turn.
- A server's answer is the fatal input, and a user's turn arrives in the same chunk. Only users' input can be cut, so that turn is left out, and counted.
- A turn sets a timer that is bound to fail, and others follow. The rescue has them all, and fails when the timer is due. If one was answered in the last second before that, it is refused.
