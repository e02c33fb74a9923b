# A user's connection outlives its socket

## The problem

A turn survived its executor, but not a lost network or its anchor's death: an independent review lost it in 6 tries of 6. Sockets are lost far more often than executors.
The streams had offsets already. What was missing is that the anchor acknowledged output once it had it, so the bytes between anchor and user were kept nowhere.

The choices below were made by reasoning, and the alternatives were not built. [The protocol](../sdk/client/PROTOCOL.md) has the result.

## One tunnel for both kinds of connection

| Option | Verdict |
|---|---|
| HTTP answers resume with a header like `Range`, and WebSockets with a subprotocol | Two protocols. A browser's `fetch` cannot confirm while it reads, so the host would keep whole answers. |
| The anchor passes on whole messages, and numbers them | The host's offsets are bytes, and a new anchor would have to learn where a message or a chunk begins. |
| **A WebSocket that carries the raw bytes after the two heads** | Chosen. The client does the framing, so an anchor needs no state of the last one's. |

Anchors must still check what passes. The host therefore keeps the answer's head, and repeats it on each stream, so that every anchor sees whether a WebSocket was agreed, and withholds a state handler's answer.
The request's kind and length are hashed into the connection's name, so a second socket cannot claim a longer body and append a request.

The request's head travels in the stream's `Open`. As data, it could be cut between two anchors that write it differently.

## Who keeps what

The anchor consumes output only once the user confirms it, so the stream's ordinary sender is the buffer, and acknowledgements cost the journal what they did. A second copy in the host, as for a parent's calls, was not needed.
Each stream counts from zero, so a client needs no digest.

An end is acknowledged as soon as all bytes before it are consumed. A user who had confirmed everything, and then missed only the `end`, would have found the connection forgotten. So the anchor leaves the last byte unconsumed until `bye`.

A client may run only 256 KiB ahead. Otherwise its confirmations could wait behind input that the program does not read because its own writes are blocked.

## A drain

Closing resuming sockets at once would break every turn when the only anchor is drained. So `move` is advice: a draining anchor refuses handshakes, and the client keeps its socket until another has succeeded.
That is why `open` is a first message and not part of the URL: its offsets are read only when the old socket is given up. It also keeps the secret out of proxies' logs.

## What the simulation found

Users lose sockets after 0.3 to 30 s, and one socket in eight goes silent and comes back seconds later, amid the other faults. Of the first 1,200 seeds 95 failed, for two reasons.

- **A failure looked like a clean end.** A program that exits with an error ends its streams as broken. Taking a connection up made a new sender, and ended that cleanly.
- **A failure was hidden for two minutes.** A program that had exited waited for its absent users, whatever its code, and meanwhile refused users and upgrades while it showed as running. Only code 0 waits now.

## Measured

All with a debug build (opt-level 1), embedded stores and loopback, on a busy machine.

| | Runs |
|---|---|
| The pause of `driftwood connect` when its anchor is killed | 14, 2 and 7 ms |
| The same when it is frozen: 2 s until a ping, and 3 s for its answer | 5.00, 5.01 and 5.00 s |
| CPU for an event over all nodes, with 32 harnesses and stock users | 287, 343 and 337 µs, of which anchors 33, 44 and 48 |
| The same with resuming users, in turn with those | 311, 326 and 322 µs, of which anchors 40, 45 and 48 |

The means are 322 and 320 µs. The runs differ by more than 5%, so they show no cost but cannot prove that it is below that. The anchors' part rose by 3 µs, which is 1% of the whole.

In three minutes with 48 harnesses, whose sockets broke after 0.1 to 8 s, while an anchor was killed every 14 s and an executor every 7, the lab checked 69,686 turns. No connection was lost, and the worst stall was 2.4 s.
37 turns failed around anchors' deaths, as the harness's model cannot resume.
The longest wait after each anchor's death was 1.0 to 2.1 s. That is presumably the effects, which wait for the verdict on their anchor. Here a restart brought it after a second, and without one it takes five.

## What is left

- A goodbye is not confirmed. If it is lost with its socket, the program waits for the window, and may miss the input just before it.
- That a request is delivered once rests on the host remembering names: for the window, the last 256 for good, and 16,384 at most. A challenge before each request would need no memory, and cost each a commit and a round trip.
- An absent user answered no pings, and a silent one was not noticed. [Both are fixed](absent-users.md).
