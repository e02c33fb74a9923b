//! Shares each app's quota of turns among the executors, as [`driftwood_protocol::turn_quota`] describes.
//!
//! Only the quota is saved. A new leader asks every executor what it has, and gives out nothing until all have said.

mod ledger;

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::turn_quota::{ShareSerial, TurnShares, TurnUse};

use self::ledger::Ledger;
use super::Cluster;
use super::fleet::Fleet;
use super::names::Names;
use crate::records::Key;
use crate::view::{Refusal, RefusalKind};

/// A new leader does not know which turns were between executors when it took over, and lets them arrive.
const FIRST_GRANT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct TurnQuotas {
    ledgers: BTreeMap<String, Ledger>,
    /// The number of the last order.
    count: u64,
    /// The order that last asked each executor for a whole report. Earlier reports are of no use.
    asked_in: BTreeMap<Boot, u64>,
}

impl Cluster {
    /// Call it when the quotas may have changed.
    pub(super) fn adopt_turn_quotas(&mut self) {
        if self.update_ledgers() {
            let executors = Vec::from_iter(present(&self.fleet));
            executors.into_iter().for_each(|boot| self.ask_for_turns(boot));
        }
        self.share_turns();
    }

    /// Returns whether other apps are limited than before.
    fn update_ledgers(&mut self) -> bool {
        let (quotas, ledgers) = (&self.settings.record().quotas, &mut self.turn_quotas.ledgers);
        let before = ledgers.len();
        ledgers.retain(|app, _| quotas.get(app).is_some_and(|it| it.turns.is_some()));
        let kept = ledgers.len();
        for (app, limit) in quotas.iter().filter_map(|(app, it)| Some((app, it.turns?))) {
            match ledgers.get_mut(app) {
                Some(ledger) => ledger.set_limit(limit),
                None => _ = ledgers.insert(app.clone(), Ledger::new(limit, present(&self.fleet))),
            }
        }
        kept != before || kept != ledgers.len()
    }

    /// Tells an executor that has just connected which apps are limited.
    pub(super) fn restate_turn_quotas(&mut self, boot: Boot) {
        self.adopt_turn_quotas();
        self.ask_for_turns(boot);
    }

    fn ask_for_turns(&mut self, boot: Boot) {
        let TurnQuotas { ledgers, count, asked_in } = &mut self.turn_quotas;
        *count += 1;
        asked_in.insert(boot, *count);
        ledgers.values_mut().for_each(|it| it.handle_question(boot));
        let limited = Some(ledgers.keys().cloned().collect());
        self.send_shares(boot, TurnShares { limited, ..TurnShares::default() });
    }

    fn send_shares(&mut self, boot: Boot, shares: TurnShares) {
        let serial = ShareSerial { term: self.leader.term, count: self.turn_quotas.count };
        // One that is not connected is asked afresh when it is.
        if self.fleet.executor(boot).is_some_and(|it| it.presence.session.is_some()) {
            self.order(boot, Order::TurnShares(TurnShares { serial, ..shares }));
        }
    }

    pub(super) fn handle_turn_use(&mut self, boot: Boot, TurnUse { serial, apps }: TurnUse) {
        let TurnQuotas { ledgers, asked_in, .. } = &mut self.turn_quotas;
        let is_fresh = asked_in.get(&boot).is_some_and(|asked| *asked <= serial.count);
        if serial.term != self.leader.term || !is_fresh {
            return;
        }
        for (app, used) in apps {
            if let Some(ledger) = ledgers.get_mut(&app) {
                ledger.handle_use(boot, serial.count, used, self.now);
            }
        }
        self.progressed = true;
    }

    /// Call it while the evicted executor still owns its programs.
    pub(super) fn withhold_turns_of(&mut self, boot: Boot) {
        self.update_ledgers();
        self.turn_quotas.asked_in.remove(&boot);
        let owned =
            self.fleet.executor(boot).into_iter().flat_map(|it| self.fleet.each(it.owned()));
        let mut programs = BTreeMap::<_, Vec<_>>::new();
        for program in owned.filter(|it| self.turn_quotas.ledgers.contains_key(&it.spec.app)) {
            programs.entry(&program.spec.app).or_default().push(program.incarnation());
        }
        for (app, ledger) in &mut self.turn_quotas.ledgers {
            ledger.handle_eviction(boot, programs.remove(app).unwrap_or_default(), self.now);
        }
    }

    /// Call it in every tick.
    pub(super) fn share_turns(&mut self) {
        let (now, fleet) = (self.now, &self.fleet);
        let may_grant = now >= self.elected_at + FIRST_GRANT_AFTER;
        let number = self.turn_quotas.count + 1;
        let mut orders = BTreeMap::<Boot, TurnShares>::new();
        for (app, ledger) in &mut self.turn_quotas.ledgers {
            ledger.handle_tick(|left| has_arrived(fleet, left), now);
            for (boot, change) in ledger.review(number, may_grant) {
                orders.entry(boot).or_default().changes.insert(app.clone(), change);
            }
        }
        self.turn_quotas.count += u64::from(!orders.is_empty());
        orders.into_iter().for_each(|(boot, shares)| self.send_shares(boot, shares));
    }

    /// Whether the app's quota is saved, and no executor will let a turn begin beyond it.
    pub(super) fn check_quota_in_force(&self, app: &str) -> Result<(), Refusal> {
        self.check_saved(&Key::Settings)?;
        let unconfirmed =
            self.turn_quotas.ledgers.get(app).into_iter().flat_map(Ledger::unconfirmed);
        let names = unconfirmed.filter_map(|boot| Some(&self.fleet.executor(boot)?.name));
        match Names::from_iter(names).are("yet to confirm the quota of turns") {
            Some(text) => Err(RefusalKind::Pending.because(text)),
            None => Ok(()),
        }
    }
}

fn present(fleet: &Fleet) -> impl Iterator<Item = Boot> {
    fleet.executors().values().filter(|it| it.eviction.is_none()).map(|it| it.boot)
}

/// Whether the program has gone on from the incarnation that it `left`, or never will.
fn has_arrived(fleet: &Fleet, left: Incarnation) -> bool {
    fleet.program(left.program).is_none_or(|it| {
        it.has_ended() || it.long_sleep().is_some() || it.is_live() && it.incarnation() > left
    })
}
