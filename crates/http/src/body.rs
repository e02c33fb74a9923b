//! Finds the end of a body without holding any of it.

use serde::{Deserialize, Serialize};

use crate::Malformed;

/// What is left of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// This many bytes.
    Sized(u64),
    /// Chunks, up to an empty one and its trailers.
    Chunked(Chunking),
    /// All that comes before the connection closes.
    UntilClose,
}

/// What a chunked body needs next. Line ends must be CRLF: servers disagree about anything else.
///
/// ```text
///   1a      ␣        ;name=value  CR LF      26 bytes  CR      LF
///   Size    Padding  Extension       SizeLf  Data      DataCr  DataLf
///
///   0 CR LF   N             ame: value  CR LF         CR LF
///             TrailerStart  Trailer        TrailerLf     LastLf  Nothing
/// ```
///
/// The numbers are the chunk's size so far, or in `Data` how much of it is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the drawing explains the variants")]
pub enum Chunking {
    Size(Option<u64>),
    Padding(u64),
    Extension(u64),
    SizeLf(u64),
    Data(u64),
    DataCr,
    DataLf,
    TrailerStart,
    Trailer,
    TrailerLf,
    LastLf,
    Nothing,
}

impl Body {
    /// A chunked body of which nothing has been read.
    pub fn chunked() -> Self {
        Self::Chunked(Chunking::Size(None))
    }

    /// Whether nothing is left.
    pub fn is_complete(self) -> bool {
        matches!(self, Self::Sized(0) | Self::Chunked(Chunking::Nothing))
    }

    /// How many of these next bytes belong to the body.
    pub fn advance(&mut self, bytes: &[u8]) -> Result<usize, Malformed> {
        self.decode(bytes, usize::MAX, |_| ())
    }

    /// Advances like [`Self::advance`], and gives `pass` those bytes, except for any trailers.
    pub fn advance_without_trailers(
        &mut self,
        bytes: &[u8],
        mut pass: impl FnMut(&[u8]),
    ) -> Result<usize, Malformed> {
        let mut trailers = None;
        let note = |at| trailers.get_or_insert(at..at).end = at + 1;
        let count = self.walk(bytes, usize::MAX, |_| (), note)?;
        match trailers {
            Some(it) => [&bytes[..it.start], &bytes[it.end..count]].into_iter().for_each(pass),
            None => pass(&bytes[..count]),
        }
        Ok(count)
    }

    /// Advances like [`Self::advance`], and gives `content` the bytes that are not framing. It stops
    /// early rather than give more than `limit` of them.
    pub fn decode(
        &mut self,
        bytes: &[u8],
        limit: usize,
        content: impl FnMut(&[u8]),
    ) -> Result<usize, Malformed> {
        self.walk(bytes, limit, content, |_| ())
    }

    /// `trailer` is given the index of each byte that belongs to one.
    fn walk(
        &mut self,
        bytes: &[u8],
        mut limit: usize,
        mut content: impl FnMut(&[u8]),
        mut trailer: impl FnMut(usize),
    ) -> Result<usize, Malformed> {
        let mut rest = bytes;
        while let Some((&byte, after)) = rest.split_first().filter(|_| !self.is_complete()) {
            let count = match self {
                Self::UntilClose => rest.len().min(limit),
                Self::Sized(left) | Self::Chunked(Chunking::Data(left)) => {
                    take(left, rest.len().min(limit))
                }
                Self::Chunked(state) => {
                    let next = state.after(byte).ok_or(Malformed("a chunk is badly framed"))?;
                    if next == Chunking::Trailer || [*state, next].contains(&Chunking::TrailerLf) {
                        trailer(bytes.len() - rest.len());
                    }
                    (*state, rest) = (next, after);
                    continue;
                }
            };
            if *self == Self::Chunked(Chunking::Data(0)) {
                *self = Self::Chunked(Chunking::DataCr);
            } else if count == 0 {
                break;
            }
            content(&rest[..count]);
            (rest, limit) = (&rest[count..], limit - count);
        }
        Ok(bytes.len() - rest.len())
    }
}

impl Chunking {
    fn after(self, byte: u8) -> Option<Self> {
        Some(match (self, byte) {
            (Self::Size(Some(size)) | Self::Padding(size) | Self::Extension(size), b'\r') => {
                Self::SizeLf(size)
            }
            (Self::Size(Some(size)) | Self::Padding(size), b' ' | b'\t') => Self::Padding(size),
            (Self::Size(Some(size)) | Self::Padding(size), b';') => Self::Extension(size),
            (Self::Size(size), _) => {
                let digit = u64::from(char::from(byte).to_digit(16)?);
                Self::Size(Some(size.unwrap_or(0).checked_mul(16)? + digit))
            }
            (Self::SizeLf(0) | Self::TrailerLf, b'\n') => Self::TrailerStart,
            (Self::SizeLf(size), b'\n') => Self::Data(size),
            (Self::DataCr, b'\r') => Self::DataLf,
            (Self::DataLf, b'\n') => Self::Size(None),
            (Self::TrailerStart, b'\r') => Self::LastLf,
            (Self::Trailer, b'\r') => Self::TrailerLf,
            (Self::LastLf, b'\n') => Self::Nothing,
            _ if byte.is_ascii_control() && byte != b'\t' => return None,
            (Self::Extension(_), _) => self,
            (Self::TrailerStart | Self::Trailer, _) => Self::Trailer,
            _ => return None,
        })
    }
}

fn take(left: &mut u64, available: usize) -> usize {
    let count = usize::try_from(*left).map_or(available, |left| left.min(available));
    *left -= count as u64;
    count
}
