//! Decides which ledger each entry goes to, and when it counts as committed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::Position;
use tokio::time::Instant;

use crate::chain::Segment;
use crate::{LedgerEvent, Sealed, header};

/// When a writer moves on to a new ledger.
///
/// Disk is freed a ledger at a time, so ledgers should be short. But each costs a handful of writes
/// to the metadata store, so one that holds little is kept for longer.
#[derive(Clone, Copy, Debug)]
pub struct Rolling {
    /// A ledger of this size is left at once.
    pub full_bytes: usize,
    /// A ledger of this size is left at `busy_age`.
    pub busy_bytes: usize,
    /// See `busy_bytes`.
    pub busy_age: Duration,
    /// A ledger of this age is left unless it is empty.
    pub idle_age: Duration,
}

impl Default for Rolling {
    fn default() -> Self {
        Self {
            full_bytes: 64 << 20,
            busy_bytes: 256 << 10,
            busy_age: Duration::from_secs(15),
            idle_age: Duration::from_secs(300),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Append the header of a ledger that starts at this position.
    Begin(u64, Position),
    /// Append this to the ledger with that index.
    Append(u64, Bytes),
    /// Close this ledger, and record in the chain what it contributes.
    Retire(Segment),
    /// Link another ledger into the chain, then call [`Pipeline::handle_spare`].
    PrepareSpare,
}

/// The stretch of the log that was sent to one ledger.
struct Run {
    index: u64,
    start: Position,
    durable: Position,
    end: Position,
    bytes: usize,
    since: Instant,
    needs_rollover: bool,
}

impl Run {
    fn is_over(&self, rolling: &Rolling, now: Instant) -> bool {
        let age = now.saturating_duration_since(self.since);
        self.needs_rollover
            || self.bytes >= rolling.full_bytes
            || (self.bytes >= rolling.busy_bytes && age >= rolling.busy_age)
            || (self.end > self.start && age >= rolling.idle_age)
    }
}

pub struct Pipeline {
    rolling: Rolling,
    committed: Position,
    /// Every entry from `committed` on, kept in case it has to be sent again.
    pending: VecDeque<Bytes>,
    /// Adjacent runs, oldest first. The last takes new entries while the others drain. There are
    /// none during an outage; otherwise the last ends where `pending` does.
    runs: VecDeque<Run>,
    spare: Option<u64>,
    actions: VecDeque<Action>,
}

impl Pipeline {
    /// A pipeline that expects its first spare without asking.
    pub fn new(rolling: Rolling) -> Self {
        Self {
            rolling,
            committed: Position(0),
            pending: VecDeque::new(),
            runs: VecDeque::new(),
            spare: None,
            actions: VecDeque::new(),
        }
    }

    /// Every entry before this is durable.
    pub fn committed(&self) -> Position {
        self.committed
    }

    /// Whether some entry is not durable yet.
    pub fn is_waiting(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn has_spare(&self) -> bool {
        self.spare.is_some()
    }

    /// The ledger that the next commit must come from.
    pub fn oldest_ledger(&self) -> Option<u64> {
        self.runs.front().map(|run| run.index)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn handle_append(&mut self, entry: Bytes, now: Instant) {
        self.pending.push_back(entry.clone());
        self.send(entry);
        self.handle_tick(now);
    }

    pub fn handle_spare(&mut self, index: u64, now: Instant) {
        assert!(self.spare.replace(index).is_none(), "a spare came that was not asked for");
        self.handle_tick(now);
    }

    pub fn handle_event(
        &mut self,
        index: u64,
        event: LedgerEvent,
        now: Instant,
    ) -> Result<(), Sealed> {
        let run = self.runs.iter_mut().find(|run| run.index == index);
        match (event, run) {
            // Nobody but a sealer fences a ledger that has not been retired.
            (LedgerEvent::Fenced, _) => return Err(Sealed),
            (LedgerEvent::Durable(entries), Some(run)) => {
                run.durable = header::end(run.start, entries);
                assert!(run.durable <= run.end, "ledger {index} acknowledged what it never got");
            }
            (LedgerEvent::NeedsRollover, Some(run)) => run.needs_rollover = true,
            (LedgerEvent::Broken, Some(_)) => self.abandon_runs(),
            (_, None) => {
                assert_eq!(self.spare.take(), Some(index), "an event came from a retired ledger");
                self.actions.extend([Action::Retire(Segment::empty(index)), Action::PrepareSpare]);
            }
        }
        self.handle_tick(now);
        Ok(())
    }

    /// Without a spare, as when the metadata store is down, the present ledger just grows.
    pub fn handle_tick(&mut self, now: Instant) {
        let is_due = self.runs.back().is_none_or(|run| run.is_over(&self.rolling, now));
        if let Some(index) = self.spare.take_if(|_| is_due) {
            self.start_run(index, now);
            self.actions.push_back(Action::PrepareSpare);
        }
        self.commit();
    }

    fn start_run(&mut self, index: u64, since: Instant) {
        let (start, unsent) = match self.runs.back() {
            Some(previous) => (previous.end, VecDeque::new()),
            None => (self.committed, self.pending.clone()),
        };
        let (durable, end) = (start, start);
        self.runs.push_back(Run {
            index,
            start,
            durable,
            end,
            bytes: 0,
            since,
            needs_rollover: false,
        });
        self.actions.push_back(Action::Begin(index, start));
        unsent.into_iter().for_each(|entry| self.send(entry));
    }

    fn send(&mut self, entry: Bytes) {
        if let Some(run) = self.runs.back_mut() {
            run.end = run.end.next();
            run.bytes += entry.len();
            self.actions.push_back(Action::Append(run.index, entry));
        }
    }

    /// Only the oldest run can commit anything: a later one's entries lie beyond a hole.
    fn commit(&mut self) {
        while let Some(&Run { index, start, durable, end, .. }) = self.runs.front() {
            while self.committed < durable {
                self.pending.pop_front();
                self.committed = self.committed.next();
            }
            if durable < end || self.runs.len() == 1 {
                break;
            }
            self.runs.pop_front();
            self.actions.push_back(Action::Retire(Segment { index, range: start..end }));
        }
    }

    /// Gives up on all that is not committed, to send it again. A ledger's entries are contiguous,
    /// so a later run is of no use once an earlier one has a hole.
    fn abandon_runs(&mut self) {
        for Run { index, start, .. } in self.runs.drain(..) {
            let range = start.min(self.committed)..self.committed;
            self.actions.push_back(Action::Retire(Segment { index, range }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::chain::Chain;

    fn rolls_after(bytes: usize, age_s: u64) -> bool {
        let (mut pipeline, now) = (Pipeline::new(Rolling::default()), Instant::now());
        pipeline.handle_spare(0, now);
        pipeline.handle_spare(1, now);
        if bytes > 0 {
            pipeline.handle_append(vec![0; bytes].into(), now);
        }
        pipeline.handle_tick(now + Duration::from_secs(age_s));
        pipeline.actions.iter().any(|action| matches!(action, Action::Begin(1, _)))
    }

    #[test]
    fn the_less_a_ledger_holds_the_longer_it_is_kept() {
        assert!(rolls_after(64 << 20, 0));
        assert!(!rolls_after(1 << 20, 14) && rolls_after(1 << 20, 15));
        assert!(!rolls_after(100, 299) && rolls_after(100, 300));
        assert!(!rolls_after(0, 86_400));
    }

    /// A pipeline with ledgers that acknowledge, ask for rollover and break at random, and a chain
    /// that records retirements late.
    struct World {
        pipeline: Pipeline,
        chain: Chain,
        /// Each ledger's entries, and how many of them are durable.
        ledgers: BTreeMap<u64, (Vec<Bytes>, usize)>,
        in_use: Vec<u64>,
        unrecorded: Vec<Segment>,
        wants_spare: bool,
        appended: u64,
    }

    impl World {
        fn step(&mut self, choice: u8, which: usize) {
            let now = Instant::now();
            let ledger = self.in_use.get(which % self.in_use.len().max(1)).copied();
            match (choice, ledger) {
                (0..=3, _) => {
                    self.pipeline.handle_append(self.appended.to_be_bytes().to_vec().into(), now);
                    self.appended += 1;
                }
                (4..=5, _) if std::mem::take(&mut self.wants_spare) => {
                    let index = self.chain.next_index();
                    self.chain.advance(&[], Some(index)).unwrap();
                    self.ledgers.insert(index, Default::default());
                    self.in_use.push(index);
                    self.pipeline.handle_spare(index, now);
                }
                (6, _) => self.chain.advance(&std::mem::take(&mut self.unrecorded), None).unwrap(),
                (7, Some(i)) => {
                    self.pipeline.handle_event(i, LedgerEvent::NeedsRollover, now).unwrap()
                }
                (8, Some(i)) => self.pipeline.handle_event(i, LedgerEvent::Broken, now).unwrap(),
                (_, Some(index)) => {
                    let (entries, durable) = self.ledgers.get_mut(&index).unwrap();
                    if *durable < entries.len() {
                        *durable += 1;
                        let event = LedgerEvent::Durable(*durable as u64);
                        self.pipeline.handle_event(index, event, now).unwrap();
                    }
                }
                (_, None) => {}
            }
            while let Some(action) = self.pipeline.poll_action() {
                match action {
                    Action::Begin(i, start) => self
                        .ledgers
                        .get_mut(&i)
                        .unwrap()
                        .0
                        .push(crate::format::encode_header(start, &[0; 32])),
                    Action::Append(i, entry) => self.ledgers.get_mut(&i).unwrap().0.push(entry),
                    Action::Retire(segment) => {
                        self.in_use.retain(|&index| index != segment.index);
                        self.unrecorded.push(segment);
                    }
                    Action::PrepareSpare => self.wants_spare = true,
                }
            }
        }

        /// Seals a copy of the chain, with each ledger keeping up to `extra` unacknowledged entries.
        fn check_seal(&self, extra: usize) {
            let fence = |&index: &u64| {
                let (entries, durable) = &self.ledgers[&index];
                let kept = entries.len().min(durable + extra) as u64;
                let start = entries
                    .first()
                    .map_or(Position(0), |e| crate::format::decode_header(e).unwrap().0);
                Segment { index, range: start..header::end(start, kept) }
            };
            let mut chain = self.chain.clone();
            chain.freeze();
            chain.finish_fenced(&self.chain.open().iter().map(fence).collect::<Vec<_>>());
            let sealed = chain.sealed_range().unwrap();
            assert!(sealed.start == Position(0) && sealed.end >= self.pipeline.committed());
            for Segment { index, range } in chain.finished() {
                for (position, entry) in (range.start.0..range.end.0).zip(1..) {
                    assert_eq!(self.ledgers[index].0[entry], position.to_be_bytes()[..]);
                }
            }
        }
    }

    proptest! {
        #[test]
        fn a_seal_at_any_moment_keeps_every_committed_entry_in_its_place(
            steps in prop::collection::vec((0..24_u8, 0..12_usize), 0..300),
        ) {
            let mut world = World {
                pipeline: Pipeline::new(Rolling { full_bytes: 24, ..Rolling::default() }),
                chain: Chain::default(),
                ledgers: BTreeMap::new(),
                in_use: Vec::new(),
                unrecorded: Vec::new(),
                wants_spare: true,
                appended: 0,
            };
            for (choice, which) in steps {
                world.step(choice, which);
                world.check_seal(which % 3);
            }
        }
    }
}
