# A replay that was cut passed for new events

**Found by** an independent review, by reading. A test then showed it.

**How it showed.** Events have opaque ids, and the program has had `a b c d`. Asked for the rest, the server replays `b c` and is cut. The anchor had not seen `d` come by, so it took both for new. The next stream went on with `d e`, and the answer ended cleanly as `a b c d b c d e`.

**Cause.** Within one stream, the old cursor's coming by proves a replay. A cut forgot that cursor.

| Option | Verdict |
|---|---|
| Drop doubtful events at a cut, and ask again | A server with opaque ids whose streams are all short, as a polling server of MCP has, would never get anywhere. |
| Keep all ids | A label has 255 bytes. |
| **Keep digests of the cursors after which events were taken on trust** | Chosen. |

**Fix.** The cursor has up to four, the oldest and the newest three. If such an id comes again after events have been passed on, the answer ends in an error. If it comes while they are still withheld, they are known to be a replay, and are never passed on.

**Test.** `a_replay_of_opaque_ids_that_is_itself_cut_ends_in_an_error`.

**Cost.** Up to 48 bytes of a label, so an id of over about 180 bytes may no longer be resumable. Older labels read as before.

**What is left.** The repeated events have been shown by the time of the error. An event with no id is shown once for each connection, since nothing names it.
