//! The keys that checkpoints and journal entries are encrypted with: adding one, and retiring others.
//!
//! ```text
//!   added ── every executor has it ──▶ current ── a rotation ──▶ old ── nothing uses it ──▶ retired
//! ```
//!
//! Nodes are sent only a ring that is saved, so no key can be used and then lost with its leader.
//! Whether an old key is still used is found by a census of the stores, when an operator asks.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::{Boot, KeyId, KeyProgress, KeyRing};

use super::goals::require;
use super::{Cluster, Leader, Output};
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Unavailable};
use crate::view::{KeyState, KeyView, KeysView, Refusal};

/// The whole ring goes into one record, and to every executor whenever an anchor comes or goes.
const KEYS_MAX: usize = 256;

pub struct Rotation {
    pub ring: KeyRing,
    pub saved: Option<KeyRing>,
    /// While a census runs: the oldest key that anybody was writing with when it began.
    counting: Option<KeyId>,
    /// When the last census ended, and what came of it.
    counted: Option<(Duration, Result<Count, String>)>,
}

/// What a census must find, or else it has missed something.
#[derive(Debug)]
pub struct Expected {
    pub objects: Vec<Object>,
    pub logs: Vec<Boot>,
}

/// What the stores hold under each key.
#[derive(Debug, Default)]
pub struct Census {
    pub objects: BTreeMap<KeyId, usize>,
    /// By the key of their oldest entry.
    pub logs: BTreeMap<KeyId, usize>,
    /// Expected objects that are missing or corrupt. A backup of one may be under any key.
    pub unseen: Vec<Object>,
}

struct Count {
    census: Census,
    /// Nothing is, or will be, stored under a key before this.
    needed_from: KeyId,
}

impl Rotation {
    pub fn new(saved: Option<KeyRing>, leader: &mut Leader) -> Self {
        let first = || KeyRing::new(leader.random_key(), leader.random_key());
        Self { ring: saved.clone().unwrap_or_else(first), saved, counting: None, counted: None }
    }

    fn count(&self) -> Option<&Count> {
        self.counted.as_ref()?.1.as_ref().ok()
    }
}

impl Cluster {
    /// Adds a key, unless a rotation is under way, and returns the newest.
    pub(super) fn rotate_key(&mut self) -> Result<KeyId, Refusal> {
        let ring = &self.rotation.ring;
        let newest = ring.newest();
        let is_older = |key| (KeyId(1)..newest).contains(&key);
        let is_lagging = self.key_progress().any(|(_, progress)| is_older(progress.writes));
        if is_lagging || self.rotation.saved.iter().any(|saved| is_older(saved.current)) {
            return Ok(newest);
        }
        if ring.keys.len() >= KEYS_MAX {
            return Err(Conflict
                .because(format!("the cluster has {KEYS_MAX} keys already"))
                .help("drop those that are no longer needed, with `driftwood key retire`"));
        }
        self.rotation.ring.keys.insert(newest.next(), self.leader.random_key());
        self.unsaved.urgently(Key::DataKeys);
        Ok(newest.next())
    }

    /// Makes the newest key current once every executor has it. One that joins later is sent the
    /// ring before any order, and nothing that an evicted one reads can count.
    pub(super) fn advance_rotation(&mut self) {
        let newest = self.rotation.ring.newest();
        if newest != self.rotation.ring.current
            && self.rotation.saved.as_ref().is_some_and(|saved| saved.newest() == newest)
            && self.key_progress().all(|(_, progress)| progress.reads >= newest)
        {
            self.rotation.ring.current = newest;
            self.unsaved.urgently(Key::DataKeys);
        }
    }

    pub(super) fn check_rotated(&self, key: KeyId) -> Result<(), Refusal> {
        let slowest = self.key_progress().min_by_key(|(_, it)| (it.reads, it.writes));
        if let Some((name, progress)) = slowest {
            require(progress.reads >= key, || format!("{name} has not received key {key}"))?;
            require(progress.writes >= key, || format!("{name} still writes with an old key"))?;
        }
        let is_saved = self.rotation.saved.as_ref().is_some_and(|saved| saved.current >= key);
        require(is_saved, || "the metadata store has not confirmed it")
    }

    fn key_progress(&self) -> impl Iterator<Item = (&str, KeyProgress)> {
        let executors =
            self.fleet.executors().values().filter(|executor| executor.eviction.is_none());
        executors.map(|executor| (executor.name.as_str(), executor.vitals.keys))
    }

    pub(super) fn keys_saved(&mut self, ring: KeyRing) {
        let before = self.rotation.saved.replace(ring.clone());
        if before.as_ref() == Some(&ring) {
            return;
        }
        if before.is_some_and(|before| before.current != ring.current) {
            self.record_event(self.leader.name.clone(), format!("rotated to key {}", ring.current));
        }
        self.use_keys();
        self.send_cluster_info();
    }

    /// The leader stores modules, and reads for `logs` and `replay`.
    pub(super) fn use_keys(&mut self) {
        let ring = self.rotation.saved.clone();
        self.outputs.extend(ring.map(|ring| Output::UseKeys(ring, self.saved_format)));
    }

    /// Starts a census, unless one is running or there is no old key to ask about.
    pub(super) fn count_keys(&mut self) {
        let Some(saved) = self.rotation.saved.as_ref().filter(|ring| ring.keys.len() > 1) else {
            return;
        };
        if self.rotation.counting.is_none() {
            let written = self.key_progress().map(|(_, progress)| progress.writes);
            self.rotation.counting = Some(written.fold(saved.current, KeyId::min));
            let writers = self.fleet.executors().iter().filter(|(_, it)| it.vitals.durable.0 > 0);
            let logs = writers.map(|(&boot, _)| boot).collect();
            let objects = self.subjects_after(None).flat_map(|it| self.named(&it)).collect();
            self.outputs.push_back(Output::TakeCensus(Expected { objects, logs }));
        }
    }

    pub(super) fn handle_census(&mut self, census: Result<Census, String>) {
        let written_from =
            self.rotation.counting.take().expect("a census ended that had not begun");
        let count = census.map(|mut census| {
            census.unseen.retain(|object| self.named(&object.subject()).contains(object));
            let used = census.objects.keys().chain(census.logs.keys()).copied();
            let needed_from = match census.unseen.is_empty() {
                true => used.fold(written_from, KeyId::min),
                false => KeyId::default(),
            };
            Count { census, needed_from }
        });
        self.rotation.counted = Some((self.now, count));
        self.progressed = true;
    }

    pub(super) fn check_counted(&self, since: Duration) -> Result<(), Refusal> {
        match &self.rotation.counted {
            Some((at, Err(why))) if *at >= since && self.rotation.counting.is_none() => {
                Err(Unavailable.because(format!("cannot tell which keys are needed: {why}")))
            }
            _ => require(self.rotation.counting.is_none(), || "the stores are still being read"),
        }
    }

    /// Drops the keys that the last census found to be unneeded.
    pub(super) fn retire_keys(&mut self) -> Result<(), Refusal> {
        if !self.unreadable.is_empty() {
            return Err(Conflict
                .because("some records are unreadable, and may name what an old key is needed for")
                .help("see `driftwood status`"));
        }
        let needed_from = self.rotation.count().map(|it| it.needed_from).unwrap_or_default();
        let retired = self.rotation.ring.keys.extract_if(..needed_from, |_, _| true);
        for (key, _) in retired.collect::<Vec<_>>() {
            self.record_event(self.leader.name.clone(), format!("retired key {key}"));
            self.unsaved.urgently(Key::DataKeys);
        }
        Ok(())
    }

    pub fn keys(&self) -> KeysView {
        let Some(ring) = &self.rotation.saved else { return KeysView::default() };
        let count = self.rotation.count().filter(|_| ring.keys.len() > 1);
        let view = |&id: &KeyId| KeyView {
            id,
            state: match id {
                _ if id > ring.current => KeyState::Added,
                _ if id == ring.current => KeyState::Current,
                _ if count.is_some_and(|it| id < it.needed_from) => KeyState::Unneeded,
                _ => KeyState::Needed,
            },
            objects: count.map(|it| it.census.objects.get(&id).copied().unwrap_or(0)),
            logs: count.map(|it| it.census.logs.get(&id).copied().unwrap_or(0)),
        };
        let damaged_objects = count.map_or(0, |it| it.census.unseen.len());
        KeysView { keys: ring.keys.keys().map(view).collect(), damaged_objects }
    }
}
