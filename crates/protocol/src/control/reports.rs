//! What an executor tells the leading controller.

use serde::{Deserialize, Serialize};

use super::{Incarnation, Vitals};
use crate::audit::{Findings, Object};
use crate::credentials::CredentialsVersion;
use crate::errand::Errand;
use crate::holding::{Holding, Leftover};
use crate::inquiry::Inquiry;
use crate::long_sleep::{Disuse, Resting, SleepTime};
use crate::naming::Lookup;
use crate::past::Copied;
use crate::permit::AccessVersion;
use crate::rewind::{Found, NotFound};
use crate::stream::Summary;
use crate::trace::{Polled, Unread};
use crate::upgrade::{NotUpgraded, Successor};
use crate::{Boot, Checkpoint, ClockShift, ModuleHash, Page, Position, ProgramId};

/// From an executor to the controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most reports are of the large one")]
pub enum Report {
    /// Sent every [`VITALS_EVERY`](crate::timeouts::VITALS_EVERY), or with every
    /// [heartbeat](crate::heartbeat) while those do not arrive, and when a link to an anchor changes.
    Vitals(Vitals),
    /// Sent when it changes.
    Status(Incarnation, Status),
    /// A checkpoint's layers, and the records before it, are durable. Answered by `Saved`, except
    /// that it may be put off while the program has a replica.
    Checkpointed {
        /// Whose it is.
        incarnation: Incarnation,
        /// The checkpoint.
        checkpoint: Checkpoint,
        /// No later record lies before this.
        from: Position,
        /// How many chunks the guest had when it last waited outside a turn.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        waited_after: Option<u64>,
        /// Set if it is the draft that a sleeper was taken over with. The spans that it displaces are all that
        /// says how long the program has slept, so it is [adopted](History::adopt) in the same commit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        shift: Option<ClockShift>,
    },
    /// The program has been idle for long, so drop its fallback, which pins old logs. Answered by
    /// `Saved`, once the store's copy of the latest checkpoint has been verified.
    DropFallback(Incarnation),
    /// The program is in a long computation, where it cannot be checkpointed, and its records so
    /// far lie before this durable position. [Split](History::split) its spans there. Answered by
    /// `Saved`.
    LongComputation(Incarnation, Position),
    /// It has taken over a sleeper without waking it. [Adopt](History::adopt) that. Answered by `Saved`.
    Adopted(Incarnation, ClockShift),
    /// It has ended without writing a record, so its span can be [dropped](History::drop_empty_span).
    /// Sent just before its last status.
    WroteNothing(Incarnation),
    /// It could be a [long sleeper](crate::long_sleep). Repeated until `PutAway` comes, or it wakes.
    Storable(Incarnation),
    /// Sent just before its last status. If this is lost, the program counts as used until then.
    Unused(Incarnation, Disuse),
    /// The answer to `SaveConsole`, whether or not that could be done.
    ConsoleSaved(ProgramId),
    /// A replica of this incarnation has replayed its `Prepare`, or has failed to.
    Prepared(Incarnation, Result<(), String>),
    /// That replica is [stalled](Status::Stalled). It goes on trying.
    ReplicaStalled(Incarnation),
    /// Some of the incarnations that wrote to a `Suspected` executor's log in its last seconds. `Holding` has just
    /// been sent for each.
    Forwarded(Vec<Incarnation>),
    /// No anchor can act for the program any more without knowing of this version of its access.
    /// Sent after `Permit` and `Sync`, unless it is the first version.
    AccessKnown(Incarnation, AccessVersion),
    /// The upgrade to the spec with this `uid` is off, and the old code goes on.
    NotUpgraded(Incarnation, String, NotUpgraded),
    /// The answer to `Release` if no next owner could replay the program's last entries. It runs on.
    NotReleased(Incarnation),
    /// The program was [busy](NotUpgraded::Busy), and has finished a turn since. Sent once.
    TurnEnded(ProgramId),
    /// The answer to `Locate`: whatever any peer has seen by now was caused by entries of its log
    /// before this durable position.
    Located(u64, Position),
    /// The answer to `Review`.
    Reviewed(u64, Result<Box<Found>, NotFound>),
    /// A replay went wrong here and was revoked. Another lineage is tried if there is one.
    Diverged(Incarnation, String),
    /// How far it can restore programs that it owns or is a standby of. After `Sync` it reports on all
    /// of them, and then sends `Leftovers`.
    Holding(Vec<(ProgramId, Holding)>),
    /// The store's copy of this was found to be missing or corrupt.
    Damaged(Object),
    /// The answer to `Check`.
    Checked(Findings),
    /// Programs whose layers it has on disk, without being their owner or standby. Sent after
    /// `Sync`, and now and then. Answered by `Discard`.
    Leftovers(Vec<Leftover>),
    /// Every module that is loaded. Sent when that changes.
    Modules(Page<ModuleHash>),
    /// A copy of this module's machine code was not loaded, for this reason. The executor goes on
    /// to the next copy, or compiles the module again.
    RefusedCode(ModuleHash, String),
    /// The answer to `ReadConsole`. None comes unless the program is live here.
    Console {
        /// The request's number.
        request: u64,
        /// What was asked for.
        excerpt: crate::console::Excerpt,
    },
    /// What its programs take. It replaces the last such report.
    Usage(crate::usage::Usage),
    /// The answer to `Copy`, with its number. Without a reply, it must be asked again.
    Copied(u64, Option<crate::copy::Encoded>),
    /// The answer to `ListStreams`. None comes unless the program is live here.
    Streams {
        /// The request's number.
        request: u64,
        /// Oldest first.
        streams: Vec<Summary>,
        /// Nothing, if the program has had none.
        last_turn: Option<crate::turn::Turn>,
    },
    /// That anchor has had no answer from the leader, and asks through this executor. Answered by `Relay`.
    Inquire(Boot, Vec<Inquiry>),
    /// Likewise. Answered by `LookedUp`.
    LookUp(Boot, u64, Lookup),
    /// An earlier `ClusterInfo` had this anchor as joining, and the latest does not have it at all.
    UnsavedAnchor(Box<super::JoiningAnchor>),
    /// The process was told to end: drain it, for this boot only, then say `Dismissed`.
    Leaving,
    /// The answer to `Credentials`. Whatever it sends an anchor from now on comes after them.
    CredentialsPassed(CredentialsVersion),
    /// This anchor has no leader, and asks through us. Answered by `ErrandDone`.
    Errand(Boot, Box<Errand>),
    /// The answer to `CopyRecords`, with its ticket.
    RecordsCopied(ProgramId, u64, Result<Copied, Unread>),
    /// The answer to `DryRun`, or why that is worth another try.
    Tried(u64, Result<Box<crate::dry_run::Findings>, String>),
    /// The answer to `ReadPast`.
    PastRead(u64, Polled),
    /// On a new connection: the last `KeepTime`, and all the time since.
    TimeKept(SleepTime),
    /// After `TurnShares`, and when its turns of an app that has a quota change.
    TurnUse(crate::turn_quota::TurnUse),
}

/// What an incarnation is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// Being rebuilt from its history, or waiting for what that needs.
    Restoring,
    /// Still being rebuilt, and its replay has long made no host call. The text says where.
    SlowReplay(String),
    /// Still being rebuilt or woken, and no step of that has ended for
    /// [`STALLED_AFTER`](crate::timeouts::STALLED_AFTER). The text says what it waits for.
    Stalled(String),
    /// Live.
    Running(Recovery),
    /// Live, but its guest has exited, trapped or been stopped, and anchors are slow to take its last output.
    Ending,
    /// Live, with its memory on disk.
    Sleeping,
    /// It will never run here again, and all its records lie before this durable position.
    Released(Position),
    /// Like `Released`, and it needs no executor until a peer or its timer wakes it.
    PutAway(Position, Resting),
    /// Like `Released`, because new code has taken over, whose records lie before that position too.
    /// The next epoch is used up, whether or not the upgrade is then committed.
    Upgraded(Position, Successor),
    /// Like `Released`, because this machine could not run it: its worker died, a disk failed, or the
    /// module did not load. The text says which. It is no evidence against the program.
    GivenUp(Position, String),
    /// The same, because part of the program is at a format level that this executor does not read.
    /// The text says which part. Nothing of it has been changed.
    Unreadable(Position, String),
    /// Like `Released`, because a lineage that might have worked has a missing or corrupt layer.
    /// The text says what went wrong with each. Another executor may have a good copy.
    Unrestorable(Position, String),
    /// Like `Released`, because it needs so many bytes, which is more than the executor's
    /// [room](Memory::room_bytes).
    NoRoom(Position, u64),
    /// The program is over, and all its records lie before this durable position.
    Ended(Position, Outcome),
}

/// Where the time went in rebuilding a program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// Getting the module and the layers.
    pub fetch_us: u64,
    /// Turning them into an instance.
    pub load_us: u64,
    /// Waiting for the log's tail, from `Assign` on.
    pub read_us: u64,
    /// Replaying it.
    pub replay_us: u64,
    /// Attaching to the anchors.
    pub attach_us: u64,
    /// How much of all that was done before `Assign`, on suspicion or for a planned move.
    pub ahead_us: u64,
    /// How many drafts it had on top of its checkpoint.
    pub drafts: u64,
}

impl Recovery {
    /// All the steps together.
    pub fn total_us(&self) -> u64 {
        let steps = [self.fetch_us, self.load_us, self.read_us, self.replay_us, self.attach_us];
        steps.into_iter().fold(0, u64::saturating_add)
    }
}

/// How a program ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// By itself, with this code, which is zero: any other is a failure.
    Exited(i32),
    /// By order.
    Stopped,
    /// It trapped, ran out of memory or exited with an error. A trap's text holds a backtrace.
    Failed(String),
    /// No lineage could be replayed faithfully. The text says where each went wrong.
    Diverged(String),
}
