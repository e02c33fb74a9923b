//! All that peers have seen of all programs, and whether one faultless run could explain it.
//!
//! Whatever such a run could not explain needs a [`Cause`]: something that was done to that very
//! program, or to the anchor's process that carried that very stream, while the stream was open.

mod alarms;
mod anchors;
mod cause;
mod changes;
mod effects;
mod impairments;
mod programs;
mod refusals;
mod resumed_answers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::ProgramId;

use self::anchors::Anchors;
pub use self::cause::Cause;
use self::effects::Effects;
pub use self::effects::{Attempt, EffectId, Outcome};
use self::impairments::Impairments;
pub use self::impairments::{Impairment, Needs};
use self::programs::ProgramHistory;
pub use self::refusals::{Refusals, says_undone};
use crate::guest::Record;
use crate::traces::Keeping;
use crate::world::{Host, tally, violate};

/// Stated here again, so that the nodes cannot move the limit that they are held to.
pub const STALL_MAX: Duration = Duration::from_secs(30);

/// Which executors have a cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caches {
    None,
    Most,
    AllButTheFirst,
    All,
}

pub struct History {
    pub impairments: Impairments,
    /// Whether random faults are being injected. Servers then drop more requests too.
    pub has_random_faults: bool,
    /// Whether any program's memory may be its only good copy, which a trap would destroy.
    pub has_early_corruption: bool,
    /// Whether any executor has been started with `--cache-gib 0`.
    pub has_executor_without_cache: bool,
    /// Set before any executor starts.
    pub caches: Caches,
    /// Likewise. Otherwise some cannot be fed.
    pub all_listen: bool,
    /// Whether a base takes seconds to reach a new standby, as a large one does on a busy executor.
    pub has_slow_bases: bool,
    /// Whether users make programs fail far more often than usual.
    pub traps_often: bool,
    /// Until when executors have room for only a turn or two each. Set before any starts.
    pub overloaded_until: Duration,
    /// Each executor's memory, of which every worker takes the same part. While this is zero, none is measured.
    pub capacity_bytes: u64,
    /// Whether leaders read only one list in each tick. Set before any starts.
    pub reads_lists_slowly: bool,
    /// Whether most users can resume.
    pub has_resuming_users: bool,
    /// Whether the model's streams can be taken up again, and those that it has begun.
    pub has_resuming_model: bool,
    pub resumable_answers: Vec<resumed_answers::ResumableAnswer>,
    pub keeping: Keeping,
    programs: BTreeMap<ProgramId, ProgramHistory>,
    /// Each program's records, by its identity and their serial.
    records: BTreeMap<(u64, u64), Record>,
    entropy: BTreeSet<u64>,
    effects: Effects,
    alarms: alarms::Alarms,
    anchors: Anchors,
}

impl History {
    pub fn new(hosts: Vec<Host>) -> Self {
        Self {
            impairments: Impairments::new(hosts),
            has_random_faults: false,
            overloaded_until: Duration::ZERO,
            capacity_bytes: 0,
            has_early_corruption: false,
            has_executor_without_cache: false,
            caches: Caches::Most,
            all_listen: false,
            has_slow_bases: false,
            traps_often: false,
            reads_lists_slowly: false,
            has_resuming_users: false,
            has_resuming_model: false,
            resumable_answers: Vec::new(),
            keeping: Keeping::Nothing,
            programs: BTreeMap::new(),
            records: BTreeMap::new(),
            entropy: BTreeSet::new(),
            effects: Effects::default(),
            alarms: BTreeMap::new(),
            anchors: Anchors::default(),
        }
    }

    /// A user has received `record` from `program`.
    pub fn handle_user_record(&mut self, program: ProgramId, record: Record) {
        let subject = self.subject(program);
        if *subject.identity.get_or_insert(record.identity) != record.identity {
            violate(format!("fork: program {program} has started over"));
        }
        if record.clean_ends > subject.clean_ends {
            violate(format!("false end: program {program} took a broken connection for closed"));
        }
        if self.records.contains_key(&(record.identity, record.serial)) {
            violate(format!("fork or duplicate: {record:?} has the serial of another"));
        }
        self.check_changes(program, record);
        self.add(record);
    }

    /// What some peer has seen under that serial.
    pub fn record(&self, identity: u64, serial: u64) -> Option<Record> {
        self.records.get(&(identity, serial)).copied()
    }

    pub fn records_of(&self, identity: u64) -> Vec<Record> {
        self.records.range((identity, 0)..=(identity, u64::MAX)).map(|it| *it.1).collect()
    }

    fn add(&mut self, record: Record) {
        let Record { identity, serial, .. } = record;
        let before = self.records.range((identity, 0)..=(identity, serial)).next_back();
        let after = self.records.range((identity, serial)..=(identity, u64::MAX)).next();
        let pairs = [before.map(|(_, it)| (*it, record)), after.map(|(_, it)| (record, *it))];
        for (earlier, later) in pairs.into_iter().flatten() {
            let distance = later.serial - earlier.serial;
            if distance == 0 || distance == 1 && later.previous != earlier.hash {
                violate(format!("fork: {later:x?} does not follow {earlier:x?}"));
            } else if later.monotonic_ns < earlier.monotonic_ns {
                violate(format!("time went back: from {earlier:?} to {later:?}"));
            }
        }
        if !self.entropy.insert(record.entropy) {
            violate(format!("entropy was drawn twice: {record:x?}"));
        }
        tally("records");
        self.records.insert((identity, serial), record);
    }
}

/// The length of an HTTP message's head, if it is all there.
pub fn head_length(message: &[u8]) -> Option<usize> {
    message.windows(4).position(|window| window == b"\r\n\r\n").map(|at| at + 4)
}
