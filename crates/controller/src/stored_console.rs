//! Reads the stdout and stderr of a program that has ended.

use driftwood_checkpoint::{Error, Store};
use driftwood_protocol::console::{Excerpt, StoredConsole};
use driftwood_protocol::{Offset, ProgramId};

/// Nothing if the store has no good copy.
pub async fn read(store: &Store, id: ProgramId, uid: &str) -> Result<Option<StoredConsole>, Error> {
    let read = match store.get(&id.console_key(uid)).await {
        Err(Error::NotFound(_)) => {
            store.get(&id.level_1_console_key()).await.map(|it| Some(decode_level_1(&it)))
        }
        read => read.map(|it| StoredConsole::decode(&it)),
    };
    match read {
        Err(Error::NotFound(_) | Error::Corrupt(_)) => Ok(None),
        read => read,
    }
}

/// That is the offset, big-endian, and then the bytes.
fn decode_level_1(object: &[u8]) -> StoredConsole {
    let (start, bytes) = object.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let from = Offset(u64::from_be_bytes(*start));
    StoredConsole { excerpt: Excerpt { bytes: bytes.into(), ..Excerpt::empty(from) }, epoch: None }
}
