//! `driftwood node executor`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use driftwood_checkpoint::Cache;
use driftwood_encryption::Keys;
use driftwood_executor::{
    CheckpointLimits, DraftListener, Executor, Linux, Marks, Monitor, Platform,
};
use driftwood_protocol::control::millis;
use driftwood_runtime::Engine;
use driftwood_worker::Processes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use super::compiler::CompileLimits;
use super::flags::{Controllers, Identity, Stores, label, public_host};
use super::machine::{self, MachineFlags};
use super::membership::{Joining, marks};
use crate::discovery::Discovery;
use crate::logging::Logging;
use crate::metrics::Metrics;
use crate::ports;
use crate::security::Security;

/// Run programs. On SIGTERM, move them away first
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    metrics: Metrics,
    #[command(flatten)]
    controllers: Controllers,
    #[command(flatten)]
    stores: Stores,
    #[command(flatten)]
    compile_limits: CompileLimits,
    #[command(flatten)]
    machine: MachineFlags,
    /// The racks that may fail together with this one's. A standby goes to another zone, if there is one
    #[arg(long, value_parser = label)]
    zone: Option<String>,
    /// Where other executors send drafts of the programs that would fail over to this one.
    /// Without this, failovers take about three times as long
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The name or address by which others reach this machine, if it listens on a wildcard
    #[arg(long, value_name = "HOST", requires = "listen")]
    advertise: Option<String>,
    /// Disk space for checkpoints of sleeping programs, and of those that would fail over to here.
    /// With 0, every wake and failover reads the store
    #[arg(long, env = "DRIFTWOOD_CACHE_GIB", default_value_t = 64)]
    cache_gib: u32,
    /// The memory that it and its workers may count on. One program gets a quarter at most
    /// [default: the machine's, or its cgroup's limit]
    #[arg(long, env = "DRIFTWOOD_MEMORY_MIB", value_name = "MIB")]
    #[arg(value_parser = clap::value_parser!(u32).range(64..))]
    memory_mib: Option<u32>,
    /// Checkpoint a program at the latest this long after it has changed
    #[arg(long, env = "DRIFTWOOD_CHECKPOINT_AFTER_MS", default_value_t = millis(CheckpointLimits::default().checkpoint.age))]
    checkpoint_after_ms: u64,
    /// Put a program to sleep once it has been idle this long, or up to six times as long while cores are short and memory is not
    #[arg(long, env = "DRIFTWOOD_SLEEP_AFTER_MS", default_value_t = millis(CheckpointLimits::default().sleep_after))]
    sleep_after_ms: u64,
    /// Leave a program to the checkpoint store once it has slept this long with no connection
    #[arg(long, env = "DRIFTWOOD_STORE_ONLY_AFTER_MS", default_value_t = millis(CheckpointLimits::default().store_only_after))]
    store_only_after_ms: u64,
    /// While more than this much of its memory is in use, keep the cold pages of programs that are awake
    /// only on disk. With 100 it never does
    #[arg(long, env = "DRIFTWOOD_EVICT_ABOVE_PERCENT", default_value_t = CheckpointLimits::default().evict_above_percent)]
    evict_above_percent: u8,
    /// After SIGTERM, exit this much later even if programs remain; they then fail over
    #[arg(long, env = "DRIFTWOOD_LEAVE_WITHIN_S", default_value_t = 60)]
    leave_within_s: u32,
}

impl Args {
    /// Where its credentials are, if it has a token to get them with, or once had one.
    pub fn enrol(&self, cluster: &Discovery) -> anyhow::Result<Option<PathBuf>> {
        let Some((token, listen)) = self.machine.join.as_ref().zip(self.listen.as_ref()) else {
            return Ok(machine::enrolled(cluster, &self.identity.dir));
        };
        let host = public_host(self.advertise.as_deref(), listen)?;
        machine::enrol(cluster, token, host.trim_matches(['[', ']']), &self.identity.create_dir()?)
            .map(Some)
    }

    /// Runs the executor until it has been dismissed.
    pub fn run(self, security: &Security, logging: Logging) -> anyhow::Result<()> {
        super::serve_with(Linux::prepare_thread, self.serve(security, logging))
    }

    async fn serve(self, security: &Security, logging: Logging) -> anyhow::Result<()> {
        let machine = self.machine.machine()?;
        let memory_limit = self.memory_mib.map(|mib| u64::from(mib) << 20);
        let platform =
            Arc::new(Linux::new(memory_limit).context("cannot start the executor's threads")?);
        let listener = self.listen_for_drafts(security).await?;
        let dir = self.identity.create_dir()?;
        let joining = Joining::begin(&dir, &self.stores, security)?;
        let metadata = self.stores.open_metadata(security)?;
        let keys = Keys::new(StdRng::from_os_rng());
        let journal = self.stores.open_journal(metadata.clone(), security, &keys)?;
        let store = joining.guard(self.stores.open_store(security, &keys)?);
        let monitor = Monitor::default();
        self.metrics.serve(security, monitor.clone()).await?;
        let own = self.listen.iter().flat_map(|listen| ports::address_aliases(listen, None));
        let own = own.chain(self.metrics.ports(None)).collect();
        let name = Some(self.identity.name.clone());
        ports::announce(security.network(), self.controllers.controllers.clone(), name, own);

        let leave = CancellationToken::new();
        let mut terminate = signal(SignalKind::terminate())?;
        let deadline = async {
            terminate.recv().await;
            tracing::info!("told to end; moving programs away");
            leave.cancel();
            tokio::time::sleep(Duration::from_secs(self.leave_within_s.into())).await;
        };
        let run = async {
            // An executor creates its log in the metadata store before any controller could refuse it.
            let joined = leave.run_until_cancelled(joining.join(&metadata, &store)).await;
            let Some(cluster) = joined.transpose()? else { return Ok(()) };
            tokio::spawn(store.clone().keep_trying());
            journal.require_marker(&marks::name(cluster));
            tokio::spawn(journal.clone().stay_connected());
            let executor = Executor {
                cluster,
                name: self.identity.name.clone(),
                rack: self.identity.rack.clone(),
                zone: self.zone.clone(),
                machine,
                controllers: self.controllers.controllers.clone(),
                module_dir: Some(dir.join("modules")),
                limits: CheckpointLimits {
                    sleep_after: Duration::from_millis(self.sleep_after_ms),
                    store_only_after: Duration::from_millis(self.store_only_after_ms),
                    evict_above_percent: self.evict_above_percent,
                    ..CheckpointLimits::default()
                        .with_checkpoint_after(Duration::from_millis(self.checkpoint_after_ms))
                },
                engine: Engine::new(),
                compiler: Arc::new(self.compile_limits.compiler()),
                journal,
                marks: Marks::open(dir.join("marks"))?,
                cache: Cache::open(dir.join("cache"), store, u64::from(self.cache_gib) << 30),
                keys,
                network: security.network(),
                launcher: Arc::new(Processes {
                    command: Arc::new(move || super::worker::command(&logging)),
                    runtime: platform.io_runtime(),
                    room_bytes: platform.memory().room_bytes(),
                }),
                platform,
                monitor,
            };
            anyhow::Ok(executor.run(listener, leave.clone()).await?)
        };
        tokio::select! {
            ran = run => ran.context("this executor cannot join the cluster"),
            () = deadline => anyhow::bail!("programs could not be moved away in time; they will fail over"),
        }
    }

    async fn listen_for_drafts(
        &self,
        security: &Security,
    ) -> anyhow::Result<Option<DraftListener>> {
        let Some(address) = &self.listen else { return Ok(None) };
        security.check_listener(address)?;
        let host = public_host(self.advertise.as_deref(), address)?;
        security.check_host(&host)?;
        let listener = security.network().listen(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Some(DraftListener { listener, host }))
    }
}
