# A refused repeat said `not-sent` of a call that had been sent

**Found by** reading, for [the list of what an answer may claim](../what-an-answer-may-claim.md).

**How it showed.** An SDK's first try timed out at its server. The host refused its repeat, because the program was over its budget of bytes or an operator had refused that content, and said `not-sent`. The guest hears only of the last try, and may then make the call again.

**Cause.** Both refusals came before the host looked for an earlier try.

**Fix.** It looks first, without changing what it remembers. If an earlier try may have been carried out, the answer is a 424. Journals from before level 5 replay as they were.

**Tests.** The two in `runtime/tests/runtime/repeats.rs` whose names end in `is_in_doubt_if_an_earlier_try_was_sent`.

**Cost.** An SDK used to go on trying after the budget's 503, and now stops at the 424.

## A head that the budget cut

A repeat whose head came in two writes, of which the first was over the budget, could not be recognised, and got `not-sent`.

**Fix.** The host takes a request's head whatever the budget, and refuses only once that is whole. To call every such refusal unknown would have been simpler, and would have stopped SDKs that may safely go on. The test of the budget has this case now, and failed without the fix.

**Cost.** A program may exceed its budget by one head for each of its connections, which is 64 MiB at the very most.
