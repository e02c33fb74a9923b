//! Keeps a live program's state somewhere other than its memory: drafts with its standby, and
//! checkpoints in the store.
//!
//! ```text
//!   capture:  Idle ─▶ Requested ─▶ Taken ── compressed, and synced ──▶ a draft ─▶ the standby
//!                        └▶ Deferred ─┘                                   │
//!   upload:                              a checkpoint ◀── merge, store ◀──┘ every so many
//! ```
//!
//! There is one capture at a time, which bounds the snapshots in memory, and one upload. A slow store
//! must not hold drafts up, so the two overlap. Drafts that pile up meanwhile are merged, so they take
//! about as much as the guest has changed, however long the store is out.
//!
//! **No checkpoint straddles a split.** A guest in a long computation cannot be captured, and would
//! keep the log from being trimmed, so its span is split. A checkpoint from before the split would
//! undo that after the log has been trimmed. So a split waits for the upload that is under way, and no
//! upload begins until the capture is over, when a draft from after the split lies on top.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftwood_image::Source;
use driftwood_protocol::control::{Incarnation, Memory};
use driftwood_protocol::{Checkpoint, Layer, Position, Tag};

use super::action::{Action, Awaiting};
use super::eviction::Eviction;
use super::policy::{DRAFTS_MAX, Policy, Standby, Task, UNSTORED_BYTES_MAX};
use crate::drafts::{Draft, LARGE_DRAFT_BYTES, Label};
use crate::layers::LayerError;
use crate::mail::News;
use crate::scheduler::Work;

/// A capture is likely to be bulk work if the last was this large, or memory has grown by this much.
const BULK_BYTES: u64 = 8 << 20;
/// After this much growth it is much of a heap, which stays in memory until it is stored.
const HEAP_BYTES: u64 = 32 << 20;
/// Once an upload has taken this long, the standby cannot count on the store, and is sent large drafts too.
const UPLOAD_LATE_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
enum Capture {
    #[default]
    Idle,
    Requested,
    /// The guest is in a long computation. At this uptime its span is to be split.
    Deferred(Option<Duration>),
    /// It becomes a draft once it has been compressed, and the records before it are durable.
    Taken {
        chunks: u64,
        from: Option<Position>,
        object: Option<Source>,
    },
    /// It has become a draft, and so many of the last drafts are becoming one.
    Merging(usize),
}

/// Times are the machine's uptime.
pub struct Checkpointer {
    id: Incarnation,
    policy: Policy,
    /// The last durable checkpoint, and what has been captured since.
    checkpoint: Checkpoint,
    drafts: Vec<Draft>,
    captures: u64,
    capture: Capture,
    /// How many of the drafts are being stored.
    upload: Option<usize>,
    is_upload_late: bool,
    is_securing: bool,
    /// Whether nobody has a good copy of some of the checkpoint's layers.
    is_lost: bool,
    /// Whether the worker must begin a new chain, because the old one has been given up.
    needs_base: bool,
    /// The size of the guest's memory now, and at the last capture.
    memory_bytes: u64,
    captured_memory_bytes: Option<u64>,
    /// When the last upload began and how large the memory was then, and the same for the one before.
    uploads: [(Duration, u64); 2],
    eviction: Eviction,
}

impl Checkpointer {
    /// For a program that was rebuilt from `checkpoint` and `drafts`.
    pub fn new(
        id: Incarnation,
        policy: Policy,
        checkpoint: Checkpoint,
        drafts: Vec<Draft>,
    ) -> Self {
        let is_new = checkpoint.layers.is_empty() && drafts.is_empty();
        Self {
            id,
            policy,
            checkpoint,
            drafts,
            captures: 0,
            capture: Capture::Idle,
            upload: None,
            is_upload_late: false,
            is_securing: false,
            is_lost: false,
            needs_base: false,
            memory_bytes: 0,
            captured_memory_bytes: is_new.then_some(0),
            uploads: Default::default(),
            eviction: Eviction::default(),
        }
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// The drafts that the standby should have. None is of use without those before it.
    pub fn on_offer(&self) -> &[Draft] {
        let is_offered = |Draft { label, object }: &&Draft| {
            object.size() > 0 && (self.is_upload_late || label.layer.bytes <= LARGE_DRAFT_BYTES)
        };
        &self.drafts[..self.drafts.iter().take_while(is_offered).count()]
    }

    pub fn set_executor_memory(&mut self, memory: Memory) {
        self.policy.set_memory(memory, self.memory_bytes);
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn handle_run(&mut self, took: Duration, memory_bytes: u64) {
        self.policy.handle_run(took);
        self.memory_bytes = memory_bytes;
        self.captured_memory_bytes.get_or_insert(memory_bytes);
    }

    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) {
        self.policy.handle_chunk(now, bytes);
    }

    pub fn handle_deferred(&mut self, now: Duration) {
        self.capture = Capture::Deferred(Some(now + self.policy.long_computation()));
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
        self.policy.handle_capture(now, pause);
        self.is_upload_late = self.upload.is_some() && now >= self.uploads[1].0 + UPLOAD_LATE_AFTER;
        self.captured_memory_bytes = Some(self.memory_bytes);
        self.capture = Capture::Taken { chunks, from: None, object: None };
        actions.push_back(Action::Sync(Awaiting::Draft));
    }

    pub fn handle_compressed(&mut self, layer: Source, actions: &mut VecDeque<Action>) {
        if let Capture::Taken { object, .. } = &mut self.capture {
            *object = Some(layer);
        }
        self.finish_draft(actions);
    }

    /// The records before the capture are durable, and no later one lies before `entry`.
    pub fn handle_draft_synced(&mut self, entry: Position, actions: &mut VecDeque<Action>) {
        if let Capture::Taken { from, .. } = &mut self.capture {
            *from = Some(entry);
        }
        self.finish_draft(actions);
    }

    pub fn handle_merged(
        &mut self,
        merged: Result<Source, LayerError>,
        actions: &mut VecDeque<Action>,
    ) {
        let Capture::Merging(count) = std::mem::take(&mut self.capture) else {
            unreachable!("a merge was under way")
        };
        let object = match merged {
            Ok(object) => object,
            Err(error) => return self.give_up_chain(&error),
        };
        let mut label = self.drafts.last().expect("it has been merged").label;
        label.layer.bytes = object.size() as u64;
        self.policy.handle_merged(label.layer.bytes);
        self.drafts.truncate(self.drafts.len() - count);
        self.drafts.push(Draft { label, object });
        actions.push_back(Action::OfferDrafts(self.on_offer().into()));
    }

    /// Whether the program is still in the computation that a split was asked for. If not, records
    /// from after it may share the entry that the sync waited for.
    pub fn may_split(&self) -> bool {
        matches!(self.capture, Capture::Deferred(None))
    }

    pub fn handle_stored(
        &mut self,
        stored: Result<Vec<Layer>, LayerError>,
        actions: &mut VecDeque<Action>,
    ) {
        let count = self.upload.take().expect("an upload was under way");
        self.is_upload_late = false;
        let layers = match stored {
            Ok(layers) => layers,
            Err(error) => return self.give_up_chain(&error),
        };
        self.policy.handle_stored();
        let Label { chunks, from, .. } = self.drafts[count - 1].label;
        let [(earlier, was_bytes), (latest, bytes)] = self.uploads;
        let has_grown = bytes > was_bytes + was_bytes / 8;
        self.eviction =
            self.eviction.next(&self.checkpoint.layers, &layers, latest - earlier, has_grown);
        self.checkpoint = Checkpoint { layers, chunks };
        self.drafts.drain(..count);
        actions.extend([
            Action::Tell(News::Checkpointed(self.id, self.checkpoint.clone(), from)),
            Action::OfferDrafts(self.on_offer().into()),
            Action::Back(self.eviction),
        ]);
    }

    /// Returns whether memory may be given up for `secured`, by a program that has so many `chunks`.
    pub fn handle_secured(
        &mut self,
        now: Duration,
        secured: &Checkpoint,
        outcome: Result<bool, &LayerError>,
        chunks: u64,
    ) -> bool {
        self.is_securing = false;
        if *secured != self.checkpoint {
            return false;
        }
        let is_whole = chunks == secured.chunks && self.drafts.is_empty() && self.is_at_rest();
        match outcome {
            Ok(true) if is_whole && !self.is_lost => return true,
            // It was captured at a host call that it went on from, without making a record.
            Ok(false) if is_whole => self.policy.demand_checkpoint(now),
            Err(error) if error.is_damage() => self.give_up_chain(error),
            _ => {}
        }
        self.policy.stay_awake(now);
        false
    }

    /// Puts sleep off, though the checkpoint is fit for it.
    pub fn stay_awake(&mut self, now: Duration) {
        self.policy.stay_awake(now);
    }

    /// Nobody has a good copy of `layer`. If the chain began after that, it has been replaced already.
    pub fn handle_loss(&mut self, layer: Layer) {
        self.is_lost |= self.checkpoint.layers.first().is_some_and(|base| *base <= layer);
    }

    /// When [`Self::handle_timeout`] has something to do. `idle_until` is the guest's next timer, or
    /// the end of time, if it is blocked.
    pub fn deadline(&self, standby: Standby, idle_until: Option<Duration>) -> Option<Duration> {
        match self.capture {
            _ if self.is_lost && self.is_at_rest() => Some(Duration::ZERO),
            Capture::Idle => self.next_task(standby, idle_until).map(|(at, _)| at),
            Capture::Deferred(split_at) => split_at.filter(|_| self.upload.is_none()),
            Capture::Requested | Capture::Taken { .. } | Capture::Merging(_) => None,
        }
    }

    /// Does what is due, for a program that has so many `chunks`.
    pub fn handle_timeout(
        &mut self,
        now: Duration,
        standby: Standby,
        idle_until: Option<Duration>,
        chunks: u64,
    ) -> Option<Action> {
        self.deadline(standby, idle_until).filter(|at| *at <= now)?;
        if let Capture::Deferred(split_at) = &mut self.capture {
            *split_at = None;
            return Some(Action::Sync(Awaiting::Split(chunks)));
        }
        if self.is_lost && self.is_at_rest() {
            // The guest's memory is the only whole copy until the new chain has been stored.
            (self.checkpoint.layers, self.drafts) = Default::default();
            (self.is_lost, self.needs_base) = (false, true);
            self.policy.demand_checkpoint(now);
            return None;
        }
        Some(match self.next_task(standby, idle_until)?.1 {
            Task::Capture => self.capture(),
            Task::Store => self.store(now),
            Task::Sleep => {
                self.is_securing = true;
                Action::Secure(self.checkpoint.clone())
            }
        })
    }

    fn is_at_rest(&self) -> bool {
        matches!(self.capture, Capture::Idle) && self.upload.is_none()
    }

    fn next_task(
        &self,
        standby: Standby,
        idle_until: Option<Duration>,
    ) -> Option<(Duration, Task)> {
        self.policy.next(standby, idle_until.filter(|_| !self.is_securing))
    }

    fn capture(&mut self) -> Action {
        let grown = self.memory_bytes.saturating_sub(self.captured_memory_bytes.unwrap_or(0));
        let last = self.drafts.last().map_or(0, |draft| draft.label.layer.bytes);
        let is_base = std::mem::take(&mut self.needs_base);
        let work = match grown.max(last) {
            _ if is_base || grown >= HEAP_BYTES => Work::Heap,
            BULK_BYTES.. => Work::Bulk,
            _ => Work::Draft,
        };
        self.capture = Capture::Requested;
        Action::Capture { work, is_base }
    }

    fn finish_draft(&mut self, actions: &mut VecDeque<Action>) {
        let Capture::Taken { chunks, from: Some(from), object: Some(ref object) } = self.capture
        else {
            return;
        };
        self.captures += 1;
        let layer = Layer {
            epoch: self.id.epoch,
            serial: self.captures,
            tag: Tag::NONE,
            bytes: object.size() as u64,
        };
        self.policy.handle_draft(layer.bytes);
        self.drafts.push(Draft { label: Label { layer, chunks, from }, object: object.clone() });
        let waiting = &self.drafts[self.upload.unwrap_or(0)..];
        // The merge takes the new draft's name, so the standby is sent only one of the two.
        if !self.is_lost && is_worth_merging(waiting) {
            self.capture = Capture::Merging(waiting.len());
            actions.push_back(Action::Merge(waiting.into()));
        } else {
            self.capture = Capture::Idle;
            actions.push_back(Action::OfferDrafts(self.on_offer().into()));
        }
    }

    fn store(&mut self, now: Duration) -> Action {
        let top = self.drafts.last().expect("a capture came first").label.layer;
        assert_eq!(top.epoch, self.id.epoch, "a checkpoint must lie in the open span");
        self.policy.handle_storing(now, total_bytes(&self.drafts));
        self.upload = Some(self.drafts.len());
        self.uploads = [self.uploads[1], (now, self.memory_bytes)];
        let (below, drafts) = (self.checkpoint.layers.clone(), self.drafts.clone());
        if self.policy.is_crowded_by_upload() {
            // Only the upload keeps them, so that they are freed as soon as it has merged them.
            self.drafts.iter_mut().for_each(|draft| draft.object = Bytes::new().into());
        }
        Action::Store { below, drafts, memory_bytes: self.memory_bytes }
    }

    fn give_up_chain(&mut self, error: &LayerError) {
        tracing::error!(%error, "writing a whole new checkpoint");
        self.is_lost = true;
    }
}

/// Waiting until they have doubled keeps the work of merging in proportion to that of capturing.
fn is_worth_merging(drafts: &[Draft]) -> bool {
    let limit_bytes = UNSTORED_BYTES_MAX.max(2 * drafts[0].label.layer.bytes);
    drafts.len() >= DRAFTS_MAX || total_bytes(drafts) >= limit_bytes
}

fn total_bytes(drafts: &[Draft]) -> u64 {
    drafts.iter().map(|draft| draft.label.layer.bytes).sum()
}

#[cfg(test)]
mod tests;
