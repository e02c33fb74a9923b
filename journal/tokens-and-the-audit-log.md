# Tokens, the audit log and quotas

## The problem

One token did everything, and could download every conversation. `secret set` and `replay` left no trace, and a new leader forgot all events.

## Who checks a token

A follower buffers a deploy of up to 1 GiB before it forwards it, so it must be able to turn strangers away by itself. But only the leader knows for certain what has been revoked.
So a token is its id and a MAC of that under the cluster's token. Any controller can tell that it is genuine, and the leader looks up what it is good for. No secret is stored.
Followers do have the records, but a check against those would honour a revoked token for as long as a follower lags.

A token's role is checked before the handler, from the one table that the router is built from. A handler gets its state only from that check, so a route without one cannot work.
Its apps are checked inside the state machine, since between a lookup and a command a name can become another app's program. A command that names no app is refused to a limited token.

## Ways round a limit, found by reading

- A secret is bound to the first app that names it, even if it is set only later. So a limited token may name only secrets that are bound to its app already.
- A rule for `http://OTHER.app.driftwood` starts another app's programs, with that app's secrets.
- `edits` in a start are code, and so take the role `deploy`.
- A failed program's outcome and its events quote its own words, so `read` is not shown them.

## The audit log

Writing an entry after a call has ended would record its final result, but costs a second commit for each start, and loses the entry if the leader dies in between. So the entry is made with the command, and sorts
first in the same commit. It knows only of refusals that come at once.

Entries are in pages of 16 that take turns in 1,024 records. At 2,000 starts a second that is eight seconds of history, so there are four such rings, and a flood of starts, readings or refusals cannot push out a change of a secret.
Programs that are made by a first request or by their parent are no operator's doing, and are not recorded.

## Quotas

Memory counts each program's limit, and not its use. Use is reported late, and a million sleepers use nothing until they wake, which cannot be refused.
