//! Which records have changed, and the commits in which they are saved.
//!
//! One commit is in flight at a time. Checkpoints' pointers travel only in small commits, behind
//! all that is urgent, so each step of a failover waits for at most one of those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_metadata::{MAX_COMMIT_BYTES, Op};
use driftwood_protocol::control::Access;
use driftwood_protocol::timeouts::LEASE_RENEW_EVERY;
use driftwood_protocol::{Boot, KeyRing, ProgramId};

use super::names::Names;
use crate::records::{BootRecord, Key, Write};
use crate::view::{Problem, ProblemKind};

/// Leaves room for the lease.
const COMMIT_BYTES_MAX: usize = MAX_COMMIT_BYTES - (16 << 10);
/// A routine commit takes no further record once it has so many bytes.
const ROUTINE_BYTES: usize = 20 << 10;
/// A commit costs the metadata nodes about the same whether it has one record or twenty.
const ROUTINE_EVERY: Duration = Duration::from_millis(500);
/// Outdated records are queued only up to this length, so that checkpoints do not wait behind them.
const OUTDATED_QUEUE_MAX: usize = 2_048;
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);
/// No command waits for a commit that has taken longer, however slow the one before was.
const SLOW_COMMIT_MAX: Duration = Duration::from_secs(9);

pub struct Unsaved {
    urgent: BTreeSet<Key>,
    routine: BTreeSet<Key>,
    /// The order of `routine`. It may also hold keys that were saved urgently since.
    routine_order: VecDeque<Key>,
    /// Routine keys wait their turn, so that they come in batches.
    routine_is_due: bool,
    routine_turn_at: Duration,
    /// Those that cause no commit, and go with the next that is not urgent, such as a renewal of the lease.
    incidental: BTreeSet<Key>,
    /// Records that no commit has room for. Each is tried again when it next changes.
    oversized: BTreeSet<Key>,
    outdated: Outdated,
    /// The keys that have become urgent, while a command is being watched.
    pub watched: Option<BTreeSet<Key>>,
    lease_is_due: bool,
    in_flight: Option<BTreeMap<Key, Copy>>,
    last_begun_at: Duration,
    committed_at: Duration,
    /// How long the slowest of the last few commits took.
    slowest_commit: Duration,
    /// How many commits have begun, and how many a command is waiting for.
    begun: u64,
    awaited: u64,
}

/// Records that are to be written again though they have not changed. Each is readable as it is, so a leader that
/// dies half-way leaves the rest to the next.
#[derive(Default)]
pub struct Outdated {
    all: BTreeSet<Key>,
    /// Those of them that are encrypted with the key file that is being replaced.
    under_old_key: BTreeSet<Key>,
}

impl Outdated {
    pub fn note(&mut self, key: Key, is_under_old_key: bool, is_bulky: bool) {
        self.remove(&key);
        self.under_old_key.extend(is_under_old_key.then(|| key.clone()));
        self.all.extend((is_under_old_key || is_bulky).then_some(key));
    }

    fn remove(&mut self, key: &Key) {
        self.all.remove(key);
        self.under_old_key.remove(key);
    }
}

/// What was written, for the records whose saved form matters.
pub enum Copy {
    Keys(KeyRing),
    /// A page of the audit log, and the last serial at that time.
    Calls(u32, u64),
    Boot(Boot, Option<BootRecord>),
    /// The record is the program's `saving`, and there is none if it is being deleted.
    Program(ProgramId),
    /// The same, where it is written as a part of the failover's record with this number.
    Victim(ProgramId, u64),
    Access(ProgramId, Option<Access>),
    Unneeded,
}

impl Unsaved {
    pub fn new(outdated: Outdated, now: Duration) -> Self {
        Self {
            urgent: BTreeSet::new(),
            routine: BTreeSet::new(),
            routine_order: VecDeque::new(),
            routine_is_due: false,
            incidental: BTreeSet::new(),
            routine_turn_at: now,
            oversized: BTreeSet::new(),
            outdated,
            watched: None,
            lease_is_due: false,
            in_flight: None,
            last_begun_at: now,
            committed_at: now,
            slowest_commit: Duration::ZERO,
            begun: 0,
            awaited: 0,
        }
    }

    pub fn urgently(&mut self, key: Key) {
        self.watched.iter_mut().for_each(|it| _ = it.insert(key.clone()));
        self.routine.remove(&key);
        self.urgent.insert(key);
    }

    pub fn routinely(&mut self, key: Key) {
        if !self.urgent.contains(&key) && self.routine.insert(key.clone()) {
            self.routine_order.push_back(key);
        }
    }

    pub fn incidentally(&mut self, key: Key) {
        self.incidental.insert(key);
    }

    /// Makes a routine change of an urgent one.
    pub fn postpone(&mut self, key: Key) {
        self.urgent.remove(&key);
        self.routinely(key);
    }

    pub fn tick(&mut self, now: Duration, renew_every: Duration) {
        if now >= self.routine_turn_at {
            let room = OUTDATED_QUEUE_MAX.saturating_sub(self.routine.len());
            Vec::from_iter(self.outdated.all.iter().take(room).cloned())
                .into_iter()
                .for_each(|key| self.routinely(key));
        }
        if now >= self.routine_turn_at && !self.routine_order.is_empty() {
            (self.routine_is_due, self.routine_turn_at) = (true, now + ROUTINE_EVERY);
        }
        self.lease_is_due = now >= self.last_begun_at + renew_every;
    }

    pub fn outdate(&mut self, key: Key) {
        self.outdated.all.insert(key);
    }

    pub fn is_outdated(&self, key: &Key) -> bool {
        self.outdated.all.contains(key)
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.urgent.contains(key)
            || self.routine.contains(key)
            || self.oversized.contains(key)
            || self.in_flight.as_ref().is_some_and(|it| it.contains_key(key))
    }

    /// Asks for a commit that has not begun yet, and returns its number. If that one succeeds, no
    /// other controller had taken over by now.
    pub fn confirm_leadership(&mut self) -> u64 {
        self.awaited = self.next_commit();
        self.awaited
    }

    /// The same number, without asking for that commit.
    pub fn next_commit(&self) -> u64 {
        self.begun + 1
    }

    pub fn has_committed(&self, number: u64) -> bool {
        self.begun - u64::from(self.in_flight.is_some()) >= number
    }

    fn pop_routine(&mut self) -> Option<Key> {
        let key = std::iter::from_fn(|| self.routine_order.pop_front())
            .find(|key| self.routine.remove(key));
        self.routine_is_due = !self.routine_order.is_empty();
        key
    }
}

/// A commit that is being put together.
pub struct Batch {
    is_urgent: bool,
    bytes: usize,
    writes: Vec<Write>,
    copies: BTreeMap<Key, Copy>,
}

impl Batch {
    /// The size of the largest value that it could yet take under `path`.
    pub fn room_for(&self, path: &str) -> usize {
        COMMIT_BYTES_MAX
            .saturating_sub(self.bytes + size(&Write { path: path.into(), value: None }))
    }
}

/// Each path is also in the list of changes, in quotes and with a comma.
fn size(write: &Write) -> usize {
    Op::guarded_size(&write.path, write.value.as_ref().map_or(0, |it| it.len()))
        + write.path.len()
        + 3
}

/// One commit after another.
impl Unsaved {
    /// An empty batch, if a commit is due.
    pub fn poll_batch(&self) -> Option<Batch> {
        let is_urgent = !self.urgent.is_empty();
        let is_due =
            is_urgent || self.lease_is_due || self.begun < self.awaited || self.routine_is_due;
        let batch = Batch { is_urgent, bytes: 0, writes: Vec::new(), copies: BTreeMap::new() };
        (is_due && self.in_flight.is_none()).then_some(batch)
    }

    pub fn next_key(&mut self, batch: &Batch) -> Option<Key> {
        // A steady flow of urgent records must not keep the others waiting for ever.
        let takes_routine =
            batch.bytes < ROUTINE_BYTES && (self.routine_is_due || !batch.is_urgent);
        let key = self.urgent.pop_first().or_else(|| {
            takes_routine.then(|| self.pop_routine().or_else(|| self.incidental.pop_first()))?
        })?;
        self.incidental.remove(&key);
        Some(key)
    }

    /// Returns false, and leaves the record out, if it does not fit. The store would refuse the whole
    /// commit, and so depose one leader after another.
    pub fn add(&mut self, batch: &mut Batch, key: Key, writes: Vec<Write>, copy: Copy) -> bool {
        let bytes = writes.iter().map(size).sum::<usize>();
        self.oversized.remove(&key);
        let fits = batch.bytes + bytes <= COMMIT_BYTES_MAX;
        if fits {
            batch.bytes += bytes;
            batch.writes.extend(writes);
            batch.copies.insert(key, copy);
        } else if bytes > COMMIT_BYTES_MAX {
            tracing::error!(
                path = key.path(),
                bytes,
                "a record is too large to save; this is a bug"
            );
            self.oversized.insert(key);
        } else {
            self.urgently(key);
        }
        fits
    }

    /// In the order in which they will be taken.
    pub fn urgent_keys(&self) -> impl Iterator<Item = &Key> + Clone {
        self.urgent.iter()
    }

    /// Has one write stand for these urgent keys. The batch must have [room](Batch::room_for) for it.
    pub fn add_shared(
        &mut self,
        batch: &mut Batch,
        write: Write,
        copies: impl Iterator<Item = (Key, Copy)>,
    ) {
        batch.bytes += size(&write);
        batch.writes.push(write);
        batch.copies.extend(copies.inspect(|(key, _)| _ = self.urgent.remove(key)));
    }

    /// The writes of this record have been added with those of another.
    pub fn add_along(&mut self, batch: &mut Batch, key: Key, copy: Copy) {
        self.urgent.remove(&key);
        self.routine.remove(&key);
        batch.copies.insert(key, copy);
    }

    pub fn begin(&mut self, batch: Batch, now: Duration) -> Vec<Write> {
        self.in_flight = Some(batch.copies);
        (self.last_begun_at, self.lease_is_due) = (now, false);
        self.begun += 1;
        batch.writes
    }

    pub fn handle_committed(&mut self, now: Duration) -> Vec<Copy> {
        let copies = self.in_flight.take().expect("a commit ended that had not begun");
        self.committed_at = self.last_begun_at;
        self.slowest_commit = now.saturating_sub(self.last_begun_at).max(self.slowest_commit / 2);
        copies.keys().for_each(|key| self.outdated.remove(key));
        copies.into_values().collect()
    }

    /// When the last commit that succeeded began.
    pub fn committed_at(&self) -> Duration {
        self.committed_at
    }

    /// For how long the metadata store has failed to answer, if that is long enough to be an outage.
    pub fn outage(&self, now: Duration) -> Option<Duration> {
        self.in_flight_for(now).filter(|waited| *waited > UNAVAILABLE_AFTER)
    }

    /// Whether a wait is too long for a store that is only slow, by its last commits.
    pub fn is_unusual(&self, wait: Duration) -> bool {
        wait > (self.slowest_commit * 3).min(SLOW_COMMIT_MAX)
    }

    /// Whether followers had better look at the lease for themselves.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.in_flight_for(now) > Some(LEASE_RENEW_EVERY)
    }

    fn in_flight_for(&self, now: Duration) -> Option<Duration> {
        self.in_flight.as_ref().map(|_| now.saturating_sub(self.last_begun_at))
    }

    pub fn problems(&self) -> Vec<Problem> {
        let old_key = (!self.outdated.under_old_key.is_empty()).then(|| {
            format!(
                "{} records are still being moved to the new --secrets-key-file: keep the old one",
                self.outdated.under_old_key.len()
            )
        });
        let paths = Vec::from_iter(self.oversized.iter().map(Key::path));
        let oversized = Names::from_iter(&paths).list().map(|paths| {
            format!(
                "the metadata store has no room in one commit for {paths}, which stays as it was last \
                 saved: this is a bug, so please report it"
            )
        });
        [ProblemKind::KeyRotation.of(old_key), ProblemKind::Metadata.of(oversized)].concat()
    }
}
