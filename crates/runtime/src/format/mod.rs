//! What is stored of a program, in types of its own.
//!
//! The types that the runtime works with cannot be serialised. Each has a counterpart in [`v5`],
//! and a [`convert!`] beside its definition that converts in both directions. So a field can be
//! reordered or renamed freely, and one that is added does not compile until somebody has decided
//! whether it is stored.
//!
//! A released level never changes. The next one defines the types that differ, and [`stored`]
//! points at it. [`decode_at`] brings what an earlier level wrote up to date. Levels 3 to 5 have the
//! types of level 2, with more variants at the ends of their enums.

mod convert;
mod foreign;
#[cfg(test)]
mod tests;
pub(crate) mod v1;
pub(crate) mod v2;
pub(crate) mod v4;
pub(crate) mod v5;

use driftwood_protocol::envelope::{self, Unreadable};
use driftwood_protocol::{FormatLevel, Spec};
use serde::{Deserialize, Serialize};

pub(crate) use self::convert::{Convert, Malformed, convert, require};
/// The version that working types convert to and from.
pub(crate) use self::v5 as stored;

/// A spec in the form in which a recording keeps it.
pub fn encode_spec(spec: &Spec) -> Vec<u8> {
    wrap::<stored::Spec>(FormatLevel::CURRENT, &spec.store())
}

/// Reads what [`encode_spec`] wrote.
pub fn decode_spec(bytes: &[u8]) -> Result<Spec, Unreadable> {
    let (_, spec) = open::<v1::Spec, stored::Spec>(bytes)?;
    Spec::load(spec).map_err(|_| Unreadable::Damaged)
}

/// Encodes something that is stored on its own, and so needs a version and a checksum.
pub(crate) fn wrap<S: Serialize>(level: FormatLevel, value: &S) -> Vec<u8> {
    envelope::wrap(level, &encode(value))
}

/// Reads what [`wrap`] wrote, as [`decode_at`] does, and says at which level that was.
pub(crate) fn open<'a, Old, S>(bytes: &'a [u8]) -> Result<(FormatLevel, S), Unreadable>
where
    Old: Deserialize<'a>,
    S: Deserialize<'a> + From<Old>,
{
    let (level, body) = envelope::open(bytes)?;
    Ok((level, decode_at::<Old, S>(level, body).map_err(|_| Unreadable::Damaged)?))
}

/// Decodes an `S` that was written at `level`. Level 1 stored it as an `Old`.
pub(crate) fn decode_at<'a, Old, S>(level: FormatLevel, bytes: &'a [u8]) -> Result<S, Malformed>
where
    Old: Deserialize<'a>,
    S: Deserialize<'a> + From<Old>,
{
    if level == FormatLevel::V1 {
        decode_whole::<Old>(bytes).map(S::from)
    } else {
        decode_whole(bytes)
    }
}

/// Encodes something that is stored inside a record.
pub(crate) fn encode<S: Serialize>(value: &S) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types are plain data")
}

/// The same for something large, unless it would take more than `bytes_max`.
pub(crate) fn encode_within<S: Serialize>(value: &S, bytes_max: usize) -> Option<Vec<u8>> {
    let bytes =
        postcard::experimental::serialized_size(value).ok().filter(|it| *it <= bytes_max)?;
    postcard::to_io(value, Vec::with_capacity(bytes)).ok()
}

/// Postcard by itself ignores bytes that are left over, which would hide a field from a later layout.
pub(crate) fn decode_whole<'a, S: Deserialize<'a>>(bytes: &'a [u8]) -> Result<S, Malformed> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|_| Malformed("it does not decode"))?;
    require(rest.is_empty(), "bytes follow its end").map(|()| value)
}
