//! The chunks that programs with `[history]` have written here, until they have been copied to the store.
//!
//! It only saves reading them back from a log that all programs share, so any of it may be dropped.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Epoch, ProgramId, Spec};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::block::{Block, Packer};

/// All programs together get one part in so many of the executor's memory.
const MEMORY_PER_KEPT: u64 = 32;
const KEPT_BYTES_MIN: u64 = 32 << 20;
/// The leader asks for the last chunks of a program that has moved once its new owner has stored a checkpoint.
const OUTLASTS_INCARNATION_BY: Duration = Duration::from_secs(90);

type Key = (ProgramId, String);

pub struct Recent {
    /// By program and `uid`.
    runs: Mutex<BTreeMap<Key, Arc<Mutex<Run>>>>,
    /// Those whose incarnations have ended, and when.
    ended: Mutex<Vec<(Instant, Key, Epoch)>>,
    bytes: AtomicUsize,
    bytes_max: usize,
}

/// Consecutive chunks, up to the last that an incarnation here has written.
#[derive(Default)]
struct Run {
    epoch: Epoch,
    blocks: Vec<Block>,
    open: Packer,
}

/// An incarnation's way to add to its run.
pub struct Appender {
    recent: Arc<Recent>,
    key: Key,
    epoch: Epoch,
    run: Arc<Mutex<Run>>,
    busy: Duration,
}

impl Recent {
    /// For an executor with so much memory.
    pub fn new(capacity_bytes: u64) -> Self {
        let bytes_max = KEPT_BYTES_MIN.max(capacity_bytes / MEMORY_PER_KEPT);
        let (runs, ended, bytes) = Default::default();
        Self { runs, ended, bytes, bytes_max: bytes_max.try_into().unwrap_or(usize::MAX) }
    }

    /// Nothing, unless `spec` asks for a history.
    pub fn appender(self: &Arc<Self>, id: Incarnation, spec: &Spec) -> Option<Appender> {
        let key = spec.history.map(|_| (id.program, spec.uid.clone()))?;
        let run = self.runs.lock().entry(key.clone()).or_default().clone();
        Some(Appender { recent: self.clone(), key, epoch: id.epoch, run, busy: Duration::ZERO })
    }

    /// What it has of `wanted`, of which some may not be durable yet. With that, the incarnation that wrote
    /// the last chunk, and the number after that chunk's.
    pub fn get(
        &self,
        program: ProgramId,
        uid: &str,
        wanted: &Range<u64>,
    ) -> (Vec<Block>, Epoch, u64) {
        let Some(run) = self.run(program, uid) else { return Default::default() };
        let run = run.lock();
        let all = run.blocks.iter().cloned().chain(run.open.block());
        let overlaps = |it: &Block| it.chunks.start < wanted.end && wanted.start < it.chunks.end;
        (all.filter(overlaps).collect(), run.epoch, run.open.chunks().end)
    }

    /// The store has the chunks before `sequence`.
    pub fn forget_before(&self, program: ProgramId, uid: &str, sequence: u64) {
        let Some(run) = self.run(program, uid) else { return };
        let mut run = run.lock();
        self.drop_blocks(&mut run, sequence);
        if run.open.chunks().end <= sequence {
            run.open = Packer::starting_at(run.open.chunks().end);
        }
    }

    /// Forgets the runs that have been kept long enough.
    pub fn expire(&self) {
        let mut ended = self.ended.lock();
        let count = ended.partition_point(|it| it.0.elapsed() >= OUTLASTS_INCARNATION_BY);
        for (_, key, epoch) in ended.drain(..count) {
            let mut runs = self.runs.lock();
            let is_over =
                |it: &Arc<Mutex<Run>>| Arc::strong_count(it) == 1 && it.lock().epoch <= epoch;
            if runs.get(&key).is_some_and(is_over) {
                runs.remove(&key).inspect(|run| self.drop_blocks(&mut run.lock(), u64::MAX));
            }
        }
    }

    fn run(&self, program: ProgramId, uid: &str) -> Option<Arc<Mutex<Run>>> {
        self.runs.lock().get(&(program, uid.to_owned())).cloned()
    }

    fn drop_blocks(&self, run: &mut Run, before: u64) {
        let dropped = run.blocks.extract_if(.., |it| it.chunks.end <= before);
        self.bytes.fetch_sub(dropped.map(|it| it.bytes()).sum(), Relaxed);
    }
}

impl Appender {
    /// The guest has been `busy` for so long in this incarnation.
    pub fn append(&mut self, sequence: u64, records: &[u8], busy: Duration) {
        let (recent, run) = (&*self.recent, &mut *self.run.lock());
        if run.open.chunks().end != sequence {
            recent.drop_blocks(run, u64::MAX);
            run.open = Packer::starting_at(sequence);
        }
        run.epoch = self.epoch;
        run.open.push(records, busy.saturating_sub(std::mem::replace(&mut self.busy, busy)));
        if let Some(block) = run.open.take_if_full() {
            let bytes = recent.bytes.fetch_add(block.bytes(), Relaxed) + block.bytes();
            run.blocks.push(block);
            if bytes > recent.bytes_max {
                recent.drop_blocks(run, u64::MAX);
            }
        }
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.recent.ended.lock().push((Instant::now(), std::mem::take(&mut self.key), self.epoch));
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::past::Retention;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PROGRAM: ProgramId = ProgramId(1);

    fn appender(recent: &Arc<Recent>, epoch: u64) -> Appender {
        let history = Some(Retention { keep_ms: 1, size_bytes: 1 });
        let id = Incarnation { program: PROGRAM, epoch: Epoch(epoch) };
        recent.appender(id, &Spec { history, ..Spec::default() }).unwrap()
    }

    fn chunk(sequence: u64) -> Vec<u8> {
        let mut chunk = vec![0; 30_000];
        rand::rngs::StdRng::seed_from_u64(sequence).fill(&mut chunk[..]);
        chunk
    }

    fn kept(recent: &Recent, wanted: Range<u64>) -> Vec<u64> {
        let blocks = recent.get(PROGRAM, "", &wanted).0.into_iter();
        let chunks = blocks.filter_map(|it| it.within(&wanted)).flat_map(|it| it.unpack().unwrap());
        chunks.inspect(|it| assert_eq!(it.1, chunk(it.0))).map(|it| it.0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_run_has_no_hole_stays_within_its_budget_and_goes_after_its_incarnation() {
        let recent = Arc::new(Recent { bytes_max: 1 << 20, ..Recent::new(0) });
        let mut first = appender(&recent, 1);
        (0..10).for_each(|it| first.append(it, &chunk(it), Duration::ZERO));
        assert_eq!(kept(&recent, 2..10), Vec::from_iter(2..10));
        recent.forget_before(PROGRAM, "", 7);
        assert_eq!(kept(&recent, 0..99), Vec::from_iter(6..10));

        // Another executor has had the program meanwhile.
        drop(first);
        let mut third = appender(&recent, 3);
        (20..22).for_each(|it| third.append(it, &chunk(it), Duration::ZERO));
        tokio::time::advance(OUTLASTS_INCARNATION_BY).await;
        recent.expire();
        assert_eq!(kept(&recent, 0..99), [20, 21]);

        (22..70).for_each(|it| third.append(it, &chunk(it), Duration::ZERO));
        assert_eq!(kept(&recent, 0..99), Vec::from_iter(56..70));
        drop(third);
        tokio::time::advance(OUTLASTS_INCARNATION_BY).await;
        recent.expire();
        assert_eq!((kept(&recent, 0..99), recent.bytes.load(Relaxed)), (vec![], 0));
    }
}
