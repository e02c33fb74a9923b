//! The line in which programs wait for an executor that has room to restore them.
//!
//! Nothing here is saved. Anchors ask a new leader again, and executors name their files again.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Boot, Layer, ProgramId};

use super::{Activity, Executor, Fleet, Program};

/// A former owner, and two standbys.
const FILES_ON_MAX: usize = 3;
/// After so many turns in vain a program goes to the back, or a hundred that fit nowhere would take all turns.
/// One that is asked for still stays ahead of those that are not.
const TURNS_IN_PLACE: u32 = 3;

/// What decides when and where a program is restored next. It is forgotten once the program is live.
#[derive(Clone, Copy, Default)]
pub struct Waiting {
    /// This counts only while it needs an owner.
    pub is_in_line: bool,
    /// About when an anchor last said that peers wait for it, unless they have gone since.
    pub asked_for_at: Option<Duration>,
    /// The memory that it took, as far as this leader knows. A sleeper takes none.
    bytes: Option<u64>,
    was_asleep: bool,
    /// How often no executor would do when it had its turn, and when that last happened.
    passed_over: (u32, Duration),
    /// Executors that have found its files on their disks, as after a restart.
    files_on: [Option<Boot>; FILES_ON_MAX],
}

impl Waiting {
    pub fn handle_passed_over(&mut self, now: Duration) {
        self.passed_over = (self.passed_over.0.saturating_add(1), now);
    }

    pub fn was_asleep(&self) -> bool {
        self.was_asleep
    }
}

/// Fields are compared in order, and less goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Whether nobody has asked for it, when it was sent to the back, and whether it was asleep.
    pub urgency: (bool, Option<Duration>, bool),
    /// Restores that are under way together on one executor share their reading of a log.
    log: Option<Boot>,
}

impl Rank {
    pub fn was_sent_back(&self) -> bool {
        self.urgency.1.is_some()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PlaceInLine {
    pub rank: Rank,
    pub files_on: [Option<Boot>; FILES_ON_MAX],
}

impl Program {
    pub fn place_in_line(&self) -> Option<PlaceInLine> {
        let Waiting { is_in_line, asked_for_at, was_asleep, files_on, .. } = self.waiting;
        // A stop may cease to need an owner at any moment, so it is looked at in every tick.
        (is_in_line && self.needs_owner_at.is_some() && !self.record.stopping).then(|| {
            let log = self.record.history.latest.spans.last().map(|it| it.log);
            let (count, at) = self.waiting.passed_over;
            let sent_back_at = (count >= TURNS_IN_PLACE).then_some(at);
            PlaceInLine {
                rank: Rank { urgency: (asked_for_at.is_none(), sent_back_at, was_asleep), log },
                files_on,
            }
        })
    }

    /// Whether `host` could take it over as quickly as in any failover.
    pub fn is_at_hand_on(&self, host: Boot, now: Duration) -> bool {
        self.has_copy_on(host)
            || self.standbys().iter().any(|it| it.host == host && it.can_take_over(now))
    }

    pub fn files_on(&self) -> impl Iterator<Item = Boot> + use<> {
        self.waiting.files_on.into_iter().flatten()
    }

    pub fn has_files_on(&self, host: Boot) -> bool {
        self.waiting.files_on.contains(&Some(host))
    }

    /// The size of its stored checkpoint.
    pub fn stored_bytes(&self) -> u64 {
        let layers = &self.record.history.latest.checkpoint.layers;
        layers.iter().map(|layer| layer.bytes).fold(0, u64::saturating_add)
    }

    /// The memory that is reserved for it while it is being restored.
    pub fn reserved_bytes(&self) -> u64 {
        self.waiting.bytes.unwrap_or_else(|| self.stored_bytes())
    }

    /// Whether an owner is restoring it, and not as a long sleeper, whose wake has limits of its own.
    pub fn is_being_restored(&self) -> bool {
        self.activity == Activity::NotLive && !self.record.past.is_empty() && !self.is_waking()
    }
}

impl Fleet {
    /// The programs that wait for room, the most urgent first.
    pub fn line(&self) -> &BTreeSet<(Rank, ProgramId)> {
        &self.indexes.line
    }

    /// The first in line that nobody has asked for.
    pub fn first_unasked_in_line(&self) -> Option<&(Rank, ProgramId)> {
        let least = Rank { urgency: (true, None, false), log: None };
        self.line().range((least, ProgramId(0))..).next()
    }

    /// The other programs that need an owner.
    pub fn out_of_line(&self) -> impl Iterator<Item = &Program> {
        self.each(&self.indexes.out_of_line)
    }

    /// The memory that the program would take on another executor.
    pub fn bytes_to_restore(&self, program: &Program) -> u64 {
        // One that has yet to say which of its programs are awake has them all share.
        let mean = |it: &Executor| {
            let count = Some(it.awake()).filter(|it| *it > 0).unwrap_or(it.owned().len());
            it.vitals.memory_bytes.min(it.vitals.memory.used_bytes) / count.max(1) as u64
        };
        match (program.activity, self.owner_of(program)) {
            (Activity::Sleeping, _) => 0,
            (Activity::Running, Some(owner)) => mean(owner),
            _ => program.reserved_bytes(),
        }
    }

    /// Call it before a program loses its owner or gets a replica, while that owner's measurements tell of it.
    pub fn note_size(&mut self, id: ProgramId) {
        let live = self.programs.get(&id).filter(|it| it.is_live());
        let Some(bytes) = live.map(|it| self.bytes_to_restore(it)) else { return };
        self.change(id, |it| {
            (it.waiting.bytes, it.waiting.was_asleep) =
                (Some(bytes), it.activity == Activity::Sleeping);
        });
    }

    /// `host` has whole chains of the program that end there, and no duty to it. They save it the download of the
    /// checkpoint, and often most of the replay.
    pub fn handle_files(&mut self, host: Boot, id: ProgramId, ends: &[Moment]) {
        let is_of_use = |it: &&Program| {
            let latest = &it.record.history.latest;
            let top = latest.checkpoint.layers.last().map(Layer::moment);
            !it.is_settled()
                && !it.has_files_on(host)
                && ends.iter().any(|end| Some(*end) == top || latest.passes_through(*end))
        };
        let Some(program) = self.programs.get(&id).filter(is_of_use) else { return };
        let is_free = |it: &Option<Boot>| it.is_none_or(|it| !self.executors.contains_key(&it));
        if let Some(index) = program.waiting.files_on.iter().position(is_free) {
            self.change(id, |it| it.waiting.files_on[index] = Some(host));
        }
    }
}
