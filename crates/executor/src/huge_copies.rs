//! Keeps the huge layers that one program has in memory to two: its newest draft, and one more.
//!
//! An upload, a merge of its files and an audit each hold a whole heap, and a slow disk or core makes them overlap.
//! With the guest and its next draft, that is more than [its room](driftwood_protocol::control::Memory::room_bytes) allows for.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

/// An upload may wait out a whole outage, in which files must still be merged, and a repair may need the audit.
pub const TURN_MAX: Duration = Duration::from_secs(30);

/// Each program's turn, and when that lapses.
#[derive(Default)]
pub struct HugeCopies(Mutex<BTreeMap<ProgramId, (CancellationToken, Instant)>>);

impl HugeCopies {
    /// Waits until `program` may have another copy, which it has until the result is dropped.
    pub async fn turn(&self, program: ProgramId) -> DropGuard {
        loop {
            let (ended, lapses_at) = {
                let (mut turns, now) = (self.0.lock(), Instant::now());
                turns.retain(|_, (ended, lapses_at)| !ended.is_cancelled() && now < *lapses_at);
                let Some(taken) = turns.get(&program) else {
                    let ended = CancellationToken::new();
                    turns.insert(program, (ended.clone(), now + TURN_MAX));
                    return ended.drop_guard();
                };
                taken.clone()
            };
            _ = timeout_at(lapses_at, ended.cancelled()).await;
        }
    }
}
