//! The `[workspace]` table.

use bytesize::ByteSize;
use driftwood_protocol::FileLimits;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    /// The most that `/workspace` may hold, up to `"4GiB"`. By default there is no workspace.
    size: Option<ByteSize>,
    /// The most that `/tmp` may hold, up to `"256MiB"`. The default is `"32MiB"`.
    tmp: Option<ByteSize>,
}

pub(super) fn limits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FileLimits, D::Error> {
    let Table { size, tmp } = Table::deserialize(deserializer)?;
    let limits = FileLimits {
        tmp_bytes: tmp.map_or(FileLimits::default().tmp_bytes, |it| it.as_u64()),
        workspace_bytes: size.map_or(0, |it| it.as_u64()),
    };
    if size.or(tmp).is_none() {
        Err(Error::custom("a workspace needs a size, such as `size = \"1GiB\"`"))
    } else if limits.workspace_bytes > FileLimits::MAX.workspace_bytes {
        Err(Error::custom("a workspace's size must be at most \"4GiB\""))
    } else if limits.tmp_bytes > FileLimits::MAX.tmp_bytes {
        Err(Error::custom("tmp must be at most \"256MiB\"; keep larger files in /workspace"))
    } else {
        Ok(limits)
    }
}
