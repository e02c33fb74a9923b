# A layer that went bad just after it was verified had no other copy

**How it showed.** By reading, and perhaps in one chaos run. A sleeper or a failed program leaves an executor, which is told to drop its files once somebody has read the store's copies. If the new owner and
the standby have not downloaded them by then, the store has the only copy, and damage to that alone loses the program. The simulation undid damage that came in this order.

**The cause.** Whoever verified the store's copy threw the bytes away, and any executor's word would do, even that of the one that was about to drop its own.

**The fix.** An owner or a standby keeps on its disk what it finds sound, though for a program that is running in its memory only if there is room to spare. Only their word releases a former holder, so verifying one copy and making another
are one step. A program that has neither keeps its leftover files.

At first a running program's owner kept nothing. Seed 30011281 of `Random`, one of 28,000, then lost a program within a fifth of a second: its standby was drained on the owner's word,
the store's copy was corrupted, and the owner lost power.

**Tests.** `a_sleepers_owner_keeps_what_it_verifies_and_so_repairs_a_layer_that_goes_bad_just_after`, `a_running_programs_owner_keeps_what_it_verifies_too`,
`leftover_files_go_only_once_the_owner_or_the_standby_has_read_the_stores_copy` and
`a_failed_programs_files_stay_until_it_has_a_standby_that_has_read_the_stores_copy`. The simulation now undoes damage only where an executor has no cache.

**Cost.** A sleeper that has moved takes room on its new owner's disk at once, and not only when it wakes. So does a running program once it has been audited, while the cache is under a third full.
A drain waits until an owner or a standby has read the layers. Not measured. No format changes.

## What is left

A standby that has no cache, has no room, or is behind, has no copy, and nor has one that was drained with no successor. The program then has its memory, if it is awake, and the store's. On store nodes, it is lost only if all of these come together:

1. No executor's disk has the layer. `status` reports a standby without room, but not one that was given `--cache-gib 0`.
2. Both copies of the layer, in two racks, go bad after the owner has read it back, and before a scrub repairs either. With `?copies=3` it takes three.
3. The checkpoint before needs that layer too, or has lost both copies of another, or has been dropped because the program was idle.
4. The program's memory goes before the damage is found: it sleeps, traps or exits with an error, or its executor dies.

Every copy has then been destroyed, and no order of steps helps. Keeping more old checkpoints adds one more pair of copies to the list, and has the journal grow by as much. Keeping every layer on the owner's disk does
nothing for an owner that has no room, or that dies. Refusing to checkpoint or to sleep without a standby's copy would stop a cluster whose caches are full.

`expected_failure_a_program_whose_standby_has_no_cache_outlives_bad_layers_and_then_a_trap` shows it, with a store that spoils one new layer in three. In each of the four failing seeds that we read, the standby had no cache.
Later fixes changed what each seed does, and none of its first 24 showed the bug any more, so it now plays 48. Of the first 240, 15 fail.
