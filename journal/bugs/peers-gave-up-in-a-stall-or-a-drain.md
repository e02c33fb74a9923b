# Peers gave up in a stall or a drain

An independent review found two peers that do not wait as the guarantees assume.

## A server closed a program's WebSocket

Both executors were stopped for 25 s. Python's `websockets` pings every 20 s and waits 20 s, and closed with 1011. The anchor answered
users' pings, but took an outgoing connection for raw bytes.

The anchor now follows HTTP/1.1 on every raw connection until it sees a 101, or anything that it does not understand. Looking only at the
first request would have been shorter, but aiohttp opens a WebSocket on a pooled connection that has carried other requests.

| Option | Why not |
|---|---|
| Take the pings out, as for users | Clients commonly reset a timer at each ping, and would hang up on a healthy server. |
| Answer, and pass the program's pong too | The RFC allows it, but a server that counts or times its pongs would see each twice. |
| Answer only if the program has not within a second | It needs a clock in the session, and a timer to hand over, and still has to drop the late pong. |
| **Answer at once, show the program the ping, and drop its pong** | Chosen. A pong that answers nothing, which some clients send as a heartbeat, passes. |

The program's frames go through the same framer as users', so a stall in the middle of a frame does not block the pong. All of it is
plain data in the session, so a handover carries it. A program that does its own TLS under `tcp://` cannot be helped.

We paused a Python program's executor for 13 s, and replaced its anchor in the middle, while the server pinged every second and allowed 4 s. At 0.3.0 the server closed
with 1011. Now the program goes on with the next message.

## A drain stopped an `EventSource` for good

Chromium reconnects after a network error, but never after a status other than 200, nor after an answer that fails CORS. The anchor's 503 was both.

| Option | Why not |
|---|---|
| Reset the connection | A load balancer turns that into a 502. |
| A 200 with `retry: 1000` that ends cleanly | `retry` would replace the program's own for the life of the page. Any other client would take it for a stream that ended well. |
| **A 200 that is one byte shorter than its `Content-Length`** | Chosen. Chromium tries again, and `fetch` and curl report an error. |

Only a `GET` that accepts nothing but `text/event-stream` gets it, and only in place of a 5xx. Every refusal now allows the asking
page's origin to read it, since a page elsewhere relies on CORS headers that the absent program would have set. Firefox and Safari were not tried.
