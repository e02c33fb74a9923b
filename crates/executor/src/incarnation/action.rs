//! What an incarnation asks its driver to do, and what the driver tells it.

use bytes::Bytes;
use driftwood_image as image;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Outcome, Report};
use driftwood_protocol::feed::Label;
use driftwood_protocol::holding::Moment;
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::long_sleep::Resting;
use driftwood_protocol::upgrade::{NotUpgraded, Successor};
use driftwood_protocol::{Boot, Checkpoint, Layer, Lineage, Position, Span};
use driftwood_runtime::Sleeper;
use driftwood_worker::{Command, Event, LinkId};

use crate::admission::{Claimant, Stage};
use crate::holder::{Backlog, Point};
use crate::layers::LayerError;
use crate::mail::{Mail, News, Urgency};
use crate::restore::{RestoreError, Restored, Start};
use crate::scheduler::Work;

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "only a few wait at a time")]
pub enum Action {
    /// Rebuild the program, and answer with [`Input::Restored`]. Its worker is the incarnation's.
    Restore(Source),
    /// Reserve the sleeper's memory, and answer with [`Mail::Lodged`].
    Claim(Claimant),
    Command(Command),
    /// Send [`Command::Capture`] once there is room for this kind of work.
    Capture {
        work: Work,
        is_base: bool,
    },
    /// The program is live or asleep here, and its chain goes on from this capture and these stored layers.
    Arrived(Option<Moment>, Vec<Layer>),
    /// Have the rest of its memory read from the disk.
    Prefetch,
    /// Kill the worker, and cancel a restore.
    DropWorker,

    /// Append a chunk, which has this sequence number, to the log.
    Append(u64, Bytes),
    /// Send this once every chunk so far is durable, unless the link has gone by then.
    Send(Boot, LinkId, ToAnchor, Urgency),
    /// Likewise. What operators see of a program passes the gate too, so it is never taken back.
    Answer(Report),
    /// Answer with [`Input::Synced`] once every chunk so far is durable. Syncs end in order.
    Sync(Awaiting),

    /// Add a draft to the chain, and so have it sent to the standbys.
    Hold(Label, image::Source),
    /// Store the chain up to `top` on top of `below`, and answer with [`Input::Stored`].
    Store {
        below: Vec<Layer>,
        top: Moment,
        /// Whether users wait for it.
        is_urgent: bool,
    },
    /// The store has these layers of the chain.
    BuildOn(Vec<Layer>),
    /// Put the chain that ends here on this disk, verify every byte, and answer with [`Input::Secured`].
    Secure(Moment),
    /// Check every byte that the store has of these, and answer with [`Input::ReadBack`].
    ReadBack(Layer, Vec<Layer>),
    /// Read this span's entries, up to a new one, and answer with [`Input::LogRead`].
    ReadLog(Span),
    /// Store the end of stdout and stderr, and answer with [`Input::ConsoleSaved`].
    SaveConsole(Excerpt),
    Tell(News),
    /// Tell the executor's admission where the program now stands.
    Stage(Stage),
    /// Tell it that the program sleeps, and how much memory its guest has.
    Asleep(u64),
    /// Tell it that the program leaves in the middle of a turn.
    LeaveInTurn,
    /// Let the anchor announce the requests that wait for it.
    LetIn(Boot, LinkId),
    /// Report a replay that has been thrown away.
    Revoke(String),
    Successor(SuccessorAction),
}

/// What is done with new code, in this order. Each but the last is answered with [`Input::Successor`].
#[derive(Debug)]
pub enum SuccessorAction {
    /// Run it on trial, until it listens. An earlier trial goes on if it began with the same files.
    Start(Box<Start>),
    TakeOver(Vec<Bytes>),
    /// Append its chunks under the next epoch, and leave its worker for the next incarnation.
    Journal,
    Drop,
}

/// What a program is rebuilt from.
#[derive(Debug)]
pub enum Source {
    /// What earlier incarnations left. It may turn out to be asleep.
    Lineage {
        lineage: Lineage,
        use_drafts: bool,
        /// Give up if this one can be had without the store, and is the better for it.
        alternative: Option<Box<Lineage>>,
        /// The same if this one, which lacked a layer, can be had again.
        damaged: Option<Checkpoint>,
    },
    /// The checkpoint that it has been sleeping on, or a draft after that.
    Sleep(Checkpoint, Option<Point>),
}

/// What waits for a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaiting {
    StrictGuest,
    RateLimiter,
    Draft,
    /// A long computation, which began after this many chunks.
    Split(u64),
    /// Telling the anchors that have all of its last output, while others do not.
    Dismissal,
    End,
}

pub enum Input {
    Mail(Mail),
    Restored(Box<Result<Restored, RestoreError>>),
    Event(Event),
    /// The bytes of the last [`Event::Layer`].
    Layer(image::Source),
    WorkerLost(String),
    /// The sync is over. It waited for the entry at this position, and no earlier one had a record
    /// from after it was asked for.
    Synced(Awaiting, Position),
    Backlog(Backlog),
    /// The layers of the new checkpoint, which ends in this capture.
    Stored(Moment, Result<Vec<Layer>, LayerError>),
    /// Holds the program as a sleeper, unless the capture caught it with something to do.
    Secured(Result<Option<Box<Sleeper>>, LayerError>),
    /// Whether the store's copy of the checkpoint with this top layer is sound.
    ReadBack(Layer, bool),
    LogRead(LogRead),
    ConsoleSaved,
    /// It has done its step. Nothing that is appended from now on lies before this position.
    Successor(Result<Position, NotUpgraded>),
}

/// What the journal has of a program's last entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRead {
    /// All before this position, which covers every chunk from before the reading.
    Sound(Position),
    /// Some could not be read. An entry with no good copy looks like one whose nodes are away.
    Unread,
}

/// How an incarnation ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    /// The program goes on elsewhere.
    Released,
    /// The same, once it is needed.
    PutAway(Resting),
    /// The same, with new code.
    Upgraded(Successor),
    /// The same, because this machine could not run it.
    GivenUp(String),
    /// The same, if a good copy of its checkpoint can be found.
    Unrestorable(String),
    /// The same, but only with a build that can read it.
    Unreadable(String),
    /// The same, but only on an executor with room for so many bytes.
    NoRoom(u64),
    /// The program is over.
    Ended(Outcome),
}
