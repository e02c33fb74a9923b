# A move, a full disk or a long sleep dropped a program's last good copy

**Who found it.** The simulation, in [the promise check of 0.4.0](../promise-check-for-0.4.0.md): seeds 2210011659, 2210019608 and 2210044035. Independent reviews of the design and of the data path then
showed it on real processes, with no race.

**How it showed.** Each case begins with damage in the store that the scrub has yet to find, and ends with a program that is `recovering` for ever.

| Then | The cause |
|---|---|
| `migrate`, `drain`, an `upgrade` of limits, or shedding for memory, where no cache has the program | `Release` dropped the worker with no check. A replica pages its checkpoint in lazily, so being ready proves nothing, and two of those have no replica. |
| An `upgrade` of code, likewise (by reading) | The new code builds on the old one's layers, of which only the top had been read back. |
| A full disk, or sleep with no cache, while no leader can save | The executor checked its newest stored checkpoint. The next owner starts from the *saved* one. |
| A long sleep | Holders deleted their files on one reading, of up to 10 s before, and ahead of the commit. |
| Sleep with `--cache-gib 0` | There is one copy, by choice. But `status` was green, and listed ready standbys. |

**The fix.** One rule: [memory and files go only on proof that the saved history can be rebuilt without them](../proof-before-a-drop.md). A long sleeper's files, and its module, stay while there is room.
`status` warns of sleepers that no cache has.

**Tests.** The simulation judges every drop of a worker or a file by the state of all disks and of the store (`cluster/drops.rs`). `Scenario::LastCopy` builds each case on purpose, so none depends on a seed:
`no_release_drops_memory_that_is_a_programs_last_good_copy`, `a_full_disk_keeps_the_last_good_copy_of_the_saved_checkpoint` and `a_long_sleeper_that_the_store_has_spoilt_is_mended_by_a_former_holder`.
There are also the controller's `tests/releases.rs`, `neither_files_nor_memory_go_for_a_checkpoint_that_is_not_saved_yet` and `sleepers_that_no_cache_has_are_a_problem_for_which_nothing_waits`.

The simulation had hidden some of this. It undid damage in every run that had long sleepers, and took a writer's own read-back for a check. It now does so only where an executor has no cache or no room, after a second reading.
`traps_amid_corruption_…` took the cluster's word that every copy was gone. Now the simulation must have seen that for itself, as a program ended.

**Cost.**

- A running program's move takes one more reading of its checkpoint, from a disk or else from the store. It runs meanwhile, and its destination has that much more to replay.
- So does an upgrade. If the program has files, their layers are read once more while users wait.
- With no cache, a running program cannot be moved or shed while the store is down. Its executor may then run out of memory, which is a crash like any other.
- Caches stay up to half full of long sleepers' files, which each key rotation writes again.
- `Vitals` has a new field, `has_spare_room`. It is JSON, so a 0.4.0 leader ignores it, and a 0.4.0 executor counts as having none.

**What is left.** Where no executor has room, the store has the only copy once memory has gone, and may lose it just after it was read. The same goes for a long sleeper whose last holders have been replaced.
