# A user's text hung the API

**Found by** an independent review.

**How it showed.** A user sent 12 MB of `dwt_dwt_…`. Sixteen traces of that turn kept every thread of the leader's API for over a minute, also once their callers had gone.

**Cause.** The search for tickets read up to 16 KiB from each of those prefixes, twice for each message, on the API's own threads.

**Fix.** It goes on from where its last try ended, and each message is masked once. Decoding, masking and writing the JSON run on another thread, under [a share](../pools-and-shares.md) of the leader's room for answers. A listing's search for the gap before each turn was quadratic too.

**Test.** `text_that_keeps_beginning_something_is_read_once`.
