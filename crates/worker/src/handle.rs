//! An executor's handle on one worker, which notices when that has died or is stuck.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use driftwood_protocol::clip::Clip;
use tokio::time::{Sleep, sleep};

use crate::watchdog::{PROBE_EVERY, Watchdog};
use crate::{Activity, Command, Connection, Event, Status, Template};

/// A worker is of no more use, through no known fault of its program's.
#[derive(Debug, thiserror::Error)]
pub enum Lost {
    /// It could not be started, has died, or has sent something malformed.
    #[error("its worker has gone: {0}")]
    Gone(#[from] io::Error),
    /// It has met a bug.
    #[error("its worker panicked: {0:.300}")]
    Crashed(String),
    /// It owed an answer, and has been killed.
    #[error("its worker was killed, because {0}")]
    Stuck(&'static str),
}

/// One worker. Dropping this kills it.
pub struct Worker {
    connection: Box<dyn Connection>,
    commands: u64,
    status: Status,
    /// `None` if it has spoken since the alarm last rang.
    watchdog: Option<Watchdog>,
    alarm: Pin<Box<Sleep>>,
}

impl Worker {
    /// Starts one, with no program yet.
    pub fn start(template: &dyn Template) -> Result<Self, Lost> {
        Ok(Self {
            connection: template.start()?,
            commands: 0,
            status: Status::default(),
            watchdog: None,
            alarm: Box::pin(sleep(PROBE_EVERY)),
        })
    }

    /// Queues a command. It is sent while somebody waits for an event.
    pub fn send(&mut self, command: Command) {
        self.commands += 1;
        self.connection.push(command);
    }

    /// Whether its guest has long kept it from reading its commands. Wasmtime can end a time slice
    /// only at a call or a loop, and a guest can compute for hours without either.
    pub fn is_unresponsive(&self) -> bool {
        self.owes_status() && self.watchdog.as_ref().is_some_and(Watchdog::is_overdue)
    }

    fn owes_status(&self) -> bool {
        self.status.commands != self.commands || self.status.activity == Activity::Busy
    }

    /// Sends what is queued, and waits for its next event.
    pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<Result<Event, Lost>> {
        if let Poll::Ready(event) = self.connection.poll_event(cx)?.map(Event::clipped) {
            match event {
                Event::Status(status) => self.status = status,
                Event::Crashed(message) => return Poll::Ready(Err(Lost::Crashed(message))),
                _ => {}
            }
            self.watchdog = None;
            return Poll::Ready(Ok(event));
        }
        // Setting the alarm for each command would cost more than letting it ring for nothing.
        while self.owes_status() || self.status.has_job {
            ready!(self.alarm.as_mut().poll(cx));
            self.alarm.set(sleep(PROBE_EVERY));
            let Some(watchdog) = &mut self.watchdog else {
                self.watchdog = Some(Watchdog::default());
                continue;
            };
            if let Some(why) = watchdog.handle_probe(self.connection.sample().unwrap_or_default()) {
                self.connection.kill();
                return Poll::Ready(Err(Lost::Stuck(why)));
            }
        }
        Poll::Pending
    }
}
