# When an answer is whole

## The problem

Under `resume`, an anchor must say whether an answer that has stopped coming is whole. For a body that ends only with its connection, five fixes in turn had tried to find that out
from how the server took further requests: a refusal, eight 500s, hang-ups with a `HEAD` after each, a fresh answer. Each [review](bugs/whole-answers-ended-in-an-error.md) found a server that meant
something else by the same bytes. The decision was spread over three files, with ten kinds of setback, and [half an answer still ended cleanly](bugs/a-refusal-made-half-an-answer-whole.md).

## The rule

An answer is whole only if its protocol says so. `Stage::after`, in `anchor/src/egress/resuming/completion.rs`, is all of that decision, in eight lines.

| Protocol | Whole after |
|---|---|
| OpenAI, Gemini | The last event. A `[DONE]` before it is a cut, and is not passed on, since the program's library would end cleanly at it. |
| A call of MCP | The response, wherever the body ends. |
| Other events | The end of a framed body, `[DONE]`, or a 204 for the rest, which is how the HTML Standard has a server say stop. |

Two things take such a word back, and both only lead to an error. A 204 does not count after half an event, or after another request has brought one. The framed end of a resumed body
does not count before an event with an id has shown that body to be this answer's rest, since a server that has forgotten the answer may send an empty one.

The stage is in the cursor, which the program keeps, so no anchor needs to have seen the server stay up. Labels of levels 2 and 3 that say "closed" are read as that, and never as whole.

## The options

| | For | Against |
|---|---|---|
| Take 3xx, 401, 403 and 407 for no word, as the review proposed | Four numbers | A 404 and eight 500s would still confirm a cut. It would have been the sixth such fix. |
| Believe every close, as HTTP does without `resume` | The least code | A server that dies between two events cuts an answer in silence, which guarantee B forbids. |
| Fail at every close, and ask nothing | Simple and safe | It gives up on answers that the server would go on with, and on servers that follow the standard's 204. |
| **Ask for the rest, and believe only a 204** | Safe, and nothing is inferred | A whole answer ends in an error if its server has no framing, no `[DONE]` and no 204. The program has had every event by then. |

Only the last was built.

## What went, and what stayed

Gone are the `HEAD` and the question for a stored answer's status (`inquiries.rs`), all evidence of whether a server had stayed up, the count of 500s, and the belief in a close after an event without an id
or at the end of a gzip member. `retries.rs` only chooses between asking again and failing.

The plan was to delete nearly all of `seam.rs` too. Two of its checks stayed, because they never make an answer whole, and without them two fixed bugs come back as wrong answers.
Withholding a stream's first events for 500 ms [finds a replay](bugs/resumed-answer-repeated-events.md). Asking twice [finds a server that begins a new answer](bugs/resumed-answer-was-spliced-cut-or-reset.md) for each request,
which after a close would now go on for ever. At first a call of MCP was no longer asked twice, since a `GET` cannot begin a call. [That was a mistake](bugs/four-gaps-in-resumed-answers.md), except where the first event is the response.

## What it costs

- The error above. Such a server needs one of the three words, or a rule without `resume`.
- A model that is wholly silent after a break is asked again every 30 s, and given up after half an hour. Before, its provider could vouch for it without limit. OpenAI's numbered keepalives count as progress, so they have no limit.
- A call of MCP whose server ends the first body with no response is now taken up, as that protocol has it, and ends in an error if none comes.

No real provider was asked.
