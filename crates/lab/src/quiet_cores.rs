//! Cores on which no other test's cluster runs. `.ci/isolate` sets them aside on a large machine.

use std::env;
use std::fs::File;
use std::time::Duration;

use anyhow::Result;

use crate::cpus::Cpus;
use crate::{guest, wait};

/// Every other test that needs such cores may be ahead in the queue.
const WAIT_MAX: Duration = Duration::from_mins(15);

/// One set of those cores, which is given back when this is dropped.
pub(crate) struct QuietCores {
    pub cpus: Cpus,
    _lock: File,
}

impl QuietCores {
    /// Waits until a set is free. There is none if no cores were set aside.
    pub fn claim() -> Result<Option<Self>> {
        let sets = env::var("DRIFTWOOD_TEST_QUIET_CORES").unwrap_or_default();
        if sets.trim().is_empty() {
            return Ok(None);
        }
        let claim = || {
            for set in sets.split_whitespace() {
                let lock = File::create(guest::scratch()?.join(format!("cores-{set}.lock")))?;
                if lock.try_lock().is_ok() {
                    return Ok(Some(Self { cpus: set.parse()?, _lock: lock }));
                }
            }
            Ok(None)
        };
        wait::for_value("cores of its own", WAIT_MAX, claim).map(Some)
    }
}
