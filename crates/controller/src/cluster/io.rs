//! What goes into the leader's state machine, and what comes out of it.

use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{AnchorOrder, AnchorReport, Hello, Order, Report};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatPath};
use driftwood_protocol::{Boot, KeyRing, Position};

use super::{Answer, Census, Command, Expected, Finding, Job};
use crate::election::FromFollower;
use crate::records::Write;
use crate::view::Refusal;

/// A control connection. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub u64);

/// A command that awaits its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(pub u64);

#[derive(Debug)]
pub enum Input {
    /// Due every [`TICK`](super::TICK), once all else has been handled but anchors' lists of programs. Missed ones are not made up for.
    Tick,
    /// The same, for the time that [`super::Cluster::verdict_due_at`] gives.
    VerdictDue,
    Connected(SessionId, Hello),
    /// That caller has only an anchor's key, which is for the host where it says that it listens.
    Certified(SessionId),
    /// An answer to `FindLog`.
    LogFound(SessionId),
    /// The other.
    LogAbsent(SessionId),
    Report(SessionId, Report),
    /// A datagram, which is yet to be verified, and how long ago it arrived.
    Heartbeat(Heartbeat, Duration),
    AnchorReport(SessionId, AnchorReport),
    Disconnected(SessionId, DisconnectReason),
    /// The controller of this name is alive.
    Follower(String),
    /// What that follower has said. It comes first.
    FollowerSays(String, FromFollower),
    /// A follower's name, and the URL of its API.
    FollowerServes(String, String),
    /// These are some of the cluster's own ports, and the node that has them, if it says.
    Ports(Option<String>, Vec<String>),
    /// The stores' nodes cannot be listed, so any port that goes unannounced may be one of theirs.
    KeepPorts,
    Command(RequestId, Command),
    /// Nobody waits for the reply any more.
    CallerLeft(RequestId),
    Committed,
    Sealed(Boot, Range<Position>),
    /// Why the log cannot be sealed so far. The attempts go on.
    NotSealed(Boot, String),
    /// A probe found nothing listening at this anchor's address.
    Refused(Boot),
    /// A job has ended, or failed for that reason.
    JobDone(Job, Result<Finding, String>),
    /// The answer to `FindMissing`, in the same order, unless the store gave none.
    Missing(Option<Vec<Object>>),
    /// The store has found by itself that it has no good copy of the objects with these keys.
    Lost(Vec<String>),
    /// The answer to `TakeCensus`, or why there is none.
    Census(Result<Census, String>),
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DisconnectReason {
    /// One end hung up on purpose.
    Deliberate,
    Dropped,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most are orders")]
pub enum Output {
    Order(SessionId, Order),
    AnchorOrder(SessionId, AnchorOrder),
    HeartbeatPath(SessionId, HeartbeatPath),
    HangUp(SessionId),
    Reply(RequestId, Result<Answer, Refusal>),
    /// Apply these and renew the lease at this level, at once. No other follows before `Committed`.
    Commit(Vec<Write>),
    /// This log may have to be sealed soon.
    PrepareSeal(Boot),
    /// Seal this log, however long it takes.
    Seal(Boot),
    /// Look for this log, for as long as the session lasts.
    FindLog(SessionId, Boot),
    /// Dial this anchor's link address.
    Probe(Boot, String),
    Job(Job),
    /// List the checkpoint store, to see which of these it lacks.
    FindMissing(Vec<Object>),
    /// Read the stores with these keys from now on, and write to them at this level.
    UseKeys(KeyRing),
    /// Find out which keys the stores' contents are encrypted with.
    TakeCensus(Expected),
    /// Another controller may be better placed, so let it lead.
    Resign,
    /// No controller of this cluster should lead.
    Stop(crate::SecondCluster),
}
