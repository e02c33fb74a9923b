//! How an anchor passes on a model's answer that can be taken up again if its stream breaks.
//!
//! Only anchors know the providers' formats, which change. The program's host, whose behaviour old
//! journals fix for ever, sees only pieces, and gives their labels back in a [`FollowUp`].
//!
//! ```text
//!   kind: u8 | label's length: u8 | content's length: u32, little endian | label | content
//! ```
//!
//! The contents, joined, are the HTTP response that the guest reads. No kind is a letter, so the first
//! byte of a stream tells pieces from a plain response. Journals hold pieces, so this layout never changes.

use serde::{Deserialize, Serialize};

/// The longest id or cursor.
pub const LABEL_BYTES_MAX: usize = u8::MAX as usize;
const HEADER_BYTES: usize = 6;

/// Part of an answer. The guest is shown its content only once all of the piece has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    /// Which answer this is.
    Id(&'a str),
    /// More of it.
    Events {
        /// Where it would go on after these. With none, a break here is final.
        cursor: Option<&'a str>,
        /// What the guest reads.
        content: &'a [u8],
    },
    /// The rest of it.
    Last(&'a [u8]),
}

/// Bytes that are no piece.
#[derive(Debug, PartialEq, Eq)]
pub struct NotAPiece;

impl<'a> Piece<'a> {
    /// Whether a stream that begins with these bytes carries pieces.
    pub fn begins(bytes: &[u8]) -> bool {
        matches!(bytes, [0..=3, ..])
    }

    /// Appends it to `out`.
    pub fn encode(self, out: &mut Vec<u8>) {
        let (kind, label, content) = match self {
            Self::Id(id) => (0, id, &[][..]),
            Self::Events { cursor: Some(cursor), content } => (1, cursor, content),
            Self::Events { cursor: None, content } => (2, "", content),
            Self::Last(content) => (3, "", content),
        };
        out.extend([kind, u8::try_from(label.len()).expect("labels are bounded")]);
        out.extend(u32::try_from(content.len()).expect("events are bounded").to_le_bytes());
        out.extend_from_slice(label.as_bytes());
        out.extend_from_slice(content);
    }

    /// The piece at the start of `bytes` and its length, once it is all there.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, NotAPiece> {
        if !bytes.is_empty() && !Self::begins(bytes) {
            return Err(NotAPiece);
        }
        let Some((&[kind, label_bytes, ref content_bytes @ ..], rest)) =
            bytes.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = usize::from(label_bytes) + u32::from_le_bytes(*content_bytes) as usize;
        let Some(rest) = rest.get(..length) else { return Ok(None) };
        let (label, content) = rest.split_at(label_bytes.into());
        let label = str::from_utf8(label).map_err(|_| NotAPiece)?;
        let piece = match kind {
            0 => Self::Id(label),
            1 => Self::Events { cursor: Some(label), content },
            2 => Self::Events { cursor: None, content },
            _ => Self::Last(content),
        };
        Ok(Some((piece, HEADER_BYTES + length)))
    }
}

/// What a later stream does about an answer that began on an earlier one.
///
/// That stream carries the head of the effect's own request. The anchor checks that against the rule,
/// and derives the request that it sends, so a rule's `resume` permits nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are pieces' labels")]
pub enum FollowUp {
    /// Gets the rest, in pieces. If it ends as `Unreachable`, there is no use in asking again.
    Resume { id: String, cursor: String },
    /// Tells the provider that nobody wants the rest.
    Cancel { id: String, cursor: Option<String> },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_keep_their_layout_and_are_read_only_once_whole() {
        let cases: [(_, &[u8]); 4] = [
            (Piece::Id("r"), b"\0\x01\0\0\0\0r"),
            (Piece::Events { cursor: Some("7"), content: b"ab" }, b"\x01\x01\x02\0\0\x007ab"),
            (Piece::Events { cursor: None, content: b"a" }, b"\x02\0\x01\0\0\0a"),
            (Piece::Last(b"z"), b"\x03\0\x01\0\0\0z"),
        ];
        for (piece, bytes) in cases {
            let mut encoded = Vec::new();
            piece.encode(&mut encoded);
            assert_eq!(encoded, bytes);
            assert!((0..bytes.len()).all(|cut| Piece::decode(&bytes[..cut]) == Ok(None)));
            assert_eq!(Piece::decode(&[bytes, b"more"].concat()), Ok(Some((piece, bytes.len()))));
        }
        assert_eq!(Piece::decode(b"HTTP/1.1"), Err(NotAPiece));
    }
}
