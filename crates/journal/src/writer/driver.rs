//! The task that moves entries and events between the pipeline and its ledgers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::timeouts::LOG_PROBE_EVERY;
use driftwood_protocol::{Boot, Position};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::Contact;
use super::linker::{Linker, Spare};
use super::pipeline::{Action, Pipeline};
use crate::ciphertext::Encryptor;
use crate::{Journal, LedgerEvent, LedgerId, LedgerWriter, Sealed, header};

/// How late a ledger that gets no entries may be left.
const TICK: Duration = Duration::from_secs(5);
/// How many queued entries are handed over before the ledgers get to send them.
const BURST_ENTRIES: usize = 256;

pub struct Driver {
    journal: Journal,
    log: Boot,
    pipeline: Pipeline,
    encryptor: Encryptor,
    linker: Linker,
    ledgers: BTreeMap<u64, Box<dyn LedgerWriter>>,
    contact: Contact,
    /// The ledger that the next commit must come from, or the last one if all are broken, and its servers.
    servers: (Option<u64>, Arc<[String]>),
    /// Runs while a commit is overdue.
    probing: Option<AbortOnDropHandle<Infallible>>,
}

impl Driver {
    pub fn new(journal: Journal, log: Boot, linker: Linker, contact: Contact) -> Self {
        Self {
            pipeline: Pipeline::new(journal.rolling),
            encryptor: Encryptor::new(journal.keys.clone(), log),
            journal,
            log,
            linker,
            ledgers: BTreeMap::new(),
            contact,
            servers: Default::default(),
            probing: None,
        }
    }

    /// Runs until the log is sealed or its writer dropped. Dropping `progress` tells the writer.
    pub async fn run(
        mut self,
        first: Spare,
        mut queue: mpsc::UnboundedReceiver<Bytes>,
        progress: watch::Sender<Position>,
    ) -> Result<(), Sealed> {
        // Even a header needs them. Until then the first ledger is as empty as a spare.
        self.journal.keys.wait_for_writing().await;
        self.adopt(first);
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        let (mut burst, mut was_waiting) = (Vec::new(), false);
        loop {
            self.carry_out_actions();
            let (committed, is_waiting) = (self.pipeline.committed(), self.pipeline.is_waiting());
            let has_moved =
                progress.send_if_modified(|told| std::mem::replace(told, committed) != committed);
            if std::mem::replace(&mut was_waiting, is_waiting) != is_waiting || has_moved {
                if self.probing.take().is_some() {
                    self.contact.end_wait();
                }
                let wait = if is_waiting { LOG_PROBE_EVERY } else { TICK };
                timer.as_mut().reset(Instant::now() + wait);
            }
            tokio::select! {
                biased;
                (index, event) = poll_fn(|cx| poll_ledgers(&mut self.ledgers, cx)) => {
                    self.pipeline.handle_event(index, event, Instant::now())?;
                }
                spare = self.linker.spare() => self.adopt(spare?),
                () = &mut timer => {
                    if is_waiting && self.probing.is_none() {
                        self.probe();
                    }
                    self.pipeline.handle_tick(Instant::now());
                    timer.as_mut().reset(Instant::now() + TICK);
                }
                count = queue.recv_many(&mut burst, BURST_ENTRIES) => {
                    if count == 0 {
                        return Ok(());
                    }
                    let now = Instant::now();
                    for entry in burst.drain(..) {
                        self.pipeline.handle_append(self.encryptor.encrypt(&entry).await, now);
                    }
                }
            }
        }
    }

    fn probe(&mut self) {
        let (ledgers, servers) = (self.journal.ledgers.clone(), self.servers.1.clone());
        let contact = self.contact.clone();
        let probing =
            tokio::spawn(async move { contact.maintain(|| ledgers.reaches(&servers)).await });
        self.probing = Some(AbortOnDropHandle::new(probing));
    }

    fn adopt(&mut self, Spare { index, writer }: Spare) {
        self.ledgers.insert(index, writer);
        self.pipeline.handle_spare(index, Instant::now());
    }

    fn carry_out_actions(&mut self) {
        const KNOWN: &str = "the pipeline names only ledgers that it was given";
        while let Some(action) = self.pipeline.poll_action() {
            match action {
                Action::Begin(index, start) => {
                    let header =
                        header::make(&self.journal.keys, LedgerId { log: self.log, index }, start);
                    self.ledgers.get_mut(&index).expect(KNOWN).append(header);
                }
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
        self.ledgers.values_mut().for_each(|it| it.set_has_spare(self.pipeline.has_spare()));
        if let Some(index) = self.pipeline.oldest_ledger().filter(|&it| Some(it) != self.servers.0)
        {
            self.servers = (Some(index), self.ledgers[&index].servers());
            if self.probing.is_some() {
                self.probe();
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
