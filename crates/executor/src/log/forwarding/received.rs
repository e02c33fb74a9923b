//! The chunks that owners have forwarded to this executor, for the last few seconds.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::{Inbound, Outbound};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::forwarding::{Item, Run};
use driftwood_protocol::timeouts::{FORWARDED_KEPT_FOR, STALL_MAX};
use driftwood_protocol::{Boot, Position};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::log::batch::Chunk;

/// All owners together get one part in so many of the executor's memory.
const MEMORY_PER_KEPT: u64 = 32;
const KEPT_BYTES_MIN: u64 = 4 << 20;
/// An idle owner sends a run about once a minute.
const SILENCE_MAX: Duration = Duration::from_mins(3);

/// The standby's side.
pub struct Received {
    bytes_max: u64,
    /// What the last connection of each log's writer has said. Earlier ones' chunks are dropped.
    logs: Mutex<BTreeMap<Boot, Arc<Mutex<Excerpts>>>>,
}

/// Every chunk that an incarnation has in `range` of its log.
pub struct Excerpt {
    pub range: Range<Position>,
    pub chunks: Vec<(Position, Chunk)>,
}

impl Received {
    /// For an executor with so much memory.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            bytes_max: KEPT_BYTES_MIN.max(capacity_bytes / MEMORY_PER_KEPT),
            logs: Mutex::default(),
        }
    }

    /// Keeps what comes on one connection, until a failover that its end may bring is over.
    pub async fn serve(self: Arc<Self>, mut inbound: Inbound, outbound: Outbound) {
        let excerpts = Arc::<Mutex<Excerpts>>::default();
        while let Ok(Ok(run)) = timeout(SILENCE_MAX, inbound.recv::<Run>()).await {
            let owners = {
                let mut logs = self.logs.lock();
                logs.insert(run.log, excerpts.clone());
                logs.len() as u64
            };
            excerpts.lock().handle_run(run, self.bytes_max / owners);
        }
        let kept = Arc::downgrade(&excerpts);
        drop((inbound, outbound, excerpts));
        sleep(STALL_MAX).await;
        self.logs.lock().retain(|_, it| Arc::as_ptr(it) != kept.as_ptr());
    }

    /// The part of `wanted` that need not be read from the journal, if there is one.
    pub fn excerpt(&self, of: Incarnation, log: Boot, wanted: Range<Position>) -> Option<Excerpt> {
        let excerpts = self.logs.lock().get(&log)?.clone();
        excerpts.lock().get(of, wanted)
    }

    /// Those of which chunks of `log` are here, which have therefore run of late.
    pub fn writers_to(&self, log: Boot) -> Vec<Incarnation> {
        let Some(excerpts) = self.logs.lock().get(&log).cloned() else { return Vec::new() };
        let all = &excerpts.lock().incarnations;
        all.iter().filter(|(_, (_, chunks))| !chunks.is_empty()).map(|(id, _)| *id).collect()
    }

    /// Whether the writer of `log` has forwarded that incarnation's chunks here.
    pub fn has_any_of(&self, incarnation: Incarnation, log: Boot) -> bool {
        let excerpts = self.logs.lock().get(&log).cloned();
        excerpts.is_some_and(|it| it.lock().incarnations.contains_key(&incarnation))
    }
}

/// What one connection has said.
#[derive(Default)]
pub struct Excerpts {
    /// From where each incarnation's chunks are all here, and those chunks.
    incarnations: BTreeMap<Incarnation, (Position, VecDeque<(Position, Chunk)>)>,
    end: Position,
    /// Oldest first.
    arrivals: VecDeque<Arrival>,
    bytes: u64,
}

struct Arrival {
    incarnation: Incarnation,
    position: Position,
    written_at: Duration,
    bytes: u64,
}

impl Excerpts {
    pub fn handle_run(
        &mut self,
        Run { is_fresh, items, end, written_at, .. }: Run,
        bytes_max: u64,
    ) {
        if is_fresh {
            *self = Self::default();
        }
        self.end = end;
        for item in items {
            match item {
                Item::Begin(incarnation, from) => {
                    self.incarnations.insert(incarnation, (from, VecDeque::new()));
                }
                Item::End(incarnation) => _ = self.incarnations.remove(&incarnation),
                Item::Chunk(incarnation, position, sequence, records) => {
                    let Some((_, chunks)) = self.incarnations.get_mut(&incarnation) else {
                        continue;
                    };
                    let bytes = (records.len() + size_of::<(Position, Chunk, Arrival)>()) as u64;
                    chunks.push_back((position, Chunk { incarnation, sequence, records }));
                    self.arrivals.push_back(Arrival { incarnation, position, written_at, bytes });
                    self.bytes += bytes;
                }
            }
        }
        let oldest = written_at.saturating_sub(FORWARDED_KEPT_FOR);
        while let Some(old) =
            self.arrivals.pop_front_if(|it| self.bytes > bytes_max || it.written_at < oldest)
        {
            self.bytes -= old.bytes;
            if let Some((from, chunks)) = self.incarnations.get_mut(&old.incarnation) {
                *from = old.position.next().max(*from);
                chunks.pop_front_if(|(position, _)| *position <= old.position);
                if chunks.is_empty() {
                    chunks.shrink_to_fit();
                }
            }
        }
    }

    pub fn get(&self, of: Incarnation, wanted: Range<Position>) -> Option<Excerpt> {
        let (from, chunks) = self.incarnations.get(&of)?;
        let range = wanted.start.max(*from)..wanted.end.min(self.end);
        let chunks =
            chunks.iter().filter(|(position, _)| range.contains(position)).cloned().collect();
        (!range.is_empty()).then_some(Excerpt { range, chunks })
    }
}
