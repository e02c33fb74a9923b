# A refused repeat said `not-sent` of a call that had been sent

**Found by** reading, for [the list of what an answer may claim](../what-an-answer-may-claim.md).

**How it showed.** An SDK's first try timed out at its server. The host refused its repeat, because the program was over its budget of bytes or an operator had refused that content, and said `not-sent`. The guest hears only of the last try, and may then make the call again.

**Cause.** Both refusals came before the host looked for an earlier try.

**Fix.** It looks first, without changing what it remembers. If an earlier try may have been carried out, the answer is a 424. Journals from before level 5 replay as they were.

**Tests.** The two in `runtime/tests/runtime/repeats.rs` whose names end in `is_in_doubt_if_an_earlier_try_was_sent`.

**Cost.** An SDK used to go on trying after the budget's 503, and now stops at the 424. A repeat whose head is itself cut by the budget cannot be recognised.
