//! Alarms that ring on time.
//!
//! Tokio rounds a deadline up to a millisecond, and then its wait for that up to another. That is as long as the
//! ticks in which events gather.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep, sleep};

/// After ringing, the kernel's timer rests for this long. Hundreds of alarms then share a few system calls.
const REST: Duration = Duration::from_micros(100);

/// Makes alarms. The default ones are Tokio's, whose time a simulation controls.
#[derive(Clone, Default)]
pub struct Alarms(Option<Arc<Kernel>>);

/// One timer of the kernel's, which is set for the earliest alarm.
struct Kernel {
    timer: AsyncFd<OwnedFd>,
    waiting: Mutex<Waiting>,
    last_id: AtomicU64,
}

#[derive(Default)]
struct Waiting {
    /// By deadline and alarm.
    wakers: BTreeMap<(Instant, u64), Waker>,
    set_for: Option<Instant>,
}

/// Wakes one task.
pub struct Alarm(Kind);

enum Kind {
    Tokio(Pin<Box<Sleep>>),
    Kernel { kernel: Arc<Kernel>, id: u64, deadline: Option<Instant> },
}

impl Alarms {
    /// Alarms that are late by a tenth of a millisecond at most, for as long as the current runtime runs.
    pub fn precise() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: it owns the descriptor.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        let kernel = Arc::new(Kernel { timer, waiting: Mutex::default(), last_id: 0.into() });
        tokio::spawn(kernel.clone().ring());
        Ok(Self(Some(kernel)))
    }

    /// One that is not set.
    pub fn alarm(&self) -> Alarm {
        Alarm(match self.0.clone() {
            None => Kind::Tokio(Box::pin(sleep(Duration::ZERO))),
            Some(kernel) => {
                let id = kernel.last_id.fetch_add(1, Ordering::Relaxed);
                Kind::Kernel { kernel, id, deadline: None }
            }
        })
    }
}

impl Alarm {
    /// Waits until `at`, and no longer for any earlier call's deadline.
    pub fn poll_until(&mut self, cx: &mut Context<'_>, at: Instant) -> Poll<()> {
        let (kernel, id, deadline) = match &mut self.0 {
            Kind::Kernel { kernel, id, deadline } => (kernel, *id, deadline),
            Kind::Tokio(sleep) => {
                if sleep.deadline() != at {
                    sleep.as_mut().reset(at);
                }
                return sleep.as_mut().poll(cx);
            }
        };
        let mut waiting = kernel.waiting.lock();
        if let Some(before) = deadline.replace(at).filter(|before| *before != at) {
            waiting.wakers.remove(&(before, id));
        }
        if at <= Instant::now() {
            waiting.wakers.remove(&(at, id));
            return Poll::Ready(());
        }
        waiting.wakers.insert((at, id), cx.waker().clone());
        if waiting.set_for.is_none_or(|set_for| at + REST < set_for) {
            kernel.set(&mut waiting, at);
        }
        Poll::Pending
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        if let Kind::Kernel { kernel, id, deadline: Some(at) } = &self.0 {
            // It may be its task's last, so it is dropped after the lock.
            let _waker = kernel.waiting.lock().wakers.remove(&(*at, *id));
        }
    }
}

impl Kernel {
    fn set(&self, waiting: &mut Waiting, at: Instant) {
        waiting.set_for = Some(at);
        // A wait of zero would stop the timer.
        let wait = at.duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = wait.try_into().expect("an instant fits a timespec");
        let once = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }

    /// Each expiry is an edge, so the timer need not be read.
    async fn ring(self: Arc<Self>) {
        let mut due = Vec::new();
        while let Ok(mut ready) = self.timer.readable().await {
            ready.clear_ready();
            let (mut waiting, now) = (self.waiting.lock(), Instant::now());
            while let Some(first) = waiting.wakers.first_entry().filter(|it| it.key().0 <= now) {
                due.push(first.remove());
            }
            waiting.set_for = None;
            if let Some(&(next, _)) = waiting.wakers.keys().next() {
                self.set(&mut waiting, next.max(now + REST));
            }
            drop(waiting);
            due.drain(..).for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn every_alarm_rings_and_none_early_whatever_it_and_the_others_were_set_for_before() {
        for alarms in [Alarms::default(), Alarms::precise().unwrap()] {
            let mut tasks = JoinSet::new();
            for task in 0..20 {
                let mut alarm = alarms.alarm();
                tasks.spawn(async move {
                    for round in 0..20 {
                        let now = Instant::now();
                        let at = now + Duration::from_micros(task * round * 37 % 1_500);
                        let before = [now + Duration::from_hours(1), now + REST, at];
                        let before = before[usize::try_from(round % 3).unwrap()];
                        _ = alarm.poll_until(&mut Context::from_waker(Waker::noop()), before);
                        poll_fn(|cx| alarm.poll_until(cx, at)).await;
                        assert!(Instant::now() >= at);
                    }
                    _ = poll_fn(|cx| {
                        Poll::Ready(alarm.poll_until(cx, Instant::now() + Duration::from_hours(1)))
                    })
                    .await;
                });
            }
            tasks.join_all().await;
            assert!(alarms.0.is_none_or(|it| it.waiting.lock().wakers.is_empty()));
        }
    }
}
