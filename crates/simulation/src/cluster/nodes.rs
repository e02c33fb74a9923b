//! The real nodes, wired to the simulated world.

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Cache, Store};
use driftwood_controller::{Controller, Policy, Stores};
use driftwood_encryption::Keys;
use driftwood_executor::{CpuTimes, DraftListener, Executor, Monitor, Platform};
use driftwood_journal::{BookKeeper, Journal};
use driftwood_net::Network;
use driftwood_protocol::ClusterId;
use driftwood_protocol::control::{Memory, Status};
use driftwood_protocol::pressure::{Load, Pressure};
use driftwood_runtime::World;
use driftwood_worker::InProcess;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Cluster, bookie_address, rack};
use crate::full_memory::GUEST_BYTES;
use crate::guest;
use crate::history::Caches;
use crate::world::net::Tcp;
use crate::world::{self, Host, chance, sleep};

const CLUSTER: ClusterId = ClusterId(1);
/// As seldom as a real executor does.
const MEASURE_EVERY: Duration = Duration::from_secs(1);

impl Cluster {
    /// Runs the node that belongs on `host`, until it exits.
    pub(super) async fn run_node(self: &Arc<Self>, host: Host, terminate: CancellationToken) {
        match host {
            Host::Executor(_) => {
                let must_listen = self.history().all_listen;
                let (executor, listener) =
                    (self.executor(host), draft_listener(host, must_listen).await);
                self.on(host, |computer| computer.listens = listener.is_some());
                let ran = executor.run(listener, terminate).await;
                ran.expect("all nodes are of one build");
            }
            Host::Anchor(_) => self.run_anchor(host, terminate).await,
            Host::Controller(_) => self.run_controller(host).await,
            _ => {
                self.catalog.register(bookie_address(host), rack(host));
                self.disk(host).serve(bookie_address(host)).await;
            }
        }
    }

    fn executor(self: &Arc<Self>, host: Host) -> Executor {
        // Weak, as the cluster keeps the monitor.
        let cluster = Arc::downgrade(self);
        let monitor = Monitor::default().on_revocation(move |id, why| {
            cluster
                .upgrade()
                .inspect(|it| it.history().handle_revocation(id, why, it.flawed == Some(host)));
        });
        let cluster = Arc::downgrade(self);
        let monitor = monitor.on_status(move |id, status| {
            let Some(cluster) = cluster.upgrade() else { return };
            let mut history = cluster.history();
            history.subject(id.program).has_run_on_faulty_processor |=
                cluster.flawed == Some(host) && matches!(status, Status::Running(_));
            history.handle_status(id, status);
        });
        self.on(host, |computer| computer.executor = Some(monitor.clone()));
        // Each boot of a machine counts its uptime from somewhere else.
        let (started, uptime_then) = (Instant::now(), chance::millis(0..1_000_000));
        let (cluster, runtime) = (self.clone(), Handle::current());
        let overloaded_until = self.history().overloaded_until;
        let measured = Default::default();
        let platform = Arc::new(Hardware {
            cluster,
            host,
            runtime,
            started,
            uptime_then,
            overloaded_until,
            measured,
        });
        let workers = InProcess {
            engine: guest::engine(),
            world: platform.clone(),
            delay: Arc::new(job_time),
        };
        let keys = no_keys();
        Executor {
            cluster: CLUSTER,
            name: host.to_string(),
            rack: rack(host),
            zone: self.zone(host),
            machine: Default::default(),
            controllers: self.control_addresses(),
            module_dir: None,
            limits: self.limits,
            engine: guest::engine(),
            compiler: Arc::new(guest::engine()),
            journal: self.journal(&keys),
            marks: Default::default(),
            cache: self.open_cache(host, Store::new(Arc::new(self.objects.clone()), keys.clone())),
            keys,
            network: Arc::new(Tcp),
            launcher: self.workers(host).launcher(workers, self.flawed == Some(host)),
            platform,
            monitor,
        }
    }

    /// Some executors keep nothing on disk. One that has done so goes on, as it may have last copies.
    fn open_cache(&self, host: Host, store: Store) -> Cache {
        // Layers here are tiny, and would never be paged in with a real stride.
        let [units, at_once] = [(); 2].map(|()| chance::pick(&[1, 4]));
        let unit_bytes = chance::pick(&[256, 1024, 1 << 20]);
        let store = store.with_stride(driftwood_checkpoint::Stride { unit_bytes, units, at_once });
        let disk = self.cache_disk(host);
        let is_drawn = !disk.keys().is_empty() || !chance::one_in(5);
        let caches = self.history().caches;
        let keeps_copies = match caches {
            Caches::None => false,
            Caches::Most => is_drawn,
            Caches::AllButTheFirst => host != Host::Executor(0),
            Caches::All => true,
        };
        self.history().has_executor_without_cache |= !keeps_copies;
        let cache =
            if keeps_copies { Cache::new(disk, store, u64::MAX) } else { Cache::none(store) };
        self.on(host, |computer| computer.cache = Some(cache.clone()));
        cache
    }

    async fn run_controller(self: &Arc<Self>, host: Host) {
        let cluster = self.clone();
        let config = driftwood_controller::Config {
            name: host.to_string(),
            control_listen: format!("{host}:1"),
            advertise: host.to_string(),
            api_url: format!("http://{host}"),
            // With so few, a new leader gives orders before it has asked about every program, as in a large cluster.
            policy: Policy {
                restated_per_tick: if crate::world::chance::one_in(2) { 1 } else { usize::MAX },
                lists_share: match self.history().reads_lists_slowly {
                    true => Duration::ZERO,
                    false => Policy::default().lists_share,
                },
                ..Policy::default()
            },
            vault: guest::vault(),
            network: Arc::new(Tcp),
            rng: StdRng::seed_from_u64(chance::bits()),
            wall: Arc::new(move || cluster.wall(host)),
        };
        let keys = no_keys();
        self.controller_keys.lock().push(keys.clone());
        let stores = Stores {
            metadata_disks: None,
            metadata: Arc::new(self.metadata.clone()),
            journal: self.journal(&keys),
            store: Store::new(Arc::new(self.objects.clone()), keys.clone()),
            keys,
        };
        let controller = Controller::bind(config, stores).await.expect("its address is free");
        self.on(host, |computer| computer.controller = Some(controller.handle()));
        let Err(error) = controller.run(CLUSTER).await;
        world::violate(error);
    }

    fn journal(&self, keys: &Keys) -> Journal {
        let client =
            driftwood_bookkeeper::Client::new(Arc::new(self.catalog.clone()), Arc::new(Tcp));
        Journal::new(
            Arc::new(BookKeeper::new(client)),
            Arc::new(self.metadata.clone()),
            keys.clone(),
        )
        .with_rolling(self.rolling)
    }

    pub(super) fn control_addresses(&self) -> Vec<String> {
        self.all(Host::Controller).iter().map(|host| format!("{host}:1")).collect()
    }
}

fn no_keys() -> Keys {
    Keys::new(StdRng::seed_from_u64(chance::bits()))
}

/// Some executors do without, as those started with no `--listen` do.
async fn draft_listener(host: Host, must_listen: bool) -> Option<DraftListener> {
    let listener = Tcp.listen(&format!("{host}:1")).await.expect("the port is free");
    (!chance::one_in(6) || must_listen).then(|| DraftListener { listener, host: host.to_string() })
}

struct Hardware {
    cluster: Arc<Cluster>,
    host: Host,
    runtime: Handle,
    started: Instant,
    uptime_then: Duration,
    overloaded_until: Duration,
    /// Its memory as it was last measured, and when that was.
    measured: parking_lot::Mutex<(Memory, Duration)>,
}

impl World for Hardware {
    fn uptime(&self) -> Duration {
        // Other processes ask too, through the monitor. Each runtime's clock starts at the real time.
        let _own_clock = self.runtime.enter();
        self.uptime_then + self.started.elapsed()
    }

    fn wall(&self) -> Duration {
        self.cluster.wall(self.host)
    }

    fn entropy(&self, out: &mut [u8]) {
        chance::fill(out);
    }
}

impl Platform for Hardware {
    fn cores(&self) -> usize {
        if self.overloaded_until.is_zero() { 2 } else { 1 }
    }

    /// Simulated guests use no CPU time. In an overload, an executor has a quarter of a core, and its own process takes that.
    fn cpu_times(&self) -> Option<CpuTimes> {
        let times = CpuTimes { allowed_millicores: 250, own: self.uptime(), ..CpuTimes::default() };
        (world::now() < self.overloaded_until).then_some(times)
    }

    /// That comes and goes in an overload.
    fn is_short_of_memory(&self) -> bool {
        world::now() < self.overloaded_until && (self.uptime().as_secs() / 3).is_multiple_of(4)
    }

    fn memory(&self) -> Memory {
        self.measured.lock().0
    }

    fn measured_memory(&self) -> (Memory, Duration) {
        let (capacity_bytes, now) = (self.cluster.history().capacity_bytes, self.uptime());
        let mut measured = self.measured.lock();
        if now >= measured.1 + MEASURE_EVERY {
            let workers = self.cluster.workers(self.host).count();
            let used_bytes = if capacity_bytes > 0 { workers * GUEST_BYTES } else { 0 };
            *measured = (Memory { capacity_bytes, used_bytes }, now);
        }
        *measured
    }

    fn bytes_per_core_second(&self) -> f64 {
        if self.cluster.history().has_slow_bases { 100e3 } else { 100e6 }
    }

    fn always_gathers(&self) -> bool {
        true
    }

    /// Calm, busy and overloaded in turn, so that faults meet every length of tick.
    fn pretended_pressure(&self) -> Option<Pressure> {
        let demand_millicores = match self.uptime().as_secs() % 15 {
            0..7 => 300,
            7..9 => 800,
            _ => 1_200,
        };
        Some(Pressure {
            load: Load { demand_millicores, supply_millicores: 1_000 },
            ..Pressure::default()
        })
    }

    fn spawn_blocking(&self, _: bool, job: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async {
            sleep(job_time()).await;
            job();
        });
    }
}

fn job_time() -> Duration {
    chance::millis(0..if chance::one_in(30) { 400 } else { 3 })
}
