# What a closed request is owed

**The problem.** [Closed requests](closed-requests.md) kept having bugs. An independent review showed a payment that was [sent after its timeout](bugs/a-busy-guests-request-came-after-its-timeout.md),
a request that [vanished on an idle connection](bugs/a-closed-request-vanished-on-an-idle-connection.md), [bursts that lost their ends](bugs/a-burst-of-closed-requests-lost-its-end.md),
and a [full child that held up its parent](bugs/a-full-child-held-up-its-parent.md). The host cannot see a guest's intent, and a wrong guess was silent in both directions.

**The rule** is the table in `runtime/src/host/net/streams/closed.rs`, whose rows are the variants of `Duty`:

| After its last write, the guest | The request is to | If an attempt fails, it |
|---|---|---|
| closed, whatever it did before | a child | is made again |
| closed, and had not looked for an answer | a server | is made again if its rule allows, and is otherwise logged |
| looked for an answer, found none, and closed | a server | is logged |

Two things make a wrong guess harmless. Whatever is ambiguous counts as given up, so nothing comes late. And a request that was given up is logged like any other, so nothing vanishes.

## Has the guest given up?

The options that lost were reasoned through, and not built.

| Option | Why not |
|---|---|
| It has blocked on the connection, as before | A guest with other work never blocks. |
| Some time has passed between write and close | `defer conn.Close()` comes late too, and a busy core stretches any time. |
| It has looked, over a millisecond after the write | It would spare asyncio's `write`, `sleep(0)`, `close`. But it would do so only on a quiet machine, and a rule that depends on the load cannot be documented. |
| It has looked twice | A guest that computes through its whole timeout looks once. |
| **It has looked** | |

Only the live recorder changed for this: it makes the record `Awaited` after a call that finishes, too.

## Where does a fast guest wait?

| Option | Why not |
|---|---|
| In a write, as before | No kernel refuses a connection's first bytes, so asyncio keeps them and reports success. |
| In a write, once its first line names the child | WASI 0.2 asks for room before it shows the bytes, and a short write is the same bug. |
| In `close`, or in a write that blocks whatever its mode | It stops every task of the guest, and its users. |
| Nowhere, up to a limit in bytes | Every draft holds the whole queue, and a producer that is faster than its server always reaches the limit. |
| **In `connect`, as at a server that is slow to accept** | |

A connection does not say which child it is for. So one to an app waits only until a call is taken, or 250 ms. A healthy child takes a call in about 15 ms, so the queue stays at its limit.
With a full child it grows by four calls a second for each task, and every call to that app is 250 ms late. At 8,192 the write of a call to that child fails, and other children are still reached.

## When has a server got it?

The kernel's acknowledgement is enough on a new connection, which waits to be accepted. A server may close an idle one unread, so there only an answer is.
Requests that are closed before they are sent get new connections. To reuse one and wait for the answer would have slowed a burst to the pace of its server's answers.

## Old journals

The record `AccountForRequests` switches on the queue, the failing write and the new lines in the log. Every incarnation that lacks it makes one.

## Costs

- A closed request costs a new connection, and under `https://` a handshake.
- A timeout on a connection that had been idle leaves a line in the log, though its request has nearly always arrived.
- A guest that polls between its write and its close gets one try where it had eight.

## What is left

- A request that was given up behind a closed one still has its one try later. Many programs send and forget with a timeout of a millisecond, and the two cannot be told apart.
- A timeout that expires in the very instant of the write leaves the guest no time to look, so that request counts as closed at once. The host cannot count a look from before the write: Go's transport reads before it writes, but so do Node's sockets, which then write and close. Only a library knows that it has timed out, so [Go's now says so](bugs/go-gave-a-request-up-without-looking.md).
- If a guest closes after an early answer has begun, the anchor has the only copy of the rest of its upload. It goes on for as long as the server reads, but its failure is not in the program's log.
