//! Works out from the names of a program's files what they can restore. It shares no code with the executor.

use std::collections::BTreeMap;
use std::time::Duration;

/// A capture's epoch and serial.
pub type Age = (u64, u64);

/// That of the stored layer at `key`.
pub fn age_of_key(key: &str) -> Option<Age> {
    parse_age(key.split_once("/layer-")?.1, '-')
}

/// Each capture to which a whole chain of these files leads, and when the last file of that chain was written.
/// A chain may also use `layers`, each of which is given as its top and the capture that it builds on.
pub fn ends_of_chains(
    files: &[(String, Duration)],
    layers: &[(Age, Option<Age>)],
) -> BTreeMap<Age, Duration> {
    let mut parts = Vec::from_iter(files.iter().filter_map(|(key, written_at)| {
        ages_of_part(key).map(|(top, after)| (top, after, *written_at))
    }));
    parts.extend(layers.iter().map(|&(top, after)| (top, after, Duration::ZERO)));
    parts.sort_unstable();
    let mut ends = BTreeMap::<Age, Duration>::new();
    for (top, after, written_at) in parts {
        if let Some(below) = after.map_or(Some(Duration::ZERO), |it| ends.get(&it).copied()) {
            ends.entry(top).or_insert(written_at.max(below));
        }
    }
    ends
}

/// The top of the file at `key`, and the capture that it builds on.
pub fn ages_of_part(key: &str) -> Option<(Age, Option<Age>)> {
    let mut fields = key.split_once("/part-")?.1.split('_').map(|it| parse_age(it, '.'));
    Some((fields.next()??, fields.next()?))
}

fn parse_age(text: &str, separator: char) -> Option<Age> {
    let mut numbers = text.split(separator).map(|it| it.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}
