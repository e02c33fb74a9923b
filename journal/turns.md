# One definition of a turn

**The problem.** Admission, history and upgrades each need to know where a program's work begins and ends. There were two notions of that, and neither had numbers.
The upgrade's handover looked for streams that could not be carried. The rescue's survey took a turn to last from the read of an input until the next write to any user.

**The definition** is in `crates/runtime/src/recorder/turns.rs`. A turn begins when an idle program is given a user's request or message, a parent's call or an alarm.
It is finished when the program next waits with no effect open and no request unanswered. Inputs that come meanwhile join it. Any other wake begins one only if the program then calls, answers or fails.

## Who decides

| Option | Verdict |
|---|---|
| Derive turns from the records that exist, and journal nothing | The first plan, and impossible. A replay never waits: each record is applied as soon as the call before it has finished. So it cannot tell an input that woke the guest from one that came while it ran, and that is the difference between beginning a turn and joining one. |
| Decide in the executor, from frames and statuses | It would need its own parsers of WebSockets and of HTTP, its own deduplication, and state that survives a failover. |
| **Decide in the live recorder, and journal each decision** | Chosen. A replay only repeats the marks, so the rules can change without renumbering any stored turn. Journals of levels 1 to 3 have no marks, replay as before, and get turn 1 once they are live. |

There are three marks: the turn itself, its finish, and a *rest*, which says that the guest waits after a wake that was no turn. A turn that a timer began lies at the last rest, before the timer fired,
even if a failover came between the timer and the call that made it a turn. Without that mark, a fork "before" such a turn could begin in the middle of it.

Marks are made only at the start and the end of a slice. So a turn's position is the end of a chunk, and no slice has two turns. The embedder therefore needs no queue: it asks for the last turn after each slice.

A turn's time is in its mark, and is not the guest's clock. That clock lags while the guest waits, and moving it first would expire absent users whose claims are in the same batch of input.

## What the sentence leaves open

| Case | Rule | Why |
|---|---|---|
| An event stream or lines of JSON that stay open | The head answers the request. | Otherwise one subscriber would make a turn last for ever. Any other answer is owed until its connection ends. |
| A comment in an event stream, and a WebSocket's control frames | They answer nobody. | Their protocols say that they are no content. A keepalive in an application's own JSON is a turn, since nothing tells it from an answer. |
| An effect whose answer has ended, but is unread | It is over. | `await fetch(…)` with no read of the body is common. |
| The guest's own `GET` that accepts `text/event-stream` | It is a subscription, and no open effect. What comes on it is news, as on a raw connection. | The standing `GET` of MCP's clients kept one turn open for good. The request decides, and not the answer's head: some servers send none before their first event, and a model's stored answer is also read as events, by a `GET` that accepts JSON. |
| A server that sleeps and listens to nothing | It is not waiting. | Go sleeps for a millisecond within a panic. The fatal turn would be "finished", and the failure would be a turn of its own. A program that has never waited for users does finish its turn at a plain sleep. |
| Half of a message | The turn lasts until the rest has come. | |
| A resuming user's claim, or another attempt at a parent's call | It begins nothing. | The guest has had that input. |
| A server's bytes on a raw connection, a user who leaves, and the program's start | As a timer, with the causes `stream` and `start`. | Writing to a raw connection is no call, since a database's ping looks like its query. |
| New code on trial | It has no turns, and is given the old code's last with its state. | The old code is still using up numbers. |

A sleeper keeps where each WebSocket stands, so it can say of a message or a first request that it would begin a turn, without a worker. Of a later attempt at a connection or a call it says nothing, and is woken to decide.

## The other notions

The handover now asks whether a turn is under way. It keeps its other conditions, which are about what can be carried: an open event stream ends a turn, but cannot pass to new code.

The survey has gone with the rescue's search. [Going back](going-back.md) has added three marks, and two more ways for a wake to be a turn.

## Cost

`cargo test --bench turns` in `crates/runtime` has a guest that only echoes, so each message is a whole turn. It ran five times in turn with a build that had the three hooks taken out.
That was the test profile, on a machine that other builds kept busy, so the times are rough.

| For each message | Without turns | With turns |
|---|---|---|
| CPU, median and range | 2.5 µs (2.4 to 2.9) | 3.1 µs (2.4 to 3.4) |
| Journal, before compression | 36 bytes | 58 bytes |
| Chunks | 1 | 1 |

So a voice agent with 50 turns a second pays about 30 µs and 1.1 KB a second. Each begin and finish is also one small message from the worker, in a batch that it sends anyway, which this does not measure.
An event within a turn adds no record. A ping adds a rest, of about 6 bytes, to a chunk that it makes anyway.

## What is left

- A program that always has a long poll open stays in one turn, since nothing tells such a poll from a slow tool.
- A turn that waits only for a raw connection or for a timer is finished there, and what follows is another turn.
- A fork counts on from its parent's number, and a restore from a backup counts on from the backup's.
- `inspect` asks the program's executor, so it shows no turn for a program that has ended or is a long sleeper.
