# A metadata node that was killed as it became the leader lost its snapshot

**How it showed.** An independent review killed metadata nodes at each of their steps on disk. One that had just been sent a snapshot, and then won an election, came back without the writes in it.
It noticed and waited for both other nodes, so nothing was lost. But the old leader's death and this one kill left no quorum, and one copy fewer of those writes.

**Cause.** A new leader takes a snapshot, in place and unsynced. With no write in between, that has the name of the one it was sent, whose writes are in none of its logs.

**Fix.** A snapshot that replaces another is written under another name, synced and renamed.

**Test.** `a_snapshot_can_be_loaded_while_it_is_being_taken_again`.

**Cost.** Such an election waits for one more sync, of a snapshot.
