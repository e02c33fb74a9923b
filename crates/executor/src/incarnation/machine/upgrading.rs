//! The steps of an upgrade, up to the end of the old code's incarnation.
//!
//! ```text
//!   Due ─▶ ReadingClock ─▶ Starting ─▶ Asking ─▶ TakingOver ─▶ the incarnation ends as `Upgraded`
//!                              └──────────┴───────────┴──▶ `NotUpgraded`, and the old code goes on
//! ```
//!
//! Nothing here is durable. If the incarnation ends in any other way, the upgrade has not happened.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Report;
use driftwood_protocol::upgrade::{NotUpgraded, STATE_BYTES_MAX, Successor};
use driftwood_protocol::{Position, Spec};
use driftwood_worker::{Command, Event};

use super::{Incarnation, State, ending};
use crate::incarnation::action::{Action, End, SuccessorAction};

/// The state, and the unacknowledged output of every stream.
const LEGACY_BYTES_MAX: usize = 3 * STATE_BYTES_MAX;

pub struct Upgrade {
    spec: Arc<Spec>,
    give_up_at: Duration,
    step: Step,
}

enum Step {
    /// The program is not live yet.
    Due,
    /// The new code's monotonic clock goes on from the old one's.
    ReadingClock,
    Starting,
    /// With what the old code has handed over so far.
    Asking(Vec<Bytes>),
    TakingOver,
}

impl Incarnation {
    pub(super) fn handle_upgrade(&mut self, spec: Arc<Spec>, give_up_at: Duration) {
        if self.upgrade.is_none() {
            self.upgrade = Some(Box::new(Upgrade { spec, give_up_at, step: Step::Due }));
            self.wake();
            self.begin_upgrade();
        }
    }

    pub(super) fn begin_upgrade(&mut self) {
        if let (Some(upgrade), State::Live(_)) = (&mut self.upgrade, &self.state)
            && matches!(upgrade.step, Step::Due)
        {
            upgrade.step = Step::ReadingClock;
            self.command(Command::ReadClock);
        }
    }

    pub(super) fn handle_upgrade_event(&mut self, now: Duration, event: Event) {
        let Some(Upgrade { spec, step, .. }) = self.upgrade.as_deref_mut() else { return };
        let (next, action) = match (&mut *step, event) {
            (Step::ReadingClock, Event::Clock(reading)) => {
                (Step::Starting, SuccessorAction::Start(spec.clone(), reading))
            }
            (Step::Asking(pieces), Event::Legacy(piece)) => {
                pieces.push(piece);
                if pieces.iter().map(Bytes::len).sum::<usize>() > LEGACY_BYTES_MAX {
                    self.handle_worker_lost(now, "its worker hands over too much".into());
                }
                return;
            }
            (Step::Asking(pieces), Event::HandedOver(Ok(()))) => {
                (Step::TakingOver, SuccessorAction::TakeOver(std::mem::take(pieces)))
            }
            (Step::Asking(_), Event::HandedOver(Err(why))) => return self.call_off_upgrade(why),
            _ => return,
        };
        *step = next;
        self.actions.push_back(Action::Successor(action));
    }

    pub(super) fn handle_successor(&mut self, outcome: Result<Position, NotUpgraded>) {
        let upgrade = match (&self.state, &mut self.upgrade) {
            (State::Ending(_, ending::Step::JournalingSuccessor), _) => return self.flush(),
            (State::Live(_), Some(upgrade)) => upgrade,
            _ => return,
        };
        match (&upgrade.step, outcome) {
            (Step::TakingOver, Ok(from)) => {
                let end = End::Upgraded(Successor { uid: upgrade.spec.uid.clone(), from });
                self.state = State::Ending(end, ending::Step::JournalingSuccessor);
                // This keeps the log's watermarks below the successor's chunks until a span names them.
                self.usage.chunks += 1;
                self.actions.push_back(Action::Successor(SuccessorAction::Journal));
            }
            (Step::TakingOver, Err(why)) => {
                self.command(Command::GoOn);
                self.call_off_upgrade(why);
            }
            (_, Ok(_)) => {
                let until = upgrade.give_up_at;
                upgrade.step = Step::Asking(Vec::new());
                self.command(Command::HandOver(until));
            }
            (_, Err(why)) => self.call_off_upgrade(why),
        }
    }

    fn call_off_upgrade(&mut self, why: NotUpgraded) {
        let Some(upgrade) = self.upgrade.take() else { return };
        let report = Report::NotUpgraded(self.id, upgrade.spec.uid.clone(), why);
        self.actions.extend([Action::Successor(SuccessorAction::Drop), Action::Answer(report)]);
    }
}
