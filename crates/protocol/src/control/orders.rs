//! What the leading controller tells an executor.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::audit::Check;
use crate::credentials::EncryptedCredentials;
use crate::errand::ErrandDone;
use crate::holding::Standbys;
use crate::inquiry::Fate;
use crate::keep::KeepList;
use crate::long_sleep::{ModuleUse, SleepTime};
use crate::naming::LookedUp;
use crate::past::{Copying, Past};
use crate::permit::Permit;
use crate::rewind::Review;
use crate::secret::CodeKey;
use crate::trace::Poll;
use crate::{
    Boot, Checkpoint, Epoch, History, KeyRing, Layer, ModuleHash, Offset, Page, Position,
    ProgramId, Spec,
};

/// From the controller to an executor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Once per connection, after the first `ClusterInfo`: every program that it owns. It forgets
    /// all others and every replica, and reports on these afresh. A new leader of a large
    /// cluster gives other orders for some seconds first.
    Sync(Page<Assignment>),
    /// Sent whenever they change.
    ClusterInfo(ClusterInfo),
    /// Every module of an app or a program. Sent whenever they change.
    Modules(Page<(ModuleHash, ModuleUse)>),
    /// The answer to `Inquire`, to be passed on to that anchor.
    Relay(Boot, Vec<(ProgramId, Fate)>),
    /// Likewise, to `LookUp`.
    LookedUp(Boot, Box<LookedUp>),
    /// That anchor wants these programs to attach.
    Sought(Boot, Vec<ProgramId>),
    /// Run this.
    Assign(Assignment),
    /// The metadata store now holds this history, after `Checkpointed`, `DropFallback` or `LongComputation`.
    Saved(Incarnation, History),
    /// The metadata store now holds this. Answered by `AccessKnown`.
    Permit(Incarnation, Permit),
    /// Stop at a record boundary and report `Released`. Nobody has read its log from this position on, so an owner
    /// that has the program in memory does, and reports `NotReleased` if it cannot.
    Release(Incarnation, Position),
    /// After `Storable`: report `PutAway`, if it sleeps on this checkpoint and has just read that back.
    PutAway(Incarnation, Checkpoint),
    /// Like `ReadConsole`, from a long sleeper's checkpoint.
    ReadStoredConsole(u64, Assignment, Offset),
    /// Rebuild an ended program's stdout and stderr from its history, store that, and report `ConsoleSaved`.
    SaveConsole(Assignment),
    /// Hand the program over to new code, and report `Upgraded` or `NotUpgraded`. It is ignored while
    /// another upgrade of the incarnation is under way.
    Upgrade {
        /// The old code.
        incarnation: Incarnation,
        /// The new.
        spec: Arc<Spec>,
        /// How long to wait for the program to be between turns.
        wait_ms: u64,
        /// Whether to go ahead even if the old code's files cannot be handed over.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        drop_files: bool,
        /// The new revision's `[upgrade]`. In a rollback, that of the old code's revision, reversed.
        plan: Option<crate::plan::Plan>,
    },
    /// Answer with `Tried`, and with this number.
    DryRun(u64, Box<crate::dry_run::DryRun>),
    /// Answer with `Located`, and with this number.
    Locate(u64),
    /// Answer with `Reviewed`, and with this number.
    Review(u64, Box<Review>),
    /// End the program and report `Ended`. An incarnation that must not run at all gets this before its assignment,
    /// and again after it, since 0.4.0 ignores the first.
    Stop(Incarnation),
    /// Follows a `Stop`: end it now, though anchors may lack some of its output.
    ForceStop(Incarnation),
    /// Its span is closed in the metadata store, so it need not be remembered.
    Forget(Incarnation),
    /// What an owner is to keep. It follows each `Assign`, answers each `Checkpointed`, and precedes each `Saved`.
    Keep(Incarnation, KeepList),
    /// Be a standby: take the chain that the program's owner sends. While no owner is in touch, keep
    /// these checkpoints, and read them from the store.
    /// It stays in force when the leader changes. Answered by `Holding`.
    Hold(ProgramId, KeepList),
    /// Be a standby no longer. What is on its disk stays until `Discard`.
    StandDown(ProgramId),
    /// Whom to feed the chain of one of its programs. It stays in force when the leader changes.
    Feed(ProgramId, Standbys),
    /// Delete the layers of a program that it is neither the owner nor the standby of. The store's
    /// copies have been verified, or are not needed.
    Discard(ProgramId),
    /// Answered by `Checked`.
    Check(Check),
    /// No good copy of this layer has been found, so write a checkpoint that does not build on it.
    Rebase(ProgramId, Layer),
    /// Build a replica of another executor's incarnation, or bring it up to date. The history is a
    /// copy, [closed](History::close) at a position known to be durable. A later `Assign` goes on
    /// from the replica if its latest checkpoint is the same.
    Prepare(Assignment, Occasion),
    /// That executor may have failed, and this leader has yet to hear which of its programs are awake. Answer with
    /// `Forwarded`.
    Suspected(Boot),
    /// Drop the replica.
    Abandon(ProgramId),
    /// Answer with the program's stdout and stderr from an offset on.
    ReadConsole {
        /// Echoed in the answer.
        request: u64,
        /// The program.
        program: ProgramId,
        /// The first offset wanted.
        from: Offset,
    },
    /// Pass a request of `driftwood cp` to the program's host.
    Copy {
        /// Echoed in the answer.
        request: u64,
        /// The program.
        program: ProgramId,
        /// The request.
        work: crate::copy::Encoded,
    },
    /// Answer with the program's connections and effects.
    ListStreams {
        /// Echoed in the answer.
        request: u64,
        /// The program.
        program: ProgramId,
    },
    /// The boot is over: its log is or will be sealed. Drop everything and join again.
    Evicted,
    /// After `Leaving`: nothing runs here any more, so the process may exit.
    Dismissed,
    /// After `Assign`: the program has had no use for this many milliseconds.
    WasIdle(Incarnation, u64),
    /// Pass these on to every anchor, now and on each new link. Answered by `CredentialsPassed`.
    Credentials(EncryptedCredentials),
    /// The answer to `Errand`, for that anchor.
    ErrandDone(Boot, Box<ErrandDone>),
    /// Answered by `RecordsCopied`.
    CopyRecords(Box<Copying>),
    /// Answer with `PastRead`, and with this number.
    ReadPast(u64, Poll, Box<Past>),
    /// Somebody still waits for the `Review`s and `DryRun`s with these numbers. Those that go unnamed are dropped.
    StillWanted(Vec<u64>),
    /// Count on from this, and tell each new leader how far it has come.
    KeepTime(SleepTime),
    /// Its places in apps' quotas of turns. They stay in force when the leader changes. Answered by `TurnUse`.
    TurnShares(crate::turn_quota::TurnShares),
}

/// One life of a program on one executor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The program.
    pub program: ProgramId,
    /// Which of its lives.
    pub epoch: Epoch,
}

/// All that an executor needs to run a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The program.
    pub spec: Arc<Spec>,
    /// The incarnation.
    pub epoch: Epoch,
    /// Its past. In an `Assign`, the open span is this incarnation's.
    pub history: History,
    /// What it may do just now.
    pub permit: Permit,
    /// Where executors listen that may have its chain.
    #[serde(default)]
    pub holders: Vec<String>,
    /// The anchors that have said that they have had its output. Its replay is checked against them.
    #[serde(default)]
    pub witnesses: Vec<Boot>,
}

impl Assignment {
    /// The incarnation that it describes.
    pub fn incarnation(&self) -> Incarnation {
        Incarnation { program: self.spec.id, epoch: self.epoch }
    }
}

/// Why a replica is built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Occasion {
    /// The program runs on meanwhile.
    Move,
    /// Its owner has stalled or may have failed, so its users are waiting.
    Failure,
}

/// What every executor needs to know about the rest of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterInfo {
    /// Every anchor that the metadata store holds as alive. A boot is added before any executor
    /// is told of it and never comes back, so one that is missing here is dead.
    pub anchors: BTreeMap<Boot, AnchorContact>,
    /// The anchors that the leader has admitted, and has yet to save. They are not dialled.
    pub joining: Vec<JoiningAnchor>,
    /// Signs modules' machine code, which comes from disks and a store that others may write to.
    pub code_key: CodeKey,
    /// Encrypt checkpoints and journal entries. A new cluster has none until its first commit.
    pub keys: Option<KeyRing>,
    /// Whether the checkpoint store may be another cluster's too, or the leader cannot read all records.
    /// Nothing in the store may then be overwritten, and no module is deleted for not being listed.
    pub is_custody_in_doubt: bool,
    /// The apps whose programs are removed once they have been idle, and for how long.
    pub idle_ms: BTreeMap<String, u64>,
}

/// An anchor that takes users already. If its leader dies, only executors can tell the next one of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoiningAnchor {
    /// Who it is.
    pub hello: super::Hello,
    /// The boot that has its name in the metadata store, and that its joining ends.
    pub replaces: Option<Boot>,
}

/// How to use an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorContact {
    /// Where to dial it.
    pub link_address: String,
    /// Whether new streams should go elsewhere.
    pub draining: bool,
}
