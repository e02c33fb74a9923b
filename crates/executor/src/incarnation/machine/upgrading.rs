//! The steps of an upgrade, up to the end of the old code's incarnation.
//!
//! ```text
//!   Due ─▶ ReadingClock ─▶ Starting ─▶ Asking ─▶ TakingOver ─▶ the incarnation ends as `Upgraded`
//!                              └──────────┴───────────┴──▶ `NotUpgraded`, and the old code goes on
//! ```
//!
//! New code is started early, with a copy of `/tmp`, so that users do not wait for that. If the old code
//! has changed its files by the time that it hands over, the new code is started again with those. That also
//! goes for new code that has failed on the copy, in which a file may have been half written.
//!
//! Nothing here is durable. If the incarnation ends in any other way, the upgrade has not happened.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Report;
use driftwood_protocol::upgrade::{NotUpgraded, STATE_BYTES_MAX, Successor};
use driftwood_protocol::{Position, Spec};
use driftwood_worker::{Command, Event, Inheritance};

use super::{Incarnation, State, ending};
use crate::incarnation::action::{Action, End, SuccessorAction};

/// For the state with the unacknowledged output of every stream, and likewise for the files.
const LEGACY_BYTES_MAX: usize = 3 * STATE_BYTES_MAX;
/// Nobody is waiting meanwhile.
const START_WITHIN: Duration = Duration::from_secs(60);
/// Users are.
const START_AGAIN_WITHIN: Duration = Duration::from_secs(15);

pub struct Upgrade {
    spec: Arc<Spec>,
    give_up_at: Duration,
    step: Step,
    /// What the old code has handed over so far.
    files: Vec<Bytes>,
    legacy: Vec<Bytes>,
    /// Why the new code did not start with the early copy.
    false_start: Option<NotUpgraded>,
}

enum Step {
    /// The program is not live yet.
    Due,
    /// The new code's monotonic clock goes on from the old one's.
    ReadingClock,
    /// With what the new code has been started with.
    Starting(Inheritance),
    Asking(Inheritance),
    StartingAgain,
    TakingOver,
}

impl Incarnation {
    pub(super) fn handle_upgrade(&mut self, spec: Arc<Spec>, give_up_at: Duration) {
        if self.upgrade.is_none() {
            let (step, files, legacy) = (Step::Due, Vec::new(), Vec::new());
            self.upgrade = Some(Box::new(Upgrade {
                spec,
                give_up_at,
                step,
                files,
                legacy,
                false_start: None,
            }));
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
        let Some(Upgrade { spec, step, files, legacy, false_start, .. }) =
            self.upgrade.as_deref_mut()
        else {
            return;
        };
        let (next, action) = match (&*step, event) {
            (Step::ReadingClock | Step::Asking(_), Event::Files(piece)) if has_room(files) => {
                return files.push(piece);
            }
            (Step::Asking(_), Event::Legacy(piece)) if has_room(legacy) => {
                return legacy.push(piece);
            }
            (Step::ReadingClock | Step::Asking(_), Event::Files(_) | Event::Legacy(_)) => {
                return self.handle_worker_lost(now, "its worker hands over too much".into());
            }
            (Step::ReadingClock, Event::Clock(clock)) => {
                let given = Inheritance { clock, files: std::mem::take(files) };
                let start = SuccessorAction::Start(spec.clone(), given.clone(), START_WITHIN);
                (Step::Starting(given), start)
            }
            (Step::Asking(given), Event::HandedOver(Ok(()))) if given.files == *files => {
                if let Some(why) = false_start.take() {
                    self.command(Command::GoOn);
                    return self.call_off_upgrade(why);
                }
                (Step::TakingOver, SuccessorAction::TakeOver(std::mem::take(legacy)))
            }
            (Step::Asking(given), Event::HandedOver(Ok(()))) => {
                let given = Inheritance { clock: given.clock, files: std::mem::take(files) };
                (
                    Step::StartingAgain,
                    SuccessorAction::Start(spec.clone(), given, START_AGAIN_WITHIN),
                )
            }
            (Step::Asking(_), Event::HandedOver(Err(why))) => {
                let why = false_start.take().unwrap_or(why);
                return self.call_off_upgrade(why);
            }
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
            (Step::StartingAgain, Ok(_)) => {
                upgrade.step = Step::TakingOver;
                let take_over = SuccessorAction::TakeOver(std::mem::take(&mut upgrade.legacy));
                self.actions.push_back(Action::Successor(take_over));
            }
            (Step::StartingAgain | Step::TakingOver, Err(why)) => {
                self.command(Command::GoOn);
                self.call_off_upgrade(why);
            }
            (Step::Starting(given), started)
                if started.is_ok()
                    || !given.files.is_empty()
                        && matches!(started, Err(NotUpgraded::Refused(_))) =>
            {
                let until = upgrade.give_up_at;
                upgrade.false_start = started.err();
                upgrade.step = Step::Asking(given.clone());
                self.command(Command::HandOver(until));
            }
            (_, Ok(_)) => unreachable!("new code has done a step that it was not given"),
            (_, Err(why)) => self.call_off_upgrade(why),
        }
    }

    fn call_off_upgrade(&mut self, why: NotUpgraded) {
        let Some(upgrade) = self.upgrade.take() else { return };
        let report = Report::NotUpgraded(self.id, upgrade.spec.uid.clone(), why);
        self.actions.extend([Action::Successor(SuccessorAction::Drop), Action::Answer(report)]);
    }
}

fn has_room(pieces: &[Bytes]) -> bool {
    pieces.iter().map(Bytes::len).sum::<usize>() <= LEGACY_BYTES_MAX
}
