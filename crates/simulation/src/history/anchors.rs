//! The life of each anchor's process, and which failures of its streams that life explains.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::Boot;

use super::impairments::overlap;
use super::{Cause, History};
use crate::world::{Host, Pid, now, violate};

/// How long an order takes from the leader to an anchor when no fault is in the way.
const ORDER_DELIVERED_WITHIN: Duration = Duration::from_millis(100);
/// How long a new anchor takes to find the leader and be given its settings, likewise.
const REGISTERED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Anchors {
    processes: BTreeMap<Pid, AnchorProcess>,
    /// From each `drain` until it has been undone for good. One that has not been has no end yet.
    drains: Vec<(Host, Duration, Option<Duration>)>,
}

struct AnchorProcess {
    boot: Boot,
    started_at: Duration,
    told_to_end_at: Option<Duration>,
    /// From its death for as long as some executor may have been opening streams through it.
    dead_but_in_use: Option<Range<Duration>>,
}

/// What is done to anchors.
impl History {
    pub fn handle_anchor_started(&mut self, anchor: Pid, boot: Boot) {
        let life =
            AnchorProcess { boot, started_at: now(), told_to_end_at: None, dead_but_in_use: None };
        self.anchors.processes.insert(anchor, life);
    }

    pub fn handle_told_to_end(&mut self, process: Pid) {
        if let Some(life) = self.anchors.processes.get_mut(&process) {
            life.told_to_end_at.get_or_insert(now());
        }
    }

    pub fn handle_death(&mut self, process: Pid) {
        if let Some(life) = self.anchors.processes.get_mut(&process) {
            life.dead_but_in_use = Some(now()..Duration::MAX);
        }
    }

    /// `is_known` says whether any executor still takes a dead anchor for alive.
    pub fn handle_known_anchors(
        &mut self,
        is_known: impl Fn(Pid, Boot) -> bool,
        next_at: Duration,
    ) {
        for (&anchor, life) in &mut self.anchors.processes {
            if let Some(time) = &mut life.dead_but_in_use
                && (time.end == Duration::MAX || is_known(anchor, life.boot))
            {
                time.end = next_at;
            }
        }
    }

    /// Returns a number for [`Self::handle_undrained`].
    pub fn handle_drain(&mut self, node: Host) -> usize {
        self.anchors.drains.push((node, now(), None));
        self.anchors.drains.len() - 1
    }

    pub fn handle_undrained(&mut self, drain: usize) {
        self.anchors.drains[drain].2 = Some(now());
    }

    pub fn handle_eviction(&self, anchor: Pid) {
        let life = self.anchors.processes[&anchor].started_at..now();
        match self.impairments.was_missed_by_all(anchor.host, &life) {
            true => Cause::AnchorSilent.tally(),
            false => {
                violate(format!("needless reset: {} was evicted though it lived", anchor.host))
            }
        }
    }
}

/// What that excuses, for a stream that was open at `anchor` during `time`.
impl History {
    pub fn was_draining(&self, anchor: Pid, time: &Range<Duration>) -> bool {
        let Some(life) = self.anchors.processes.get(&anchor) else { return false };
        let died_at = life.dead_but_in_use.as_ref().map_or(Duration::MAX, |it| it.start);
        let drains = self.anchors.drains.iter().filter(|(node, ..)| *node == anchor.host);
        let drains = drains.map(|&(node, began_at, undone_at)| {
            let informed_at = |at| self.impairments.informed_by(node, at) + ORDER_DELIVERED_WITHIN;
            began_at..undone_at.map_or(Duration::MAX, informed_at)
        });
        let ending = life.told_to_end_at.map(|at| at..Duration::MAX);
        let time = time.start.max(life.started_at)..time.end.min(died_at);
        drains.chain(ending).any(|drain| overlap(&drain, &time))
    }

    /// Why it may have answered a user with 503, other than for admission.
    pub fn explain_refusal(&self, anchor: Pid, time: &Range<Duration>) -> Option<Cause> {
        if self.was_draining(anchor, time) {
            return Some(Cause::AnchorDraining);
        }
        let due_at = self.anchors.processes[&anchor].started_at + REGISTERED_WITHIN;
        let is_new = time.start < self.impairments.informed_by(anchor.host, due_at)
            && self.impairments.informed_by(anchor.host, due_at) > due_at;
        is_new.then_some(Cause::AnchorUnregistered)
    }

    /// Why a program may have lost a stream to a server.
    pub fn explain_lost_stream(&self, anchor: Pid, time: &Range<Duration>) -> Option<Cause> {
        let life = self.anchors.processes.get(&anchor)?;
        let alive_until = life.dead_but_in_use.as_ref().map_or(time.end, |it| it.start);
        if life.dead_but_in_use.as_ref().is_some_and(|dead| overlap(dead, time)) {
            Some(Cause::AnchorDied)
        } else if self.was_draining(anchor, time) {
            Some(Cause::AnchorDraining)
        } else {
            let time = time.start.max(life.started_at)..time.end.min(alive_until);
            let was_overdue = self.impairments.was_overdue_at_an_executor(anchor.host, &time);
            was_overdue.then_some(Cause::AnchorOverdue)
        }
    }

    /// The same for an effect that may be repeated, and so is also taken from an anchor that lives.
    pub fn explain_resend(&self, anchor: Pid, time: &Range<Duration>) -> Option<Cause> {
        self.explain_lost_stream(anchor, time).or_else(|| {
            let was_missed = self.impairments.was_missed_by_an_executor(anchor.host, time);
            was_missed.then_some(Cause::AnchorOutOfReach)
        })
    }

    /// Every process that an anchor has had.
    pub(super) fn anchor_processes(&self) -> impl Iterator<Item = Pid> {
        self.anchors.processes.keys().copied()
    }
}
