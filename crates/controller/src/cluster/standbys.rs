//! Appoints and dismisses standbys, as their [policy](super::policies::standbys) proposes, and tells the holders.

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{Order, Standby};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Executor, Holding, Program};
use super::policies::standbys::{self, Step};
use crate::records::Key;

/// Deciding.
impl Cluster {
    pub(super) fn review_due_standbys(&mut self) {
        for id in self.policies.standbys.poll_requested() {
            self.settle_standbys(id);
            self.announce_standbys(id);
        }
        for id in self.policies.standbys.poll_due(&self.fleet) {
            self.review_standbys(id);
        }
    }

    /// Brings the program as near to the standbys that it should have as can be done now.
    pub(super) fn review_standbys(&mut self, id: ProgramId) {
        if self.settle_standbys(id) {
            self.announce_standbys(id);
        }
    }

    /// They are saved so that a new leader does not shuffle the whole fleet's disks.
    fn announce_standbys(&mut self, id: ProgramId) {
        self.unsaved.routinely(Key::Program(id));
        self.tell_standbys(id);
        self.tell_owner(id);
    }

    /// Tells nobody, so a new incarnation's commit can name them without delay. Returns whether there were any.
    pub(super) fn appoint_missing_standbys(&mut self, id: ProgramId) -> bool {
        let mut has_changed = false;
        while let Some(wish) = self.fleet.program(id).and_then(standbys::missing)
            && let Ok(host) = self.place(&wish)
        {
            self.fleet.change(id, |program| program.appoint(host, self.now));
            has_changed = true;
        }
        has_changed
    }

    /// An evicted executor stands by for nothing. The rest waits for a tick, so that its seal does not.
    pub(super) fn lose_standby(&mut self, host: Boot) {
        for id in self.fleet.duties(host, Executor::standing_by) {
            self.fleet.change(id, |program| program.dismiss(host));
            self.policies.standbys.request(id);
        }
    }

    pub(super) fn handle_holding(&mut self, host: Boot, id: ProgramId, holding: Holding) {
        self.fleet.change(id, |program| program.handle_holding(host, holding, self.now));
        if self.fleet.program(id).is_some_and(|it| {
            holding == Holding::Unable || it.standbys().len() > it.standbys_needed()
        }) {
            self.review_standbys(id);
        }
    }

    /// Returns whether anything has changed.
    fn settle_standbys(&mut self, id: ProgramId) -> bool {
        // Enough to dismiss them all.
        const STEPS_MAX: usize = 3;
        let has_appointed = self.appoint_missing_standbys(id);
        // Standbys are compared only once all have reported to this leader.
        let steps = if self.restatements.is_under_way(&self.fleet) { 0 } else { STEPS_MAX };
        (0..steps).map_while(|_| self.take_standby_step(id)).count() > 0 || has_appointed
    }

    fn take_standby_step(&mut self, id: ProgramId) -> Option<()> {
        let (program, now) = (self.fleet.program(id)?, self.now);
        match standbys::next_step(program, &self.fleet, now)? {
            Step::Replace(wish, old) => match self.place(&wish) {
                Ok(host) => self.fleet.change(id, |program| program.appoint(host, now)),
                Err(why) if why.is_passing() => None,
                // It must go even though nobody can take its place.
                Err(_) if standbys::is_leaving(self.fleet.executor(old)?) => {
                    self.dismiss_standby(id, old)
                }
                Err(_) => None,
            },
            Step::Improve(wish, old) => {
                let new = self.place(&wish).ok()?;
                standbys::is_better(program, [new, old], &self.fleet, now).then_some(())?;
                self.fleet.change(id, |program| program.appoint(new, now))
            }
            Step::Dismiss { host, has_failed } => {
                if has_failed {
                    self.fleet.change(id, |program| program.note_failed_standby(host, now));
                }
                self.dismiss_standby(id, host)
            }
            Step::Swap => self.fleet.change(id, Program::swap_standbys),
        }
    }

    fn dismiss_standby(&mut self, id: ProgramId, host: Boot) -> Option<()> {
        self.fleet.change(id, |program| program.dismiss(host))?;
        self.order(host, Order::Warm(id, Vec::new()));
        self.discard_once_verified(host, Subject::Program(id));
        self.progressed = true;
        Some(())
    }
}

/// Telling.
impl Cluster {
    /// Tells the owner where to send drafts.
    pub(super) fn tell_owner(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        let owner = self.fleet.owner_of(program).filter(|it| it.vitals.address.is_some());
        let standby = self.fleet.standbys_of(program).next().map_or(Standby::Nobody, |(it, _)| {
            it.vitals.address.clone().map_or(Standby::Unreachable, Standby::At)
        });
        if let Some(owner) = owner {
            self.order(owner.boot, Order::Standby(id, standby));
        }
    }

    pub(super) fn tell_standbys(&mut self, id: ProgramId) {
        let hosts = self.fleet.program(id).map(|it| it.record.standbys.clone());
        hosts.into_iter().flatten().for_each(|host| self.tell_standby(id, host));
    }

    /// Tells it which layers a failover would start from. It does not wait for them to be
    /// saved: in a large fleet, a checkpoint is often superseded before its record is committed.
    ///
    /// A next leader would start from the saved layers, or from those in the commit in flight, so the
    /// standby keeps those too until then. So it does those that only a fork names, unless they are lost.
    /// And so it does the fallback of a program that has failed, since no owner keeps that any more.
    pub(super) fn tell_standby(&mut self, id: ProgramId, standby: Boot) {
        let Some(program @ Program { record, .. }) = self.fleet.program(id) else { return };
        let latest = &record.history.latest.checkpoint.layers;
        if latest.is_empty() {
            return;
        }
        let named = program.records().flat_map(|it| &it.history.latest.checkpoint.layers);
        let mut older = self.forks.inherited_layers(id, &self.fleet).unwrap_or_default();
        let fallback = record.history.fallback.iter().filter(|_| record.outcome.is_some());
        older.extend(fallback.flat_map(|it| &it.checkpoint.layers));
        older.retain(|layer| !self.audit.is_lacked_by(standby, &Object::Layer(id, *layer)));
        older.extend(named);
        older.retain(|layer| !latest.contains(layer));
        let base_again = latest.iter().filter(|_| latest.len() == 1 && !older.is_empty());
        let layers = older.iter().chain(base_again).chain(latest).copied().collect();
        self.order(standby, Order::Warm(id, layers));
    }
}
