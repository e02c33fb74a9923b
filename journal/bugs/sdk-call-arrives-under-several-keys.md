# One SDK call arrived under several keys

**How it showed.** A program called OpenAI's SDK, with `retry = "never"`, while both anchors were down. The SDK's timeout expired twice, and when an anchor was back the server
got three requests under three keys. A paused journal did the same. So did an anchor that died in an answer that [cannot be held back](sdk-repeats-an-answered-call.md), such as speech.

**The cause.** These SDKs send a call again after their own timeout or a broken answer, and every request was a new effect.

**The fix.** They number the tries of a call in `X-Stainless-Retry-Count`. The host remembers what became of a program's last 512 tries, by a hash of the server, method, target, own key
and body, less a form's boundary (`runtime/src/host/net/repeats.rs`). A request with a count above zero is matched with the try before it:

| That try | The repeat |
|---|---|
| got an error that invites a retry, such as a 429 | is a new effect, as before |
| was given up before any anchor had been chosen for it | takes its place, under any rule |
| was given up unanswered, and the rule allows another attempt | is that attempt, with the same key and the same bytes |
| anything else: `retry = "never"`, an upload with a new boundary, an answer that had begun or even ended | gets the 502 with `x-should-retry: false` |

A request is called off only when its repeat takes its place, so one that is written and closed at once still goes. It all follows from the guest's calls and the records, so it needs no record of its own.

| Option | Why not |
|---|---|
| Hold the guest's monotonic clock during a stall | Each kind of stall needs a detector, and a paused executor or a sleeper makes no record. One silent anchor would stop the timers of a program's other users. It does nothing for a broken answer. |
| Hold back every answer that is not labelled a stream | Speech is played as it comes, and nothing tells such a call from one that is read whole. Memory bounds it, too. |
| Match by content alone | Programs make the same call twice on purpose. |
| Remember only the tries that were given up | After a pause, an answer and its timeout are due together, and an event loop may read the one and then act on the other. |

**Tests.** `a_call_that_an_sdk_repeats_while_there_is_no_anchor_arrives_once_and_is_answered`, `a_call_that_an_sdk_repeats_after_its_timeout_keeps_its_key_and_its_bytes`,
`a_repeat_that_may_not_be_another_attempt_gets_an_answer_that_forbids_retrying`, `an_sdk_cannot_repeat_a_call_whose_answer_had_begun`,
`a_new_call_and_a_repeat_that_the_server_invited_are_new_effects` and `a_long_answer_is_remembered_however_many_calls_were_made_meanwhile`.
On real processes, OpenAI's SDKs for Python, JavaScript and Go and Anthropic's for the first two were run once under each rule against paused anchors, killed anchors, a paused executor, a paused
journal, a slow server and 429s. Only the 429s led to a second key.

**The cost.** An outage longer than the SDK's timeout may end in an error, where a held clock would have ended in the answer. With `retry = "never"`, and for uploads, a server that is merely slow
is no longer asked again either. Each such request is hashed once, and a checkpoint grows by up to some 5 KB. Its format has changed. Speed was not measured.

A client that does not number its tries cannot be told from one that makes a new call, and neither can a framework's own loop around an SDK.
