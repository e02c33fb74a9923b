//! How near an executor is to its limit, and what that limit is.
//!
//! ```text
//!   load   0 ───────────── 0.8 ──────────── 1 ──────────────── 1.2 ─────────────▶
//!          takes shed programs │             │ moves some off    │ takes no starts
//! ```

use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Below this load an executor has cores to spare.
pub const SPARE_LOAD: f64 = 0.8;
/// Past this its programs would fall behind their input, so new turns wait.
pub const FULL_LOAD: f64 = 1.0;
/// From here on it is short of cores, and takes no new programs.
pub const SHORTAGE_LOAD: f64 = 1.2;

/// The share of its full pace that background work keeps at any load, so that copies are never starved.
pub const BACKGROUND_FLOOR: f64 = 0.1;

/// An executor's one measure of pressure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pressure {
    /// What it needs of the cores, and what it can get.
    pub load: Load,
    /// What its CPU affinity and its cgroup's quota allow. Zero until it has measured.
    pub allowed_millicores: u64,
    /// How long a guest that has work waits for each turn on a core, on average.
    pub wait_us: u64,
    /// What it lacks, if it is past a limit.
    pub shortage: Option<Shortage>,
}

impl Pressure {
    /// The same as `wait_us`.
    pub fn wait(&self) -> Duration {
        Duration::from_micros(self.wait_us)
    }
}

/// The turns that wait for an executor to have room. Those that only a quota holds back are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queue {
    /// How many programs have one.
    pub turns: u64,
    /// How long the oldest has waited.
    pub longest_wait_ms: u64,
}

/// Why an executor should be given no new work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortage {
    /// Its guests wait long for cores.
    Cores,
    /// The journal makes its entries durable, but too slowly.
    Journal,
    /// Its own memory, or its machine's, is nearly full.
    Memory,
}

/// The demand for cores and their supply, on one executor or on several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The cores that are in use, and more the longer that guests wait for them. Turns that wait add what they need.
    pub demand_millicores: u64,
    /// The cores that are allowed, less those that guests wait for and cannot get.
    pub supply_millicores: u64,
}

impl Load {
    /// Demand over supply. It is zero while there is no supply to compare with.
    pub fn ratio(self) -> f64 {
        match self.supply_millicores {
            0 => 0.0,
            supply => self.demand_millicores as f64 / supply as f64,
        }
    }

    /// The share of its full pace at which work may go that no user waits for. It is 1 with room to spare,
    /// and falls with the spare cores to [`BACKGROUND_FLOOR`].
    pub fn background_pace(self) -> f64 {
        ((FULL_LOAD - self.ratio()) / (FULL_LOAD - SPARE_LOAD)).clamp(BACKGROUND_FLOOR, 1.0)
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, it| Self {
            demand_millicores: sum.demand_millicores.saturating_add(it.demand_millicores),
            supply_millicores: sum.supply_millicores.saturating_add(it.supply_millicores),
        })
    }
}
