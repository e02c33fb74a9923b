//! The ways to `Live` and to `Asleep`, and between the two.

use std::time::Duration;

use driftwood_protocol::control::{Status, micros};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{ClockShift, Layer};
use driftwood_runtime::Sleeper;
use driftwood_worker::{Activity, Command};

use super::{Agreeing, Incarnation, Live, Origin, State};
use crate::admission::Claimant;
use crate::incarnation::action::{Action, End};
use crate::incarnation::asleep::Asleep;
use crate::incarnation::attempts::Attempts;
use crate::incarnation::checkpointer::Checkpointer;
use crate::incarnation::core_wait::CoreWait;
use crate::incarnation::policy::{Demand, Policy};
use crate::layers::LayerError;
use crate::mail::News;
use crate::restore::{RestoreError, Restored};

/// How long one slow anchor may keep a program from its users on the others.
const AGREEMENT_TIMEOUT: Duration = Duration::from_millis(250);

impl Agreeing {
    pub(super) fn deadline(&self) -> Duration {
        self.began_at + AGREEMENT_TIMEOUT
    }
}

impl Incarnation {
    pub(super) fn handle_restored(
        &mut self,
        now: Duration,
        result: Result<Restored, RestoreError>,
    ) {
        let origin = match std::mem::replace(&mut self.state, State::Ended) {
            State::Restoring(origin) => origin,
            _ => unreachable!("a restore is cancelled when its incarnation moves on"),
        };
        let Restored {
            checkpoint,
            draft,
            chunks,
            tail,
            stopped_at,
            recovery,
            sleeper,
            is_fresh_fork,
            has_forwarded_chunks,
            last_live,
        } = match result {
            Ok(restored) => restored,
            Err(error) => return self.try_again(now, origin, error),
        };
        let has_drafts = draft.is_some() || has_forwarded_chunks;
        if let Origin::Assignment(_) = &origin {
            self.usage.chunks = chunks;
            let mut policy = Policy::new(self.limits, tail, now);
            if is_fresh_fork {
                policy.demand(Demand::Checkpoint);
            }
            let mut checkpointer =
                Checkpointer::new(self.id.program, self.span, policy, checkpoint, draft);
            self.lost_layer.into_iter().for_each(|layer| checkpointer.handle_loss(layer));
            if let Some(sleeper) = &sleeper {
                checkpointer.handle_rest(chunks.saturating_sub(sleeper.chunks_since_rest()));
            }
            self.checkpointer = Some(Box::new(checkpointer));
        }
        let origin = match (origin, sleeper) {
            (Origin::Assignment(attempts), Some(sleeper)) => {
                self.actions.push_back(Action::Asleep(sleeper.memory_bytes));
                return self.adopt(now, sleeper, stopped_at, attempts);
            }
            (origin, _) => origin,
        };
        let is_first = matches!(origin, Origin::Assignment(_));
        let is_from_backup = self.restored_after >= Some(last_live);
        let agreeing =
            Agreeing { origin, began_at: now, stopped_at, is_from_backup, has_drafts, recovery };
        self.state = State::Agreeing(Box::new(agreeing));
        for (anchor, seen) in self.first_seen.clone() {
            self.command(Command::Check(anchor, seen));
        }
        self.attach_worker(is_first);
    }

    /// The worker has found that an anchor saw something else, or has failed in some other way.
    pub(super) fn handle_disagreement(
        &mut self,
        now: Duration,
        failure: &driftwood_worker::Failure,
    ) {
        let State::Agreeing(agreeing) = std::mem::replace(&mut self.state, State::Ended) else {
            unreachable!("it is agreeing")
        };
        self.actions.push_back(Action::DropWorker);
        self.announce_absence();
        let place = format_args!("epoch {}, attaching to its anchors", self.id.epoch);
        let error = RestoreError::new(failure, place, agreeing.has_drafts);
        self.try_again(now, agreeing.origin, error);
    }

    fn try_again(&mut self, now: Duration, origin: Origin, error: RestoreError) {
        use RestoreError::{Damaged, Diverged, Missing, NoRoom};
        tracing::warn!(%error, "the program cannot be rebuilt in this way");
        let mut attempts = match (origin, &error) {
            (Origin::Assignment(attempts), _) => attempts,
            (Origin::Sleep(_, Some(attempts)), _) => {
                // An inherited draft that is being stored may be what is wrong.
                (self.usage.chunks, self.checkpointer) = (0, None);
                self.tell(News::Status(self.id, Status::Restoring));
                attempts
            }
            (_, NoRoom(bytes)) => return self.begin_end(now, End::NoRoom(*bytes)),
            // The fallback leads through this incarnation's own records, so only the next can try it.
            (Origin::Sleep(..), _) => return self.begin_end(now, End::GivenUp(error.to_string())),
        };
        if let Diverged { why, .. } | Missing(why) | Damaged(why) = &error {
            self.actions.push_back(Action::Revoke(why.clone()));
        }
        match attempts.handle_failure(error) {
            Ok(()) => {
                self.actions.push_back(Action::Restore(attempts.source()));
                self.state = State::Restoring(Origin::Assignment(attempts));
            }
            Err(end) => self.begin_end(now, end),
        }
    }

    pub(super) fn go_live(&mut self, now: Duration) {
        let State::Agreeing(agreeing) = &self.state else { return };
        let Agreeing { ref origin, began_at, stopped_at, is_from_backup, mut recovery, .. } =
            **agreeing;
        recovery.attach_us = micros(now - began_at);
        let has_arrived = matches!(origin, Origin::Assignment(_));
        let shift = match origin {
            Origin::Assignment(attempts) => attempts.clock_shift,
            Origin::Sleep(shift, _) => Some(*shift),
        };
        let stopped_at = shift.map(|shift| shift.apply(now)).or(stopped_at);
        let recovery = Some(Box::new(recovery));
        self.state = State::Live(Live {
            activity: Activity::Busy,
            cpu: None,
            recovery,
            parting: None,
            core_wait: CoreWait::default(),
            last_turn: None,
            computation: Default::default(),
        });
        self.first_seen.clear();
        // A worker may run its guest between any two commands.
        self.resume_stop(now);
        self.command(Command::GoLive { stopped_at, is_from_backup });
        self.actions.push_back(Action::Prefetch);
        if has_arrived {
            self.arrive();
        }
        self.repeat_queries();
        self.begin_upgrade();
    }

    /// Takes over a program whose last checkpoint found it idle, and that has done nothing since.
    fn adopt(
        &mut self,
        now: Duration,
        sleeper: Box<Sleeper>,
        stopped_at: Option<Duration>,
        mut attempts: Box<Attempts>,
    ) {
        let theirs = stopped_at.unwrap_or_default().max(sleeper.uptime());
        let shift =
            *attempts.clock_shift.get_or_insert(ClockShift::between(self.id.epoch, now, theirs));
        match self.checkpointer.as_mut().filter(|it| it.draft().is_some()) {
            _ if !attempts.is_first() => {}
            Some(checkpointer) => checkpointer.store_inherited(now, shift),
            None => {
                attempts.adopt(shift);
                self.tell(News::Adopted(self.id, shift));
            }
        }
        self.contacts.handle_adoption(&sleeper);
        let asleep = Asleep::new(sleeper, shift, Some(attempts));
        let claimant = if self.is_needed(&asleep) { Claimant::Peer } else { Claimant::Nobody };
        let is_needed = claimant == Claimant::Peer
            || self.wake_at(&asleep).is_some_and(|at| at <= now)
            || self.checkpointer.as_ref().is_some_and(|it| it.needs_worker())
            || self.upgrade.is_some();
        self.arrive();
        if is_needed {
            self.state = State::Asleep(asleep);
            self.wake_for(claimant);
        } else {
            self.fall_asleep(asleep);
            self.resume_stop(now);
        }
    }

    fn arrive(&mut self) {
        let checkpointer = self.checkpointer();
        let stored = checkpointer.checkpoint().layers.clone();
        self.actions.push_back(Action::Arrived(checkpointer.tip(), stored));
    }

    pub(super) fn handle_stored(
        &mut self,
        now: Duration,
        top: Moment,
        stored: Result<Vec<Layer>, LayerError>,
    ) {
        // The lineages that it was assigned name logs that may now be deleted.
        match &mut self.state {
            _ if stored.is_err() => {}
            State::Asleep(Asleep { attempts, .. })
            | State::Restoring(Origin::Sleep(_, attempts)) => *attempts = None,
            State::Agreeing(agreeing) => {
                if let Origin::Sleep(_, attempts) = &mut agreeing.origin {
                    *attempts = None;
                }
            }
            _ => {}
        }
        self.keeping(|it, actions| it.handle_stored(top, stored, actions));
        self.start_successor_if_stored(now);
        self.tell_if_storable();
    }

    pub(super) fn handle_secured(
        &mut self,
        now: Duration,
        sleeper: Result<Option<Box<Sleeper>>, LayerError>,
    ) {
        // Its worker has output to send.
        if self.stop.is_some() {
            return;
        }
        let (outcome, chunks) = (sleeper.as_ref().map(Option::is_some), self.usage.chunks);
        let may_sleep = self.checkpointing(|it, _| it.handle_secured(now, outcome, chunks));
        if let (Some(true), Ok(Some(sleeper)), None) = (may_sleep, sleeper, &self.upgrade) {
            let asleep = Asleep::new(sleeper, ClockShift::between(self.id.epoch, now, now), None);
            // Its worker has been told, but may not have made a record of that yet. Unlike a frame,
            // the news would not come again.
            if self.is_needed(&asleep) || self.entry.keeps_awake() {
                self.checkpointing(|it, _| it.stay_awake(now));
            } else {
                self.actions.push_back(Action::Asleep(asleep.sleeper.memory_bytes));
                self.drop_worker();
                self.fall_asleep(asleep);
            }
        }
    }

    fn fall_asleep(&mut self, mut asleep: Asleep) {
        self.attach_sleeper(&mut asleep);
        self.state = State::Asleep(asleep);
        self.tell(News::Status(self.id, Status::Sleeping));
        self.tell_if_idle();
        self.repeat_queries();
    }

    pub(super) fn leave_sleep(&mut self) {
        let State::Asleep(asleep) = &mut self.state else { return };
        for anchor in asleep.sleeper.anchors().chain(asleep.unanswered()) {
            self.contacts.activate(anchor);
        }
        self.contacts.handle_wake(&asleep.sleeper);
        self.state = State::Restoring(Origin::Sleep(asleep.shift, asleep.attempts.take()));
        self.announce_absence();
    }

    fn checkpointer(&self) -> &Checkpointer {
        self.checkpointer.as_ref().expect("it has been restored")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_image::Layer;
    use driftwood_protocol::control::Assignment;
    use driftwood_protocol::link::ToAnchor;
    use driftwood_protocol::stream::Opening;
    use driftwood_protocol::{Boot, Epoch, Frame, History, Serial, Spec, StreamId};
    use driftwood_runtime::{Engine, Files, Program, Step, module_hash, prepare};
    use driftwood_worker::{Anchor, Anchors, Event, LinkId, SystemWorld};

    use driftwood_protocol::Tag;
    use driftwood_protocol::feed::Resume;

    use super::*;
    use crate::holder::Point;
    use crate::incarnation::CheckpointLimits;
    use crate::incarnation::action::Input;
    use crate::mail::Mail;

    const ANCHOR: Boot = Boot(1);

    fn sleeper_with_a_user() -> Box<Sleeper> {
        let wasm = wat::parse_str(include_str!("../../../tests/executor/guest.wat")).unwrap();
        let (engine, module) = (Engine::new(), prepare(&wasm, &Files::default()).unwrap());
        let spec = Spec { module: module_hash(&module), memory_bytes: 1 << 20, ..Spec::default() };
        let code = engine.load(&engine.compile(&module).unwrap()).unwrap();
        let mut program = Program::new(&code, &spec).unwrap();
        program.go_live(Arc::new(SystemWorld), None);
        let user = StreamId { anchor: ANCHOR, serial: Serial::Ingress(1) };
        program
            .deliver(driftwood_runtime::Input::Frame(user, Frame::Open(Opening::Ingress.into())));
        while program.run().unwrap() == Step::Yielded {}
        program.take_chunk();
        let layer = Layer::open(program.checkpoint().unwrap().unwrap().finish()).unwrap();
        Box::new(Sleeper::new(&spec, &layer.state().unwrap()).unwrap().unwrap())
    }

    #[test]
    fn anchors_are_told_that_a_sleeper_answers_nobody_while_it_is_woken() {
        let anchor = Anchor { link: Some(LinkId(1)), ..Anchor::default() };
        let mut incarnation = Incarnation::new(
            Assignment {
                holders: Vec::new(),
                witnesses: Vec::new(),
                spec: Arc::default(),
                epoch: Epoch(1),
                history: History::default(),
                permit: Default::default(),
            },
            CheckpointLimits::default(),
            Arc::new([(ANCHOR, anchor)].into()),
        );
        let restored = Restored { sleeper: Some(sleeper_with_a_user()), ..Restored::default() };
        incarnation.handle(Duration::ZERO, Input::Restored(Box::new(Ok(restored))));
        let tells = |it: &Action| matches!(it, Action::Send(ANCHOR, _, ToAnchor::Absent(..), _));
        assert!(!incarnation.actions.iter().any(tells));
        incarnation.wake();
        assert!(incarnation.actions.iter().any(tells));
    }

    #[test]
    fn a_wake_that_fails_after_an_inherited_draft_was_stored_tries_no_lineage_from_before_that() {
        let mut history = History::default();
        history.open(Epoch(2), Boot(2), Default::default());
        let (spec, permit, holders, witnesses) = Default::default();
        let assignment = Assignment { spec, epoch: Epoch(2), history, permit, holders, witnesses };
        let (limits, anchors) = Default::default();
        let mut incarnation = Incarnation::new(assignment, limits, anchors);
        let layer = super::Layer { epoch: Epoch(1), serial: 1, tag: Tag::NONE, bytes: 1 };
        let resume = Resume { chunks: 1, from: Default::default() };
        let (draft, sleeper) =
            (Some(Point { moment: layer.moment(), resume }), Some(sleeper_with_a_user()));
        let restored = Restored { draft, sleeper, chunks: 1, ..Restored::default() };
        let anchor = Anchor { link: Some(LinkId(1)), ..Anchor::default() };
        let now = Duration::ZERO;
        incarnation.handle(now, Input::Mail(Mail::Anchors(Arc::new([(ANCHOR, anchor)].into()))));
        incarnation.handle(now, Input::Restored(Box::new(Ok(restored))));
        incarnation.handle_timeout(now);
        incarnation.wake();
        incarnation.handle(now, Input::Stored(layer.moment(), Ok(vec![layer])));
        let tells = |it: Action| matches!(it, Action::Tell(News::Checkpointed(..)));
        assert!(incarnation.actions.drain(..).any(tells));

        incarnation.handle(now, Input::Restored(Box::new(Err(RestoreError::DraftLost))));
        assert!(matches!(incarnation.state, State::Ending(End::GivenUp(_), _)));
    }

    #[test]
    fn a_program_does_not_fall_asleep_before_its_guest_has_heard_that_its_anchor_has_died() {
        for has_died in [false, true] {
            let (spec, history) = (Arc::default(), History::default());
            let anchor = Anchor { link: Some(LinkId(1)), ..Anchor::default() };
            let mut incarnation = Incarnation::new(
                Assignment {
                    holders: Vec::new(),
                    witnesses: Vec::new(),
                    spec,
                    epoch: Epoch(1),
                    history,
                    permit: Default::default(),
                },
                CheckpointLimits::default(),
                Arc::new([(ANCHOR, anchor)].into()),
            );
            let mut handle = |input| incarnation.handle(Duration::ZERO, input);
            handle(Input::Restored(Box::new(Ok(Restored::default()))));
            handle(Input::Event(Event::Agreed));
            if has_died {
                handle(Input::Mail(Mail::Anchors(Anchors::default())));
            }
            handle(Input::Secured(Ok(Some(sleeper_with_a_user()))));
            assert_eq!(matches!(incarnation.state, State::Live(_)), has_died);
        }
    }

    #[test]
    fn a_sleeper_will_claim_its_heap_and_not_its_files() {
        let (mut incarnation, mut sleeper) =
            (successor_with_witness(ANCHOR), sleeper_with_a_user());
        incarnation.handle(Duration::ZERO, Input::Restored(Box::new(Ok(Restored::default()))));
        incarnation.handle(Duration::ZERO, Input::Event(Event::Agreed));
        (incarnation.usage.memory_bytes, sleeper.memory_bytes) = (141 << 20, 1 << 20);
        incarnation.handle(Duration::ZERO, Input::Secured(Ok(Some(sleeper))));
        assert!(incarnation.actions.iter().any(|it| matches!(it, Action::Asleep(0x10_0000))));
    }

    fn successor_with_witness(witness: Boot) -> Incarnation {
        let mut history = History::default();
        history.open(Epoch(1), Boot(8), Default::default());
        history.latest.spans[0].to = Some(driftwood_protocol::Position(5));
        history.open(Epoch(2), Boot(9), Default::default());
        let ((spec, permit, holders), witnesses) = (Default::default(), vec![witness]);
        let assignment = Assignment { spec, epoch: Epoch(2), history, permit, holders, witnesses };
        let linked = |it| (Boot(it), Anchor { link: Some(LinkId(it)), ..Anchor::default() });
        let anchors = Arc::new([1, 2, 3].map(linked).into());
        Incarnation::new(assignment, CheckpointLimits::default(), anchors)
    }

    #[test]
    fn a_successors_worker_hears_of_its_witnesses_before_it_can_agree() {
        let mut incarnation = successor_with_witness(Boot(2));
        incarnation.handle(Duration::ZERO, Input::Restored(Box::new(Ok(Restored::default()))));
        assert!(matches!(
            incarnation.actions.make_contiguous(),
            [
                ..,
                Action::Command(Command::SeekWitnesses),
                Action::Command(Command::Sought(Boot(2))),
                Action::Command(Command::Anchors(_)),
                Action::Command(Command::Hold(_)),
                Action::Command(Command::Admission(_))
            ]
        ));
    }

    #[test]
    fn an_adopted_sleepers_wake_waits_for_a_witness_only_until_that_has_answered() {
        for has_answered in [false, true] {
            let mut incarnation = successor_with_witness(Boot(2));
            let restored = Restored { sleeper: Some(sleeper_with_a_user()), ..Restored::default() };
            incarnation.handle(Duration::ZERO, Input::Restored(Box::new(Ok(restored))));
            if has_answered {
                incarnation.handle_attached(Boot(2), Vec::new(), Default::default());
            }
            incarnation.wake();
            incarnation.handle(Duration::ZERO, Input::Restored(Box::new(Ok(Restored::default()))));
            let seeks = |it: &Action| matches!(it, Action::Command(Command::Sought(Boot(2))));
            assert_eq!(incarnation.actions.iter().any(seeks), !has_answered);
        }
    }
}
