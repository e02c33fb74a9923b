//! The `[history]` table.

use bytesize::ByteSize;
use driftwood_protocol::past::Retention;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::millis_up_to;

const SIZE_BYTES_DEFAULT: u64 = 1 << 30;
const SIZE_BYTES_MIN: u64 = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    /// How long turns are kept, such as `"7d"`. Required.
    keep: String,
    /// The most that one program's history may take, from `"1MiB"` up. The default is `"1GiB"`.
    size: Option<ByteSize>,
}

pub(super) fn retention<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Retention>, D::Error> {
    let Table { keep, size } = Table::deserialize(from)?;
    let size_bytes = size.map_or(SIZE_BYTES_DEFAULT, |it| it.as_u64());
    match millis_up_to(u64::MAX, &keep) {
        None | Some(..1_000) => Err(Error::custom(
            "`keep` is a time of at least \"1s\", like \"7d\"; to keep no history, leave [history] out",
        )),
        _ if size_bytes < SIZE_BYTES_MIN => {
            Err(Error::custom("a history's size must be at least \"1MiB\""))
        }
        Some(keep_ms) => Ok(Some(Retention { keep_ms, size_bytes })),
    }
}
