# Users who came while an anchor held up a stop waited for it

**Fixed** before any release. It came in with [the stop that waits for its output](../how-a-program-ends.md).

**How it showed.** In seed 11 of `Sustained(CutFromExecutors)`, one anchor was cut off from all executors and a program was stopped. Its users at the other anchor were closed after 5 s, as they should be.
One who connected there half a second later got no answer for as long as the cut lasted. Once other changes had given the seeds another course, seeds 0 and 8 showed the same.

**The cause.** The other anchors were dismissed only once. A retirement closes the streams that an anchor has, and for a later user the anchor asks the leader, since a failed program may have been retried.
The leader said that the program was live, because its end was not saved yet, and told the owner to attach. The owner had attached already, and did nothing. An exit and a trap end by the same path.

**The fix.** While its end is held up, an incarnation dismisses the others again whenever one of them seeks it or answers an attach. The second covers an anchor whose link was down the first time.
Each dismissal follows a new journal entry, so that a zombie cannot turn away the users of a program that has been retried. An anchor asks at once only after a retirement that is news to it, or the two would answer each other for ever.

**What it costs.** An anchor that has dealt with the program asks about it in each round, so a held-up program adds an empty entry for each such question.

**Rejected, and not built.**

- The anchor refuses all users of a retired program. It would then refuse those of one that has been retried.
- The leader answers that a stopping program has gone. It does not know which anchors still lack output, and they would drop their streams. It also knows nothing yet of an exit or a trap.

**An earlier stall of seed 8** looked like an effect that never left the cut anchor. Its log shows that the link was lost at 7.1 s, so the effect was due to leave at 24.1 s, and that the program was stopped at 22.5 s.
That build still had the old stop, which kept all users waiting for up to 17 s more, past the limit at 33.9 s. Today's dismisses them after 5 s. This is read from the log: the seed has since taken another course.
A stop first waits up to 17 s for [closed requests](../closed-requests.md), so the same sum may still pass 30 s for a program that has one which cannot get through. No seed has shown that.

**Tests.** `effects_leave_an_anchor_that_only_the_controller_reaches`, and `an_anchor_that_asks_while_another_holds_up_the_end_is_dismissed_after_a_new_entry`.
