//! The cluster's own account of where each failover's time went, to set beside what users saw.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::client::Client;

/// The steps of one executor's failover, for the program that came back last.
#[derive(Debug, Serialize)]
pub struct Failover {
    pub executor: String,
    /// When the controller last heard from it. The next four times count from then.
    pub at_s: f64,
    pub programs: usize,
    pub detected_ms: u64,
    pub sealed_ms: u64,
    pub assigned_ms: u64,
    pub live_ms: u64,
    #[serde(flatten)]
    pub recovery: Recovery,
}

/// What the new owner spent its time on.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Recovery {
    pub fetch_us: u64,
    pub load_us: u64,
    pub read_us: u64,
    pub replay_us: u64,
    pub attach_us: u64,
    /// How much of all that came before the assignment.
    #[serde(default)]
    pub ahead_us: u64,
}

#[derive(Deserialize)]
struct Event {
    subject: String,
    failover: Option<Timeline>,
}

#[derive(Deserialize)]
struct Timeline {
    last_heard_at_ms: u64,
    detected_ms: u64,
    sealed_ms: Option<u64>,
    committed_ms: Option<u64>,
    programs: usize,
    recovered: Vec<Recovered>,
}

#[derive(Deserialize)]
struct Recovered {
    running_ms: u64,
    recovery: Recovery,
}

/// The failovers since `began_unix_s` that the leading controller still remembers.
pub fn since(client: &Client, began_unix_s: f64) -> Result<Vec<Failover>> {
    let events: Vec<Event> = serde_json::from_str(&client.cli(&["events", "--json"])?)
        .context("cannot read the output of `events`")?;
    let summarise = |Event { subject, failover }| {
        let timeline: Timeline = failover?;
        let last = timeline.recovered.last()?;
        Some(Failover {
            executor: subject,
            at_s: timeline.last_heard_at_ms as f64 / 1000.0 - began_unix_s,
            programs: timeline.programs,
            detected_ms: timeline.detected_ms,
            sealed_ms: timeline.sealed_ms?,
            assigned_ms: timeline.committed_ms?,
            live_ms: last.running_ms,
            recovery: last.recovery,
        })
    };
    Ok(events.into_iter().filter_map(summarise).filter(|failover| failover.at_s >= 0.0).collect())
}
