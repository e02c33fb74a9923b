//! What a cron pattern means.
//!
//! As in crontab, a day must match both day fields if either begins with `*`, and otherwise one is enough.
//! croner takes one as enough for `*/2` too, and so do the schedules that 0.4.0 has stored. Those keep their
//! meaning, because a new one is stored with croner's own mark for "both".

use chrono::DateTime;
use croner::parser::CronParser;

const CRON_BYTES_MAX: usize = 400;
/// It goes before the day of the week. The form feed is white space, and tells ours from an author's `+`.
const BOTH_DAYS: &str = "\x0c+";

/// The pattern to store for one that a program has given.
pub(super) fn to_stored(given: &str) -> Result<String, String> {
    if given.len() > CRON_BYTES_MAX || !given.is_ascii() {
        return Err("`cron` has up to 400 characters of ASCII".into());
    }
    let is_space = |at: usize| given[at..].starts_with(char::is_whitespace);
    let begins_field = |&at: &usize| !is_space(at) && (at == 0 || is_space(at - 1));
    let mut stored = given.to_owned();
    if let [_, _, day, _, weekday] | [_, _, _, day, _, weekday, ..] =
        Vec::from_iter((0..given.len()).filter(begins_field))[..]
        && [day, weekday].iter().any(|&at| given[at..].starts_with("*/"))
        && !given[weekday..].starts_with('+')
    {
        stored.insert_str(weekday, BOTH_DAYS);
    }
    Ok(stored)
}

pub(super) fn as_given(stored: &str) -> String {
    stored.replace(BOTH_DAYS, "")
}

/// The first time after `now_ms` that a stored pattern names.
pub(crate) fn next_time(cron: &str, now_ms: u64) -> Result<u64, String> {
    let pattern = CronParser::builder().sloppy_ranges(true).build().parse(cron);
    let pattern = pattern.map_err(|why| format!("`cron` is not like `0 9 * * MON-FRI`: {why}"))?;
    let now = DateTime::from_timestamp((now_ms / 1000).cast_signed(), 0).unwrap_or_default();
    let next = pattern.find_next_occurrence(&now, false);
    Ok(next
        .map_err(|_| "`cron` names no time that is yet to come")?
        .timestamp_millis()
        .cast_unsigned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_schedule_that_was_stored_without_the_mark_keeps_its_days() {
        // 1970 began on a Thursday.
        assert_eq!(next_time("0 0 */2 * TUE", 0), Ok(2 * 86_400_000));
    }
}
