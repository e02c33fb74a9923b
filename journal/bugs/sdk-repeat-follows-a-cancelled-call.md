# An SDK's repeat was matched with a call that had been cancelled long before

**How it showed.** In an independent review of [the matching of repeats](sdk-call-arrives-under-several-keys.md), a call got a 429 and was cancelled, and the same call was made again later.
When that one timed out, its repeat went out under a second key. If the first had been cancelled while it waited, the repeat of the second could go out under the first one's key.

**Cause.** A cancelled call leaves its last try behind for good. Tries with the same content were ranked by their fate, so that one won over the repeat's own.

**Fix.** A repeat follows the latest try that has failed, in whichever way. An answer that broke off, or was given up while it was held back, now counts as a failure.

**Test.** `a_repeat_follows_its_own_try_and_not_that_of_a_like_call_that_was_cancelled_before`.

**Cost.** A checkpoint has one more fate. A call that backs off from a 429 gets the 502 if the stream of an identical call breaks just then.

## After an answer that had begun

A try whose answer had begun still ranked last, since SDKs end every stream by hanging up. If its timeout won the race with that answer, as after a stall, its repeat took the place of a like call
that had been cancelled at any time before.

**Fix.** An answer of which the guest has read nothing counts as a failure. And each try is dated by the guest's own clock. These SDKs back off for 8 s at most, or for what `Retry-After` says. If a like try was made
or ended over 10 s later than that, the repeat may be its, and gets the 502.

**Tests.** `a_repeat_after_an_unread_answer_takes_no_cancelled_calls_place`, `a_repeat_after_a_whole_answer_takes_the_place_of_no_call_whose_own_is_overdue` and `a_call_that_backs_off_while_a_like_one_is_answered_is_repeated`.

**Cost.** Two more fields for each try in a checkpoint. A call whose backoff a stall stretches beyond 10 s gets the 502, if an identical call is made or answered after that and before its repeat.

## Like calls whose backoffs overlap

**How it showed.** In an independent review of that fix, six loops sampled one prompt with OpenAI's SDK under a rate limit. A repeat that came on time got the 502, which needs no fault.

**Cause.** A repeat uses up the latest 429, which may be a like call's. That call was left with the older date, and so seemed overdue.

**Fix.** Of the like 429s whose backoffs overlap, the date that is due first is the one given up.

**Test.** `like_calls_whose_backoffs_overlap_are_all_repeated`.

**Cost.** The 429 of a cancelled call counts for as long as like calls keep getting one within a backoff of each other. No format changed.

## What is left, and why no fix is possible

It is a known issue when the two calls end within one backoff of each other. These two programs make the same host calls, with the same bytes, at the same times:

| | One | The other |
|---|---|---|
| 0 s | Call A gets a 429, and is cancelled. | Call A gets a 429, and backs off. |
| 0.1 s | An identical call B is answered, but its timeout wins. | An identical call B is answered. |
| 0.5 s | B's repeat, which must not be a new effect. | A's repeat, which must be one. |

Only the guest's heap knows which it is. A refusal would serve the first and break the [promise](../../docs/agents/calls.md#when-a-call-fails) to the second, which is what any program does that samples one prompt several times under a rate limit,
with no fault at all. Likewise, a repeat cannot say which of two like calls that were given up together it belongs to. In every case the server carries out no more calls than the program has made.
A program that gives each call an `Idempotency-Key` of its own is not affected, since no two of its calls are alike.

**Later.** This holds only if the guest is taken as given. Since 0.4.0 [the guest names its calls](../naming-calls.md), and all of the above applies only to modules of level 1.
