//! What the journal stores about itself. Both are wrapped in an [`envelope`].
//!
//! ```text
//!   chain    version: u8 │ ChainV1, in postcard               │ CRC-32      in the metadata store
//!   header   version: u8 │ start: u64, big-endian │ signature │ CRC-32      the first entry of a ledger
//! ```
//!
//! These layouts are those of format level 1, except that a header has had its signature only since level 5.

use bytes::Bytes;
use driftwood_encryption::Signature;
use driftwood_protocol::envelope::{self, Unreadable};
use driftwood_protocol::{FormatLevel, Position};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;

/// The first level whose ledgers have signed headers.
pub const SIGNED_FROM: FormatLevel = FormatLevel::V5;

#[derive(Serialize, Deserialize)]
pub struct ChainV1 {
    pub finished: Vec<SegmentV1>,
    pub open: Vec<u64>,
    pub frontier: u64,
    pub next_index: u64,
    pub frozen: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SegmentV1 {
    pub index: u64,
    pub start: u64,
    pub end: u64,
}

pub fn encode_chain(chain: &Chain) -> Bytes {
    let body = postcard::to_stdvec(&ChainV1::from(chain)).expect("a chain is plain data");
    envelope::wrap(FormatLevel::CURRENT, &body).into()
}

pub fn decode_chain(value: &[u8]) -> Result<Chain, Unreadable> {
    let (_level, body) = envelope::open(value)?;
    match postcard::take_from_bytes::<ChainV1>(body) {
        Ok((chain, [])) => Ok(chain.into()),
        _ => Err(Unreadable::Damaged),
    }
}

pub fn encode_header(start: Position, signature: &Signature) -> Bytes {
    envelope::wrap(FormatLevel::CURRENT, &[&start.0.to_be_bytes()[..], signature].concat()).into()
}

pub fn decode_header(entry: &[u8]) -> Result<(Position, Option<Signature>), Unreadable> {
    let (level, body) = envelope::open(entry)?;
    let (start, rest) = body.split_first_chunk().ok_or(Unreadable::Damaged)?;
    let signature = match level < SIGNED_FROM && rest.is_empty() {
        true => None,
        false => Some(rest.try_into().map_err(|_| Unreadable::Damaged)?),
    };
    Ok((Position(u64::from_be_bytes(*start)), signature))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::chain::Segment;

    fn body(stored: &[u8]) -> Vec<u8> {
        envelope::open(stored).unwrap().1.to_vec()
    }

    #[test]
    fn a_chain_is_stored_as_it_was_at_level_1() {
        let mut chain = Chain::default();
        (0..3).for_each(|index| chain.advance(&[], Some(index)).unwrap());
        chain.advance(&[Segment { index: 1, range: Position(7)..Position(300) }], None).unwrap();
        chain.freeze();
        let stored = b"\x02\x01\x01\x07\xac\x02\x02\x00\x02\xac\x02\x03\x01\x55\x5e\x26\x22";
        assert_eq!(body(&encode_chain(&chain)), body(stored));
        assert_eq!(decode_chain(stored), Ok(chain));
    }

    #[test]
    fn a_header_is_read_as_it_was_stored_at_level_1() {
        let stored = b"\x02\x00\x00\x00\x00\x00\x00\x01\x2c\x8a\x61\x3c\xe3";
        assert_eq!(decode_header(stored), Ok((Position(300), None)));
    }

    #[test]
    fn a_header_is_stored_as_it_was_at_level_5() {
        let stored =
            envelope::wrap(FormatLevel::V5, &[&b"\0\0\0\0\0\0\x01\x2c"[..], &[7; 32]].concat());
        assert_eq!(body(&encode_header(Position(300), &[7; 32])), body(&stored));
        assert_eq!(decode_header(&stored), Ok((Position(300), Some([7; 32]))));
    }

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_make_a_usable_chain(
            body in prop::collection::vec(prop_oneof![0..3_u8, any::<u8>()], 0..40),
        ) {
            // Bytes left over are refused, so few bodies are a chain, but many begin with one.
            for length in 0..=body.len() {
                if let Ok(chain) = decode_chain(&envelope::wrap(FormatLevel::V1, &body[..length])) {
                    prop_assert!(chain.sealed_range().is_none_or(|range| range.start <= range.end));
                    prop_assert_eq!(decode_chain(&encode_chain(&chain)), Ok(chain));
                }
            }
        }
    }
}
