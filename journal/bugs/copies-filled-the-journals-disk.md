# Copies of checkpoints filled the journal's disk

2027-01-08

**How it showed.** An independent review ran `crash-at-peak` on one machine with 70 GB free. Executors' caches took 37 GB and the store 32, the journal
nodes turned read-only, and every user stalled until the run ended. Nothing freed any room: a cache evicts nothing, a checkpoint is deleted only once a newer
one is stored, and the journal is trimmed only after that.

**The cause.** Every writer stopped at the same line. Journal and store nodes both turned read-only at 99%, and a cache looked only at its own budget, which
is 64 GiB for each executor. So the writers of gigabytes, all of which can be made again, always took the last megabytes from the one that cannot.

## Options

| | Why not |
|---|---|
| A smaller default budget, or one that `up` divides among its executors | It is a guess about the rest of the disk, and does nothing for a cluster that `up` did not make. |
| A reserve file that the journal deletes when it is full | The bulk writers would take that too. |
| Lines in percent of the disk alone | A 4 TB disk would refuse starts with 400 GB free. |
| Stop new copies, and drop none | The store is next to fill the disk, and then cannot replace the checkpoints whose copies would have been freed. |
| **Each writer stops at a line of its own, and copies give way** | |

The lines are in `protocol/src/disk_room.rs`. They need no agreement between nodes, since each only measures its own disk. A step is a thirty-second of the disk, and at most 2 GiB, which is
more than the writes that can be under way when one is refused. New copies stop half a step before old ones are dropped, so the two do not chase each other.

**No copy is dropped on trust.** The executor reads the store's copy of that very layer, and checks it, just before. If the store is out, or its copy is bad, ours stays. A standby's
copies go first. An owner's are often held open by a worker, so deleting them frees nothing, and a sleeper needs its own for certain.

## Before and after

24 harnesses of 30 to 60 MB, replicated stores, and the whole cluster on a disk of 3.5 GB. An executor is killed after 40 s. One run each, on a busy machine.

| | 0.3.0 | Now |
|---|---|---|
| Least free space, sampled every 10 s | 45 MB | 363 MB |
| The journal | Took no writes after about 45 s, for good | Took writes throughout |
| The killed executor | Could not start again | Started |
| Users | The run had to be ended | All events delivered, all 24 heaps verified, worst stall 0.7 s |
| `status` at the end | | Not green: every executor is short of disk, and 22 programs have no warm standby |

**Tests.** `faults/shared_disk.rs` takes a cluster down each step and back, on both kinds of store.
`a_standbys_copies_give_way_before_an_owners_and_a_last_copy_never_does` has the order, and the copies that must stay.

**What is left.** If the store alone fills the disk, the journal has one step, 2 GiB, in which an operator can act: hours for a small cluster, and a few minutes at 60,000 events a second.
A standby with no room still downloads each new chain, to check it before it drops older layers, and then throws it away. An executor's compiled code is not counted, and does not give way.
