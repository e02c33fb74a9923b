# `migrate` hung, or did not last

**Found by** an independent review of the operator's tools.

**How it showed.** With every other executor cordoned, `migrate` said nothing for five minutes. A long sleeper that was migrated to a dear executor left it after 0.3 s, and not an hour.

**Cause.** Every obstacle to a move counted as passing. And the hour was counted from an incarnation that had ended as migrated, which a long sleeper does not have.

**Fix.** The placer says whether only an operator could remove its obstacles, and then the move is refused with them. A wake by `migrate` is noted in the program's record.
Rewriting the last ending instead would have needed no field, but `inspect` would then have shown a false past.

**Cost.** One optional field, which a leader of 0.4.0 drops without harm.

**Tests.** `a_move_that_only_cordons_are_in_the_way_of_is_refused_at_once`, `a_long_sleeper_stays_for_an_hour_on_the_dear_executor_that_it_was_migrated_to`.
