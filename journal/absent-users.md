# An absent user must not need a change to the program

## The problem

[A review](review-of-attaching-and-resuming.md) saw Python's `websockets`, with its default pings, drop a resuming user who had been away for 45 s of a window of two minutes.
And a user whose network went silent was no absent user at all until TCP gave up, so the guest's writes blocked after 256 KiB.

## Pings

| Option | Verdict |
|---|---|
| The anchor answers | It may be what has died. |
| The host answers every ping | A program that times its pings, or waits for a pong to know that all has arrived, would be misled all the time. |
| **The host answers while the user is absent** | Chosen. It also answers the last ping from before, which the user may never have seen. |

I had thought this impossible, since the client owns the input's offsets. But a stream that takes a connection up already begins with unread bytes that have no offset, and a pong is more of those.
The check that a claim starts within what the guest has read had to leave them out, or an honest client would have been refused.
The user answers the same pings again once it is back, which RFC 6455 allows. No pong can go into the middle of a frame, so a user who is lost there can still be dropped by its server.

## Silence

The anchor pings a socket that has been silent for 4 to 8 s, and drops it 4 s later. Browsers answer such pings themselves. A mistake costs only a new socket. TCP's keepalive would not see past a load balancer.

Until then the host keeps 3 MiB before a write blocks. With all 4 MiB, a slow reader's buffer would be full whenever it lost a socket, and the guest's next write would break the connection.

## Measured

A Python `websockets` server with its defaults, and the Node client behind a proxy. One run each, with a debug build on a busy machine.

| The user | |
|---|---|
| Silent for 45 s; silent for 90 s; reset, and away for 90 s | Each went on. |
| Silent for 50 s, while the guest sends 350 messages of 10 KB | The guest had sent all after 10.0 s, and the user later got each once and in order. |
