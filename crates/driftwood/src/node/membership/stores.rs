//! How a controller or an executor makes sure that its disk and its three stores are one cluster's.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use driftwood_checkpoint::Store;
use driftwood_controller::{cluster_format, confirmed_generation, wait_until_raised};
use driftwood_encryption::Keys;
use driftwood_metadata::{Metadata, Op};
use driftwood_protocol::ClusterId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::ownership::{Doubt, Ownership};
use super::{
    Claim, RETRY_PAUSE, join_or_found, marks, offer, read, read_id, recall, refuse_mismatch,
    remember,
};
use crate::node::flags::Stores;
use crate::report::failure;
use crate::security::Security;

/// A node starts while the checkpoint store is down, and leaves it alone until it has answered.
const STORE_PATIENCE: Duration = Duration::from_secs(1);

/// A node that has yet to learn its cluster.
pub struct Joining<'a> {
    dir: &'a Path,
    urls: &'a Stores,
    security: &'a Security,
}

impl<'a> Joining<'a> {
    /// Comes before the stores are opened, which would create a directory that is missing.
    pub fn begin(dir: &'a Path, urls: &'a Stores, security: &'a Security) -> anyhow::Result<Self> {
        let joining = Self { dir, urls, security };
        let claims = joining.local_claims()?;
        if directory(&urls.metadata).is_some_and(|dir| matches!(dir.try_exists(), Ok(false))) {
            refuse_mismatch(&claims, &urls.metadata, None)?;
        }
        Ok(joining)
    }

    /// Bars `store`, which has just been opened, until it is known to be this cluster's.
    pub fn guard(&self, store: Store) -> Store {
        if self.needs_claim() {
            store.bar(Some(Store::UNVERIFIED.to_owned()));
        }
        store
    }

    /// Waits for a controller to have made the cluster, or to have raised an older release's.
    pub async fn join(
        &self,
        shared: &Arc<dyn Metadata>,
        store: &Store,
    ) -> anyhow::Result<ClusterId> {
        let metadata = &**shared;
        loop {
            let has_been_led = cluster_format(metadata).await?.is_some();
            let claims = self.claims(store).await?;
            let found = read_id(metadata).await?;
            refuse_mismatch(&claims, &self.urls.metadata, found)?;
            if let Some(cluster) = found.filter(|_| has_been_led) {
                wait_until_raised(metadata).await?;
                super::stay_with(cluster);
                return self.settle(cluster, shared, store, false).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// For a controller, which makes a new cluster if nothing shows an old one.
    pub async fn join_or_found(
        &self,
        shared: &Arc<dyn Metadata>,
        store: &Store,
    ) -> anyhow::Result<ClusterId> {
        let metadata = &**shared;
        let is_new = async || anyhow::Ok(cluster_format(metadata).await?.is_none());
        let (url, mut was_new) = (&self.urls.metadata, is_new().await?);
        let mut claims = self.claims(store).await?;
        if was_new {
            refuse_mismatch(&claims, url, read_id(metadata).await?)?;
            let remains = self.find_remains(&mut claims).await?;
            refuse_mismatch(&claims, url, read_id(metadata).await?)?;
            // Another controller may have been quicker.
            was_new = is_new().await?;
            if let Some(place) = remains.filter(|_| was_new) {
                return Err(failure(
                    format!("{place} holds programs' data, but --metadata {url} knows of none"),
                    "nothing has been changed: check the addresses and paths, and that every disk \
                     is mounted; a new cluster needs empty stores",
                ));
            }
        }
        let cluster = join_or_found(metadata, url, &claims, self.security).await?;
        if let Some(journal) = directory(&self.urls.journal).filter(|_| was_new) {
            marks::write(journal, cluster)
                .with_context(|| format!("cannot write to {}", journal.display()))?;
        }
        if was_new {
            self.record_store_url(metadata).await?;
        }
        self.settle(cluster, shared, store, true).await
    }

    /// An empty store has lost its objects if the cluster has used that URL, and is otherwise a typo.
    fn store_url_key(&self) -> String {
        format!("store-urls/{:08x}", crc32fast::hash(self.urls.store.as_bytes()))
    }

    /// Where the store's disk was mounted when a controller last started and found its claim there.
    fn store_mount_key(&self) -> String {
        self.store_url_key().replacen("urls", "mounts", 1)
    }

    async fn read_store_mount(&self, metadata: &dyn Metadata) -> anyhow::Result<Option<PathBuf>> {
        let found = read(metadata, &self.store_mount_key()).await?;
        Ok(found.filter(|it| !it.is_empty()).map(PathBuf::from))
    }

    /// If this fails, the next controller that starts does it.
    async fn record_store_mount(&self, metadata: &dyn Metadata, mount_point: Option<PathBuf>) {
        let key = self.store_mount_key();
        let value = mount_point.unwrap_or_default().display().to_string().into();
        let record = async {
            let expect = metadata.get(&key).await?.map(|it| it.version).into();
            metadata.commit(vec![Op::Put { key, value, expect }]).await
        };
        if let Err(error) = record.await {
            debug!(%error, "cannot record where the store's disk is mounted");
        }
    }

    async fn record_store_url(&self, metadata: &dyn Metadata) -> anyhow::Result<()> {
        while self.needs_claim() && read(metadata, &self.store_url_key()).await?.is_none() {
            offer(metadata, &self.store_url_key(), self.urls.store.clone()).await;
        }
        Ok(())
    }

    async fn settle(
        &self,
        cluster: ClusterId,
        shared: &Arc<dyn Metadata>,
        store: &Store,
        is_controller: bool,
    ) -> anyhow::Result<ClusterId> {
        let metadata = &**shared;
        // Unlike the checkpoint store, the journal cannot be filled again.
        if let Some(journal) = directory(&self.urls.journal)
            && !marks::read(journal)?.contains(&cluster)
        {
            let (url, mark) = (&self.urls.journal, marks::path(journal, cluster));
            return Err(failure(
                format!("--journal {url} is not the journal of cluster {cluster}"),
                format!(
                    "check the path, and that its disk is mounted; if only {} is lost, create it",
                    mark.display()
                ),
            ));
        }
        if let Some(journal) = directory(&self.urls.journal) {
            let metadata_dir = directory(&self.urls.metadata);
            super::journal_disk::check(journal, metadata_dir, metadata, is_controller).await?;
        }
        if self.needs_claim() {
            let is_known = read(metadata, &self.store_url_key()).await?.is_some();
            let last_mount = match directory(&self.urls.store) {
                Some(_) => self.read_store_mount(metadata).await?,
                None => None,
            };
            let last_generation = match last_mount {
                Some(_) => confirmed_generation(metadata).await,
                None => None,
            };
            store.require_claim(cluster);
            let mut ownership = Ownership {
                store: store.clone(),
                cluster,
                is_controller,
                is_known,
                is_found: false,
                last_mount: last_mount.clone(),
                last_generation,
                leaders_generation: None,
                metadata: shared.clone(),
            };
            match timeout(self.store_patience(), ownership.check()).await {
                Ok(Ok(())) if is_controller => {
                    if !is_known {
                        self.record_store_url(metadata).await?;
                    }
                    if store.mount_point() != last_mount {
                        self.record_store_mount(metadata, store.mount_point()).await;
                    }
                }
                Ok(Err(doubt @ Doubt::Foreign { .. })) => {
                    let problem = format!("cannot use {}: {doubt}", self.store_name());
                    return Err(failure(problem, "each cluster needs a store of its own"));
                }
                Ok(Err(Doubt::Unclaimed(_))) if !is_known => {
                    return Err(failure(
                        format!("{} is not the store of cluster {cluster}", self.store_name()),
                        format!(
                            "check the URL; to have the cluster fill a new store, create the empty \
                             object `cluster/{cluster}` in it"
                        ),
                    ));
                }
                _ => {}
            }
            tokio::spawn(ownership.watch());
        }
        remember(self.dir, cluster);
        Ok(cluster)
    }

    /// A directory that is slow to answer is on a busy machine, and not down. The store has a limit
    /// of its own for one that hangs.
    fn store_patience(&self) -> Duration {
        directory(&self.urls.store).map_or(STORE_PATIENCE, |_| Duration::MAX)
    }

    /// Store nodes are found through the metadata nodes, which are asked whose they are.
    fn needs_claim(&self) -> bool {
        !self.urls.store.starts_with("bk://")
    }

    fn local_claims(&self) -> anyhow::Result<Vec<Claim>> {
        let mut claims = claims_of(format!("--dir {}", self.dir.display()), recall(self.dir));
        if let Some(journal) = directory(&self.urls.journal) {
            let place = format!("--journal {}", self.urls.journal);
            let found = marks::read(journal).with_context(|| format!("cannot read {place}"))?;
            claims.extend(claims_of(place, found));
        }
        Ok(claims)
    }

    async fn claims(&self, store: &Store) -> anyhow::Result<Vec<Claim>> {
        let mut claims = self.local_claims()?;
        if self.needs_claim()
            && let Ok(Ok(owners)) = timeout(self.store_patience(), store.owners()).await
        {
            claims.extend(claims_of(self.store_name(), owners));
        }
        Ok(claims)
    }

    /// A store in which there have been programs, whether or not it still says whose. This waits for
    /// the checkpoint store to answer, and adds what it says to `claims`.
    async fn find_remains(&self, claims: &mut Vec<Claim>) -> anyhow::Result<Option<String>> {
        if self.needs_claim() {
            // Unlike the node's own handle, this one is not barred.
            let keys = Keys::new(StdRng::from_os_rng());
            let store = self.urls.open_store(self.security, &keys)?;
            let (owners, layers) = loop {
                match tokio::try_join!(store.owners(), store.list("programs/")) {
                    Ok(answers) => break answers,
                    Err(error) => {
                        warn!(%error, "a new cluster waits to see that its store is empty")
                    }
                }
                sleep(STORE_PATIENCE).await;
            };
            claims.extend(claims_of(self.store_name(), owners));
            if !layers.is_empty() {
                return Ok(Some(self.store_name()));
            }
        }
        let files = directory(&self.urls.journal).into_iter().flat_map(fs::read_dir).flatten();
        let has_ledgers = files.flatten().any(|file| file.path().join("entries").exists());
        Ok(has_ledgers.then(|| format!("--journal {}", self.urls.journal)))
    }

    fn store_name(&self) -> String {
        format!("--store {}", self.urls.store)
    }
}

fn directory(url: &str) -> Option<&Path> {
    url.strip_prefix("file://").map(Path::new)
}

fn claims_of(place: String, clusters: Vec<ClusterId>) -> Vec<Claim> {
    clusters.into_iter().map(|cluster| Claim { place: place.clone(), cluster }).collect()
}
