# A sleeper waited for the store, though its standby had it

**Found by** the simulation, as soon as it [checked promise 27](the-simulation-excused-too-many-stalls.md): 2 of the first 30 seeds of `Outages`.

**How it showed.** No executor had a fault, and the checkpoint store was out. A user wrote to a sleeper, and its wake stalled on "the checkpoint store".

**Cause.** An executor with no cache, or a full one, lets a program sleep once the store has its checkpoint. A restore asks the other holders for what it lacks. A wake asked only its own disk and the store.

**Fix.** Once the store is known to be down, a wake also asks the program's standbys, as a restore does. The owner keeps its list of lenders current with the standbys that it feeds. That list used to be the one from its assignment.

**What was rejected,** both on paper.
- Never sleeping without a copy on the owner's disk. An executor that is short of disk would then run short of memory too, and could put no program away.
- Always asking standbys first, as a restore does. A standby's death would then cost a live program its worker, in a cluster whose store is sound.

**Test.** `live_programs_run_on_without_controllers_metadata_or_store`, in which one executor has no cache.

**Cost.** None while the store is up. No message changed. The first such wake of an outage waits until a call to the store has failed.

## A sleeper on a draft

The first fix left out a sleeper on a draft, whose stored layers had since given way on a full disk. A lender picks drafts by the program's spans, which a wake does not have.
It needs none: what is newer than the checkpoint never gives way. So the wake borrows the checkpoint, and puts its own parts on top. That also works if the standby lacks the draft.
The test is `a_sleeper_on_a_draft_borrows_the_checkpoint_that_has_given_way_on_its_own_disk`.

## What is left

If no standby has room either, the store has the only copy, and the wake waits. The state could only have stayed in memory, which is the first design that was rejected above.
