# Cron joined a day field such as `*/2` by "or"

**Found by** an independent comparison of the code with outside specifications.

**How it showed.** `0 0 */2 * TUE` was set for a Monday, and `0 0 1-7 * */7`, crontab's first Sunday of the month, for any Sunday.

**Cause.** croner takes only a bare `*` as unrestricted. crontab takes any field that begins with one.

**Fix.** Changing the parser's option would have moved schedules that are stored, and during a roll their days would have depended on the executor.
So a new pattern of that form is stored with croner's `+` before its day of the week, which 0.4.0 reads in the same way, and the API shows it as it was given
(`recorder/own_host/cron.rs`). The first guess was that this needs a new record. It does not, since a record holds the next time and no replay reads a pattern.

**Cost.** A schedule from 0.4.0 keeps its old days, even if the same pattern is set again, until it is deleted. An executor of 0.4.0 shows the mark.

**Tests.** `a_day_must_match_both_fields_if_either_begins_with_a_star`, `a_schedule_that_was_stored_without_the_mark_keeps_its_days`.

**The mark waits for level 3.** At first it was stored at any level, and the next review showed that an executor of 0.4.0 gave it back to the program.
