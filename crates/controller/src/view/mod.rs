//! The JSON that the API takes and gives. Times are milliseconds since 1970.

mod capacity;
mod events;
mod keys;
mod labels;
mod nodes;
mod problems;
mod programs;
mod refusal;
mod requests;
mod rollouts;
mod teams;
mod turns;

use std::collections::BTreeMap;
use std::fmt;

use driftwood_protocol::control::Binding;
use driftwood_protocol::{FormatLevel, ModuleHash, Term};
use serde::{Deserialize, Serialize};

pub use self::capacity::Capacity;
pub use self::events::{Event, Failover, Recovered};
pub use self::keys::{KeyState, KeyView, KeysView};
pub use self::labels::{Labels, check_labels, parse_selectors};
pub use self::nodes::{Cause, NodeRole, NodeState, NodeView, StoreNodeState, StoreNodeView};
pub use self::problems::{Problem, ProblemKind, Severity};
pub use self::programs::{
    Ending, Forked, Inspection, LOST_RECORDS, PastIncarnation, ProgramState, ProgramView, Rewound,
    StreamKind, StreamView, TurnView, is_for_lost_records,
};
pub use self::refusal::{Refusal, RefusalKind};
pub use self::requests::{
    Drain, Fork, Migrate, PAGE_MAX, ProgramQuery, Release, Retry, Rewind, Start, Upgrade,
};
pub use self::rollouts::{
    Failures, Hitch, Promote, RevisionCount, Rollback, RolloutKind, RolloutView, Share, Stop,
    Straggler, UpgradeApp,
};
pub use self::teams::{
    AuditEntry, Grant, IssuedToken, Quota, QuotaChange, Token, TokenRequest, TokenRole,
};
pub use self::turns::{
    Bodies, CallView, MessageView, MissingTurns, Replaying, Said, Text, TracedTurn, TurnList,
    TurnQuery,
};

/// Prints a plain enum as it is spelt in JSON.
macro_rules! display_as_json {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}

display_as_json!(
    KeyState,
    ProgramState,
    NodeRole,
    NodeState,
    ProblemKind,
    Severity,
    StreamKind,
    TokenRole
);

/// How the problem of sleepers that no cache has begins.
pub(crate) const ONLY_IN_STORE: &str = "the checkpoint store has the only copy of";

/// The answer to `status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusView {
    /// The controller that leads. If none does, nothing is known but the problems.
    pub leader: Option<String>,
    /// Its term.
    pub term: Term,
    /// The format level, and whether it can be raised.
    pub format: Option<FormatView>,
    /// How many executors serve.
    pub executors_up: usize,
    /// How many anchors serve.
    pub anchors_up: usize,
    /// How many turns wait for their executors to have room. Those that a quota holds back are left out.
    #[serde(default)]
    pub waiting_turns: u64,
    /// How long the oldest of them has waited.
    #[serde(default)]
    pub longest_wait_ms: u64,
    /// How many programs are in each state.
    pub programs: BTreeMap<ProgramState, usize>,
    /// How many programs and logs have data that the stores keep failing to delete, up to 64.
    #[serde(default)]
    pub failing_deletions: usize,
    /// All that is wrong, in sentences.
    pub problems: Vec<String>,
    /// The same, each with its kind and severity.
    #[serde(default)]
    pub problem_details: Vec<Problem>,
    /// The journal, metadata and store nodes. The first and the last can be found only while the metadata store answers.
    #[serde(default)]
    pub store_nodes: Vec<StoreNodeView>,
}

impl StatusView {
    /// Puts these problems before those that it has.
    #[must_use]
    pub fn caused_by(mut self, problems: Vec<Problem>) -> Self {
        self.problems.splice(..0, problems.iter().map(|it| it.text.clone()));
        self.problem_details.splice(..0, problems);
        self
    }

    /// With only the kind of each problem, for a caller who must not learn of others' programs.
    #[must_use]
    pub fn without_names(mut self) -> Self {
        let vague = |it: Problem| Problem {
            text: format!("there is a problem of kind `{}`", it.kind),
            ..it
        };
        let problems = self.problem_details.drain(..).map(vague).collect();
        Self { problems: Vec::new(), store_nodes: Vec::new(), ..self }.caused_by(problems)
    }

    /// Whether nothing is wrong, except for programs that have failed or diverged. Each of those
    /// two states is one problem, which no amount of waiting solves. So is the lack of a cache.
    pub fn is_settled(&self) -> bool {
        let lasting = [ProgramState::Failed, ProgramState::Diverged];
        self.problems.iter().filter(|it| !it.starts_with(ONLY_IN_STORE)).count()
            == lasting.iter().filter(|it| self.programs.contains_key(it)).count()
    }
}

/// The cluster's format level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatView {
    /// The level at which it writes.
    pub level: FormatLevel,
    /// The same, since all its nodes are of one level.
    pub newest: FormatLevel,
    /// Empty, for the same reason.
    pub held_back_by: Vec<String>,
}

impl FormatView {
    /// That of any cluster which this build leads.
    pub const CURRENT: Self = Self {
        level: FormatLevel::CURRENT,
        newest: FormatLevel::CURRENT,
        held_back_by: Vec::new(),
    };
}

/// A deployed app.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppView {
    /// Its name.
    pub name: String,
    /// The code of its current revision.
    pub module: ModuleHash,
    /// The number of its current revision.
    #[serde(default)]
    pub revision: u64,
    /// How many of its programs are in each state.
    pub programs: BTreeMap<ProgramState, usize>,
    /// How many have each revision, newest first.
    #[serde(default)]
    pub revisions: Vec<RevisionCount>,
    /// The revision that they have last been told to run, if any.
    #[serde(default)]
    pub rollout: Option<RolloutView>,
    /// What they take together.
    pub usage: Usage,
}

/// One line of `history`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionView {
    /// Its number. Each deploy that changes anything takes the next.
    pub revision: u64,
    /// Its code.
    pub module: ModuleHash,
    /// When it was deployed, unless that was under 0.3.0.
    pub deployed_at_ms: Option<u64>,
    /// The parts of the manifest in which it differs from the line before.
    pub changes: Vec<String>,
    /// Whether new programs and upgrades get it.
    pub current: bool,
    /// Whether a rollback that names no revision goes to it.
    #[serde(default)]
    pub way_back: bool,
}

/// What a program takes, or several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Thousandths of a core, over the last two seconds.
    pub cpu_millicores: u64,
    /// Linear memory, while it is awake. Some of that may be paged out.
    pub memory_bytes: u64,
    /// Its checkpoints in the store, without their copies.
    pub storage_bytes: u64,
}

/// A secret, without its value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretView {
    /// Its name.
    pub name: String,
    /// The program whose own it is, if it is not the cluster's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub program: Option<String>,
    /// Who may use it. An empty half waits for the first deploy that names the secret.
    #[serde(flatten)]
    pub binding: Binding,
}
