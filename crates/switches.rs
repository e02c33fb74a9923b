//! Numbers that a benchmark changes while a cluster runs. Each is 0 unless the file in `DRIFTWOOD_SWITCHES` says otherwise.
#![allow(dead_code)]

use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Clone, Copy)]
pub enum Switch {
    Pace,
    Cohorts,
    UploadGapMs,
    UploadWindow,
    StreamingGapUs,
    BatchTasks,
    WriteRests,
    GathersUs,
}

static VALUES: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];

impl Switch {
    pub fn get(self) -> Option<u64> {
        static STARTED: Once = Once::new();
        STARTED.call_once(|| {
            let Some(path) = std::env::var_os("DRIFTWOOD_SWITCHES") else { return };
            std::thread::spawn(move || {
                loop {
                    let text = std::fs::read_to_string(&path).unwrap_or_default();
                    for (value, word) in VALUES.iter().zip(text.split_whitespace()) {
                        value.store(word.parse().unwrap_or(0), Relaxed);
                    }
                    std::thread::sleep(std::time::Duration::from_millis(200));
                }
            });
        });
        Some(VALUES[self as usize].load(Relaxed)).filter(|it| *it > 0)
    }
}
