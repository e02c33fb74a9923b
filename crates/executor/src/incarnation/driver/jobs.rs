//! An incarnation's work that is too long for the I/O runtime. It ends with the incarnation.

use std::task::{Context, Poll};

use driftwood_image as image;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::upgrades::Step;
use crate::incarnation::action::Input;

/// The result of a job.
pub enum Done {
    Input(Input),
    /// The files of the chain, and whether to evict pages to them.
    Backing(Option<Vec<image::Source>>, bool),
    Upgrade(Step),
}

pub struct Jobs {
    running: JoinSet<Done>,
    runtime: Handle,
}

impl Jobs {
    pub fn new(runtime: Handle) -> Self {
        Self { running: JoinSet::new(), runtime }
    }

    pub fn spawn(&mut self, job: impl Future<Output = Done> + Send + 'static) {
        self.running.spawn_on(job.in_current_span(), &self.runtime);
    }

    /// A job that has panicked counts as a lost worker. With no jobs this wakes nobody, so poll it
    /// again after a spawn.
    pub fn poll_done(&mut self, cx: &mut Context<'_>) -> Poll<Done> {
        let Poll::Ready(Some(done)) = self.running.poll_join_next(cx) else { return Poll::Pending };
        Poll::Ready(done.unwrap_or_else(|bug| Done::Input(Input::WorkerLost(bug.to_string()))))
    }
}
