use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::{Boot, Epoch};

use super::*;
use crate::holder::Standing;
use crate::incarnation::CheckpointLimits;
use crate::restore::Cost;

const SPAN: Span = Span { epoch: Epoch(2), log: Boot(1), from: Position(3), to: None };

/// A checkpointer of a blocked guest with a standby, and a clock that jumps to each deadline.
struct Rig {
    checkpointer: Checkpointer,
    now: Duration,
    chunks: u64,
    actions: VecDeque<Action>,
}

impl Rig {
    fn new() -> Self {
        let policy = Policy::new(CheckpointLimits::default(), Cost::default(), Duration::ZERO);
        let checkpointer =
            Checkpointer::new(ProgramId(1), SPAN, policy, Checkpoint::default(), None);
        Self { checkpointer, now: Duration::ZERO, chunks: 0, actions: VecDeque::new() }
    }

    /// One that has stored a checkpoint of its only chunk.
    fn checkpointed() -> Self {
        let mut rig = Self::new();
        rig.draft();
        rig.store();
        rig
    }

    fn chunk(&mut self) {
        self.chunks += 1;
        self.checkpointer.handle_chunk(self.now, 100);
    }

    /// The next thing that it does by itself, if there is any.
    fn next(&mut self) -> Option<Action> {
        self.next_for(Guest::Idle(Duration::MAX))
    }

    fn next_for(&mut self, guest: Guest) -> Option<Action> {
        let around =
            Conditions { standing: Standing::Fed(Duration::ZERO), ..Conditions::default() };
        self.now = self.now.max(self.checkpointer.deadline(&around, guest)?);
        self.checkpointer.handle_timeout(self.now, &around, guest, self.chunks)
    }

    fn draft(&mut self) {
        self.chunk();
        assert!(matches!(self.next(), Some(Action::Capture { .. })));
        self.finish_capture();
    }

    fn finish_capture(&mut self) {
        let Self { checkpointer, actions, .. } = self;
        checkpointer.handle_captured(self.now, Duration::ZERO, self.chunks, actions);
        checkpointer.handle_compressed(Bytes::from("layer").into(), actions);
        checkpointer.handle_draft_synced(Position(self.chunks), actions);
    }

    fn begin_store(&mut self) -> Vec<Layer> {
        let Some(Action::Store { below, top, .. }) = self.next_for(Guest::Asleep) else {
            panic!("no upload")
        };
        let new = Layer { epoch: top.epoch, serial: top.serial, tag: Tag::of(SPAN.log), bytes: 1 };
        [below, vec![new]].concat()
    }

    fn finish_store(&mut self, layers: Vec<Layer>) {
        let top = layers.last().unwrap().moment();
        self.checkpointer.handle_stored(top, Ok(layers), &mut self.actions);
    }

    fn store(&mut self) {
        let layers = self.begin_store();
        self.finish_store(layers);
    }

    fn begin_sleep(&mut self) {
        assert!(matches!(self.next(), Some(Action::Secure(_))), "it does not sleep");
    }

    fn may_sleep(&mut self, outcome: Result<bool, &LayerError>) -> bool {
        self.checkpointer.handle_secured(self.now, outcome, self.chunks)
    }
}

#[test]
fn a_draft_is_offered_only_once_the_records_before_it_are_durable() {
    let mut rig = Rig::new();
    rig.chunk();
    rig.next();
    rig.checkpointer.handle_captured(rig.now, Duration::ZERO, 1, &mut rig.actions);
    rig.checkpointer.handle_compressed(Bytes::from("layer").into(), &mut rig.actions);
    assert!(matches!(rig.actions.make_contiguous(), [Action::Sync(Awaiting::Draft)]));
    assert!(rig.next().is_none());

    rig.checkpointer.handle_draft_synced(Position(7), &mut rig.actions);
    let Some(Action::Hold(label, _)) = rig.actions.pop_back() else { panic!("no draft") };
    assert_eq!(label.resume, Some(Resume { chunks: 1, from: Position(7) }));
}

#[test]
fn however_long_an_upload_takes_drafts_go_on_and_the_program_can_sleep() {
    let mut rig = Rig::new();
    rig.draft();
    let layers = rig.begin_store();
    for _ in 0..300 {
        let before = rig.now;
        rig.draft();
        assert!(rig.now - before <= Duration::from_secs(2));
    }
    rig.begin_sleep();
    assert!(rig.may_sleep(Ok(true)));
    rig.finish_store(layers);
    assert_eq!(rig.checkpointer.checkpoint().chunks, 1);
    rig.store();
    assert_eq!(rig.checkpointer.checkpoint().chunks, rig.chunks);
}

/// The position in the draft is one of another executor's log.
#[test]
fn a_sleepers_heir_stores_its_draft_and_only_then_lets_the_old_logs_go() {
    let (mut rig, moment) = (Rig::new(), Moment { epoch: Epoch(1), serial: 9, capturer: 1 });
    rig.checkpointer.draft =
        Some(Point { moment, resume: Resume { chunks: 5, from: Position(900) } });
    rig.checkpointer.store_inherited(rig.now, ClockShift { epoch: SPAN.epoch, ns: 1 });
    let layers = rig.begin_store();
    assert!(rig.actions.is_empty());
    rig.finish_store(layers);
    let [
        _,
        Action::Tell(News::Checkpointed(_, _, from, _, Some(_))),
        Action::Tell(News::Adopted(..)),
    ] = rig.actions.make_contiguous()
    else {
        panic!("{:?}", rig.actions)
    };
    assert_eq!(*from, SPAN.from);
}

#[test]
fn a_split_waits_for_the_upload_that_is_under_way() {
    let mut rig = Rig::new();
    rig.draft();
    let layers = rig.begin_store();
    rig.chunk();
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
    rig.checkpointer.handle_deferred(rig.now);
    assert!(rig.next().is_none());

    rig.finish_store(layers);
    assert!(matches!(rig.next(), Some(Action::Sync(Awaiting::Split(2)))));
}

#[test]
fn a_draft_from_before_a_split_is_stored_only_under_one_from_after_it() {
    let mut rig = Rig::new();
    rig.draft();
    rig.chunk();
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
    rig.checkpointer.handle_deferred(rig.now);
    assert!(matches!(rig.next(), Some(Action::Sync(Awaiting::Split(2)))));
    assert!(rig.checkpointer.may_split() && rig.next().is_none());

    rig.finish_capture();
    assert!(!rig.checkpointer.may_split());
    rig.store();
    assert_eq!(rig.checkpointer.checkpoint().chunks, 2);
}

#[test]
fn memory_is_given_up_only_for_a_chain_that_has_every_chunk() {
    let mut rig = Rig::checkpointed();
    rig.begin_sleep();
    rig.chunk();
    assert!(!rig.may_sleep(Ok(true)));

    rig.draft();
    rig.begin_sleep();
    rig.draft();
    assert!(!rig.may_sleep(Ok(true)));
    rig.begin_sleep();
    assert!(rig.may_sleep(Ok(true)));
}

#[test]
fn a_lost_checkpoint_is_replaced_from_the_chain_and_a_broken_chain_from_memory() {
    let missing = LayerError::from(Error::NotFound("layer".into()));
    for outcome in [Err(&missing), Ok(true)] {
        let mut rig = Rig::checkpointed();
        rig.begin_sleep();
        if outcome.is_ok() {
            rig.checkpointer.handle_loss(rig.checkpointer.checkpoint().layers[0]);
        }
        assert!(!rig.may_sleep(outcome));
        assert!(
            matches!(rig.next(), Some(Action::Capture { is_base, .. }) if is_base == outcome.is_err())
        );
        rig.finish_capture();
        assert_eq!(rig.begin_store().len(), 1);
    }
}

#[test]
fn a_store_that_is_down_only_puts_sleep_off() {
    let mut rig = Rig::checkpointed();
    rig.begin_sleep();
    assert!(!rig.may_sleep(Err(&Error::Unavailable("down".into()).into())));
    rig.begin_sleep();
}

#[test]
fn a_capture_that_caught_the_guest_at_work_is_followed_by_one_that_it_can_sleep_on() {
    let mut rig = Rig::checkpointed();
    rig.begin_sleep();
    assert!(!rig.may_sleep(Ok(false)));
    assert!(matches!(rig.next(), Some(Action::Capture { is_base: false, .. })));
}
