//! Keeps the huge layers that one program has in memory to two: its newest draft, and one more.
//!
//! An upload, a merge of its files and an audit each hold a whole heap, and a slow disk or core makes them overlap.
//! With the guest and its next draft, that is more than [its room](driftwood_protocol::control::Memory::room_bytes) allows for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use driftwood_protocol::ProgramId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

/// A merge may wait for a layer's repair, which needs the audit, and has no copy yet. So a turn lapses after this
/// long. An upload may wait out a whole outage with its copy, so its turn is [recalled](Turn::until_recalled) instead.
pub const TURN_MAX: Duration = Duration::from_secs(30);

/// Each program's turn.
#[derive(Default)]
pub struct HugeCopies(Mutex<BTreeMap<ProgramId, Arc<Taken>>>);

struct Taken {
    began_at: Instant,
    ended: CancellationToken,
    wanted: CancellationToken,
    may_lapse: AtomicBool,
}

/// It ends when it is dropped.
pub struct Turn(Arc<Taken>);

impl HugeCopies {
    /// Waits until `program` may have another copy.
    pub async fn turn(&self, program: ProgramId) -> Turn {
        loop {
            let taken = {
                let (mut turns, now) = (self.0.lock(), Instant::now());
                turns.retain(|_, it| {
                    !it.ended.is_cancelled() && it.lapses_at().is_none_or(|at| now < at)
                });
                let Some(taken) = turns.get(&program) else {
                    let ((ended, wanted), may_lapse) = (Default::default(), true.into());
                    let taken = Arc::new(Taken { began_at: now, ended, wanted, may_lapse });
                    turns.insert(program, taken.clone());
                    return Turn(taken);
                };
                taken.clone()
            };
            taken.wanted.cancel();
            match taken.lapses_at() {
                Some(at) => _ = timeout_at(at, taken.ended.cancelled()).await,
                None => taken.ended.cancelled().await,
            }
        }
    }
}

impl Taken {
    fn lapses_at(&self) -> Option<Instant> {
        self.may_lapse.load(Ordering::Relaxed).then(|| self.began_at + TURN_MAX)
    }
}

impl Turn {
    /// Keeps the turn from lapsing. Returns once it has `lasted` and another is wanted, when the copy must go.
    pub async fn until_recalled(&self, lasted: Duration) {
        self.0.may_lapse.store(false, Ordering::Relaxed);
        sleep_until(self.0.began_at + lasted).await;
        self.0.wanted.cancelled().await;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.ended.cancel();
    }
}
