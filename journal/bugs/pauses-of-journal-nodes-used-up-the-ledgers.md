# Pauses of single journal nodes added up in a metadata outage

**Found by** an independent review of the leaders.

**How it showed.** With the metadata down, journal nodes were paused for 5 s each, one at a time. After the fourth pause every program stopped until the outage ended, with all three nodes well.

**Cause.** A writer gives up a node that is silent for 4 s, and never takes it back. Two pauses use up a ledger. There is one spare, and no other can be made without the metadata.

**Fix.** A writer that has no spare gives up no node for silence. What it has queued for the node is still bounded, at 32 MiB. The moment that a spare comes, the silent are given up as before.

**What was rejected.** Taking a node back. Each holds a prefix of the ledger, and seals rest on that, so it would have to be sent all that it had missed. More spares would only allow more pauses.

**Tests.** `a_patient_writer_outlasts_any_number_of_pauses_and_gives_up_once_it_has_a_choice` and `pauses_of_single_bookies_do_not_add_up_while_the_metadata_is_down`.

**What is left.** A connection that is reset, or falls 32 MiB behind, still costs its node. Four of those in one outage of the metadata stop an executor's programs until it ends.

An independent review proposed taking such a node back by sending it what it has missed, which is at most 32 MiB. We worked that through against the writer, and did not build it, since it would trade a wait for a possible loss:

- A writer [connects before its ledger exists, and never again](zombie-with-a-stopped-clock-outlasted-its-fence.md). That alone keeps a sealed writer whose clock has stood still from outlasting a deleted ledger's fence.
- A reset connection looks the same as a node that has restarted on an old or empty disk. That node has forgotten the fence, and a part of its prefix. The ledger's metadata names the boot during which each copy is intact, and no other can be noted while the metadata is out.

A safe cure needs the node to grant a new connection only within the same boot, and to give it the age of the first. That is a change to the plug-in and its protocol.
