//! Carries each policy's wishes to the placer, and begins what that grants.

use driftwood_protocol::control::Order;
use driftwood_protocol::{Boot, ModuleHash, ProgramId};

use super::Cluster;
use super::fleet::Departure;
use super::placer::{self, Duty, WhyNot, Wish};
use super::policies::shedding::{self, Round};
use super::policies::{Proposal, crowding, evacuation, requests};
use crate::view::RefusalKind::{Overloaded, Unavailable};
use crate::view::{Ending, Refusal};

impl Cluster {
    /// The most urgent go first, since all share the limit on moves.
    pub(super) fn run_policies(&mut self) {
        let now = self.now;
        self.reassign_those_due();
        self.time_out_moves();
        self.advance_releases();
        self.advance_fork_proofs();
        for wish in self.policies.races.wishes(&self.fleet, now) {
            let rival = self.grant(&wish).ok();
            wish.program()
                .into_iter()
                .for_each(|id| self.policies.races.handle_rival(id, rival, now));
        }
        self.race_stragglers();
        for wish in self.policies.stranded.poll(&self.fleet, now) {
            _ = self.grant(&wish);
        }
        for source in evacuation::sources(&self.fleet) {
            self.evacuate(source);
        }
        let may_rebalance = self.leader.policy.rebalance;
        for source in shedding::sources(&self.fleet, may_rebalance, now) {
            self.shed_load(source);
        }
        for source in crowding::sources(&self.fleet) {
            self.spread_sleepers(source);
        }
        if may_rebalance {
            let mut givers = self.policies.load_sharing.givers(&self.fleet, now);
            while !givers.is_empty() {
                givers.retain(|giver| self.share_load(*giver).is_some());
            }
            let thrifty = self.policies.thrift.poll(&self.fleet, now);
            for proposal in
                self.policies.rebalancer.poll(&self.fleet, now).into_iter().chain(thrifty)
            {
                self.grant_some(proposal);
            }
        }
        if self.knows_node_states() && !self.policies.victims.is_in_head_start(now) {
            self.review_due_standbys();
            self.copy_long_sleepers();
        }
    }

    pub(super) fn place(&self, wish: &Wish) -> Result<Boot, WhyNot> {
        placer::place(wish, &self.fleet, self.now)
    }

    /// Places a wish for a replica, and has that built in place of any other.
    pub(super) fn grant(&mut self, wish: &Wish) -> Result<Boot, WhyNot> {
        let host = self.place(wish)?;
        if let (Some(id), Duty::Replica(purpose)) = (wish.program(), wish.duty) {
            if let Some((room, host)) = wish.needs.room.zip(self.fleet.executor_mut(host)) {
                host.arrivals.expect(room.bytes, self.now);
            }
            self.abandon_replica(id);
            self.build_replica(id, host, purpose);
        }
        Ok(host)
    }

    /// Returns whether any was granted.
    fn grant_some(&mut self, Proposal { wishes, enough }: Proposal) -> bool {
        let mut granted = 0_u64;
        for (wish, worth) in wishes {
            if granted >= enough {
                break;
            }
            match self.grant(&wish) {
                Ok(_) => granted = granted.saturating_add(worth),
                Err(why) if why.holds_for_all() => break,
                Err(_) => {}
            }
        }
        granted > 0
    }

    /// The first owner of a new program, or of a fork of `parent`.
    pub(super) fn home_for(
        &self,
        module: &ModuleHash,
        parent: Option<ProgramId>,
    ) -> Result<Boot, Refusal> {
        self.place(&requests::start(module, parent)).map_err(|why| {
            let will_pass = self.fleet.executors().values().any(|it| it.may_soon_be_good(self.now));
            match will_pass && why.is_for_lack_of_room() {
                true => Refusal::awaits_executor(why),
                false => why.into(),
            }
        })
    }

    fn race_stragglers(&mut self) {
        for wish in
            self.policies.stragglers.wishes(&self.fleet, self.leader.policy.evict_after, self.now)
        {
            if let Some(id) = wish.program()
                && self.policies.stragglers.may_race()
                && self.grant(&wish).is_ok()
            {
                self.policies.stragglers.handle_raced(id);
            }
        }
    }

    fn evacuate(&mut self, boot: Boot) {
        let Some(source) = self.fleet.executor(boot) else { return };
        let (blocked, is_retiring) =
            (evacuation::blocked_restores(source, &self.fleet, self.now), source.is_retiring());
        self.grant_some(evacuation::moves(source, &self.fleet, self.now));
        for wish in blocked {
            if let (Some(id), Ok(_)) = (wish.program(), self.place(&wish)) {
                // It may have come here because all others had, and would then come straight back.
                self.fleet.change(id, |program| program.forget_who_gave_up());
                self.order_release(id, Ending::Evacuated);
            }
        }
        if is_retiring {
            self.relieve(boot);
            self.fleet.forget_settled_departures(boot);
            if self.is_safe_to_remove(boot)
                && let Some(it) =
                    self.fleet.executor_mut(boot).filter(|it| it.departure == Departure::Leaving)
            {
                it.departure = Departure::Dismissed;
                self.order(boot, Order::Dismissed);
            }
        }
    }

    /// Whether a retiring executor is empty, and its disk has nothing that the store may lack.
    pub(super) fn is_safe_to_remove(&self, boot: Boot) -> bool {
        self.fleet.executor(boot).is_some_and(|it| it.is_empty())
            && !self.may_run_unreadable(boot)
            && self.audit.can_do_without(boot)
    }

    pub(super) fn may_run_unreadable(&self, boot: Boot) -> bool {
        !self.unreadable.is_empty()
            && self.fleet.executor(boot).is_some_and(|it| it.vitals.programs > 0)
    }

    /// Begins one move, if any is due.
    fn share_load(&mut self, giver: Boot) -> Option<()> {
        let (wish, millicores) = self.policies.load_sharing.next_move(
            self.fleet.executor(giver)?,
            &self.fleet,
            self.now,
        )?;
        let taker = self.grant(&wish).ok()?;
        self.policies.load_sharing.handle_move(giver, self.now);
        self.fleet.executor_mut(taker)?.history.expect(millicores);
        let history = &mut self.fleet.executor_mut(giver)?.history;
        history.expect(-millicores);
        history.shed_at = Some(self.now);
        Some(())
    }

    fn spread_sleepers(&mut self, boot: Boot) {
        let source = self.fleet.executor(boot);
        let wishes = source.map(|it| crowding::wishes(it, &self.fleet, self.now));
        let moved = wishes.iter().flatten().take_while(|wish| self.grant(wish).is_ok()).count();
        if let Some(source) = self.fleet.executor_mut(boot).filter(|_| moved > 0) {
            source.history.shed_at = Some(self.now);
        }
    }

    fn shed_load(&mut self, boot: Boot) {
        let Some(source) = self.fleet.executor(boot) else { return };
        let has_shed = match shedding::round(source, &self.fleet, self.now) {
            Round::Wait => source.history.is_recent(self.now),
            Round::Move(proposal) => self.grant_some(proposal),
            Round::Stop(programs) => {
                let text = format!("must leave {} at once, whose memory is full", source.name);
                for &(id, bytes) in &programs {
                    if self.fleet.change(id, |program| program.shed(bytes)) == Some(true) {
                        self.order_release(id, Ending::Shed);
                        self.record_event_of(id, text.clone());
                    }
                }
                !programs.is_empty()
            }
        };
        if let Some(source) = self.fleet.executor_mut(boot).filter(|_| has_shed) {
            source.history.shed_at = Some(self.now);
        }
    }
}

impl From<WhyNot> for Refusal {
    fn from(why: WhyNot) -> Self {
        let refusal = |kind| Refusal::no_executor(kind, &why);
        match why.is_for_lack_of_room() {
            true if why.is_for_slow_journal() => refusal(Overloaded)
                .help("check the journal nodes' disks and network, or try again later"),
            true => {
                refusal(Overloaded).help("add executors, stop some programs, or try again later")
            }
            // One that was evicted has been forgotten, and may be about to join again.
            false => refusal(Unavailable).help("see `driftwood status`, and start or undrain one"),
        }
    }
}
