//! The format of a [segment](driftwood_protocol::past::Segment), from level 4 on. The store encrypts all of it.
//!
//! ```text
//! segment = index │ body
//! index   = version: u8 │ zstd frame of (sequence, note)* │ CRC-32            (an envelope)
//! body    = version: u8 │ the spec, as compressed JSON │ block* │ CRC-32      (an envelope)
//! block   = first sequence │ the one after its last │ zstd frame of (length, chunk)*
//! ```
//!
//! Lists, numbers and notes are in postcard. A listing reads only the index.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_protocol::envelope::{self, Unreadable};
use driftwood_protocol::past::Segment;
use driftwood_protocol::{FormatLevel, Spec};

use super::block::{Block, Notes};

const COMPRESSION_LEVEL: i32 = 1;

/// What a segment has.
#[derive(Default)]
pub struct Contents {
    pub notes: Notes,
    /// Nothing, if whoever wrote it could not be told.
    pub spec: Option<Arc<Spec>>,
    pub blocks: Vec<Block>,
}

impl Contents {
    /// Returns the object, and the size of its index.
    pub fn encode(&self) -> (Bytes, usize) {
        const PLAIN: &str = "it is plain data";
        let wrap = |bytes: &[u8]| envelope::wrap(FormatLevel::CURRENT, bytes);
        let mut object = wrap(&compress(&postcard::to_stdvec(&self.notes).expect(PLAIN)));
        let (index_bytes, spec) = (object.len(), serde_json::to_vec(&self.spec).expect(PLAIN));
        let body = (Bytes::from(compress(&spec)), &self.blocks);
        object.extend(wrap(&postcard::to_stdvec(&body).expect(PLAIN)));
        (object.into(), index_bytes)
    }

    pub fn decode(object: &[u8], index_bytes: usize) -> Result<Self, Unreadable> {
        let (index, body) = object.split_at_checked(index_bytes).ok_or(Unreadable::Damaged)?;
        let (spec, blocks): (&[u8], _) =
            postcard::from_bytes(envelope::open(body)?.1).map_err(damaged)?;
        let spec = serde_json::from_slice(&zstd::decode_all(spec).map_err(damaged)?);
        Ok(Self { notes: decode_index(index)?, spec: spec.map_err(damaged)?, blocks })
    }
}

/// The chunks in a segment's `object`, each with its sequence number.
pub fn chunks_in_segment(object: &[u8], of: &Segment) -> Result<Vec<(u64, Bytes)>, Unreadable> {
    let Contents { blocks, .. } =
        Contents::decode(object, of.index_bytes.try_into().map_err(damaged)?)?;
    let chunks = blocks.iter().map(Block::unpack).collect::<Option<Vec<_>>>();
    Ok(chunks.ok_or(Unreadable::Damaged)?.concat())
}

/// Whether both checksums hold. One that only a newer build can read must be left as it is.
pub fn is_whole(object: &[u8], index_bytes: u64) -> bool {
    let parts = usize::try_from(index_bytes).ok().and_then(|it| object.split_at_checked(it));
    let is_damaged = |part| matches!(envelope::open(part), Err(Unreadable::Damaged));
    parts.is_some_and(|(index, body)| !is_damaged(index) && !is_damaged(body))
}

pub fn decode_index(index: &[u8]) -> Result<Notes, Unreadable> {
    let notes = zstd::decode_all(envelope::open(index)?.1).map_err(damaged)?;
    postcard::from_bytes(&notes).map_err(damaged)
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("zstd compresses anything")
}

fn damaged<E>(_: E) -> Unreadable {
    Unreadable::Damaged
}
