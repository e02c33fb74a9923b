# A way back is lost if its checkpoint is damaged just before the upgrade

**Found by** the simulation, in seed 1 of `ChangesAmidDamage`, once `status` had begun to report lost histories. Before that the same loss was silent, and the seed passed.

**How it shows.** A fault damages a program's stored checkpoint while executors still have good copies, and the program is upgraded before the audit has noticed. The program goes on unharmed. `status` then warns for a day that a part of its history is lost.

**Cause,** by reading. The way back names the old code's stored checkpoint, which is kept in the store alone. Holders give up their copies without anybody's having read it, and a repair can replace only the layers of a program's own lineages.

**Not fixed.** The cure is to keep such a checkpoint on its holders until it has been read, and to let a repair replace a kept point's layers. That belongs with the single form of the past.

**The check.** The simulation's wait for a healthy cluster could never end in such a seed. It now passes over that one warning, and only for programs whose objects its own faults have damaged. It still requires a good copy of all that recovery needs.

**Test.** `expected_failure_a_way_back_outlives_damage_while_a_good_copy_is_left`.
