//! Lets a program go only once its last entries have been read, since its memory is their only other copy.
//!
//! ```text
//!   Release ─▶ Running: most are read ─▶ Halted: the rest ─▶ `Released`
//!                        └──── one cannot be read ─┴───────▶ `NotReleased`, and it runs on
//! ```
//!
//! A release stalls users for a sync in any case. The halt adds one reading, of what was written during the first.

use std::time::Duration;

use driftwood_protocol::control::Report;
use driftwood_protocol::{Position, Span};

use super::{Incarnation, Live, State, ending};
use crate::incarnation::action::{Action, End, LogRead};

#[derive(Clone, Copy)]
pub enum Release {
    Running,
    /// The entries from this one on are still to be read.
    Halted(Position),
}

impl Incarnation {
    pub(super) fn handle_release(&mut self, now: Duration, unread_from: Position) {
        if !self.could_run_on() {
            self.end(now, End::Released);
        } else if self.release.is_none() {
            self.release = Some(Release::Running);
            self.actions.push_back(Action::ReadLog(self.span_from(unread_from)));
        }
    }

    /// What to read, while it must be given no input but the [answer](crate::incarnation::action::Input::LogRead).
    pub fn halted_for(&self) -> Option<Span> {
        let Some(Release::Halted(from)) = self.release else { return None };
        Some(self.span_from(from))
    }

    pub(super) fn handle_log_read(&mut self, now: Duration, read: LogRead) {
        match (self.release.take().filter(|_| self.could_run_on()), read) {
            (None, _) => self.end(now, End::Released),
            (Some(_), LogRead::Unread) => {
                self.actions.push_back(Action::Answer(Report::NotReleased(self.id)));
            }
            (Some(Release::Running), LogRead::Sound(end)) => {
                self.release = Some(Release::Halted(end))
            }
            (Some(Release::Halted(_)), LogRead::Sound(end)) => {
                self.state = State::Ending(End::Released, ending::Step::Flushing);
                self.drop_worker();
                self.handle_flushed(end);
            }
        }
    }

    fn could_run_on(&self) -> bool {
        matches!(self.state, State::Live(Live { parting: None, .. })) && self.stop.is_none()
    }

    fn span_from(&self, from: Position) -> Span {
        Span { from: from.max(self.span.from), ..self.span }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::control::Assignment;
    use driftwood_protocol::{Boot, Epoch, History};
    use driftwood_worker::Event;

    use super::*;
    use crate::incarnation::action::Input;
    use crate::mail::Mail;

    fn actions_after(incarnation: &mut Incarnation, input: Input) -> Vec<Action> {
        incarnation.handle(Duration::ZERO, input);
        std::iter::from_fn(|| incarnation.poll_action()).collect()
    }

    #[test]
    fn the_worker_goes_only_once_what_was_written_during_the_first_reading_has_been_read_too() {
        for last in [LogRead::Unread, LogRead::Sound(Position(12))] {
            let mut history = History::default();
            history.open(Epoch(1), Boot(1), Position(0));
            let (spec, permit, holders, witnesses, limits, anchors) = Default::default();
            let assignment =
                Assignment { spec, epoch: Epoch(1), history, permit, holders, witnesses };
            let it = &mut Incarnation::new(assignment, limits, anchors);
            actions_after(it, Input::Restored(Box::new(Ok(Default::default()))));
            actions_after(it, Input::Event(Event::Agreed));

            let first = actions_after(it, Input::Mail(Mail::Release(Position(5))));
            assert!(
                matches!(first[..], [Action::ReadLog(Span { from: Position(5), .. })]),
                "{first:?}"
            );
            assert!(actions_after(it, Input::LogRead(LogRead::Sound(Position(9)))).is_empty());
            assert_eq!(it.halted_for().map(|it| it.from), Some(Position(9)));

            let actions = actions_after(it, Input::LogRead(last));
            let is_refused =
                actions.iter().any(|it| matches!(it, Action::Answer(Report::NotReleased(_))));
            let is_dropped = actions.iter().any(|it| matches!(it, Action::DropWorker));
            let is_lost = last == LogRead::Unread;
            assert_eq!((is_refused, is_dropped, it.has_ended()), (is_lost, !is_lost, !is_lost));
            assert!(it.halted_for().is_none());
        }
    }
}
