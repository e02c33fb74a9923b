//! The task that creates a writer's ledgers and keeps its chain up to date, retrying for ever.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::Boot;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use crate::chain::{Chain, Segment};
use crate::{Error, Journal, LedgerId, LedgerWriter, Sealed};

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LONGEST_RETRY: Duration = Duration::from_millis(250);
/// How many ledgers in a row may be retired empty before creation slows down. One fault can break
/// all the open ledgers at once.
const EMPTY_LEDGERS_ALLOWED: u32 = 4;

/// An empty ledger that is in the chain, so that a sealer will fence it.
pub struct Spare {
    pub index: u64,
    pub writer: Box<dyn LedgerWriter>,
}

/// What the writer wants of the chain.
#[derive(Clone, Default)]
struct Requests {
    /// How many ledgers the log should have had by now.
    ledgers: u64,
    /// Not yet recorded. These cannot outnumber the open ledgers.
    retired: Vec<Segment>,
    /// How many ledgers in a row were retired empty.
    retired_empty: u32,
}

/// The chain as its writer knows it, by which this process reads the log without the metadata store.
struct OwnChain {
    journal: Journal,
    log: Boot,
    chain: Mutex<Arc<Chain>>,
}

impl OwnChain {
    /// It is the `stored` one, or the last that was, with the ledgers that have been retired since.
    fn update(&self, stored: Option<Chain>, requests: &watch::Sender<Requests>) {
        let mut own = self.chain.lock();
        let mut chain = stored.unwrap_or_else(|| Chain::clone(&own));
        if chain.advance(&requests.borrow().retired, None).is_ok() {
            *own = self.journal.recent_chains.put_own(self.log, chain);
        }
    }
}

pub struct Linker {
    own: Arc<OwnChain>,
    requests: watch::Sender<Requests>,
    spares: mpsc::Receiver<Spare>,
    _task: AbortOnDropHandle<()>,
}

impl Linker {
    /// Creates the log, and returns its first ledger.
    pub async fn start(journal: Journal, log: Boot) -> Result<(Self, Spare), Error> {
        let mut retry = Retry::new(log);
        // The chain comes first, or nobody could find the ledger if we died before linking it.
        let chain = loop {
            match journal.chains.register(log).await {
                Err(error @ Error::Unavailable(_)) => retry.after(&error).await,
                outcome => break outcome?,
            }
        };
        if chain.is_frozen() {
            return Err(Error::Sealed(log));
        }
        if chain.next_index() > 0 {
            return Err(Error::Exists(log));
        }

        let requests = watch::Sender::new(Requests { ledgers: 1, ..Requests::default() });
        let (ready, spares) = mpsc::channel(1);
        let own = Arc::new(OwnChain { journal: journal.clone(), log, chain: Mutex::default() });
        let task = Task {
            journal,
            log,
            requests: requests.clone(),
            ready,
            linked: 0,
            created: None,
            own: own.clone(),
        };
        let task = AbortOnDropHandle::new(tokio::spawn(task.run()));
        let mut linker = Self { own, requests, spares, _task: task };
        let first = linker.spare().await.map_err(|Sealed| Error::Sealed(log))?;
        Ok((linker, first))
    }

    pub fn prepare_spare(&self) {
        self.requests.send_modify(|requests| requests.ledgers += 1);
    }

    pub fn retire(&self, segment: Segment) {
        self.requests.send_modify(|requests| {
            requests.retired_empty =
                if segment.range.is_empty() { requests.retired_empty + 1 } else { 0 };
            requests.retired.push(segment);
        });
        self.own.update(None, &self.requests);
    }

    /// The next spare that was asked for. Cancel-safe.
    pub async fn spare(&mut self) -> Result<Spare, Sealed> {
        self.spares.recv().await.ok_or(Sealed)
    }
}

struct Task {
    journal: Journal,
    log: Boot,
    requests: watch::Sender<Requests>,
    ready: mpsc::Sender<Spare>,
    /// How many ledgers are known to be in the chain.
    linked: u64,
    /// The next ledger, between its creation and its linking.
    created: Option<Box<dyn LedgerWriter>>,
    own: Arc<OwnChain>,
}

impl Task {
    async fn run(mut self) {
        let mut requests = self.requests.subscribe();
        let mut retry = Retry::new(self.log);
        loop {
            let has_work = |requests: &Requests| {
                requests.ledgers > self.linked || !requests.retired.is_empty()
            };
            requests.wait_for(has_work).await.map(drop).expect("this task holds a sender");
            // Even with no ledger to be had, look at the chain: that is how a seal gets noticed.
            let outage = self.journal.outage.clone();
            let attempt = async {
                let created = self.create().await;
                self.record().await.and(created)
            };
            match outage.watch(attempt).await {
                Ok(()) => retry.reset(),
                Err(Error::Sealed(_)) => break,
                Err(error) => retry.after(&error).await,
            }
        }
        // The sealer cannot know of a ledger that never made it into the chain.
        let chain = self.journal.chains.get(self.log).await;
        if chain.is_ok_and(|chain| chain.next_index() <= self.linked) {
            self.journal.ledgers.delete(self.next_id()).await.ok();
        }
    }

    fn next_id(&self) -> LedgerId {
        LedgerId { log: self.log, index: self.linked }
    }

    async fn create(&mut self) -> Result<(), Error> {
        let Requests { ledgers, retired_empty, .. } = *self.requests.borrow();
        if ledgers > self.linked && self.created.is_none() {
            // A store that creates ledgers but takes no entries must not cause a busy loop of new
            // ledgers.
            if retired_empty > EMPTY_LEDGERS_ALLOWED {
                sleep(LONGEST_RETRY).await;
            }
            self.created = Some(self.journal.ledgers.create(self.next_id()).await?);
        }
        Ok(())
    }

    /// Writes the retired ledgers and the new one to the chain at once.
    async fn record(&mut self) -> Result<(), Error> {
        let retired = self.requests.borrow().retired.clone();
        let (log, new) = (self.log, self.created.is_some().then_some(self.linked));
        let linked = self.linked;
        let advanced = self.journal.chains.update(log, |chain| {
            // A chain that has lost count of our ledgers has been deleted and forgotten.
            if chain.next_index() < linked {
                return Err(Error::Sealed(log));
            }
            chain.advance(&retired, new).map_err(|Sealed| Error::Sealed(log))
        });
        self.own.update(Some(advanced.await?), &self.requests);
        self.requests.send_modify(|requests| drop(requests.retired.drain(..retired.len())));
        if let Some(writer) = self.created.take() {
            self.ready.send(Spare { index: self.linked, writer }).await.ok();
            self.linked += 1;
        }
        Ok(())
    }
}

/// Backs off, and logs an outage once rather than at every attempt.
struct Retry {
    log: Boot,
    delay: Duration,
}

impl Retry {
    fn new(log: Boot) -> Self {
        Self { log, delay: FIRST_RETRY }
    }

    async fn after(&mut self, error: &Error) {
        if self.delay == FIRST_RETRY {
            warn!(log = %self.log, %error, "cannot extend the log; retrying until it can be");
        }
        sleep(self.delay).await;
        self.delay = LONGEST_RETRY.min(self.delay * 2);
    }

    fn reset(&mut self) {
        if std::mem::replace(&mut self.delay, FIRST_RETRY) != FIRST_RETRY {
            info!(log = %self.log, "the log can be extended again");
        }
    }
}
