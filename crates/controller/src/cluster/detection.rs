//! Decides who is dead. A wrong decision costs time, never correctness.
//!
//! Silence is counted in our own ticks, so time during which we did not run is held against nobody.
//! When the evidence points at us rather than at the nodes, we suspect ourselves and wait longer.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Vitals;

use super::executors::Executor;
use super::presence::Presence;
use super::{Cluster, DisconnectReason, Output};
use crate::view::Cause;

pub const TICK: Duration = Duration::from_millis(50);

const SELF_SUSPICION_EVICT_AFTER: Duration = Duration::from_secs(10);
/// A failover's survivors are at their busiest, and some have just lost their own standbys. For this
/// long after it, those that have spoken since may be silent for longer.
const EXTRA_TIMEOUT_LASTS: Duration = Duration::from_secs(3);
const FAILOVER_EXTRA_TIMEOUT: Duration = Duration::from_millis(500);
/// Heap growth holds `mmap_lock`, which can block an executor's heartbeat thread. One whose memory
/// has grown this much between two reports gets a longer timeout too.
const FAST_GROWTH_BYTES: u64 = 48 << 20;
const GROWTH_EXTRA_TIMEOUT: Duration = Duration::from_secs(1);
/// Outlasts a node's attempt to greet us, so that all that can come back have.
const SELF_SUSPICION_LASTS: Duration = Duration::from_millis(2_500);
/// A gap between ticks that may have made nodes hang up on us.
const OWN_PAUSE: Duration = Duration::from_millis(700);
/// How long one executor may lack what others have: a working journal, or a link to an anchor.
const LAG_MAX: Duration = Duration::from_secs(5);
/// Executors hear of a store's outage up to this long apart.
const STORE_OUTAGE_SKEW: Duration = Duration::from_secs(1);
/// An anchor's death resets its connections, so a pause is waited out for most of the allowed stall.
const ANCHOR_SILENCE_MAX: Duration = Duration::from_secs(20);
const PROBE_EVERY_TICKS: u32 = 10;

pub struct Detector {
    last_tick_at: Duration,
    self_suspicion_until: Duration,
    /// When programs last lost their executor.
    pub(super) failed_over_at: Option<Duration>,
    /// For how many ticks some executor's journal has worked.
    journal_ticks: u32,
    /// When we or some executor last wrote to the checkpoint store.
    pub store_written_at: Duration,
}

impl Detector {
    /// A new leader starts out suspecting itself, which gives the nodes time to find it.
    pub fn new(now: Duration) -> Self {
        Self {
            last_tick_at: now,
            self_suspicion_until: now + SELF_SUSPICION_LASTS,
            failed_over_at: None,
            journal_ticks: 0,
            store_written_at: Duration::ZERO,
        }
    }
}

impl Cluster {
    pub(super) fn notice_own_pause(&mut self) {
        if self.since(self.detector.last_tick_at) > OWN_PAUSE {
            self.detector.last_tick_at = self.now;
            self.doubt_connections();
            self.detector.self_suspicion_until = self.now + SELF_SUSPICION_LASTS;
        }
    }

    fn suspects_itself(&self) -> bool {
        self.now < self.detector.self_suspicion_until
    }

    fn doubt_connections(&mut self) {
        self.presences().for_each(|presence| presence.is_doubtful = true);
    }

    fn presences(&mut self) -> impl Iterator<Item = &mut Presence> {
        let executors = self.executors.values_mut().filter(|it| it.eviction.is_none());
        let anchors = self.anchors.values_mut().map(|anchor| &mut anchor.presence);
        executors.map(|executor| &mut executor.presence).chain(anchors)
    }

    pub(super) fn record_contact(&mut self, boot: Boot) {
        let now = self.now;
        let executor = self.executor(boot);
        let gap = now.saturating_sub(executor.presence.heard_at);
        if gap > executor.presence.normal_gap() {
            tracing::debug!(executor = executor.name, gap_us = gap.as_micros(), "a late heartbeat");
        }
        executor.presence.record_contact(now);
        if std::mem::take(&mut executor.is_suspect) {
            self.clear_suspicion(boot);
        }
    }

    pub(super) fn handle_vitals(&mut self, boot: Boot, vitals: Vitals) {
        let now = self.now;
        let executor = self.executor(boot);
        let has_written = vitals.checkpoint_bytes > executor.vitals.checkpoint_bytes;
        let lost_at = executor.store_lost_at.filter(|_| !has_written).unwrap_or(now);
        executor.store_lost_at = vitals.store_down.then_some(lost_at);
        if vitals.memory_bytes.saturating_sub(executor.vitals.memory_bytes) >= FAST_GROWTH_BYTES {
            executor.grew_at = Some(now);
        }
        executor.vitals = vitals;
        if has_written {
            self.detector.store_written_at = now;
        }
    }

    pub(super) fn lose_connection(&mut self, boot: Boot, reason: DisconnectReason) {
        let suspects_itself = self.suspects_itself();
        let Some(presence) = self.presence(boot) else { return };
        presence.session = None;
        // A node that gave up on us has said goodbye, but a reset can overtake that.
        if reason == DisconnectReason::Deliberate || (suspects_itself && presence.is_doubtful) {
            return;
        }
        match self.anchors.get_mut(&boot) {
            Some(anchor) => {
                anchor.has_dropped = true;
                self.outputs.push_back(Output::Probe(boot, anchor.link_address.clone()));
            }
            None => {
                // The standbys can restore while the log is being sealed.
                self.suspect(boot);
                self.evict(boot, Cause::Dropped);
            }
        }
    }

    /// A firewall can reset a connection and refuse the next too, so executors have the last word.
    pub(super) fn handle_refused(&mut self, boot: Boot) {
        let Some(anchor) = self.anchors.get(&boot) else { return };
        let is_reached = self.executors.values().any(|executor| executor.reaches(boot));
        let is_missed = !is_reached && (anchor.has_dropped || self.has_responsive_executor());
        if anchor.presence.session.is_none() && is_missed {
            self.declare_anchor_dead(boot, Cause::Dropped);
        }
    }

    pub(super) fn has_responsive_executor(&self) -> bool {
        self.executors.values().any(|executor| executor.presence.is_responsive())
    }

    pub(super) fn detect_failures(&mut self) {
        self.detector.last_tick_at = self.now;
        self.presences().for_each(Presence::handle_tick);
        let nodes = self.presences().count();
        let responsive = self.presences().filter(|presence| presence.is_responsive()).count();

        if responsive * 2 < nodes && !self.is_one_rack_silent() {
            if !self.suspects_itself() {
                self.doubt_connections();
            }
            self.detector.self_suspicion_until = self.now + SELF_SUSPICION_LASTS;
        }
        let is_alone = responsive == 0 && nodes > 0;
        if is_alone {
            // Hearing nobody says nothing about any one of them.
            self.presences().for_each(Presence::discount_tick);
        } else {
            self.check_anchors();
            self.check_executors();
        }
        self.consider_resigning(is_alone);
    }

    /// Whether the silent executors share a rack, and one in another rack speaks.
    fn is_one_rack_silent(&self) -> bool {
        let racks = |responsive: bool| -> BTreeSet<&str> {
            let live = self.executors.values().filter(|it| it.eviction.is_none());
            live.filter(|it| it.presence.is_responsive() == responsive)
                .map(|it| &*it.rack)
                .collect()
        };
        let silent = racks(false);
        silent.len() == 1 && !racks(true).is_subset(&silent)
    }

    fn check_executors(&mut self) {
        let journal_works = self.executors.values().any(Executor::is_healthy);
        self.detector.journal_ticks = consecutive_ticks(self.detector.journal_ticks, journal_works);
        let others_can_write = TICK * self.detector.journal_ticks > LAG_MAX;
        self.find_the_cut_off();
        let has_eligible_executor = self.executors.values().any(Executor::is_eligible);
        let suspects_itself = self.suspects_itself();
        let mut limit = self.leader.policy.evict_after;
        if suspects_itself {
            limit = limit.max(SELF_SUSPICION_EVICT_AFTER);
        }

        let (mut dead, mut suspects) = (Vec::new(), Vec::new());
        for (&boot, executor) in self.executors.iter_mut().filter(|(_, it)| it.eviction.is_none()) {
            let is_stalled = Duration::from_millis(executor.vitals.stalled_ms) > LAG_MAX;
            // With nowhere to go, its programs' best hope is that it comes back.
            let may_evict = has_eligible_executor || executor.owned.is_empty();
            let is_survivor =
                |at| executor.presence.heard_at > at && self.now < at + EXTRA_TIMEOUT_LASTS;
            let is_survivor = self.detector.failed_over_at.is_some_and(is_survivor);
            let is_growing = executor.grew_at.is_some_and(|at| self.now < at + EXTRA_TIMEOUT_LASTS);
            let extra = (FAILOVER_EXTRA_TIMEOUT * is_survivor.into())
                .max(GROWTH_EXTRA_TIMEOUT * is_growing.into());
            if may_evict && executor.presence.has_timed_out(limit + extra, self.now) {
                dead.push((boot, Cause::Silent));
            } else if may_evict && is_stalled && others_can_write {
                dead.push((boot, Cause::Stalled));
            } else if executor.presence.is_late(self.now)
                && !suspects_itself
                && !executor.is_suspect
            {
                executor.is_suspect = true;
                suspects.push(boot);
            }
        }
        dead.into_iter().for_each(|(boot, cause)| self.evict(boot, cause));
        suspects.into_iter().for_each(|boot| self.suspect(boot));
    }

    /// Marks the executors that lack the checkpoint store or an anchor, while others have it.
    fn find_the_cut_off(&mut self) {
        // A store that is merely overloaded lets a few writes through, and moves would only add to it.
        let without_store = self.executors.values().filter(|it| it.vitals.store_down).count();
        let most_reach_store = without_store * 2 <= self.executors.len();
        if without_store > 0 && most_reach_store {
            self.try_store();
        }
        for executor in self.executors.values_mut().filter(|it| it.eviction.is_none()) {
            let others_can_store =
                |lost_at| self.detector.store_written_at > lost_at + STORE_OUTAGE_SKEW;
            let lags = most_reach_store && executor.store_lost_at.is_some_and(others_can_store);
            executor.store_lag_ticks = consecutive_ticks(executor.store_lag_ticks, lags);
            executor.is_cut_off = TICK * executor.store_lag_ticks > LAG_MAX;
            executor.is_cut_off |= executor.vitals.unreachable.iter().any(|(anchor, &for_ms)| {
                let reached = self.anchors.get(anchor).map_or(0, |anchor| anchor.reached_ticks);
                Duration::from_millis(for_ms).min(TICK * reached) > LAG_MAX
            });
        }
    }

    fn check_anchors(&mut self) {
        let has_responsive_executor = self.has_responsive_executor();
        let mut dead = Vec::new();
        for (&boot, anchor) in &mut self.anchors {
            let is_reached = self.executors.values().any(|executor| executor.reaches(boot));
            let is_just_missed = !is_reached && anchor.reached_ticks > 0;
            anchor.reached_ticks = consecutive_ticks(anchor.reached_ticks, is_reached);
            let Presence { session, silent_ticks, .. } = anchor.presence;
            let is_probe_due = is_just_missed || silent_ticks.is_multiple_of(PROBE_EVERY_TICKS);
            if !is_reached
                && has_responsive_executor
                && anchor.presence.silence() > ANCHOR_SILENCE_MAX
            {
                dead.push(boot);
            } else if session.is_none() && is_probe_due {
                self.outputs.push_back(Output::Probe(boot, anchor.link_address.clone()));
            }
        }
        dead.into_iter().for_each(|boot| self.declare_anchor_dead(boot, Cause::Silent));
    }
}

/// Counts the ticks for which something has held without a break.
pub fn consecutive_ticks(ticks: u32, holds: bool) -> u32 {
    if holds { ticks.saturating_add(1) } else { 0 }
}
