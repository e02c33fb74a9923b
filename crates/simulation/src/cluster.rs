//! The machines, and the real nodes that run on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_anchor::{Anchor, Membership, Trust};
use driftwood_checkpoint::{Cache, Store};
use driftwood_controller::{Controller, Handle, Leadership, Policy, Stores, Vault};
use driftwood_executor::{Door, Executor, Limit, Machine, Pace, Urgency};
use driftwood_journal::{BookKeeper, Journal, Rolling};
use driftwood_net::Network;
use driftwood_protocol::Boot;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;

use crate::guest::{self, BUILD};
use crate::history::History;
use crate::stores::{Catalog, Disk, Metadata, Objects, Service};
use crate::world::net::Tcp;
use crate::world::{self, Host, Pid, chance, now, sleep, tally};

const RACKS: u8 = 3;
/// Longer than a stall may be, so that the kill hides none.
const TERMINATE_WITHIN: Duration = Duration::from_secs(50);
const FLAWED_ARTIFACT_KEY: &str = "flawed";

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub metadata_service: Service,
    pub store_service: Service,
    pub metadata: Metadata,
    pub catalog: Catalog,
    pub objects: Objects,
    pub pace: Pace,
    /// The scale of users' and servers' pauses.
    pub tempo_ms: u64,
    /// An executor that computes wrongly.
    pub flawed: Option<Host>,
    rolling: Rolling,
    machines: Mutex<BTreeMap<Host, Computer>>,
    history: Mutex<History>,
}

#[derive(Default)]
struct Computer {
    process: Option<Pid>,
    down_until: Duration,
    terminate: CancellationToken,
    wall_at_start: Duration,
    disk: Disk,
    controller: Option<Handle>,
}

impl Cluster {
    /// Draws a cluster's size and settings, and starts it. Every period is far shorter than in
    /// production, so that a few seconds hold many checkpoints, sleeps and ledgers.
    pub fn start(tempo_ms: u64, may_be_flawed: bool) -> Arc<Self> {
        let hosts = (0..chance::pick(&[3, 3, 4])).map(Host::Bookie);
        let hosts = hosts.chain((0..chance::pick(&[2, 2, 3])).map(Host::Controller));
        let hosts = hosts.chain((0..chance::pick(&[2, 3, 3, 4])).map(Host::Executor));
        let hosts: Vec<_> =
            hosts.chain((0..chance::pick(&[1, 2, 2, 2, 3])).map(Host::Anchor)).collect();
        let (metadata_service, store_service) =
            (Service::new(Host::Metadata), Service::new(Host::Store));
        let cluster = Arc::new(Self {
            metadata: Metadata::new(metadata_service.clone()),
            catalog: Catalog::new(metadata_service.clone()),
            objects: Objects::new(store_service.clone()),
            metadata_service,
            store_service,
            pace: pace(),
            tempo_ms,
            flawed: (may_be_flawed && chance::one_in(12)).then_some(Host::Executor(0)),
            rolling: Rolling {
                full_bytes: chance::pick(&[2 << 10, 16 << 10, 64 << 20]),
                idle_age: chance::millis(1_000..8_000),
                ..Rolling::default()
            },
            machines: Mutex::new(hosts.iter().map(|&host| (host, Computer::default())).collect()),
            history: Mutex::default(),
            hosts,
        });
        tracing::info!(hosts = ?cluster.hosts, pace = ?cluster.pace, flawed = ?cluster.flawed);
        cluster.objects.insert(&BUILD.artifact_key, BUILD.artifact.clone());
        cluster.objects.insert(FLAWED_ARTIFACT_KEY, BUILD.flawed_artifact.clone());
        for &host in &cluster.hosts {
            cluster.set_wall_clock(host);
            cluster.boot(host);
        }
        cluster
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// The machines of one role, given as a constructor such as `Host::Anchor`.
    pub fn all(&self, role: fn(u8) -> Host) -> Vec<Host> {
        (0..).map(role).take_while(|host| self.hosts.contains(host)).collect()
    }

    pub fn process(&self, host: Host) -> Option<Pid> {
        self.machines.lock().get(&host)?.process
    }

    pub fn disk(&self, host: Host) -> Disk {
        self.on(host, |computer| computer.disk.clone())
    }

    /// The controllers that think they lead.
    pub fn leaders(&self) -> Vec<(Host, Handle)> {
        let machines = self.machines.lock();
        let handles =
            machines.iter().filter_map(|(host, it)| Some((*host, it.controller.clone()?)));
        handles
            .filter(|(_, it)| matches!(*it.leadership().borrow(), Leadership::Leading(_)))
            .collect()
    }

    /// Sets a machine's wall clock to somewhere within two hours of the others'.
    pub fn set_wall_clock(&self, host: Host) {
        let wall = Duration::from_secs(1_800_000_000) + chance::millis(0..7_200_000);
        self.on(host, |computer| computer.wall_at_start = wall);
    }

    /// Asks the node to end, as `SIGTERM` does, and kills it if it is still there much later.
    pub fn terminate(self: &Arc<Self>, host: Host) {
        self.on(host, |computer| computer.terminate.cancel());
        let (cluster, asked) = (self.clone(), self.process(host));
        world::at(now() + TERMINATE_WITHIN, move || {
            if matches!(host, Host::Executor(_)) && asked.is_some_and(Pid::is_alive) {
                cluster.kill(host, now());
            }
        });
    }

    /// Kills the node, and starts it again at `until`.
    pub fn kill(self: &Arc<Self>, host: Host, until: Duration) {
        self.shut_down(host, until).into_iter().for_each(world::kill);
    }

    /// Like [`Self::kill`], but peers are not told, and what was not synced is lost.
    pub fn cut_power(self: &Arc<Self>, host: Host, until: Duration) {
        self.disk(host).revert_to(now());
        self.shut_down(host, until).into_iter().for_each(|pid| world::cut_power(pid, until));
    }

    fn shut_down(self: &Arc<Self>, host: Host, until: Duration) -> Option<Pid> {
        let cluster = self.clone();
        world::at(until, move || cluster.boot(host));
        self.catalog.mourn(bookie_address(host));
        self.on(host, |computer| {
            computer.down_until = computer.down_until.max(until);
            computer.controller = None;
            computer.process.take()
        })
    }

    fn on<T>(&self, host: Host, act: impl FnOnce(&mut Computer) -> T) -> T {
        act(self.machines.lock().get_mut(&host).expect("the machine is in the cluster"))
    }

    fn boot(self: &Arc<Self>, host: Host) {
        if self.on(host, |computer| computer.process.is_some() || computer.down_until > now()) {
            return;
        }
        let (cluster, terminate) = (self.clone(), CancellationToken::new());
        self.on(host, |computer| computer.terminate = terminate.clone());
        let pid = world::spawn(host, async move {
            match host {
                Host::Executor(_) => cluster.executor(host).run(door(host).await, terminate).await,
                Host::Anchor(_) => cluster.run_anchor(host, terminate).await,
                Host::Controller(_) => cluster.run_controller(host).await,
                _ => {
                    cluster.catalog.register(bookie_address(host), rack(host));
                    cluster.disk(host).serve(bookie_address(host)).await;
                }
            }
            tracing::info!("the process has ended");
            cluster.kill(host, now() + chance::millis(10..500));
        });
        self.on(host, |computer| computer.process = Some(pid));
    }

    fn executor(self: &Arc<Self>, host: Host) -> Executor {
        let objects = match self.flawed == Some(host) {
            true => self.objects.mixing_up(&BUILD.artifact_key, FLAWED_ARTIFACT_KEY),
            false => self.objects.clone(),
        };
        Executor {
            name: host.to_string(),
            rack: rack(host),
            controllers: self.control_addresses(),
            module_dir: None,
            pace: self.pace,
            engine: guest::engine(),
            journal: self.journal(),
            cache: Cache::none(Store::new(Arc::new(objects))),
            network: Arc::new(Tcp),
            machine: Arc::new(Hardware { cluster: self.clone(), host }),
            monitor: Default::default(),
        }
    }

    async fn run_anchor(&self, host: Host, terminate: CancellationToken) {
        thread_local!(static TRUST: Trust = Trust::nobody());
        let config = driftwood_anchor::Config {
            boot: Boot(chance::bits()),
            listen: user_address(host),
            link_listen: format!("{host}:2"),
            advertise: None,
            cluster: Arc::new(Tcp),
            outside: Arc::new(Tcp),
            trust: TRUST.with(Trust::clone),
        };
        let (name, controllers) = (host.to_string(), self.control_addresses());
        let anchor = Anchor::bind(config).await.expect("its addresses are free");
        let membership = Membership { name, rack: rack(host), controllers };
        if anchor.serve(membership, terminate.cancelled()).await.is_err() {
            tally("anchors evicted");
            self.history().handle_eviction(host);
        }
    }

    async fn run_controller(&self, host: Host) {
        let config = driftwood_controller::Config {
            name: host.to_string(),
            control_listen: format!("{host}:1"),
            advertise: host.to_string(),
            api_url: format!("http://{host}"),
            policy: Policy::default(),
            vault: Vault::new(b"key"),
            network: Arc::new(Tcp),
            rng: StdRng::seed_from_u64(chance::bits()),
            wall: self.wall(host),
        };
        let stores = Stores {
            metadata: Arc::new(self.metadata.clone()),
            journal: self.journal(),
            store: Store::new(Arc::new(self.objects.clone())),
        };
        let controller = Controller::bind(config, stores).await.expect("its address is free");
        self.on(host, |computer| computer.controller = Some(controller.handle()));
        let Err(error) = controller.run().await;
        world::violate(error);
    }

    fn journal(&self) -> Journal {
        let client =
            driftwood_bookkeeper::Client::new(Arc::new(self.catalog.clone()), Arc::new(Tcp));
        Journal::new(Arc::new(BookKeeper::new(client)), Arc::new(self.metadata.clone()))
            .with_rolling(self.rolling)
    }

    fn control_addresses(&self) -> Vec<String> {
        self.all(Host::Controller).iter().map(|host| format!("{host}:1")).collect()
    }

    fn wall(&self, host: Host) -> Duration {
        self.on(host, |computer| computer.wall_at_start) + now()
    }
}

pub fn rack(host: Host) -> String {
    match host {
        Host::Executor(index)
        | Host::Anchor(index)
        | Host::Controller(index)
        | Host::Bookie(index) => {
            format!("rack{}", index % RACKS)
        }
        Host::Outside | Host::Metadata | Host::Store => String::new(),
    }
}

pub fn user_address(anchor: Host) -> String {
    format!("{anchor}:80")
}

fn bookie_address(bookie: Host) -> String {
    format!("{bookie}:3181")
}

struct Hardware {
    cluster: Arc<Cluster>,
    host: Host,
}

impl Machine for Hardware {
    fn wall(&self) -> Duration {
        self.cluster.wall(self.host)
    }

    fn entropy(&self, out: &mut [u8]) {
        chance::fill(out);
    }

    fn cores(&self) -> usize {
        2
    }

    fn is_short_of_memory(&self) -> bool {
        false
    }

    fn compute(&self, _: Urgency, job: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async {
            sleep(chance::millis(0..if chance::one_in(30) { 400 } else { 3 })).await;
            job();
        });
    }

    fn spawn_punctual(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

/// Far quicker than life, and as likely to be lopsided.
fn pace() -> Pace {
    let limit = |usual: Limit, oldest_ms: &[u64]| Limit {
        age: chance::millis(0..chance::pick(oldest_ms)),
        gap: chance::millis(50..500),
        ..usual
    };
    let usual = Pace::default();
    Pace {
        draft: limit(usual.draft, &[100, 1_000]),
        checkpoint: limit(usual.checkpoint, &[300, 2_000, 20_000]),
        sole_checkpoint: limit(usual.sole_checkpoint, &[300, 2_000, 20_000]),
        sleep_after: chance::millis(100..chance::pick(&[300, 3_000])),
    }
}

/// Some executors do without, as those of an older version would.
async fn door(host: Host) -> Option<Door> {
    let listener = Tcp.listen(&format!("{host}:1")).await.expect("the port is free");
    (!chance::one_in(6)).then(|| Door { listener, host: host.to_string() })
}
