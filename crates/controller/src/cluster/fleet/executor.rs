//! All that the leader knows of one executor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::{Hello, Vitals};
use driftwood_protocol::pressure::Shortage;
use driftwood_protocol::timeouts::{LOG_EVICT_AFTER, STALLED_AFTER};
use driftwood_protocol::{Boot, ModuleHash, Page, Pages, ProgramId};

use super::heartbeats::Heartbeats;
use super::indexes::Duties;
use super::load::LoadHistory;
use super::reachability::Reachability;
use super::restore_pace::RestorePace;
use super::room::{Arrivals, FULL_PERCENT};
use super::site::Site;
use super::start_pace::StartPace;
use crate::cluster::presence::Presence;
use crate::view::Ending;

pub struct Executor {
    pub boot: Boot,
    pub name: String,
    pub site: Site,
    pub presence: Presence,
    /// When this leader first knew of it.
    pub joined_at: Duration,
    /// When it could last take a new program, and when it last had the memory for one.
    pub(super) good_at: Duration,
    pub(super) had_room_at: Duration,
    pub heartbeats: Heartbeats,
    pub vitals: Vitals,
    pub modules: BTreeSet<ModuleHash>,
    module_pages: Pages<ModuleHash>,
    /// Whether the metadata store knows this boot. No span may name it before.
    pub is_saved: bool,
    pub is_suspect: bool,
    /// An operator wants it empty.
    pub is_drained: bool,
    /// An operator wants nothing more put on it.
    pub is_cordoned: bool,
    pub cost_micros: u64,
    /// It cannot reach an anchor or a store, while others can, or its disk hangs.
    pub is_cut_off: bool,
    /// The anchors that it has long been unable to reach, while some other executor can.
    pub lacked_anchors: BTreeSet<Boot>,
    pub(super) store: Reachability,
    pub(super) metadata: Reachability,
    pub history: LoadHistory,
    pub arrivals: Arrivals,
    pub starts: StartPace,
    pub(super) pace: RestorePace,
    pub departure: Departure,
    /// Why it was evicted, and the event that tells of it.
    pub eviction: Option<(Ending, u64)>,
    /// What the last attempt to seal its log ran into.
    pub why_unsealed: Option<String>,
    pub usage: driftwood_protocol::usage::Usage,

    /// Programs that were moved off it, and may not be live again yet.
    pub departed: BTreeSet<ProgramId>,
    pub(super) duties: Duties,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Staying,
    Leaving,
    Dismissed,
}

impl Executor {
    pub fn new(hello: &Hello, heartbeat_key: [u8; 32], now: Duration) -> Self {
        Self {
            boot: hello.boot,
            name: hello.name.clone(),
            site: Site::of(hello),
            presence: Presence::default(),
            joined_at: now,
            good_at: now,
            had_room_at: now,
            heartbeats: Heartbeats::new(heartbeat_key),
            vitals: Vitals::default(),
            modules: BTreeSet::new(),
            module_pages: Pages::default(),
            is_saved: false,
            is_suspect: false,
            is_drained: false,
            is_cordoned: false,
            cost_micros: hello.machine.cost_micros,
            is_cut_off: false,
            lacked_anchors: BTreeSet::new(),
            store: Reachability::default(),
            metadata: Reachability::default(),
            history: LoadHistory::default(),
            arrivals: Arrivals::default(),
            starts: StartPace::default(),
            pace: RestorePace::default(),
            departure: Departure::Staying,
            eviction: None,
            why_unsealed: None,
            usage: Default::default(),
            departed: BTreeSet::new(),
            duties: Duties::default(),
        }
    }

    /// Takes a page of the modules that it has loaded. Returns whether that was the last.
    pub fn handle_modules(&mut self, page: Page<ModuleHash>) -> bool {
        let Some(modules) = self.module_pages.add(page) else { return false };
        self.modules = modules.into_iter().collect();
        true
    }

    /// Whether its heartbeats arrive and its log grows.
    pub fn is_healthy(&self) -> bool {
        self.presence.is_responsive() && is_log_moving(&self.vitals) && !self.is_stuck()
    }

    /// Whether it has stopped following orders.
    pub fn is_stuck(&self) -> bool {
        Duration::from_millis(self.vitals.orders_stalled_ms) >= STALLED_AFTER
    }

    pub fn reaches(&self, anchor: Boot) -> bool {
        self.presence.is_responsive() && !self.lacks(anchor)
    }

    /// Whether it has no link to the anchor, or none that lasts.
    pub fn lacks(&self, anchor: Boot) -> bool {
        self.vitals.unreachable.contains_key(&anchor) || self.vitals.flapping.contains_key(&anchor)
    }

    /// Whether it has been, or is about to be, declared safe to kill.
    pub fn is_retiring(&self) -> bool {
        self.is_drained || self.departure != Departure::Staying
    }

    pub fn is_overloaded(&self) -> bool {
        self.vitals.pressure.shortage.is_some() || self.is_short_of_memory()
    }

    /// Only the leader knows of the programs that it has been given since it measured.
    pub fn is_short_of_memory(&self) -> bool {
        self.is_short_of(Shortage::Memory) || self.memory_percent_with(0) >= FULL_PERCENT
    }

    pub fn is_short_of(&self, cause: Shortage) -> bool {
        self.vitals.pressure.shortage == Some(cause)
    }

    /// Whether killing it would stall nobody.
    pub fn is_empty(&self) -> bool {
        let all =
            [self.owned(), self.assigned(), &self.departed, self.replicas(), self.standing_by()];
        all.iter().all(|programs| programs.is_empty())
    }

    pub fn has_room_for(&self, bytes: u64, percent: u64) -> bool {
        self.memory_percent_with(bytes.saturating_add(self.arrivals.bytes())) < percent
    }

    /// How many programs it owns or stands by for.
    pub fn holdings(&self) -> usize {
        self.owned().len() + self.standing_by().len()
    }

    pub fn load(&self) -> usize {
        self.owned().len() + self.replicas().len()
    }

    /// How many of its programs it last reported to be awake.
    pub fn awake(&self) -> usize {
        self.usage.values().map(BTreeMap::len).sum()
    }

    /// By how many tenths its memory is more than half full. Up to half, only the number of programs
    /// matters.
    pub fn memory_pressure(&self) -> u64 {
        (self.memory_percent_with(0) / 10).saturating_sub(5)
    }

    /// How full its memory is about to be, with `more_bytes`. Programs that it has been given since
    /// it measured are taken to be like the others.
    pub fn memory_percent_with(&self, more_bytes: u64) -> u64 {
        let Vitals { memory, programs, .. } = self.vitals;
        let each = memory.used_bytes / programs.max(1) as u64;
        let unmeasured = each.saturating_mul(self.load().saturating_sub(programs.max(1)) as u64);
        memory.percent_with(unmeasured.saturating_add(more_bytes))
    }
}

pub fn is_log_moving(vitals: &Vitals) -> bool {
    Duration::from_millis(vitals.stalled_ms) <= LOG_EVICT_AFTER
}
