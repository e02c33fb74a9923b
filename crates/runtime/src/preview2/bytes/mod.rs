//! `driftwood:host/bytes`: loops over bytes, which take an interpreter a thousand times as long.
//!
//! Each result depends on the arguments alone, so nothing is journaled and the host keeps no state. A replay
//! computes it again, so **no result may ever change,** not even the state of a hash, which a checkpoint may
//! hold. A guest is saved and stopped only between calls, so none takes more than a few milliseconds.
//!
//! The interface is defined in `sdk/js/wit/world.wit`.

mod ciphers;
mod hashes;

use driftwood_component::Violation;
use memchr::memmem;

use super::functions;

pub(super) const INTERFACE: &str = "driftwood:host/bytes@0.1.0";

const INPUT_BYTES_MAX: usize = 256 << 10;

type Computed = Result<Vec<u8>, Violation>;

functions! { call;
    "bytes#find"(is_backward, needle, haystack) =>
        find_in(bounded(haystack)?, bounded(needle)?, is_backward);
    "bytes#compare"(one: &[u8], other: &[u8]) => u8::from(bounded(one)? > bounded(other)?) + u8::from(one >= other);
    "bytes#utf16-of"(text: &str) => utf16_of(text)?;
    "bytes#hash"(algorithm, step, key, state, data) =>
        hashes::numbered(algorithm)?.advance(step, bounded(key)?, state, bounded(data)?)?;
    "bytes#stretch"(algorithm, rounds, key, state) =>
        hashes::numbered(algorithm)?.stretch(rounds, bounded(key)?, state)?;
    "bytes#aes-ctr"(key, counter, bits, skipped, data) =>
        ciphers::ctr(key, counter, bits, skipped, bounded(data)?)?;
    "bytes#aes-cbc"(key, previous, is_decrypting, data) =>
        ciphers::cbc(key, previous, is_decrypting, bounded(data)?)?;
    "bytes#ghash"(key, state, data) => ciphers::ghash(key, state, bounded(data)?)?;
}

fn bounded(input: &[u8]) -> Result<&[u8], Violation> {
    (input.len() <= INPUT_BYTES_MAX).then_some(input).ok_or(Violation("an input is too long"))
}

/// One more than the needle's place, or zero.
fn find_in(haystack: &[u8], needle: &[u8], is_backward: bool) -> u32 {
    let search = if is_backward { memmem::rfind } else { memmem::find };
    search(haystack, needle).and_then(|at| u32::try_from(at + 1).ok()).unwrap_or(0)
}

fn utf16_of(text: &str) -> Computed {
    let mut units = Vec::with_capacity(2 * bounded(text.as_bytes())?.len());
    text.encode_utf16().for_each(|unit| units.extend_from_slice(&unit.to_le_bytes()));
    Ok(units)
}
