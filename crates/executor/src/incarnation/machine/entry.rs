//! One program's side of [admission](crate::admission): who waits for its next turn, and letting them in.
//!
//! A sleeper is not woken for a turn that must wait. It drops the input, which comes again when it attaches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::turn::{Cause, Turn};
use driftwood_protocol::{Boot, Frame, StreamId};
use driftwood_worker::{Asking, Command, LinkId, Precedence, Speech};

use super::{Incarnation, State};
use crate::admission::{QUIET_AFTER, Stage};
use crate::incarnation::action::Action;

#[derive(Default)]
pub struct Entry {
    /// The anchors at which requests wait, with the links on which they said so.
    anchors: BTreeMap<Boot, LinkId>,
    /// Whether its worker keeps an input back, and whether that is a request.
    worker: Option<bool>,
    /// The streams whose input it has dropped in its sleep.
    unheard: BTreeSet<StreamId>,
    has_unheard_request: bool,
    speech: Speech,
    leave: Option<Leave>,
    is_in_turn: bool,
    is_limited: bool,
    pub precedence: Precedence,
    /// What the admission was last told, or has made of that.
    stage: Stage,
}

/// A turn may begin, and has not been seen to.
struct Leave {
    /// Its user may have gone meanwhile. This does not run out while the program is being woken.
    until: Duration,
    is_used: bool,
}

impl Entry {
    /// Whether the program must stay awake, since its worker has an alarm that would wake it again.
    pub fn keeps_awake(&self) -> bool {
        self.worker.is_some() || self.leave.is_some()
    }

    /// Whether no turn is under way, or waits.
    pub fn is_idle(&self) -> bool {
        self.stage == Stage::Idle
    }

    pub fn has_waiting_requests(&self) -> bool {
        !self.anchors.is_empty() || self.has_unheard_request
    }

    pub fn asking(&self) -> Asking {
        if self.is_limited { Asking::Always } else { Asking::ForNewWork }
    }

    pub fn handle_worker_waiting(&mut self, has_request: bool) {
        self.worker = Some(has_request);
    }

    pub fn handle_turn(&mut self, turn: Turn) {
        self.is_in_turn = turn.is_under_way();
        self.leave.take_if(|it| it.is_used || turn.is_under_way());
        self.worker = self.worker.filter(|_| !turn.is_under_way());
    }

    fn forget_unheard(&mut self) {
        self.unheard.clear();
        self.has_unheard_request = false;
    }

    pub fn handle_let_in(&mut self, now: Duration) {
        // Otherwise it has said something else since, which the admission has gone by.
        if let Stage::Waiting { .. } = self.stage {
            self.leave = Some(Leave { until: now + QUIET_AFTER, is_used: false });
        }
    }
}

impl Incarnation {
    pub(super) fn handle_anchor_waiting(&mut self, anchor: Boot, waits: bool) {
        match self.anchors.get(&anchor).and_then(|it| it.link).filter(|_| waits) {
            Some(link) => self.entry.anchors.insert(anchor, link),
            None => self.entry.anchors.remove(&anchor),
        };
    }

    pub(super) fn handle_limited(&mut self, is_limited: bool) {
        self.entry.is_limited = is_limited;
        self.command(Command::Admission(self.entry.asking()));
    }

    pub(super) fn handle_precedence(&mut self, precedence: Precedence) {
        self.entry.precedence = precedence;
        self.command(Command::Precedence(precedence));
    }

    /// Returns whether the frame is for a sleeper's next turn, and must wait with it.
    pub(super) fn sleeps_through(
        &mut self,
        now: Duration,
        stream: StreamId,
        frame: &Frame,
    ) -> bool {
        let (State::Asleep(asleep), entry) = (&self.state, &mut self.entry) else { return false };
        let cause = asleep.sleeper.turn_begun_by(stream, frame);
        let waits = matches!(cause, Some(Cause::Request | Cause::Message))
            || entry.unheard.contains(&stream);
        let is_piece =
            matches!(frame, Frame::Data { .. }) && !entry.has_unheard_request && !entry.is_limited;
        if waits && is_piece && entry.speech.handle_piece(now) {
            return false;
        }
        if waits && entry.leave.is_none() {
            entry.unheard.insert(stream);
            entry.has_unheard_request |= cause == Some(Cause::Request);
        }
        waits && entry.leave.is_none()
    }

    pub(super) fn entry_deadline(&self) -> Option<Duration> {
        let is_waking = matches!(self.state, State::Restoring(_) | State::Agreeing(_));
        self.entry.leave.as_ref().filter(|_| !is_waking).map(|it| it.until)
    }

    /// Must follow every input.
    pub(super) fn advance_entry(&mut self, now: Duration) {
        let Self { entry, anchors, state, actions, .. } = self;
        match state {
            State::Asleep(asleep) => {
                (entry.is_in_turn, entry.worker) = (!asleep.sleeper.is_idle(), None)
            }
            State::Restoring(_) | State::Agreeing(_) => {
                entry.leave.iter_mut().for_each(|it| it.until = now + QUIET_AFTER);
            }
            // What it dropped in its sleep has come again, and its worker decides on that.
            State::Live(_) if entry.worker.is_some() || entry.is_in_turn => entry.forget_unheard(),
            State::Live(_) => {}
            State::Ending(..) | State::Ended => {
                if entry.is_limited && entry.stage == Stage::UnderWay {
                    actions.push_back(Action::LeaveInTurn);
                }
                *entry = Entry { stage: entry.stage, ..Entry::default() }
            }
        }
        entry.leave.take_if(|it| it.until <= now);
        if !entry.anchors.is_empty() {
            entry
                .anchors
                .retain(|boot, link| anchors.get(boot).and_then(|it| it.link) == Some(*link));
        }
        let may_enter = entry.is_in_turn || entry.leave.is_some();
        if may_enter {
            self.let_in();
        }
        let entry = &mut self.entry;
        let stage =
            match entry.anchors.len() + entry.unheard.len() + usize::from(entry.worker.is_some()) {
                _ if may_enter => Stage::UnderWay,
                0 => Stage::Idle,
                _ => Stage::Waiting {
                    is_asleep: matches!(self.state, State::Asleep(_)),
                    is_announced: entry.has_unheard_request || entry.worker == Some(true),
                },
            };
        if std::mem::replace(&mut entry.stage, stage) != stage {
            self.actions.push_back(Action::Stage(stage));
        }
    }

    fn let_in(&mut self) {
        while let Some((anchor, link)) = self.entry.anchors.pop_first() {
            self.actions.push_back(Action::LetIn(anchor, link));
        }
        if self.entry.worker.take().is_some() {
            self.entry.leave.iter_mut().for_each(|it| it.is_used = true);
            self.command(Command::LetIn);
        }
        if !self.entry.unheard.is_empty() {
            self.entry.forget_unheard();
            self.wake();
        }
    }
}
