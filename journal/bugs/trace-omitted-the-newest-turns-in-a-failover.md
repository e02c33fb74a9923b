# `trace` left out the newest turns during a failover, and named none as missing

**Found by** an independent review.

**How it showed.** With a program's executor silent and the leader replaced, listings had none of the turns since the last checkpoint, and an empty `missing`.

**Cause.** The leader closed the open span at the owner's last heartbeat, of which a new leader has had none. A past that had not been read looked like one that had ended.

**Fix.** Only the writer of a log knows its end. The leader leaves the span open for that reader, and tells any other that the end is unknown. The listing then ends in a gap with no last turn, and reading such a turn is a conflict and not a 404.

**Test.** `a_past_is_left_open_for_its_writer_and_has_no_known_end_for_any_other_reader`.

**Cost.** While a program's executor is silent, its listing has that gap even if no turn is in it.
