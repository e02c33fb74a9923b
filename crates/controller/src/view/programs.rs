//! Programs, their streams and their past.

use std::collections::BTreeMap;
use std::fmt;

use driftwood_protocol::control::{Outcome, Recovery};
use driftwood_protocol::fork::SentEffect;
use driftwood_protocol::rewind::Turns;
use driftwood_protocol::turn::{self, Turn, TurnNumber};
use driftwood_protocol::{Epoch, History, ModuleHash, ProgramId};
use serde::{Deserialize, Serialize};

use super::Cause;

/// One line of `ps`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramView {
    /// What people call it.
    pub name: String,
    /// Its number, which is never reused.
    pub id: ProgramId,
    /// The app that it was started from.
    pub app: String,
    /// Which of the app's revisions it runs, unless that is no longer kept.
    #[serde(default)]
    pub revision: Option<u64>,
    /// What it can be found by.
    #[serde(default)]
    pub labels: super::Labels,
    /// What it is doing.
    pub state: ProgramState,
    /// Whether it has been told to stop, and stays only until its anchors have what it wrote.
    #[serde(default)]
    pub stopping: bool,
    /// Whether it has exited or trapped, and stays for the same reason.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ending: bool,
    /// Whether its effects and outgoing connections wait for its release.
    #[serde(default)]
    pub held: bool,
    /// Whether that was so even before it was backed up and restored. It is then released only by name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held_in_original: bool,
    /// Whether its clock stands still and its connections are silent, until it has new code.
    #[serde(default)]
    pub paused: bool,
    /// Whether it only keeps the turns that a rewind has left behind. Commands for many programs pass it over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub left_behind: bool,
    /// If so, the program that it will be removed with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_by: Option<ProgramId>,
    /// Who owns it, unless it has ended or has nowhere to go.
    pub executor: Option<String>,
    /// Rises with every move and failover.
    pub epoch: Epoch,
    /// Where users reach it, by anchor. Credentials are included.
    pub urls: BTreeMap<String, String>,
    /// How often they have been rotated.
    #[serde(default)]
    pub url_generation: u32,
    /// How it ended.
    pub outcome: Option<Outcome>,
    /// What it takes, if the query asked for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usage: Option<super::Usage>,
}

/// The answer to `fork`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forked {
    /// The new program.
    #[serde(flatten)]
    pub program: ProgramView,
    /// If it begins at an earlier moment: the effects that its parent has made since.
    pub effects: Vec<SentEffect>,
    /// How many more of those there are.
    pub unlisted_effects: u64,
    /// How many of its parent's last turns it has not had.
    pub inputs_left_out: u64,
    /// Which those are.
    #[serde(default)]
    pub turns: Option<Turns>,
    /// Whether it runs the code that its parent had before an upgrade.
    #[serde(default)]
    pub before_upgrade: bool,
}

/// The answer to `rewind`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewound {
    /// The program.
    #[serde(flatten)]
    pub program: ProgramView,
    /// The turns that it has left behind.
    pub turns: Option<Turns>,
    /// The first of their effects, which may have been carried out.
    pub effects: Vec<SentEffect>,
    /// How many more of those there are.
    pub unlisted_effects: u64,
    /// The last of the files that `cp` has written since the moment, which it no longer has as they were then.
    #[serde(default)]
    pub files: Vec<String>,
    /// How many more of those there are.
    #[serde(default)]
    pub unlisted_files: u64,
    /// How many of the moment's alarms it lacks because nothing that is kept says whether they have fired.
    #[serde(default)]
    pub alarms_in_doubt: u64,
    /// Its children, which are as they were.
    pub children: Vec<String>,
    /// The paused fork that keeps those turns.
    pub fork: String,
    /// Whether it runs the code that it had before an upgrade.
    pub before_upgrade: bool,
}

/// What a program is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProgramState {
    /// It has not run yet.
    Starting,
    /// It is live.
    Running,
    /// It is live, with its memory on disk.
    Sleeping,
    /// It is being handed from one executor to another.
    Moving,
    /// It lost its executor, and is being rebuilt or waits for room.
    Recovering,
    /// It exited with code 0, or was stopped.
    Exited,
    /// It trapped, ran out of memory or exited with an error, or no executor is large enough for it.
    Failed,
    /// Its past could not be replayed faithfully.
    Diverged,
}

/// The answer to `inspect`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    /// As in `ps`.
    #[serde(flatten)]
    pub program: ProgramView,
    /// The code that it is pinned to.
    pub module: ModuleHash,
    /// When it was started.
    pub started_at_ms: u64,
    /// Where it will go if its executor dies.
    pub standby: Option<String>,
    /// That one, and any others.
    #[serde(default)]
    pub standbys: Vec<String>,
    /// Those of them that have all of it, and keep up.
    #[serde(default)]
    pub ready_standbys: Vec<String>,
    /// Those that keep up, and so can take over. One that is not ready would read the rest from a holder or the store.
    #[serde(default)]
    pub usable_standbys: Vec<String>,
    /// What it took to bring the running incarnation to life.
    pub recovery: Option<Recovery>,
    /// Where its replay has long been computing, if that is what it waits for.
    pub slow_replay: Option<String>,
    /// Its last few incarnations, oldest first.
    pub past: Vec<PastIncarnation>,
    /// Its checkpoints, and the parts of the journal that follow them.
    pub history: History,
}

/// One of a program's turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnView {
    /// Its number, which no other turn of the program has.
    pub turn: TurnNumber,
    /// What began it.
    pub cause: turn::Cause,
    /// When, in milliseconds since 1970.
    pub at_ms: u64,
    /// Whether it has yet to be finished.
    pub under_way: bool,
    /// How long it took, once it is.
    pub ms: Option<u64>,
}

impl From<Turn> for TurnView {
    fn from(turn: Turn) -> Self {
        let Turn { number, cause, at_ms, took_ms, calls: _ } = turn;
        Self { turn: number, cause, at_ms, under_way: turn.is_under_way(), ms: took_ms }
    }
}

/// A connection or an effect that a program has open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamView {
    /// Which of the two it is.
    pub kind: StreamKind,
    /// The anchor that holds it, unless it waits for one or has lost it.
    pub anchor: Option<String>,
    /// The egress rule that it follows. A user's connection has none.
    pub to: Option<String>,
    /// An effect's `Idempotency-Key`, unless the program wrote its own.
    pub key: Option<String>,
    /// Whether it waits for the program's release.
    #[serde(default)]
    pub held: bool,
    /// The method and path of an effect that does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// How much has reached the program.
    pub received_bytes: u64,
    /// How much the program has written.
    pub sent_bytes: u64,
}

/// What a stream carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StreamKind {
    /// A user's connection.
    User,
    /// One HTTP request and its answer.
    Effect,
    /// Bytes to and from a `tcp://` or `tls://` rule.
    Raw,
}

/// An incarnation that is over. The metadata store holds these too, so changing one changes a format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastIncarnation {
    /// Which it was.
    pub epoch: Epoch,
    /// Where it ran.
    pub executor: String,
    /// When it ended.
    pub ended_at_ms: u64,
    /// Why.
    pub ending: Ending,
}

/// How the outcome of a program begins that has diverged because its log ends too early. A retry accepts that loss.
pub const LOST_RECORDS: &str = "the journal has lost records";

/// Whether `outcome` is such a one.
pub fn is_for_lost_records(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Diverged(why) if why.starts_with(LOST_RECORDS))
}

/// Why an incarnation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// Somebody asked for the move.
    Migrated,
    /// Its executor had to be emptied.
    Evacuated,
    /// Its executor had more than its share.
    Rebalanced,
    /// Its executor was short of memory or of CPU.
    Shed,
    /// It got new code, or new limits and rules.
    Upgraded,
    /// Its executor gave it up unasked.
    GivenUp,
    /// Its executor was evicted.
    Lost(Cause),
    /// The program exited or was stopped.
    Exited,
    /// The program trapped.
    Failed,
    /// Its replay diverged.
    Diverged,
    /// Its restore was late or made no progress, and another executor was ready first.
    Stalled,
    /// It had slept for long, and was left to the checkpoint store.
    PutAway,
    /// It was stopped for a rewind.
    Rewound,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Migrated => "migrated",
            Self::Evacuated => "moved off an executor that had to be emptied",
            Self::Rebalanced => "moved to even out the load",
            Self::Shed => "moved off an executor that was short of memory or CPU",
            Self::Stalled => "moved off an executor where its restore was late",
            Self::Upgraded => "upgraded",
            Self::PutAway => "put away in the store, after a long sleep",
            Self::Rewound => "stopped for a rewind",
            Self::GivenUp => "given up by its executor",
            Self::Lost(cause) => return write!(f, "lost its executor: {cause}"),
            Self::Exited => "exited",
            Self::Failed => "failed",
            Self::Diverged => "diverged",
        })
    }
}
