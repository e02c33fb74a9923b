//! Reads the records from the metadata store, and then keeps reading those that change.
//!
//! ```text
//!   every key, once ─────────────┐
//!                                ├─▶ stale keys ─▶ read, a batch at a time ─▶ Follower
//!   each commit's `Changes` ─────┘
//! ```
//!
//! What is read is no snapshot. But a record that changes after it was read is named in a later list, so the
//! mirror is exact once it has caught up with a store that nobody writes to. The holder of the lease is in
//! that position, and checks the outcome against the lease's checksum.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use driftwood_metadata::{Metadata, Version, Versioned};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::cluster::Follower;
use crate::inventory::Inventory;
use crate::leader_term::Clock;
use crate::metadata_writer::retry_patiently;
use crate::records::{
    CHANGES_DIRECTORY, CHANGES_KEPT, Changes, DIRECTORIES, Key, LEASE_KEY, Lease, Stored, decode,
};

/// Decoding so many takes about ten milliseconds, in which this controller answers nobody.
const BATCH_MAX: usize = 1_024;
/// Each turn costs two quorum writes. A new leader has at most this long's changes left to read.
const CATCH_UP_EVERY: Duration = Duration::from_millis(100);

/// How far the mirror has to read, as the number of a list of changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The lease has not been read yet.
    Unknown,
    /// A leader has written this one, and may write more.
    AtLeast(u64),
    /// We hold the lease, so this is the last.
    Last(u64),
}

impl Target {
    fn number(self) -> u64 {
        match self {
            Self::Unknown => 0,
            Self::AtLeast(number) | Self::Last(number) => number,
        }
    }
}

pub struct Mirror {
    pub follower: Follower,
    pub inventory: Inventory,
    metadata: Arc<dyn Metadata>,
    clock: Clock,
    /// The last list of changes that has been read.
    position: u64,
    stale: BTreeSet<Key>,
    /// Paths that are stale and name no record.
    strays: BTreeSet<String>,
}

/// A list of changes has been overwritten before it was read.
struct FellBehind;

impl Mirror {
    /// Returns once it has reached [`Target::Last`]. `is_warm` says meanwhile whether that would be quick,
    /// and would leave it with the records that a leader needs.
    pub async fn follow(
        metadata: &Arc<dyn Metadata>,
        clock: Clock,
        mut new_follower: impl FnMut() -> Follower,
        mut target: watch::Receiver<Target>,
        is_warm: &watch::Sender<bool>,
    ) -> Self {
        _ = target.wait_for(|it| *it != Target::Unknown).await;
        loop {
            let mut mirror = Self::begin(metadata.clone(), clock.clone(), new_follower()).await;
            match mirror.keep_up(&mut target, is_warm).await {
                Ok(()) => return mirror,
                Err(FellBehind) => {
                    tracing::warn!("fell behind the leader; reading every record again")
                }
            }
            is_warm.send_replace(false);
        }
    }

    /// One for which every record is stale.
    async fn begin(metadata: Arc<dyn Metadata>, clock: Clock, follower: Follower) -> Self {
        let lease = retry_patiently(|| metadata.get(LEASE_KEY)).await;
        // The election refuses a lease that cannot be decoded.
        let position =
            lease.and_then(|it| decode::<Lease>(&it.value).ok()).map_or(0, |it| it.changes);
        let store = &*metadata;
        let list = |directory| retry_patiently(move || store.list_keys(directory));
        let lists =
            futures::future::join_all(DIRECTORIES.into_iter().chain([CHANGES_DIRECTORY]).map(list))
                .await;
        let (inventory, stale, strays) = Default::default();
        let mut mirror = Self { follower, inventory, metadata, clock, position, stale, strays };
        for paths in lists.iter().flat_map(|it| it.chunks(BATCH_MAX)) {
            paths.iter().for_each(|path| mirror.mark_stale(path));
            tokio::task::yield_now().await;
        }
        mirror
    }

    fn mark_stale(&mut self, path: &str) {
        match Key::of_path(path) {
            Some(key) => _ = self.stale.insert(key),
            // Of an earlier list, it only matters that its key exists.
            None if path.starts_with(CHANGES_DIRECTORY) => {
                self.inventory.note(path, Some((&[], Version::GUARDED)))
            }
            None => _ = self.strays.insert(path.to_owned()),
        }
    }

    async fn keep_up(
        &mut self,
        target: &mut watch::Receiver<Target>,
        is_warm: &watch::Sender<bool>,
    ) -> Result<(), FellBehind> {
        let is_last = |it: &Target| matches!(it, Target::Last(_));
        let mut could_lead = None;
        loop {
            let wanted = *target.borrow();
            self.read_changes(wanted.number()).await?;
            self.read_batch().await;
            if !self.stale.is_empty() {
                tokio::task::yield_now().await;
                continue;
            }
            self.follower.handle_caught_up(self.clock.now());
            let checked = self.follower.check();
            is_warm.send_replace(checked.is_ok());
            if could_lead.replace(checked.is_ok()) != Some(checked.is_ok()) {
                match checked {
                    Ok(()) => tracing::info!("has read every record"),
                    Err(error) => tracing::warn!("could not take over: {error}"),
                }
            }
            if is_last(&wanted) {
                return Ok(());
            }
            _ = timeout(CATCH_UP_EVERY, target.wait_for(is_last)).await;
            _ = target.wait_for(|it| is_last(it) || it.number() > self.position).await;
        }
    }

    async fn read_changes(&mut self, up_to: u64) -> Result<(), FellBehind> {
        if up_to.saturating_sub(self.position) > CHANGES_KEPT {
            return Err(FellBehind);
        }
        let paths = Vec::from_iter((self.position + 1..=up_to).map(Changes::path));
        for found in self.read(&paths).await {
            self.position += 1;
            let changes = found.and_then(|it| decode::<Changes>(&it.value).ok());
            let changes = changes.filter(|it| it.number == self.position).ok_or(FellBehind)?;
            changes.paths.iter().for_each(|path| self.mark_stale(path));
        }
        Ok(())
    }

    async fn read_batch(&mut self) {
        let keys = Vec::from_iter(std::iter::from_fn(|| self.stale.pop_first()).take(BATCH_MAX));
        let strays = std::mem::take(&mut self.strays);
        let paths = Vec::from_iter(keys.iter().flat_map(Key::paths).chain(strays.iter().cloned()));
        let found = self.read(&paths).await;
        let mut values = found.iter().map(|it| it.as_ref().map(|it| &it.value[..]));
        let now = self.clock.now();
        for key in keys {
            let value = values.next().flatten();
            let spec = if matches!(key, Key::Program(_)) { values.next().flatten() } else { None };
            self.follower.handle_record(now, key, Stored { value, spec });
        }
        for (path, value) in strays.into_iter().zip(values) {
            self.follower.handle_stray(path, value.is_some());
        }
    }

    async fn read(&mut self, paths: &[String]) -> Vec<Option<Versioned>> {
        if paths.is_empty() {
            return Vec::new();
        }
        let found = retry_patiently(|| self.metadata.get_many(paths)).await;
        for (path, found) in paths.iter().zip(&found) {
            self.inventory.note(path, found.as_ref().map(|it| (&it.value[..], it.version)));
        }
        found
    }
}
