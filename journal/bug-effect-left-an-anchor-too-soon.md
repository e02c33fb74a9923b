# An effect left an anchor too soon, and was sent twice

**How it showed.** In simulation seed 49001646, an effect reached its server again through another anchor, with the same key and content. The first anchor had been back in reach for 5 s, and absent for only about 12 s before that.

**Cause.** Effects [leave an anchor](bug-effects-stay-on-an-anchor-whose-links-keep-breaking.md) when none of its links has lasted for 17 s. That time began when the first short link was made, and so included the seconds in which it had worked.

**Fix.** It begins when that link breaks, as it does for an anchor that has no link at all.

**Tests.** `the_time_for_which_the_first_short_link_worked_does_not_count_against_the_anchor` and `an_effect_stays_on_an_anchor_that_has_come_back_after_two_short_links`.

**Cost.** Effects leave an anchor whose links keep breaking up to 5 s later.
