//! Lengths of time as people write them.

use std::time::Duration;

use humantime::DurationError;

/// Reads a time such as `15m` or `1h 30m`.
pub fn parse(text: &str) -> Result<Duration, DurationError> {
    // `humantime` panics on some sums that overflow, so it gets one term at a time.
    let (mut rest, mut sum) = (text, Duration::ZERO);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let next = rest[unit..].find(|it: char| it.is_ascii_digit());
        let (term, after) = rest.split_at(next.map_or(rest.len(), |next| unit + next));
        let term = humantime::parse_duration(term)?;
        sum = sum.checked_add(term).ok_or(DurationError::NumberOverflow)?;
        if after.is_empty() {
            return Ok(sum);
        }
        rest = after;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_are_added_and_a_sum_that_overflows_is_an_error() {
        for text in
            ["0", "15m", "1h 30m", "1h30m5s", " 2 days 1.5h ", "900000000000ns", "", "h", "1h 2"]
        {
            assert_eq!(parse(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
        assert_eq!(parse("18446744073709551615s 1000ms"), Err(DurationError::NumberOverflow));
    }
}
