//! Keeps a program's state somewhere other than its memory: drafts with its holders, and checkpoints
//! in the store.
//!
//! ```text
//!   capture:  Idle ─▶ Requested ─▶ Taken ── compressed, and synced ──▶ a draft ─▶ the chain
//!                        └▶ Deferred ─┘                                              │
//!   upload:   Idle ─▶ Running ── stored, and read back ──▶ a checkpoint ◀────────────┘ seldom
//! ```
//!
//! There is one capture at a time, which bounds the snapshots in memory, and one upload. A slow store
//! holds up neither drafts nor sleep.
//!
//! **No checkpoint straddles a split.** A guest in a long computation cannot be captured, and would
//! keep the log from being trimmed, so its span is split. A checkpoint from before the split would
//! undo that after the log has been trimmed. So a split waits for the upload that is under way, and no
//! upload begins until the capture is over, when a draft from after the split lies on top.
//!
//! **A journal that takes no writes holds up no upload.** It may be full, and only newer checkpoints make room in
//! it. So when a capture has waited long for the journal, the draft before it is stored ahead of its time.

use std::collections::VecDeque;
use std::time::Duration;

use driftwood_image::Source;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::feed::{Label, Resume};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Checkpoint, ClockShift, Layer, Position, ProgramId, Span, Tag};

use super::action::{Action, Awaiting};
use super::policy::{Conditions, Demand, Guest, Policy, Task};
use crate::holder::Point;
use crate::layers::LayerError;
use crate::mail::News;
use crate::scheduler::{LARGE_BYTES, Work};

/// After this much growth a capture is much of a heap, which stays in memory until it is on disk.
const HEAP_BYTES: u64 = 32 << 20;
/// A sleeper with a checkpoint this small stores it whole, since a wake from the store pays for each object.
const ONE_OBJECT_BYTES: u64 = 1 << 20;
/// Longer than a journal node takes to be replaced, so that no passing fault has every program stored at once.
const JOURNAL_AWAITED_FOR: Duration = Duration::from_secs(15);

/// What the worker is doing for us.
enum Step {
    Idle,
    Requested(Demand),
    /// The guest is in a long computation. At this uptime its span is to be split.
    Deferred(Demand, Option<Duration>),
    /// It becomes a draft once it has been compressed, and the records before it are durable.
    Taken {
        at: Duration,
        is_base: bool,
        chunks: u64,
        from: Option<Position>,
        object: Option<Source>,
    },
}

/// Times are the machine's uptime.
pub struct Checkpointer {
    program: ProgramId,
    /// The incarnation's, as it was assigned.
    span: Span,
    policy: Policy,
    /// The last durable checkpoint, and the newest capture after it.
    checkpoint: Checkpoint,
    draft: Option<Point>,
    captures: u64,
    step: Step,
    /// Whether a split has been asked for since the newest draft was captured.
    has_split: bool,
    /// The capture that is being stored, and the one that is being checked for sleep.
    upload: Option<Point>,
    securing: Option<Moment>,
    /// The newest stored layer that nobody has a good copy of.
    lost: Option<Layer>,
    /// From our uptime to the one in the draft that it has taken over asleep.
    shift: Option<ClockShift>,
    /// The size of the guest's memory at the last capture.
    captured_bytes: Option<u64>,
    /// So many chunks are to be in the store at once, whatever the policy says, and whether users wait for that.
    hurry: Option<(u64, bool)>,
    /// For the report of each checkpoint.
    waited_after: Option<u64>,
}

impl Checkpointer {
    /// For a program that was rebuilt from `checkpoint`, or from a `draft` after it.
    pub fn new(
        program: ProgramId,
        span: Span,
        policy: Policy,
        checkpoint: Checkpoint,
        draft: Option<Point>,
    ) -> Self {
        let captured_bytes = (checkpoint.layers.is_empty() && draft.is_none()).then_some(0);
        let (captures, upload, securing, lost, shift) = Default::default();
        Self {
            program,
            span,
            policy,
            checkpoint,
            draft,
            captures,
            step: Step::Idle,
            has_split: false,
            upload,
            securing,
            lost,
            shift,
            captured_bytes,
            hurry: None,
            waited_after: None,
        }
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// The last durable checkpoint, if it is sound and has at least so many `chunks`.
    pub fn covering(&self, chunks: u64) -> Option<&Checkpoint> {
        Some(&self.checkpoint).filter(|it| it.chunks >= chunks && !self.is_lost())
    }

    /// Makes such a checkpoint next.
    pub fn hurry(&mut self, chunks: u64, is_urgent: bool) {
        self.hurry = self.covering(chunks).is_none().then_some((chunks, is_urgent));
    }

    pub fn draft(&self) -> Option<Point> {
        self.draft
    }

    /// The newest capture.
    pub fn tip(&self) -> Option<Moment> {
        self.draft.map(|it| it.moment).or(self.checkpoint.layers.last().map(Layer::moment))
    }

    /// Whether a sleeper must be woken, to be captured.
    pub fn needs_worker(&self) -> bool {
        self.policy.demanded() > Demand::Nothing
    }

    /// The program sleeps on an earlier incarnation's draft, which it stores so that their logs can go.
    pub fn store_inherited(&mut self, now: Duration, shift: ClockShift) {
        self.policy.handle_unstored(now, Demand::Checkpoint);
        self.shift = Some(shift);
    }

    /// Has the newest draft stored as soon as may be.
    pub fn store_draft(&mut self, now: Duration) {
        if self.draft.is_some() && self.upload.is_none() {
            self.policy.handle_unstored(now, Demand::Checkpoint);
        }
    }

    pub fn handle_run(&mut self, took: Duration, memory_bytes: u64) {
        self.policy.handle_run(took, memory_bytes);
        self.captured_bytes.get_or_insert(memory_bytes);
    }

    /// The guest last waited outside a turn after so many `chunks`.
    pub fn handle_rest(&mut self, chunks: u64) {
        self.waited_after = Some(chunks);
    }

    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) {
        self.policy.handle_chunk(now, bytes);
    }

    pub fn handle_deferred(&mut self, now: Duration) {
        self.step = Step::Deferred(self.being_met(), Some(now + self.policy.long_computation()));
    }

    /// The guest has been captured after so many `chunks`.
    pub fn handle_captured(
        &mut self,
        now: Duration,
        pause: Duration,
        chunks: u64,
        actions: &mut VecDeque<Action>,
    ) {
        tracing::debug!(pause_us = pause.as_micros(), "captured");
        let met = self.being_met();
        self.policy.handle_capture(now, pause, met);
        self.captured_bytes = Some(self.policy.guest_bytes());
        let is_base = met == Demand::Base;
        self.step = Step::Taken { at: now, is_base, chunks, from: None, object: None };
        actions.push_back(Action::Sync(Awaiting::Draft));
    }

    pub fn handle_compressed(&mut self, layer: Source, actions: &mut VecDeque<Action>) {
        if let Step::Taken { object, .. } = &mut self.step {
            *object = Some(layer);
        }
        actions.extend(self.finish_draft());
    }

    /// The records before the capture are durable, and no later one lies before `entry`.
    pub fn handle_draft_synced(&mut self, entry: Position, actions: &mut VecDeque<Action>) {
        if let Step::Taken { from, .. } = &mut self.step {
            *from = Some(entry);
        }
        actions.extend(self.finish_draft());
    }

    /// Whether the program is still in the computation that a split was asked for. If not, records
    /// from after it may share the entry that the sync waited for.
    pub fn may_split(&self) -> bool {
        matches!(self.step, Step::Deferred(_, None))
    }

    pub fn handle_stored(
        &mut self,
        top: Moment,
        stored: Result<Vec<Layer>, LayerError>,
        actions: &mut VecDeque<Action>,
    ) {
        let Some(Point { resume, .. }) = self.upload.take_if(|it| it.moment == top) else { return };
        let layers = match stored {
            Ok(layers) => layers,
            Err(error) => return self.handle_broken_chain(&error),
        };
        self.checkpoint = Checkpoint { layers, chunks: resume.chunks };
        self.draft.take_if(|it| it.moment == top);
        let from = if top.epoch == self.span.epoch { resume.from } else { self.span.from };
        let id = Incarnation { program: self.program, epoch: self.span.epoch };
        let shift = self.shift.filter(|_| top.epoch < self.span.epoch);
        actions.extend([
            Action::BuildOn(self.checkpoint.layers.clone()),
            Action::Tell(News::Checkpointed(
                id,
                self.checkpoint.clone(),
                from,
                self.waited_after,
                shift,
            )),
        ]);
        actions.extend(shift.map(|shift| Action::Tell(News::Adopted(id, shift))));
        self.replace_if_lost();
        self.hurry = self.hurry.filter(|(chunks, _)| self.covering(*chunks).is_none());
    }

    /// Returns whether memory may be given up, by a program that has so many `chunks`. The `outcome` says
    /// whether the capture that has been checked found the guest idle.
    pub fn handle_secured(
        &mut self,
        now: Duration,
        outcome: Result<bool, &LayerError>,
        chunks: u64,
    ) -> bool {
        if self.securing.take() != self.tip() {
            return false;
        }
        let captured_chunks = self.draft.map_or(self.checkpoint.chunks, |it| it.resume.chunks);
        let is_whole = chunks == captured_chunks && matches!(self.step, Step::Idle);
        match outcome {
            Ok(true) if is_whole && !self.needs_worker() && !self.is_lost() => return true,
            // It was captured at a host call that it went on from, without making a record.
            Ok(false) if is_whole => self.policy.demand(Demand::Draft),
            Err(error) if error.is_damage() => self.handle_broken_chain(error),
            _ => {}
        }
        self.policy.stay_awake(now);
        false
    }

    /// Puts sleep off, though the chain is fit for it.
    pub fn stay_awake(&mut self, now: Duration) {
        self.policy.stay_awake(now);
    }

    /// When it last made a record, or sleep was put off.
    pub fn active_at(&self) -> Duration {
        self.policy.active_at()
    }

    pub fn hasten_sleep(&mut self) {
        self.policy.hasten_sleep();
    }

    /// Builds on `base` from now on, if that has replaced some of the checkpoint's layers.
    pub fn handle_base(&mut self, base: Layer, actions: &mut VecDeque<Action>) {
        if self.checkpoint.layers.iter().any(|layer| base.is_rewrite_of(layer)) {
            self.checkpoint.build_on(base);
            actions.push_back(Action::BuildOn(self.checkpoint.layers.clone()));
        }
    }

    /// The store has no good copy of `layer`. If the checkpoint began after that, it has been replaced already.
    pub fn handle_loss(&mut self, layer: Layer) {
        let was_lost = self.is_lost();
        self.lost = self.lost.max(Some(layer));
        if !was_lost {
            self.replace_if_lost();
        }
    }

    /// Part of the chain is neither here nor in the store, so the guest's memory must begin a new one.
    pub fn handle_broken_chain(&mut self, error: &LayerError) {
        if self.being_met().max(self.policy.demanded()) < Demand::Base {
            tracing::error!(%error, "writing a whole new checkpoint");
            self.policy.demand(Demand::Base);
            self.lost = self.lost.max(self.checkpoint.layers.first().copied());
        }
    }

    /// When [`Self::handle_timeout`] has something to do.
    pub fn deadline(&self, around: &Conditions, guest: Guest) -> Option<Duration> {
        let next = match self.step {
            Step::Idle => self.next_task(around, guest).map(|(at, _)| at),
            Step::Deferred(_, split_at) => split_at.filter(|_| self.upload.is_none()),
            Step::Requested(_) | Step::Taken { .. } => None,
        };
        next.into_iter().chain(self.early_upload(around).map(|(at, _)| at)).min()
    }

    /// Does what is due, for a program that has so many `chunks`.
    pub fn handle_timeout(
        &mut self,
        now: Duration,
        around: &Conditions,
        guest: Guest,
        chunks: u64,
    ) -> Option<Action> {
        self.deadline(around, guest).filter(|at| *at <= now)?;
        if let Some((_, draft)) = self.early_upload(around).filter(|(at, _)| *at <= now) {
            // The policy is not told: it has counted the capture that waits, which the store will still lack.
            return Some(self.store(draft, guest));
        }
        if let Step::Deferred(_, split_at) = &mut self.step {
            (*split_at, self.has_split) = (None, true);
            return Some(Action::Sync(Awaiting::Split(chunks)));
        }
        let (_, task) = self.next_task(around, guest)?;
        if self.policy.delay(task, around) {
            return None;
        }
        Some(match (task, self.draft, self.tip()) {
            (Task::Store, Some(draft), _) => {
                self.policy.handle_storing(now);
                self.store(draft, guest)
            }
            (Task::Sleep, _, Some(tip)) => Action::Secure(*self.securing.insert(tip)),
            _ => self.capture(),
        })
    }

    fn store(&mut self, draft: Point, guest: Guest) -> Action {
        self.upload = Some(draft);
        let stored_bytes: u64 = self.checkpoint.layers.iter().map(|it| it.bytes).sum();
        let is_whole = self.is_lost() || guest == Guest::Asleep && stored_bytes <= ONE_OBJECT_BYTES;
        let below = if is_whole { Vec::new() } else { self.checkpoint.layers.clone() };
        let is_urgent = self.hurry.is_some_and(|(_, is_urgent)| is_urgent);
        Action::Store { below, top: draft.moment, is_urgent }
    }

    /// The draft to store, and when, if the capture after it is still waiting for the journal by then.
    fn early_upload(&self, around: &Conditions) -> Option<(Duration, Point)> {
        let waits_since = match self.step {
            Step::Idle => None,
            Step::Taken { at, from: None, .. } => Some(at),
            Step::Requested(_) | Step::Deferred(..) | Step::Taken { .. } => around.held_up_since,
        }?;
        let is_sound =
            !self.is_lost() && self.being_met().max(self.policy.demanded()) < Demand::Base;
        let may_store = is_sound && !self.has_split && self.upload.is_none();
        let draft = self.draft.filter(|it| may_store && it.moment.epoch == self.span.epoch)?;
        Some((waits_since + JOURNAL_AWAITED_FOR, draft))
    }

    fn is_lost(&self) -> bool {
        self.checkpoint.layers.first().is_some_and(|base| Some(*base) <= self.lost)
    }

    /// The new checkpoint needs a new name, and so a new capture.
    fn replace_if_lost(&mut self) {
        if self.is_lost() {
            self.policy.demand(Demand::Checkpoint);
        }
    }

    /// What the capture that is under way will meet.
    fn being_met(&self) -> Demand {
        match self.step {
            Step::Requested(demand) | Step::Deferred(demand, _) => demand,
            Step::Taken { is_base: true, .. } => Demand::Base,
            Step::Idle | Step::Taken { .. } => Demand::Nothing,
        }
    }

    fn next_task(&self, around: &Conditions, guest: Guest) -> Option<(Duration, Task)> {
        if let Some((chunks, _)) =
            self.hurry.filter(|_| !self.needs_worker() && guest != Guest::Asleep)
        {
            if self.draft.is_none_or(|draft| draft.resume.chunks < chunks) {
                return Some((Duration::ZERO, Task::Capture));
            } else if self.upload.is_none() {
                return Some((Duration::ZERO, Task::Store));
            }
        }
        let guest =
            if self.securing.is_some() && guest != Guest::Asleep { Guest::Busy } else { guest };
        self.policy.next(around, guest, self.upload.is_some())
    }

    fn capture(&mut self) -> Action {
        let grown = self.policy.guest_bytes().saturating_sub(self.captured_bytes.unwrap_or(0));
        let demand = self.policy.take_demand();
        let is_base = demand == Demand::Base;
        let work = match grown.max(self.policy.last_draft_bytes()) {
            _ if is_base || grown >= HEAP_BYTES => Work::Heap,
            LARGE_BYTES.. => Work::Bulk,
            _ => Work::Draft,
        };
        self.step = Step::Requested(demand);
        Action::Capture { work, is_base }
    }

    fn finish_draft(&mut self) -> Option<Action> {
        let Step::Taken { is_base, chunks, from: Some(from), object: Some(ref object), .. } =
            self.step
        else {
            return None;
        };
        let (object, resume) = (object.clone(), Resume { chunks, from });
        self.captures += 1;
        self.has_split = false;
        let capturer = Tag::of(self.span.log).capturer();
        let top = Moment { epoch: self.span.epoch, serial: self.captures, capturer };
        let after = self.tip().filter(|_| !is_base);
        let label = Label { after, top, resume: Some(resume), bytes: object.size() as u64 };
        self.policy.handle_draft(label.bytes);
        (self.step, self.draft) = (Step::Idle, Some(Point { moment: top, resume }));
        Some(Action::Hold(label, object))
    }
}

#[cfg(test)]
mod tests;
