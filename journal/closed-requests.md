# Requests that are written and closed

**The problem.** A program writes a whole request and closes, and takes it for sent. Its host forgot the request as soon as the anchor had the bytes, so the anchor's memory had the only copy.
One anchor's death [lost 53 of 88 calls to a child](bugs/a-closed-request-dies-with-its-anchor.md), and nobody was told.

Fix after fix had built on that copy: a queue at each anchor, a limit of 3,840, a rule of how far a call may lead another, a clock that told "closed" from "given up", and the pinning of a parent's calls to one anchor.
Each mended one loss and left the next, since the copy was in the one place that is not durable.

**The rule.** A closed request stays an effect in its host, and so in the journal, until its peer has it or its failure is logged. Later requests to that server or child get no anchor until then.
All of that is in `runtime/src/host/net/streams/closed.rs`. The anchor only gives a receipt, and `egress/unsent.rs` and the pinning are gone.

## The choices

The options that lost were reasoned through, and not built.

| Question | Chosen | Not chosen |
|---|---|---|
| Has the guest given up, or does it take the request for sent? | It has given up if it blocked to read that connection after its last write. The live recorder journals that as `Awaited`, a few bytes for each effect. | Time between write and close, which a busy core stretches. Any blocking at all, which would take Go's `defer conn.Close()` for a timeout. Keeping both kinds, which would send a payment 20 s after its timeout, and stall the program's next try behind it. |
| And for a child? | Both kinds are kept. So a call that timed out arrives before later ones, and the child knows a late copy by its key. | A fence by which later calls name those that were given up. It needs a new field and a new list in the child, and it drops calls that natively arrive. |
| When has a child got it? | When its host says `Journaled` for the last byte. That frame passes the gate like any output. | The stream's `Ack`, which waits until the guest reads. An answer, which may take hours. |
| When has a server? | At its answer, or 50 ms after the write once its kernel has acknowledged all. | Its answer alone, which would allow one request for each answer of a slow tool. The kernel's word alone, which misses a server that hangs up at once. |
| May closed requests pass each other? | No. If two were under way and the first were sent again, it would undo the second. | A window, which is faster. For children it needs sequence numbers in the child's state. |
| Where do they wait? | In the host, with no anchor. | At the anchor, with their last byte held back. A stop would then need no records, but every waiting request would be in doubt when that anchor dies. |
| `retry = "never"` for a child | Every call carries its key to the child's host, and is repeated like any other. | |

**Old journals.** The record `KeepClosedRequests` switches all this on, and every incarnation that lacks it makes one, so running programs get it. Level 3's pinning stays in `streams/outgoing.rs` for replay alone.
A call under `retry = "never"` that level 3 had already given to an anchor had no key, so it gets no second attempt.

## Wrong guesses

- **"A stop needs nothing new."** With the queue in the host, a stop or a trap would have lost all but the first request, where the anchor used to finish them. We believed that a journal must end at its trap.
  Replay in fact takes further chunks that have no calls, so an ending program now goes on recording what concerns its closed requests, and nothing that its users send.
- **"Each gets its eight dials."** One after another, that is 6 s a request. A program that reports twenty events a second to a dead server would have blocked within a minute, for as long as that was dead.
  So those that have waited through a whole failed attempt fail with it. After a server has hung up eight times, those that wait get one attempt each.
- **"A request that is given up while it waits can be dropped."** `requests.post(url, timeout=0.01)` is how many programs fire and forget, and in a loop the second always waits for the first. It keeps its one try.
- **"The host can repeat a request whose answer is Driftwood's 503."** A server can send those bytes, as another Driftwood program does that passes its own error on. The anchor ends the stream with an error instead.

## What was measured

All of this ran on a debug build, on four cores of a machine with a load of about 150, so the rates are floors. The old design's rate was not measured.

| | Before | After |
|---|---|---|
| A Go parent closes 20 calls a second. Its anchor freezes for 3 s, and dies. | 46 of 76 lost | none of 75, and none of 84 |
| 200 calls in a burst to one child, three times | | 2.3 to 3.3 s, in order |
| 2,500 in a burst, which is past the limit at which writes block | | 41 s, all there and in order |
| 600 seeds of `ClosedRequests`, with five faults each | | none lost, repeated or out of order; 282 were sent again under their keys |

A call costs a sync of the parent's journal and one of the child's, one after the other. **So a burst to one child is slower than it was,** when all its calls went at once.

Python's `socket`, `asyncio` streams, `http.client` and `urlopen(timeout=0.001)`, and TypeScript's `write` or `end` before `destroy` and `fetch` with a timeout of 1 ms,
each sent 60 requests to a server while two anchors froze and died in turn. All 60 of each arrived, in order. A `fetch` that is never awaited is not closed, so it is an ordinary effect: its 60 arrived, in no fixed order.

## What is left

[A later revision](what-a-closed-request-is-owed.md) changed how a request counts as given up, and ended the first three of these.

- However a program ends, it [waits without limit for those that no anchor has](bugs/a-stop-gave-up-closed-requests-in-an-outage.md), and its users wait that long for their connections' end.
- A blocked write does not know which child it is for. So 1,024 closed calls to a child that stays full block every request to that app, even the `DELETE` of that child, until it has room or an operator stops it.
- `fetch` and pipelined requests cannot block. Beyond 8,192 waiting requests they are dropped, and logged.
- A request to a server that was given up behind a closed one is sent if that one gets through, though the server may have been down meanwhile.
- A stalled anchor can still deliver its copy to a server late, under the same key. [Only the server can refuse that](bugs/cancelled-request-waited-in-a-stalled-anchor.md).
