//! How often each effect has failed here lately, which decides how long its next try waits.
//!
//! This may be forgotten at any time. The count that limits an effect is its program's.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const EFFECTS_MAX: usize = 1 << 16;
/// Outlasts a failover, after which the program sends the effect again.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// By the effects' keys.
#[derive(Default)]
pub struct Setbacks(Mutex<BTreeMap<String, (u32, Instant)>>);

impl Setbacks {
    pub fn remember(&self, key: &str, failures: u32) {
        let mut effects = self.0.lock();
        if effects.len() < EFFECTS_MAX {
            effects.insert(key.to_owned(), (failures, Instant::now()));
        }
    }

    pub fn take(&self, key: &str) -> u32 {
        self.0.lock().remove(key).map_or(0, |(failures, _)| failures)
    }

    pub fn expire(&self) {
        self.0.lock().retain(|_, (_, since)| since.elapsed() < REMEMBERED_FOR);
    }
}
