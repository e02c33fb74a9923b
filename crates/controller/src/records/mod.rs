//! What the controller keeps in the metadata store.
//!
//! ```text
//!   cluster/leader      Lease, rewritten by every commit. Its format level is the cluster's.
//!   cluster/keys        KeyRing, encrypted
//!   cluster/secrets     Secrets, encrypted
//!   cluster/next-id     the first ProgramId that was never used
//!   cluster/settings    Settings
//!   cluster/tokens      the Tokens, encrypted
//!   cluster/failover-N  FailoverRecord, which overrides the programs in it until each has been written again
//!   calls/PAGE          entries of the audit log, encrypted
//!   receipts/SLOT       Receipt, encrypted; written in the same commit as its command's first change
//!   boots/BOOT          BootRecord
//!   apps/NAME           Revisions, encrypted
//!   reserved/DIGEST     Reservation
//!   specs/ID            Specs, encrypted; written and deleted in the same commit as
//!   programs/ID         ProgramRecord, which is small because it changes with every checkpoint
//!   points/ID-N         a Page of that program's older points; written and deleted in the same commit as its record
//!   damage/SUBJECT      the Objects of a program or module that the checkpoint store lacks a good copy of
//!   changes/N           Changes, by which followers keep up
//! ```
//!
//! Apps and specs are encrypted because the store's own logs keep them after they are deleted.
//!
//! These types and all that they contain are a stored format: `tests/fixtures` has a sample of each.

mod app;
mod archive;
mod boot;
mod changes;
mod compression;
mod decoding;
mod failover;
mod family;
mod hold;
mod long_sleep;
mod named;
mod receipt;
mod reservation;
mod revisions;
mod rollout;
mod value;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::{BoundSecret, Incarnation, Outcome, UrlKey};
use driftwood_protocol::former_secrets::FormerSecrets;
use driftwood_protocol::naming::Tenure;
use driftwood_protocol::permit::Hold;
use driftwood_protocol::{Boot, Epoch, FormatRange, History, ModuleHash, ProgramId, Spec, Term};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::app::App;
pub use self::archive::{Archive, Page, Pages, inherited};
pub use self::boot::{BootRecord, Seal};
pub use self::changes::{CHANGES_DIRECTORY, CHANGES_KEPT, Changes};
pub use self::decoding::{Record, Stored, StoredProgram};
pub use self::failover::{FailoverRecord, FailoverRecords, encode_failover};
pub use self::family::{ChildName, ChildOf, Removal};
pub use self::long_sleep::{LongSleep, SleepClock};
pub use self::receipt::Receipt;
pub use self::reservation::{NameDigest, Reservation};
pub use self::revisions::{Revision, Revisions};
pub use self::rollout::{Baseline, Overrides, Rollout};
#[cfg(test)]
pub use self::value::at_level;
pub use self::value::{
    decode, decrypt, encode, encode_compactly, encrypt, encrypt_compactly, split_level, to_json,
};
use crate::view::PastIncarnation;

/// Every directory that holds records.
pub const DIRECTORIES: [&str; 11] = [
    "cluster", "boots", "apps", "reserved", "specs", "programs", "access", "damage", "calls",
    "receipts", "points",
];
pub const LEASE_KEY: &str = "cluster/leader";

/// Names a record. Commits take them in this order, so none refers to one that is not there yet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    DataKeys,
    /// Before whatever the calls on this page have changed.
    Calls(u32),
    Receipt(u32),
    Tokens,
    Secrets,
    NextId,
    Settings,
    Boot(Boot),
    /// Before its app and the program that has used it, so that it outlasts neither.
    Reservation(NameDigest),
    App(String),
    /// Before the program, which would have the cluster's secrets without it.
    Access(ProgramId),
    /// Before the programs, so that a controller which reads everything loads each of them once.
    Failover(u64),
    /// Likewise.
    Points(ProgramId, u64),
    Program(ProgramId),
    Damage(Subject),
}

impl Key {
    pub fn path(&self) -> String {
        match self {
            Self::DataKeys => "cluster/keys".into(),
            Self::Calls(page) => format!("calls/{page}"),
            Self::Receipt(slot) => format!("receipts/{slot}"),
            Self::Tokens => "cluster/tokens".into(),
            Self::Secrets => "cluster/secrets".into(),
            Self::NextId => "cluster/next-id".into(),
            Self::Settings => "cluster/settings".into(),
            Self::Boot(boot) => format!("boots/{boot}"),
            Self::App(name) => format!("apps/{name}"),
            Self::Reservation(name) => format!("reserved/{:032x}", name.0),
            Self::Failover(number) => format!("cluster/failover-{number}"),
            Self::Points(id, page) => format!("points/{id}-{page}"),
            Self::Program(id) => format!("programs/{id}"),
            Self::Access(id) => format!("access/{id}"),
            Self::Damage(Subject::Program(id)) => format!("damage/program-{id}"),
            Self::Damage(Subject::Module(hash)) => format!("damage/module-{}", hash.0),
        }
    }

    /// The record that `path` holds, or holds a part of.
    pub fn of_path(path: &str) -> Option<Self> {
        let id = |text: &str| text.parse().ok().map(ProgramId);
        let key = match path.split_once('/')? {
            ("cluster", "keys") => Self::DataKeys,
            ("calls", page) => Self::Calls(page.parse().ok()?),
            ("receipts", slot) => Self::Receipt(slot.parse().ok()?),
            ("cluster", "tokens") => Self::Tokens,
            ("cluster", "secrets") => Self::Secrets,
            ("cluster", "next-id") => Self::NextId,
            ("cluster", "settings") => Self::Settings,
            ("cluster", name) => Self::Failover(name.strip_prefix("failover-")?.parse().ok()?),
            ("boots", boot) => Self::Boot(Boot(u64::from_str_radix(boot, 16).ok()?)),
            ("apps", name) => Self::App(name.to_owned()),
            ("reserved", name) => {
                Self::Reservation(NameDigest(u128::from_str_radix(name, 16).ok()?))
            }
            ("programs" | "specs", program) => Self::Program(id(program)?),
            ("points", name) => {
                let (program, page) = name.split_once('-')?;
                Self::Points(id(program)?, page.parse().ok()?)
            }
            ("access", program) => Self::Access(id(program)?),
            ("damage", subject) => Self::Damage(match subject.split_once('-')? {
                ("program", program) => Subject::Program(id(program)?),
                (_, hash) => Subject::Module(ModuleHash(hash.to_owned())),
            }),
            _ => return None,
        };
        key.paths().any(|it| it == path).then_some(key)
    }

    /// The record's own path, and then that of its spec.
    pub fn paths(&self) -> impl Iterator<Item = String> + use<> {
        let spec = if let Self::Program(id) = self { Some(spec_path(*id)) } else { None };
        std::iter::once(self.path()).chain(spec)
    }
}

pub fn spec_path(id: ProgramId) -> String {
    format!("specs/{id}")
}

/// What a record adds to the lease's checksum. Only those that a leader's commits write count.
pub fn checksum(path: &str, value: &[u8]) -> u64 {
    let counts = match path.split_once('/') {
        Some(("cluster", _)) => Key::of_path(path).is_some(),
        Some((CHANGES_DIRECTORY, _)) => false,
        _ => true,
    };
    if counts { xxh3_64_with_seed(value, xxh3_64(path.as_bytes())) } else { 0 }
}

/// A put, or without a value a delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub path: String,
    pub value: Option<Bytes>,
}

/// How to reach a controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub name: String,
    pub control_address: String,
    pub api_url: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub term: Term,
    pub holder: Contact,
    /// Random, so that no two claims are alike even if their makers are.
    pub nonce: u64,
    /// Counts the holder's commits.
    pub serial: u64,
    /// The sum of every record's [`checksum`], once a leader has loaded them.
    pub checksum: Option<u64>,
    /// The number of the latest [`Changes`].
    #[serde(default)]
    pub changes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets {
    pub url_key: UrlKey,
    pub values: BTreeMap<String, BoundSecret>,
    /// For each secret that manifests name, set or not: their apps, the earliest to name it first.
    pub named_by: BTreeMap<String, Vec<String>>,
    /// The secrets that a token for only some apps has set, removed or named in a manifest. Each has the apps
    /// of the token that last set or removed it, which are none if that was for all.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub changed_by: BTreeMap<String, BTreeSet<String>>,
    /// Whether that has all that such tokens have named. 0.4.0 did not note it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub knows_who_named: bool,
    /// By app, the values that it may once have sent. Those under the empty name are every app's. From level 5 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former: BTreeMap<String, FormerSecrets>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Nodes that must stay empty, by name, and when an anchor among them closes what is left.
    pub drained: BTreeMap<String, u64>,
    /// Executors that new work is kept away from, by name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cordoned: BTreeSet<String>,
    /// Every controller that has been seen, and the format levels that it last said it reads.
    pub controllers: BTreeMap<String, FormatRange>,
    /// The cluster's own ports, as `host:port` or `*:port`.
    pub ports: BTreeSet<String>,
    /// One for each of those, in their order. From level 3 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub port_uses: Vec<PortUse>,
    /// The most memory that any executor has ever had for one program.
    pub largest_room_bytes: u64,
    /// The cluster's clock when this was written. A controller counts on from the last value that it has
    /// read, by its own monotonic clock. So time may be lost at a change of leader, but is never gained.
    #[serde(default)]
    pub clock_ms: u64,
    #[serde(default)]
    pub breaks: Breaks,
    /// From level 3 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sleep_clock: Option<SleepClock>,
    #[serde(default)]
    pub edition: driftwood_protocol::edition::Edition,
    /// By app.
    #[serde(default)]
    pub quotas: BTreeMap<String, crate::view::Quota>,
    /// The backups that are being copied, by their ids.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub backups: BTreeMap<String, Pinned>,
    /// The id of the backup that is being restored. Until that is over, nothing runs or is deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restoring: Option<String>,
    /// The same once that is over, until a command changes a program, an app or a secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored: Option<String>,
}

/// What a later leader must know to release one of the cluster's ports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortUse {
    /// Short digests of the names of the nodes that have announced it. Zero stands for any node.
    pub owners: BTreeSet<u16>,
    /// For how long none has.
    pub silent_mins: u64,
}

/// When leaders were paused or could save nothing. The cluster's clock runs on then, and users cannot get in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breaks {
    pub total_ms: u64,
    /// When the last one ended, by that clock.
    pub ended_at_ms: u64,
}

impl Breaks {
    /// For how long a leader has worked between these two times, at the least.
    pub fn worked_ms(self, since_ms: u64, until_ms: u64) -> u64 {
        let after_the_last = until_ms.saturating_sub(since_ms.max(self.ended_at_ms));
        after_the_last.max(until_ms.saturating_sub(since_ms).saturating_sub(self.total_ms))
    }
}

/// Where nothing may be deleted, because a backup has yet to copy from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pinned {
    Store,
    StoreAndJournal,
}

/// The part of a program that seldom changes. It reads as a [`Spec`], and as [`FormerSpecs`].
#[derive(Serialize)]
pub struct Specs<'a> {
    #[serde(flatten)]
    pub present: &'a Spec,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    pub former: &'a [Arc<Spec>],
}

/// Those that a program had for records of its archive which have yet to be copied.
#[derive(Default, Deserialize)]
struct FormerSpecs {
    #[serde(default)]
    former: Vec<Arc<Spec>>,
}

/// The part of a program that changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramRecord {
    pub epoch: Epoch,
    /// Its open span, if it has one, names the owner.
    pub history: History,
    /// The first is sent the most. Level 1 named one, whose boot has ended with its cluster's last stop.
    #[serde(default)]
    pub standbys: Vec<Boot>,
    /// It is to be stopped. Once it has exited or been stopped: its history is kept until its console is stored.
    pub stopping: bool,
    pub outcome: Option<Outcome>,
    /// From level 3 on: its last console has been read from the checkpoint store, which must not lose it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_console: bool,
    /// From level 5 on: it has failed, and has been given no other limits or rules since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed_under_limits: bool,
    pub past: Vec<PastIncarnation>,
    pub started_at_ms: u64,
    /// The caller's id for its `start` request, by which a repeat is recognised.
    pub request: Option<String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: crate::view::Labels,
    #[serde(default, skip_serializing_if = "Hold::is_default")]
    pub hold: Hold,
    /// It has come from a backup, and nobody has released it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_from_backup: bool,
    /// It was held in the original too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_held: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub child_of: Option<ChildOf>,
    /// Its parent has removed it, so it and its descendants are to be stopped and deleted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dismissed: bool,
    /// The children that its memory knows of because of a fork, whether or not it owns them now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remembered: Vec<(ChildName, ProgramId)>,
    /// The key of the effect by which its parent started it, if it is a child.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub started_by: Option<String>,
    /// That of its parent's last request to start it, if it was running already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_by: Option<String>,
    /// The children that it removed last, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removals: Vec<Removal>,
    /// The key of the last removal that has made room among those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forgotten_removal: Option<String>,
    /// Set while it is a long sleeper, whose history is one checkpoint and nothing else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub long_sleep: Option<LongSleep>,
    /// That of the [`Reservation`] which it has used, if its name had one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserved: Option<Tenure>,
    /// By the cluster's clock: when it ended well, or since when it is known to have had no peer or timer.
    /// It says nothing of the present incarnation, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unused_since_ms: Option<u64>,
    /// The epoch for which `migrate` woke it from a long sleep, and the date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migrated_asleep: Option<(Epoch, u64)>,
    /// What is kept of its past beyond its history, because of `[history]`.
    #[serde(default, skip_serializing_if = "Archive::is_default")]
    pub archive: Archive,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewound: Option<Box<LastRewind>>,
    /// It is the fork that keeps what a rewind has left behind, so a failure that it began with is no problem.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_left_behind: bool,
    /// The program whose rewind has made it. Level 4 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_by: Option<ProgramId>,
    /// Since that rewind, the store's copy of the checkpoints that it begins with has been read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_proved: bool,
    #[serde(default, skip_serializing_if = "Overrides::is_default")]
    pub overrides: Overrides,
    /// Only level 4 wrote it: the id of the [`Rollout`] that leaves it alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excused_from: Option<u64>,
}

/// What a repeat of a program's last rewind is answered with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRewind {
    /// The caller's id for it.
    pub request: String,
    /// The name of the fork that keeps these turns.
    pub fork: String,
    pub turns: Option<driftwood_protocol::rewind::Turns>,
    pub at_ms: u64,
    /// Only level 4 wrote it, for a program that was paused only until a rollback had replaced its code.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resumes: bool,
    /// How many calls it has left behind. The history lists them only until its first checkpoints.
    #[serde(default)]
    pub effects: u64,
    /// The same for the files that `cp` had written.
    #[serde(default)]
    pub files: u64,
    #[serde(default)]
    pub is_before_upgrade: bool,
    #[serde(default)]
    pub alarms_in_doubt: u64,
}

impl ProgramRecord {
    /// Whether it only keeps what a rewind has left behind. Once it has been released, retried, rewound or
    /// upgraded, it is an ordinary fork.
    pub fn is_left(&self) -> bool {
        self.is_left_behind && self.hold == Hold::Paused
    }

    /// The program whose discarded turns it keeps, which may have been removed.
    pub fn belongs_to(&self) -> Option<ProgramId> {
        let parent = self.history.parent().map(|it| it.forks.last().map_or(it.id, |last| last.id));
        self.left_by.or(parent).filter(|_| self.is_left())
    }

    /// Whether it has exited within the day of an upgrade, which may be to blame. It can still be rewound.
    pub fn has_exited_with_way_back(&self) -> bool {
        matches!(self.outcome, Some(Outcome::Exited(_)))
            && self.archive.hand_overs().next().is_some()
    }

    /// The value for its own key, which leaves out its [`Pages`].
    pub fn own_value(&self) -> Bytes {
        encode_compactly(&Self { archive: self.archive.without_pages(), ..self.clone() })
    }

    /// Every span that must be kept.
    pub fn spans(&self) -> impl Iterator<Item = &driftwood_protocol::Span> {
        self.history.spans().chain(self.archive.spans())
    }

    pub fn owner(&self) -> Option<Boot> {
        self.history.latest.open_span().map(|span| span.log)
    }

    /// The owner, if there is one, and then the standbys.
    pub fn holders(&self) -> impl Iterator<Item = Boot> {
        self.owner().into_iter().chain(self.standbys.iter().copied())
    }

    pub fn tenure(&self, program: ProgramId) -> Tenure {
        self.reserved.unwrap_or(Tenure(program.0))
    }

    pub fn incarnation(&self, program: ProgramId) -> Incarnation {
        Incarnation { program, epoch: self.epoch }
    }
}

/// A record without which no controller can lead cannot be decoded.
#[derive(Debug, thiserror::Error)]
#[error("cannot read `{path}` in the metadata store: {problem}")]
pub struct Unreadable {
    pub(crate) path: String,
    pub(crate) problem: String,
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::audit::Object;
    use driftwood_protocol::control::{Access, Binding, Secret};
    use driftwood_protocol::fixtures::check_json;
    use driftwood_protocol::{FormatLevel, KeyRing, Spec};
    use proptest::prelude::*;

    use super::*;
    use crate::Vault;

    #[test]
    fn records_are_as_in_their_fixtures() {
        check_json::<Lease>("lease");
        check_json::<Changes>("changes");
        check_json::<KeyRing>("keys");
        check_json::<Secrets>("secrets");
        check_json::<Vec<crate::view::Token>>("tokens");
        check_json::<Vec<crate::view::AuditEntry>>("calls");
        check_json::<Receipt>("receipt");
        check_json::<Settings>("settings");
        check_json::<BootRecord>("boot");
        check_json::<App>("app");
        check_json::<Revisions>("revisions");
        check_json::<Reservation>("reservation");
        check_json::<Spec>("spec");
        check_json::<ProgramRecord>("program");
        check_json::<Access>("access");
        check_json::<Vec<Object>>("damage");
    }

    #[test]
    fn encrypted_secrets_open_with_their_own_key_only() {
        let values = [(
            "KEY".to_owned(),
            BoundSecret { value: Secret("hunter2".into()), binding: Binding::default() },
        )]
        .into();
        let secrets = Secrets { values, ..Secrets::default() };
        let vault = Vault::new(b"one");
        let stored = at_level(FormatLevel::V1, encrypt(&secrets, &vault, [7; 12]));

        assert!(!stored.windows(7).any(|window| window == b"hunter2"));
        assert_eq!(decrypt::<Secrets>(&stored, &vault).as_ref(), Ok(&secrets));
        assert!(decrypt::<Secrets>(&stored, &Vault::new(b"two")).is_err());
    }

    proptest! {
        #[test]
        fn changed_or_shortened_secrets_are_refused(at in 0..60usize, flip in 1..=u8::MAX) {
            let vault = Vault::new(b"one");
            let stored = at_level(FormatLevel::V1, encrypt(&Secrets::default(), &vault, [7; 12]));
            let mut stored = stored.to_vec();
            let at = at % stored.len();
            prop_assert!(decrypt::<Secrets>(&stored[..at], &vault).is_err());
            stored[at] ^= flip;
            // The level is outside the ciphertext, and secrets read the same at each.
            prop_assume!(at != 1 || split_level(&stored).is_err());
            prop_assert!(decrypt::<Secrets>(&stored, &vault).is_err());
        }
    }
}
