# A fork inherited its parent's unseen damage

**Found by** an independent review of the proofs before a copy is dropped.

**How it showed.** With no cache, and one bit flipped in a running program's stored layer, `fork` hung and left a program that never ran.

**Cause.** The fork's lineage named layers that nobody had read. The parent then mended itself with a later checkpoint, which cannot stand in for the one that the fork names.

**Fix.** The leader seeks the same proof as before a release, and only then asks where the parent's past ends. If it finds damage, the command asks again for 30 s, in which the parent stores a new checkpoint.
A long sleeper's fork needs no proof, since its parent has nothing that it lacks.

**What was rejected.** Removing a fork that cannot be restored. Pages are loaded as they are touched, so it may have answered users before it meets the damage.

**Test.** `no_fork_is_made_until_a_damaged_checkpoint_has_been_replaced`.

**Cost.** A fork waits for one reading of its parent's checkpoint, usually from a holder's disk. Forks that are asked for together share it.
