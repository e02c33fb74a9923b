//! What the journal holds: arrivals from outside, never results of calls.
//!
//! Reads, write counts and readiness follow from host state, so a call at which nothing new had
//! arrived leaves no trace.

use serde::{Deserialize, Serialize};

use crate::host::{Arrival, Seed};

/// One change to host state that the guest did not cause.
///
/// Stored as postcard, which numbers variants by their order: add only at the end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    Network(Arrival<'a>),
    /// The guest's clock catches up with the real one.
    Elapsed {
        us: u64,
    },
    /// The present call has blocked, and its timeout counts from this far beyond the guest's
    /// clock. Counting from the clock itself, which lags, would fire it early.
    Waiting {
        after_us: u64,
    },
    /// The wall clock was set.
    WallJump {
        ns: i64,
    },
    /// An incarnation goes live.
    Incarnation {
        elapsed_ns: u64,
        uptime_ns: u64,
        wall_ns: u64,
        seed: Seed,
    },
    Stdin {
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
        more: bool,
    },
    /// The guest's memory may grow to this size. A program's first incarnation makes one, too.
    MemoryLimit {
        bytes: u64,
    },
}
