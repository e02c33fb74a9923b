//! A program's alarms. Only records change them, so no replay depends on how a date or a cron
//! pattern is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::alarms::{Unfired, Watch, Watched};
use driftwood_protocol::rewind::Firings;
use xxhash_rust::xxh3::xxh3_64;

use super::Host;
use crate::format::{Convert, Malformed, convert, decode_whole, stored};

#[derive(Clone)]
pub(crate) struct Alarm {
    /// Milliseconds since 1970.
    pub due_ms: u64,
    pub path: String,
    /// When it is due again after that.
    pub cron: Option<String>,
}

impl Alarm {
    /// What it counts for against the limit on all of a program's alarms.
    pub fn bytes(&self, id: &str) -> usize {
        32 + id.len() + self.path.len() + self.cron.as_ref().map_or(0, String::len)
    }
}

/// An id is the program's own words, which do not belong in the metadata store.
pub(crate) fn hash_of_alarm(id: &str) -> u64 {
    xxh3_64(id.as_bytes())
}

/// What a [`Record::Fired`](crate::record::Record::Fired) says.
pub(crate) fn decode_firings(bytes: &[u8]) -> Result<Firings, Malformed> {
    Convert::load(decode_whole::<stored::Firings>(bytes)?)
}

/// What a [`Record::Watched`](crate::record::Record::Watched) says.
pub(crate) fn decode_watched(bytes: &[u8]) -> Result<Watched, Malformed> {
    Convert::load(decode_whole::<stored::Watched>(bytes)?)
}

#[derive(Default)]
pub(crate) struct Alarms {
    all: BTreeMap<String, Alarm>,
    by_time: BTreeSet<(u64, String)>,
    bytes: usize,
}

impl Alarms {
    pub fn get(&self, id: &str) -> Option<&Alarm> {
        self.all.get(id)
    }

    /// In the order of their ids. No id is empty.
    pub fn after(&self, id: &str) -> impl Iterator<Item = (&String, &Alarm)> {
        self.all.range::<str, _>((Excluded(id), Unbounded))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The hash of each one's id and when it is due, earliest first.
    pub fn pending(&self) -> impl Iterator<Item = (u64, u64)> {
        self.by_time.iter().map(|(due_ms, id)| (hash_of_alarm(id), *due_ms))
    }

    pub(super) fn set(&mut self, id: &str, alarm: Alarm) {
        self.remove(id);
        self.bytes += alarm.bytes(id);
        self.by_time.insert((alarm.due_ms, id.to_owned()));
        self.all.insert(id.to_owned(), alarm);
    }

    pub(super) fn remove(&mut self, id: &str) {
        if let Some((id, alarm)) = self.all.remove_entry(id) {
            self.bytes -= alarm.bytes(&id);
            self.by_time.remove(&(alarm.due_ms, id));
        }
    }

    /// Takes out the firings that have happened, and returns those. `next_time` says when a cron pattern is due
    /// after a date.
    pub(super) fn skip_fired(
        &mut self,
        firings: &Firings,
        unfired: &Unfired,
        next_time: impl Fn(&str, u64) -> Option<u64>,
    ) -> Vec<(u64, u64)> {
        let (last, mut skipped) = (firings.by_alarm(), Vec::new());
        for (place, (due_ms, id)) in self.by_time.clone().into_iter().enumerate() {
            let hash = hash_of_alarm(&id);
            let fired_ms = last.get(&hash).copied().unwrap_or(0).max(firings.forgotten_ms);
            if due_ms > fired_ms || unfired.has(place) {
                continue;
            }
            let alarm = self.all[&id].clone();
            match alarm.cron.as_ref().and_then(|cron| next_time(cron, fired_ms)) {
                Some(due_ms) => self.set(&id, Alarm { due_ms, ..alarm }),
                None => self.remove(&id),
            }
            skipped.push((hash, fired_ms));
        }
        skipped
    }

    fn indexed(mut self) -> Result<Self, Malformed> {
        std::mem::take(&mut self.all).into_iter().for_each(|(id, alarm)| self.set(&id, alarm));
        Ok(self)
    }
}

impl Host {
    pub(super) fn handle_firings(&mut self, firings: &Firings) {
        self.firings.extend(firings);
        self.watched.handle_firings(&firings.last);
    }

    /// The earliest alarm, unless the guest has no room for another's request.
    pub fn next_alarm(&self) -> Option<(&String, &Alarm)> {
        let (_, id) = self.alarms.by_time.first().filter(|_| self.net.streams.takes_alarm())?;
        self.alarms.all.get_key_value(id)
    }
}

convert!(struct Alarm as stored::Alarm { due_ms, path, cron });
convert!(struct Alarms as stored::Alarms { all } without { by_time, bytes } then Self::indexed);
convert!(struct Watch as stored::Watch { fired_ms, forgotten_ms, until_ms });

impl Convert<stored::Watched> for Watched {
    fn store(&self) -> stored::Watched {
        self.0.store()
    }

    fn load(stored: stored::Watched) -> Result<Self, Malformed> {
        Convert::load(stored).map(Self)
    }
}

convert!(struct Firings as stored::Firings { last, forgotten_ms });
