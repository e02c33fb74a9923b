//! Every figure that is read at a scrape. Its comment is its help in `/metrics`, and its line in
//! `docs/reference/metrics.md`, which `make reference` writes.

/// A counter if its name ends in `_total`, and otherwise a gauge.
#[derive(Clone, Copy, Debug)]
pub struct Metric<const LABELS: usize = 0> {
    pub name: &'static str,
    pub labels: [&'static str; LABELS],
    pub help: &'static str,
}

macro_rules! metrics {
    ($list:ident: $($(#[doc = $help:literal])+ $id:ident = $name:literal $(by $($label:literal),+)?;)+) => {
        $(pub const $id: Metric<{ <[&str]>::len(&[$($($label),+)?]) }> =
            Metric { name: $name, labels: [$($($label),+)?], help: concat!($($help),+).trim_ascii() };)+

        #[cfg(test)]
        pub const $list: &[(&str, &[&str], &str)] = &[$(($id.name, &$id.labels, $id.help)),+];
    };
}

metrics! { OF_EVERY_NODE:
    /// 1 while `/healthz` answers 200.
    HEALTHY = "driftwood_healthy";
    /// Always 1.
    BUILD_INFO = "driftwood_build_info" by "version";
    /// CPU time, user and kernel.
    CPU = "process_cpu_seconds_total";
    /// Resident memory.
    RESIDENT_MEMORY = "process_resident_memory_bytes";
}

metrics! { OF_EXECUTORS:
    /// Its demand for cores over their supply. Past 1, new turns wait.
    EXECUTOR_LOAD = "driftwood_load";
    /// Frames of data delivered to programs. Tokens that arrive together are one frame.
    EVENTS = "driftwood_executor_events_total";
    /// Time spent running programs.
    BUSY = "driftwood_executor_busy_seconds_total";
    /// Journal entries made durable.
    JOURNAL_ENTRIES = "driftwood_executor_journal_entries_total";
    /// Bytes appended to the journal.
    JOURNAL_BYTES = "driftwood_executor_journal_bytes_total";
    /// Time that entries took to become durable. Divide by entries for the journal's mean delay.
    COMMIT = "driftwood_executor_commit_seconds_total";
    /// Bytes written to the checkpoint store.
    CHECKPOINT_BYTES = "driftwood_executor_checkpoint_bytes_total";
    /// Calls to that store to save or restore programs.
    STORE_REQUESTS = "driftwood_executor_store_requests_total";
    /// Programs' state sent to standbys.
    FED_BYTES = "driftwood_executor_fed_bytes_total";
    /// Programs' state written to its own disk.
    HELD_BYTES = "driftwood_executor_held_bytes_total";
    /// State and records sent to standbys in other zones.
    CROSS_ZONE_BYTES = "driftwood_executor_cross_zone_bytes_total";
    /// Linear memory of the programs that are awake.
    LINEAR_MEMORY = "driftwood_executor_memory_bytes";
    /// Private memory of the executor and its workers.
    MEMORY_USED = "driftwood_executor_memory_used_bytes";
    /// The memory that they may use.
    MEMORY_CAPACITY = "driftwood_executor_memory_capacity_bytes";
    /// Time since an entry last became durable. An idle executor appends twice a second.
    STALLED = "driftwood_executor_stalled_seconds";
    /// Anchors that it has no link to.
    UNREACHABLE_ANCHORS = "driftwood_executor_unreachable_anchors";
    /// 1 while it waits for the checkpoint store.
    STORE_DOWN = "driftwood_executor_store_down";
    /// 1 while it cannot reach the metadata store.
    METADATA_DOWN = "driftwood_executor_metadata_down";
    /// How long a program that has work waits for a core, on average over about a second.
    CORE_WAIT = "driftwood_executor_core_wait_seconds";
    /// Turns that wait for room, without those that a quota holds back.
    WAITING_TURNS = "driftwood_executor_waiting_turns";
    /// How long the oldest of those turns has waited.
    LONGEST_TURN_WAIT = "driftwood_executor_longest_turn_wait_seconds";
    /// 1 while it refuses new programs, for lack of cores or memory, or because the journal is slow.
    OVERLOADED = "driftwood_executor_overloaded";
}

metrics! { OF_ANCHORS:
    /// Users' connections, raw connections and effects.
    CONNECTIONS = "driftwood_anchor_connections";
    /// Programs whose peers wait here for a wake, a move, a failover or an executor.
    AWAITED_PROGRAMS = "driftwood_anchor_awaited_programs";
    /// The longest that a user has been waiting for such a program, or for a silent executor.
    LONGEST_WAIT = "driftwood_anchor_longest_wait_seconds";
    /// Programs that it has served, until they end or become long sleepers.
    KNOWN_PROGRAMS = "driftwood_anchor_known_programs";
    /// 1 while it turns new users away.
    DRAINING = "driftwood_anchor_draining";
}

metrics! { OF_CONTROLLERS:
    /// 1 while it leads. Only the leader has the other gauges.
    LEADING = "driftwood_controller_leading";
    /// Rises with each change of leader.
    TERM = "driftwood_controller_term";
    /// The cluster's demand for cores over their supply. Scale by this.
    CLUSTER_LOAD = "driftwood_load";
    /// Memory that would be left if the sleepers woke and a zone were lost.
    HEADROOM_BYTES = "driftwood_capacity_headroom_bytes";
    /// Memory that programs may fill.
    USABLE_BYTES = "driftwood_capacity_usable_bytes";
    /// Cores that would be left if a zone were lost.
    HEADROOM_CORES = "driftwood_capacity_headroom_cores";
    /// Cores that programs may use.
    USABLE_CORES = "driftwood_capacity_usable_cores";
    /// Executors that have had no CPU to spare in the last 5 s.
    BUSY_EXECUTORS = "driftwood_capacity_busy_executors";
    /// Problems that `driftwood status` lists.
    PROBLEMS = "driftwood_problems" by "kind", "severity";
    /// Programs and logs whose data the stores keep failing to delete, up to 64.
    FAILING_DELETIONS = "driftwood_failing_deletions";
    /// Programs. A count of zero is left out.
    PROGRAMS = "driftwood_programs" by "state";
    /// Nodes. A count of zero is left out.
    NODES = "driftwood_nodes" by "role", "state";
    /// Programs on each executor.
    OWNED_PROGRAMS = "driftwood_owned_programs" by "executor";
    /// When the executor that was lost most recently was last heard from.
    LAST_FAILOVER_AT = "driftwood_last_failover_timestamp_seconds";
    /// The time from then until its last program was live.
    LAST_FAILOVER_TOOK = "driftwood_last_failover_duration_seconds";
}

metrics! { OF_STORES:
    /// The size of the file system that holds `--dir`.
    DISK = "driftwood_disk_bytes";
    /// The free space on it.
    DISK_FREE = "driftwood_disk_free_bytes";
    /// How long the server took to answer.
    PROBE = "driftwood_probe_seconds";
    /// 1 while a journal node takes writes. It is left out while the metadata nodes are down.
    JOURNAL_WRITABLE = "driftwood_journal_writable";
    /// The same for a store node.
    STORE_WRITABLE = "driftwood_store_writable";
    /// Copies that a store node has yet to check or make. It is left out while they are counted.
    COPIES_IN_DOUBT = "driftwood_store_copies_in_doubt";
    /// 1 for `leader`, `follower` or `waiting`. Only followers have the figures below.
    METADATA_MODE = "driftwood_metadata_mode" by "mode";
    /// Nodes in ZooKeeper's tree.
    ZNODES = "driftwood_metadata_znodes";
    /// The size of that tree.
    METADATA_BYTES = "driftwood_metadata_data_bytes";
    /// Clients that are connected.
    METADATA_CONNECTIONS = "driftwood_metadata_connections";
    /// Requests that wait.
    METADATA_REQUESTS = "driftwood_metadata_outstanding_requests";
    /// The mean time for a sync since the server started.
    METADATA_FSYNC = "driftwood_metadata_mean_fsync_milliseconds";
}
