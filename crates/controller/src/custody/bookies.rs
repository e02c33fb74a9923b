//! Keeps a copy of the metadata away from the journal and store nodes that it names, unless they use it.
//!
//! It has the original's addresses for them, and a leader would seal the original's logs there, with or
//! without custody. A bookie registers with one set of metadata nodes only, which shows whose it is.

use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::timeouts::BOOKIE_SESSION;
use tokio::time::{Instant, sleep};

use super::record::Record;
use super::{KEY, LOOK_EVERY, MetadataDisks, SecondCluster, original};
use crate::Stores;
use crate::metadata_writer::{CALL_TIMEOUT, retry};
use crate::records::{Key, decode};

/// A registration that was copied with the metadata has gone by then, unless an election intervenes.
const COPIES_EXPIRE_WITHIN: Duration = BOOKIE_SESSION.saturating_mul(2);

/// A journal or store node that the metadata names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookie {
    /// Where it listens.
    pub address: String,
    /// The metadata nodes' epoch in which it registered, if it is registered. A copy begins a new epoch.
    pub registered_in: Option<i64>,
    /// Their epoch now.
    pub seen_in: i64,
}

/// How many of the bookies must have joined.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Needed {
    All,
    /// For metadata that may only be reached by another way. No program runs without a bookie anyway.
    One,
}

/// Returns at once if the metadata is where its last leader left it, and otherwise once its bookies use it.
pub async fn await_bookies(stores: &Stores) -> Result<(), SecondCluster> {
    let Some(nodes) = stores.metadata_disks.as_deref().filter(|it| it.has_bookies()) else {
        return Ok(());
    };
    let (mut roll, mut first_highest, mut reported) = (RollCall::default(), None, Vec::new());
    loop {
        let found = retry(CALL_TIMEOUT, || stores.metadata.get(KEY)).await;
        let record: Record = found.and_then(|it| decode(&it.value).ok()).unwrap_or_default();
        // Only a leader with custody of this very metadata notes a generation.
        if record.highest() > *first_highest.get_or_insert(record.highest()) {
            return Ok(());
        }
        let disks = nodes.ids_at(nodes.addresses()).await;
        // Metadata that 0.3.0 wrote does not say where it was.
        let next_id = Key::NextId.path();
        let is_unplaced = record.is_new()
            && retry(CALL_TIMEOUT, || stores.metadata.get(&next_id))
                .await
                .and_then(|it| decode(&it.value).ok())
                > Some(ProgramId(1));
        let needed = needed(nodes, &record, &disks).or(is_unplaced.then_some(Needed::One));
        let Some(needed) = needed else { return Ok(()) };
        if original::runs(stores, &record, &disks).await {
            return Err(SecondCluster);
        }
        if let Ok(bookies) = nodes.bookies().await {
            let absent = roll.absent(Instant::now(), &bookies);
            if absent.is_empty() || needed == Needed::One && absent.len() < bookies.len() {
                return Ok(());
            }
            if absent != reported {
                tracing::warn!(
                    "not leading: this metadata may be a copy, and the journal and store nodes at {} \
                     have not joined it, so they may be the original's. Start nodes at those \
                     addresses with this --metadata. If they and the original are gone for good, \
                     start a controller once with --trust-metadata",
                    absent.join(", ")
                );
                reported = absent;
            }
        } else {
            roll = RollCall::default();
        }
        sleep(LOOK_EVERY).await;
    }
}

fn needed(nodes: &dyn MetadataDisks, record: &Record, disks: &[String]) -> Option<Needed> {
    if original::has_moved(nodes, record, disks) {
        return Some(Needed::All);
    }
    // A snapshot of whole disks has their ids, and shows only by its addresses.
    let is_readdressed = !record.addresses().iter().any(|it| nodes.addresses().contains(it));
    let is_unsure = is_readdressed || !record.was_on_any(disks);
    (is_unsure && !record.addresses().is_empty()).then_some(Needed::One)
}

#[derive(Default)]
struct RollCall {
    /// The metadata nodes' epoch, and when it was first seen.
    epoch: Option<(i64, Instant)>,
}

impl RollCall {
    /// The addresses of those that are not known to use this metadata.
    fn absent(&mut self, now: Instant, bookies: &[Bookie]) -> Vec<String> {
        let Some(epoch) = bookies.iter().map(|it| it.seen_in).max() else { return Vec::new() };
        self.epoch.take_if(|(known, _)| *known != epoch);
        let has_settled = now >= self.epoch.get_or_insert((epoch, now)).1 + COPIES_EXPIRE_WITHIN;
        let is_absent =
            |it: &&Bookie| it.registered_in.is_none_or(|at| at != epoch && !has_settled);
        let mut absent =
            Vec::from_iter(bookies.iter().filter(is_absent).map(|it| it.address.clone()));
        absent.sort_unstable();
        absent
    }
}
