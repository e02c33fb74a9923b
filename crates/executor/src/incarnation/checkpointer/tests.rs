use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::control::Memory;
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

    /// What an idle program does next, and how many seconds from now, given the conditions at each second.
    fn next_under(&mut self, around: impl Fn(u64) -> Conditions) -> (u64, Action) {
        let (began, guest) = (self.now, Guest::Idle(Duration::MAX));
        let Self { checkpointer, now, chunks, .. } = self;
        let step = |second| {
            let around = around(second);
            *now = began + Duration::from_secs(second);
            while checkpointer.deadline(&around, guest)? <= *now {
                if let Some(action) = checkpointer.handle_timeout(*now, &around, guest, *chunks) {
                    return Some((second, action));
                }
            }
            None
        };
        (0..1_000).find_map(step).expect("it does nothing")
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

fn busy_executor(standing: Standing, are_cores_short: bool, memory_percent: u64) -> Conditions {
    let memory = Memory { capacity_bytes: 100 << 20, used_bytes: memory_percent << 20 };
    Conditions { standing, memory, are_cores_short, ..Conditions::default() }
}

#[test]
fn sleep_is_put_off_only_while_cores_are_short_and_memory_is_not_and_never_for_long() {
    let sleeps_after = |short_for: u64, full_after: u64| {
        let mut rig = Rig::checkpointed();
        let around = |second| {
            let memory_percent = if second < full_after { 40 } else { 60 };
            busy_executor(Standing::Fed(Duration::ZERO), second < short_for, memory_percent)
        };
        // The second sleep is put off as long as the first.
        let seconds = [(); 2].map(|()| {
            rig.chunk();
            let (drafted_after, _) = rig.next_under(around);
            rig.finish_capture();
            let (seconds, action) = rig.next_under(|second| around(drafted_after + second));
            assert!(matches!(action, Action::Secure(_)));
            rig.may_sleep(Ok(true));
            rig.store();
            drafted_after + seconds
        });
        assert_eq!(seconds[0], seconds[1]);
        seconds[0]
    };
    let cases = [(0, 999), (30, 999), (999, 0), (999, 50), (999, 999)];
    assert_eq!(cases.map(|(short, full)| sleeps_after(short, full)), [20, 40, 20, 60, 120]);
}

#[test]
fn a_shortage_of_cores_puts_off_no_draft_for_a_standby_and_none_that_saves_a_long_replay() {
    let drafts_after = |standing, are_cores_short, ran_ms| {
        let mut rig = Rig::checkpointed();
        rig.now += Duration::from_secs(10);
        let seconds = [(); 2].map(|()| {
            rig.chunk();
            rig.checkpointer.handle_run(Duration::from_millis(ran_ms), 1 << 20);
            let (seconds, action) = rig.next_under(|_| busy_executor(standing, are_cores_short, 0));
            assert!(matches!(action, Action::Capture { .. }));
            rig.finish_capture();
            rig.store();
            rig.now += Duration::from_secs(5);
            seconds
        });
        assert_eq!(seconds[0], seconds[1]);
        seconds[0]
    };
    let cases = [(false, 10), (true, 10), (true, 200)];
    let under = |standing| cases.map(|(is_short, ran_ms)| drafts_after(standing, is_short, ran_ms));
    assert_eq!(under(Standing::Alone), [15, 60, 0]);
    assert_eq!(under(Standing::Fed(Duration::ZERO)), [2, 2, 0]);
    assert_eq!(under(Standing::Unfed), [15, 15, 0]);
}

#[test]
fn a_capture_that_waits_for_the_journal_has_the_draft_before_it_stored() {
    let mut rig = Rig::checkpointed();
    rig.draft();
    rig.chunk();
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
    rig.checkpointer.handle_captured(rig.now, Duration::ZERO, rig.chunks, &mut rig.actions);
    rig.checkpointer.handle_compressed(Bytes::from("layer").into(), &mut rig.actions);
    let captured_at = rig.now;

    let layers = rig.begin_store();
    assert_eq!(rig.now - captured_at, JOURNAL_AWAITED_FOR);
    assert!(rig.next().is_none());
    rig.finish_store(layers);
    assert_eq!(rig.checkpointer.checkpoint().chunks, 2);
    assert!(rig.next().is_none());

    let stored = rig.checkpointer.tip();
    rig.checkpointer.handle_draft_synced(Position(3), &mut rig.actions);
    assert!(matches!(rig.actions.back(), Some(Action::Hold(label, _)) if label.after == stored));
    rig.store();
    assert_eq!(rig.checkpointer.checkpoint().chunks, 3);
}

#[test]
fn a_capture_that_is_not_answered_has_a_draft_stored_only_if_the_journal_holds_its_worker_up() {
    let mut rig = Rig::checkpointed();
    rig.draft();
    rig.chunk();
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
    assert!(rig.next().is_none());

    let around = Conditions { held_up_since: Some(rig.now), ..Conditions::default() };
    assert!(matches!(rig.next_under(|_| around), (15, Action::Store { .. })));
}

#[test]
fn no_wait_for_the_journal_has_a_draft_from_before_a_split_stored() {
    let mut rig = Rig::checkpointed();
    rig.draft();
    rig.chunk();
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
    rig.checkpointer.handle_deferred(rig.now);
    assert!(matches!(rig.next(), Some(Action::Sync(Awaiting::Split(_)))));
    rig.checkpointer.handle_captured(rig.now, Duration::ZERO, rig.chunks, &mut rig.actions);
    assert!(rig.next().is_none());
}
