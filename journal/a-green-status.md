# What a green status means, and what a power cut needs

2027-01-01

An independent review followed our instructions for a power cut, started two journal nodes of three, and waited for a
cluster that never served. `status` spoke of a seal and named no journal node. It was also green with a failed program, and
with a metadata node dead.

## The instructions were wrong, and the wait is right

After a power cut every bookie has restarted, so [none is believed alone](old-and-empty-journal-disks.md) when it lacks an
entry. Could two do? Say that A and C acknowledged an entry, C is still down, and A came back with an old disk. A and B
both lack the entry, and a seal that believed them would cut off something that a user has seen. That is one lost disk and one
node that is merely late, which we promise to survive. So all three must answer, and one of them may be empty. Metadata
nodes need all three [for the same reason](old-and-empty-metadata-disks.md). The journal's entry said so; the instructions did not.

## Who knows how the stores are

| | Verdict |
|---|---|
| Their exporters send the leader heartbeats | Exporters are optional, and there is no leader when it matters most. |
| The leader asks them every few seconds | Old news. Empty one bookie, see the green from before that, empty the next, and entries are gone. |
| **The controller that is called asks them there and then** | Chosen. It needs no leader and no stored state. Calls that overlap share a round, and metrics accept one that is 5 s old. |

A round is one question to each server, and one read of each ledger's metadata, which is what a round of repair reads. It
counts open ledgers too. Repair's own count leaves those out, since their writers soon leave them, but until then they do lack a copy.

Controllers know these nodes by address, which in production is a host name. A local cluster passes their names in flags, so
that they are known even when the metadata is not.

## Choices at the edges

- A program that is starting, moving or recovering is a problem at once. A grace period would be one more timeout, and
  green would no longer mean that everything runs. Alerts should wait a minute or so.
- A new standby counts once it has downloaded a checkpoint, and stops counting when a download fails or does not fit. Requiring the very
  latest would keep a large cluster red for ever: 40,000 busy programs write over a thousand checkpoints a second. A standby that is one behind still has the fallback.
- A node that is gone for good must not be a problem for ever. One of ours stops being one on `driftwood forget`, and a
  bookie when three others serve and no ledger names it.
- Each kind of problem is one sentence with at most five names, so a lost rack reads the same at 40,000 programs as at four.
- With no leader, `status` succeeds, with `leader` null. Scripts that poll it then need no second way to read a failure.
