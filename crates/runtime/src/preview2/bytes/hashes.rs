//! Hashes, HMAC and PBKDF2, whose state the guest holds between calls.

use std::marker::PhantomData;

use driftwood_component::Violation;
use md5::digest::common::BlockSizeUser;
use md5::digest::common::hazmat::SerializableState;
use md5::digest::{Digest, Output};

use super::Computed;

/// The bits of a step.
const IS_KEYED: u8 = 1;
const IS_LAST: u8 = 2;

const INNER_PAD: u8 = 0x36;
const OUTER_PAD: u8 = 0x5c;
const ROUNDS_MAX: u32 = 1024;

const BAD_STATE: Violation = Violation("that is not the state of this hash");

pub trait Algorithm {
    /// Adds `data` to `state`, which is empty at first. Returns the new state, or the digest.
    fn advance(&self, step: u8, key: &[u8], state: &[u8], data: &[u8]) -> Computed;

    /// Goes on with a block of PBKDF2. Its state is the last round's result, and then the XOR of all so far.
    fn stretch(&self, rounds: u32, key: &[u8], state: &[u8]) -> Computed;
}

/// The numbers are those of `sdk/js/guest/crypto/hashes.js`.
pub fn numbered(number: u8) -> Result<&'static dyn Algorithm, Violation> {
    Ok(match number {
        0 => &Of::<md5::Md5>(PhantomData),
        1 => &Of::<ripemd::Ripemd160>(PhantomData),
        2 => &Of::<sha1::Sha1>(PhantomData),
        3 => &Of::<sha2_resumable::Sha224>(PhantomData),
        4 => &Of::<sha2_resumable::Sha256>(PhantomData),
        5 => &Of::<sha2_resumable::Sha384>(PhantomData),
        6 => &Of::<sha2_resumable::Sha512>(PhantomData),
        7 => &Of::<sha3::Sha3_256>(PhantomData),
        8 => &Of::<sha3::Sha3_384>(PhantomData),
        9 => &Of::<sha3::Sha3_512>(PhantomData),
        _ => return Err(Violation("there is no such hash")),
    })
}

struct Of<D>(PhantomData<D>);

impl<D: Digest + BlockSizeUser + SerializableState + Clone> Algorithm for Of<D> {
    fn advance(&self, step: u8, key: &[u8], state: &[u8], data: &[u8]) -> Computed {
        let is_keyed = step & IS_KEYED != 0;
        let hash = match state {
            [] if is_keyed => padded::<D>(key, INNER_PAD),
            [] => D::new(),
            _ => D::deserialize(state.try_into().map_err(|_| BAD_STATE)?).map_err(|_| BAD_STATE)?,
        }
        .chain_update(data);
        Ok(match step & IS_LAST {
            0 => hash.serialize().to_vec(),
            _ if is_keyed => finish(padded(key, OUTER_PAD), hash).to_vec(),
            _ => hash.finalize().to_vec(),
        })
    }

    fn stretch(&self, rounds: u32, key: &[u8], state: &[u8]) -> Computed {
        if rounds > ROUNDS_MAX {
            return Err(Violation("those are too many rounds for one call"));
        }
        let (last, sum) = state.split_at(state.len() / 2);
        let [last, sum] = [last, sum].map(|it| Output::<D>::try_from(it).map_err(|_| BAD_STATE));
        let (mut last, mut sum) = (last?, sum?);
        let [inner, outer] = [INNER_PAD, OUTER_PAD].map(|pad| padded::<D>(key, pad));
        for _ in 0..rounds {
            last = finish(outer.clone(), inner.clone().chain_update(&last));
            sum.iter_mut().zip(&last).for_each(|(sum, byte)| *sum ^= byte);
        }
        Ok([&last[..], &sum].concat())
    }
}

/// One of HMAC's two hashes, with the key in it.
fn padded<D: Digest + BlockSizeUser>(key: &[u8], pad: u8) -> D {
    let mut block = if key.len() > D::block_size() { D::digest(key).to_vec() } else { key.into() };
    block.resize(D::block_size(), 0);
    block.iter_mut().for_each(|byte| *byte ^= pad);
    D::new_with_prefix(block)
}

fn finish<D: Digest>(outer: D, inner: D) -> Output<D> {
    outer.chain_update(inner.finalize()).finalize()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Checkpoints hold these. If a new version of a library fails this, keep the old one.
    #[test]
    fn the_states_of_hashes_at_level_4_are_frozen() {
        let data = Vec::from_iter((0..=255).cycle().take(300));
        let state = |number| numbered(number).unwrap().advance(0, b"", b"", &data).unwrap();
        assert_eq!(xxh3_64(&Vec::from_iter((0..10).flat_map(state))), 0xb636_864d_9b8e_22d4);
    }

    proptest! {
        #[test]
        fn any_state_gets_a_result_or_a_violation(
            number in 0..10u8,
            step in 0..4u8,
            noise in prop::collection::vec(prop_oneof![Just(0), Just(255), any::<u8>()], 300),
        ) {
            let hash = numbered(number).unwrap();
            let state_bytes = hash.advance(0, b"", b"", b"").unwrap().len();
            for state in [&noise[..state_bytes], &[255; 64], &noise] {
                _ = (hash.advance(step, &noise, state, &noise), hash.stretch(2, &noise, state));
            }
        }
    }
}
