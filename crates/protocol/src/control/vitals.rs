//! What an executor regularly says of its own health.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::heartbeat::LogProgress;
use crate::pressure::Pressure;
use crate::{Boot, KeyProgress, Position, ProgramId, Watermarks};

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
    /// A few of the sleepers that wait for memory, with their sizes, if that has been short for a while.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crowded_out: Vec<(ProgramId, u64)>,
    /// A few of the programs that have computed for a minute while a user waits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hung: Vec<ProgramId>,
    /// The linear memory of its programs that are awake.
    pub memory_bytes: u64,
    /// All that it and its workers take, and may.
    pub memory: Memory,
    /// What is about to change that.
    #[serde(default)]
    pub memory_claims: MemoryClaims,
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

/// What an executor's measurement of its memory does not show yet. Guests count with their whole memories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryClaims {
    /// Reserved for sleepers that are being woken.
    pub waking_bytes: u64,
    /// Of idle programs that are falling asleep to make room.
    pub leaving_bytes: u64,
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
    /// The steps take turns unless there is memory to [spare](Self::can_spare).
    pub fn room_bytes(self) -> u64 {
        self.capacity_bytes / 4
    }
}
