//! What operators tag programs with, and find them by.

use std::collections::BTreeMap;

use super::Refusal;
use super::RefusalKind::Invalid;

/// They are in the record that is written with each checkpoint.
const BYTES_MAX: usize = 1 << 10;

/// A program's labels, by key.
pub type Labels = BTreeMap<String, String>;

/// Refuses labels that no selector could name, or that take too much room.
pub fn check_labels(labels: &Labels) -> Result<(), Refusal> {
    if labels.iter().map(|(key, value)| key.len() + value.len() + 2).sum::<usize>() > BYTES_MAX {
        return Err(Invalid.because(format!("labels may take {BYTES_MAX} bytes in all")));
    }
    let is_plain = |text: &str| !text.contains(|it: char| it == ',' || it.is_control());
    let is_key = |key: &str| !key.is_empty() && is_plain(key) && !key.contains(['=', ' ', '!']);
    match labels.iter().find(|(key, value)| !is_key(key) || !is_plain(value)) {
        None => Ok(()),
        Some((key, value)) => Err(Invalid
            .because(format!("{key:?}={value:?} is no label"))
            .help("write KEY=VALUE, with no comma, and no space or `!` in the key")),
    }
}

/// What a program must have to match all of `selectors`. Each is `KEY=VALUE`, or several with commas.
pub fn parse_selectors(selectors: &[String]) -> Result<Vec<(&str, &str)>, Refusal> {
    let all = selectors.iter().flat_map(|it| it.split(',')).map(|text| {
        let malformed = || Invalid.because(format!("the selector {text:?} is not KEY=VALUE"));
        let (key, value) = text.split_once('=').ok_or_else(malformed)?;
        check_labels(&[(key.into(), value.into())].into()).map(|()| (key, value))
    });
    all.collect()
}
