# One list of what to keep, and one deleter

**The problem.** [Proof before a drop](proof-before-a-drop.md) gave memory and files one kind of proof, but not one answer to the question of what must be proved. An owner kept the checkpoints that it had *heard* were saved.
A standby that was fed had two lists of captures from its owner, `keep` and `required`, and one that was not had the leader's list of layers. A fresh fork was marked by a capture that could never exist.
The leader worked out the store's list in three places. Eight callers deleted executors' files, and two of those proved nothing. Each list was right for the bugs that had made it, and [a program was lost between them](bugs/a-seed-that-drops-a-last-copy.md).

## The list

`KeepList`, in `protocol/src/keep.rs`, has each checkpoint with the reason to keep it. The leader makes it in `cluster/keep.rs`, from every record that the next leader might find, its forks' too.

| Reason | What it is | Holders keep it | A full disk needs it in the store | Memory goes only if it can be rebuilt |
|---|---|---|---|---|
| `Latest` | The saved checkpoint | Yes | Yes | This or the fallback |
| `Fallback` | The one before | If they have it | No | This or the latest |
| `Pending` | In a record that is not saved yet | Yes | Yes | Yes |
| `Reported` | Sent to a leader, and in no record yet | Yes | Yes | Yes |
| `Forked` | A fork begins with it | Yes | Yes | No, since memory could not mend it |
| `Rescue` | The refuge, and the fallback of a program that has ended | Yes | Yes | No, likewise |
| `Pinned` | A point of a [history](history.md), which the store alone keeps | No | No | No |

What the store may delete, what the audit reads and writes again under a new key, and what each holder keeps all follow from it. An owner gets it in `Order::Keep`, adds its own reports, and passes it on in its outline.
A standby that nobody feeds gets it in `Order::Hold`. Both take a leader's list by the same rule: it answers every report up to its newest entry, and later reports stay. A new owner deletes nothing until it has a list.

**To keep a new kind of point,** add it in `KeepList::of_saved`. As `Pinned`, it costs holders nothing and blocks no merge. The scrub then reads it, and a rotation of keys reaches it, provided that `History::rewrite` can swap its layers.
**Modules are not in the list.** They are counted by program (`apps.add_user`), and an old revision holds its own. A point with its own spec must be counted there as well.

The refuge was `Pinned` at first, since owners had never kept it. Seed 6401100782 of `ChangesAmidDamage` showed that to be wrong: the store lost the old code's checkpoint, the holders dropped theirs after the upgrade,
and the new code then failed, with no way back. So holders now keep the old code's state for as long as the record does.

## The deleter

`Spare`, in `executor/src/holder/spare.rs`, is the proof that nothing needs certain files. Only the five functions beside it can make one, and `Spare::delete` is the only caller of `Cache::discard`. Clippy refuses any other.
[What deletes what](what-deletes-what.md) has the five proofs. Each does its slow part first, and then looks at the chain again.

## Options

None of the losing designs was built. They were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| How are unanswered reports bounded? | The leader answers each with its list, and none is reported while there is no leader. So at most a second's worth pile up. | One report at a time. A move is released when a new checkpoint shows that its replica is outrun, and the first report is put off for as long as that replica lasts. A refused checkpoint would also need an answer of its own. |
| How does the list reach an owner? | In an order of its own, which the supervisor applies. | In `Assignment`, which is also a type of the API. Or in `Feed`, as forks' checkpoints did, but that goes through the incarnation's mailbox, and `Saved` could overtake it. |
| When is a file synced? | When another is to go because of it, at the pace of the write-back. | At every write. Most files replace only drafts in memory, which a power cut takes anyway, and a sync for each would hold up a journal that shares the disk. |
| Is a merged file read back before its sources go? | No. The merge has checked what it read, and the scrub reads each file every few minutes. | A reading would come from the page cache, and would double a merge's cost. Dropping the file from that cache first would slow the next failover. |
| How is the deleter kept the only one? | A lint. | A type that only the prover can make, taken by the cache itself. The cache is in a crate below the prover, so the type would have to be public there. |
| What becomes of a write that ends after its timeout? | Its file joins the chain, and goes as any other. | It was deleted at once, with no proof, though the same part might have been written again under that name. |

## The simulation's oracle

`simulation/src/cluster/deletions.rs` judges every file that an executor gives up, from files' names, syncs, reads of the store and saved records. It needs no damage to see a breach, and it remembers what a deletion took away,
so it also judges a checkpoint that is saved afterwards. Switching off either `KeepingReports` or `SyncBeforeDrop` makes it fail.

Its first version was wrong twice, and failed about one seed in ten. It judged a file when the disk removed it, up to a second after the proof, and so blamed it for checkpoints that were saved in between. The cache now tells the disk when it gives a file up.
It also wanted the whole chain synced, where only the files that take the deleted one's place must be. Later two seeds had a former holder's files discarded just as the program's first checkpoint was stored. Its fallback is then the journal alone, so the oracle asks nothing of such a program yet. It remembers the deletion, and judges it if the record loses that fallback while that checkpoint is the latest.
It is also lenient in another way: any reading of a program's layers in the last 5 s excuses the captures that are newer than those.

## Cost

- The leader sends an owner two or three more small orders for each checkpoint.
- An outline has each kept checkpoint's layers, where it had their tops.
- A holder syncs its unsynced files and their folder before each deletion, and before it vouches for its copy. The time that this adds to a move was not measured.
- A standby that is being seeded now gets the saved checkpoint as a part of its own, even if a later one is stored.
