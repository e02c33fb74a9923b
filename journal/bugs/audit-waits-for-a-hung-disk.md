# A repair waited without end for an executor whose disk hung

The rounds and hedges below have [since been replaced](../repair-by-a-new-checkpoint.md), and what was left is fixed.

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while another's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asks one executor at a time, in rounds, and waits for its answer for as long as it stays connected. An audit that touches a hung disk gives none.

## Two fixes that were undone

**The first,** in 24cfa46, had an executor drop its audits and answer `Unknown` once it saw that its disk hung. An independent review showed that it does not see a disk on which
only writes hang, and that a disk which took 11 s for a read could no longer supply the last good copy.

**The second,** from 27faf8c to ff2f73e, had the leader ask the next executor after 10 s, and still count the late answer. But the leader drops a fallback, or gives a program up,
at the end of a round, and a round could now end with old answers or none. Three reviews in a row each found a new way to do one of those after the layers had come back.
Over 9,000 seeds of the simulation had shown none of them. The reviews' tests are in `slow_audits.rs`.

## The fix

The round still waits, and passes nobody over. Once it has waited for 10 s, and something is damaged or a program waits, the leader also asks others on the side. Such an audit is a *hedge*.

**The invariant:** only the round's answers verify an object, or show that an executor lacks a copy, and only the end of a round gives anything up as lost. A hedge can only take evidence away.

- If it finds damage, that counts as a report, which anybody could always send at any time. But what the round has found good since is only read again.
- If it finds an object good, nobody is known to lack it any more, whatever the awaited answer says. Unless the object was called damaged meanwhile, it goes from damaged to unverified, so the round must still read it.

That is enough to start a program or a fork, since a restore checks all that it reads. If no hedge repairs the store, a running program whose owner has looked in vain replaces the layer from its memory, and one that waits
tries whichever of its two checkpoints is sound. It does so ever more rarely, since a round gives up no program that is being restored. An executor gets one hedge at a time, within its limit of two audits.

**Three gaps in the release of old copies** were closed too, since a program can now be started in the middle of a round. Random delays showed each as a discarded last file of a layer that was sound in the store.

- What a former holder had read while the program was not running was not read again by the owner or the standby, if the program ran before the audit was over.
- An executor counted as a keeper that had been one when it was asked and when it answered, but not in between.
- A former holder that had become the owner again was told to discard its files. A real executor ignores that while it has the duty.

**Tests.** `an_executor_that_never_answers_an_audit_keeps_no_other_from_repairing` and `a_fork_does_not_wait_for_a_hung_disk_to_verify_its_parents_layers`, which were expected failures,
`what_a_former_holder_read_during_a_restore_is_read_by_a_keeper_before_its_files_go`, and those in `tests/hedges.rs`. The last of these draws delays, hangs, reconnections, and layers that go bad and come back,
and judges each drop, discard and verdict by what the leader had been told. The second fix fails 15 of its first 60 seeds. This one passed 3,000, and as many of `slow_audits_lose_no_copy_and_give_no_program_up`.

**Cost.** Each hung disk delays a repair by up to 10 s. When an urgent audit takes longer than that, other executors read the same objects too, and the round may have to wait for a hedge before it asks that executor itself.
So with slow audits a lost program is given up later, and a running one may write a new base layer that a slow repair would have spared it. None of this was measured. No format or message changes.

## What an independent review found

- **Every sleeper was woken at once.** With an emptied store and audits that took over 10 s, the leader told all of 40,000 programs within 20 s to write their memory anew, though their owners had the files and had not been asked.
  Now a hedge has that done only once for each answer in which the owner found no good copy. (`no_program_replaces_a_layer_from_memory_before_its_owner_has_looked_for_the_file`)
- **A repaired fallback gave way to a lost checkpoint.** Both were damaged, and a slow standby had the fallback. The new checkpoint came before its answer, or a hedge had put that answer in doubt, so the lost one became the fallback.
  A listing did the same before there were hedges. Now, while the fallback and a layer that only the latest checkpoint has are both damaged, only the end of a round asks for a new checkpoint, and not one in which
  something still damaged was called good. (`a_fallback_that_is_being_repaired_does_not_give_way_to_a_lost_checkpoint`) **The cost:** such a program waits for a hung disk, as it did before there were hedges, with its memory as its only sound state
  (`expected_failure_a_program_with_two_damaged_checkpoints_writes_a_new_one_while_a_disk_hangs`).

## What is left

An audit that only verifies still waits for a hung disk, until damage is reported or listed, or a program needs the layers. Meanwhile old copies and fallbacks are kept, a drain can wait, and the scrub stops
(`expected_failure_the_scrub_goes_on_while_a_disk_hangs`). A program whose last copy may be on that disk waits too, as it must.
