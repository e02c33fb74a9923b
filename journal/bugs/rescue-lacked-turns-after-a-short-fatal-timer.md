# A rescue lacked the turns after a fatal timer of under a second

**Found by** an independent review, in 8 of 130 random failures. [An earlier fix](rescue-lacked-a-turn-before-a-fatal-timer.md) had counted the case as closed.

**How it showed.** One turn set a timer of 0.9 s, which ended the program, and other turns were answered meanwhile. `fork` succeeded without up to eight of them, and gave only a count of inputs. With 1.5 s the rescue was paused, and whole.

**The cause.** A pause was preferred only if the program outlived its fatal input by a second. A sooner failure counted as coming "at once", as if nothing could be answered in between.

**The fix.** A moment that lacks a later turn which was answered is never chosen, whatever the clock says. The rescue is then paused, or else refused. Before, a search that found no pause went on without those turns.

**A wrong attempt** trusted the survey's word that a turn was answered. It gives a write to the last message that was read, so a rescue was refused for `count, exit, count` in one piece. For messages that were read together, the program must now also have [finished its turn](../turns.md).

**Not chosen.** A smaller margin, which would only move the edge.

**Tests.** `a_rescue_has_a_turn_that_was_answered_after_a_fatal_timer_of_under_a_second_was_set`, `a_rescue_has_a_finished_message_that_came_in_one_piece_with_the_one_that_set_a_fatal_timer`.

**What is left.** The one input that is shown to be fatal is still left out, even if it was answered. So may be an answered message that was read in the same call, if the program fails within a second and before its turn is finished.
