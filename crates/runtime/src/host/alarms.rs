//! A program's alarms. Only records change them, so no replay depends on how a date or a cron
//! pattern is read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::alarms::{Unfired, Watch, Watched};
use driftwood_protocol::rewind::Firings;
use xxhash_rust::xxh3::xxh3_64;

use super::Host;
use crate::format::{Convert, Malformed, convert, decode_whole, stored};

/// While so many alarms have open requests, others fire one at a time. A crowd that is due at one instant thus leaves
/// room for users and for its own effects, and handlers that wait for ever hold nothing up for long.
const CROWD: usize = 64;
const PACE_IN_CROWD_MS: u64 = 1_000;
/// The most open requests of one alarm, so that a schedule whose handlers wait leaves room for the others.
const CALLS_OF_ONE_MAX: usize = 64;
/// The most of all alarms. Each takes one of the guest's descriptors, and perhaps one of Python's 256 threads.
const CALLS_MAX: usize = 192;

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

    /// The earliest alarm for whose request the guest has room, and the date from which it may fire.
    pub fn next_alarm(&self) -> Option<(&String, u64)> {
        if self.alarms.all.is_empty() || !self.net.streams.takes_alarm() {
            return None;
        }
        let calls = self.open_calls();
        let (due_ms, id) = (self.alarms.by_time.iter().take_while(|_| calls.count < CALLS_MAX))
            .find(|(_, id)| calls.of(id) < CALLS_OF_ONE_MAX)?;
        let last_firing = self.firings.last.last().filter(|_| calls.alarms >= CROWD);
        let room_at_ms = last_firing.map_or(0, |(_, at_ms)| at_ms.saturating_add(PACE_IN_CROWD_MS));
        Some((id, room_at_ms.max(*due_ms)))
    }

    /// What the guest's log should say of a limit that the firing of `id` has just reached.
    pub fn alarm_limit_reached_by(&self, id: &str) -> Option<String> {
        let calls = self.open_calls();
        let (count, whose, what) = if calls.count >= CALLS_MAX {
            (CALLS_MAX, "alarms".into(), "no alarm fires")
        } else if calls.of(id) >= CALLS_OF_ONE_MAX {
            (CALLS_OF_ONE_MAX, format!("alarm `{id}`"), "it does not fire")
        } else {
            return None;
        };
        Some(format!("{count} requests of {whose} are unanswered, and {what} until one ends"))
    }

    /// Whether an alarm's handler is at work, or alarms are pending that have no date to fire at.
    pub fn is_busy_with_alarms(&self) -> bool {
        self.net.streams.owes_answer_to_alarm()
            || !self.alarms.all.is_empty() && self.next_alarm().is_none()
    }

    fn open_calls(&self) -> OpenCalls {
        let mut calls = OpenCalls::default();
        for alarm in self.net.streams.alarm_calls() {
            let own =
                alarm.map(|it| calls.by_alarm.entry(it).and_modify(|it| *it += 1).or_insert(1));
            calls.alarms += usize::from(own.is_none_or(|it| *it == 1));
            calls.count += 1;
        }
        calls
    }
}

/// The requests of alarms that the guest has not closed.
#[derive(Default)]
struct OpenCalls {
    count: usize,
    /// Of how many alarms they are.
    alarms: usize,
    by_alarm: BTreeMap<u64, usize>,
}

impl OpenCalls {
    fn of(&self, id: &str) -> usize {
        self.by_alarm.get(&hash_of_alarm(id)).copied().unwrap_or(0)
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
