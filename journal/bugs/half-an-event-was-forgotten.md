# Half an event was forgotten, and a 204 then ended the answer

**Found by** an independent review. [An earlier one](../review-of-whole-answers.md) had left it open.

**How it showed.** A server sent two events and was cut. Asked for the rest, it sent half of the third and was cut again. It then said 204, and the program got two events and a clean end.

**Cause.** The anchor noted a tear only if its stream had also brought a whole event.

**Fix.** A cut is reported to the program whenever it changes where the answer stands (`Events::has_news`), so the tear is in the cursor, and outlives the attempt and the anchor.

**Not chosen.** Remembering it in the attempt's `Retries`, which the next attempt does not have.

**Test.** `half_an_event_rules_out_a_204_though_its_stream_brought_nothing_else`.

**Cost.** None. **What is left:** an anchor that dies with half an event takes that knowledge with it.
