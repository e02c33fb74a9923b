//! Appoints and dismisses standbys, as their [policy](super::policies::standbys) proposes, and tells the holders.

use driftwood_protocol::control::Order;
use driftwood_protocol::holding::{Holding, Standbys, Supply};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Executor, Program, Readiness, Standby};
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
        self.tell_holders(id);
    }

    /// Tells nobody, so a new incarnation's commit can name them without delay. Returns whether there were any.
    pub(super) fn appoint_missing_standbys(&mut self, id: ProgramId) -> bool {
        let mut has_changed = false;
        while let Some(wish) = self.fleet.program(id).and_then(standbys::missing)
            && let Ok(host) = self.place(&wish)
        {
            self.fleet.change(id, |program| program.appoint(host, Readiness::Seeding, self.now));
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
        let Some(executor) = self.fleet.executor(host) else { return };
        let standby =
            self.fleet.program(id).and_then(|it| it.standbys().iter().find(|it| it.host == host));
        let Some(&Standby { is_fed: was_fed, .. }) = standby else {
            if self.sleeper_copies.handle_holding(host, id, holding, &self.fleet, self.now) {
                return;
            }
            // An earlier leader may have appointed it, and not have saved that.
            let is_owner = executor.owned().contains(&id) || executor.assigned().contains(&id);
            if is_owner {
                self.sleeper_copies.handle_owners_supply(host, id, holding.supply);
            } else if self.unreadable.programs().all(|it| it != id) {
                self.order(host, Order::StandDown(id));
            }
            return;
        };
        let (listens, has_cache) = (executor.vitals.address.is_some(), executor.vitals.has_cache);
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        match holding.supply {
            // With no cache and no owner to hear from, it has all that it can have.
            Supply::Unfed if !has_cache && (!listens || program.record.outcome.is_some()) => {
                program.set_readiness(host, Readiness::Ready, false, self.now);
            }
            _ => program.handle_holding(host, holding, listens, self.now),
        }
        let has_spare = program.standbys().len() > program.standbys_needed();
        drop(program);
        if was_fed && holding.supply == Supply::Unfed {
            self.tell_standby(id, host);
        }
        if has_spare || holding.supply == Supply::NoRoom {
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
                Ok(host) => {
                    self.fleet.change(id, |program| program.appoint(host, Readiness::Seeding, now))
                }
                // It must go even though nobody can take its place.
                Err(_) if standbys::is_leaving(self.fleet.executor(old)?) => {
                    self.dismiss_standby(id, old)
                }
                Err(_) => None,
            },
            Step::Improve(wish, old) => {
                let new = self.place(&wish).ok()?;
                standbys::is_better(program, [new, old], &self.fleet, now).then_some(())?;
                self.fleet.change(id, |program| program.appoint(new, Readiness::Seeding, now))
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
        self.order(host, Order::StandDown(id));
        self.discard_once_verified(host, id);
        self.progressed = true;
        Some(())
    }
}

/// Telling.
impl Cluster {
    pub(super) fn tell_holders(&mut self, id: ProgramId) {
        let hosts = self.fleet.program(id).map(|it| it.record.standbys.clone());
        hosts.into_iter().flatten().for_each(|host| self.tell_standby(id, host));
        self.tell_owner(id);
    }

    /// Tells it what to keep, and whom to feed.
    pub(super) fn tell_owner(&mut self, id: ProgramId) {
        self.tell_what_to_keep(id);
        let Some(program) = self.fleet.program(id) else { return };
        // A new leader must not end a feed only because it has yet to hear where the standby listens.
        let is_unheard =
            |it: &Executor| it.vitals.address.is_none() && it.presence.session.is_none();
        if self.fleet.standbys_of(program).any(|(it, _)| is_unheard(it)) {
            return self.policies.standbys.request(id);
        }
        let addresses =
            self.fleet.standbys_of(program).map(|(it, _)| it.vitals.address.clone()).collect();
        if let Some(owner) = program.record.owner() {
            let zone = self.fleet.executor(owner).map(|it| &it.site.zone);
            let far = self.fleet.standbys_of(program).filter(|(it, _)| Some(&it.site.zone) != zone);
            let in_other_zones = far.filter_map(|(it, _)| it.vitals.address.clone()).collect();
            self.order(owner, Order::Feed(id, Standbys { addresses, in_other_zones }));
        }
    }

    /// The others hear of a new checkpoint from the owner.
    pub(super) fn tell_unfed_standbys(&mut self, id: ProgramId) {
        let standbys = self.fleet.program(id).map(|it| it.standbys().to_vec()).unwrap_or_default();
        standbys.iter().filter(|it| !it.is_fed).for_each(|it| self.tell_standby(id, it.host));
    }

    /// Tells it what to keep while no owner feeds it.
    pub(super) fn tell_standby(&mut self, id: ProgramId, standby: Boot) {
        if self.fleet.program(id).is_some() {
            self.order(standby, Order::Hold(id, self.holders_list(id)));
        }
    }
}
