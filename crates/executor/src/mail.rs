//! What the supervisor, the links and incarnations tell each other.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{Incarnation, Report, Status};
use driftwood_protocol::holding::Standbys;
use driftwood_protocol::link::{Seen, Serials};
use driftwood_protocol::permit::{AccessVersion, Permit};
use driftwood_protocol::upgrade::Terms;
use driftwood_protocol::{
    Boot, Checkpoint, ClockShift, Epoch, Frame, Layer, Offset, Position, ProgramId, Spec, StreamId,
};
use driftwood_worker::Anchors;
use tokio::sync::mpsc;

use crate::monitor::Monitor;
use crate::restore::Bequest;

/// The way to an incarnation. The streams' windows bound how much can queue up.
pub type Mailbox = mpsc::UnboundedSender<Mail>;

/// How soon something that waits for the log is wanted. Waiting lets more records share an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// No user is waiting.
    Whenever,
    /// It is part of an answer that is under way.
    Gathered,
    AtOnce,
}

/// What an incarnation is told.
#[derive(Debug)]
pub enum Mail {
    Frame(StreamId, Frame, Urgency),
    /// The anchor times its last frame.
    Probe(driftwood_worker::Probe),
    Attached {
        anchor: Boot,
        epoch: Epoch,
        seen: Vec<Seen>,
        used: Serials,
    },
    Anchors(Anchors),
    /// That anchor wants the program to attach.
    Sought(Boot),
    /// Whether requests wait at that anchor for a turn.
    Waiting(Boot, bool),
    /// The turn that it waits for may begin.
    LetIn,
    /// The memory that it waits for has been reserved.
    Lodged,
    /// Memory is short, so it is to sleep at once if it is still in this rest.
    Sleep(crate::admission::Rest),
    /// Whether its app has a limit on turns.
    Limited(bool),
    Precedence(driftwood_worker::Precedence),
    Permit(Permit),
    /// The anchor knows of this version of the program's access.
    AccessKnown(Boot, AccessVersion),
    /// The wall clock has been set forward, so an alarm may be due sooner.
    WallClockSet,
    /// An operator's question, with the number that the answer must carry.
    Query(u64, Query),
    Feed(Standbys),
    /// Nobody has a good copy of this layer.
    LayerLost(Layer),
    /// A saved lineage begins with this layer, which may be a repair of some that the incarnation builds on.
    Base(Layer),
    /// Hand over to this code, if the program is between turns within so long. The driver takes the
    /// bequest.
    Upgrade(Arc<Spec>, Terms, Option<Bequest>),
    /// No leader would save the upgrade, unless it is ordered again.
    WithdrawUpgrade,
    /// See `Order::Release`.
    Release(driftwood_protocol::Position),
    /// Get ready to be a long sleeper, and say when that is so.
    Offer,
    /// Become one, if it still sleeps on this checkpoint.
    PutAway(Checkpoint),
    Stop,
    ForceStop,
}

#[derive(Clone, Debug)]
pub enum Query {
    Console(Offset),
    Streams,
    Copy(driftwood_protocol::copy::Encoded),
}

/// What the supervisor is told. Each task has at most a few items under way.
#[derive(Debug, PartialEq)]
pub enum News {
    Status(Incarnation, Status),
    /// The checkpoint is durable, and no later record lies before this position.
    Checkpointed(Incarnation, Checkpoint, Position, Option<u64>, Option<ClockShift>),
    /// It is in a long computation, with this many chunks, all before this durable position.
    LongComputation(Incarnation, Position, u64),
    /// It has taken a sleeper over without waking it.
    Adopted(Incarnation, ClockShift),
    /// It has ended without writing a record. Its last status follows.
    WroteNothing(Incarnation),
    /// It has fallen asleep with no stream, until this time at most.
    Idle(Incarnation, Option<Duration>),
    /// The answer to [`Mail::Offer`].
    Storable(Incarnation),
    /// A replay has long been computing at this place. It is repeated while that lasts, because the
    /// replay may have begun as a replica, before the program was assigned here.
    SlowReplay(ProgramId, String),
    /// An incarnation has ended, and cannot say what it has written. Only a seal can settle that.
    Unaccounted,
    /// The link to this anchor has come, or else gone.
    Link(Boot, bool),
    ModuleLoaded,
}

/// The way to the supervisor, and to the controller.
#[derive(Clone)]
pub struct Outbox {
    pub news: mpsc::UnboundedSender<News>,
    pub reports: mpsc::UnboundedSender<Report>,
    pub monitor: Monitor,
}

impl Outbox {
    pub fn tell(&self, news: News) {
        if let News::Status(incarnation, status) = &news {
            self.monitor.handle_status(*incarnation, status);
        }
        _ = self.news.send(news);
    }

    /// Sends a report once. It is lost if there is no leader just now.
    pub fn report(&self, report: Report) {
        _ = self.reports.send(report.clipped());
    }

    /// Reports a replay that is thrown away because it diverged or met damaged state. Even if the
    /// next try succeeds, a disk, a processor or this code is at fault, and somebody must hear of it.
    pub fn report_revocation(&self, spec: &Spec, epoch: Epoch, why: &str) {
        tracing::error!("{} had a replay revoked in epoch {epoch}: {why}", spec.name);
        let incarnation = Incarnation { program: spec.id, epoch };
        self.monitor.handle_revocation(incarnation, why);
        self.report(Report::Diverged(incarnation, why.to_owned()));
    }
}
