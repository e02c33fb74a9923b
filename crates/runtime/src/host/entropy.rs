//! The guest's random bytes: a stream cipher keyed by a record.
//!
//! Every incarnation journals a fresh key before it runs, so draws need no records of their own.

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use super::Error;
use crate::format::{convert, stored};

/// Bounds one draw, because it cannot be interrupted or return fewer bytes.
pub(crate) const MAX_DRAW_BYTES: usize = 16 << 20;

pub(crate) type Seed = [u8; 32];

#[derive(Default)]
pub(crate) struct Entropy {
    seed: Seed,
    draws: u64,
}

impl Entropy {
    pub fn fill(&mut self, out: &mut [u8]) -> Result<(), Error> {
        if out.len() > MAX_DRAW_BYTES {
            return Err(Error::Invalid);
        }
        let mut cipher = ChaCha20Rng::from_seed(self.seed);
        cipher.set_stream(self.draws);
        cipher.fill_bytes(out);
        self.draws += 1;
        Ok(())
    }

    pub(super) fn reseed(&mut self, seed: Seed) {
        self.seed = seed;
    }
}

convert!(struct Entropy as stored::Entropy { seed, draws });
