# From format level 1 to level 2

2027-01-08. This narrows [the format level](format-level.md) for one step.

## The problem

Level 1 froze the messages between nodes along with what is stored, so that a cluster could be rolled. The redesigns of 0.4.0 remove
whole conversations: `Warm`, the audit's rounds, attaching to every anchor. A build that could roll from 0.3.0 would carry both data paths.

## Options

| | For | Against |
|---|---|---|
| Run at levels 1 and 2, and raise by command | No interruption, and a way back | Two data paths, and a writer for every level-1 type. A fix that needs new state, such as a call's identity, would wait for the raise. |
| **Read level 1, and run only at level 2** | One path. Only readers are kept. | One stop and start, and no way back after it |
| Convert everything at the first start | No old readers | A journal's records cannot be converted, as they replay against old answers. A million sleepers would be rewritten. |

## How it works

- `FormatRange::SUPPORTED` is what a node writes and speaks, and `READABLE` what it can open. The handshake already refused a peer with no level
  in common, so old and new nodes refuse each other with no new code.
- The first new leader's claim of the lease is written at level 2, and so is the raise. That had one hazard. An operator who follows 0.3.0's manual restarts
  a follower first. It would have waited, taken over when the old leader restarted, and so ended every old executor and anchor at once. A controller
  now exits if it sees a level-1 lease being renewed. With a single controller there is no such moment: the old nodes exit, with an error that names both levels, and nothing is lost.
- The runtime's `v2` re-exports `v1` and hides only the types that differ, each with a `From`. Chunks of both levels are read as one `Record` type, whose
  old variants keep their places, so replay has no branch on the level.
- What a host call answers follows the level in the guest's module, and not the cluster's. A program keeps 0.3.0's answers until it gets new code.

## The check on migrations

The test of stored programs used to load a checkpoint, store it again and compare the bytes. That cannot hold across a migration. It now compares the
loaded and migrated state with the state that replaying the same program's journal from its start arrives at. That is the property that matters, since a failover
may take either road, and it checks the values that a migration invents for new fields.

## What is left for the release

- Messages and an anchor's hand-over have no fixtures now, since every change would only rewrite them. 7777261 removed them, with `check_compact`.
  They must come back, at level 2, before 0.4.0 is released, because later versions roll from it.
- There are no whole programs stored at level 2 yet. `Fixture::open` in the runtime's tests writes them when it is given that level.
