# Both metadata followers could exit after an election

**How it showed.** Once, on an overloaded machine, `up --replicated` failed because a metadata node had exited with code 12:
"Committing zxid 0x200000001 but next pending txn 0x100000081". Reproduced on purpose, it ends both followers, and so the quorum.

**Cause.** In ZooKeeper 3.9.5, a deposed leader does not wait for the thread that prepares writes, and that thread proposes to the peer's current `Leader`.
If it is held up until the same server has been elected again, a write of the old epoch is proposed in the new. It is never committed, so the followers find it in the
way of the next commit. They may also have logged it.

**Fix.** `OneEpochServer` ties each epoch's threads to that epoch's `Leader`, which has no followers left.

**Test.** `a_write_that_was_numbered_in_one_epoch_is_not_proposed_in_the_next` holds the thread up through an election. Without the fix it ends with the same message.

**Cost.** None.
