//! Starts and kills controllers, and executors that only pretend to run programs.

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Store;
use driftwood_controller::{Config, Controller, Handle, Leadership, Policy, Stores, Vault};
use driftwood_journal::Journal;
use driftwood_metadata::Memory;
use driftwood_net::{Uplink, UplinkEvent};
use driftwood_protocol::audit::{Check, Condition, Findings, OwnCopy};
use driftwood_protocol::control::{Hello, Order, Recovery, Report, Role, Status, Vitals};
use driftwood_protocol::copy::{Encoded, Reply};
use driftwood_protocol::holding::{Holding, Supply};
use driftwood_protocol::rewind::NotFound;
use driftwood_protocol::trace;
use driftwood_protocol::{Boot, ClusterId, FormatRange, Position};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::fakes::{FaultyMetadata, MemoryNetwork};

pub const CLUSTER: ClusterId = ClusterId(1);

pub struct Rig {
    pub network: Arc<MemoryNetwork>,
    pub metadata: Memory,
    pub journal: Journal,
    pub store: Store,
    /// What its executors report.
    pub vitals: Vitals,
}

pub struct Running {
    pub handle: Handle,
    pub metadata: Arc<FaultyMetadata>,
    pub task: JoinHandle<()>,
}

impl Running {
    /// Waits until it has found its place.
    pub async fn start(controller: Controller, metadata: Arc<FaultyMetadata>) -> Self {
        let handle = controller.handle();
        let task =
            tokio::spawn(async move { panic!("{}", controller.run(CLUSTER).await.unwrap_err()) });
        let running = Self { handle, metadata, task };
        until("it leads or follows", async || running.leads() || running.follows()).await;
        running
    }

    pub fn leads(&self) -> bool {
        matches!(*self.handle.leadership().borrow(), Leadership::Leading(_))
    }

    pub fn follows(&self) -> bool {
        matches!(*self.handle.leadership().borrow(), Leadership::Following { .. })
    }
}

impl Rig {
    pub fn stores(&self) -> Stores {
        let (journal, store) = (self.journal.clone(), self.store.clone());
        let keys = store.keys().clone();
        Stores {
            metadata: Arc::new(self.metadata.clone()),
            journal,
            store,
            keys,
            metadata_disks: None,
        }
    }

    pub fn new() -> Self {
        let metadata = Memory::new();
        let ledgers = Arc::new(driftwood_journal::Memory::new());
        let store = Store::memory();
        let journal = Journal::new(ledgers, Arc::new(metadata.clone()), store.keys().clone());
        Self { network: Arc::default(), metadata, journal, store, vitals: Vitals::default() }
    }

    pub fn config(&self, name: &str, api_url: &str) -> Config {
        let began_at = tokio::time::Instant::now();
        Config {
            name: name.into(),
            control_listen: format!("{name}:1"),
            advertise: name.into(),
            api_url: api_url.into(),
            policy: Policy::default(),
            vault: Vault::new(b"key"),
            network: self.network.clone(),
            rng: StdRng::seed_from_u64(name.bytes().map(u64::from).sum()),
            wall: Arc::new(move || began_at.elapsed()),
        }
    }

    /// Makes `c0` or `c1`, and its view of the metadata store.
    pub async fn bind(&self, name: &str, api_url: &str) -> (Controller, Arc<FaultyMetadata>) {
        let config = self.config(name, api_url);
        let metadata = FaultyMetadata::new(self.metadata.clone());
        let stores = Stores { metadata: metadata.clone(), ..self.stores() };
        (Controller::bind(config, stores).await.unwrap(), metadata)
    }

    /// Starts `c0` or `c1`, and waits until it has found its place.
    pub async fn controller(&self, name: &str, api_url: &str) -> Running {
        let (controller, metadata) = self.bind(name, api_url).await;
        Running::start(controller, metadata).await
    }

    /// Connects the executor `e{boot}`, for as long as the set of tasks is kept.
    pub fn uplink(
        &self,
        cluster: ClusterId,
        boot: u64,
    ) -> (mpsc::UnboundedSender<Report>, mpsc::Receiver<UplinkEvent<Order>>, JoinSet<()>) {
        let name = format!("e{boot}");
        let uplink = Uplink {
            followers: Arc::default(),
            network: self.network.clone(),
            controllers: vec!["c0:1".into(), "c1:1".into()],
            hello: Hello {
                cluster: Some(cluster),
                rack: name.clone(),
                zone: None,
                machine: Default::default(),
                name,
                boot: Boot(boot),
                role: Role::Executor,
                formats: FormatRange::SUPPORTED,
            },
            log_progress: Some(Box::new(Default::default)),
        };
        let (reports, outgoing) = mpsc::unbounded_channel();
        let (events, orders) = mpsc::channel(16);
        let mut tasks = JoinSet::new();
        let vitals = self.vitals.clone();
        tasks.spawn(uplink.run(move || Report::Vitals(vitals.clone()), outgoing, events));
        (reports, orders, tasks)
    }

    /// Starts the executor `e{boot}`.
    pub fn executor(&self, boot: u64) -> JoinHandle<()> {
        let (reports, mut orders, uplink) = self.uplink(CLUSTER, boot);
        let journal = self.journal.clone();
        tokio::spawn(async move {
            let (_uplink, _log) = (uplink, journal.create(Boot(boot)).await);
            while let Some(event) = orders.recv().await {
                let UplinkEvent::Message(order) = event else { continue };
                answer(order).into_iter().for_each(|report| _ = reports.send(report));
            }
        })
    }
}

fn answer(order: Order) -> Vec<Report> {
    let running = |id| Report::Status(id, Status::Running(Recovery::default()));
    match order {
        Order::Sync(page) => {
            let statuses = page.items.iter().map(|it| running(it.incarnation()));
            statuses.chain(page.is_last.then(|| Report::Leftovers(Vec::new()))).collect()
        }
        Order::Hold(id, _) => {
            let supply = Supply::Current(Default::default());
            vec![Report::Holding(vec![(id, Holding { supply, reach: None, on_disk: None })])]
        }
        Order::Check(Check { ticket, subject, objects, .. }) => {
            let conditions = objects.into_iter().map(|object| (object, Condition::Sound)).collect();
            let (rewritten, own_copy) = (Vec::new(), OwnCopy::Verified);
            let (lacks_records, drafts) = Default::default();
            vec![Report::Checked(Findings {
                ticket,
                subject,
                conditions,
                rewritten,
                own_copy,
                lacks_records,
                drafts,
            })]
        }
        Order::Assign(it) => vec![running(it.incarnation())],
        Order::Modules(driftwood_protocol::Page { items, is_first, is_last }) => {
            let items = items.into_iter().map(|(module, _)| module).collect();
            vec![Report::Modules(driftwood_protocol::Page { items, is_first, is_last })]
        }
        Order::Permit(id, permit) => vec![Report::AccessKnown(id, permit.access.version)],
        Order::Copy { request, .. } => {
            vec![Report::Copied(
                request,
                Some(Encoded::new(&Reply { id: 1, outcome: Ok(Vec::new()) })),
            )]
        }
        Order::Credentials(it) => vec![Report::CredentialsPassed(it.version)],
        Order::Locate(question) => vec![Report::Located(question, Position(0))],
        Order::DryRun(request, _) => vec![Report::Tried(request, Ok(Box::default()))],
        Order::Review(question, _) => {
            let refusal = NotFound::Refused { why: "it has had no turn".into(), choices: vec![] };
            vec![Report::Reviewed(question, Err(refusal))]
        }
        Order::ReadPast(request, poll, _) => {
            let findings = match poll.question {
                trace::Question::Turns(_) => Ok(trace::Findings::Turns(Default::default())),
                _ => Err(trace::Unread::NotYet),
            };
            let piece = Encoded(trace::Findings::encode(&findings));
            vec![Report::PastRead(request, trace::Polled::Piece { piece, bytes_left: 0 })]
        }
        Order::Release(id, _) => vec![Report::Status(id, Status::Released(Position(0)))],
        Order::Stop(id) => {
            let stopped = driftwood_protocol::control::Outcome::Stopped;
            vec![Report::Status(id, Status::Ended(Position(0), stopped))]
        }
        _ => Vec::new(),
    }
}

pub async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), poll).await.unwrap_or_else(|_| panic!("never: {what}"));
}
