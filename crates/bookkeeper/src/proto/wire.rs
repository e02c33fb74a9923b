//! Version 2 of the bookie protocol, which unlike version 3 can read entries in batches.
//!
//! ```text
//!   frame       size of the rest: u32 │ version: u8 │ op: u8 │ flags: u16 │ body     (big-endian)
//!
//!   add         key │ entry
//!   fence       ledger: i64 │ -1: i64 │ key             a read of the last entry, with a flag
//!   read        ledger: i64 │ first: i64 │ tag: i64 │ most entries: i32 │ most bytes: i64
//!
//!   response    status: i32 │ ledger: i64 │ entry id: i64 │ ...
//!     to fence  ... entry
//!     to read   ... tag: i64 │ { size: i32 │ entry }*
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::LedgerId;
use super::entry::{self, Entry};

/// The largest payload, which leaves room for framing within a bookie's default limit.
pub const MAX_PAYLOAD_BYTES: usize = MAX_FRAME_BYTES - 1024;
const MAX_FRAME_BYTES: usize = 5 << 20;
/// A batch stops at this size, though it always has one entry.
const BATCH_BYTES: u64 = 2 << 20;
/// A payload up to this size is copied behind its header.
const MAX_COPIED_BYTES: usize = 64 << 10;

pub const VERSION: u8 = 2;
pub const ADD: u8 = 1;
pub const READ_ONE: u8 = 2;
pub const READ_BATCH: u8 = 7;
pub const FLAG_FENCE: u16 = 1;
pub const FLAG_DESPITE_FENCE: u16 = 2;
const FLAG_HIGH_PRIORITY: u16 = 4;
pub const OK: u32 = 0;
pub const NO_LEDGER: u32 = 1;
pub const NO_ENTRY: u32 = 2;
pub const IO_ERROR: u32 = 101;
pub const FENCED: u32 = 104;
/// The key of a ledger with no password: the SHA-1 of "ledger".
pub const KEY: [u8; 20] =
    [133, 11, 241, 7, 28, 94, 61, 140, 36, 35, 86, 118, 248, 129, 106, 224, 203, 226, 241, 79];

#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    Add(&'a Entry),
    /// Adds an entry that the writer once sent, even to a fenced ledger.
    Restore(&'a Entry),
    /// Refuses every later `Add`, and returns the last entry.
    Fence,
    /// Returns consecutive entries: at least the first, or else an error.
    Read {
        first: u64,
        most: u32,
        priority: Priority,
    },
}

/// A bookie serves a ledger's reads one after another, but has two such queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Bulk,
    /// For a few entries that much else waits for.
    High,
}

/// A request's bytes in two parts, so that a large payload is sent from where it lies.
pub type Frame = [Bytes; 2];

/// What an answer repeats of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Add { ledger: u64, entry_id: u64 },
    Fence { ledger: u64 },
    Read { ledger: u64, tag: u64 },
}

impl Request<'_> {
    pub fn subject(self, LedgerId(ledger): LedgerId, tag: u64) -> Subject {
        match self {
            Self::Add(entry) | Self::Restore(entry) => Subject::Add { ledger, entry_id: entry.id },
            Self::Fence => Subject::Fence { ledger },
            Self::Read { .. } => Subject::Read { ledger, tag },
        }
    }

    pub fn encode(self, ledger: LedgerId) -> Frame {
        self.encode_tagged(ledger, 0)
    }

    /// Only a read has room for the tag.
    pub fn encode_tagged(self, ledger: LedgerId, tag: u64) -> Frame {
        let (op, flags, mut payload) = match self {
            Self::Add(entry) => (ADD, 0, entry.payload.clone()),
            Self::Restore(entry) => (ADD, FLAG_DESPITE_FENCE, entry.payload.clone()),
            Self::Fence => (READ_ONE, FLAG_FENCE, Bytes::new()),
            Self::Read { priority: Priority::Bulk, .. } => (READ_BATCH, 0, Bytes::new()),
            Self::Read { priority: Priority::High, .. } => {
                (READ_BATCH, FLAG_HIGH_PRIORITY, Bytes::new())
            }
        };
        let copied =
            payload.split_to(if payload.len() <= MAX_COPIED_BYTES { payload.len() } else { 0 });
        let mut frame = Vec::with_capacity(8 + KEY.len() + entry::HEADER_BYTES + copied.len());
        frame.put_slice(&[0, 0, 0, 0, VERSION, op]);
        frame.put_u16(flags);
        match self {
            Self::Add(entry) | Self::Restore(entry) => {
                frame.put_slice(&KEY);
                entry.encode_header(ledger, &mut frame);
                frame.put_slice(&copied);
            }
            Self::Fence => {
                frame.put_u64(ledger.0);
                frame.put_i64(-1);
                frame.put_slice(&KEY);
            }
            Self::Read { first, most, .. } => {
                frame.put_u64(ledger.0);
                frame.put_u64(first);
                frame.put_u64(tag);
                frame.put_u32(most);
                frame.put_u64(BATCH_BYTES);
            }
        }
        let size = u32::try_from(frame.len() - 4 + payload.len())
            .expect("payloads are a few mebibytes at most");
        frame[..4].copy_from_slice(&size.to_be_bytes());
        [frame.into(), payload]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Ok,
    /// The bookie has no such entry, or no such ledger.
    Missing,
    Fenced,
    /// Any other of BookKeeper's error codes.
    Refused(u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub status: Status,
    pub subject: Subject,
    /// As stored, and not checked yet.
    pub entries: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it does not speak version 2 of the bookie protocol")]
pub struct Malformed;

impl From<bytes::TryGetError> for Malformed {
    fn from(_: bytes::TryGetError) -> Self {
        Self
    }
}

impl Response {
    /// Takes the first response off `received` if it is whole, and else makes room for the rest.
    pub fn take(received: &mut BytesMut) -> Result<Option<Self>, Malformed> {
        let Some(&size) = received.first_chunk() else { return Ok(None) };
        let size = u32::from_be_bytes(size) as usize;
        if size > MAX_FRAME_BYTES {
            return Err(Malformed);
        }
        if received.len() < 4 + size {
            received.reserve(4 + size - received.len());
            return Ok(None);
        }
        received.advance(4);
        Self::decode(received.split_to(size).freeze()).map(Some)
    }

    fn decode(mut frame: Bytes) -> Result<Self, Malformed> {
        let [version, op, ..] = frame.try_get_u32()?.to_be_bytes();
        let status = match frame.try_get_u32()? {
            OK => Status::Ok,
            NO_LEDGER | NO_ENTRY => Status::Missing,
            FENCED => Status::Fenced,
            code => Status::Refused(code),
        };
        let (ledger, entry_id) = (frame.try_get_u64()?, frame.try_get_u64()?);
        let (subject, entries) = match (version, op) {
            (VERSION, ADD) => (Subject::Add { ledger, entry_id }, Vec::new()),
            (VERSION, READ_ONE) => (Subject::Fence { ledger }, vec![frame]),
            (VERSION, READ_BATCH) => {
                (Subject::Read { ledger, tag: frame.try_get_u64()? }, split_batch(frame)?)
            }
            _ => return Err(Malformed),
        };
        Ok(Self { status, subject, entries })
    }
}

fn split_batch(mut batch: Bytes) -> Result<Vec<Bytes>, Malformed> {
    let mut entries = Vec::new();
    while batch.has_remaining() {
        let size = batch.try_get_u32()? as usize;
        if size > batch.len() {
            return Err(Malformed);
        }
        entries.push(batch.split_to(size));
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn framed(op: u8, body: &[u8]) -> Vec<u8> {
        let size = u32::try_from(4 + body.len()).unwrap();
        [&size.to_be_bytes(), &[VERSION, op, 0, 0], body].concat()
    }

    #[test]
    fn an_enormous_frame_is_refused_before_room_is_made_for_it() {
        assert_eq!(Response::take(&mut BytesMut::from(&[0xff; 4][..])), Err(Malformed));
    }

    proptest! {
        #[test]
        fn any_frame_is_refused_or_yields_no_more_than_it_holds(
            op in prop_oneof![Just(ADD), Just(READ_ONE), Just(READ_BATCH), any::<u8>()],
            body in vec(prop_oneof![6 => Just(0), 1 => any::<u8>()], 0..80),
        ) {
            if let Ok(response) = Response::take(&mut framed(op, &body)[..].into()) {
                let entries = response.expect("the frame is whole").entries;
                prop_assert!(entries.iter().map(Bytes::len).sum::<usize>() < body.len());
            }
        }

        #[test]
        fn a_batch_reads_the_same_however_it_arrives(entries: Vec<Vec<u8>>, step in 1..500_usize) {
            let mut body = vec![0; 28];
            for entry in &entries {
                body.put_u32(entry.len().try_into().unwrap());
                body.put_slice(entry);
            }
            let (mut received, mut responses) = (BytesMut::new(), Vec::new());
            for piece in framed(READ_BATCH, &body).repeat(2).chunks(step) {
                received.put_slice(piece);
                while let Some(response) = Response::take(&mut received)? {
                    responses.push(response.entries);
                }
            }
            prop_assert_eq!(responses, vec![entries; 2]);
        }
    }
}
