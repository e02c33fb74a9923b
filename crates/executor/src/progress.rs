//! Whether a restore, a wake or the following of orders is getting anywhere, and if not, what it waits for.
//!
//! A restore makes progress whenever one of its steps ends, however long all of them take. Steps find
//! their restore through its task. One that does not say what it waits for is noticed all the same.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Status;
use driftwood_protocol::timeouts::STALLED_AFTER;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How often a restore is looked at. Probes are counted, so a pause of the executor is no stall.
pub const PROBE_EVERY: Duration = Duration::from_millis(500);

tokio::task_local!(static CURRENT: Progress);

/// What a step waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Disk,
    OtherDownloads,
    Store,
    Journal,
    Module,
    Memory,
    /// The worker's watchdog judges this one, by what the kernel says of the process.
    Worker,
}

impl Wait {
    fn text(self) -> &'static str {
        match self {
            Self::Disk => "the executor's disk",
            Self::OtherDownloads => "other programs' downloads",
            Self::Store => "the checkpoint store",
            Self::Journal => "a log in the journal",
            Self::Module => "its module's machine code",
            Self::Memory => "room in the executor's memory",
            Self::Worker => "its worker",
        }
    }
}

/// One restore's. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Steps>>);

#[derive(Default)]
struct Steps {
    ended: u64,
    /// Oldest first.
    under_way: Vec<Wait>,
    /// Shared with each download that it has begun, and that goes on in the background.
    downloads: Arc<()>,
    bytes_arrived_at: Option<Instant>,
}

impl Progress {
    /// That of the restore which this task is part of, or else one that nobody watches.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Counts the steps of `restore`.
    pub fn track<F: Future>(&self, restore: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), restore)
    }

    /// Counts a step that had nothing to wait for.
    pub fn advance(&self) {
        self.0.lock().ended += 1;
    }

    /// A download is under way until the result is dropped.
    pub fn begin_download(&self) -> Arc<()> {
        self.0.lock().downloads.clone()
    }

    /// Part of a download has arrived. That ends no step, since the restore may wait for something else.
    pub fn note_bytes(&self) {
        self.0.lock().bytes_arrived_at = Some(Instant::now());
    }

    /// Whether a download is under way, and has not stalled.
    pub fn is_downloading(&self) -> bool {
        let steps = self.0.lock();
        Arc::strong_count(&steps.downloads) > 1
            && steps.bytes_arrived_at.is_some_and(|at| at.elapsed() < STALLED_AFTER)
    }
}

/// Runs one step. Outside a restore, that is all it does.
pub fn waiting_for<F: Future>(wait: Wait, step: F) -> impl Future<Output = F::Output> {
    let under_way = CURRENT.try_with(|progress| {
        progress.0.lock().under_way.push(wait);
        Step(progress.clone(), wait)
    });
    futures::FutureExt::inspect(step, move |_| drop(under_way))
}

struct Step(Progress, Wait);

impl Drop for Step {
    fn drop(&mut self) {
        let Steps { ended, under_way, .. } = &mut *self.0.0.lock();
        if let Some(index) = under_way.iter().position(|it| *it == self.1) {
            under_way.remove(index);
        }
        *ended += 1;
    }
}

/// Follows one restore.
pub struct Watch {
    progress: Progress,
    ended: u64,
    idle_for: Duration,
}

impl Watch {
    pub fn new(progress: Progress) -> Self {
        Self { progress, ended: 0, idle_for: Duration::ZERO }
    }

    /// How long it has made no progress, as of the last probe.
    pub fn idle_for(&self) -> Duration {
        self.idle_for
    }

    /// Returns a new status if the restore has just stalled, or has got going again.
    pub fn handle_probe(&mut self) -> Option<Status> {
        let Steps { ended, under_way, .. } = &*self.progress.0.lock();
        let has_advanced = std::mem::replace(&mut self.ended, *ended) != *ended
            || under_way.contains(&Wait::Worker) && !under_way.contains(&Wait::Store);
        let was_stalled = self.idle_for >= STALLED_AFTER;
        self.idle_for = if has_advanced { Duration::ZERO } else { self.idle_for + PROBE_EVERY };
        match (was_stalled, self.idle_for >= STALLED_AFTER) {
            (false, true) => {
                let what = under_way.first().map_or("the executor", |wait| wait.text());
                Some(Status::Stalled(what.into()))
            }
            (true, false) => Some(Status::Restoring),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::sleep;

    use super::*;

    /// What is said of `restore` in its first ten minutes.
    async fn statuses(restore: impl Future<Output = ()> + Send + 'static) -> Vec<Status> {
        let progress = Progress::default();
        let task = tokio::spawn(progress.track(restore));
        let (mut watch, mut statuses) = (Watch::new(progress), Vec::new());
        for _ in 0..1_200 {
            sleep(PROBE_EVERY).await;
            statuses.extend(watch.handle_probe().filter(|_| !task.is_finished()));
        }
        statuses
    }

    #[tokio::test(start_paused = true)]
    async fn a_restore_may_take_any_time_while_its_steps_end_or_its_worker_is_busy() {
        let restore = async {
            for _ in 0..50 {
                waiting_for(Wait::Journal, sleep(STALLED_AFTER - 2 * PROBE_EVERY)).await;
            }
            waiting_for(Wait::Worker, pending()).await
        };
        assert_eq!(statuses(restore).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_is_reported_once_with_its_reason_or_without_and_taken_back_when_it_ends() {
        let restore = async {
            waiting_for(Wait::Disk, sleep(3 * STALLED_AFTER)).await;
            pending().await
        };
        let stalled = |what: &str| Status::Stalled(what.into());
        assert_eq!(
            statuses(restore).await,
            [stalled("the executor's disk"), Status::Restoring, stalled("the executor")]
        );
    }
}
