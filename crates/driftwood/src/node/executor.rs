//! `driftwood node executor`

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use driftwood_checkpoint::Cache;
use driftwood_executor::{Computer, Executor, Monitor, Pace};
use driftwood_protocol::control::millis;
use driftwood_runtime::Engine;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use super::flags::{Controllers, Identity, Stores};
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
    /// Disk space for checkpoints of sleeping programs, and of those that would fail over to here.
    /// With 0, every wake and failover reads the store
    #[arg(long, env = "DRIFTWOOD_CACHE_GIB", default_value_t = 64)]
    cache_gib: u32,
    /// Checkpoint a program at the latest this long after it has changed
    #[arg(long, env = "DRIFTWOOD_CHECKPOINT_AFTER_MS", default_value_t = millis(Pace::default().tail_age))]
    checkpoint_after_ms: u64,
    /// Put a program to sleep once it has been idle this long
    #[arg(long, env = "DRIFTWOOD_SLEEP_AFTER_MS", default_value_t = millis(Pace::default().sleep_after))]
    sleep_after_ms: u64,
    /// After SIGTERM, exit this much later even if programs remain; they then fail over
    #[arg(long, env = "DRIFTWOOD_LEAVE_WITHIN_S", default_value_t = 60)]
    leave_within_s: u32,
}

impl Args {
    /// Runs the executor until it has been dismissed.
    pub fn run(self, security: &Security) -> anyhow::Result<()> {
        super::serve(self.serve(security))
    }

    async fn serve(self, security: &Security) -> anyhow::Result<()> {
        let machine = Arc::new(Computer::new().context("cannot start the executor's threads")?);
        let dir = self.identity.create_dir()?;
        let tail_age = Duration::from_millis(self.checkpoint_after_ms);
        let executor = Executor {
            name: self.identity.name,
            rack: self.identity.rack,
            controllers: self.controllers.controllers,
            module_dir: Some(dir.join("modules")),
            pace: Pace {
                tail_age,
                checkpoint_gap: Pace::default().checkpoint_gap.min(tail_age),
                sleep_after: Duration::from_millis(self.sleep_after_ms),
                ..Pace::default()
            },
            engine: Engine::new(),
            journal: self.stores.open_journal(self.stores.open_metadata(security)?, security)?,
            cache: Cache::open(
                dir.join("cache"),
                self.stores.open_store(security)?,
                u64::from(self.cache_gib) << 30,
            ),
            network: security.network(),
            machine,
            monitor: Monitor::default(),
        };
        self.metrics.serve(security, executor.monitor.clone()).await?;
        ports::announce(security.network(), executor.controllers.clone(), self.metrics.ports(None));

        let leave = CancellationToken::new();
        let mut terminate = signal(SignalKind::terminate())?;
        let deadline = async {
            terminate.recv().await;
            tracing::info!("told to end; moving programs away");
            leave.cancel();
            tokio::time::sleep(Duration::from_secs(self.leave_within_s.into())).await;
        };
        tokio::select! {
            () = executor.run(leave.clone()) => Ok(()),
            () = deadline => anyhow::bail!("programs could not be moved away in time; they will fail over"),
        }
    }
}
