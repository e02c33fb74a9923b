//! The keys that checkpoints and journal entries are encrypted with: adding one, and retiring others.
//!
//! ```text
//!   added ── every executor has it ──▶ current ── a rotation ──▶ old ── nothing uses it ──▶ retired
//! ```
//!
//! Nodes are sent only a ring that is saved, so no key can be used and then lost with its leader.
//! Whether an old key is still used is found by a census of the stores, when an operator asks.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::{Boot, KeyId, KeyProgress, KeyRing, ProgramId};

use super::Leader;
use super::audit::Facts;
use super::fleet::Fleet;
use super::goals::require;
use super::unsaved::Unsaved;
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Unavailable};
use crate::view::{KeyState, KeyView, KeysView, Refusal};

/// The whole ring goes into one record, and to every executor whenever an anchor comes or goes.
const KEYS_MAX: usize = 256;

pub struct Keys {
    ring: KeyRing,
    saved: Option<KeyRing>,
    /// While a census runs: the oldest key that anybody was writing with, or had a file under, when it began.
    counting: Option<KeyId>,
    /// The executors that had such files.
    renewing: Vec<String>,
    /// When the last census ended, and what came of it.
    counted: Option<(Duration, Result<Count, String>)>,
}

/// What a census must find, or else it has missed something.
#[derive(Debug, Default)]
pub struct Expected {
    pub objects: Vec<Object>,
    pub logs: Vec<Boot>,
    /// The programs that have ended, each with the uid of its console if that is known.
    pub consoles: BTreeMap<ProgramId, Option<String>>,
}

impl Expected {
    /// Whether this is the console of an end that a retry or a rewind has undone. Nobody will read it again.
    pub fn is_obsolete(&self, key: &str) -> bool {
        let Some(Subject::Program(id)) = Subject::of_key(key) else { return false };
        let is_read = |uid: &Option<String>| {
            uid.as_ref()
                .is_none_or(|it| key == id.console_key(it) || key == id.level_1_console_key())
        };
        id.is_console_key(key) && !self.consoles.get(&id).is_some_and(is_read)
    }
}

/// The objects of an [`Expected`] so far. One that comes to be named meanwhile is no worse off than one that
/// does during the census.
#[derive(Default)]
pub struct CensusList {
    expected: Expected,
    last: Option<Subject>,
}

impl CensusList {
    /// Does one tick's share, and breaks with the whole list.
    pub fn extend(mut self, facts: &Facts) -> ControlFlow<Expected, Self> {
        const SUBJECTS_PER_TICK: usize = 1_024;
        for _ in 0..SUBJECTS_PER_TICK {
            self.last = facts.subject_after(self.last.as_ref());
            let Some(subject) = &self.last else { return ControlFlow::Break(self.expected) };
            if let Subject::Program(id) = *subject
                && let Some(program) = facts.fleet.program(id)
                && program.records().any(|it| it.outcome.is_some())
            {
                // An unsaved rewind has changed its uid, and may yet be lost.
                let uid = program.record.outcome.is_some().then_some(&*program.spec.uid);
                self.expected.consoles.insert(id, uid.map(str::to_owned));
            }
            self.expected
                .objects
                .extend(facts.named(subject).into_iter().filter(|it| !facts.is_given_up(it)));
        }
        ControlFlow::Continue(self)
    }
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

impl Keys {
    pub fn new(saved: Option<KeyRing>, leader: &mut Leader) -> Self {
        let first = || KeyRing::new(leader.random_key(), leader.random_key());
        Self {
            ring: saved.clone().unwrap_or_else(first),
            saved,
            counting: None,
            renewing: Vec::new(),
            counted: None,
        }
    }

    fn count(&self) -> Option<&Count> {
        self.counted.as_ref()?.1.as_ref().ok()
    }
}

/// How far each executor is that has not been evicted.
fn progress(fleet: &Fleet) -> impl Iterator<Item = (&str, KeyProgress)> {
    let executors = fleet.executors().values().filter(|executor| executor.eviction.is_none());
    executors.map(|executor| (executor.name.as_str(), executor.vitals.keys))
}

/// Rotating.
impl Keys {
    pub fn ring(&self) -> &KeyRing {
        &self.ring
    }

    pub fn saved(&self) -> Option<&KeyRing> {
        self.saved.as_ref()
    }

    /// Returns whether it differs from what was saved before.
    pub fn handle_saved(&mut self, ring: KeyRing) -> bool {
        self.saved.replace(ring) != self.saved
    }

    /// Adds a key, unless a rotation is under way, and returns the newest.
    pub fn rotate(
        &mut self,
        fleet: &Fleet,
        leader: &mut Leader,
        unsaved: &mut Unsaved,
    ) -> Result<KeyId, Refusal> {
        let newest = self.ring.newest();
        let is_older = |key| (KeyId(1)..newest).contains(&key);
        let is_lagging = progress(fleet).any(|(_, progress)| is_older(progress.writes));
        if is_lagging || self.saved.iter().any(|saved| is_older(saved.current)) {
            return Ok(newest);
        }
        if self.ring.keys.len() >= KEYS_MAX {
            return Err(Conflict
                .because(format!("the cluster has {KEYS_MAX} keys already"))
                .help("drop those that are no longer needed, with `driftwood key retire`"));
        }
        self.ring.keys.insert(newest.next(), leader.random_key());
        unsaved.urgently(Key::DataKeys);
        Ok(newest.next())
    }

    /// Makes the newest key current once every executor has it. One that joins later is sent the
    /// ring before any order, and nothing that an evicted one reads can count.
    pub fn handle_tick(&mut self, fleet: &Fleet, unsaved: &mut Unsaved) {
        let newest = self.ring.newest();
        if newest != self.ring.current
            && self.saved.as_ref().is_some_and(|saved| saved.newest() == newest)
            && progress(fleet).all(|(_, progress)| progress.reads >= newest)
        {
            self.ring.current = newest;
            unsaved.urgently(Key::DataKeys);
        }
    }

    pub fn check_rotated(&self, key: KeyId, fleet: &Fleet) -> Result<(), Refusal> {
        if let Some((name, progress)) = progress(fleet).min_by_key(|(_, it)| (it.reads, it.writes))
        {
            require(progress.reads >= key, || format!("{name} has not received key {key}"))?;
            require(progress.writes >= key, || format!("{name} still writes with an old key"))?;
        }
        let is_saved = self.saved.as_ref().is_some_and(|saved| saved.current >= key);
        require(is_saved, || "the metadata store has not confirmed it")
    }
}

/// Counting and retiring.
impl Keys {
    /// Whether to start a census. None is needed if one is running, or there is no old key to ask about.
    ///
    /// It reads only the modules that are named. Those that are about to be may be under a key as old as `unnamed`.
    ///
    /// The files of an `absent` executor may be under any key. They may be last good copies too, since a census reads
    /// too little of the store's to prove those.
    pub fn begin_census(
        &mut self,
        fleet: &Fleet,
        absent: impl Iterator<Item = String>,
        unnamed: Option<KeyId>,
    ) -> bool {
        let saved =
            self.saved.as_ref().filter(|ring| ring.keys.len() > 1 && self.counting.is_none());
        let Some(saved) = saved else { return false };
        let on_disks = fleet.executors().values();
        let on_disks =
            on_disks.filter_map(|it| Some((it.name.clone(), it.vitals.old_key_on_disk?)));
        let on_disks: (_, Vec<_>) = on_disks.chain(absent.map(|it| (it, KeyId::default()))).unzip();
        let used = progress(fleet).map(|(_, it)| it.writes).chain(on_disks.1).chain(unnamed);
        (self.counting, self.renewing) = (Some(used.fold(saved.current, KeyId::min)), on_disks.0);
        true
    }

    /// Its `unseen` objects must all still be named.
    pub fn handle_census(&mut self, census: Result<Census, String>, now: Duration) {
        let written_from = self.counting.take().expect("a census ended that had not begun");
        let count = census.map(|census| {
            let used = census.objects.keys().chain(census.logs.keys()).copied();
            let needed_from = match census.unseen.is_empty() {
                true => used.fold(written_from, KeyId::min),
                false => KeyId::default(),
            };
            Count { census, needed_from }
        });
        self.counted = Some((now, count));
    }

    pub fn check_counted(&self, since: Duration) -> Result<(), Refusal> {
        match &self.counted {
            Some((at, Err(why))) if *at >= since && self.counting.is_none() => {
                Err(Unavailable.because(format!("cannot tell which keys are needed: {why}")))
            }
            _ => require(self.counting.is_none(), || "the stores are still being read"),
        }
    }

    /// Drops the keys that the last census found to be unneeded, and returns them.
    pub fn retire(&mut self, unsaved: &mut Unsaved) -> Vec<KeyId> {
        let needed_from = self.count().map(|it| it.needed_from).unwrap_or_default();
        let retired = self.ring.keys.extract_if(..needed_from, |_, _| true);
        retired.map(|(key, _)| key).inspect(|_| unsaved.urgently(Key::DataKeys)).collect()
    }

    pub fn view(&self) -> KeysView {
        let Some(ring) = &self.saved else { return KeysView::default() };
        let count = self.count().filter(|_| ring.keys.len() > 1);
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
        let renewing = count.map(|_| self.renewing.clone()).unwrap_or_default();
        KeysView { keys: ring.keys.keys().map(view).collect(), damaged_objects, renewing }
    }
}
