//! Has an executor try an upgrade on a copy of a program. Nothing is saved, and the program is not told.

use std::sync::Arc;

use driftwood_protocol::control::Order;
use driftwood_protocol::dry_run::{DryRun, Findings};
use driftwood_protocol::{Boot, Spec};

use super::goals::Goal;
use super::policies::recovery;
use super::{Answer, Cluster, RequestId, SessionId};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Unavailable};

impl Cluster {
    /// An owner is asked itself, since only that knows how far its log is durable.
    pub(super) fn dry_run(&mut self, request: RequestId, name: &str) -> Result<Goal, Refusal> {
        let uid = self.leader.random_uid();
        let program = self.named_program(name)?;
        if program.record.outcome.is_some() || program.record.stopping {
            return Err(
                Conflict.because(format!("cannot upgrade `{name}`: it has ended or failed"))
            );
        }
        let (spec, mut history) = (program.spec.clone(), program.record.history.clone());
        let executor = match self.fleet.owner_of(program) {
            Some(owner) => {
                history.narrow(owner.vitals.watermarks);
                owner.boot
            }
            None if history.latest.spans.iter().any(|it| it.to.is_none()) => {
                return Err(Unavailable.because(format!("`{name}` is between two executors")));
            }
            None => self.place(&recovery::rescuer(program))?,
        };
        let latest = self.apps.respecify(&spec)?;
        let successor = Arc::new(Spec { uid, predecessor: Some(spec.uid.clone()), ..latest });
        let plan = self.apps.revisions(&spec.app)?.current().app.manifest.upgrade.clone();
        let is_paused = program.record.hold.is_paused();
        let order = DryRun { spec, history, is_paused, successor, plan };
        self.order(executor, Order::DryRun(request.0, Box::new(order)));
        Ok(Goal::Tried(executor, self.session_of(executor)))
    }

    /// An order, or its answer, may be lost with this.
    pub(super) fn session_of(&self, executor: Boot) -> Option<SessionId> {
        self.fleet.executor(executor)?.presence.session
    }

    pub(super) fn handle_tried(&mut self, request: u64, findings: Result<Box<Findings>, String>) {
        self.handle_reading(RequestId(request), Answer::Tried(findings));
    }
}
