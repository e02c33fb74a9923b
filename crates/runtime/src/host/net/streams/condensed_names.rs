//! Fingerprints of the names that a busy program has no room for, though their windows have not passed.
//!
//! A repeated request whose name has no fingerprint here was never delivered. One that has is refused, and
//! one in 2³² of all others with it, for each that is kept.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64;

use super::resumables::Name;
use crate::format::{Convert, Malformed, require, stored};
use crate::host::Instant;

pub(super) const BATCH_NAMES: usize = 1024;
/// They take 2.4 MB, which fits the record that carries them to new code.
const BATCHES_MAX: usize = 512;
const ROWS_PER_BATCH: usize = BATCH_NAMES * size_of::<Fingerprint>() / size_of::<Name>();

type Fingerprint = [u8; 4];

#[derive(Default)]
pub(super) struct CondensedNames {
    /// Oldest first.
    batches: VecDeque<Batch>,
    /// Until then, any name may be one of which nothing is kept.
    unknown_until: Option<Instant>,
}

struct Batch {
    until: Instant,
    /// Sorted.
    fingerprints: Vec<Fingerprint>,
}

fn fingerprint(name: Name) -> Fingerprint {
    let [fingerprint @ .., _, _, _, _] = xxh3_64(&name).to_le_bytes();
    fingerprint
}

/// The same as a number.
pub(crate) fn fingerprint_of(name: Name) -> u32 {
    u32::from_le_bytes(fingerprint(name))
}

impl CondensedNames {
    /// Nothing, if any name may be among them.
    pub fn all(&self) -> Option<impl Iterator<Item = u32>> {
        let all = self.batches.iter().flat_map(|it| &it.fingerprints);
        self.unknown_until.is_none().then(|| all.copied().map(u32::from_le_bytes))
    }

    /// Takes any number. A batch is filled up with repeats.
    pub fn add_fingerprints(&mut self, fingerprints: &[u32], until: Instant) {
        for some in fingerprints.chunks(BATCH_NAMES) {
            let filled = some.iter().cycle().take(BATCH_NAMES);
            self.add_batch(filled.map(|it| it.to_le_bytes()).collect(), until);
        }
    }

    pub fn may_contain(&self, name: Name) -> bool {
        let wanted = fingerprint(name);
        self.unknown_until.is_some()
            || self.batches.iter().any(|it| it.fingerprints.binary_search(&wanted).is_ok())
    }

    /// Takes [`BATCH_NAMES`] of them.
    pub fn add(&mut self, names: impl Iterator<Item = Name>, until: Instant) {
        self.add_batch(names.map(fingerprint).collect(), until);
    }

    fn add_batch(&mut self, mut fingerprints: Vec<Fingerprint>, until: Instant) {
        fingerprints.sort_unstable();
        self.batches.push_back(Batch { until, fingerprints });
        if self.batches.len() > BATCHES_MAX
            && let Some(oldest) = self.batches.pop_front()
        {
            self.add_unknown(oldest.until);
        }
    }

    pub fn add_unknown(&mut self, until: Instant) {
        self.unknown_until = self.unknown_until.max(Some(until));
    }

    pub fn expire(&mut self, now: Instant) {
        self.unknown_until.take_if(|it| *it <= now);
        while self.batches.pop_front_if(|it| it.until <= now).is_some() {}
    }
}

impl Convert<Vec<stored::EndedName>> for CondensedNames {
    fn store(&self) -> Vec<stored::EndedName> {
        if self.batches.is_empty() && self.unknown_until.is_none() {
            return Vec::new();
        }
        let (window_ms, ended_at) = (stored::EndedName::DIVIDER_MS, self.unknown_until);
        let mut rows = vec![stored::EndedName { name: Name::default(), window_ms, ended_at }];
        for Batch { until, fingerprints } in &self.batches {
            let mut until = Some(*until);
            let row = |&name| stored::EndedName { name, window_ms: 0, ended_at: until.take() };
            rows.extend(fingerprints.as_flattened().as_chunks().0.iter().map(row));
        }
        rows
    }

    fn load(rows: Vec<stored::EndedName>) -> Result<Self, Malformed> {
        let Some((divider, rows)) = rows.split_first() else { return Ok(Self::default()) };
        let batch = |rows: &[stored::EndedName]| {
            let until = rows[0].ended_at.ok_or(Malformed("a batch of names has no time"))?;
            let fingerprints =
                Vec::from_iter(rows.iter().flat_map(|it| it.name.as_chunks().0).copied());
            let is_sound = fingerprints.len() == BATCH_NAMES && fingerprints.is_sorted();
            require(is_sound, "a batch of names is incomplete")
                .map(|()| Batch { until, fingerprints })
        };
        let batches = rows.chunks(ROWS_PER_BATCH).map(batch).collect::<Result<_, _>>()?;
        Ok(Self { batches, unknown_until: divider.ended_at })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_its_bound_it_denies_no_name_until_the_window_of_those_that_it_dropped_has_passed() {
        let (mut all, mut names) = (CondensedNames::default(), (0..).map(u128::to_le_bytes));
        for until in 1..=BATCHES_MAX as u64 + 1 {
            all.add(names.by_ref().take(BATCH_NAMES), until);
        }
        assert!(crate::format::encode(&all.store()).len() < crate::chunk::RECORD_BYTES_MAX * 2 / 3);
        let mut all = CondensedNames::load(all.store()).unwrap();
        assert!(all.may_contain([0; 16]));
        all.expire(1);
        assert!(!all.may_contain([0; 16]) && all.may_contain(2000_u128.to_le_bytes()));
    }
}
