//! Runs the tasks that carry events on as few threads, woken as seldom, as the load allows.
//!
//! Waking a thread costs more than handling an event. So one thread, the foreman, watches every
//! socket and runs every task, and calls a helper only when it has fallen behind. Tokio's own pool
//! calls one whenever two tasks are ready.
//!
//! These tasks have no Tokio budget: one that could go on for long must [`give_way`].

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_executor::Executor;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

/// A thread that runs this many tasks in a row, about a third of a millisecond's work, is behind.
const STINT_TASKS: usize = 64;

type Tasks = Executor<'static>;

pub struct Scheduler {
    /// Nothing once dismissed.
    tasks: Mutex<Option<Arc<Tasks>>>,
    call: Condvar,
}

impl Scheduler {
    /// Nothing runs until it has a foreman.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { tasks: Mutex::new(Some(Arc::default())), call: Condvar::new() })
    }

    pub fn hire_helpers(self: &Arc<Self>, count: usize) -> io::Result<()> {
        for _ in 0..count {
            let (scheduler, runtime) = (self.clone(), Handle::current());
            let thread = std::thread::Builder::new().name("anchor-helper".into());
            thread.spawn(move || scheduler.help(&runtime))?;
        }
        Ok(())
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &*self.tasks.lock() {
            tasks.spawn(task).detach();
        }
    }

    /// Ends the helpers. Every task is dropped once the foreman is too.
    pub fn dismiss(&self) {
        let tasks = self.tasks.lock().take();
        self.call.notify_all();
        drop(tasks);
    }

    pub async fn be_foreman(self: Arc<Self>) {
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
        while let Some(tasks) = self.await_call() {
            while self.work(&tasks) && self.tasks.lock().is_some() {}
        }
    }

    fn await_call(&self) -> Option<Arc<Tasks>> {
        let mut tasks = self.tasks.lock();
        tasks.as_ref()?;
        self.call.wait(&mut tasks);
        tasks.clone()
    }

    /// Works one stint. If that was not enough, calls a helper and says so.
    fn work(&self, tasks: &Tasks) -> bool {
        let behind = (0..STINT_TASKS).all(|_| tasks.try_tick());
        if behind {
            self.call.notify_one();
        }
        behind
    }
}

/// The runtime on which an anchor is cheapest. It is correct on any.
///
/// Its one thread waits on its sockets at most once per `pace`, and otherwise rests, where nothing
/// can wake it. Events gather meanwhile, and then share one poll and one write per link. An event
/// that follows a lull finds the thread waiting on the sockets, and is not held up at all.
pub fn paced_runtime(pace: Duration) -> io::Result<Runtime> {
    thread_local!(static RESTED: Cell<Option<Instant>> = const { Cell::new(None) });
    let rest = move || {
        if let Some(rest) = RESTED.get().and_then(|last| pace.checked_sub(last.elapsed())) {
            std::thread::sleep(rest);
        }
        RESTED.set(Some(Instant::now()));
    };
    Builder::new_current_thread().enable_all().on_thread_park(rest).build()
}

/// Goes to the back of the run queue.
pub async fn give_way() {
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
        scheduler.hire_helpers(3).unwrap();
        scheduler
    }

    fn is_helper() -> bool {
        std::thread::current().name() == Some("anchor-helper")
    }

    #[tokio::test]
    async fn helpers_come_only_once_the_foreman_is_behind() {
        let scheduler = scheduler();
        tokio::spawn(scheduler.clone().be_foreman());
        let (report, mut reports) = mpsc::unbounded_channel();
        for _ in 0..10 * STINT_TASKS {
            let report = report.clone();
            scheduler.spawn(async move { _ = report.send(is_helper()) });
            assert_eq!(reports.recv().await, Some(false));
        }
        let helped = Arc::new(AtomicBool::new(false));
        for _ in 0..STINT_TASKS {
            let (report, helped) = (report.clone(), helped.clone());
            scheduler.spawn(async move {
                while !helped.fetch_or(is_helper(), Ordering::Relaxed) {
                    give_way().await;
                }
                _ = report.send(true);
            });
        }
        assert_eq!(reports.recv().await, Some(true));
        scheduler.dismiss();
    }

    #[tokio::test]
    async fn dismissal_drops_even_a_task_that_never_rests() {
        let scheduler = scheduler();
        let foreman = tokio::spawn(scheduler.clone().be_foreman());
        let (started, has_started) = oneshot::channel();
        let (alive, dropped) = oneshot::channel::<()>();
        scheduler.spawn(async move {
            let (_alive, _) = (alive, started.send(()));
            loop {
                give_way().await;
            }
        });
        has_started.await.unwrap();
        scheduler.dismiss();
        foreman.abort();
        assert!(dropped.await.is_err());
    }
}
