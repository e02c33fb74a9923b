# Holders dropped a checkpoint that the leader went on to save

**Found by** 50,000 new seeds at a1e74b83, as seed 4109039694. An independent review found its cause, and showed it on real processes.

**How it showed.** A controller is paused while a program stores checkpoints. The store loses one object. Both holders are down when the leader looks for an heir, and then come back with their disks.
The program stayed `recovering`, and `retry`, `migrate` and `fork` did not help, though both disks had a whole, newer chain.

**Cause.** There were two.

- An owner kept the checkpoints that it had heard were saved, and its newest, and its standbys did as it said. It did not keep those that it had reported and had no answer to. In the seed it had heard of checkpoint 2, and had reported 4, 5 and 7.
  The standby kept 2 and 12, and the leader then saved 7. The proof before sleep trusted the same list.
- A program that waited for a repair was tried again only once its saved checkpoint was sound. Nothing gave it to a holder of a later chain, unless it was a fresh fork.

Our first guess was that the standby dropped the *confirmed* chain too early, and that the owner's lack of a cache mattered. Neither was so.

**Fix.** Every holder keeps a reported checkpoint until a leader has answered it, as an entry in [the one list of what to keep](../one-list-of-what-to-keep.md). Memory goes only if each of those can be rebuilt.
An executor that finds damage also says which drafts it could restore, and a waiting program goes to the first that has one of its own life. `status` does not call it lost meanwhile.

**Tests.** `every_holder_keeps_a_reported_checkpoint_until_a_leader_has_answered`, `memory_stays_while_a_reported_checkpoint_has_no_good_copy` and `a_program_that_waits_for_a_repair_goes_to_a_holder_of_a_later_chain_of_its_own_life`.
The simulation builds the case as `LastCopy(LateSave)`, and `without_either_safeguard_a_holder_deletes_a_file_that_a_saved_checkpoint_needs` shows that it fails without the fix.

**What is left.** `retry` of a *failed* program is still refused when its checkpoints are lost, even if a former holder has a later chain.
That was [fixed later](a-retry-was-refused-beside-a-later-chain.md).
