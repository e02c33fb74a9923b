//! Rebuilds a program from a lineage: its checkpoint and any drafts, and then the log's tail.
//!
//! A failover does that once. A planned move does it in rounds while the source still runs, so that
//! only the last few records are left for the hand-over. A program that was idle at its checkpoint,
//! and has no record after it, is not loaded at all.

mod aftermath;
mod console;
mod dry_run;
mod error;
mod fork;
mod opening;
mod past;
mod preparation;
mod replica;
mod reserving;
mod review;
mod trial;

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::{Assignment, Incarnation, Occasion, Report, Status, micros};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Checkpoint, Epoch, Layer, Lineage, Position, ProgramId, Span, Spec};
use driftwood_worker::{Command, Event, Failure, FailureKind};
use futures::{Stream, StreamExt};
use tokio::time::{Instant, sleep};

pub use self::error::RestoreError;
pub use self::past::Copier;
pub use self::preparation::{Bequest, Preparation};
use self::replica::cursor_after;
pub use self::replica::{Cost, Replica, Restored};
pub use self::reserving::reserving;
pub use self::trial::{Candidate, Start};
use crate::admission::SharedAdmission;
use crate::history::recent::Recent;
use crate::holder::{Holders, Point};
use crate::layers::Layers;
use crate::log::Log;
use crate::log::batch::Chunk;
use crate::log::demand::Demand;
use crate::log::tail::{ReadError, Stretch, Tails};
use crate::mail::{News, Outbox};
use crate::modules::Modules;
use crate::progress::{PROBE_EVERY, Progress, Wait, Watch, waiting_for};
use crate::retry::PAUSE_MIN;
use crate::scheduler::{Scheduler, Work};

/// What each span of a lineage is reckoned to cost, so that many quick moves bring on a checkpoint.
const SPAN_COST: Duration = Duration::from_millis(40);
/// Two standbys, and then the store by ranges.
const PAGED_SOURCES_MAX: usize = 3;
/// A restore waits for an entry with no good copy, in case one turns up. A proof does not.
const UNREADABLE_AFTER: Duration = Duration::from_secs(5);
const REPLAY_BATCH_BYTES: usize = 4 << 20;

/// Where the parts of a program's past come from.
pub struct Restorer {
    pub modules: Modules,
    pub layers: Layers,
    pub holders: Holders,
    /// The way to other holders.
    pub network: (Arc<dyn driftwood_net::Network>, driftwood_protocol::ClusterId),
    pub tails: Tails,
    pub recent: Arc<Recent>,
    pub copier: Copier,
    /// This boot's own.
    pub log: Arc<Log>,
    pub scheduler: Scheduler,
    pub admission: Arc<SharedAdmission>,
    pub outbox: Outbox,
}

/// A failed try.
struct Failed {
    error: RestoreError,
    /// Whether a copy on this disk that has gone bad could explain it.
    is_corrupt: bool,
}

impl<E: Into<RestoreError>> From<E> for Failed {
    fn from(error: E) -> Self {
        Self { error: error.into(), is_corrupt: false }
    }
}

/// Who waits for a rebuild. By default, nobody does.
#[derive(Clone, Default)]
struct Waiting {
    /// The program's users, so its reads go first.
    users: Demand,
    /// The incarnation that is to run it here.
    assignment: Demand,
}

impl Waiting {
    fn by_assignment(assignment: Demand) -> Self {
        Self { users: assignment.clone(), assignment }
    }
}

impl Restorer {
    /// Starts a round of building a replica, which takes over that of the round before.
    pub fn prepare(
        self: Arc<Self>,
        assignment: Assignment,
        occasion: Occasion,
        earlier: Option<Preparation>,
    ) -> Preparation {
        let progress = earlier.as_ref().map(Preparation::progress).unwrap_or_default();
        let base = assignment.history.latest.checkpoint.clone();
        if occasion == Occasion::Failure
            && let Some(&Span { log, to: Some(durable), .. }) =
                assignment.history.latest.spans.last()
        {
            self.tails.look_ahead(log, durable);
        }
        let claim = self.holders.expect_replica(assignment.spec.id, assignment.holders.clone());
        Preparation::start(Some((base, claim)), occasion, progress.clone(), |claimed| async move {
            let waiting = match occasion {
                Occasion::Move => Waiting::by_assignment(claimed),
                Occasion::Failure => Waiting { users: Demand::urgent(), assignment: claimed },
            };
            tokio::select! {
                biased;
                replica = reserving(Some(occasion), self.build_round(&assignment, earlier, &waiting)) => replica,
                never = self.report_stalls(assignment.incarnation(), progress) => match never {},
            }
        })
    }

    async fn build_round(
        &self,
        assignment: &Assignment,
        earlier: Option<Preparation>,
        waiting: &Waiting,
    ) -> Option<Replica> {
        let mut earlier = Preparation::finish(earlier).await;
        // Only a planned move has a second round, and its user is not waiting yet.
        if let Some(replica) = &mut earlier {
            tokio::select! {
                biased;
                () = waiting.users.until_urgent() => {}
                () = replica.load_heap(&self.holders) => {}
            }
        }
        let Assignment { spec, history, .. } = assignment;
        let built = self.build(spec, &history.latest, true, earlier, waiting).await;
        // What is missing may have been deleted since the controller gave this replica up.
        if let Err(RestoreError::Diverged { why, .. }) = &built {
            self.outbox.report_revocation(spec, assignment.epoch, why);
        }
        let outcome = built.as_ref().map(drop).map_err(ToString::to_string);
        self.outbox.report(Report::Prepared(assignment.incarnation(), outcome));
        built.ok()
    }

    async fn report_stalls(&self, replica: Incarnation, progress: Progress) -> Infallible {
        let mut watch = Watch::new(progress);
        loop {
            sleep(PROBE_EVERY).await;
            if let Some(Status::Stalled(_)) = watch.handle_probe() {
                self.outbox.report(Report::ReplicaStalled(replica));
            }
        }
    }

    /// Rebuilds a program that has been assigned here.
    pub async fn take_over(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        use_drafts: bool,
        preparation: Option<Preparation>,
    ) -> Result<Replica, RestoreError> {
        StopPoint::Assigned.reach("");
        let was_expected = preparation.is_some();
        let preparation = preparation.filter(|it| it.may_serve(&lineage.checkpoint));
        let finish = async {
            let (mut stopwatch, waiting) =
                (Stopwatch::start(), Waiting::by_assignment(Demand::urgent()));
            let earlier = Preparation::finish(preparation).await;
            let total_us = earlier.as_ref().map_or(0, |it| it.restored.recovery.total_us());
            let ahead_us = total_us.saturating_sub(stopwatch.lap_us());
            self.build(spec, lineage, use_drafts, earlier, &waiting).await.map(|it| (it, ahead_us))
        };
        let (mut replica, ahead_us) = tokio::select! {
            biased;
            finished = finish => finished?,
            never = self.holders.prolong_hush(), if was_expected => match never {},
        };
        StopPoint::Replayed.reach("");
        self.holders.adopt_opened(spec.id, &mut replica.chain);
        let recovery = &mut replica.restored.recovery;
        recovery.ahead_us = ahead_us.min(recovery.total_us());
        Ok(replica)
    }

    /// Starts a worker from the checkpoint that a program has been sleeping on.
    pub async fn wake(
        &self,
        spec: &Arc<Spec>,
        checkpoint: Checkpoint,
        draft: Option<Point>,
    ) -> Result<Replica, RestoreError> {
        let load = || async {
            let replica = tokio::select! {
                biased;
                opened = self.open(spec, &checkpoint, draft) => opened??,
                lent = self.borrow_in_an_outage(spec, &checkpoint, draft) => lent,
            };
            self.load(replica).await
        };
        let epoch = checkpoint.layers.last().map(|layer| layer.epoch).unwrap_or_default();
        self.or_with_fresh_copies(spec, epoch, load(), load).await
    }

    /// An executor with no room for a sleeper's files leaves them to the store. Its standbys may have them too.
    async fn borrow_in_an_outage(
        &self,
        spec: &Arc<Spec>,
        checkpoint: &Checkpoint,
        draft: Option<Point>,
    ) -> Replica {
        loop {
            sleep(PAUSE_MIN).await;
            if self.layers.meters.is_store_down()
                && let Some(chain) =
                    self.holders.borrow_below(&self.network, spec.id, checkpoint, draft).await
            {
                return Replica { chain, ..Replica::new(spec, checkpoint.clone(), draft) };
            }
        }
    }

    /// Replays all of `lineage`'s closed spans, going on from `earlier` if that has the same base.
    async fn build(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        use_drafts: bool,
        earlier: Option<Replica>,
        waiting: &Waiting,
    ) -> Result<Replica, RestoreError> {
        let top = lineage.checkpoint.layers.last().map(Layer::moment);
        let is_far = top.is_some_and(|top| !self.holders.has(spec.id, top));
        let build = |earlier| async move {
            tokio::select! {
                biased;
                built = self.try_build(spec, lineage, use_drafts, earlier, waiting) => built,
                never = self.holders.prolong_hush(), if is_far => match never {},
            }
        };
        let earlier =
            earlier.filter(|it| it.spec == *spec && it.restored.checkpoint == lineage.checkpoint);
        let had_worker = earlier.as_ref().is_some_and(|earlier| earlier.worker.is_some());
        let epoch = lineage.spans.last().map(|span| span.epoch).unwrap_or_default();
        match self.or_with_fresh_copies(spec, epoch, build(earlier), || build(None)).await {
            // A worker that has waited for its next round may have died meanwhile.
            Err(RestoreError::WorkerLost(_)) if had_worker => {
                Ok(build(None).await.map_err(|it| it.error)?)
            }
            built => built,
        }
    }

    /// A copy on this disk may have gone bad, so corruption is worth a second try that verifies them.
    /// A source of pages that has failed is shunned, so that is worth another too.
    async fn or_with_fresh_copies<F: Future<Output = Result<Replica, Failed>>>(
        &self,
        spec: &Spec,
        epoch: Epoch,
        first: F,
        second: impl Fn() -> F,
    ) -> Result<Replica, RestoreError> {
        let mut built = first.await;
        for _ in 0..PAGED_SOURCES_MAX {
            if let Err(Failed { error: RestoreError::PageLost(_), .. }) = built {
                built = second().await;
            }
        }
        match built {
            Err(Failed { error, is_corrupt: true }) => {
                self.outbox.report_revocation(spec, epoch, &error.to_string());
                self.layers.distrust(spec.id);
                second().await
            }
            built => built,
        }
        .map_err(|failed| failed.error)
    }

    async fn try_build(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        use_drafts: bool,
        earlier: Option<Replica>,
        Waiting { users, assignment }: &Waiting,
    ) -> Result<Replica, Failed> {
        let mut replica = match earlier {
            Some(earlier) if use_drafts => self.skip_ahead(spec, lineage, earlier, users).await?,
            Some(earlier) => earlier,
            None => self.begin(spec, lineage, |_| use_drafts, users).await?,
        };
        let mut tail = pin!(self.read(spec, lineage, replica.cursor, use_drafts, users));
        let mut stopwatch = Stopwatch::start();
        while let Some((span, stretch)) = waiting_for(Wait::Journal, tail.next()).await {
            let Stretch { mut chunks, end, written_at } = stretch?;
            let since_assigned_us = assignment.since().map_or(0, |it| micros(it.elapsed()));
            replica.restored.recovery.read_us += stopwatch.lap_us().min(since_assigned_us);
            replica.restored.has_forwarded_chunks |= written_at.is_none();
            // A checkpoint can fall between two chunks of one entry.
            chunks.retain(|(_, chunk)| chunk.sequence >= replica.restored_chunks());
            if !chunks.is_empty() {
                if replica.worker.is_none() {
                    replica = self.load(replica).await?;
                    stopwatch.lap_us();
                }
                self.replay(spec, &mut replica, span, chunks).await?;
            }
            replica.restored.recovery.replay_us += stopwatch.lap_us();
            let shift = lineage.clock_shift.filter(|shift| shift.epoch == span.epoch);
            if span.epoch == replica.restored.last_live {
                replica.restored.stopped_at = written_at;
            } else if let Some(shift) = shift {
                replica.restored.stopped_at = written_at.map(|it| shift.apply(it));
            }
            replica.cursor = (span.epoch, end);
        }
        if lineage
            .checkpoint
            .layers
            .last()
            .is_some_and(|top| top.epoch == replica.restored.last_live)
        {
            let slept_until = lineage.slept_until_ns.map(Duration::from_nanos);
            replica.restored.stopped_at = replica.restored.stopped_at.max(slept_until);
        }
        // A sleeper stores the draft that it has inherited anyway.
        replica.restored.is_fresh_fork = lineage.parent.is_some() && replica.worker.is_some();
        let spans = u32::try_from(lineage.spans.len()).unwrap_or(u32::MAX);
        let tail = &mut replica.restored.tail;
        tail.time = tail.time.max(SPAN_COST.saturating_mul(spans - spans.min(1)));
        Ok(replica)
    }

    async fn replay(
        &self,
        spec: &Spec,
        replica: &mut Replica,
        span: Span,
        chunks: Vec<(Position, Chunk)>,
    ) -> Result<(), Failed> {
        let place =
            |position| format!("epoch {}, log {}, position {position}", span.epoch, span.log);
        for (position, chunk) in &chunks {
            let (due, found) = (replica.restored.chunks, chunk.sequence);
            if found != due {
                let why = format!("{}: chunk {due} is due, but found {found}", place(*position));
                return Err(
                    RestoreError::Diverged { why, with_drafts: replica.has_drafts() }.into()
                );
            }
            replica.restored.chunks += 1;
            replica.restored.tail.bytes += chunk.records.len();
        }
        replica.restored.last_live = span.epoch;

        let (started, mut ticket) =
            (Instant::now(), Some(self.scheduler.admit(Work::Restore).await));
        let worker = replica.worker.as_mut().expect("it has been loaded");
        worker.prefetch_for_replay();
        let mut batches = batches(chunks).into_iter();
        worker.send(Command::Replay(batches.next().unwrap_or_default()));
        loop {
            match waiting_for(Wait::Worker, worker.recv()).await? {
                Event::Replayed => match batches.next() {
                    Some(batch) => worker.send(Command::Replay(batch)),
                    None => break,
                },
                Event::SlowReplay { position, calls } => {
                    // It may never end, so other work must not wait for it.
                    ticket.take();
                    let place = format!("{}, after host call {calls}", place(position));
                    self.outbox.tell(News::SlowReplay(spec.id, place));
                }
                Event::Failed(why) => {
                    return Err(failed(&why, &place(why.position.unwrap_or_default()), replica));
                }
                _ => {}
            }
        }
        replica.restored.tail.time += started.elapsed();
        Ok(())
    }

    /// What the segments of `lineage` hold, and then its closed spans from `cursor` on.
    fn read(
        &self,
        spec: &Spec,
        lineage: &Lineage,
        cursor: (Epoch, Position),
        use_forwarded: bool,
        demand: &Demand,
    ) -> impl Stream<Item = (Span, Result<Stretch, ReadError>)> {
        let stored_until = lineage.segments.last().map_or(0, |it| it.chunks.end);
        let spans = unread_spans(lineage, cursor);
        let logged = self.tails.read_spans(spec.id, spans, use_forwarded, demand.clone());
        self.read_segments(spec.id, lineage).chain(logged.map(move |(span, mut stretch)| {
            stretch.iter_mut().for_each(|it| it.chunks.retain(|it| it.1.sequence >= stored_until));
            (span, stretch)
        }))
    }

    /// Whether the journal has every record of `lineage` that the program's next owner would replay.
    pub async fn can_read_records(&self, program: ProgramId, lineage: &Lineage) -> bool {
        let cursor = cursor_after(self.holders.heirs_draft(program, lineage));
        self.can_read_spans(program, lineage, cursor).await
    }

    /// The same from `cursor` on.
    pub async fn can_read_spans(
        &self,
        program: ProgramId,
        lineage: &Lineage,
        cursor: (Epoch, Position),
    ) -> bool {
        let spans = unread_spans(lineage, cursor);
        // It has a time limit, which a wait behind moves must not use up.
        let mut stretches = pin!(self.tails.read_spans(program, spans, false, Demand::urgent()));
        loop {
            match tokio::time::timeout(UNREADABLE_AFTER, stretches.next()).await {
                Ok(Some((_, Ok(_)))) => {}
                Ok(None) => return true,
                Ok(Some((_, Err(_)))) | Err(_) => return false,
            }
        }
    }
}

fn unread_spans(lineage: &Lineage, cursor: (Epoch, Position)) -> Vec<(Span, Range<Position>)> {
    let unread = lineage.spans.iter().filter_map(|&span| {
        let to = span.to.filter(|_| span.epoch >= cursor.0)?;
        let from = if span.epoch == cursor.0 { span.from.max(cursor.1) } else { span.from };
        (from < to).then_some((span, from..to))
    });
    unread.collect()
}

/// A worker holds several copies of a command, within a limit that is meant for its guest.
fn batches(chunks: Vec<(Position, Chunk)>) -> Vec<Vec<(Position, Bytes)>> {
    let (mut batches, mut bytes) = (vec![Vec::new()], 0);
    for (position, Chunk { records, .. }) in chunks {
        if bytes >= REPLAY_BATCH_BYTES {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += records.len();
        batches.last_mut().expect("there is one from the start").push((position, records));
    }
    batches
}

fn failed(failure: &Failure, place: &str, replica: &Replica) -> Failed {
    let error = RestoreError::new(failure, place, replica.has_drafts());
    Failed { error, is_corrupt: failure.kind == FailureKind::Corrupt }
}

/// Times the steps of a restore.
struct Stopwatch(Instant);

impl Stopwatch {
    fn start() -> Self {
        Self(Instant::now())
    }

    fn lap_us(&mut self) -> u64 {
        micros(std::mem::replace(self, Self::start()).0.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_tail_reaches_a_worker_in_order_and_a_little_at_a_time() {
        let incarnation = Incarnation { program: ProgramId(1), epoch: Epoch(1) };
        let records = Bytes::from(vec![0; 500_000]);
        let chunk = |sequence| Chunk { incarnation, sequence, records: records.clone() };
        let batches = batches((0..10_000).map(|it| (Position(it), chunk(it))).collect());
        assert!(batches.iter().all(|batch| (1..=9).contains(&batch.len())));
        assert!(batches.iter().flatten().map(|(position, _)| position.0).eq(0..10_000));
    }
}
