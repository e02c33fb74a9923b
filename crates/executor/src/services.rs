//! What all the incarnations of one boot share.

use std::sync::Arc;

use driftwood_checkpoint::Cache;
use driftwood_journal::Journal;
use driftwood_protocol::control::{Incarnation, Report, Status};
use driftwood_protocol::{Boot, Checkpoint, Epoch, Position, ProgramId, Spec};
use tokio::sync::{Semaphore, mpsc};

use crate::audit::Auditor;
use crate::drafts::{Couriers, Tray};
use crate::incarnation::Pace;
use crate::link::Link;
use crate::log::Log;
use crate::log::tail::Tails;
use crate::machine::{Clock, Machine};
use crate::meters::Meters;
use crate::modules::Modules;
use crate::monitor::Monitor;
use crate::shelf::Shelf;
use crate::slicer::Slicer;

pub struct Services {
    pub machine: Arc<dyn Machine>,
    pub clock: Arc<Clock>,
    pub journal: Journal,
    pub log: Arc<Log>,
    pub tails: Tails,
    pub cache: Cache,
    pub auditor: Auditor,
    pub shelf: Shelf,
    pub tray: Arc<Tray>,
    pub couriers: Couriers,
    pub modules: Arc<Modules>,
    pub slicer: Arc<Slicer>,
    pub meters: Arc<Meters>,
    pub monitor: Monitor,
    pub pace: Pace,
    /// Admits restores in turn, so that the first finish early rather than all of them late.
    pub restores: Semaphore,
    /// The same for those that must download a heap. Programs that were awake have asked first.
    pub fetches: Semaphore,
    /// Keeps planned moves from taking the cores of the programs that are here already.
    pub loadings: Semaphore,
    pub store_calls: Semaphore,
    /// Bounds the memory spent on merging layers.
    pub compactions: Semaphore,
    /// Straight to the controller, for reports that need not be repeated.
    pub reports: mpsc::UnboundedSender<Report>,
    /// To the supervisor. Each task has at most a few items under way.
    pub news: mpsc::UnboundedSender<News>,
}

/// What tasks tell the supervisor.
pub enum News {
    Status(Incarnation, Status),
    Checkpointed(Incarnation, Checkpoint, Position),
    /// It is deep in a computation, with this many chunks, all before this durable position.
    Absorbed(Incarnation, Position, u64),
    /// Its replay has long been computing at this place. It is repeated while that lasts, because
    /// the replay may have begun as a replica, before the program was assigned here.
    SlowReplay(ProgramId, String),
    Link(Boot, Option<Link>),
    ModuleLoaded,
}

impl Services {
    pub fn tell(&self, news: News) {
        _ = self.news.send(news);
    }

    /// Reports a replay that is thrown away because it diverged or met damaged state. Even if the
    /// next try succeeds, a disk, a processor or this code is at fault, and somebody must hear of it.
    pub fn report_revocation(&self, spec: &Spec, epoch: Epoch, why: &str) {
        tracing::error!("{} had a replay revoked in epoch {epoch}: {why}", spec.name);
        let incarnation = Incarnation { program: spec.id, epoch };
        self.monitor.handle_revocation(incarnation, why);
        _ = self.reports.send(Report::Diverged(incarnation, why.to_owned()));
    }
}
