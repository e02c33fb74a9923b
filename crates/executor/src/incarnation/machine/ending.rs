//! The steps from the decision to end an incarnation to its last report.

use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{self, Outcome, Status};
use driftwood_protocol::link::{Retirement, ToAnchor};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Boot, Offset, Position};
use driftwood_worker::Command;

use super::{Incarnation, Live, State};
use crate::incarnation::action::{Action, Awaiting, End};
use crate::mail::{News, Query, Urgency};

/// A guest can keep its worker in one host call for longer than a stop may take.
const CONSOLE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long its worker has to say that a guest has stopped. Some computations cannot be interrupted.
const OBEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Only a program that is over goes through the first two.
pub enum Step {
    /// Its stdout and stderr stay readable after it has gone.
    ReadingConsole {
        until: Option<Duration>,
    },
    SavingConsole,
    /// The records of new code that has taken over are being appended.
    JournalingSuccessor,
    /// Its span can be closed once all its records are durable.
    Flushing,
}

#[derive(Clone, Copy)]
pub enum Stop {
    /// The program must be rebuilt first, however long that takes.
    Due,
    /// Its worker has until then to answer.
    Ordered { until: Duration },
}

/// The guest runs no more, and its worker is sending what anchors lack.
pub struct Parting {
    outcome: Outcome,
    /// The anchors that may lack output, once users at the others have waited long enough, and what those are told.
    held_up_by: Option<(Vec<Boot>, Farewell)>,
}

type Farewell = fn(Retirement) -> ToAnchor;

impl Incarnation {
    /// The guest stops at once, and its worker first sends what anchors lack.
    pub(super) fn handle_stop(&mut self, now: Duration) {
        let may_owe_output = match &self.state {
            State::Live(_) => {
                if let None | Some(Stop::Due) = self.stop {
                    self.stop = Some(Stop::Ordered { until: now + OBEY_TIMEOUT });
                }
                return self.command(Command::Part);
            }
            State::Asleep(asleep) => asleep.may_owe_output(),
            State::Restoring(_) | State::Agreeing(_) => self.contacts.may_lack_output(),
            State::Ending(..) | State::Ended => false,
        };
        if !may_owe_output {
            return self.conclude(now);
        }
        self.stop = Some(Stop::Due);
        self.wake();
    }

    /// The program has been rebuilt.
    pub(super) fn resume_stop(&mut self, now: Duration) {
        if self.stop.is_some() {
            self.handle_stop(now);
        }
    }

    pub(super) fn stop_deadline(&self) -> Option<Duration> {
        match (self.stop, &self.state) {
            (Some(Stop::Ordered { until }), State::Live(Live { parting: None, .. })) => Some(until),
            _ => None,
        }
    }

    /// A replay brings back all that the guest has written, and ends before what it is stuck in.
    pub(super) fn handle_stop_timeout(&mut self, now: Duration) {
        match self.contacts.is_empty() {
            true => self.conclude(now),
            false => self.end(now, End::GivenUp("its worker did not answer a stop".into())),
        }
    }

    pub(super) fn handle_parting(&mut self, outcome: Outcome) {
        if let Outcome::Failed(why) = &outcome {
            tracing::error!(why, "the program has failed");
        }
        if let State::Live(live) = &mut self.state {
            live.parting = Some(Box::new(Parting { outcome, held_up_by: None }));
        }
    }

    /// Users at its other anchors are not to wait for these.
    pub(super) fn handle_held_up(&mut self, anchors: Vec<Boot>, farewell: Farewell) {
        if let State::Live(Live { parting: Some(parting), .. }) = &mut self.state {
            parting.held_up_by = Some((anchors, farewell));
            self.actions.push_back(Action::Sync(Awaiting::Dismissal));
            self.tell(News::Status(self.id, Status::Ending));
        }
    }

    /// The anchor may have users who came after the others were dismissed. The leader cannot turn them away,
    /// since the program has not ended yet.
    pub(super) fn dismiss_latecomer(&mut self, anchor: Boot) {
        if let State::Live(Live { parting: Some(parting), .. }) = &self.state
            && parting.held_up_by.as_ref().is_some_and(|(anchors, _)| !anchors.contains(&anchor))
        {
            self.actions.push_back(Action::Sync(Awaiting::Dismissal));
        }
    }

    pub(super) fn dismiss_others(&mut self) {
        let State::Live(Live { parting: Some(parting), .. }) = &self.state else { return };
        let Some((held_up_by, farewell)) = &parting.held_up_by else { return };
        for (anchor, link) in self.contacts.links(&self.anchors) {
            if !held_up_by.contains(&anchor) {
                let message = farewell(self.retirement());
                self.actions.push_back(Action::Send(anchor, link, message, Urgency::AtOnce));
            }
        }
    }

    /// Ends the program, whatever is left of its output. A stop would delete the state that a failure keeps.
    pub(super) fn conclude(&mut self, now: Duration) {
        let outcome = match &self.state {
            State::Live(Live { parting: Some(parting), .. }) => parting.outcome.clone(),
            _ => Outcome::Stopped,
        };
        self.end(now, End::Ended(outcome));
    }

    pub(super) fn end(&mut self, now: Duration, end: End) {
        if !matches!(self.state, State::Ending(..) | State::Ended) {
            self.begin_end(now, end);
        }
    }

    pub(super) fn begin_end(&mut self, now: Duration, end: End) {
        let is_over = matches!(end, End::Ended(_));
        let until = (end == End::Ended(Outcome::Stopped)).then_some(now + CONSOLE_TIMEOUT);
        let reading = Step::ReadingConsole { until };
        match std::mem::replace(&mut self.state, State::Ending(end, reading)) {
            State::Live(_) if is_over => {
                self.actions.push_back(Action::Command(Command::ReadConsole(Offset::default())));
            }
            State::Asleep(asleep) if is_over => {
                self.save_console(asleep.sleeper.console(Offset::default()));
            }
            _ => self.flush(),
        }
    }

    pub(super) fn handle_worker_lost(&mut self, now: Duration, why: String) {
        match self.state {
            State::Ending(_, Step::ReadingConsole { .. }) => self.flush(),
            State::Ending(..) | State::Ended => {}
            _ => {
                tracing::error!(why, "giving the program up");
                self.begin_end(now, End::GivenUp(why));
            }
        }
    }

    /// The answers to operators' questions come first.
    pub(super) fn handle_last_words(&mut self, excerpt: Excerpt) {
        match self.queries.iter().position(|(_, query)| matches!(query, Query::Console(_))) {
            Some(index) => _ = self.queries.remove(index),
            None => self.save_console(excerpt),
        }
    }

    fn save_console(&mut self, excerpt: Excerpt) {
        if let State::Ending(_, step @ Step::ReadingConsole { .. }) = &mut self.state {
            *step = Step::SavingConsole;
            self.drop_worker();
            self.actions.push_back(Action::SaveConsole(excerpt));
        }
    }

    pub(super) fn flush(&mut self) {
        let State::Ending(_, step) = &mut self.state else { return };
        *step = Step::Flushing;
        self.drop_worker();
        self.actions.push_back(Action::Sync(Awaiting::End));
    }

    /// Closes the program's connections. That must follow a new entry: a zombie's program can end
    /// without adding to its log, and an anchor that its successor has not reached would believe it.
    fn retirement(&self) -> Retirement {
        let control::Incarnation { program, epoch } = self.id;
        Retirement { program, epoch }
    }

    /// All its records lie before `at`.
    pub(super) fn handle_flushed(&mut self, at: Position) {
        let State::Ending(end, _) = std::mem::replace(&mut self.state, State::Ended) else {
            return;
        };
        self.tell_anchors(&ToAnchor::Left(self.id.program, self.id.epoch));
        let status = match end {
            End::Released => Status::Released(at),
            End::PutAway(resting) => {
                StopPoint::PutAway.reach("");
                Status::PutAway(at, resting)
            }
            End::Upgraded(successor) => Status::Upgraded(at, successor),
            End::GivenUp(why) => Status::GivenUp(at, why),
            End::Unrestorable(why) => Status::Unrestorable(at, why),
            End::Unreadable(why) => Status::Unreadable(at, why),
            End::NoRoom(bytes) => Status::NoRoom(at, bytes),
            // Another executor's replay may not diverge, so this is not final until the leader has saved
            // it. The leader then has the connections closed.
            End::Ended(outcome @ Outcome::Diverged(_)) => Status::Ended(at, outcome),
            End::Ended(outcome) => {
                self.tell_anchors(&ToAnchor::Retire(self.retirement()));
                Status::Ended(at, outcome)
            }
        };
        if !self.has_written {
            self.tell(News::WroteNothing(self.id));
        }
        self.tell(News::Status(self.id, status));
    }

    pub(super) fn drop_worker(&mut self) {
        (self.usage.memory_bytes, self.asked) = (0, None);
        self.actions.push_back(Action::DropWorker);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_protocol::control::Assignment;
    use driftwood_protocol::{Boot, Epoch, History};
    use driftwood_worker::{Anchor, Event, LinkId};

    use super::*;
    use crate::incarnation::CheckpointLimits;
    use crate::incarnation::action::Input;
    use crate::restore::RestoreError;

    fn actions_after(incarnation: &mut Incarnation, input: Input) -> Vec<Action> {
        incarnation.handle(Duration::ZERO, input);
        std::iter::from_fn(|| incarnation.poll_action()).collect()
    }

    #[test]
    fn an_ending_closes_no_connection_until_a_new_entry_is_durable_and_a_divergence_never_does() {
        for diverges in [true, false] {
            let assignment = Assignment {
                holders: Vec::new(),
                witnesses: Vec::new(),
                spec: Arc::default(),
                epoch: Epoch(2),
                history: History::default(),
                permit: Default::default(),
            };
            let anchor = Anchor { link: Some(LinkId(1)), ..Anchor::default() };
            let (limits, anchors) =
                (CheckpointLimits::default(), Arc::new([(Boot(1), anchor)].into()));
            let mut incarnation = Incarnation::new(assignment, limits, anchors);
            incarnation.handle_sought(Boot(1));
            let retires =
                |action: &Action| matches!(action, Action::Send(.., ToAnchor::Retire(_), _));

            let error = RestoreError::Diverged { why: "a bit flipped".into(), with_drafts: false };
            let actions = if diverges {
                actions_after(&mut incarnation, Input::Restored(Box::new(Err(error))))
            } else {
                incarnation.end(Duration::ZERO, End::Ended(Outcome::Stopped));
                std::iter::from_fn(|| incarnation.poll_action()).collect()
            };
            assert!(!actions.iter().any(retires), "{actions:?}");
            assert!(matches!(actions.last(), Some(Action::Sync(Awaiting::End))), "{actions:?}");

            let actions =
                actions_after(&mut incarnation, Input::Synced(Awaiting::End, Position(7)));
            assert_eq!(actions.iter().any(retires), !diverges, "{actions:?}");
        }
    }

    fn successor_with_a_witness() -> Incarnation {
        let mut history = History::default();
        history.open(Epoch(2), Boot(2), Position(0));
        let (spec, permit, holders, limits, anchors) = Default::default();
        let witnesses = vec![Boot(1)];
        let assignment = Assignment { spec, epoch: Epoch(2), history, permit, holders, witnesses };
        Incarnation::new(assignment, limits, anchors)
    }

    #[test]
    fn a_worker_that_does_not_answer_a_stop_is_rebuilt_for_its_output_and_one_that_does_has_no_limit()
     {
        for answers in [false, true] {
            let mut incarnation = successor_with_a_witness();
            actions_after(&mut incarnation, Input::Restored(Box::new(Ok(Default::default()))));
            actions_after(&mut incarnation, Input::Event(Event::Agreed));
            incarnation.handle_stop(Duration::ZERO);
            if answers {
                actions_after(&mut incarnation, Input::Event(Event::Parting(Outcome::Stopped)));
                assert_eq!(incarnation.deadline(), None);
            } else {
                incarnation.handle_timeout(OBEY_TIMEOUT);
                assert!(matches!(incarnation.state, State::Ending(End::GivenUp(_), _)));
            }
        }
    }

    #[test]
    fn an_anchor_that_asks_while_another_holds_up_the_end_is_dismissed_after_a_new_entry() {
        let mut incarnation = successor_with_a_witness();
        actions_after(&mut incarnation, Input::Restored(Box::new(Ok(Default::default()))));
        actions_after(&mut incarnation, Input::Event(Event::Agreed));
        actions_after(&mut incarnation, Input::Event(Event::Parting(Outcome::Stopped)));
        let dismisses = |incarnation: &mut Incarnation, anchor| {
            let actions =
                actions_after(incarnation, Input::Mail(crate::mail::Mail::Sought(anchor)));
            actions.iter().any(|it| matches!(it, Action::Sync(Awaiting::Dismissal)))
        };
        assert!(!dismisses(&mut incarnation, Boot(2)));
        actions_after(&mut incarnation, Input::Event(Event::HeldUpBy(vec![Boot(1)])));
        assert!(dismisses(&mut incarnation, Boot(2)) && !dismisses(&mut incarnation, Boot(1)));
    }

    #[test]
    fn a_rebuilt_worker_hears_of_a_stop_before_it_goes_live() {
        let mut incarnation = successor_with_a_witness();
        incarnation.handle_stop(Duration::ZERO);
        actions_after(&mut incarnation, Input::Restored(Box::new(Ok(Default::default()))));
        let actions = actions_after(&mut incarnation, Input::Event(Event::Agreed));
        let first = actions
            .iter()
            .find(|it| matches!(it, Action::Command(Command::Part | Command::GoLive { .. })));
        assert!(matches!(first, Some(Action::Command(Command::Part))), "{actions:?}");
    }

    #[test]
    fn anchors_are_told_that_a_program_has_left() {
        let assignment = Assignment {
            holders: Vec::new(),
            witnesses: Vec::new(),
            spec: Arc::default(),
            epoch: Epoch(2),
            history: History::default(),
            permit: Default::default(),
        };
        let anchor = Anchor { link: Some(LinkId(1)), ..Anchor::default() };
        let (limits, anchors) = (CheckpointLimits::default(), Arc::new([(Boot(1), anchor)].into()));
        let mut incarnation = Incarnation::new(assignment, limits, anchors);
        incarnation.handle_sought(Boot(1));
        incarnation.end(Duration::ZERO, End::Released);
        let actions = actions_after(&mut incarnation, Input::Synced(Awaiting::End, Position(7)));
        let tells =
            |it: &Action| matches!(it, Action::Send(Boot(1), _, ToAnchor::Left(_, Epoch(2)), _));
        assert!(actions.iter().any(tells), "{actions:?}");
    }
}
