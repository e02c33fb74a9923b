//! Runs programs, and the sockets that their events cross, on as few threads as keep up.
//!
//! Waking a thread costs half as much as an event, and an event costs a third more on a core whose
//! caches hold other things. So no thread is set aside for the sockets. Whoever is at work glances
//! at them between tasks, whoever runs out of work waits on them, and the rest are woken only when
//! the one queue stops moving.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::yield_now;

/// How often those at work look at the sockets, which takes two system calls.
const GLANCE_EVERY: Duration = Duration::from_micros(50);
/// How long a task or a socket may wait before another thread is worth waking.
const PATIENCE: Duration = Duration::from_micros(400);
/// About as many events as one thread handles in that time.
const TASKS_PER_THREAD: usize = 8;

pub struct Crew {
    rota: Mutex<Rota<Runnable>>,
    /// One for each thread.
    bells: Vec<Condvar>,
    /// Has no thread of its own: it is turned by whoever is on lookout.
    sockets: Runtime,
    lookout_bell: Notify,
}

impl Crew {
    /// Starts its threads, which last as long as the process. Programs use this runtime's timers.
    pub fn start(threads: usize) -> io::Result<Arc<Self>> {
        let crew = Arc::new(Self {
            rota: Mutex::new(Rota::new(threads, Instant::now())),
            bells: (0..threads).map(|_| Condvar::new()).collect(),
            sockets: Builder::new_current_thread().enable_all().build()?,
            lookout_bell: Notify::new(),
        });
        for thread in 0..threads {
            let (crew, runtime) = (crew.clone(), Handle::current());
            std::thread::Builder::new().name("crew".into()).spawn(move || {
                let _timers = runtime.enter();
                crew.work(thread)
            })?;
        }
        Ok(crew)
    }

    /// `task` must not panic. Tokio's budget does not apply to it, so it must yield by itself.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let crew = self.clone();
        let (first_turn, task) = async_task::spawn(task, move |turn| {
            let call = crew.rota.lock().push(turn, Instant::now());
            crew.ring(call);
        });
        task.detach();
        first_turn.schedule();
    }

    /// Where to spawn tasks that carry events. They go ahead of programs, so they must be brief.
    pub fn sockets(&self) -> &Handle {
        self.sockets.handle()
    }

    /// Calls for help if every thread at work is held up. They cannot do so themselves.
    ///
    /// This runs on the heart's thread, which must not wait for a holder of the lock who has no core.
    pub fn check(&self) {
        let call = self.rota.try_lock().and_then(|mut rota| rota.call(Instant::now()));
        self.ring(call);
    }

    /// How long the task that is next has waited.
    pub fn backlog(&self) -> Duration {
        self.rota.lock().waited(Instant::now())
    }

    fn work(&self, thread: usize) -> ! {
        loop {
            match self.next(thread) {
                Duty::Run(turn, call) => {
                    self.ring(call);
                    turn.run();
                }
                // The first turn finds the sockets that are ready, and the second runs their tasks.
                Duty::Glance => self.sockets.block_on(async {
                    yield_now().await;
                    yield_now().await;
                }),
                Duty::Watch => self.sockets.block_on(self.lookout_bell.notified()),
            }
        }
    }

    fn next(&self, thread: usize) -> Duty<Runnable> {
        let mut rota = self.rota.lock();
        loop {
            if let Some(duty) = rota.take(thread, Instant::now()) {
                return duty;
            }
            self.bells[thread].wait(&mut rota);
        }
    }

    fn ring(&self, call: Option<Call>) {
        match call {
            Some(Call::Resting(thread)) => _ = self.bells[thread].notify_one(),
            Some(Call::Lookout) => self.lookout_bell.notify_one(),
            None => {}
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Duty<T> {
    /// Make the call, and run the task.
    Run(T, Option<Call>),
    /// Serve the sockets that are ready now.
    Glance,
    /// Serve the sockets until called.
    Watch,
}

#[derive(Debug, PartialEq, Eq)]
enum Call {
    Lookout,
    Resting(usize),
}

/// What each thread does next, and which to wake. The queue holds each task at most once.
struct Rota<T> {
    queue: VecDeque<(Instant, T)>,
    threads: usize,
    /// The last has the warmest caches.
    resting: Vec<usize>,
    /// The thread that has the sockets.
    lookout: Option<usize>,
    /// Whether it stays with them until it is called.
    is_watching: bool,
    looked_at: Instant,
    /// Until this thread arrives, it is too early to tell whether another is needed.
    called: Option<usize>,
    arrived_at: Instant,
}

impl<T> Rota<T> {
    /// Every thread is at work until it finds nothing to take.
    fn new(threads: usize, now: Instant) -> Self {
        Self {
            queue: VecDeque::new(),
            threads,
            resting: Vec::new(),
            lookout: None,
            is_watching: false,
            looked_at: now,
            called: None,
            arrived_at: now,
        }
    }

    fn push(&mut self, task: T, now: Instant) -> Option<Call> {
        self.queue.push_back((now, task));
        if std::mem::take(&mut self.is_watching) { Some(Call::Lookout) } else { self.call(now) }
    }

    /// `thread` has done its last duty. Without a new one, it must rest.
    fn take(&mut self, thread: usize, now: Instant) -> Option<Duty<T>> {
        if self.called.take_if(|called| *called == thread).is_some() {
            self.arrived_at = now;
        }
        if self.lookout.take_if(|lookout| *lookout == thread).is_some() {
            (self.is_watching, self.looked_at) = (false, now);
        }
        let is_time_to_look = self.queue.is_empty() || now - self.looked_at > GLANCE_EVERY;
        if self.lookout.is_none() && is_time_to_look {
            (self.lookout, self.is_watching) = (Some(thread), self.queue.is_empty());
            return Some(if self.is_watching { Duty::Watch } else { Duty::Glance });
        }
        let Some((_, task)) = self.queue.pop_front() else {
            self.resting.push(thread);
            return None;
        };
        Some(Duty::Run(task, self.call(now)))
    }

    fn waited(&self, now: Instant) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |(since, _)| now - *since)
    }

    fn call(&mut self, now: Instant) -> Option<Call> {
        let working = self.threads - self.resting.len();
        let is_crowded = self.queue.len() > working * TASKS_PER_THREAD;
        let is_slow = self.waited(now).min(now - self.arrived_at) > PATIENCE;
        let is_blind = self.lookout.is_none() && now - self.looked_at > PATIENCE;
        if self.called.is_some() || !(is_crowded || is_slow || is_blind) {
            return None;
        }
        self.called = self.resting.pop();
        self.called.map(Call::Resting)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::oneshot;

    use super::*;

    /// Thread 0 is at work, since `now`, and the other two rest.
    fn one_at_work(now: Instant) -> Rota<()> {
        let mut rota = Rota::new(3, now);
        assert_eq!([0, 1, 2].map(|thread| rota.take(thread, now)), [Some(Duty::Watch), None, None]);
        assert_eq!(rota.push((), now), Some(Call::Lookout));
        assert_eq!(rota.take(0, now), Some(Duty::Run((), None)));
        rota
    }

    #[test]
    fn one_thread_serves_a_short_queue_and_a_long_one_gets_help() {
        let now = Instant::now();
        let mut rota = one_at_work(now);
        assert!((0..TASKS_PER_THREAD).all(|_| rota.push((), now).is_none()));
        assert_eq!(rota.push((), now), Some(Call::Resting(2)));
        assert!((0..100).all(|_| rota.push((), now).is_none()));
        assert_eq!(rota.take(2, now), Some(Duty::Run((), Some(Call::Resting(1)))));
    }

    #[test]
    fn the_sockets_get_a_glance_however_long_the_queue() {
        let now = Instant::now();
        let mut rota = one_at_work(now);
        (0..100).for_each(|_| _ = rota.push((), now));
        let later = now + GLANCE_EVERY * 2;
        assert_eq!(rota.take(0, later), Some(Duty::Glance));
        assert!(matches!(rota.take(2, later), Some(Duty::Run(..))));
        assert!(matches!(rota.take(0, later), Some(Duty::Run(..))));
    }

    #[test]
    fn a_long_task_does_not_leave_the_sockets_unwatched() {
        let now = Instant::now();
        let (mut rota, later) = (one_at_work(now), now + PATIENCE * 2);
        assert_eq!(rota.call(later), Some(Call::Resting(2)));
        assert_eq!(rota.take(2, later), Some(Duty::Watch));
        assert_eq!(rota.call(later + PATIENCE * 2), None);
        assert_eq!(rota.take(0, later), None);
    }

    #[test]
    fn a_short_queue_of_slow_tasks_gets_help() {
        let now = Instant::now();
        let (mut rota, later) = (one_at_work(now), now + PATIENCE * 2);
        assert!((0..2).all(|_| rota.push((), now).is_none()));
        assert_eq!(rota.take(0, later), Some(Duty::Glance));
        assert_eq!(rota.take(0, later), Some(Duty::Run((), Some(Call::Resting(2)))));
    }

    #[tokio::test]
    async fn a_socket_is_served_while_the_only_thread_never_runs_out_of_work() {
        let crew = Crew::start(1).unwrap();
        let (done, mut is_done) = oneshot::channel::<()>();
        crew.spawn(async move {
            while is_done.try_recv().is_err() {
                yield_now().await;
            }
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let heard =
            crew.sockets().spawn(async move { TcpStream::connect(address).await?.read_u8().await });
        listener.accept().await.unwrap().0.write_u8(7).await.unwrap();
        assert_eq!(heard.await.unwrap().unwrap(), 7);
        done.send(()).unwrap();
    }
}
