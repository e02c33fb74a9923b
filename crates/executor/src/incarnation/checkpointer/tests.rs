use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::{Epoch, ProgramId};

use super::*;
use crate::incarnation::CheckpointLimits;
use crate::restore::Cost;

const ID: Incarnation = Incarnation { program: ProgramId(1), epoch: Epoch(1) };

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
        let checkpointer = Checkpointer::new(ID, policy, Checkpoint::default(), Vec::new());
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
        loop {
            let (standby, idle_until) = (Standby::InSync, Some(Duration::MAX));
            self.now = self.now.max(self.checkpointer.deadline(standby, idle_until)?);
            let action =
                self.checkpointer.handle_timeout(self.now, standby, idle_until, self.chunks);
            if action.is_some() {
                return action;
            }
        }
    }

    fn draft(&mut self) {
        self.chunk();
        assert!(matches!(self.next(), Some(Action::Capture { .. })));
        self.finish_capture();
    }

    /// Makes a draft of so many MiB. Returns whether that brings on a merge, which makes `merged_mib`.
    fn large_draft(&mut self, mib: usize, merged_mib: usize) -> bool {
        self.chunk();
        assert!(matches!(self.next(), Some(Action::Capture { .. })));
        self.finish_capture_with(untouched(mib));
        let is_merged = matches!(self.actions.back(), Some(Action::Merge(_)));
        if is_merged {
            assert!(self.next().is_none());
            self.checkpointer.handle_merged(Ok(untouched(merged_mib)), &mut self.actions);
        }
        is_merged
    }

    /// The serial and the MiB of each draft that the standby was last offered.
    fn offered(&self) -> Vec<(u64, u64)> {
        let Some(Action::OfferDrafts(drafts)) = self.actions.back() else { panic!("no offer") };
        drafts.iter().map(|it| (it.label.layer.serial, it.label.layer.bytes >> 20)).collect()
    }

    fn finish_capture(&mut self) {
        self.finish_capture_with(Bytes::from("layer").into());
    }

    fn finish_capture_with(&mut self, layer: Source) {
        let Self { checkpointer, actions, .. } = self;
        checkpointer.handle_captured(self.now, Duration::ZERO, self.chunks, actions);
        checkpointer.handle_compressed(layer, actions);
        checkpointer.handle_draft_synced(Position(self.chunks), actions);
    }

    fn begin_store(&mut self) -> Vec<Layer> {
        let Some(Action::Store { below, drafts, .. }) = self.next() else { panic!("no upload") };
        below.into_iter().chain(drafts.last().map(|draft| draft.label.layer)).collect()
    }

    fn store(&mut self) {
        let layers = self.begin_store();
        self.checkpointer.handle_stored(Ok(layers), &mut self.actions);
    }

    fn begin_sleep(&mut self) -> Checkpoint {
        let Some(Action::Secure(checkpoint)) = self.next() else { panic!("it does not sleep") };
        checkpoint
    }

    fn may_sleep(&mut self, secured: &Checkpoint, outcome: Result<bool, &LayerError>) -> bool {
        self.checkpointer.handle_secured(self.now, secured, outcome, self.chunks)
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
    let Some(Action::OfferDrafts(drafts)) = rig.actions.pop_back() else { panic!("no offer") };
    assert_eq!((drafts[0].label.chunks, drafts[0].label.from), (1, Position(7)));
}

fn untouched(mib: usize) -> Source {
    Bytes::from(vec![0; (mib << 20).max(1)]).into()
}

#[test]
fn however_long_an_upload_takes_drafts_of_any_size_go_on_and_take_what_has_changed() {
    for mib in [0, 1, 40, 200] {
        let mut rig = Rig::new();
        rig.large_draft(mib, mib);
        let layers = rig.begin_store();
        for serial in 2..300 {
            let before = rig.now;
            rig.large_draft(mib, mib);
            assert!(rig.now - before <= Duration::from_secs(4));
            let (offered, mib) = (rig.offered(), mib as u64);
            assert!(serial < 5 || (offered[0].0, offered[offered.len() - 1].0) == (1, serial));
            let offered_mib: u64 = offered.iter().map(|(_, mib)| mib).sum();
            assert!(offered.len() <= DRAFTS_MAX && offered_mib <= (3 * mib).max(33), "{offered:?}");
        }
        rig.checkpointer.handle_stored(Ok(layers), &mut rig.actions);
        rig.store();
        assert_eq!(rig.checkpointer.checkpoint().chunks, rig.chunks);
    }
}

#[test]
fn an_upload_that_ends_during_a_merge_takes_only_its_own_drafts() {
    let mut rig = Rig::new();
    rig.draft();
    let layers = rig.begin_store();
    rig.large_draft(20, 20);
    rig.chunk();
    rig.next();
    rig.finish_capture_with(untouched(20));
    rig.checkpointer.handle_stored(Ok(layers), &mut rig.actions);
    assert!(rig.next().is_none());
    rig.checkpointer.handle_merged(Ok(untouched(30)), &mut rig.actions);
    assert_eq!((rig.checkpointer.checkpoint().chunks, rig.offered()), (1, vec![(3, 30)]));
}

#[test]
fn a_heap_that_fills_its_room_is_neither_captured_again_nor_kept_while_it_is_stored() {
    let mut rig = Rig::new();
    rig.checkpointer.handle_run(Duration::ZERO, 100 << 20);
    rig.checkpointer
        .set_executor_memory(Memory { capacity_bytes: 400 << 20, used_bytes: 100 << 20 });
    rig.large_draft(100, 100);
    let layers = rig.begin_store();
    rig.chunk();
    assert!(rig.next().is_none() && rig.checkpointer.on_offer().is_empty());
    rig.checkpointer.handle_stored(Ok(layers), &mut rig.actions);
    assert!(matches!(rig.next(), Some(Action::Capture { .. })));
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

    rig.checkpointer.handle_stored(Ok(layers), &mut rig.actions);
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
fn memory_is_given_up_only_for_a_checkpoint_that_has_every_chunk() {
    let mut rig = Rig::checkpointed();
    let secured = rig.begin_sleep();
    rig.chunk();
    assert!(!rig.may_sleep(&secured, Ok(true)));

    rig.draft();
    rig.store();
    assert!(!rig.may_sleep(&secured, Ok(true)));
    let secured = rig.begin_sleep();
    assert!(rig.may_sleep(&secured, Ok(true)));
}

#[test]
fn a_checkpoint_that_is_found_damaged_or_lost_is_replaced_from_memory() {
    let missing = LayerError::from(Error::NotFound("layer".into()));
    for outcome in [Err(&missing), Ok(true)] {
        let mut rig = Rig::checkpointed();
        let secured = rig.begin_sleep();
        if outcome.is_ok() {
            rig.checkpointer.handle_loss(secured.layers[0]);
        }
        assert!(!rig.may_sleep(&secured, outcome));
        assert!(matches!(rig.next(), Some(Action::Capture { is_base: true, work: Work::Heap })));
        rig.finish_capture();
        assert_eq!(rig.begin_store().len(), 1);
    }
}

#[test]
fn a_store_that_is_down_only_puts_sleep_off() {
    let mut rig = Rig::checkpointed();
    let secured = rig.begin_sleep();
    assert!(!rig.may_sleep(&secured, Err(&Error::Unavailable("down".into()).into())));
    assert_eq!(rig.begin_sleep(), secured);
}

#[test]
fn a_checkpoint_that_caught_the_guest_at_work_is_followed_by_one_that_it_can_sleep_on() {
    let mut rig = Rig::checkpointed();
    let secured = rig.begin_sleep();
    assert!(!rig.may_sleep(&secured, Ok(false)));
    assert!(matches!(rig.next(), Some(Action::Capture { is_base: false, .. })));
}
