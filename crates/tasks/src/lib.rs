//! Runs the tasks that carry events on as few threads, woken as seldom, as the load allows.
//!
//! Waking a thread costs more than handling an event. So one thread, the primary, watches every
//! socket and runs every task, and wakes a helper thread only when it has fallen behind. Tokio's
//! own pool wakes one whenever two tasks are ready.
//!
//! These tasks have no Tokio budget: one that could go on for long must [`yield_turn`].
//!
//! This crate must not know what the tasks do.

mod alarm;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use async_executor::Executor;
pub use async_executor::Task;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

pub use self::alarm::{Alarm, Alarms};

/// A thread that runs this many tasks in a row, about a third of a millisecond's work, is behind.
const BATCH_TASKS: usize = 64;

type Tasks = Executor<'static>;

/// One queue of tasks, for a primary thread and its helpers.
pub struct Scheduler {
    /// `None` once stopped.
    tasks: Mutex<Option<Arc<Tasks>>>,
    help_needed: Condvar,
}

impl Scheduler {
    /// Nothing runs until [`Self::run_primary`] is polled.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { tasks: Mutex::new(Some(Arc::default())), help_needed: Condvar::new() })
    }

    /// Starts threads that call `prepare` and then wait to be needed. They use the current runtime's
    /// sockets and timers.
    pub fn spawn_helpers(self: &Arc<Self>, count: usize, prepare: fn()) -> io::Result<()> {
        for _ in 0..count {
            let (scheduler, runtime) = (self.clone(), Handle::current());
            let thread = std::thread::Builder::new().name("io-helper".into());
            thread.spawn(move || {
                prepare();
                scheduler.help(&runtime);
            })?;
        }
        Ok(())
    }

    /// Runs `task` to its end.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_owned(task).into_iter().for_each(Task::detach);
    }

    /// Runs `task` for as long as the result is kept. There is none once the scheduler has stopped.
    pub fn spawn_owned(&self, task: impl Future<Output = ()> + Send + 'static) -> Option<Task<()>> {
        self.tasks.lock().as_ref().map(|tasks| tasks.spawn(task))
    }

    /// Ends the helper threads. All tasks are dropped once the `run_primary` future is dropped too.
    pub fn stop(&self) {
        let tasks = self.tasks.lock().take();
        self.help_needed.notify_all();
        drop(tasks);
    }

    /// Runs the tasks, on whichever thread polls this.
    pub async fn run_primary(self: Arc<Self>) {
        let Some(tasks) = self.tasks.lock().clone() else { return };
        unconstrained(async {
            loop {
                tasks.tick().await;
                if self.work(&tasks) {
                    // Tokio looks at sockets and timers only while this task is not running.
                    yield_now().await;
                }
            }
        })
        .await
    }

    fn help(&self, runtime: &Handle) {
        let _timers_and_sockets = runtime.enter();
        while let Some(tasks) = self.wait_until_needed() {
            while self.work(&tasks) && self.tasks.lock().is_some() {}
        }
    }

    fn wait_until_needed(&self) -> Option<Arc<Tasks>> {
        let mut tasks = self.tasks.lock();
        tasks.as_ref()?;
        self.help_needed.wait(&mut tasks);
        tasks.clone()
    }

    /// Runs one batch of tasks. If the batch was full, wakes a helper and returns true.
    fn work(&self, tasks: &Tasks) -> bool {
        let behind = (0..BATCH_TASKS).all(|_| tasks.try_tick());
        if behind {
            self.help_needed.notify_one();
        }
        behind
    }
}

/// Goes to the back of the run queue.
pub async fn yield_turn() {
    let mut waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    fn scheduler() -> Arc<Scheduler> {
        let scheduler = Scheduler::new();
        scheduler.spawn_helpers(3, || ()).unwrap();
        scheduler
    }

    fn is_helper() -> bool {
        std::thread::current().name() == Some("io-helper")
    }

    #[tokio::test]
    async fn helpers_run_only_once_the_primary_thread_is_behind() {
        let scheduler = scheduler();
        tokio::spawn(scheduler.clone().run_primary());
        let (report, mut reports) = mpsc::unbounded_channel();
        for _ in 0..10 * BATCH_TASKS {
            let report = report.clone();
            scheduler.spawn(async move { _ = report.send(is_helper()) });
            assert_eq!(reports.recv().await, Some(false));
        }
        let helped = Arc::new(AtomicBool::new(false));
        for _ in 0..BATCH_TASKS {
            let (report, helped) = (report.clone(), helped.clone());
            scheduler.spawn(async move {
                while !helped.fetch_or(is_helper(), Ordering::Relaxed) {
                    yield_turn().await;
                }
                _ = report.send(true);
            });
        }
        assert_eq!(reports.recv().await, Some(true));
        scheduler.stop();
    }

    #[tokio::test]
    async fn a_task_that_is_always_ready_does_not_keep_a_lone_thread_from_its_timers() {
        let scheduler = Scheduler::new();
        tokio::spawn(scheduler.clone().run_primary());
        let (ring, mut has_rung) = oneshot::channel();
        let (start, has_started) = oneshot::channel();
        let busy = scheduler.spawn_owned(async move {
            _ = start.send(());
            while has_rung.try_recv().is_err() {
                yield_turn().await;
            }
        });
        has_started.await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        ring.send(()).unwrap();
        busy.unwrap().await;
    }

    #[tokio::test]
    async fn stopping_drops_even_a_task_that_is_always_ready() {
        let scheduler = scheduler();
        let primary = tokio::spawn(scheduler.clone().run_primary());
        let (started, has_started) = oneshot::channel();
        let (alive, dropped) = oneshot::channel::<()>();
        scheduler.spawn(async move {
            let (_alive, _) = (alive, started.send(()));
            loop {
                yield_turn().await;
            }
        });
        has_started.await.unwrap();
        scheduler.stop();
        primary.abort();
        assert!(dropped.await.is_err());
    }
}
