//! Which standby is to hear of which chunks, and what each has yet to be sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::forwarding::{Item, Run};
use driftwood_protocol::{Boot, Position};

use crate::log::batch::Chunk;

/// A standby that is further behind is sent none of it, and begins afresh.
pub const PENDING_BYTES_MAX: usize = 2 << 20;
/// A standby for which there is nothing is told so after this many entries: one read of the journal.
const SILENT_ENTRIES_MAX: u64 = 128;

#[derive(Default)]
pub struct Routes {
    incarnations: BTreeMap<Incarnation, Watched>,
    standbys: BTreeMap<Arc<str>, Standby>,
    durable: Position,
    written_at: Duration,
}

struct Watched {
    /// It has no durable chunk here or later.
    quiet_from: Position,
    standbys: Vec<Arc<str>>,
}

#[derive(Default)]
struct Standby {
    incarnations: BTreeSet<Incarnation>,
    /// Nothing, if the next run has to be a fresh one.
    pending: Option<Vec<Item>>,
    pending_bytes: usize,
    told_up_to: Position,
}

impl Standby {
    fn push(&mut self, records_bytes: usize, item: impl FnOnce() -> Item) {
        let Some(pending) = &mut self.pending else { return };
        pending.push(item());
        self.pending_bytes += size_of::<Item>() + records_bytes;
        self.pending.take_if(|_| self.pending_bytes > PENDING_BYTES_MAX);
    }
}

impl Routes {
    pub fn add(&mut self, incarnation: Incarnation) {
        self.incarnations
            .insert(incarnation, Watched { quiet_from: self.durable, standbys: Vec::new() });
    }

    pub fn remove(&mut self, incarnation: Incarnation) {
        self.set_standbys(incarnation, &[]);
        self.incarnations.remove(&incarnation);
    }

    pub fn set_standbys(&mut self, incarnation: Incarnation, addresses: &[&str]) {
        let Some(watched) = self.incarnations.get_mut(&incarnation) else { return };
        for old in watched.standbys.extract_if(.., |it| !addresses.contains(&&**it)) {
            let standby = self.standbys.get_mut(&old).expect("it has an incarnation");
            standby.incarnations.remove(&incarnation);
            standby.push(0, || Item::End(incarnation));
            if standby.incarnations.is_empty() {
                self.standbys.remove(&old);
            }
        }
        for &address in addresses {
            let standby = self.standbys.entry(address.into()).or_default();
            if standby.incarnations.insert(incarnation) {
                watched.standbys.push(address.into());
                standby.push(0, || Item::Begin(incarnation, watched.quiet_from));
            }
        }
    }

    pub fn handle_durable(&mut self, entry: Position, written_at: Duration, chunks: Vec<Chunk>) {
        assert_eq!(entry, self.durable, "an entry was left out");
        (self.durable, self.written_at) = (entry.next(), written_at);
        for Chunk { incarnation, sequence, records } in chunks {
            let Some(watched) = self.incarnations.get_mut(&incarnation) else { continue };
            watched.quiet_from = entry.next();
            for address in &watched.standbys {
                let standby = self.standbys.get_mut(address).expect("it has an incarnation");
                // A slice would keep the whole entry.
                let copy =
                    || Item::Chunk(incarnation, entry, sequence, Bytes::copy_from_slice(&records));
                standby.push(records.len(), copy);
            }
        }
    }

    /// Their addresses, in order.
    pub fn standbys(&self) -> Vec<Arc<str>> {
        self.standbys.keys().cloned().collect()
    }

    /// What to send next on a connection, which `is_new` if nothing has been sent on it.
    pub fn poll_run(&mut self, log: Boot, address: &str, is_new: bool) -> Option<Run> {
        let standby = self.standbys.get_mut(address)?;
        standby.pending.take_if(|_| is_new);
        let has_no_news = standby.pending.as_ref().is_some_and(Vec::is_empty);
        if has_no_news && self.durable.0 - standby.told_up_to.0 < SILENT_ENTRIES_MAX {
            return None;
        }
        (standby.told_up_to, standby.pending_bytes) = (self.durable, 0);
        let pending = standby.pending.replace(Vec::new());
        let begin = |it: &Incarnation| Item::Begin(*it, self.incarnations[it].quiet_from);
        Some(Run {
            log,
            is_fresh: pending.is_none(),
            items: pending.unwrap_or_else(|| standby.incarnations.iter().map(begin).collect()),
            end: self.durable,
            written_at: self.written_at,
        })
    }
}
