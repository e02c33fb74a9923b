# Effects: which side cuts a connection into requests

## The problem

A tool call must survive the death of its executor and of its anchor, keep one key and one content, and give
the guest one answer. Authors use stock HTTP clients and model SDKs, which see a socket, keep it alive between
requests, and treat a broken one as a reason to send a *new* request. A new request is a new effect with a new
key, so any connection error that we let through can run a tool twice.

## Options

These were compared by reasoning; only the last was built.

| | An anchor dies before the answer | Cost |
|---|---|---|
| An import, `effect(request)` | can be sent again | every SDK needs a transport of ours |
| One stream per connection, which the anchor parses | the request and its key die with it, and so does every idle connection | none in the runtime |
| **The host parses, and each request is a stream** | sent again through another anchor, unseen | a parser in the deterministic host; requests are in checkpoints until answered |

Only the program outlives an anchor, so only the program can hold what is needed to send a request again. That
settles it. The host (`host/net/request.rs`) only finds where requests end, and refuses framing that two
parsers could read differently.

## What follows

- **A request leaves only when it is whole.** Its content cannot change between attempts, and a guest that
  gives up half-way has caused nothing. The price: no full-duplex HTTP, and a limit of 64 MiB.
- **The key is `<program's unique id>-<n>`,** counted when the request is issued. It is host state, so replay
  gives the same key, and the request costs the journal nothing.
- **The first admitted byte of the answer is the point of no return.** It is a record, so every later
  incarnation agrees on which side of it the effect is. Before it, losing the anchor opens a fresh stream with
  the same key and bytes, eight streams at most. After it, the guest gets a connection error, or the 502 if it has been shown nothing.
- **"In doubt" is an answer:** a 502 with `x-should-retry: false`, which the OpenAI and Anthropic SDKs obey.
  With `retry = "never"` it comes at the first loss, even if the request had in fact never left.
- **Pipelined requests run one at a time,** as they would at a server. `100 Continue` is answered locally.
- **Closing in mid-answer cancels the stream,** so that nobody pays for tokens that nobody reads. Closing before
  the answer still hands the request to the anchor.

## Who counts the attempts

At first each stream had eight attempts of the anchor's own, so an effect that lost anchors *and* met a failing
server could be sent 64 times. An anchor that dies cannot say how many it made, which leaves three ways out. Only
the last was built.

| Option | Why not |
|---|---|
| Divide the eight among the streams beforehand | An effect that loses no anchor would get fewer. |
| The anchor announces each attempt, and waits until that is journaled | A new message, so links could not be upgraded one node at a time. |
| **One attempt for each stream** | A retry sends the request from the executor again, and waits for the journal. |

After a failed attempt the anchor backs off, and then ends the stream as in doubt. Every version of the executor
answers that with a fresh stream, and counts it. Dials that fail reach no server, so the anchor repeats those itself.

The same step serves an anchor that lives but has been out of reach for 20 s: an effect that may be repeated, and
has no answer yet, is taken from it and sent through another. Sooner would repeat effects for every short pause
of an anchor, and would race the controller, which first tries to move the program to an executor that reaches it.

## Two things that we had wrong, or nearly

- An anchor that is shutting down resets streams at once, and may still be the route. Sending again
  straight away would use up all eight streams in eight round trips, so such an effect waits for another route.
- The first version bounded the requests that connections held (128 MiB a program), but a closed connection's
  request lives on in its stream until it is acknowledged. With no anchor reachable, a guest could write, close
  and repeat until it held hundreds of them. We found that by reading; they now count, and
  `abandoned_requests_cannot_fill_the_executors_memory` holds it.

Go needed care too. If `poll_oneoff` reports an error on a descriptor, Go's poller marks it as unpollable, and
that is the error which the program would get. So a broken socket is reported as merely ready, and the read
returns `ECONNRESET`. A test checks this with an answer that has no length, where an end of stream would have
passed for a whole answer.

## What the guest is told, revisited

2027-01-01

An independent review found four faults. Three had one cause: **the anchor spoke of the whole effect, but knew only of its own
stream.** It remembered recent failures for a minute, in a table of its own. After another anchor's death that was empty, so with
the server down it said "was not sent" of a payment that had arrived. Its own 503, or the server's, invited the SDK to pay again.

| Option | Why not |
|---|---|
| The runtime rewrites what anchors say | It would parse every answer in the deterministic host, where a change of wording breaks replay. |
| Retry a resend's 409, 429 or 503 under the same key | It hides the server's answer, and our six seconds of back-off do not outlast a slow tool. |
| **Each stream says which attempt it is** | |

From the second on, nothing is "not sent", and any status of 400 or more gets `x-should-retry: false` and
`Driftwood-Outcome: unknown`, and loses `Retry-After`. The table is gone. This errs on the safe side: an attempt that a dying
anchor never made counts too.

We had only read that SDKs obey. These are the requests that a stub server got for one call, with default settings, each
status tried with `Retry-After: 1` and then as we mark it:

| Client | 408, 409, 500, 502 | 429, 503 | Any of them, marked | 200, cut in its body |
|---|---|---|---|---|
| OpenAI: Python 3.77, JavaScript 6.49, Go 3.111 | 3 | 3 | 1 | see below |
| Anthropic: Python 2.25, JavaScript 1.25, Go 1.84 | 3 | 3 | 1 | see below |
| urllib3 2.8 with `Retry(2)`, a `PUT` | 1 | 3 | 1 | 1 |
| Go's `net/http`, a `POST` | 1 | 1 | 1 | 1 |

This table first said 1 for a cut body throughout. That holds for streams, but OpenAI's SDK for Python and Anthropic's for Python and JavaScript
repeat a call that is not streamed. So [a guest is no longer shown half a document](bugs/sdk-repeats-an-answered-call.md),
and [a repeat after a broken answer or a timeout gets no new key](bugs/sdk-call-arrives-under-several-keys.md).

urllib3 is why `Retry-After` goes. Sockets and `wasi:http` read the same bytes, so both get this. A library that retries by
status alone cannot be stopped, short of lying about the status.

The fourth fault was **treating our own limits as a lost connection.** After 15 minutes without an answer, or at its 129th header,
the anchor hung up and the effect was sent again. Now it waits as long as the guest does, and TCP keepalive finds a dead peer in
90 s. That timeout had also been all that ended an upload which the server never read and the guest had abandoned, so this has a
bound of its own. A head is limited only by its 64 KiB, and one that cannot be read is a final 502.

Framing had been written three times, with different limits on headers, different codings and opposite advice on a 503. It is now
the `http` crate. hyper was no option: its parser's state is private, and ours is saved in checkpoints.
