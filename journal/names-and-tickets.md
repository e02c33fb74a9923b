# Names and tickets

## The problem

An independent review tried 0.3.0 as an author of agents would. A program had one URL, which opened everything and never expired. Only the operator's token could start one, and
`user:42/conv` was no valid name. Checking a login inside the program failed in TypeScript and in Python. So every product needed the same gateway in front, with connections of its own to lose.

Options below were weighed on paper unless a number is given.

## A ticket must never open a later program

A ticket may be made before its program exists, and must be worthless after `rm`, although the name is then vacant again just as it was.

| Option | Verdict |
|---|---|
| `ticket` starts the program | Simplest, but a link that nobody follows would cost a program, and an expired ticket would have created one. |
| Compare the ticket's time with the program's | Safety would rest on clocks, and after `rm` there is nothing to compare with. |
| Keep a tombstone for each removed name | It must last as long as any ticket, so storage grows with all the programs there have been. Dropping one early fails open. |
| Give out the program's id in advance | An id below the next one, with no record, means "removed" to anchors and to the collector, which deletes its objects. |
| **A reservation, which the name's next program uses up** | Chosen. Only unused tickets cost anything, and losing one fails closed. |

A reservation's *tenure* is the next unused id, which the program then keeps. Tenures rise for each name, as generations do for each URL. So comparing a ticket with any holder of the name, however old the news, gives
"opens", "revoked" or "this holder is gone", and never a wrong answer. That is what lets an anchor believe its cache, an executor or a deposed leader. A random nonce would have needed the leader for every mismatch.

A reservation is deleted lazily once its program is saved. A leader may die in between, so removing a program also deletes it, in the same commit or an earlier one.

## Finding the program

It works like [attaching on demand](attach-on-demand.md): ask the leader, then every executor. Putting the id in the ticket would save one round trip for some tickets, but JWTs need the lookup anyway,
and a ticket for a removed program would have got "ended" in place of "revoked". Placing programs by a hash of the name was ruled out by moves and failovers.

An anchor remembers a name exactly as long as it has the program's record, so there is no new bound or expiry, and a long sleeper costs it nothing. It believes that only while the program is attached.

The leader holds a lookup until the commit and then answers. Children's requests poll instead, at 10, 30 and 70 ms, which would have used up the whole budget. Refusals wait for a commit too, since a deposed
leader would call its successor's tickets revoked. The cost is that the holder of a revoked ticket can keep the leader committing, one empty commit at a time.

At first lookups were not relayed through executors as inquiries are. An anchor that had lost only the leader would then have passed its health check and refused every new conversation.

A new connection has 10 s to authenticate, in a queue of 1,024 that strangers can flush. An election can take longer, so a user whose credential is good waits among the idle connections instead.

## JWTs

`jsonwebtoken` parses and validates. It offers two back ends for signatures: a C library, or a second set of curve and RSA crates. We gave it `ring`, which TLS uses already, in 70 lines. Tokens that Node has signed check all nine algorithms.

- Its default leeway accepts a token for 60 s after `exp`. We allow none there, and 10 s for `nbf`.
- A token with an unknown key *waits* for the next fetch, at most 2 s away. Refusing during the pause, as is usual, would let a stranger who keeps naming unknown keys lock out everybody who has a new one.
- Refreshing only in the background would accept a withdrawn key once, after any length of quiet. So after five minutes a request waits for the fetch.
- A limit on creations for each token would limit nothing, as a token opens one name. It is for each `sub`, and is kept by the leader, so that it holds across anchors.

## Browsers

A page cannot read why a WebSocket's handshake failed, and the resuming client sends its method and its bearer only after the handshake. So its credential is checked then, and a refusal is a message.

The anchor does the CORS for any origin. That is safe for the reason that `Origin: null` is [at path URLs](web-origins.md): no browser adds the credential by itself. Under `--domain`, names are served from the host `apps`, and never from
a program's own, whose service worker would see other programs' tickets.

## A program's own tickets

A key derived for each program would let its host sign without leaving the worker. But the key would be in checkpoints, and so in forks, and the host knows neither the anchors' URLs nor the URL's generation. So it is an effect, and the leader signs.

## Measured

`benchmarks/first_requests.py`, with a debug build and replicated stores, on a very busy machine. Every node and the rig shared ten cores, and in the last run other work shared their cores too. These are whole requests on new connections, as p50 / p99 in ms.

| Guest | New names a second | Names | First request | First at another anchor | Later |
|---|---|---|---|---|---|
| A counter in C | 20 | 500 | 27 / 49 | 11 / 25 | 7 / 16 |
| | 20 | 500 | 30 / 52 | 13 / 26 | 8 / 18 |
| | 20 | 500 | 27 / 49 | 13 / 26 | 8 / 20 |
| | 200 | 1,000 | 22 / 56 | 9 / 23 | 5 / 16 |
| The Go template | 8 | 200 | 31 / 58 | 10 / 24 | 6 / 17 |

The aim was to add at most 50 ms at p99. Against a later request's p99 it adds 29 to 41 ms. Against its median it adds 40 to 52 ms, so the last two runs just miss by that measure. The slowest single request took 92 ms.

The floor is two synced writes in a row, which are the metadata commit and the journal's entry, and one start of a worker, which took 5 ms for Go. At about 6 ms a write that is 17 ms.
Nothing has been profiled. Not measured: a release build, JWTs, Python and TypeScript, or a cluster that already has many names.

With a release build of `bca94e74` on a quiet 32-core VM, and 20 new names a second, a first request took 20.7, 20.1 and 20.6 ms at p99 in three runs. A later one took 7.8, 6.8 and 7.2.
