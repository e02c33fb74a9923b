# An effect left an anchor too soon, or too late

**How it showed.** In simulation seed 49001646, an effect reached its server again through another anchor, with the same key and content. The first anchor had been back in reach for 5 s, and absent for only about 12 s before that.

**Cause.** Effects [leave an anchor](effects-stay-on-an-anchor-whose-links-keep-breaking.md) when none of its links has lasted for 17 s. That time began when the first short link was made, and so included the seconds in which it had worked.

It also left out a cut that came before the short links. An independent review showed that an effect then waited 33 s after a cut of 16 s, and 37 s with a first fix that counted from the first short link's end.

**Fix.** The time begins when the last lasting link broke, as it does for an anchor that has no link at all. If none has ever lasted, it begins when the first one broke.

**Tests.** `the_time_for_which_the_first_short_link_worked_does_not_count_against_the_anchor`, `an_effect_leaves_in_time_an_anchor_that_was_cut_off_and_then_has_only_short_links` and `an_effect_stays_on_an_anchor_that_has_come_back_after_two_short_links`.

**Cost.** Effects leave an anchor up to 5 s later if no link to it has ever lasted. After a long cut, they leave it as soon as two links have broken early.
