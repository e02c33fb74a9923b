//! A worker whose heavy jobs wait for the scheduler.

use std::future::poll_fn;
use std::task::{Context, Poll};

use driftwood_worker::{Command, Event, Lost, Worker};

use crate::scheduler::{Scheduler, Ticket, Work};

pub struct ScheduledWorker {
    worker: Worker,
    scheduler: Scheduler,
    capture: Option<Job>,
    prefetch: Option<Job>,
    has_prefetched: bool,
}

struct Job {
    ticket: Ticket,
    /// Taken when the job is admitted.
    command: Option<Command>,
}

impl ScheduledWorker {
    pub fn new(worker: Worker, scheduler: Scheduler) -> Self {
        Self { worker, scheduler, capture: None, prefetch: None, has_prefetched: false }
    }

    /// Queues a command. It is sent while somebody waits for an event.
    pub fn send(&mut self, command: Command) {
        self.worker.send(command);
    }

    pub fn capture(&mut self, work: Work, is_base: bool) {
        self.capture = Some(self.job(work, Command::Capture { is_base }));
    }

    /// Has the memory loaded, unless that has been asked for. Returns whether it has yet to finish.
    pub fn prefetch(&mut self) -> bool {
        if !self.has_prefetched && self.prefetch.is_none() {
            self.prefetch = Some(self.job(Work::Prefetch, Command::Prefetch));
        }
        !self.has_prefetched
    }

    /// Waits for the worker's next event. Cancel safe.
    pub async fn recv(&mut self) -> Result<Event, Lost> {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<Result<Event, Lost>> {
        for Job { ticket, command } in self.capture.iter_mut().chain(&mut self.prefetch) {
            if let Some(command) = command.take_if(|_| ticket.poll_admitted(cx).is_ready()) {
                self.worker.send(command);
            }
        }
        let Poll::Ready(event) = self.worker.poll_recv(cx)? else {
            // Its job may never start, so it must not keep its place from others.
            for job in [&mut self.capture, &mut self.prefetch] {
                job.take_if(|job| job.command.is_none() && self.worker.is_unresponsive());
            }
            return Poll::Pending;
        };
        match event {
            // Nor must one whose capture waits for the end of a long computation.
            Event::Layer(_) | Event::CaptureDeferred => self.capture = None,
            Event::Prefetched => (self.prefetch, self.has_prefetched) = (None, true),
            _ => {}
        }
        Poll::Ready(Ok(event))
    }

    fn job(&self, work: Work, command: Command) -> Job {
        Job { ticket: self.scheduler.request(work), command: Some(command) }
    }
}
