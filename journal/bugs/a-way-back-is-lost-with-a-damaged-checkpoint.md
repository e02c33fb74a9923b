# A way back is lost if its checkpoint is damaged just before the upgrade

**Found by** the simulation, in seed 1 of `ChangesAmidDamage`, once `status` had begun to report lost histories. Before that the same loss was silent, and the seed passed.

**How it shows.** A fault damages a program's stored checkpoint while executors still have good copies, and the program is upgraded before the audit has noticed. The program goes on unharmed. `status` then warns for a day that a part of its history is lost.

**Cause,** by reading. The way back names the old code's stored checkpoint, which is kept in the store alone. Holders give up their copies without anybody's having read it, and a repair can replace only the layers of a program's own lineages.

**Fix.** A new way back is marked as unread in its record. While it is, its checkpoint is in the list that holders keep, and a repair may replace it. Once that record is saved, the audit reads the store's copy. The mark goes when that is sound, or when it is damaged and every holder has looked in vain.

Under `[history]` the old code's last checkpoint is a shortcut of a point that began earlier, and was dropped as needless. It now stays for the way back's day.

| Way | Why or why not |
|---|---|
| Read the store's copy before the hand-over | An outage of the store would then stop a rollback of programs that have no files. Damage could still come while the upgrade waits for the end of a turn. |
| Keep the refuge until it has been read | It keeps a part of a log too, and the next upgrade replaces it. |
| **A mark on the way back** | Chosen. Nobody waits, and a new leader finds it. |

**Tests.** `executors_keep_a_way_back_until_it_has_been_read_in_the_store_and_mend_it_there`, and the simulation's `a_way_back_outlives_damage_while_a_good_copy_is_left`.
That was expected to fail, and with the fix it still did, in 6 of 20 seeds: its faults empty the store again and again, also of ways back that have been read. It now plays a scenario of its own, which damages the store only before the upgrade.

**Cost.** Each upgrade is followed by one reading of the program's checkpoints and one routine commit. Neither has been timed.

## It was read too early

The simulation excused any lost history of a program that had any damage. Once it [excused only the object that a fault had struck](../reviews-of-the-changes-for-speed.md#checks-that-were-too-loose), seed 2 of `ChangesAmidDamage` showed a second loss.
The way back was read at once, and the store lost it a moment later. Holders still had it as the refuge, and gave that up at the new code's second checkpoint, which in a real cluster is minutes later, without another look.

The reading now waits until the refuge has gone from the saved record, so it is the last thing before holders let go. A first version went by the leader's own record, and the same seed found the moment between the two. It is still one reading for each upgrade. `a_way_back_is_read_in_the_store_only_when_executors_are_about_to_give_it_up` has the case.

## What is left

After that only the store has a way back, as it has a history. [0.5.0 kept no more](../forms-of-the-past.md#what-050-kept).
