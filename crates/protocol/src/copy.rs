//! What `driftwood cp` asks of a program's host.
//!
//! ```text
//!   cp ── Request ──▶ controller ──▶ executor ──▶ worker: a write becomes a record
//!      ◀── Reply ─────────────────── the gate ◀──┘
//! ```
//!
//! Nobody on the way keeps anything, so after any failure `cp` sends the same request again. The host
//! knows a write by its id, and makes it once. The guest takes no part.
//!
//! The host remembers only its last writes. So each request has a [`Mark`] from before it was first sent, and
//! the host refuses a write that it might have made since and forgotten. It also refuses any request whose mark
//! is from before a rewind, which may have undone the steps that came before.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// How much of files and names one request or reply should carry.
pub const BATCH_BYTES: usize = 512 << 10;
/// What each item of those counts for, besides its names and contents.
pub const ITEM_BYTES: usize = 512;
/// The most that one may be when it is encoded.
pub const ENCODED_BYTES_MAX: usize = BATCH_BYTES + BATCH_BYTES / 4;
const _: () = assert!(ENCODED_BYTES_MAX / 2 * 3 < crate::control::SHORT_MESSAGE_BYTES_MAX);

/// No listing gives this cookie. It asks for a directory's permissions. Before level 3, the answer is an empty listing.
pub const MODE_COOKIE: u64 = u64::MAX - 1;

/// One step of a copy. Paths are the guest's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Random.
    pub id: u64,
    /// What to do.
    pub work: Work,
}

/// What a [`Request`] asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    /// Paths, each with the offset in a file or the cookie in a directory to go on from.
    Read(Vec<(String, u64)>),
    /// Paths and what to put there, in order, as far as the first that fails.
    Write(Vec<(String, Change)>),
}

/// What is put at a path. A file or a link replaces one that is there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Unless there is one.
    Directory,
    /// With its target.
    Symlink(String),
    /// Some of a file. Until the last, it has no name. Each begins where the one before has ended.
    Piece(Piece),
    /// A `Directory` with its permissions. It is only for a host that has answered with a [`Found::Mode`].
    DirectoryWithMode(u16),
}

impl Change {
    /// Whether it is a link, or the last piece of a file.
    pub fn ends_file(&self) -> bool {
        match self {
            Self::Piece(it) => it.offset.saturating_add(it.bytes.len() as u64) >= it.size,
            Self::Symlink(_) => true,
            Self::Directory | Self::DirectoryWithMode(_) => false,
        }
    }
}

/// Some of a file, on its way in or out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The same for all pieces of the same contents.
    pub version: u64,
    /// The whole file's.
    pub size: u64,
    /// Its permissions.
    pub mode: u16,
    /// Where `bytes` are in it.
    pub offset: u64,
    /// The contents from there on.
    pub bytes: Bytes,
}

impl Piece {
    /// The offset of the next piece, unless this is the last.
    pub fn next(&self) -> Option<u64> {
        self.offset.checked_add(self.bytes.len() as u64).filter(|end| *end < self.size)
    }
}

/// The answer to the [`Request`] with the same id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// The request's.
    pub id: u64,
    /// What is at the first few of the paths that were to be read, or why the work has failed.
    pub outcome: Result<Vec<Found>, String>,
}

/// What is at a path. A link at its end is not followed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    /// Nothing is.
    Nothing,
    /// Some of its names, and the cookie for the rest.
    Directory(Vec<String>, Option<u64>),
    /// With its target.
    Symlink(String),
    /// From the offset that was asked for.
    File(Piece),
    /// A directory's permissions, for [`MODE_COOKIE`].
    Mode(u16),
}

/// A moment in the life of a program's files.
///
/// It follows the request or the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// A hash of the program's uid.
    pub life: u64,
    /// The id of the last write that its host had made, or 0 if it had made none.
    pub last_write: u64,
}

/// The outcome of a request whose [`Mark`] is not of the program's present past.
pub const REWOUND: &str = "all of it: the program was rewound meanwhile; copy again";

/// The outcome of a write that was not made now, because the host has forgotten some since its [`Mark`].
pub const FORGOTTEN: &str = "for certain: an answer was lost, and other copies have written too much since \
    to tell whether those files had arrived; look at them, and copy again";

/// A request or a reply, for those who only pass it on. In JSON it is Base64.
#[derive(Clone, PartialEq, Eq)]
pub struct Encoded(pub Bytes);

impl Encoded {
    /// Encodes either.
    pub fn new(message: &impl Serialize) -> Self {
        Self(postcard::to_stdvec(message).expect("it is plain data").into())
    }

    /// The same, followed by the mark if there is one.
    pub fn marked(message: &impl Serialize, mark: Option<Mark>) -> Self {
        mark.map_or_else(|| Self::new(message), |mark| Self::new(&(message, mark)))
    }

    /// `None` if it is malformed or too large.
    pub fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        self.decode_marked().map(|(message, _)| message)
    }

    /// The same, with its mark.
    pub fn decode_marked<T: DeserializeOwned>(&self) -> Option<(T, Option<Mark>)> {
        let fits = self.0.len() <= ENCODED_BYTES_MAX;
        let (message, rest) = fits.then(|| postcard::take_from_bytes(&self.0).ok())??;
        Some((message, postcard::from_bytes(rest).ok()))
    }
}

/// A file's contents belong in no log.
impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl Serialize for Encoded {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => BASE64_STANDARD.encode(&self.0).serialize(serializer),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Encoded {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Bytes::deserialize(deserializer).map(Self);
        }
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?);
        Ok(Self(bytes.map_err(Error::custom)?.into()))
    }
}
