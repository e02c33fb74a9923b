//! What an autoscaler needs to know.

use serde::{Deserialize, Serialize};

/// The answer to `GET /v1/capacity`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    /// The memory that programs may fill, on executors that are neither cordoned nor being emptied.
    pub usable_bytes: u64,
    /// The part of that in the largest zone, if the cluster has several.
    pub largest_zone_bytes: u64,
    /// What executors use now.
    pub awake_bytes: u64,
    /// An estimate of what their sleepers would add by waking. Long sleepers are left out.
    pub asleep_bytes: u64,
    /// What would be left if those woke and that zone were lost.
    pub headroom_bytes: i64,
    /// The cores that the same executors' affinities and quotas allow.
    pub usable_millicores: u64,
    /// The part of that in the zone that has the most, if the cluster has several.
    pub largest_zone_millicores: u64,
    /// What executors need now. That is more than they use, once programs wait for cores.
    pub demand_millicores: u64,
    /// What would be left if that zone were lost.
    pub headroom_millicores: i64,
    /// That demand, over the usable cores that no other process takes. Past 1, programs fall behind.
    pub load: f64,
    /// How many of the usable executors have no CPU to spare.
    pub busy_executors: usize,
    /// What an hour of all executors costs, in millionths.
    pub cost_micros: u64,
}
