# Fencing: who stops a zombie

Any node can be paused at any instruction and wake an hour later, sure that nothing has happened.
That goes for the leading controller as much as for an executor. A lease that expires by the clock
does not help, because the pause can fall between looking at the clock and acting. So every write
that matters is refused by the thing that is written to.

| Zombie | Tries to | Is stopped by |
|---|---|---|
| Executor | append to its log | the seal, which precedes every new epoch. Its output waits for that append, so it says nothing new |
| Executor | attach to an anchor | the epoch; and for an anchor that never saw the successor, the list of boots that are not over |
| Executor | upload a layer | nothing. Keys carry the epoch, so it overwrites nothing, and no history will name it |
| Executor, anchor | join again | its boot's record, which outlives it (the last 2,000 are kept). An executor older than that shows a log that stands still |
| Controller | change an owner | the lease, which every commit rewrites by compare-and-swap |
| Controller | give an order | nodes shun lower terms, and it assigns only what it has committed |
| Controller | seal a log | nothing. That is a needless failover, never a wrong answer |
| Controller | delete | see below |

## One write does three jobs

The obvious design *checks* a leader key in each transaction. We *rewrite* it instead, with a serial.

- A commit that timed out may have been applied: in an earlier prototype, in 9 of 24 faults. One
  read of the lease settles it for the whole batch. Our serial is there, or it is not and the same
  commit can be sent again, or the lease is somebody else's.
- A leader that a follower [does not hear](idle-for-less.md) commits the lease four times a second, and that is its heartbeat.
  Followers judge it by the one thing that a leader must be able to do. Had they judged by a TCP
  connection alone, two controllers that reach the store but not each other would take turns
  deposing one another.

The price is one commit in flight at a time. Checkpoints' pointers therefore go in commits of about
64 KB, and only when nothing urgent waits. Losing 20 of 300 executors, with 2,700 of 40,000
programs, takes six commits in the state machine's tests.

Since nobody else writes, the leader decides in memory and saves behind. Nothing is ever rolled
back: a commit lands, or the reign ends and its memory goes with it. Orders are derived from the
difference between a record's last two *saved* forms, so no path can send one early. The test
harness checks every `Assign` against the store, through 400 random storms.

## Deleting cannot be fenced

Neither S3 nor a bookie knows of terms. A deletion that a leader decided on may run long after it
was deposed, so each rests on a saved fact that no successor can undo. Working through that found
three holes in the first plan, all by reasoning and none by a failure:

- **Trimming to a floor that was only heard.** A successor that never heard the dead executor would
  close its spans from their old start, and the late trim would then cut into them. Now a floor is
  saved one round before it is trimmed to, and a new leader starts from the saved one.
- **Deleting a log that nobody claims.** Its executor might join the successor and be given programs
  before the late deletion ran. Now the boot is first recorded as over, so no leader admits it.
- **Taking an unknown program for a removed one.** To a deposed leader, all its successor's programs
  are unknown. Only ids below its own counter are purged, or retired at anchors.

Modules broke this rule at first. One that had been unused for 15 minutes was deleted under its content
hash, so a leader paused just then could wake and delete a module that had been deployed again under its
successor. Now only machine code is deleted, which is most of the bytes and can be compiled again. Every
module that was ever deployed stays in the store.

## A deposed leader that does not know

One that has lost the metadata store keeps its nodes, since it is probably the store that is down.
If it was replaced meanwhile, it is keeping them from its successor. So a new leader dials the old
one to say so, and a leader that has reached neither the store nor any other controller for 5 s
resigns. So does one that has heard no node for 5 s.

## A leader that can finish no failover

A leader that hears no executor, or cannot seal a log that executors can write to, resigns after 5 s. At first, what it had inherited
did not count, so that controllers would not take turns through an outage. The simulation then found a leader that restarted during
a partition, took its own lease back, and kept it: it had never heard an executor, so it had not lost any.

| Option | Why not |
|---|---|
| Each controller gets one turn for each problem, which the metadata records | An outage may end for one controller only, after it has had its turn. |
| Followers tell the leader what they can reach | The partition may lie between the two. |
| **Take turns, but every 15 s for an inherited problem** | |

The price is a new leader every 17 s or so while every executor is down, or a seal waits for a journal node. Commands are repeated across that, but
`driftwood events` begins afresh each time.
