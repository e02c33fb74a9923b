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
    pub fn check(&self) {
        let call = self.rota.lock().call(Instant::now());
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
    /// The thread that has the sockets, and whether it stays with them until it is called.
    lookout: Option<usize>,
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
        if self.lookout.is_none() && (self.queue.is_empty() || now - self.looked_at > Duration::from_micros(driftwood_protocol::knob!("GLANCE", 100))) {
            (self.lookout, self.is_watching) = (Some(thread), self.queue.is_empty());
            return Some(if self.is_watching { Duty::Watch } else { Duty::Glance });
        }
        let Some((_, task)) = self.queue.pop_front() else {
            self.resting.push(thread);
            if driftwood_protocol::knob!("LOWEST", 0) == 1 {
                self.resting.sort_by(|a, b| b.cmp(a));
            }
            return None;
        };
        Some(Duty::Run(task, self.call(now)))
    }

    fn waited(&self, now: Instant) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |(since, _)| now - *since)
    }

    fn call(&mut self, now: Instant) -> Option<Call> {
        let patience = Duration::from_micros(driftwood_protocol::knob!("PATIENCE", 400));
        let working = self.threads - self.resting.len();
        let is_crowded = self.queue.len() > working * driftwood_protocol::knob!("TASKS", 8) as usize;
        let is_slow = self.waited(now).min(now - self.arrived_at) > patience;
        let is_blind = self.lookout.is_none() && now - self.looked_at > patience;
        if self.called.is_some() || !(is_crowded || is_slow || is_blind) {
            return None;
        }
        self.called = self.resting.pop();
        self.called.map(Call::Resting)
    }
}
