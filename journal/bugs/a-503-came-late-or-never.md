# A 503 came late after a move, and never for a sleeper that was put away

2027-01-10. Found by an independent review.

**How it showed.** Refusals [took up to 8.4 s](../review-of-admission.md#the-4-s-of-a-request-begin-again-whenever-its-anchor-loses-the-program), and a sleeper went through 23 epochs while none of its requests had an answer.

**Cause.** A request's 4 s began again whenever its program attached, or its anchor was replaced. And an executor put a sleeper away while requests waited for it.

**Fix.** The anchor adds up the time that a request has waited, and hands that to its successor. Time in which the program has no executor does not count, or a slow failover would refuse users for whom there is room.
A sleeper for which a request waits stays.

**Tests.** `a_request_waits_four_seconds_in_all_through_a_failover_and_a_replaced_anchor` and `a_sleeper_is_not_put_away_while_a_request_waits_for_its_turn`.
