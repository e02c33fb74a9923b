//! What an executor and a worker say to each other.
//!
//! ```text
//!   Layer* ─▶ Start ─▶ Replay* ─▶ Anchors ─▶ GoLive ─▶ Frame, Run, Capture, … until it is killed
//!             Started  Replayed   Agreed     Live      Chunk, Frame, Status, Captured, …
//! ```
//!
//! New code is first run on trial, and then is where a replay of that would be:
//!
//! ```text
//!   Start ─▶ Try ─────────────▶ TakeOver ─────────▶ Anchors ─▶ …
//!            Chunk*, Listening  Chunk*, TookOver
//! ```
//!
//! Both are the same executable, so nothing here is versioned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_image::Source;
use driftwood_protocol::clip::Clip;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::Outcome;
use driftwood_protocol::copy::Encoded;
use driftwood_protocol::fork::{Cut, ForkTerms};
use driftwood_protocol::link::{Holdings, Seen, Serials};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::plan::Plan;
use driftwood_protocol::rewind::Sighting;
use driftwood_protocol::stream::Summary;
use driftwood_protocol::turn::{Turn, TurnNumber};
use driftwood_protocol::upgrade::NotUpgraded;
use driftwood_protocol::{Boot, Frame, Offset, Position, Serial, Spec, StreamId};
use driftwood_runtime::{CHUNK_BYTES_MAX, Fault};
use serde::{Deserialize, Serialize};

use crate::sent;

/// A worker that sends a longer event is given up. The longest is a chunk, since layers travel as files.
pub const EVENT_BYTES_MAX: usize = CHUNK_BYTES_MAX + 64;

/// From an executor to a worker. Times are the machine's uptime, which the two share.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// The next layer of an image, base first. Its bytes have been verified before.
    Layer(#[serde(with = "sent::with_key")] Source),
    /// Where to ask for those of its bytes that have not arrived. This does not count as a command.
    Line(#[serde(with = "driftwood_sandbox::descriptor")] Arc<std::fs::File>),
    /// Restore the program from those layers, or start it afresh if there were none.
    Start(Arc<Spec>),
    /// Replay these chunks, each with its place in its log.
    Replay(Vec<(Position, Bytes)>),
    /// Fetch the pages that are missing from the guest's memory.
    Prefetch(Depth),
    /// Load missing pages from the layers since the last `Start` or `Back`, which are of one of this
    /// worker's own captures.
    Back {
        /// Whether to drop the cold pages among those that they have.
        evict: bool,
    },
    /// Check the replay against what an anchor has told an earlier attempt.
    Check(Boot, Vec<Seen>),
    /// The living anchors. The program attaches to those that hold its streams, on each new link.
    Anchors(Anchors),
    /// It is to attach to this one too. Before the first `Anchors`, it then waits for the answer.
    Sought(Boot),
    /// The same for every anchor at which its replay has ever had a stream.
    SeekWitnesses,
    /// An anchor has answered an attach.
    Attached {
        /// Which.
        anchor: Boot,
        /// The streams that it still holds.
        seen: Vec<Seen>,
        /// The last streams of which it has had a frame.
        used: Serials,
    },
    /// Whether the program's effects must wait. It comes before `GoLive`, and whenever it changes.
    Hold(Hold),
    /// From now on, new turns wait for leave. It comes before any `Frame`, and whenever it changes.
    Admission(Asking),
    /// How its app stands with the others on the executor's cores.
    Precedence(Precedence),
    /// The answer to [`Event::Waiting`].
    LetIn,
    /// End replay. The guest's clock goes on from where its last live incarnation's stopped.
    GoLive {
        /// That incarnation's uptime by then.
        stopped_at: Option<Duration>,
        /// Whether that incarnation ran in another cluster, of which this one has restored a backup.
        is_from_backup: bool,
    },
    /// A frame from an anchor.
    Frame(StreamId, Frame),
    /// Answer once the guest has read that input. If it does not want it, there is no answer.
    Probe(Probe),
    /// The time in [`Activity::Blocked`] has come.
    Run,
    /// The answer to [`Event::AwaitingSync`].
    Synced,
    /// Make the next layer of the program's image.
    Capture {
        /// Whether it must hold every page, because the layers before it are lost.
        is_base: bool,
    },
    /// Answer with stdout and stderr from an offset on.
    ReadConsole(Offset),
    /// Write down what the replay receives, sends and prints from here on.
    BeginTranscript,
    /// Answer with that.
    EndTranscript,
    /// Answer with the program's connections and effects.
    ListStreams,
    /// Carry out a request of `driftwood cp`.
    Copy(Encoded),
    /// Answer with the guest's files, and then its clock.
    ReadClock,
    /// Get the guest's state once it is between turns, if that is before this time, and freeze it.
    HandOver(Duration, Option<Box<Plan>>),
    /// Run what has been replayed with no anchors, as a copy in a dry run, and get its state at once.
    Rehearse {
        /// What its SDK is to follow.
        plan: Box<Plan>,
        /// Whether the program is paused.
        is_paused: bool,
    },
    /// The upgrade is off.
    GoOn,
    /// Run the guest no more, and send what it has written. This may come ahead of `GoLive`.
    Part,
    /// Run new code with no anchors. It begins with what it inherits.
    Try(Inheritance),
    /// Give it the pieces of what old code has handed over.
    TakeOver(Vec<Bytes>),
    /// The program that has been replayed so far becomes this fork of it.
    Fork(Arc<Spec>, Box<ForkTerms>),
    /// Watch the replay from here on for this turn, or else its last. The program has so many chunks behind it.
    LookOut(Option<TurnNumber>, u64),
    /// Answer with what that has shown.
    TakeSighting,
    /// The replay that follows is to leave the journal here.
    Cut(Cut),
}

/// Even shares of the cores would give an app as much of them as it has busy guests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precedence {
    /// There are cores to spare, or only one app needs them.
    #[default]
    Even,
    /// Another app has more busy guests than its share.
    Preferred,
    /// Its own has.
    Yielding,
}

/// Which of the turns that users and alarms begin must wait for leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Asking {
    /// Those that do not go on with a live exchange, as each piece of a user's speech does.
    ForNewWork,
    /// All of them, since the program's app has a quota.
    Always,
}

/// An input whose delay an anchor is timing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// The stream that it came on.
    pub stream: StreamId,
    /// The offset just after it.
    pub end: Offset,
    /// When it reached the anchor, by that anchor's clock.
    pub at: Duration,
}

/// What new code has of the old before it first runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inheritance {
    /// Its monotonic clock goes on from here.
    pub clock: ClockReading,
    /// The pieces of `/tmp`, if 0.3.0 started the old code.
    pub files: Vec<Bytes>,
}

/// What a guest's monotonic clock read at some uptime.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockReading {
    pub(crate) guest: Duration,
    pub(crate) uptime: Duration,
}

/// How near to the guest a prefetch brings its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Depth {
    /// The newest part of its heap into its memory.
    Newest,
    /// Its heap into the page cache, compressed.
    Cache,
    /// Its heap into its memory.
    Heap,
    /// Its files too. The worker then needs its layers no more.
    Memory,
}

/// From a worker to its executor.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// The answer to `Start`.
    Started,
    /// The answer to `Replay`.
    Replayed,
    /// Replay has made no host call for a while. This is repeated for as long as that lasts.
    SlowReplay {
        /// Where the chunk is.
        position: Position,
        /// How many host calls the guest has finished.
        calls: u64,
    },
    /// The answer to `Prefetch`.
    Prefetched,
    /// Every anchor that holds one of its streams, or is within reach, has seen what the replay says.
    Agreed,
    /// The answer to `GoLive`.
    Live {
        /// Whether all that it has replayed is its own failure.
        has_failed: bool,
    },
    /// Records to journal. Whatever follows must wait until they are durable.
    Chunk(Bytes),
    /// Its last turn has begun or been finished, in the chunk just before this. One also follows `Live`,
    /// if the program has had any turn.
    Turn(Turn),
    /// A user's input or an alarm would begin a turn, and waits for `LetIn`. So does what follows it on its
    /// stream. A [`Self::Turn`] that is under way ends the wait too, since they then join it.
    Waiting {
        /// Whether a request is among what waits.
        has_request: bool,
    },
    /// The program wants to be told when its chunks are durable. A strict guest does not run on until then,
    /// and the host of one that has exited does not count its wait for users.
    AwaitingSync,
    /// The program's side of the attach handshake.
    Attach(Boot, LinkId, Holdings),
    /// A frame for an anchor, which must be dropped if that link has gone.
    Frame(Boot, LinkId, Serial, Frame),
    /// The answer to the `Probe` of that time, after the frames of the slice that read its input.
    Probe(Boot, LinkId, Duration),
    /// The guest is in a long computation, and will be captured at its next host call. It makes no
    /// chunk before then.
    CaptureDeferred,
    /// It has been captured, with exactly the chunks so far. `Layer` follows.
    Captured {
        /// How long the guest had to wait.
        pause: Duration,
    },
    /// That capture, compressed.
    Layer(#[serde(with = "sent")] Source),
    /// The guest has exited, has trapped or has obeyed `Part`, and runs no more.
    Parting(Outcome),
    /// Only these anchors still lack its output, and have for some time.
    HeldUpBy(Vec<Boot>),
    /// The same while closed requests wait, for which the others are still needed.
    Settling(Vec<Boot>),
    /// All that live have it.
    Parted,
    /// The answer to `ReadConsole`.
    Console(Excerpt),
    /// A piece of the encoded answer to `EndTranscript`. The last is empty.
    Transcript(Bytes),
    /// The answer to `ListStreams`.
    Streams(Vec<Summary>),
    /// The answer to `Copy`, after any chunk that it made. Without a reply, it must be asked again.
    Copied(Option<Encoded>),
    /// The answer to `ReadClock`.
    Clock(ClockReading),
    /// The guest has files, which are in its layers. This comes just before `Clock`, and again before `HandedOver`.
    PagedFiles,
    /// In its place, a piece of the `/tmp` of a guest that 0.3.0 started.
    Files(Bytes),
    /// The guest may have files that the host cannot see.
    HiddenFiles,
    /// A piece of what the guest hands over.
    Legacy(Bytes),
    /// The answer to `HandOver`, after all the pieces.
    HandedOver(Result<(), NotUpgraded>),
    /// What the guest's SDK has found in a dry run, as JSON. It comes before `HandedOver` or `TookOver`.
    Survey(Bytes),
    /// Why a program would not have been asked for its state, as its copy has been.
    Obstacle(String),
    /// The program on trial waits for users.
    Listening,
    /// The answer to `TakeOver`, after all the chunks. A refusal comes as `Failed`.
    TookOver,
    /// The answer to `TakeSighting`.
    Sighted(Box<Sighting>),
    /// The program cannot go on here. Only its console can still be read.
    Failed(Failure),
    /// It has panicked, with this message, and will exit.
    Crashed(String),
    /// Ends the answer to every batch of commands.
    Status(Status),
}

impl Clip for Event {
    fn clip(&mut self) {
        match self {
            Self::Failed(Failure { text, .. }) | Self::Crashed(text) | Self::Obstacle(text) => {
                text.clip()
            }
            Self::HandedOver(Err(why)) => why.clip(),
            Self::Parting(outcome) => outcome.clip(),
            Self::Console(excerpt) => excerpt.clip(),
            Self::Streams(streams) => streams.clip(),
            Self::Sighted(sighting) => sighting.clip(),
            // The rest go to no controller, and whatever takes them has room for a whole event.
            _ => {}
        }
    }
}

/// What a worker is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// How many commands it has taken in.
    pub commands: u64,
    /// Whether more were on their way to it. Its [handle](crate::Worker) fills this in.
    pub is_behind: bool,
    /// What its guest is doing.
    pub activity: Activity,
    /// Whether it is copying, compressing or loading pages beside the guest.
    pub has_job: bool,
    /// The size of the guest's memory and of its files.
    pub memory_bytes: u64,
    /// How many of its chunks have followed the last time that it waited outside a turn.
    pub chunks_since_rest: u64,
    /// The CPU time of the guest's thread since the process began.
    pub cpu: Duration,
}

/// What a guest is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// It goes on by itself.
    Busy,
    /// It waits for input.
    Blocked {
        /// When it wants [`Command::Run`] if none has come.
        until: Option<Duration>,
    },
    /// It is strict, and waits for [`Command::Synced`].
    AwaitingSync,
    /// It has ended, and its host is sending its last output.
    Parting {
        /// When that wants [`Command::Run`].
        until: Option<Duration>,
    },
}

impl Default for Activity {
    fn default() -> Self {
        Self::Blocked { until: None }
    }
}

/// Why a program cannot go on here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{text}")]
pub struct Failure {
    /// What is to blame.
    pub kind: FailureKind,
    /// What an operator is told.
    pub text: String,
    /// The chunk that was being replayed, if one was.
    pub position: Option<Position>,
}

/// What is to blame for a [`Failure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    /// The guest, which would do the same anywhere.
    Trap,
    /// The replay, which is not what the journal or an anchor says happened.
    Diverged,
    /// The bytes of a layer or a chunk.
    Corrupt,
    /// This build, which cannot read them.
    Unsupported,
    /// This machine.
    Host,
    /// This machine, which has no room for a program of so many bytes.
    NoRoom(u64),
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        let kind = match fault {
            Fault::Trap { .. } => FailureKind::Trap,
            Fault::Diverged { .. } => FailureKind::Diverged,
            Fault::Corrupt(_) => FailureKind::Corrupt,
            Fault::Unsupported(..) => FailureKind::Unsupported,
            Fault::Host(_) => FailureKind::Host,
            Fault::NoRoom(bytes) => FailureKind::NoRoom(bytes),
        };
        Self { kind, text: fault.to_string(), position: None }
    }
}

/// Tells one of an executor's connections to an anchor from those before and after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId(pub u64);

/// A living anchor, as an executor sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The present connection to it.
    pub link: Option<LinkId>,
    /// Whether new streams should go elsewhere.
    pub draining: bool,
    /// Whether it has had no lasting link for so long that effects should not wait for it.
    pub is_away: bool,
    /// Whether it has had none for so long that other anchors' users must not wait for it.
    pub is_overdue: bool,
    /// It has had no link for some seconds, or its process seems to have ended.
    pub is_silent: bool,
}

impl Anchor {
    /// Whether answers that can be taken up again should go on through another. One that drains keeps
    /// them until its deadline, since a provider may refuse to go on with an answer that would have finished.
    pub fn is_in_doubt(&self) -> bool {
        self.is_silent || self.is_away
    }

    /// Whether new streams may be opened through it.
    pub fn is_good(&self) -> bool {
        self.link.is_some() && !self.draining && !self.is_away
    }
}

/// Every living anchor. One that is missing is dead for good.
pub type Anchors = Arc<BTreeMap<Boot, Anchor>>;
