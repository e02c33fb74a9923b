//! A program's alarms. Only records change them, so no replay depends on how a date or a cron
//! pattern is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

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

    /// Takes out the firings that have happened. `next_time` says when a cron pattern is due after a date.
    pub(super) fn skip_fired(
        &mut self,
        firings: &Firings,
        next_time: impl Fn(&str, u64) -> Option<u64>,
    ) {
        for (id, alarm) in self.all.clone() {
            let fired_ms = firings.fired_until_ms(hash_of_alarm(&id));
            match alarm.cron.as_ref().and_then(|cron| next_time(cron, fired_ms)) {
                _ if alarm.due_ms > fired_ms => {}
                Some(due_ms) => self.set(&id, Alarm { due_ms, ..alarm }),
                None => self.remove(&id),
            }
        }
    }

    fn indexed(mut self) -> Result<Self, Malformed> {
        std::mem::take(&mut self.all).into_iter().for_each(|(id, alarm)| self.set(&id, alarm));
        Ok(self)
    }
}

impl Host {
    /// The earliest alarm, unless the guest has no room for another's request.
    pub fn next_alarm(&self) -> Option<(&String, &Alarm)> {
        let (_, id) = self.alarms.by_time.first().filter(|_| self.net.streams.takes_alarm())?;
        self.alarms.all.get_key_value(id)
    }
}

convert!(struct Alarm as stored::Alarm { due_ms, path, cron });
convert!(struct Alarms as stored::Alarms { all } without { by_time, bytes } then Self::indexed);
convert!(struct Firings as stored::Firings { last, forgotten_ms });
