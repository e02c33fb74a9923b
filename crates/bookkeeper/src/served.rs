//! The boots of a bookie during which it ran on one particular disk.
//!
//! The disk keeps this, and each boot publishes it. A bookie that comes up on an empty disk, or on
//! its mount point, is thus known not to have the ledgers of its earlier boots.

use std::fmt;

use crate::BootCount;

/// Each change of disk and back adds a range.
const RANGES_MAX: usize = 64;

/// Ranges of boot counts, oldest first. As text: `0-3,7-7`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServedBoots(Vec<(i32, i32)>);

impl ServedBoots {
    /// What cannot be read counts as never served.
    pub fn parse(text: &[u8]) -> Self {
        let range = |range: &str| {
            let (first, last) = range.split_once('-')?;
            Some((first.parse().ok()?, last.parse().ok()?))
        };
        Self(String::from_utf8_lossy(text).split(',').filter_map(range).collect())
    }

    /// Every boot up to `last`.
    pub fn all(last: BootCount) -> Self {
        Self(vec![(0, last.0)])
    }

    /// Adds the boot that is beginning.
    pub fn add(&mut self, boot: BootCount) {
        match self.0.last_mut() {
            Some((_, last)) if last.checked_add(1) == Some(boot.0) => *last = boot.0,
            _ => self.0.push((boot.0, boot.0)),
        }
        self.0.drain(..self.0.len().saturating_sub(RANGES_MAX));
    }

    pub(crate) fn contains(&self, boot: BootCount) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&boot.0))
    }
}

impl fmt::Display for ServedBoots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = self.0.iter().map(|(first, last)| format!("{first}-{last}"));
        f.write_str(&Vec::from_iter(ranges).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_was_away_has_served_the_boots_before_and_after_but_not_between() {
        let mut served = ServedBoots::parse(b"\0\0");
        [0, 1, 4].into_iter().for_each(|boot| served.add(BootCount(boot)));
        let served = ServedBoots::parse(served.to_string().as_bytes());
        assert_eq!(Vec::from_iter((0..6).filter(|&it| served.contains(BootCount(it)))), [0, 1, 4]);
    }
}
