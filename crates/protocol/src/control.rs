//! What nodes and the leading controller say to each other.
//!
//! The protocol is level-triggered. On every connection the controller states all that the node
//! should be doing and the node states all that it is doing, so a lost message costs only time.
//! An order that changes ownership is sent only once the metadata store holds it.
//!
//! Messages travel as JSON.
//! No message grows with the number of programs or modules. Such lists come in [`Page`]s, or as
//! several messages of at most [`LIST_ITEMS_MAX`] items.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::{Check, Findings, Object};
pub use crate::binding::{Binding, BoundSecret, HostPattern};
use crate::credentials::{CredentialsVersion, EncryptedCredentials};
use crate::errand::{Errand, ErrandDone};
use crate::former_secrets::FormerSecrets;
use crate::heartbeat::{HeartbeatPath, LogProgress};
use crate::holding::{Holding, Leftover, Standbys};
use crate::inquiry::{Fate, Inquiry};
use crate::keep::KeepList;
use crate::long_sleep::{Disuse, ModuleUse, Resting, SleepTime};
use crate::naming::{Denial, JwtAuth, LookedUp, Lookup};
use crate::past::{Copied, Copying, Past};
use crate::permit::{AccessVersion, EncryptedAccess, Permit};
use crate::pressure::Pressure;
use crate::rewind::{Found, NotFound, Review};
pub use crate::secret::{CodeKey, Secret, UrlId, UrlKey};
use crate::stream::Summary;
use crate::ticket::{IssuedTicket, Terms};
use crate::trace::{Poll, Polled, Unread};
use crate::upgrade::{NotUpgraded, Successor};
use crate::{
    Boot, Checkpoint, ClockShift, ClusterId, Epoch, FormatRange, History, KeyProgress, KeyRing,
    Layer, ModuleHash, Offset, Page, Position, ProgramId, Spec, Term, Watermarks,
};

/// The most ids, hashes or inquiries in one message.
pub const LIST_ITEMS_MAX: usize = 4_096;
/// The most assignments in one message. The API bounds the size of a spec.
pub const ASSIGNMENTS_MAX: usize = 8;
/// The longest greeting, and the longest message from an anchor.
pub const SHORT_MESSAGE_BYTES_MAX: usize = 1 << 20;
/// The longest name, rack, address or URL in a greeting. These go into records, and to every node.
pub const LABEL_BYTES_MAX: usize = 300;

/// Whether `text` may be a node's name, rack, address or URL.
pub fn is_label(text: &str) -> bool {
    (1..=LABEL_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
}

/// A duration as messages and records carry it.
pub fn millis(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}

/// Likewise.
pub fn micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}

/// The first message on a control connection. A controller that does not lead hangs up on all but nodes,
/// and one of another cluster does so once it has [named its own](Down::Cluster).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// From an executor or an anchor.
    Node(Hello),
    /// From a controller that waits for its turn, with its name and its API's URL. It answers every `Leading`, and the
    /// leader answers that with the number of its latest change, if its commits are going through.
    Follower(ClusterId, String, String),
    /// From the controller that has taken over.
    Successor(ClusterId, Term),
    /// From any node: some of the cluster's own ports. It disconnects once it has been
    /// answered.
    Ports(Vec<String>),
    /// The same, with the name of the node that has them.
    PortsOf(String, Vec<String>),
}

impl Greeting {
    /// Whether all its texts are [labels](is_label). The leader sifts ports by itself.
    pub fn is_bounded(&self) -> bool {
        match self {
            Self::Node(Hello { name, rack, zone, role, .. }) => {
                let addresses = match role {
                    Role::Executor => Vec::new(),
                    Role::Anchor { link_address, url } => vec![link_address, url],
                };
                [name, rack].into_iter().chain(zone).chain(addresses).all(|text| is_label(text))
            }
            Self::Follower(_, name, api_url) => is_label(name) && api_url.len() <= LABEL_BYTES_MAX,
            Self::PortsOf(name, _) => is_label(name),
            Self::Successor(..) | Self::Ports(_) => true,
        }
    }

    /// The cluster that the caller belongs to, if it says.
    pub fn cluster(&self) -> Option<ClusterId> {
        match self {
            Self::Node(hello) => hello.cluster,
            Self::Follower(cluster, ..) | Self::Successor(cluster, _) => Some(*cluster),
            Self::Ports(_) | Self::PortsOf(..) => None,
        }
    }
}

/// Who an executor or an anchor is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Its cluster. An anchor has no store to learn that from, so a new one has none, and then
    /// belongs to the first that it meets.
    pub cluster: Option<ClusterId>,
    /// The node's name, which outlives its boots.
    pub name: String,
    /// The machines that tend to fail with it.
    pub rack: String,
    /// The racks that may fail with its own. Only executors name one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Only executors say anything here.
    #[serde(default, skip_serializing_if = "crate::machine::Machine::is_default")]
    pub machine: crate::machine::Machine,
    /// This life of the node. An executor has created its log by now.
    pub boot: Boot,
    /// What it does.
    pub role: Role,
    /// The format levels that its build runs at.
    pub formats: FormatRange,
}

/// What a node does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Runs programs. It sends [`Report`]s and receives [`Order`]s.
    Executor,
    /// Holds sockets. It sends [`AnchorReport`]s and receives [`AnchorOrder`]s.
    Anchor {
        /// Where executors dial it.
        link_address: String,
        /// The start of every URL that it serves, such as `ws://10.0.0.7:7001`, or
        /// `wss://*.a1.example.net:443` if each program has a name of its own.
        url: String,
    },
}

/// What a node sends after [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up<M> {
    /// A report, of the type that goes with its role.
    Message(M),
    /// It is alive and hanging up on purpose, to look for the leader. A connection that drops
    /// without this means that the process is gone.
    Goodbye,
}

/// What a controller sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down<M> {
    /// It leads in this term. Sent after `Cluster`, then every [`VITALS_EVERY`](crate::timeouts::VITALS_EVERY). Nodes reject lower terms.
    Leading(Term),
    /// An order, of the type that goes with the node's role.
    Message(M),
    /// To an executor, once it is admitted and whenever this changes.
    Heartbeats(HeartbeatPath),
    /// It belongs to this cluster. Sent first. A node of another hangs up, and is told nothing more.
    Cluster(ClusterId),
    /// It does not lead. The node keeps the connection and says nothing, until `Leading` comes on it. An executor
    /// signs its heartbeats with this key meanwhile. Sent every [`FOLLOWING_EVERY`](crate::timeouts::FOLLOWING_EVERY).
    Following(Option<Secret>),
}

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
    /// that has the program in memory does, and reports `NotReleased` if the journal has lost any of that.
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

/// How to use an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorContact {
    /// Where to dial it.
    pub link_address: String,
    /// Whether new streams should go elsewhere.
    pub draining: bool,
}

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

/// An executor's health.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// Where it takes drafts. An executor that was given no `--listen` takes none.
    pub address: Option<String>,
    /// Every entry of its log before this is durable.
    pub durable: Position,
    /// The same for the logs of its last few boots, as far as it remembers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_logs: Vec<(Boot, Position)>,
    /// The positions in its log before which no open span has records.
    pub watermarks: Watermarks,
    /// How long its log has been waiting for `durable` to rise. An idle log is not waiting until its
    /// next entry is due.
    pub stalled_ms: u64,
    /// How much of that time has passed since it could last connect to the journal.
    pub unreached_ms: u64,
    /// Anchors that it has no working link to, and for how many milliseconds.
    pub unreachable: BTreeMap<Boot, u64>,
    /// Those of them to which its [lifeline](crate::link::ToAnchor::Lifeline) is still open.
    pub lifelines: Vec<Boot>,
    /// Anchors whose links break again and again soon after they are made, and for how many
    /// milliseconds none has lasted. One of them may be open just now.
    pub flapping: BTreeMap<Boot, u64>,
    /// The anchors whose link has not been open for long, once there is any whose link has.
    pub unsteady: Option<Vec<Boot>>,
    /// Whether it is repeating a call that the checkpoint store has failed.
    pub store_down: bool,
    /// Why the checkpoint store says no to it, if it does.
    pub store_refusal: Option<String>,
    /// Whether the metadata store has stopped answering it. It can then read no log.
    pub metadata_down: bool,
    /// Whether it keeps copies of layers. One that does not holds only what is newer than the stored checkpoint.
    #[serde(default)]
    pub has_cache: bool,
    /// Whether its cache has room for copies that it has no duty to keep, such as long sleepers'.
    #[serde(default)]
    pub has_spare_room: bool,
    /// Whether its own disk has stopped answering.
    pub disk_hangs: bool,
    /// Whether that disk is too full for more programs.
    pub is_short_of_disk: bool,
    /// How long the task that follows the leader's orders has neither done so nor found that there were none.
    pub orders_stalled_ms: u64,
    /// Which of the cluster's keys it has, and which it writes with.
    pub keys: KeyProgress,
    /// The oldest data key that a file on its disk may need, if that is older than the one it writes with.
    pub old_key_on_disk: Option<crate::KeyId>,
    /// How many controllers it was given. The leader may not have met them all.
    pub controllers: usize,
    /// How many of them it is connected to, besides the leader.
    pub followers: u8,
    /// The programs of whose replicas here layers are arriving just now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub downloading: Vec<ProgramId>,
    /// How near it is to its limit. Failovers may come even when it is past that.
    pub pressure: Pressure,
    /// The turns that wait for that to fall.
    pub queue: crate::pressure::Queue,
    /// As in [`LogProgress`].
    pub paused_ms: u64,
    /// The few programs with the most linear memory, largest first, if its own is over half full.
    pub largest: Vec<(ProgramId, u64)>,
    /// A few of the programs that have computed for a minute while a user waits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hung: Vec<ProgramId>,
    /// The linear memory of its programs that are awake.
    pub memory_bytes: u64,
    /// All that it and its workers take, and may.
    pub memory: Memory,
    /// How many programs and replicas it had by then.
    pub programs: usize,
    /// Time spent running guests since it booted.
    pub busy_us: u64,
    /// Data frames delivered to guests since it booted.
    pub events: u64,
    /// The time that its log's entries took to become durable, added up.
    pub commit_us: u64,
    /// Bytes appended to its log.
    pub journal_bytes: u64,
    /// Bytes written to the checkpoint store since it booted.
    pub checkpoint_bytes: u64,
    /// Calls to that store since then, to save or restore programs. The scrub's are not counted.
    pub store_requests: u64,
    /// Bytes of chains sent to standbys since then.
    pub fed_bytes: u64,
    /// Bytes of chains written to its own disk since then.
    pub held_bytes: u64,
    /// Bytes of chains and of chunks sent to standbys in other zones since then.
    pub cross_zone_bytes: u64,
}

impl Vitals {
    /// The part that heartbeats carry too.
    pub fn log_progress(&self) -> LogProgress {
        let Self { durable, stalled_ms, unreached_ms, paused_ms, .. } = *self;
        LogProgress { durable, stalled_ms, unreached_ms, paused_ms }
    }

    /// Replaces that part.
    pub fn set_log_progress(&mut self, progress: LogProgress) {
        LogProgress {
            durable: self.durable,
            stalled_ms: self.stalled_ms,
            unreached_ms: self.unreached_ms,
            paused_ms: self.paused_ms,
        } = progress;
    }
}

/// An executor's memory. Both figures are zero if it does not know them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// The least of the machine's memory, its cgroup's limit and its `--memory-mib`.
    pub capacity_bytes: u64,
    /// The private memory of all its processes.
    pub used_bytes: u64,
}

impl Memory {
    /// How full it would be with `more_bytes`. Memory of unknown size is never full.
    pub fn percent_with(self, more_bytes: u64) -> u64 {
        self.used_bytes
            .saturating_add(more_bytes)
            .checked_div(self.capacity_bytes / 100)
            .unwrap_or(0)
    }

    /// Whether it is at most half full, and would not be nearly full with `more_bytes`. Work that can
    /// wait takes much memory only then.
    pub fn can_spare(self, more_bytes: u64) -> bool {
        self.percent_with(0) <= 50 && self.percent_with(more_bytes) <= 75
    }

    /// The most that one guest's memory and tables may take. A guest that has rewritten them all is
    /// there three times while it is saved: as itself, and as what each step reads and what it writes.
    /// An upload that takes over 30 s may add a fourth.
    /// The steps take turns unless there is memory to [spare](Self::can_spare).
    pub fn room_bytes(self) -> u64 {
        self.capacity_bytes / 4
    }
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

/// From the controller to an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnchorOrder {
    /// Sent first, and whenever they change.
    Settings(AnchorSettings),
    /// A program's access has changed. Its executor says so too, but may be slow or cut off.
    Access(ProgramId, EncryptedAccess),
    /// The answer to `Inquire`. Also sent when a program fails, or when one ends that was just asked about.
    Fates(Vec<(ProgramId, Fate)>),
    /// The answer to the [`ChildRequest`] with this id.
    Child(u64, ChildAnswer),
    /// The answer to `LookUp`.
    LookedUp(LookedUp),
    /// The answer to `Ticket`.
    Ticket(u64, Result<IssuedTicket, Denial>),
    /// It was declared dead, so it must reset its peers and exit.
    Evicted,
}

/// What an anchor needs to know about the rest of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorSettings {
    /// Checks the credentials in programs' URLs.
    pub url_key: UrlKey,
    /// Values for `${secret.NAME}`, by name.
    pub secrets: BTreeMap<String, BoundSecret>,
    /// Every executor boot that is not sealed. Links from others are closed and refused.
    pub executors: Vec<Boot>,
    /// While draining: how many more milliseconds its connections may last.
    pub drain_within_ms: Option<u64>,
    /// The cluster's own ports, which no program may reach: `host:port` or `*:port`.
    pub reserved: Vec<String>,
    /// The apps that accept JWTs.
    pub logins: BTreeMap<String, JwtAuth>,
    /// That of `secrets` and `logins`.
    pub credentials_version: CredentialsVersion,
}

/// What an anchor needs to know about one program, if it is not the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// How often its URL has been rotated. Earlier ones open nothing.
    pub url_generation: u32,
    /// Values for `${secret.NAME}` that only it may use. They go before the cluster's.
    pub secrets: BTreeMap<String, BoundSecret>,
    /// Those of them that it has from its parent.
    #[serde(default)]
    pub inherited: BTreeSet<String>,
    /// How often they have changed.
    #[serde(default)]
    pub secrets_version: u64,
    /// Those that it has had, and those of the program that it is a fork of. No anchor is told. From level 5 on.
    #[serde(default, skip_serializing_if = "FormerSecrets::is_empty")]
    pub former: FormerSecrets,
}

impl Access {
    /// Names this state of it.
    pub fn version(&self) -> AccessVersion {
        AccessVersion { url_generation: self.url_generation, secrets: self.secrets_version }
    }
}

/// From an anchor to the controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnchorReport {
    /// Sent every [`ANCHOR_VITALS_EVERY`](crate::timeouts::ANCHOR_VITALS_EVERY).
    Vitals {
        /// How many users' connections, raw connections and effects it holds.
        connections: u64,
        /// Whether it knows that it is draining, so that the count can only fall.
        draining: bool,
    },
    /// These programs are not attached. Answered by `Fates`.
    Inquire(Vec<Inquiry>),
    /// It has had output of these programs. Said at the first frame, and to each new leader a page at a time.
    ///
    /// An empty list says that all from before this connection have been named.
    Witness(Vec<ProgramId>),
    /// These programs have no room for more users, and have turned some away. Sent in each
    /// [`INQUIRY_PERIOD`](crate::timeouts::INQUIRY_PERIOD) while there are any.
    TurningAway(Vec<ProgramId>),
    /// It refuses new requests for want of cores, or else of descriptors. Sent as often, while it does.
    Overloaded {
        /// Which of the two.
        lacks_cores: bool,
    },
    /// Repeated until it is answered.
    Child(ChildRequest),
    /// Likewise, with a number for the answer to carry.
    LookUp(u64, Lookup),
    /// Likewise: this program wants a ticket for itself.
    Ticket(u64, ProgramId, Terms),
}

/// What a program wants of a program of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildRequest {
    /// Chosen by the anchor.
    pub id: u64,
    /// Who asks.
    pub parent: ProgramId,
    /// The child's app, as the parent's egress rule names it.
    pub app: String,
    /// What the parent calls the child.
    pub name: String,
    /// The key that the host gave the effect. It tells a late copy of an old request from a new one.
    pub key: String,
    /// What is to be done.
    pub action: ChildAction,
}

/// See [`ChildRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildAction {
    /// Say which program it is.
    Find,
    /// The same, having started it with these variables if there is none.
    Start(BTreeMap<String, String>),
    /// Stop it and remove it, if there is one.
    Remove,
}

/// See [`ChildRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildAnswer {
    /// It is this program, which is in the metadata store.
    Is(ProgramId),
    /// There is none any more.
    Removed,
    /// Nothing was done.
    Refused {
        /// For the parent's HTTP answer.
        status: u16,
        /// Why.
        message: String,
    },
}
