//! The real nodes, wired to the simulated world.

use std::sync::Arc;
use std::time::Duration;

use driftwood_anchor::{Anchor, Membership, Trust};
use driftwood_checkpoint::{Cache, Store};
use driftwood_controller::{Controller, Policy, Stores};
use driftwood_executor::{Door, Executor, Machine, Monitor, Urgency};
use driftwood_journal::{BookKeeper, Journal};
use driftwood_net::Network;
use driftwood_protocol::Boot;
use futures::future::BoxFuture;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;

use super::{Cluster, FLAWED_ARTIFACT_KEY, bookie_address, rack, user_address};
use crate::guest::{self, BUILD};
use crate::world::net::Tcp;
use crate::world::{self, Host, chance, sleep, tally};

impl Cluster {
    /// Runs the node that belongs on `host`, until it exits.
    pub(super) async fn run_node(self: &Arc<Self>, host: Host, terminate: CancellationToken) {
        match host {
            Host::Executor(_) => {
                let ran = self.executor(host).run(executor_listener(host).await, terminate).await;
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
        let objects = match self.flawed == Some(host) {
            true => self.objects.mixing_up(&BUILD.artifact_key, FLAWED_ARTIFACT_KEY),
            false => self.objects.clone(),
        };
        // Weak, as the cluster keeps the monitor.
        let cluster = Arc::downgrade(self);
        let monitor = Monitor::default().on_revocation(move |id, why| {
            cluster.upgrade().inspect(|cluster| cluster.history().handle_revocation(id, why));
        });
        self.on(host, |computer| computer.executor = Some(monitor.clone()));
        Executor {
            name: host.to_string(),
            rack: rack(host),
            controllers: self.control_addresses(),
            module_dir: None,
            pace: self.pace,
            engine: guest::engine(),
            journal: self.journal(),
            cache: self.open_cache(host, Store::new(Arc::new(objects))),
            network: Arc::new(Tcp),
            machine: Arc::new(Hardware { cluster: self.clone(), host }),
            monitor,
        }
    }

    /// Some executors keep nothing on disk. One that has done so goes on, as it may have last copies.
    fn open_cache(&self, host: Host, store: Store) -> Cache {
        let disk = self.cache_disk(host);
        let keeps_copies = !disk.keys().is_empty() || !chance::one_in(5);
        let cache =
            if keeps_copies { Cache::new(disk, store, u64::MAX) } else { Cache::none(store) };
        self.on(host, |computer| computer.cache = Some(cache.clone()));
        cache
    }

    async fn run_anchor(&self, host: Host, terminate: CancellationToken) {
        thread_local!(static TRUST: Trust = Trust::nobody());
        let boot = Boot(chance::bits());
        self.history().handle_anchor_started(world::current(), boot);
        let config = driftwood_anchor::Config {
            boot,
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
            self.history().handle_eviction(world::current());
        }
    }

    async fn run_controller(&self, host: Host) {
        let config = driftwood_controller::Config {
            name: host.to_string(),
            control_listen: format!("{host}:1"),
            advertise: host.to_string(),
            api_url: format!("http://{host}"),
            policy: Policy::default(),
            vault: guest::vault(),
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
}

/// Some executors do without, as those started with no `--listen` do.
async fn executor_listener(host: Host) -> Option<Door> {
    let listener = Tcp.listen(&format!("{host}:1")).await.expect("the port is free");
    (!chance::one_in(6)).then(|| Door { listener, host: host.to_string() })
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
