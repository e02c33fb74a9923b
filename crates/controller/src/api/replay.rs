//! What `driftwood replay` downloads. It is decrypted, and otherwise passed on unread.

use axum::Extension;
use axum::extract::{Path, Query};
use bytes::Bytes;
use driftwood_protocol::control::Assignment;
use driftwood_protocol::{Boot, Position};
use serde::Deserialize;

use super::Api;
use super::filter::Filtered;
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Unavailable};

/// The most entries of a log that one call returns.
pub const ENTRIES_MAX: u64 = 128;

pub async fn past(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Result<Filtered<Assignment>, Refusal> {
    api.handle.past(&name).await.map(Filtered)
}

pub async fn object(
    Extension(api): Extension<Api>,
    Path(key): Path<String>,
) -> Result<Bytes, Refusal> {
    check_key(&key)?;
    api.stores.store.get(&key).await.map_err(store_refusal)
}

pub(super) fn check_key(key: &str) -> Result<(), Refusal> {
    let parts: Vec<_> = key.split('/').collect();
    let ["modules" | "programs", owner, object] = parts[..] else {
        return Err(NotFound.because("that is not the key of a module or a layer"));
    };
    // An overlay's name is two hashes.
    owner.splitn(2, '-').chain([object]).try_for_each(|part| crate::check_name("an object", part))
}

/// Clients try again only while something is unavailable.
pub(super) fn store_refusal(error: driftwood_checkpoint::Error) -> Refusal {
    let kind = match error {
        driftwood_checkpoint::Error::NotFound(_) => NotFound,
        driftwood_checkpoint::Error::Unavailable(_) => Unavailable,
        _ => Conflict,
    };
    kind.because(error.to_string())
}

#[derive(Deserialize)]
pub struct Positions {
    from: Position,
    to: Position,
}

pub async fn entries(
    Extension(api): Extension<Api>,
    Path(log): Path<u64>,
    Query(Positions { from, to }): Query<Positions>,
) -> Result<Vec<u8>, Refusal> {
    if to.0.checked_sub(from.0).is_none_or(|count| count > ENTRIES_MAX) {
        return Err(Invalid.because(format!("ask for at most {ENTRIES_MAX} entries at a time")));
    }
    let entries =
        api.stores.journal.read(Boot(log), from..to).await.map_err(|error| match error {
            driftwood_journal::Error::Unavailable(_) => Unavailable.because(error.to_string()),
            _ => NotFound.because(error.to_string()),
        })?;
    Ok(postcard::to_stdvec(&entries).expect("entries are plain data"))
}
