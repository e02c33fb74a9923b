//! `wasi:random`. The insecure functions use the same generator as the secure ones.

use driftwood_component::Violation;

use super::{Call, Outcome, functions};
use crate::host::MAX_DRAW_BYTES;

functions! { call;
    "random#get-random-bytes" | "insecure#get-insecure-random-bytes"(len) => call.random_bytes(len)?;
    "random#get-random-u64" | "insecure#get-insecure-random-u64"() => call.random_word()?;
    "insecure-seed#insecure-seed"() => (call.random_word()?, call.random_word()?);
}

impl Call<'_> {
    fn random_bytes(&mut self, len: u64) -> Outcome<Vec<u8>> {
        let len = usize::try_from(len).ok().filter(|len| *len <= MAX_DRAW_BYTES);
        let mut bytes = vec![0; len.ok_or(Violation("it gives at most 16 MiB at a time"))?];
        self.host.entropy.fill(&mut bytes)?;
        Ok(bytes)
    }

    fn random_word(&mut self) -> Outcome<u64> {
        let mut bytes = [0; 8];
        self.host.entropy.fill(&mut bytes)?;
        Ok(u64::from_le_bytes(bytes))
    }
}
