//! Why stored bytes were refused.

use std::io;

use driftwood_protocol::UnsupportedFormat;

/// Bytes that must not be run on. Another copy of them, or an earlier checkpoint, may be sound.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Corrupt {
    #[error("these bytes are not an image layer")]
    NotALayer,
    /// Unlike the other cases, these bytes are intact, and must be kept for a build that can read
    /// them.
    #[error("the layer cannot be read here: {0}")]
    Unsupported(#[from] UnsupportedFormat),
    #[error("the layer's index does not match its checksum; it is damaged or cut short")]
    Index,
    #[error("the layer's file cannot be read: {0}")]
    Unreadable(io::ErrorKind),
    #[error("bytes {0:?} of the layer have not arrived")]
    NotYet(std::ops::Range<usize>),
    #[error("the file does not match its checksum")]
    Checksum,
    #[error("the block at byte {offset} of the layer is damaged")]
    Block { offset: usize },
    #[error("the layer's checksum is right, but {0}")]
    Malformed(&'static str),
    #[error("the layers' checksums are right, but they do not make the pages that were captured")]
    NotAsCaptured,
    #[error("the chain does not begin with a base layer")]
    NoBase,
    #[error("layer {index} of the chain does not build on the one before it")]
    BrokenChain { index: usize },
    #[error("the image is of a memory of {image_bytes} bytes, but was given one of {bytes}")]
    WrongMemory { image_bytes: usize, bytes: usize },
}

impl Corrupt {
    /// Whether this proves the bytes bad. They may be sound if this build or this machine could not
    /// read them, as for want of a descriptor.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Unsupported(_) | Self::NotYet(_) => false,
            Self::Unreadable(kind) => {
                matches!(kind, io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            }
            _ => true,
        }
    }
}

impl From<io::Error> for Corrupt {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Unreadable(error.kind()))
    }
}
