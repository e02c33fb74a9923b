//! Brings a program up to its app's latest deployment.
//!
//! ```text
//!   new limits or rules:  Release ─▶ Released ─┐
//!                                              ├─▶ one commit: the spec, the history and the next epoch
//!   new code:             Upgrade ─▶ Upgraded ─┘
//! ```
//!
//! Like a move, an upgrade is not saved until it has happened. A leader that hears of one which it did
//! not order takes it for a release, and the old code goes on.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::upgrade::{NotUpgraded, Successor};
use driftwood_protocol::{Boot, Checkpoint, History, Layer, Position, ProgramId, Span, Spec};

use super::Cluster;
use super::fleet::Program;
use super::goals::require;
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, NoHandler, Pending};
use crate::view::{Ending, Refusal};

pub enum Upgrade {
    /// The present incarnation has been told to make way for this spec.
    Ordered { spec: Arc<Spec>, wait_ms: u64 },
    /// The last one was called off at this time.
    Refused(Duration, Refusal),
}

impl Program {
    /// The order that its owner is carrying out, if it is to get new code.
    pub fn upgrade_order(&self) -> Option<Order> {
        let Upgrade::Ordered { spec, wait_ms } = self.upgrade.as_deref()? else { return None };
        let (incarnation, spec, wait_ms) = (self.incarnation(), spec.clone(), *wait_ms);
        (spec.uid != self.spec.uid).then_some(Order::Upgrade { incarnation, spec, wait_ms })
    }

    fn take_ordered_spec(&mut self) -> Option<Arc<Spec>> {
        match *self.upgrade.take_if(|it| matches!(**it, Upgrade::Ordered { .. }))? {
            Upgrade::Ordered { spec, .. } => Some(spec),
            Upgrade::Refused(..) => None,
        }
    }
}

impl Cluster {
    /// Orders the upgrade whenever the program is free for it, so that it outlasts failovers and moves.
    pub(super) fn advance_upgrade(
        &mut self,
        id: ProgramId,
        wait_ms: u64,
        since: Duration,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let name = &program.spec.name;
        let cannot = |why: &str| Conflict.because(format!("cannot upgrade `{name}`: {why}"));
        if !program.needs_module() || program.record.stopping || program.removed {
            return Err(cannot("it has ended"));
        }
        match program.upgrade.as_deref() {
            Some(Upgrade::Ordered { .. }) => {
                return Err(Pending.because(format!("`{name}` is being upgraded")));
            }
            Some(Upgrade::Refused(at, refusal)) if *at >= since => return Err(refusal.clone()),
            _ => {}
        }
        let mut spec = self.apps.respecify(&program.spec)?;
        if spec == *program.spec {
            return match program.record.outcome {
                None if program.long_sleep().is_none() => {
                    require(program.is_live(), || self.describe(program))
                }
                _ => self.check_saved(&Key::Program(id)),
            };
        }
        self.check_quota(
            &spec.app,
            0,
            spec.memory_bytes.saturating_sub(program.spec.memory_bytes),
        )?;
        let Spec { module, edits, args, env, .. } = &*program.spec;
        // A running program has read its arguments and its environment, so those count as code.
        let is_in_place =
            (&spec.module, &spec.edits, &spec.args, &spec.env) == (module, edits, args, env);
        let Some(owner) = program.record.owner() else {
            return match program.record.outcome {
                Some(_) if !is_in_place => {
                    Err(cannot("it has failed, so it cannot give its state")
                        .help(format!("upgrade a fork of it: `driftwood fork {name} --name NEW`")))
                }
                None if program.long_sleep().is_none() => {
                    Err(Pending.because(self.describe(program)))
                }
                // Only the old code can give its state.
                None if !is_in_place => Err(Pending.because(match self.wake(id, None) {
                    Ok(()) => "it is being woken".to_owned(),
                    Err(why) => format!("it cannot be woken yet, since {why}"),
                })),
                _ => {
                    self.adopt_spec(id, Arc::new(spec));
                    Err(Pending.because("the metadata store has not confirmed it"))
                }
            };
        };
        require(program.is_movable(), || self.describe(program))?;

        if !is_in_place {
            // Effect keys are made from it, and the new code counts its own from one.
            spec.predecessor = Some(std::mem::replace(&mut spec.uid, self.leader.random_uid()));
        }
        let order = self.fleet.change(id, |program| {
            program.upgrade = Some(Box::new(Upgrade::Ordered { spec: Arc::new(spec), wait_ms }));
            program.upgrade_order()
        });
        match order.flatten() {
            Some(order) => self.order(owner, order),
            None => self.order_release(id, Ending::Upgraded),
        }
        Err(Pending.because("the upgrade has begun"))
    }

    /// Called as an incarnation ends, however it does. New limits and rules need only a new incarnation,
    /// which journals them.
    pub(super) fn settle_upgrade(&mut self, id: ProgramId, owner: Boot) {
        match self.fleet.change(id, Program::take_ordered_spec).flatten() {
            Some(spec) if self.fleet.program(id).is_some_and(|it| it.spec.uid == spec.uid) => {
                self.adopt_spec(id, spec)
            }
            Some(_) => self.order(owner, Order::Abandon(id)),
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
        let checkpoint = self.first_checkpoint(id, successor.files);
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        let is_ordered = checkpoint.is_some()
            && matches!(
                program.upgrade.as_deref(),
                Some(Upgrade::Ordered { spec, .. }) if spec.uid == successor.uid
            );
        let spec = if is_ordered { program.take_ordered_spec() } else { None };
        drop(program);
        // Its module may have been replaced and collected while the program was busy.
        let spec = spec.filter(|it| self.may_use_module(&it.module));
        self.close_released(
            owner,
            id,
            at,
            if spec.is_some() { Ending::Upgraded } else { Ending::GivenUp },
        );
        self.abandon_replica(id);
        // The log has records of that epoch, which no other incarnation must take for its own.
        self.fleet.change(id, |it| it.record.epoch = it.record.epoch.next());
        let Some(spec) = spec else {
            self.order(owner, Order::Abandon(id));
            return self.reassign(id, None);
        };
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        let record = &mut program.record;
        record.history = History::default();
        record.history.latest.checkpoint = checkpoint.unwrap_or_default();
        let trial = Span { epoch: record.epoch, log: owner, from: successor.from, to: Some(at) };
        record.history.latest.spans.push(trial);
        let is_stopping = record.stopping;
        drop(program);
        let may_stay =
            !is_stopping && self.fleet.executor(owner).is_some_and(|it| it.is_eligible());
        self.adopt_spec(id, spec);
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
        let (id, now) = (incarnation.program, self.now);
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        if program.upgrade_order().is_none() {
            return;
        }
        // Our order was ignored if an earlier leader's was under way, and is then given again.
        let is_ours = program.take_ordered_spec().is_some_and(|spec| spec.uid == uid);
        let name = program.spec.name.clone();
        let error = format!("`{name}` was not upgraded: {why}");
        let refusal = match why {
            _ if !is_ours => None,
            NotUpgraded::Interrupted(_) => None,
            NotUpgraded::NoHandler(_) => {
                Some(NoHandler.because(error).help("see docs/changing-programs.md"))
            }
            NotUpgraded::Busy(_) => {
                Some(Conflict.because(error).help("try again, or raise --wait"))
            }
            NotUpgraded::Refused(_) => Some(Conflict.because(error)),
        };
        program.upgrade = refusal.map(|refusal| Box::new(Upgrade::Refused(now, refusal)));
        drop(program);
        self.order(owner, Order::Abandon(id));
        let why = why.to_string();
        self.record_event(
            name,
            format!("was not upgraded: {}", why.lines().next().unwrap_or_default()),
        );
        self.progressed = true;
    }

    /// What the lineage of new code that has its files from `layers` begins with. There is none if some
    /// of them may be damaged, or have been deleted for newer ones.
    fn first_checkpoint(&self, id: ProgramId, layers: Vec<Layer>) -> Option<Checkpoint> {
        if layers.is_empty() {
            return Some(Checkpoint::default());
        }
        let history = &self.fleet.program(id)?.record.history;
        let checkpoint = history.admit(Checkpoint { layers, chunks: 0 }).ok()?;
        let is_newest = checkpoint.layers.last() >= history.latest.checkpoint.layers.last();
        (is_newest && !self.audit.is_damaged(id, &checkpoint))
            .then_some(Checkpoint { chunks: 0, ..checkpoint })
    }

    fn adopt_spec(&mut self, id: ProgramId, spec: Arc<Spec>) {
        self.use_module(&spec.module);
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        let old = std::mem::replace(&mut program.spec, spec.clone());
        program.is_spec_dirty = true;
        drop(program);
        self.release_module(&old.module, Key::Program(id));
        self.unsaved.urgently(Key::Program(id));
        let text = match spec.uid == old.uid {
            true => "has its app's latest limits and egress rules".to_owned(),
            false => format!("was upgraded to module {:.12}", spec.module.0),
        };
        self.record_event(spec.name.clone(), text);
    }
}
