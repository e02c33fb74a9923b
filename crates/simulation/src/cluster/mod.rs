//! The machines, which are started, killed and started again.

mod anchors;
mod chains;
mod copies;
mod deletions;
mod drops;
mod holders;
mod nodes;
mod workers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Cache;
use driftwood_controller::{Handle, Leadership};
use driftwood_encryption::{Keys, Place};
use driftwood_executor::{CheckpointLimits, Monitor, TailLimit};
use driftwood_journal::Rolling;
use driftwood_protocol::control::millis;
use driftwood_protocol::timeouts::LOG_SUSPECT_AFTER;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use self::deletions::Unproved;
use self::workers::Workers;
use crate::guest::Build;
use crate::history::{History, Impairment, Refusals};
use crate::stores::{CacheDisk, Catalog, Disk, Metadata, Objects, Service};
use crate::world::{self, Host, Pid, chance, net, now};

const RACKS: u8 = 3;
/// Longer than a stall may be, so that the kill hides none.
const TERMINATE_WITHIN: Duration = Duration::from_secs(50);
const TRACK_EVERY: Duration = Duration::from_millis(100);

/// Whether users take one turn at a time, and stay away for so long that programs are left to the store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lulls {
    None,
    Plain,
    /// Some have the program set an alarm as they leave.
    WithAlarms,
}

pub struct Cluster {
    pub hosts: Vec<Host>,
    pub metadata_service: Service,
    pub store_service: Service,
    pub metadata: Metadata,
    pub catalog: Catalog,
    pub objects: Objects,
    pub limits: CheckpointLimits,
    /// The scale of users' and servers' pauses.
    pub tempo_ms: u64,
    pub lulls: Lulls,
    pub refusals: Refusals,
    /// An executor that computes wrongly.
    flawed: Option<Host>,
    /// Racks are dealt over so many.
    zones: u8,
    rolling: Rolling,
    machines: Mutex<BTreeMap<Host, Computer>>,
    /// Those of every controller that has run.
    controller_keys: Mutex<Vec<Keys>>,
    history: Mutex<History>,
    unproved: Mutex<Unproved>,
}

#[derive(Default)]
struct Computer {
    process: Option<Pid>,
    down_until: Duration,
    terminate: CancellationToken,
    replace: Arc<Notify>,
    wall_at_start: Duration,
    disk: Disk,
    cache_disk: CacheDisk,
    cache: Option<Cache>,
    /// Whether other executors can feed this one, and borrow from it.
    listens: bool,
    controller: Option<Handle>,
    executor: Option<Monitor>,
    anchor: Option<driftwood_anchor::Monitor>,
    workers: Workers,
}

impl Cluster {
    /// Draws a cluster's size and settings, and starts it. Every period is far shorter than in
    /// production, so that a few seconds hold many checkpoints, sleeps and ledgers.
    pub fn start(
        tempo_ms: u64,
        lulls: Lulls,
        may_be_flawed: bool,
        executors: Option<u8>,
        adjust: impl FnOnce(CheckpointLimits) -> CheckpointLimits,
    ) -> Arc<Self> {
        let hosts = (0..chance::pick(&[3, 3, 4])).map(Host::Bookie);
        let hosts = hosts.chain((0..chance::pick(&[2, 2, 3])).map(Host::Controller));
        let executors = executors.unwrap_or_else(|| chance::pick(&[2, 3, 3, 4, 4, 5]));
        let hosts = hosts.chain((0..executors).map(Host::Executor));
        let hosts: Vec<_> =
            hosts.chain((0..chance::pick(&[1, 2, 2, 2, 3])).map(Host::Anchor)).collect();
        let (metadata_service, store_service) =
            (Service::new(Host::Metadata), Service::new(Host::Store));
        let flawed = (may_be_flawed && chance::one_in(12)).then_some(Host::Executor(0));
        let refusals = Refusals::default();
        let computer =
            || Computer { workers: Workers::new(refusals.clone()), ..Computer::default() };
        let cluster = Arc::new(Self {
            metadata: Metadata::new(metadata_service.clone()),
            catalog: Catalog::new(metadata_service.clone()),
            objects: Objects::new(store_service.clone()),
            metadata_service,
            store_service,
            limits: adjust(match lulls {
                Lulls::None => limits(),
                _ => CheckpointLimits {
                    sleep_after: chance::millis(50..300),
                    store_only_after: chance::millis(0..300),
                    ..limits()
                },
            }),
            lulls,
            tempo_ms,
            flawed,
            zones: chance::pick(&[1, 2, RACKS]),
            rolling: Rolling {
                full_bytes: chance::pick(&[2 << 10, 16 << 10, 64 << 20]),
                idle_age: chance::millis(1_000..8_000),
                ..Rolling::default()
            },
            machines: Mutex::new(hosts.iter().map(|&host| (host, computer())).collect()),
            refusals: refusals.clone(),
            controller_keys: Mutex::default(),
            unproved: Mutex::default(),
            history: Mutex::new(History::new(hosts.clone())),
            hosts,
        });
        tracing::info!(hosts = ?cluster.hosts, limits = ?cluster.limits, flawed = ?cluster.flawed);
        for &host in &cluster.hosts {
            cluster.set_wall_clock(host);
            cluster.boot(host);
        }
        cluster.clone().track_dead_anchors();
        cluster.judge_deletions();
        tokio::spawn(cluster.clone().judge_drops());
        cluster
    }

    /// Keeps telling the history which dead anchors an executor may still open streams through:
    /// those that it has a connection to, or is trying to reach.
    fn track_dead_anchors(self: Arc<Self>) {
        let is_known = |anchor, boot| {
            let machines = self.machines.lock();
            let mut vitals = machines.values().filter_map(|it| it.executor.as_ref()?.vitals());
            net::callers(anchor).iter().any(|host| matches!(host, Host::Executor(_)))
                || vitals.any(|it| it.unreachable.contains_key(&boot))
        };
        self.history().handle_known_anchors(is_known, now() + 3 * TRACK_EVERY);
        world::at(now() + TRACK_EVERY, move || self.track_dead_anchors());
    }

    /// Puts the guest in the store, as the API would. Some controller must have led by now.
    pub async fn store(&self, build: &Build) {
        let led = self.controller_keys.lock().iter().find_map(|keys| keys.for_writing().ok());
        let (write_key, module_key) = (led.expect("a leader has keys"), build.hash.key());
        for (key, object) in [(&module_key, &build.module), (&build.artifact_key, &build.artifact)]
        {
            let object = write_key.encrypt_to_vec(Place::Object(key), object).await;
            self.objects.insert(key, object.into());
        }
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

    pub fn workers(&self, host: Host) -> Workers {
        self.on(host, |computer| computer.workers.clone())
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

    /// Otherwise an alarm can be hours late after a move.
    pub fn synchronise_wall_clocks(&self) {
        for host in self.all(Host::Executor) {
            self.on(host, |computer| computer.wall_at_start = Duration::from_secs(1_800_000_000));
        }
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
        asked.inspect(|process| self.history().handle_told_to_end(*process));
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
        self.history().impairments.add(host, Impairment::Unpowered, until);
        self.shut_down(host, until).into_iter().for_each(|pid| world::cut_power(pid, until));
    }

    fn shut_down(self: &Arc<Self>, host: Host, until: Duration) -> Option<Pid> {
        let cluster = self.clone();
        world::at(until, move || cluster.boot(host));
        self.history().impairments.add(host, Impairment::Dead, until);
        self.process(host).inspect(|process| self.history().handle_death(*process));
        self.catalog.handle_death(bookie_address(host));
        self.on(host, |computer| {
            computer.down_until = computer.down_until.max(until);
            (computer.controller, computer.executor, computer.anchor) = (None, None, None);
            computer.process.take()
        })
    }

    /// Tallies how long from now the log of the executor on `host` begins a wait that does not end.
    pub fn time_log_wait(&self, host: Host) {
        let found = self.on(host, |computer| computer.process.zip(computer.executor.clone()));
        let (pid, monitor) = found.expect("the executor runs");
        world::spawn_in(pid, async move {
            world::sleep(LOG_SUSPECT_AFTER).await;
            let waited_ms = monitor.vitals().expect("it has not been evicted yet").stalled_ms;
            let idle_ms = millis(LOG_SUSPECT_AFTER).saturating_sub(waited_ms);
            world::tally_many("ms until the log waits", idle_ms);
        });
    }

    /// How long the log of the executor on `host` has waited for a commit.
    pub fn log_wait(&self, host: Host) -> Duration {
        let vitals = self.on(host, |computer| computer.executor.clone()).and_then(|it| it.vitals());
        Duration::from_millis(vitals.map_or(0, |it| it.stalled_ms))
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
            cluster.run_node(host, terminate).await;
            tracing::info!("the process has ended");
            cluster.kill(host, now() + chance::millis(10..500));
        });
        self.on(host, |computer| computer.process = Some(pid));
    }

    /// Only executors name one.
    pub fn zone(&self, host: Host) -> Option<String> {
        let Host::Executor(index) = host else { return None };
        (self.zones > 1).then(|| format!("zone{}", index % RACKS % self.zones))
    }

    pub fn wall(&self, host: Host) -> Duration {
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

/// Draws intervals that are far shorter than in production, in any proportion to each other.
fn limits() -> CheckpointLimits {
    let limit = |usual: TailLimit, oldest_ms: &[u64]| TailLimit {
        age: chance::millis(0..chance::pick(oldest_ms)),
        gap: chance::millis(50..500),
        ..usual
    };
    let usual = CheckpointLimits::default();
    CheckpointLimits {
        draft: limit(usual.draft, &[100, 1_000]),
        rare_draft: usual.rare_draft,
        checkpoint: limit(usual.checkpoint, &[300, 2_000, 20_000]),
        sole_checkpoint: limit(usual.sole_checkpoint, &[300, 2_000, 20_000]),
        sleep_after: chance::millis(100..chance::pick(&[300, 3_000])),
        store_only_after: usual.store_only_after,
        evict_above_percent: chance::pick(&[0, 100]),
    }
}
