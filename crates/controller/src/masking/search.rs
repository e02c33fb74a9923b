//! Finds any number of secrets by their fingerprints alone, in one pass.
//!
//! The hash of a stretch of bytes follows from those of the two prefixes that bound it (Rabin and Karp). It is only
//! worked out where the last few bytes could end a secret.
//!
//! Fingerprints are stored, so what is hashed, and how, must never change.

use driftwood_protocol::former_secrets::Fingerprint;

use super::{SECRET_BYTES_MIN, Spans};

const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Search {
    /// A bit for each [`Hasher::ending`] that a secret has.
    endings: Vec<u64>,
    /// Each of those, with each length that goes with it and `BASE` to the power of that. They are sorted.
    lengths: Vec<(u16, u32, u64)>,
    /// So are these.
    secrets: Vec<(u32, u64)>,
}

#[derive(Default)]
struct Hasher {
    sum: u64,
    last_bytes: u64,
    count: usize,
}

impl Hasher {
    /// Returns whether the byte counts. Lines are wrapped, UTF-16 adds zeros, and forms spell a space as `+`.
    /// Strings put any number of backslashes before a quote or a slash.
    fn push(&mut self, byte: u8) -> bool {
        let byte = match byte {
            0 | b'\r' | b'\n' | b'\\' => return false,
            b'+' => b' ',
            _ => byte.to_ascii_lowercase(),
        };
        self.sum = self.sum.wrapping_add(byte.into()).wrapping_mul(BASE);
        self.last_bytes = self.last_bytes << 8 | u64::from(byte);
        self.count += 1;
        true
    }

    /// A hash of as many of the last bytes as every secret has.
    fn ending(&self) -> u16 {
        top_bits((self.last_bytes & ((1 << (8 * SECRET_BYTES_MIN)) - 1)).wrapping_mul(BASE))
    }
}

fn top_bits(hash: u64) -> u16 {
    (hash >> 48) as u16
}

/// The low bits of such a sum are weak, so they make way for the ending.
fn hash(ending: u16, sum: u64) -> u64 {
    u64::from(ending) << 48 | sum >> 16
}

impl Search {
    /// Nothing, if the secret is too short to be looked for.
    pub fn print(secret: &[u8]) -> Option<Fingerprint> {
        let mut hasher = Hasher::default();
        secret.iter().for_each(|it| _ = hasher.push(*it));
        let bytes =
            u32::try_from(hasher.count).ok().filter(|_| hasher.count >= SECRET_BYTES_MIN)?;
        Some(Fingerprint(bytes, hash(hasher.ending(), hasher.sum), secret.contains(&b' ')))
    }

    pub fn new(fingerprints: Vec<Fingerprint>) -> Self {
        let mut secrets = Vec::from_iter(fingerprints.into_iter().map(|it| (it.0, it.1)));
        let length =
            |&(bytes, hash): &(u32, u64)| (top_bits(hash), bytes, BASE.wrapping_pow(bytes));
        let mut lengths = Vec::from_iter(secrets.iter().map(length));
        secrets.sort_unstable();
        lengths.sort_unstable();
        lengths.dedup();
        let mut endings = vec![0; (1 << u16::BITS) / 64];
        lengths.iter().for_each(|it| endings[usize::from(it.0 / 64)] |= 1 << (it.0 % 64));
        Self { endings, lengths, secrets }
    }

    pub fn longest(&self) -> usize {
        self.secrets.last().map_or(0, |it| it.0 as usize)
    }

    pub fn find(&self, bytes: &[u8]) -> Spans {
        // For each of the last bytes that count: the sum of all before it, and where it is.
        let mut earlier = vec![(0, 0); self.longest().min(bytes.len()).next_power_of_two()];
        let (mut hasher, mut spans, wrap) = (Hasher::default(), Spans::new(), earlier.len() - 1);
        for (at, &byte) in bytes.iter().enumerate() {
            earlier[hasher.count & wrap] = (hasher.sum, at);
            if !hasher.push(byte) {
                continue;
            }
            let ending = hasher.ending();
            if self.endings[usize::from(ending / 64)] >> (ending % 64) & 1 == 0 {
                continue;
            }
            let lengths = &self.lengths[self.lengths.partition_point(|it| it.0 < ending)..];
            for &(_, length, power) in lengths.iter().take_while(|it| it.0 == ending) {
                let Some(first) = hasher.count.checked_sub(length as usize) else { break };
                let (before, mut start) = earlier[first & wrap];
                let sum = hasher.sum.wrapping_sub(before.wrapping_mul(power));
                if self.secrets.binary_search(&(length, hash(ending, sum))).is_ok() {
                    while let Some(touched) = spans.pop_if(|it| it.end >= start) {
                        start = start.min(touched.start);
                    }
                    spans.push(start..at + 1);
                }
            }
        }
        spans
    }
}
