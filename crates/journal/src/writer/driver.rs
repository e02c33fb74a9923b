//! The task that moves entries and events between the pipeline and its ledgers.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::{FormatLevel, Position};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::linker::{Linker, Spare};
use super::pipeline::{Action, Pipeline, Rolling};
use crate::ciphertext::Encryptor;
use crate::{LedgerEvent, LedgerWriter, Sealed};

/// How late a ledger that gets no entries may be left.
const TICK: Duration = Duration::from_secs(5);
/// How many queued entries are handed over before the ledgers get to send them.
const BURST_ENTRIES: usize = 256;

/// Runs until the log is sealed or its writer dropped. Dropping `progress` tells the writer.
pub async fn run(
    rolling: Rolling,
    format_level: watch::Receiver<FormatLevel>,
    encryptor: Encryptor,
    linker: Linker,
    first: Spare,
    queue: mpsc::UnboundedReceiver<Bytes>,
    progress: watch::Sender<Position>,
) {
    let mut driver = Driver {
        pipeline: Pipeline::new(rolling),
        format_level,
        encryptor,
        linker,
        ledgers: BTreeMap::new(),
    };
    driver.adopt(first);
    driver.drive(queue, &progress).await.ok();
}

struct Driver {
    pipeline: Pipeline,
    format_level: watch::Receiver<FormatLevel>,
    encryptor: Encryptor,
    linker: Linker,
    ledgers: BTreeMap<u64, Box<dyn LedgerWriter>>,
}

impl Driver {
    async fn drive(
        &mut self,
        mut queue: mpsc::UnboundedReceiver<Bytes>,
        progress: &watch::Sender<Position>,
    ) -> Result<(), Sealed> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut burst = Vec::new();
        loop {
            self.carry_out_actions();
            let committed = self.pipeline.committed();
            progress.send_if_modified(|told| std::mem::replace(told, committed) != committed);
            tokio::select! {
                biased;
                (index, event) = poll_fn(|cx| poll_ledgers(&mut self.ledgers, cx)) => {
                    self.pipeline.handle_event(index, event, Instant::now())?;
                }
                spare = self.linker.spare() => self.adopt(spare?),
                count = queue.recv_many(&mut burst, BURST_ENTRIES) => {
                    if count == 0 {
                        return Ok(());
                    }
                    let now = Instant::now();
                    for entry in burst.drain(..) {
                        self.pipeline.handle_append(self.encryptor.encrypt(&entry).await, now);
                    }
                }
                _ = ticks.tick() => self.pipeline.handle_tick(Instant::now()),
            }
        }
    }

    fn adopt(&mut self, Spare { index, writer }: Spare) {
        self.ledgers.insert(index, writer);
        self.pipeline.format_level = *self.format_level.borrow();
        self.pipeline.handle_spare(index, Instant::now());
    }

    fn carry_out_actions(&mut self) {
        const KNOWN: &str = "the pipeline names only ledgers that it was given";
        while let Some(action) = self.pipeline.poll_action() {
            match action {
                Action::Append(index, entry) => {
                    self.ledgers.get_mut(&index).expect(KNOWN).append(entry);
                }
                Action::Retire(segment) => {
                    self.ledgers.remove(&segment.index).expect(KNOWN).close();
                    self.linker.retire(segment);
                }
                Action::PrepareSpare => self.linker.prepare_spare(),
            }
        }
    }
}

fn poll_ledgers(
    ledgers: &mut BTreeMap<u64, Box<dyn LedgerWriter>>,
    cx: &mut Context<'_>,
) -> Poll<(u64, LedgerEvent)> {
    for (&index, ledger) in ledgers {
        if let Poll::Ready(event) = ledger.poll_event(cx) {
            return Poll::Ready((index, event));
        }
    }
    Poll::Pending
}
