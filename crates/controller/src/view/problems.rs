//! What is wrong, in a form that alerts can tell apart.

use serde::{Deserialize, Serialize};

/// One of the sentences of `status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// What it is about.
    pub kind: ProblemKind,
    /// It follows from the kind.
    pub severity: Severity,
    /// What is wrong, and what to do.
    pub text: String,
}

/// What a problem means, if it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Ordinary work is under way. A busy cluster nearly always has some.
    Info,
    /// There are fewer copies than there should be, or some programs are in trouble of their own.
    Warning,
    /// Users wait, data is lost, or the cluster could not handle the next failure.
    Critical,
}

macro_rules! kinds {
    ($($(#[$doc:meta])* $kind:ident: $severity:ident,)*) => {
        /// What a problem is about.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum ProblemKind {
            $($(#[$doc])* $kind,)*
        }

        impl ProblemKind {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$kind,)*];

            /// That of each problem of this kind.
            pub fn severity(self) -> Severity {
                match self {
                    $(Self::$kind => Severity::$severity,)*
                }
            }
        }
    };
}

kinds! {
    /// No controller leads.
    NoLeader: Critical,
    /// The metadata store does not answer, or a record cannot be read or written.
    Metadata: Critical,
    /// Output or a failover waits for the journal.
    Journal: Critical,
    /// The checkpoint store cannot be used.
    Store: Critical,
    /// No good copy of something can be found.
    DataLoss: Critical,
    /// Programs wait for an executor with room, or the whole cluster is short of cores.
    Capacity: Critical,
    /// A program's restore is refused, or makes no progress.
    Restore: Critical,
    /// A program's past could not be replayed.
    Diverged: Critical,
    /// An executor, anchor or controller is down.
    NodeDown: Warning,
    /// An executor is overloaded, stuck, or short of CPU or disk.
    Executor: Warning,
    /// Some nodes cannot reach others.
    Network: Warning,
    /// A metadata node is down or catching up.
    MetadataCopies: Warning,
    /// The journal is short of copies.
    JournalCopies: Warning,
    /// The checkpoint store is short of copies, or is being repaired.
    StoreCopies: Warning,
    /// Old data is not being deleted.
    Cleanup: Warning,
    /// A program has failed, turns users away, or stores no checkpoint.
    Program: Warning,
    /// Records cannot be copied for `[history]`.
    History: Warning,
    /// Programs have lost their executor, and are being rebuilt.
    Recovering: Warning,
    /// Programs are starting or moving.
    Changing: Info,
    /// Standbys are being chosen or filled.
    Standby: Info,
    /// A node is joining, or has been silent for a moment.
    Membership: Info,
    /// Records are being moved to a new key.
    KeyRotation: Info,
}

impl ProblemKind {
    /// A problem for each of these sentences.
    pub fn of(self, texts: impl IntoIterator<Item = String>) -> Vec<Problem> {
        let problem = |text| Problem { kind: self, severity: self.severity(), text };
        texts.into_iter().map(problem).collect()
    }
}
