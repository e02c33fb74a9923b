# An anchor's death broke a large resuming download

**Found by** an independent review of the fix in [change-of-socket-broke-a-download.md](change-of-socket-broke-a-download.md).

**How it showed.** A guest that was blocked on a slow reader went on as soon as that user's anchor was declared dead, and could write more than is kept before the user had reached another.

**Cause.** The live recorder delayed only the loss of one stream. The loss of an anchor is one record for all its streams, and made each user absent at once.

**Fix.** While a dead anchor has a slow reader, its other streams are reset one by one, and the reader gets its 10 s. The anchor's loss is recorded after that. All these records existed, so replays are unchanged.

**What was rejected.** Delaying the whole record would hold up effects that could go through another anchor.

**What failed.** The first version recorded those resets directly. That passed by the limit on a chunk's size, and the resending of cancellations that a dead anchor had. They now go through the inbox, like an anchor's own.

**Test.** `a_slow_reader_has_as_long_when_its_anchor_dies_and_other_users_are_lost_at_once`.

**Cost.** A guest that is blocked on a user who never comes back stays so for 10 s more.
