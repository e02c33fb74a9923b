//! The I/O that the state machine asks for.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Loss, Store};
use driftwood_journal::Journal;
use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::Greeting;
use driftwood_protocol::past::Segment;
use driftwood_protocol::timeouts::STORE_TRIAL_TIMEOUT;
use driftwood_protocol::{
    Boot, ClusterId, ModuleHash, Position, ProgramId, Term, is_or_may_replace, is_superseded,
};
use tokio::time::{sleep, timeout};

use crate::cluster::{Finding, Job, Layers};
use crate::metadata_writer::CALL_TIMEOUT;
use crate::{Stores, custody, stored_console};

const LOSSES_PERIOD: Duration = Duration::from_secs(1);
const SEAL_TIMEOUT: Duration = Duration::from_secs(10);
const SEAL_BACK_OFF: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(250);
const FIND_LOG_EVERY: Duration = Duration::from_millis(250);
/// An executor that is turned away makes another log, which one with the wrong store must not do often.
const LOG_MISSES_MAX: usize = 20;
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const JOB_TIMEOUT: Duration = Duration::from_secs(600);

/// Why a call to a store has failed.
pub type Failure = Box<dyn Error + Send + Sync>;

/// Tries for about half a second, and then says what stands in the way.
pub async fn seal(journal: Journal, log: Boot, is_again: bool) -> Result<Range<Position>, String> {
    let mut back_off = if is_again { SEAL_BACK_OFF.end } else { SEAL_BACK_OFF.start };
    loop {
        let why = match timeout(SEAL_TIMEOUT, journal.seal(log)).await {
            Ok(Ok(kept)) => return Ok(kept),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it takes too long".to_owned(),
        };
        tracing::warn!(%log, why, "cannot seal yet");
        sleep(back_off).await;
        if back_off == SEAL_BACK_OFF.end {
            return Err(why);
        }
        back_off = SEAL_BACK_OFF.end.min(back_off * 2);
    }
}

/// Whether the metadata store has this log. It waits out an outage, unless the answer is no longer
/// wanted.
pub async fn find_log(journal: Journal, log: Boot, is_wanted: impl Fn() -> bool) -> Option<bool> {
    let mut misses = 0;
    while is_wanted() {
        match timeout(CALL_TIMEOUT, journal.has_log(log)).await {
            Ok(Ok(true)) => return Some(true),
            Ok(Ok(false)) if misses == LOG_MISSES_MAX => {
                tracing::error!(
                    "an executor is turned away, as its log {log} is not in this metadata store; \
                     if that happens again, check that both were given the same --metadata"
                );
                return Some(false);
            }
            Ok(Ok(false)) => misses += 1,
            _ => {}
        }
        sleep(FIND_LOG_EVERY).await;
    }
    None
}

pub async fn is_refused(network: Arc<dyn Network>, address: String) -> bool {
    let dialled = timeout(DIAL_TIMEOUT, network.connect(&address)).await;
    matches!(dialled, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Keeps trying until the controller at `address` has been told, or is not there.
pub async fn depose(network: Arc<dyn Network>, address: String, cluster: ClusterId, term: Term) {
    loop {
        let tell = async {
            let socket = network.connect_to(driftwood_tls::Role::Controller, &address).await?;
            // One that hangs up does not lead any more.
            let greeted = handshake(socket, Encoding::Json).await;
            let Ok((_, mut outbound)) = greeted else { return Ok(()) };
            outbound.send(&Greeting::Successor(cluster, term)).await
        };
        match timeout(DIAL_TIMEOUT, tell).await {
            Ok(Ok(())) => return,
            Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => return,
            _ => sleep(DIAL_TIMEOUT).await,
        }
    }
}

pub async fn attempt(stores: &Stores, job: &Job) -> Result<Finding, String> {
    let outcome = timeout(JOB_TIMEOUT, perform(stores, job)).await;
    let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
    outcome
        .inspect_err(|error| tracing::warn!(?job, %error, "a background job failed"))
        .map_err(|error| error.to_string())
}

/// Takes one listing: of their subject if they have only one, and otherwise of the whole store.
pub async fn find_missing(store: Store, mut objects: Vec<Object>) -> Option<Vec<Object>> {
    let log = |error: &_| tracing::debug!(%error, "cannot list the store");
    let Some(subject) = objects.first().map(Object::subject) else { return Some(objects) };
    let is_one = objects.iter().all(|object| object.subject() == subject);
    let listed = store.list(&if is_one { subject.prefix() } else { String::new() }).await;
    let keys = listed.inspect_err(log).ok()?;
    objects.retain(|object| keys.binary_search(&object.key()).is_err());
    Some(objects)
}

/// Waits for notices of lost objects. Those that have been `handled` are a problem in `status` until
/// they are dismissed, by when the leader's own report has the damage.
pub async fn next_losses(store: Store, mut handled: Vec<Loss>) -> Vec<Loss> {
    loop {
        sleep(LOSSES_PERIOD).await;
        match store.next_losses(&handled).await {
            Ok(losses) if losses.is_empty() => handled.clear(),
            Ok(losses) => return losses,
            Err(error) => tracing::debug!(%error, "cannot ask the store what it has lost"),
        }
    }
}

async fn perform(stores: &Stores, job: &Job) -> Result<Finding, Failure> {
    let Stores { journal, store, .. } = stores;
    match job {
        Job::ListLogs => return Ok(Finding::Logs(journal.logs().await?)),
        Job::Repair => return Ok(Finding::Degraded(journal.repair().await?.degraded)),
        Job::ScanStore => return scan_store(store).await,
        Job::ReadConsole(of, uid) => {
            let stored = stored_console::read(store, of.program, uid).await?;
            let key = store.key_id(&of.program.console_key(uid)).await;
            let is_old = key.is_ok_and(|it| store.keys().is_old(it));
            let finding = if is_old { Finding::OldConsole } else { Finding::Console };
            return Ok(stored.map_or(Finding::Nothing, |it| finding(it.epoch)));
        }
        Job::TryStore => timeout(STORE_TRIAL_TIMEOUT, store.try_write()).await??,
        Job::RaiseGeneration(tag) => {
            return Ok(Finding::Raise(custody::raise(stores, *tag).await?));
        }
        Job::MarkGeneration(tag) => custody::mark(stores, *tag).await?,
        Job::DeleteGenerations(needed_from) => {
            let all = store.generations().await?.into_iter().map(|it| it.generation);
            let old = all.filter(|it| it.number < *needed_from).map(|it| it.to_string());
            store.delete_all(&Vec::from_iter(old)).await?;
        }
        Job::Trim(log, keep) => journal.trim(*log, keep).await?,
        Job::DeleteLog(log) => journal.delete(*log).await?,
        Job::SweepLog(log) => journal.sweep(*log).await?,
        Job::ForgetLog(log) => journal.forget(*log).await?,
        Job::Collect(id, Layers::All) => {
            delete(store, &id.prefix(), |key| !id.is_console_key(key)).await?;
        }
        Job::Collect(id, Layers::Superseded(named)) => {
            delete(store, &id.prefix(), |key| is_superseded(key, *id, named)).await?;
        }
        Job::Collect(id, Layers::AndSegments { layers, segments, below }) => {
            let goes = |key: &str| match Segment::serial_in(key) {
                Some(serial) => serial < *below && !segments.contains(key),
                None => is_superseded(key, *id, layers),
            };
            delete(store, &id.prefix(), goes).await?;
        }
        Job::Collect(id, Layers::AllBut { layers, segments }) => {
            let goes = |key: &str| !segments.contains(key) && !is_or_may_replace(key, *id, layers);
            delete(store, &id.prefix(), goes).await?;
        }
        Job::Purge(id) => delete(store, &id.prefix(), |_| true).await?,
        Job::DeleteModule(module) => delete(store, &module.prefix(), |_| true).await?,
    }
    Ok(Finding::Nothing)
}

async fn delete(store: &Store, prefix: &str, which: impl Fn(&str) -> bool) -> Result<(), Failure> {
    let mut keys = store.list_for_deletion(prefix).await?;
    keys.retain(|key| which(key));
    Ok(store.delete_all(&keys).await?)
}

async fn scan_store(store: &Store) -> Result<Finding, Failure> {
    let mut layers = BTreeMap::new();
    for key in store.list_for_deletion("programs/").await? {
        if let Some(id) = key.split('/').nth(1).and_then(|id| id.parse().ok()).map(ProgramId) {
            *layers.entry(id).or_default() += usize::from(!id.is_console_key(&key));
        }
    }
    let keys = store.list_for_deletion("modules/").await?;
    let modules = keys.iter().filter_map(|key| Some(ModuleHash(key.split('/').nth(1)?.to_owned())));
    Ok(Finding::Objects(layers, modules.collect()))
}

#[cfg(test)]
mod tests {
    use driftwood_encryption::Keys;
    use driftwood_protocol::{Epoch, Layer, Tag};

    use super::*;

    #[test]
    fn a_trial_write_ends_if_the_stores_directory_is_deleted_under_it() {
        let dir = tempfile::tempdir().unwrap();
        let store =
            Store::open(&format!("file://{}", dir.path().display()), None, Keys::for_tests());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let store = runtime.block_on(store.unwrap().pin()).unwrap();
        dir.close().unwrap();
        let put = runtime.block_on(store.try_write());
        runtime.shutdown_background();
        let error = put.unwrap_err().to_string();
        assert!(error.contains("No such file"), "{error}");
    }

    #[tokio::test]
    async fn collecting_spares_named_layers_newer_ones_the_console_and_other_programs() {
        let metadata = Arc::new(driftwood_metadata::Memory::new());
        let (ledgers, keys) = (Arc::new(driftwood_journal::Memory::new()), Keys::for_tests());
        let journal = Journal::new(ledgers, metadata.clone(), keys.clone());
        let stores =
            Stores { metadata, journal, store: Store::memory(), keys, metadata_disks: None };
        let (id, other) = (ProgramId(1), ProgramId(10));
        let layer = |epoch, serial| Layer { epoch: Epoch(epoch), serial, tag: Tag::NONE, bytes: 1 };
        let [base, zombies, merged, newest, pending] =
            [layer(1, 0), layer(1, 99), layer(2, 9), layer(2, 10), layer(2, 11)];
        let keys = [base, zombies, merged, newest, pending].map(|layer| layer.key(id));
        for key in keys.into_iter().chain([id.console_key("u"), base.key(other)]) {
            stores.store.put(&key, "x".into()).await.unwrap();
        }
        let left_by = async |job| {
            attempt(&stores, &job).await.unwrap();
            stores.store.list("programs/").await.unwrap()
        };

        assert_eq!(left_by(Job::Collect(id, Layers::Superseded([].into()))).await.len(), 7);
        assert_eq!(
            left_by(Job::Collect(id, Layers::Superseded([base, newest].into()))).await,
            [id.console_key("u"), base.key(id), newest.key(id), pending.key(id), base.key(other)]
        );
        let left = left_by(Job::Collect(id, Layers::All)).await;
        assert_eq!(left, [id.console_key("u"), base.key(other)]);
        for layer in [base, pending] {
            stores.store.put(&layer.key(id), "x".into()).await.unwrap();
        }
        let for_a_fork = Layers::AllBut { layers: [base].into(), segments: [].into() };
        assert_eq!(left_by(Job::Collect(id, for_a_fork)).await, [base.key(id), base.key(other)]);
        assert_eq!(left_by(Job::Purge(id)).await, [base.key(other)]);
    }
}
