//! The one queue for every replay that a token can ask for: traces, reviews for forks and rewinds, dry runs and consoles.
//!
//! Each has a copy of a program in memory. Together they get a quarter of the executor's, which apps
//! [share](FairQueue). Nothing goes on for long once the leader has stopped asking for it.

mod readings;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::{Claim, FairQueue};
use driftwood_protocol::control::{Assignment, Report};
use driftwood_protocol::dry_run::DryRun;
use driftwood_protocol::past::Past;
use driftwood_protocol::rewind::{NotFound, Purpose, Review};
use driftwood_protocol::timeouts::REPLAY_UNWANTED_AFTER;
use driftwood_protocol::trace::{Poll, Polled, Question};
use driftwood_protocol::{Checkpoint, Lineage, Spec};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::readings::Readings;
use crate::incarnation::Ports;
use crate::supervisor::TICK;

const MEMORY_PER_QUEUE: u64 = 4;
const QUEUE_BYTES_MIN: u64 = 64 << 20;
/// Each takes a core, however small it is.
const AT_ONCE: usize = 8;
/// How much larger a heap usually is than its layers.
const COMPRESSION: u64 = 3;
/// A program may have displaced the checkpoints that an order names, once that has waited so long.
const STALE_AFTER: Duration = Duration::from_secs(2);
const DROPPED: &str = "its executor has not heard from the leader";

pub struct Replays {
    ports: Arc<Ports>,
    queue: FairQueue,
    readings: Readings,
    /// Reviews and dry runs, by the leader's numbers. Its limits on commands and on rollouts bound them.
    ordered: BTreeMap<u64, Ordered>,
}

struct Ordered {
    /// In ticks, so that time for which this executor stood still does not count.
    unwanted_for: Duration,
    /// For a leader that was only slow to ask.
    if_dropped: Report,
    task: AbortOnDropHandle<()>,
}

/// A `peak_bytes` is the most memory that the program has been seen to have here.
impl Replays {
    pub fn new(ports: Arc<Ports>) -> Self {
        let bytes =
            (ports.platform.memory().capacity_bytes / MEMORY_PER_QUEUE).max(QUEUE_BYTES_MIN);
        let (queue, readings) =
            (FairQueue::new(narrow(bytes), AT_ONCE), Readings::new(ports.restorer.clone()));
        Self { ports, queue, readings, ordered: BTreeMap::new() }
    }

    pub fn read(
        &mut self,
        poll: Poll,
        peak_bytes: u64,
        past: Past,
    ) -> impl Future<Output = Polled> + use<> {
        let lineages = past.points.iter().map(|it| &it.lineage);
        let spec = past.specs.first().filter(|_| matches!(poll.question, Question::Turn(_)));
        let bytes = spec.map_or(0, |spec| bytes_of_copy(spec, peak_bytes, lineages));
        self.readings.poll(poll, past, |app| self.queue.claim(app, bytes, false))
    }

    pub fn dry_run(&mut self, request: u64, peak_bytes: u64, order: DryRun) {
        // The state that is handed over is there beside each copy.
        let bytes = 2 * bytes_of_copy(&order.spec, peak_bytes, [&order.history.latest]);
        let claim = self.queue.claim(&order.spec.app, bytes, false);
        let (ports, durable) = (self.ports.clone(), self.ports.log.durable());
        let if_dropped = Report::Tried(request, Err(DROPPED.into()));
        self.run(request, claim, if_dropped, move |is_stale| async move {
            let tried = ports.restorer.dry_run(order, durable, ports.clock.clone(), is_stale);
            Report::Tried(request, tried.await)
        });
    }

    /// It goes first if the program has been stopped for it, or is running code that is being taken back.
    pub fn review(&mut self, question: u64, peak_bytes: u64, review: Review) {
        let points = review.past.points.iter().map(|it| &it.lineage);
        let bytes = bytes_of_copy(&review.spec, peak_bytes, points.chain([&review.history.latest]));
        let is_urgent = review.is_rollback || review.purpose == Purpose::RewindAgain;
        let claim = self.queue.claim(&review.spec.app, bytes, is_urgent);
        let (restorer, durable) = (self.ports.restorer.clone(), self.ports.log.durable());
        let is_running = review.history.latest.open_span().is_some();
        let if_dropped = Report::Reviewed(question, Err(NotFound::Interrupted(DROPPED.into())));
        self.run(question, claim, if_dropped, move |is_stale| async move {
            let found = restorer.review(review, durable).await.map_err(|why| match why {
                NotFound::Unreadable(why) if is_stale && is_running => NotFound::Interrupted(why),
                why => why,
            });
            Report::Reviewed(question, found)
        });
    }

    /// That is brief, and its caller is not kept waiting for long.
    pub fn claim_for_console(&self, Assignment { spec, history, .. }: &Assignment) -> Claim {
        self.queue.claim(&spec.app, bytes_of_copy(spec, 0, [&history.latest]), true)
    }

    fn run<F: Future<Output = Report> + Send>(
        &mut self,
        number: u64,
        mut claim: Claim,
        if_dropped: Report,
        work: impl FnOnce(bool) -> F + Send + 'static,
    ) {
        let (outbox, ordered_at) = (self.ports.outbox.clone(), Instant::now());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            claim.granted().await;
            outbox.report(Box::pin(work(ordered_at.elapsed() > STALE_AFTER)).await);
        }));
        self.ordered.insert(number, Ordered { unwanted_for: Duration::ZERO, if_dropped, task });
    }

    pub fn handle_wanted(&mut self, numbers: &[u64]) {
        for number in numbers {
            self.ordered.entry(*number).and_modify(|it| it.unwanted_for = Duration::ZERO);
        }
    }

    /// Drops what nobody waits for, and returns what the leader is to be told of that.
    pub fn handle_tick(&mut self) -> Vec<Report> {
        self.readings.expire();
        self.ordered.retain(|_, it| !it.task.is_finished());
        self.ordered.values_mut().for_each(|it| it.unwanted_for += TICK);
        let unwanted =
            self.ordered.extract_if(.., |_, it| it.unwanted_for >= REPLAY_UNWANTED_AFTER);
        unwanted.map(|(_, it)| it.if_dropped).collect()
    }
}

/// What a copy of the program is expected to take, at the largest of these `lineages`.
fn bytes_of_copy<'a>(
    spec: &Spec,
    peak_bytes: u64,
    lineages: impl IntoIterator<Item = &'a Lineage>,
) -> usize {
    let stored = |it: &Checkpoint| it.layers.iter().map(|it| it.bytes).sum::<u64>();
    let checkpoints = lineages
        .into_iter()
        .map(|it| it.parent.as_ref().map_or(&it.checkpoint, |it| &it.checkpoint));
    let stored = checkpoints.map(stored).max().unwrap_or(0);
    narrow(peak_bytes.max(stored.saturating_mul(COMPRESSION)).min(spec.memory_bytes))
}

fn narrow(bytes: u64) -> usize {
    usize::try_from(bytes).unwrap_or(usize::MAX)
}
