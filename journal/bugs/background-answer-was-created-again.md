# A background answer that broke before its first event was created again

**Found by** an independent review of the code against providers' documents.

**How it showed.** Two cuts just after the 200 gave three `POST`s. Each would have run on, and been billed. Without `resume` a 200 ends the attempts.

**Cause.** The head is held until the first event, so the host saw an effect with no answer.

**Fix.** For OpenAI and Gemini the anchor answers such a cut with a 424.

**Test.** `a_background_answer_that_breaks_before_its_first_event_is_not_asked_for_again`.

**What is left.** Plain events are still asked for again, under the same key, if they break within the half second for which their head is held. So is any answer whose anchor dies before its first event.
