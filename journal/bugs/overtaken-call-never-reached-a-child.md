# A call that 512 others had overtaken never reached its child

**Found by** an independent review of the clients.

**How it showed.** With no fault, a parent's call of 40 MiB got a 424 on its first attempt, while small calls ran beside it.

**Cause.** A child keeps 512 keys, and took an older first attempt for a late copy. That assumed that only the 256 calls under way can overtake one. But any number can, while an anchor receives a large request.

**Fix.** A first attempt comes only once, so it is a repeat only if a later attempt came before it. The host notes the highest key that came as a later attempt, and records a first attempt above that as `OvertakenCall`, which is delivered.
The note is not stored: an incarnation assumes the worst of every call before its time.

**What would not do.** No number of keys is enough. Changing what `FromParent` does would change how old journals replay.

**Test.** `a_call_that_many_have_overtaken_is_delivered_unless_a_later_attempt_was`.

**Cost, and what is left.** The record needs format level 3. Such a call is still in doubt if, while it is overtaken, the child moves or a younger call is repeated.
