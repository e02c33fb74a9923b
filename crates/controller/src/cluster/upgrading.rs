//! Carries out the steps of [upgrades](super::upgrades).

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::refuge::Refuge;
use driftwood_protocol::upgrade::{NotUpgraded, Successor};
use driftwood_protocol::{Boot, Position, ProgramId, Spec};

use super::Cluster;
use super::fleet::Program;
use super::upgrades::{Step, Wanted, Way};
use crate::records::{Key, Overrides};
use crate::view::RefusalKind::Pending;
use crate::view::{Ending, Refusal, Upgrade};

const WAIT_MS_DEFAULT: u64 = 120_000;

impl Cluster {
    pub(super) fn advance_upgrade(
        &mut self,
        id: ProgramId,
        &Upgrade { wait_ms, keep_code, drop_files }: &Upgrade,
        since: Duration,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let app = self.apps.latest(&program.spec.app)?;
        let serial = self.last_rollout_of(program);
        let (spec, overrides) = match keep_code {
            true => (program.spec.with_limits(app.limits()), Overrides::limits(serial)),
            false => (self.apps.respecify(&program.spec)?, Overrides::all(serial)),
        };
        let wanted = Wanted {
            spec,
            plan: app.manifest.upgrade.clone(),
            wait_ms: wait_ms.unwrap_or(WAIT_MS_DEFAULT),
            drop_files,
            overrides,
            is_rollouts: false,
        };
        self.advance_to(id, wanted, since)?;
        self.make_ordinary(id)
    }

    /// Call it until it says anything but `Pending`.
    pub(super) fn advance_to(
        &mut self,
        id: ProgramId,
        mut wanted: Wanted,
        since: Duration,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let way = match program.next_upgrade_step(&wanted, since, self.now)? {
            Step::Wait => return Err(Pending.because(self.describe(program))),
            Step::Done => {
                self.add_overrides(id, wanted.overrides);
                return Ok(());
            }
            Step::Refused(refusal) => {
                self.fleet.change(id, Program::handle_refusal_told);
                return Err(refusal);
            }
            Step::AwaitCommit => {
                self.add_overrides(id, wanted.overrides);
                return self.check_saved(&Key::Program(id));
            }
            Step::Change(way) => way,
        };
        let spec = &mut wanted.spec;
        let more_bytes = spec.memory_bytes.saturating_sub(program.memory_limit_bytes());
        self.check_quota(&spec.app, 0, more_bytes)?;
        match way {
            Way::Adopt => {
                self.adopt_spec(id, Arc::new(wanted.spec), wanted.overrides);
                return self.check_saved(&Key::Program(id));
            }
            Way::Wake => {
                return Err(Pending.because(match self.wake(id, None) {
                    Ok(()) => "it is being woken".to_owned(),
                    Err(why) => format!("it cannot be woken yet, since {why}"),
                }));
            }
            Way::Release => {
                if let (Some(_), Some(owner)) = (program.upgrade_order(), program.record.owner()) {
                    self.order(owner, Order::Abandon(id));
                }
                self.fleet.change(id, |program| program.begin_upgrade(wanted));
                self.order_release(id, Ending::Upgraded);
            }
            Way::HandOver(owner) => {
                self.check_metadata()?;
                self.check_room_for_way_back(program, wanted.is_rollouts)?;
                self.handing_over.insert(id);
                // Effect keys are made from it, and the new code counts its own from one.
                spec.predecessor = Some(std::mem::replace(&mut spec.uid, self.leader.random_uid()));
                self.fleet.change(id, |program| program.begin_upgrade(wanted));
                let order = self.fleet.program(id).and_then(Program::upgrade_order);
                order.into_iter().for_each(|order| self.order(owner, order));
            }
        }
        Err(Pending.because("the upgrade has begun"))
    }

    /// If the old code has handed over already, it goes on from its journal.
    pub(super) fn withdraw_rollouts_order(&mut self, id: ProgramId) {
        let ordered = self.fleet.program(id).filter(|it| it.has_rollouts_order());
        if let Some(owner) = ordered.and_then(|it| it.record.owner()) {
            self.fleet.change(id, |program| program.upgrade = None);
            self.order(owner, Order::Abandon(id));
        }
    }

    /// Once the old code has handed over, neither code runs until a commit has landed.
    pub(super) fn withdraw_upgrades_in_an_outage(&mut self) {
        let is_out = self.check_metadata().is_err();
        for id in std::mem::take(&mut self.handing_over) {
            let ordered = self.fleet.program(id).filter(|it| it.upgrade_order().is_some());
            match ordered.and_then(|it| it.record.owner()) {
                Some(owner) if is_out => {
                    self.fleet.change(id, |program| program.upgrade = None);
                    self.order(owner, Order::Abandon(id));
                }
                Some(_) => _ = self.handing_over.insert(id),
                None => {}
            }
        }
    }

    /// Called as an incarnation ends, however it does. New limits and rules need only a new incarnation,
    /// which journals them.
    pub(super) fn settle_upgrade(&mut self, id: ProgramId, owner: Boot) {
        match self.fleet.program(id).and_then(Program::ordered_spec) {
            Some((spec, overrides))
                if self.fleet.program(id).is_some_and(|it| it.spec.uid == spec.uid) =>
            {
                self.adopt_spec(id, spec, overrides)
            }
            Some((spec, _)) => {
                let why = NotUpgraded::Interrupted("its executor lost it or gave it up".into());
                self.fleet.change(id, |it| it.handle_not_upgraded(&spec.uid, &why, true, self.now));
                self.order(owner, Order::Abandon(id));
            }
            None => {}
        }
    }

    pub(super) fn handle_upgraded(
        &mut self,
        owner: Boot,
        id: ProgramId,
        at: Position,
        successor: Successor,
    ) {
        let Some(program) = self.fleet.program(id) else { return };
        let history = program.history_of_successor(owner, at, successor, &self.audit);
        let upgraded = history.and_then(|history| Some((program.ordered_spec()?, history)));
        let is_stopping = program.record.stopping;
        // The release may have been withdrawn, and its module collected, while the program was busy.
        let upgraded = upgraded.filter(|((spec, _), _)| program.is_still_due(spec, &self.apps));
        let upgraded = upgraded.filter(|((spec, _), _)| self.may_use_module(&spec.module));
        let ending = if upgraded.is_some() { Ending::Upgraded } else { Ending::GivenUp };
        self.fleet.change(id, |it| it.upgrade.take_if(|_| upgraded.is_some()));
        self.close_released(owner, id, at, ending);
        self.abandon_replica(id);
        // The log has records of that epoch, which no other incarnation must take for its own.
        self.fleet.change(id, |it| it.record.epoch = it.record.epoch.next());
        let Some(((spec, overrides), history)) = upgraded else {
            self.order(owner, Order::Abandon(id));
            return self.reassign(id, None);
        };
        self.close_history(id, None);
        let Some(Program { spec: old, record, .. }) = self.fleet.program(id) else { return };
        let revisions = self.apps.revisions(&old.app).ok();
        let old_code = revisions.and_then(|it| it.old_code(old, record.hold.is_paused()));
        if self.apps.note_run(Some(old), &spec) {
            self.unsaved.urgently(Key::App(spec.app.clone()));
        }
        self.keep_way_back(id, old_code.clone());
        self.fleet.change(id, |program| {
            program.record.end_pause();
            let lineage = std::mem::replace(&mut program.record.history, history).latest;
            program.record.history.refuge =
                old_code.is_some().then(|| Box::new(Refuge { lineage, old_code, age: 0 }));
        });
        let may_stay =
            !is_stopping && self.fleet.executor(owner).is_some_and(|it| it.is_eligible());
        self.adopt_spec(id, spec, overrides);
        if may_stay {
            self.begin_incarnation(id, owner);
        } else {
            self.order(owner, Order::Abandon(id));
            self.reassign(id, Some(owner));
        }
    }

    pub(super) fn handle_not_upgraded(
        &mut self,
        owner: Boot,
        incarnation: Incarnation,
        uid: &str,
        why: &NotUpgraded,
    ) {
        let id = incarnation.program;
        if self.fleet.change(id, |it| it.handle_not_upgraded(uid, why, false, self.now))
            == Some(true)
        {
            self.order(owner, Order::Abandon(id));
            // A rollout asks a busy program again and again.
            if !matches!(why, NotUpgraded::Busy(_)) {
                let why = why.to_string();
                let text = format!("was not upgraded: {}", why.lines().next().unwrap_or_default());
                self.record_event_of(id, text);
            }
            self.progressed = true;
        }
    }

    /// Returns the spec that the program had.
    pub(super) fn replace_spec(&mut self, id: ProgramId, spec: Arc<Spec>) -> Option<Arc<Spec>> {
        self.use_module(&spec.module);
        let mut program = self.fleet.program_mut(id)?;
        let old = std::mem::replace(&mut program.spec, spec);
        (program.is_spec_dirty, program.upgrade) = (true, None);
        program.record.has_failed_under_limits = false;
        program.keep_former_spec(&old);
        drop(program);
        self.release_module(&old.module, Key::Program(id));
        self.review_archive_soon(id);
        self.unsaved.urgently(Key::Program(id));
        Some(old)
    }

    fn adopt_spec(&mut self, id: ProgramId, spec: Arc<Spec>, overrides: Overrides) {
        let Some(old) = self.replace_spec(id, spec.clone()) else { return };
        self.fleet.change(id, |it| it.record.overrides = it.record.overrides.and(overrides));
        self.sort_in_roll(id);
        if spec.uid == old.uid {
            self.note_new_limits(&old);
        }
        let text = match spec.uid == old.uid {
            true => "has its app's latest limits and egress rules".to_owned(),
            false => format!("was upgraded to module {:.12}", spec.module.0),
        };
        self.record_event(spec.name.clone(), text);
    }
}
