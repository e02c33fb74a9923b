# Custody of the store

**The problem.** An independent review rehearsed a restore: it started a second cluster from a copy of the metadata, on the same bucket. The copy had the cluster's id,
so it was let in. It gave out the same program ids, overwrote a layer, and its `rm` deleted the checkpoints of 20 of 20 live programs. Both clusters were green.

A cold restore must still work, and from the inside it looks the same as that drill does while the original is paused or cut off.

## Options

| Option | Why not, or why |
|---|---|
| A lease in the store, which a copy may take once it has stood still for three periods | This was the plan. It fails for a paused original: the copy waits, deletes, and the original wakes to find its checkpoints gone. No length of wait helps. |
| Wait only after every metadata node has restarted | The same, and every power cut would pay for it. |
| Never delete what was there before a restart | Every restart might be a copy, so nothing would ever be deleted. |
| Conditional writes | S3 services disagree about them, and they do not say which of two clusters is the original. |
| Refuse to lead when in doubt | Safest, but the restore after a disaster would then begin with an error. |
| **Evidence, and an operator's word** | Chosen. A doubt gates deleting and overwriting. Only `claim-store` ends it. The clock only decides whether to stop. |

## The evidence

**A generation.** Every 3 s the leader notes a number and its random tag in the metadata, puts an empty object of that name, lists, and confirms it.
A copy that is older than that finds a generation that it never noted. It raises none itself, so the original never notices it.
If that generation moves, the original is alive, and the copy's controller exits. One that starts in doubt watches for 10 s before it leads, so that a drill beside a
living cluster runs no program and repeats no effect. One with no doubt waits for nothing.

The first sketch saved a commit by noting the next generation along with each confirmation. A copy would then know the original's next tag, and both could confirm it.
So each leader confirms only a tag that it drew itself. Notes are a list, since a deposed leader's put can land after any number of successors have failed.

**The disks.** That leaves the likeliest drill: stop the cluster, copy it, and start the copy first. It is level with the store. So each confirmation also records the inode and birth time
of the metadata's directories, which ZooKeeper nodes give in `envi`, and the time and ETag that the store gave the generation. If no directory is the same, and the object is, the
metadata has been copied and the store has not. If both were copied, as with a local cluster's whole directory, there is no doubt. Any two majorities of metadata nodes share one, so replacing disks
in turn raises none.

**Metadata that 0.3.0 wrote** has no generation. It is behind a store that has one. If neither has, the store is listed once: a program id that was never given out, or a newer layer
in place of the latest, shows that it is behind.

**Store nodes** are indexed in the metadata nodes, so a copy has an index of its own. I first skipped generations for them. But a drill that changes only `--metadata` uses the original's
index, and would have found no generation there.
A copy with its own index sees no generation of the original's, and [looks for its metadata nodes instead](review-of-custody-and-the-controllers-parts.md).

## What a doubt gates

- **Every deletion,** the journal's too, since a careless drill shares that as well.
- **Overwriting.** Modules, machine code, consoles and repairs have fixed names. Without custody, `put` looks first and leaves what is there.
  That also stops a copy from encrypting the original's objects again under a key of its own.
- **Anchors.** The copied records name the original's anchors. The copy's executors would dial those, and take their users over with higher epochs. So a leader that starts in doubt ends
  those boots, once, and does not tell the last leader that it is deposed.

At first a leader had custody only once it had confirmed a generation. But a store that is full takes none, and only deleting makes room, so after a restart it would have stayed full for good.
A look that finds no doubt is now enough if the put fails. A new leader that cannot even list the store deletes nothing, in the journal either, until it can.

## Names

A layer is `layer-EPOCH-SERIAL-TAG`, and the tag comes from the writing executor's boot. The generation's tag would have had to reach executors first, and a copy in doubt has none.
The tag also keeps a restored cluster from taking a file of the abandoned future, on some executor's disk, for its own layer of the same number.

Its top 16 bits are a count, which is 1. A repair that writes a checkpoint again under a new name takes the next count. That sorts after the layer which it replaces and before the next
capture, so a deposed leader that deletes by age spares it, and a current one collects the old layer by the rule that it has today.

## A store that is behind

One that lacks the confirmed generation has been emptied or swapped. That is a problem until all of it has been listed, and what it lacks is refilled as before.
A node that starts while the store's disk is not mounted used to accept any directory with the cluster's claim, and so an old copy under the mount point. It now needs the generation too.

## What it costs

For the whole cluster, every 3 s: two commits, three listings of a few keys, a put, a get and a delete, and one question to each metadata node. At S3's list prices that is about $18 a month.
The same round trip is the test of the leader's permissions.

### On S3 that was too much

With the leader's sampling, each controller's check of the claim and the scrub, an idle cluster made more requests than a hundred busy programs are allowed. By their periods, for three controllers:

| Requests a minute | Files and store nodes, and S3 before | S3 now |
|---|---|---|
| Generations | 120 | 12, with one every 30 s |
| Listing one program | 60 | 2 |
| Claims, which store nodes lack | 90 | 3 |
| The scrub, for each object | 1 | 0.1 |

Fewer requests for each generation would have saved half at most. The longer period has two prices. A controller that starts in doubt watches for 37 s, and not 10.
And a snapshot of whole disks is level with the store for 30 s, in which it could have taken custody from a living original. So a controller raises no generation until it has run for 27 s,
and the original gets there first whenever it did before. Such a snapshot does run programs meanwhile. It still wins if the original's controllers all restart in that half minute.

### Marks

An independent review found that price too high: take a snapshot, stop the original within 30 s, and the snapshot gets custody. So the 30 s now hold only for looking. Every 3 s between two raises the leader
*marks* the store: it notes one more generation and puts it, and neither lists nor confirms. A snapshot falls behind in 3 s on every store, and both the wait of 27 s and the watch of 37 s are gone.

| Option | Requests a minute, by arithmetic | |
|---|---|---|
| Raise every 3 s again | 120 | |
| Raise as the controller stops | 12 | Does nothing for a crash. |
| Raise soon after each stored checkpoint | 12 to 120 | Sixty busy programs make that every 3 s. |
| **Marks** | 30 | Chosen. The 18 more puts are about $4 a month for a cluster of any size, and go in the raise's one deletion. |

A mark has no tag, so the next raise takes a new number. Had that raise confirmed the last mark, a copy on other disks that knew the mark would have found no rival and its own confirmed generation deleted,
which is how a store that was copied too looks.

## How it is tested

Real processes play the drill beside a living original, a paused one and a dead one, and with copies of ZooKeeper's disks. That last test found that the check did nothing: the id was
passed in a property that our own `Environment.java` leaves out of `envi`, and a node that gives none is taken to be unable to tell. A copy that 0.3.0 had written was tried by hand beside its upgraded original, and refused.
The simulation has one cluster, so it has no such fault. It runs the same code under all its other faults, where a false doubt would keep `status` from turning green.

## What is left

- A snapshot of whole disks keeps inodes. If it is started while the original has been stopped ever since the snapshot, nothing tells the two apart, and the first to start has custody.
  The other is then in doubt. That [now holds only on the original's volumes and machines](bugs/a-snapshot-on-other-volumes-got-custody.md).
- 0.3.0 raises no generation. A copy that runs this version cannot see an original that still runs 0.3.0, unless that has written to the store since the copy was made.
- When a copy's controller stops, its executors go on running what they have, without overwriting.
- A controller that cannot reach the store when it starts leads without having looked. It deletes nothing, but it does not disown the original's anchors.
- After `claim-store`, layers of the abandoned future stay until their program passes their epoch or is removed. Those of ids that were never given out again stay until they are.
  No small fix is safe. A leader cannot tell them by name from what its successor has stored, and nothing fences a deposed leader's deletions. The claim would first have to raise the next id, and every epoch, past all that the store has.
