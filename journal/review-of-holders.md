# An independent review of holders, repair and paging in

The reviewer wrote none of this code. It read the code for a wrong state being restored and for a last copy being dropped, and then wrote a test for each suspicion.
All eight failed, and pass now. They run in the executor's unit rigs. None was reproduced with processes, so how often each would happen is unknown.

## What broke

| Fault | Cause | Now |
|---|---|---|
| A checkpoint that had been read back became a delta with no base. The scrub would call it sound | Heirs store inherited drafts. Two incarnations on one executor gave one capture the same name, and the first one's upload landed late | The name depends on the epoch that stores it |
| A sleeper's heir went back to lineages whose logs may have been deleted, which ends in `diverged` | It forgot them when the inherited draft was stored, but not if it was being woken just then | It forgets them in every state, and ignores an upload that ends after a wake has failed |
| On a full disk, the last copy of a fork's checkpoint went | Only the parent's latest checkpoint was read from the store first | Files stay unless all that forks name has been read |
| 0.3.0's last copy of an earlier checkpoint went | All of a program's old files were deleted once the latest checkpoint had become parts | They stay while a named checkpoint needs them |
| A standby that restarted without its base deleted its other files, though the store had the base and lacked those | It pruned before it knew of the store's layers | It knows them from its first order |
| A standby that was short of memory never took another part | Half of a base that the owner had given up counted against the one that replaced it | That half goes first |
| A standby with a file on a bad sector counted as ready for ever | An unreadable file is rightly kept, but nothing asked for another | The scrub sets it aside and the owner sends it again. It counts again if the owner goes first |
| A move of a busy program ended in a whole new base, for the store and both standbys | The destination merged away the draft that its replica had begun from | A replica pins its draft |

Three have one cause. A file used to be a copy of one object, and went when that object had been verified. A part is a copy of nothing, and each new rule looked only at the latest checkpoint.

## What held, on reading

No way to restore a wrong state was found. A draft must have been taken by an incarnation that has a span in the lineage, and must end inside it. That excludes an old version's drafts after
an upgrade, and another life's after a restore from backup. A zombie's drafts are of the true past, and a refused upgrade makes none.

A repair is adopted only in place of the very layers that it was made for, and deletions spare every name that a repair could take. A rescue that a repair overtakes is refused.
A file under a retired key counts as bad, and is sent again.

## Tests that the redesign changed

- Weaker: `slow_audits_lose_no_copy` no longer scatters a chain over disks, since two partial disks cannot repair together. `standbys_are_few_even_…` allows 18 heirs, where it demanded 12.
  A disk that hangs may have four checks, and not two. Each follows the design, and none was restored.
- The test of a layer that the store can never read had no successor. It has one now.
- Still without one: that only unlisted modules are deleted, and that a large draft is verified off the I/O threads.
- `chaos_can_empty_the_store_…` now writes the old object back over the repaired one, to compare them.
- The others in the controller's audit tests, `faults` and `security` are as strict or stricter. Rewritten unit tests were matched with their successors mostly by name.

## Suspects that were taken up later

| Suspect | Outcome |
|---|---|
| An owner with a file that stays unreadable could not sleep or seed a standby | After two scrubs it captures a new base, and sleep now needs only the newest chain. Setting the file aside, as a standby does, would have hidden what may be a checkpoint's last copy from repairs. |
| The scrub checked each layer by itself | It checks that each builds on the one before, and calls the first that does not damaged. |
| A repair builds a whole base in memory | It still does, one at a time. But it now declines if that would fill 95% of memory, and the leader asks again. That check has no test. |
| A lender that is silent for a second costs the worker | Kept, since restoring from the next source is quicker than waiting to see. The harm was that it was then shunned for a minute even if it was the only source. It is now asked again while the store is down. |
| Parts pass whole through memory. While a base that is larger than its share arrives, a standby that is over half full takes no other program's drafts | **Not fixed.** Pieces would have to go straight to an encrypted file, and be verified from there. |
