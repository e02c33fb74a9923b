# An SDK's repeat was matched with a call that had been cancelled long before

**How it showed.** In an independent review of [the matching of repeats](bug-sdk-call-arrives-under-several-keys.md), a call got a 429 and was cancelled, and the same call was made again later.
When that one timed out, its repeat went out under a second key. If the first had been cancelled while it waited, the repeat of the second could go out under the first one's key.

**Cause.** A cancelled call leaves its last try behind for good. Tries with the same content were ranked by their fate, so that one won over the repeat's own.

**Fix.** A repeat follows the latest try that has failed, in whichever way. An answer that broke off, or was given up while it was held back, now counts as a failure.

**Test.** `a_repeat_follows_its_own_try_and_not_that_of_a_like_call_that_was_cancelled_before`.

**Cost.** A checkpoint has one more fate. A call that backs off from a 429 gets the 502 if the stream of an identical call breaks just then.

**What is left** is a known issue. A try whose answer the guest was reading when it hung up still ranks last, since that is how SDKs end every stream. If it is repeated, and an identical call was cancelled before, it takes that call's place.
Nothing in a request tells this from two identical calls at once, of which one backs off, and refusing both would fail ordinary parallel calls. Either way, the server carries out no more calls than the program has made.
