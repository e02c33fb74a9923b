//! Whether a node's checkpoint store is its cluster's, and the same copy of it that the leader uses.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{self as checkpoint, Generation, Store};
use driftwood_controller::{StorePace, confirmed_generation};
use driftwood_metadata::Metadata;
use driftwood_protocol::{ClusterId, Tag};
use tokio::time::sleep;
use tracing::warn;

const ASK_STORE_EVERY: Duration = Duration::from_millis(200);
const ASK_METADATA_EVERY: Duration = Duration::from_secs(2);

/// Lets a node use the checkpoint store once that says that it is this cluster's, and no other's.
pub(super) struct Ownership {
    pub store: Store,
    pub cluster: ClusterId,
    pub is_controller: bool,
    /// Whether the store at this URL has ever been the cluster's.
    pub is_known: bool,
    /// Whether this node has found it to be.
    pub is_found: bool,
    /// Where its disk was mounted before this node started, and what it had got to.
    pub last_mount: Option<PathBuf>,
    pub last_generation: Option<Generation>,
    /// One that a leader has put in its own store since this executor started.
    pub leaders_generation: Option<Generation>,
    pub metadata: Arc<dyn Metadata>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Doubt {
    #[error(transparent)]
    Silent(#[from] checkpoint::Error),
    #[error("cluster {0} has not claimed it")]
    Unclaimed(ClusterId),
    #[error(
        "it is empty or an old copy, and no disk is mounted at {}: mount one; to do without, create the \
         empty file `{lacked}` in the store",
        mount_point.display()
    )]
    Unmounted { lacked: String, mount_point: PathBuf },
    #[error("it belongs to cluster {theirs}, and not to {ours}")]
    Foreign { ours: ClusterId, theirs: ClusterId },
    #[error(
        "it is not the one that the leading controller writes to: give every node the same --store"
    )]
    OtherCopy,
}

impl Ownership {
    pub async fn watch(mut self) {
        let mut last_doubt = None;
        loop {
            let doubt = self.check().await.err();
            if let Some(why) = doubt.as_ref().filter(|_| doubt != last_doubt) {
                warn!("cannot tell that the checkpoint store is ours: {why}");
            }
            match (&doubt, self.is_controller) {
                (None, false) => {
                    let checked = self.leaders_generation.map(|it| it.tag);
                    self.leaders_generation = Some(self.next_leaders_generation(checked).await);
                }
                (Some(Doubt::OtherCopy), _) => sleep(ASK_METADATA_EVERY).await,
                // A store that loses all its objects loses its claim too.
                (None, true) => sleep(StorePace::of(&self.store).claim_every).await,
                (Some(_), _) => sleep(ASK_STORE_EVERY).await,
            }
            last_doubt = doubt;
        }
    }

    /// Only a new leader can have another store, so one look for each is enough.
    async fn next_leaders_generation(&self, checked: Option<Tag>) -> Generation {
        let before = confirmed_generation(&*self.metadata).await;
        let is_new = |it: &Generation| checked.map_or(Some(*it) != before, |tag| it.tag != tag);
        loop {
            sleep(ASK_METADATA_EVERY).await;
            if let Some(new) = confirmed_generation(&*self.metadata).await.filter(is_new) {
                return new;
            }
        }
    }

    async fn find_other_copy(&self, pinned: &Store) -> Result<Option<Doubt>, Doubt> {
        let Some(leaders) = self.leaders_generation else { return Ok(None) };
        Ok((!has_reached(pinned, leaders).await?).then_some(Doubt::OtherCopy))
    }

    /// An outage changes nothing: what the store last said stands.
    pub async fn check(&mut self) -> Result<(), Doubt> {
        let (store, ours) = (&self.store, self.cluster);
        let mut pinned = store.pin().await?;
        let mut owners = pinned.owners().await?;
        let unmounted = self.find_unmounted(&pinned, &owners).await?;
        // An executor must not report checkpoints in a store that no controller looks at.
        if owners.is_empty() && self.is_controller && self.is_known && unmounted.is_none() {
            store.claim(ours).await?;
            pinned = store.pin().await?;
            owners = pinned.owners().await?;
        }
        let doubt = match owners.iter().find(|owner| **owner != ours) {
            Some(&theirs) => Some(Doubt::Foreign { ours, theirs }),
            None => unmounted.or(owners.is_empty().then_some(Doubt::Unclaimed(ours))),
        };
        let doubt = doubt.or(self.find_other_copy(&pinned).await?);
        if doubt.is_none() && !self.is_found {
            pinned.require_mount().await?;
            (self.is_known, self.is_found, self.last_mount) = (true, true, None);
        }
        store.bar(doubt.as_ref().map(ToString::to_string));
        doubt.map_or(Ok(()), Err)
    }

    /// Whether this node has yet to see a disk where the store's used to be mounted, and what lies there
    /// lacks something that was on that disk. A store that has been moved off its disk lacks nothing.
    async fn find_unmounted(
        &self,
        pinned: &Store,
        owners: &[ClusterId],
    ) -> Result<Option<Doubt>, Doubt> {
        let Some(last) = &self.last_mount else { return Ok(None) };
        pinned.require_mount().await?;
        if pinned.mount_point().is_some_and(|now| now == *last || !last.starts_with(now)) {
            return Ok(None);
        }
        let lacked = match self.last_generation {
            Some(ours) => (!has_reached(pinned, ours).await?).then(|| ours.to_string()),
            None => owners.is_empty().then(|| format!("cluster/{}", self.cluster)),
        };
        Ok(lacked.map(|lacked| Doubt::Unmounted { lacked, mount_point: last.clone() }))
    }
}

async fn has_reached(store: &Store, generation: Generation) -> Result<bool, Doubt> {
    Ok(store.generations().await?.iter().any(|it| it.generation.number >= generation.number))
}

#[cfg(test)]
mod tests {
    use driftwood_checkpoint::object_store::memory::InMemory;
    use driftwood_encryption::Keys;
    use driftwood_metadata::{Memory, Op};
    use rand::SeedableRng;
    use serde_json::json;

    use super::*;

    /// Does what a leader does, until `is_done`.
    async fn lead(metadata: &Memory, store: &Store, tag: u64, is_done: impl Fn() -> bool) {
        for number in tag * 1000..(tag + 1) * 1000 {
            let generation = Generation { number, tag: Tag(tag) };
            store.mark_generation(generation).await.unwrap();
            let record = json!({
                "floor": number, "confirmed": { "generation": generation, "stamp": "" },
                "disks": [], "addresses": [], "noted": [], "is_behind": false,
            });
            let key = "store/generation".to_owned();
            let expect = metadata.get(&key).await.unwrap().map(|it| it.version).into();
            let put = Op::Put { key, value: format!("v2 {record}").into(), expect };
            metadata.commit(vec![put]).await.unwrap();
            if is_done() {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("the executor has not noticed leader {tag}");
    }

    #[tokio::test]
    async fn an_executor_uses_its_store_only_while_the_leader_writes_to_the_same_copy() {
        let (cluster, metadata) = (ClusterId(7), Arc::new(Memory::new()));
        let keys = Keys::new(rand::rngs::StdRng::seed_from_u64(0));
        let bucket = Arc::new(InMemory::new());
        let [store, same, copy] =
            [bucket.clone(), bucket, Arc::default()].map(|it| Store::new(it, keys.clone()));
        store.claim(cluster).await.unwrap();
        let ownership = Ownership {
            store: store.clone(),
            cluster,
            is_controller: false,
            is_known: true,
            is_found: false,
            last_mount: None,
            last_generation: None,
            leaders_generation: None,
            metadata: metadata.clone(),
        };
        tokio::spawn(ownership.watch());
        lead(&metadata, &copy, 1, || store.mismatch() == Some(Doubt::OtherCopy.to_string())).await;
        lead(&metadata, &same, 2, || store.why_barred().is_none()).await;
    }
}
