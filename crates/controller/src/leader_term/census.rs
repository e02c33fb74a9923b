//! Finds out which keys the stores' contents are encrypted with, by reading the end of every object
//! and the first entry of every log.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use driftwood_checkpoint::Error::{Corrupt, NotFound};
use driftwood_protocol::audit::Object;
use driftwood_protocol::{Boot, KeyId};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::Stores;
use crate::cluster::{Census, Expected};

const READS_AT_ONCE: usize = 64;
/// One failure among 400,000 reads must not waste the others.
const ATTEMPTS: usize = 3;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Machine code and modules that nothing uses are left out: a deploy makes them again.
pub async fn take(stores: Stores, expected: Expected) -> Result<Census, String> {
    let (stores, mut census) = (&stores, Census::default());

    let mut logs = BTreeSet::from_iter(retry(|| stores.journal.logs()).await?);
    logs.extend(&expected.logs);
    let read = |log| oldest_key(stores, log, expected.logs.contains(&log));
    let mut found = stream::iter(logs).map(read).buffered(READS_AT_ONCE);
    while let Some(key) = found.try_next().await? {
        key.into_iter().for_each(|key| *census.logs.entry(key).or_default() += 1);
    }

    let mut objects = BTreeSet::from_iter(retry(|| stores.store.list("programs/")).await?);
    objects.retain(|it| !expected.is_obsolete(it));
    let modules = expected.objects.iter().filter(|object| matches!(object, Object::Module(_)));
    objects.extend(modules.map(Object::key));
    let mut found = stream::iter(objects).map(|it| key_of(stores, it)).buffered(READS_AT_ONCE);
    let mut seen = BTreeSet::new();
    while let Some(found) = found.try_next().await? {
        if let Some((object, key)) = found {
            *census.objects.entry(key).or_default() += 1;
            seen.insert(object);
        }
    }
    census.unseen.extend(expected.objects.iter().filter(|it| !seen.contains(&it.key())).cloned());
    Ok(census)
}

/// A journal node that lags can make an open ledger look empty.
async fn oldest_key(
    stores: &Stores,
    log: Boot,
    has_entries: bool,
) -> Result<Option<KeyId>, String> {
    let read = || async move {
        match stores.journal.oldest_key(log).await.map_err(|error| error.to_string())? {
            None if has_entries => Err(format!("no entry of log {log} was found")),
            key => Ok(key),
        }
    };
    retry(read).await
}

async fn key_of(stores: &Stores, object: String) -> Result<Option<(String, KeyId)>, String> {
    let read = || async {
        match stores.store.key_id(&object).await {
            Err(NotFound(_) | Corrupt(_)) => Ok(None),
            key => key.map(Some),
        }
    };
    Ok(retry(read).await?.map(|key| (object, key)))
}

async fn retry<T, E: Display, F>(call: impl Fn() -> F) -> Result<T, String>
where
    F: Future<Output = Result<T, E>>,
{
    for _ in 1..ATTEMPTS {
        if let Ok(answer) = call().await {
            return Ok(answer);
        }
        sleep(RETRY_AFTER).await;
    }
    call().await.map_err(|error| error.to_string())
}
