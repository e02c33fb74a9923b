# An independent review of the front door, and of absent users

It covers [names and tickets](names-and-tickets.md), [lifetimes](lifetimes.md), [absent users](absent-users.md) and the failed run in [unbroken turns](unbroken-turns.md).
Experiments used a local cluster, a mock login provider, raw sockets and the npm client. Each figure is from one run of a debug build on a busy machine.

## One user's JWT opened another user's program

The leader's answer to a lookup carried only the question's number. An anchor that is replaced in place keeps its boot, and numbers its questions from 1 again. An answer that an executor relays is addressed to the boot.
A JWT opens whichever program has its name, so nothing in the answer could be checked against it.

1. The controller and the executors were paused, and Alice's request was relayed to them.
2. The controller ran while her anchor was replaced, and was then paused again.
3. Eve asked for her own name, and all went on.

Eve was answered by Alice's program. So was her next request, since the anchor remembered the name. Tickets that were reserved between the same two starts share a tenure, so they had no protection either.

| Option | Verdict |
|---|---|
| Hand the counter to the successor | It is right only while the old process asks nothing after its snapshot. |
| Begin at a random number | It needs entropy in the simulation, and says nothing of why an answer fits. |
| **The answer repeats the question** | Chosen. It costs a name's bytes, and only when a name is not remembered. |

## What else broke

| Finding | Seen | Fix |
|---|---|---|
| A parent could send its child `Driftwood-Claims` and `Driftwood-Alarm`. | The child printed both. | Calls lose the same headers as users' requests. |
| `POST /show?_method=DELETE` passed a ticket for `POST`, which egress rules refuse. | 200 | 403. Headers that override are still only removed, as some proxies add them to every request. |
| A chunked request's trailers were passed on unread, and some servers add those to the headers. | By reading. Go keeps them apart. | They are dropped. |
| An unused ticket outlived `app rm`, and would have opened a later app's program. | Its author's doubt, confirmed by reading. | A reservation's key begins with a digest of its app, so they go together. One id is skipped, or the next reservation would revive the ticket. |
| Each slow resuming reader could hold 3 MiB of its program's host, whose whole state must fit 1 GiB. | 200 of them added 1,218 MB to the executors. Another user waited up to 1.3 s. | They share 32 MiB beyond the usual buffers: 400 MB and 0.6 s. With absent users the bound is 128 MiB, and the costliest goes first. |
| One read of a compressed answer was inflated whole, under the anchor's lock and past its budgets. Beyond 4 MiB it was cut. | A valid answer of 6 MB was asked for eight times and ended in a 424. | It is inflated in steps of 48 KiB at most, each when the stream has room. That answer arrives whole. |

I expected 200 unread answers that inflate to 3.9 MB each to fill the anchors. They grew by only 8 MB, as the host takes such pieces in, and breaks answers off beyond 64 MiB.
Now they grow by 265 MB, which is about one window for each, as for plain answers, and counts against the budgets. The last of those answers got a 424 both before and after.

## What held

- 17 bad JWTs: `none`, HS256 with the public key, another curve, and wrong, empty or mistyped `aud`, `iss`, `exp`, `nbf` and names. None created a program.
- Seven spellings of a request outside `allow`, and a second request on the same connection.
- The resuming client, with a ticket or a bearer: `allow` applies to its real method, forged headers are removed, it outlives its anchor, and `rotate-url` closes it.
- An anchor that was paused throughout `rotate-url` refused the old ticket in its first request.
- Six redirects carried no ticket to another host, port or name. No log had a ticket or a JWT.
- A `jwks` at a private address, spelt in four ways, caused no connection. 500 tokens with unknown keys caused two fetches.

By reading alone: a program's own ticket is named by its stream, what a stranger holds is bounded by the queue of 1,024, and a pending pong passes to new code with its stream. I found no way for a lifetime to remove a program that has a user.

## The five stalled users

The same workload for 150 s, at low priority, stalled 28 users for over 30 s, and its logs were kept. One program went live in epoch 9, and was then given 147 more executors, in none of which it went live.
Its last eight had all been killed. When the cluster was started again without kills, all 64 programs ran or slept within 10 s. So it is starvation, and no hang.

It does feed itself. It began when three executors died within 0.3 s, and programs lost their drafts before their first checkpoint. And each incarnation that dies unborn leaves an empty span, which the next reads one after another:
that program's last recovery spent 1.2 s on reading 156 spans, and 0.8 s on replay. Reading ahead across spans should remove most of that. [That has since been built.](three-misses-of-failover.md#empty-spans-made-each-restore-slower)

## Changed tests

| Test | Verdict |
|---|---|
| `anchors_are_replaced_in_place…` | As strict. It checks the same 40 seeds, and any more that it plays. |
| `an_answer_leaves_an_anchor…`, with a deadline of 1 s | As strict about the answer. That it moves at once is no longer promised, and a new test covers its staying. |
| The model's story for `SeekingWithoutPeers` | Stricter: the old story remains, under a stronger property. |
| `a_request_…_is_not_changed` | It follows the new behaviour. The lab's provider compresses, so the fault tests cover the rest. |
| The lab harms up to half the anchors | Stricter. |

## Left as it is

- An anchor that is cut off from the leader keeps an app's old `auth`. The manual now says so.
- `rm` and `rotate-url` refuse a name that has tickets and no program. The manual says how to revoke those.
- All apps share the million reservations, and the holder of a revoked ticket can keep the leader making empty commits.
- `cp` does not count as use of an idle program.
