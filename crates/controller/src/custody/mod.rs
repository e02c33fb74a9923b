//! Whether this cluster may delete and overwrite what is in its stores.
//!
//! A cluster that is started from a copy of the metadata has the original's id, keys and program ids. If
//! it has the same checkpoint store, then whatever it no longer needs, the original may. So a leader
//! keeps raising a [`Generation`], and has custody only while the store has none that is not its own:
//!
//! ```text
//!   list ─▶ note N in the metadata ─▶ put N ─▶ list again ─▶ confirm N in the metadata
//! ```
//!
//! Each writes before it looks, so of two clusters that try for one number, at most one confirms it.
//! One that is in doubt raises nothing, and so takes nothing from the other. No wait ever ends a doubt,
//! since an original that is paused looks like one that is gone: only an operator does, by [`claim`].
//!
//! Custody gates neither leading nor a failover. New layers are safe to write, since their names carry a tag.

mod anchors;
mod bookies;
mod original;
mod record;
mod unmarked;
mod watch;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Generation, Sighting};
use driftwood_metadata::{Expect, Metadata, Op};
use driftwood_protocol::Tag;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};

pub use self::anchors::disown_anchors;
pub use self::bookies::{Bookie, await_bookies};
use self::record::Record;
pub use self::watch::{SecondCluster, Step, Watch};
use crate::Stores;
use crate::leader_term::Failure;
use crate::metadata_writer::{CALL_TIMEOUT, within};
use crate::records::{decode, encode};

const KEY: &str = "store/generation";
/// A copy of the metadata that is older than this is behind its store.
pub const GENERATION_EVERY: Duration = Duration::from_secs(3);
/// A controller that starts while a store is down does not wait for it.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(3);
/// A controller that starts in doubt looks for signs of the original before it may lead: for as long as
/// that takes between two generations, and so many times more.
const EXTRA_LOOKS: u64 = 6;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While old ones cannot be deleted, no more than this pile up.
const GENERATIONS_MAX: usize = 100;

/// Knows which directories hold the metadata, and which journal and store nodes use it.
pub trait MetadataDisks: Send + Sync + 'static {
    /// For most of them, something that a copy of that directory would not have. It is `None` if too
    /// few have answered, and empty if they cannot tell.
    ///
    /// An id has parts, with `/` between them: the directory's own, and then those of its volume and its machine. A
    /// part that is empty or left out is unknown, as all but the first were before level 5.
    fn ids(&self) -> BoxFuture<'_, Option<Vec<String>>>;

    /// Whether they hold the checkpoint store's index too, so that a copy of them has a store of its own.
    fn hold_the_store(&self) -> bool {
        false
    }

    /// Where their nodes listen, if they have any.
    fn addresses(&self) -> &[String] {
        &[]
    }

    /// The ids of whichever metadata nodes answer at `addresses`, which need not be ours.
    fn ids_at<'a>(&'a self, _addresses: &'a [String]) -> BoxFuture<'a, Vec<String>> {
        std::future::ready(Vec::new()).boxed()
    }

    /// Whether the journal or the checkpoint store is on nodes of its own.
    fn has_bookies(&self) -> bool {
        false
    }

    /// Every such node that has been started, and not retired.
    fn bookies(&self) -> BoxFuture<'_, Result<Vec<Bookie>, Failure>> {
        std::future::ready(Ok(Vec::new())).boxed()
    }

    /// Whether a store node has known a later state of the metadata than they hold.
    fn have_gone_back(&self) -> BoxFuture<'_, Result<bool, Failure>> {
        std::future::ready(Ok(false)).boxed()
    }

    /// Gives that state up, and lets store nodes delete what only it named.
    fn accept_going_back(&self) -> BoxFuture<'_, Result<(), Failure>> {
        std::future::ready(Ok(())).boxed()
    }

    /// Lets journal nodes delete what the metadata has long failed to name, and notes which nodes are away.
    fn vouch(&self) -> BoxFuture<'_, Result<(), Failure>> {
        std::future::ready(Ok(())).boxed()
    }
}

/// What a leader has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Custody {
    Held {
        /// Generations with lower numbers can go.
        needed_from: u64,
        /// Whether the store lacked the last that it was given, and so perhaps much else.
        was_store_behind: bool,
    },
    InDoubt(Doubt),
}

/// Why another cluster may be using the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// The store has what this metadata never wrote: that generation, or else programs' layers.
    Behind(Option<Generation>),
    /// The store is the very one that was last written to, but the metadata is on other disks.
    Copied,
    /// The metadata is on other disks, and a node still serves one of the old ones.
    OriginalRuns,
}

/// What came of a raise that got as far as a look at both sides.
#[derive(Debug)]
pub struct Raise {
    pub custody: Custody,
    /// Why the generation could not be raised, though there was no doubt.
    pub failure: Option<String>,
}

/// Raises the generation, unless there is a doubt. `tag` was drawn by this leader.
pub async fn raise(stores: &Stores, tag: Tag) -> Result<Raise, Failure> {
    follow_disks(stores).await?;
    let look = Look::take(stores).await?;
    let custody = judge(stores, &look).await?;
    let is_piling_up = look.sightings.len() >= GENERATIONS_MAX
        && look.record.confirmed().is_some_and(|it| it.tag == tag);
    let rival = match custody {
        Custody::Held { .. } if !is_piling_up => put_next(stores, look, tag).await,
        _ => Ok(None),
    };
    // A store that is full takes no generation, and only deleting can make room in it.
    let custody = match rival {
        Ok(Some(rival)) => Custody::InDoubt(Doubt::Behind(Some(rival))),
        _ => custody,
    };
    stores.store.set_custody(matches!(custody, Custody::Held { .. }));
    Ok(Raise { custody, failure: rival.err().map(|why| why.to_string()) })
}

/// Metadata nodes get new disks one at a time, and may do so between two raises or while the store is out.
async fn follow_disks(stores: &Stores) -> Result<(), Failure> {
    let disks = disk_ids(stores.metadata_disks.as_ref()).await?;
    note_disks(&*stores.metadata, disks).await
}

/// Notes that `disks` serve the metadata together. If one is the cluster's own, then all are.
///
/// A metadata node calls this as it joins the others, since no controller may be running.
pub async fn note_disks(metadata: &dyn Metadata, disks: Vec<String>) -> Result<(), Failure> {
    let (mut record, expect) = load(metadata).await?;
    if record.follow(disks) {
        save(metadata, &record, expect).await?;
    }
    Ok(())
}

/// A controller that is given one metadata node of several may see a disk that the leader does not. If a
/// leader with custody writes to what that disk holds, it is one of the cluster's own.
pub async fn keep_own_disk_noted(stores: &Stores) -> Infallible {
    if stores.metadata_disks.as_ref().is_none_or(|it| it.addresses().len() != 1) {
        return std::future::pending().await;
    }
    let mut last = None;
    loop {
        let note = async {
            let disks = disk_ids(stores.metadata_disks.as_ref()).await?;
            let (mut record, expect) = load(&*stores.metadata).await?;
            let before = last.replace((disks.clone(), record.highest()));
            let is_led =
                before.is_some_and(|(on, number)| on == disks && number < record.highest());
            if is_led && record.is_elsewhere(&disks) {
                record.add_disks(disks);
                save(&*stores.metadata, &record, expect).await?;
            }
            Ok::<_, Failure>(())
        };
        if let Err(error) = note.await {
            tracing::debug!(%error, "cannot note this controller's metadata node for now");
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn judge(stores: &Stores, look: &Look) -> Result<Custody, Failure> {
    let Look { doubt, sightings, record, expect, .. } = look;
    if let Some(doubt) = doubt {
        return Ok(Custody::InDoubt(*doubt));
    }
    if record.is_new() && unmarked::is_behind(stores).await? {
        // It would no longer show once this cluster had started as many programs.
        save(&*stores.metadata, &Record::behind(), *expect).await?;
        return Ok(Custody::InDoubt(Doubt::Behind(None)));
    }
    Ok(Custody::Held {
        needed_from: record.floor(),
        was_store_behind: record.is_ahead_of(sightings),
    })
}

/// Notes, puts and confirms a generation, or returns the rival that has turned up meanwhile.
async fn put_next(stores: &Stores, look: Look, tag: Tag) -> Result<Option<Generation>, Failure> {
    let Look { disks, mut record, expect, .. } = look;
    let next = record.note(tag);
    let expect = save(&*stores.metadata, &record, expect).await?;
    stores.store.put_generation(next).await?;
    let sightings = stores.store.generations().await?;
    if let Some(rival) = record.rival(&sightings) {
        // This fails if another leader of ours has noted that generation since the record was read.
        return save(&*stores.metadata, &record, expect).await.map(|_| Some(rival));
    }
    let ours = sightings.into_iter().find(|it| it.generation == next);
    let ours = ours.ok_or_else(|| format!("the store does not list `{next}`"))?;
    let addresses = stores.metadata_disks.as_ref().map(|it| it.addresses().to_vec());
    record.confirm(ours, disks, addresses.unwrap_or_default());
    save(&*stores.metadata, &record, expect).await?;
    if let Some(nodes) = &stores.metadata_disks {
        nodes.vouch().await?;
    }
    Ok(None)
}

/// Notes and puts a generation with no look at the store, which takes one request where a raise takes six.
/// It does nothing unless the last that was confirmed has this leader's `tag`.
pub async fn mark(stores: &Stores, tag: Tag) -> Result<(), Failure> {
    let (mut record, expect) = load(&*stores.metadata).await?;
    if let Some(next) = record.note_mark(tag) {
        save(&*stores.metadata, &record, expect).await?;
        stores.store.mark_generation(next).await?;
    }
    follow_disks(stores).await
}

/// Takes an operator's word that no other cluster uses the store. The leader's next raise then succeeds.
pub async fn claim(stores: &Stores) -> Result<(), Failure> {
    // The record that this replaces is how a node tells the store from an old copy under its mount point.
    if let Some(why) = stores.store.why_barred() {
        return Err(why.into());
    }
    let newest = stores.store.generations().await?.last().map(|it| it.generation);
    // It also replaces a record that cannot be read.
    let found = within(CALL_TIMEOUT, stores.metadata.get(KEY)).await?;
    let old = found.as_ref().and_then(|it| decode::<Record>(&it.value).ok()).unwrap_or_default();
    save(&*stores.metadata, &old.claiming(newest), found.map(|it| it.version).into()).await?;
    let Some(nodes) = &stores.metadata_disks else { return Ok(()) };
    nodes.accept_going_back().await
}

/// Keeps a controller that has just started from leading a copy of a living cluster, whose programs would
/// repeat the original's effects. It waits only if there is a doubt, and returns whether there is.
pub async fn look_for_original(stores: &Stores) -> Result<bool, SecondCluster> {
    let mut watch = Watch::default();
    for looks in 0..=GENERATION_EVERY.as_secs() / LOOK_EVERY.as_secs() + EXTRA_LOOKS {
        match Look::take_promptly(stores).await.map(|look| look.doubt) {
            Ok(Some(doubt)) => watch.handle_custody(Custody::InDoubt(doubt))?,
            Err(_) if looks > 0 => {}
            Err(_) => {
                return match original::doubt_without_store(stores).await {
                    Some((Doubt::OriginalRuns, _)) => Err(SecondCluster),
                    doubt => Ok(doubt.is_some()),
                };
            }
            Ok(None) => return Ok(false),
        }
        if looks == 0 {
            tracing::warn!("this metadata may be a copy: watching the store for another cluster");
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(true)
}

/// The last generation that the cluster knows to be in its store. It waits out any outage.
pub async fn confirmed_generation(metadata: &dyn Metadata) -> Option<Generation> {
    let found = crate::metadata_writer::retry(CALL_TIMEOUT, || metadata.get(KEY)).await?;
    decode::<Record>(&found.value).ok()?.confirmed()
}

/// Both sides, as they were a moment ago.
struct Look {
    doubt: Option<Doubt>,
    sightings: Vec<Sighting>,
    disks: Vec<String>,
    record: Record,
    expect: Expect,
}

impl Look {
    async fn take_promptly(stores: &Stores) -> Result<Self, Failure> {
        timeout(FIRST_LOOK_TIMEOUT, Self::take(stores)).await?
    }

    /// The record is read last, so it has noted every generation of ours that was listed.
    async fn take(stores: &Stores) -> Result<Self, Failure> {
        let disks = disk_ids(stores.metadata_disks.as_ref()).await?;
        let sightings = stores.store.generations().await?;
        let (record, expect) = load(&*stores.metadata).await?;
        let has_own_store = stores.metadata_disks.as_ref().is_some_and(|it| it.hold_the_store());
        let has_gone_back = match &stores.metadata_disks {
            Some(nodes) => nodes.have_gone_back().await?,
            None => false,
        };
        let doubt = match original::runs(stores, &record, &disks).await {
            true => Some(Doubt::OriginalRuns),
            false if has_gone_back => Some(Doubt::Behind(record.rival(&sightings))),
            false => record.doubt(&sightings, if has_own_store { &[] } else { &disks }),
        };
        Ok(Self { doubt, sightings, disks, record, expect })
    }
}

async fn disk_ids(disks: Option<&Arc<dyn MetadataDisks>>) -> Result<Vec<String>, Failure> {
    let Some(disks) = disks else { return Ok(Vec::new()) };
    Ok(disks.ids().await.ok_or("too few of the metadata store's nodes answer")?)
}

async fn load(metadata: &dyn Metadata) -> Result<(Record, Expect), Failure> {
    let found = within(CALL_TIMEOUT, metadata.get(KEY)).await?;
    let record = found.as_ref().map(|it| decode(&it.value)).transpose().map_err(|why| {
        format!(
            "cannot read `{KEY}` in the metadata store ({why}); `driftwood claim-store` replaces it"
        )
    })?;
    Ok((record.unwrap_or_default(), found.map(|it| it.version).into()))
}

async fn save(metadata: &dyn Metadata, record: &Record, expect: Expect) -> Result<Expect, Failure> {
    let put = Op::Put { key: KEY.into(), value: encode(record), expect };
    Ok(within(CALL_TIMEOUT, metadata.commit(vec![put])).await?.first().copied().into())
}

#[cfg(test)]
mod tests;
