# What an answer may claim

**The problem.** A caller who is told that nothing was done will do it again. An independent review found five answers that said so of a request that ran:
[a drain's 503](bugs/a-drains-503-was-carried-out.md), [a 502 that SDKs repeat](bugs/sdks-repeated-a-drains-502.md), [a 401](bugs/a-401-for-a-request-that-had-run.md),
[a 409 after a rewind](bugs/a-rewind-refused-new-requests.md) and [a child's `not-sent`](bugs/a-childs-not-sent-was-passed-on.md).
Each place that chose a status had its own idea of what it knew, and four of them remembered to make the refusal final while a fifth did not.

**The rule.** "Not done" is said only by the node that knows, and only in the step that makes it true for good. All else is in doubt.
For users, `Notice::in_doubt` turns any refusal into a 502. For guests it is a 424. `Outcome::mark` gives both their headers.

## Every place that says "not done"

### To a user, by an anchor

| Answer | Where | What makes it true |
|---|---|---|
| 400, 404, 413: a bad request or URL | `ingress/mod.rs`, `route.rs` | No stream exists, and the bytes are dropped with the socket. |
| 401, 403, 404, 429, 503: a credential, or the lookup of a name | `door/`, `ingress/by_name.rs` | The same. A lookup may have created the program, which has had no request. |
| 503: no controller yet, draining, overloaded, too many connections or waiters | `ingress/mod.rs`, `by_name.rs` | The same: `admit_as` has refused to make a stream. |
| 410: the program has ended, or has dismissed its users | `Switchboard::open_ingress` | The same. |
| 503: no room for a turn, which includes quotas | `Stream::refuse` | The stream was never announced. `Stream::cut` orphans such a stream in the same step, under the switchboard's lock, so no attach finds it. |
| 503: a drain's deadline, two minutes without a program, an app without descriptors, an `auth` that has changed | `set_phase`, `relay.rs`, `charge_to_app`, `revoke_login` | The same. If it was announced, the answer is the 502. |
| 404: the URL was rotated. 410: the program ended meanwhile | `revoke_url`, `orphan_streams` | The same. |
| 503: the program is full, or has exited | the host's `Reset(Unreachable)` | The guest never accepted it. The frame has passed the gate, and the host takes no serial twice. |

The last four rows meet in `Stream::is_undone`, which is all that `Session::finish` and `Tunnel::fail` ask.

### To a user who can resume

| Answer | Where | What makes it true |
|---|---|---|
| `error` with any status but 502 | `tunnel::refusal` | One of the rows above, on the request's first `open`. A client that has sent another ignores this socket. |
| `withdrawn` | `Tunnel::finish`, `Stream::withdraw`, `WaitingSocket::dismissal` | The stream is cut before it is announced, or the task that would make it is dropped. Clients ask for it, and anchors refuse for room, only on a first `open`. |
| `fetch` gives a handshake's status as its answer | `connection.js`, `#handleLoss` | It has sent no `open`. |
| `fetch` gives a 503 after two minutes | `connection.js`, `#beginAgain` | Every `open` was withdrawn. |

No anchor can know what another has done with an earlier socket, so the 409 is gone: it was only ever given for a later one.

### To a guest: `Driftwood-Outcome: not-sent`

| Answer | Where | What makes it true |
|---|---|---|
| 400, 413, 503: malformed, too large, or over the program's budget | the host's `Connection::refuse` | It never became an effect. |
| 503: too many streams. 403: an operator has refused its content | `Connection::next_answer` | The same. |
| A write fails beyond 8,192 waiting requests | `Connection::refuse_beyond` | The same. |
| 403: an operator has refused a held effect | `Connection::refuse_held` | It is the first attempt and has had no anchor, and its stream is forgotten in the same record. |
| 503: it waits behind calls to a full child | `refuse_if_waiting_in_vain` | The same. |
| 4xx, 502, 503: a rule, a secret, the anchor's memory, or eight failed dials | the anchor's `effect/failures.rs` | It is the first attempt, which the host counts in its journal. No connection has had a byte of it, and the task ends with the answer. |
| 503, 410: the child stays full, or has ended | `effect/calls.rs` | It is the first attempt, and the child's host has turned every offer away. |
| 4xx: a child's start or removal is refused | `egress/children.rs` | It is the first attempt, and the leader has refused it. |

The host's refusals for its budget or for an operator say so only [if no earlier try of an SDK may have arrived](bugs/a-refused-repeat-said-not-sent.md). None says so of [a request that follows the redirect of a change](bugs/not-sent-after-a-redirect.md). An anchor removes the header from what a server, a child or a program sends, unless it says `unknown`.

## What checks it

The simulation numbers every user's request, and fails if one that got any status but 502 is ever read by a guest (`history/refusals.rs`). That was checked only for admission's 503.
It now covers drains, overload, endings and resuming users on bad networks, whose first attempts come late. The scenario of rewinds does the same by its notes. `history/effects.rs` has long done it for `not-sent`.

The simulation has no tickets, JWTs or rotated URLs. Those rows are checked in virtual time against one real anchor (`anchor/tests/anchor/claims.rs`), where the moment can be chosen.

## Not chosen

- **A 424 for users,** as guests get. Vercel's AI SDK goes by the status alone, and repeats a 502. But the guarantee names a 502, and clients rely on it.
- **A flag beside the old status** in the resuming protocol. A client that does not know the flag would go on taking a 401 for final. So the status changed, and the old one moved to `cause`.
- **Keeping the 503 for a WebSocket's handshake** that the program may have had, since it carries no message. A program can act on a handshake all the same, and the exception was one more thing to remember.
- **A 502 from `fetch` when no anchor can be reached.** It rejects, as the standard one does when a network fails, and an SDK repeats that natively too.
