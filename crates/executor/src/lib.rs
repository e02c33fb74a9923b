//! Hosts programs: gives them time, journals what they observe, gates what they say, checkpoints
//! them, and rebuilds those that arrive from elsewhere.
//!
//! ```text
//!   anchors ─▶ link ─▶ incarnation ─▶ log ─▶ journal        controller ─▶ supervisor
//!      ▲                  │    ▲       │ gate                                │ starts, halts
//!      └────── link ◀─────┼────┼───────┘                                     ▼
//!                  keeper ▼    └─ replica ◀─ tails of other logs        incarnations
//!        store ◀──────────┤          ▲ ▲
//!        standby ◀─ drafts┘   shelf ─┘ └─ tray         (layers from the store, others' drafts)
//! ```
//!
//! An executor does only what it is told. It must not know more of other executors than where to
//! send drafts, nor decide where a program runs or what may be deleted.

mod audit;
mod boot;
mod crew;
mod drafts;
mod incarnation;
mod layers;
mod link;
mod log;
mod machine;
mod meters;
mod modules;
mod monitor;
mod roster;
mod services;
mod shelf;
mod slicer;
mod supervisor;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Cache;
use driftwood_journal::{Journal, LogWriter};
use driftwood_net::{Listener, Network};
use driftwood_protocol::{Boot, UnsupportedFormat};
use driftwood_runtime::Engine;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use self::boot::{Farewell, Fixtures};
use self::drafts::Tray;
pub use self::incarnation::{Limit, Pace};
pub use self::log::batch::{Chunk, decode as decode_entry};
pub use self::machine::{Computer, Machine, Urgency};
use self::modules::Modules;
pub use self::monitor::Monitor;

const JOIN_RETRY: Duration = Duration::from_millis(250);

/// An executor, and everything that it depends on.
pub struct Executor {
    /// Its name in the cluster.
    pub name: String,
    /// The machines that tend to fail with it.
    pub rack: String,
    /// The control address of every controller.
    pub controllers: Vec<String>,
    /// Where to keep compiled modules. Without it, they are kept in memory.
    pub module_dir: Option<PathBuf>,
    /// How often programs are checkpointed, and how soon they sleep.
    pub pace: Pace,
    /// Runs guests.
    pub engine: Engine,
    /// Keeps logs.
    pub journal: Journal,
    /// The checkpoint store, behind this executor's disk.
    pub cache: Cache,
    /// Reaches other nodes.
    pub network: Arc<dyn Network>,
    /// The computer.
    pub machine: Arc<dyn Machine>,
    /// Lets others see how it is.
    pub monitor: Monitor,
}

/// Where an executor is sent drafts of the programs that it is the standby of.
pub struct Door {
    /// Its end.
    pub listener: Box<dyn Listener>,
    /// The name or address by which other executors reach this machine.
    pub host: String,
}

impl Executor {
    /// Runs until `leave` is cancelled and its programs have moved away, or until it finds the
    /// cluster at a format level that it cannot read.
    ///
    /// An executor that was taken for dead drops all that it has and joins again as a new boot.
    /// Without a `door` it neither takes drafts nor sends any, and failovers replay more.
    pub async fn run(
        self,
        door: Option<Door>,
        leave: CancellationToken,
    ) -> Result<(), UnsupportedFormat> {
        let tray = Arc::<Tray>::default();
        let tray_address = door.as_ref().map(|it| format!("{}:{}", it.host, it.listener.port()));
        let receive = door.map(|door| drafts::receive(door.listener, tray.clone()));
        let _receiving = receive.map(tokio::spawn).map(AbortOnDropHandle::new);
        let modules = Arc::new(Modules::new(self.engine.clone(), self.module_dir.clone()));
        let fixtures = Fixtures { modules, slicer: Arc::default(), tray, tray_address, leave };

        let (slicer, engine, over) =
            (fixtures.slicer.clone(), self.engine.clone(), CancellationToken::new());
        let machine = self.machine.clone();
        let _end_slicer = over.clone().drop_guard();
        self.machine.spawn_punctual(Box::pin(async move {
            over.run_until_cancelled(slicer.run(&engine, &*machine)).await;
        }));

        while let Some((boot, writer)) = fixtures.leave.run_until_cancelled(self.create_log()).await
        {
            tracing::info!(%boot, "joining the cluster");
            let span = tracing::info_span!("boot", %boot);
            match boot::run(&self, &fixtures, boot, writer).instrument(span).await {
                Farewell::Evicted => tracing::warn!(%boot, "evicted; dropping every program"),
                Farewell::Dismissed => break,
                Farewell::Refused(mismatch) => return Err(mismatch),
            }
        }
        Ok(())
    }

    async fn create_log(&self) -> (Boot, LogWriter) {
        loop {
            let boot = Boot(self.machine.random());
            // A writer's tasks and connections stay on the runtime that created it.
            let journal = self.journal.clone();
            let create = async move { journal.create(boot).await }.in_current_span();
            let created = self.machine.carrier().spawn(create);
            match AbortOnDropHandle::new(created).await.expect("creating a log does not panic") {
                Ok(writer) => return (boot, writer),
                Err(error) => tracing::warn!(%error, "cannot create a log yet"),
            }
            sleep(JOIN_RETRY).await;
        }
    }
}
