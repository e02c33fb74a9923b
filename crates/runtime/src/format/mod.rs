//! What is stored of a program, in types of its own.
//!
//! The types that the runtime works with cannot be serialised. Each has a counterpart in [`v1`],
//! and a [`convert!`] beside its definition that converts in both directions. So a field can be
//! reordered or renamed freely, and one that is added does not compile until somebody has decided
//! whether it is stored.
//!
//! To change what is stored, add a format level and a `v2` with the types that differ, and point
//! [`stored`] at it. `checkpoint`, `chunk` and `module` each have one place where bytes are written
//! and one where they are read: convert between `v2` and `v1` there, as the level says.

mod convert;
mod foreign;
#[cfg(test)]
mod tests;
pub(crate) mod v1;

use driftwood_protocol::envelope::{self, Unreadable};
use driftwood_protocol::{FormatLevel, Spec};
use serde::{Deserialize, Serialize};

pub(crate) use self::convert::{Convert, Malformed, convert, require};
/// The version that working types convert to and from.
pub(crate) use self::v1 as stored;

/// A spec in the form in which a recording keeps it.
pub fn encode_spec(spec: &Spec) -> Vec<u8> {
    wrap::<stored::Spec>(FormatLevel::V1, &spec.store())
}

/// Reads what [`encode_spec`] wrote.
pub fn decode_spec(bytes: &[u8]) -> Result<Spec, Unreadable> {
    Spec::load(open::<stored::Spec>(bytes)?).map_err(|_| Unreadable::Damaged)
}

/// Encodes something that is stored on its own, and so needs a version and a checksum.
pub(crate) fn wrap<S: Serialize>(level: FormatLevel, value: &S) -> Vec<u8> {
    envelope::wrap(level, &encode(value))
}

/// Reads what [`wrap`] wrote.
pub(crate) fn open<'a, S: Deserialize<'a>>(bytes: &'a [u8]) -> Result<S, Unreadable> {
    let (_level, body) = envelope::open(bytes)?;
    decode_whole(body).map_err(|_| Unreadable::Damaged)
}

/// Encodes something that is stored inside a record.
pub(crate) fn encode<S: Serialize>(value: &S) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types are plain data")
}

/// Postcard by itself ignores bytes that are left over, which would hide a field from a later layout.
pub(crate) fn decode_whole<'a, S: Deserialize<'a>>(bytes: &'a [u8]) -> Result<S, Malformed> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|_| Malformed("it does not decode"))?;
    require(rest.is_empty(), "bytes follow its end").map(|()| value)
}
