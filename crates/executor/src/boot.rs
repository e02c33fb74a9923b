//! One boot of an executor: a log, a connection to the controller, and whatever that assigns.

use std::sync::Arc;
use std::time::Duration;

use driftwood_journal::LogWriter;
use driftwood_net::{Uplink, UplinkEvent};
use driftwood_protocol::control::{Hello, Order, QUICK_HEARTBEAT, Report, Role, Vitals, millis};
use driftwood_protocol::{Boot, FormatRange, UnsupportedFormat};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::Executor;
use crate::audit::Auditor;
use crate::drafts::{Couriers, Tray};
use crate::layers::STORE_CALLS_MAX;
use crate::log::Log;
use crate::log::tail::Tails;
use crate::machine::Clock;
use crate::modules::Modules;
use crate::monitor::Probe;
use crate::services::{News, Services};
use crate::shelf::Shelf;
use crate::slicer::Slicer;
use crate::supervisor::{Supervisor, TICK};

/// The allocator would keep the drafts of programs that have long been asleep.
const TRIM_EVERY: Duration = Duration::from_secs(10);
const ORDERS_QUEUED_MAX: usize = 256;
const CORES_PER_LOADING: usize = 16;
const FETCHES_MAX: usize = 6;
const COMPACTIONS_MAX: usize = 2;
/// An executor is overloaded if its tasks' turns come this late on average.
const OVERLOADED_LAG: Duration = Duration::from_millis(40);

/// Why a boot ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Farewell {
    /// Its programs have been, or will be, given to others.
    Evicted,
    /// It asked to leave, and nothing runs here any more.
    Dismissed,
    /// The cluster is at a level that this build cannot read.
    Refused(UnsupportedFormat),
}

/// What outlives boots.
pub struct Fixtures {
    pub modules: Arc<Modules>,
    pub slicer: Arc<Slicer>,
    pub tray: Arc<Tray>,
    /// Where other executors can fill it.
    pub tray_address: Option<String>,
    pub leave: CancellationToken,
}

pub async fn run(
    executor: &Executor,
    fixtures: &Fixtures,
    boot: Boot,
    writer: LogWriter,
) -> Farewell {
    let (reports, outgoing) = mpsc::unbounded_channel();
    let (news, incoming) = mpsc::unbounded_channel();
    let clock = Arc::new(Clock::new(executor.machine.clone()));
    let auditor = Auditor {
        cache: executor.cache.clone(),
        machine: executor.machine.clone(),
        reports: reports.clone(),
    };
    let services = Arc::new(Services {
        machine: executor.machine.clone(),
        journal: executor.journal.clone(),
        log: Arc::new(Log::new(clock.clone())),
        clock,
        tails: Tails::new(executor.journal.clone(), executor.machine.clone()),
        cache: executor.cache.clone(),
        shelf: Shelf::new(auditor.clone()),
        auditor,
        tray: fixtures.tray.clone(),
        couriers: Couriers::new(executor.network.clone()),
        modules: fixtures.modules.clone(),
        slicer: fixtures.slicer.clone(),
        meters: Default::default(),
        monitor: executor.monitor.clone(),
        pace: executor.pace,
        restores: Semaphore::new(executor.machine.cores()),
        fetches: Semaphore::new(FETCHES_MAX),
        loadings: Semaphore::new(executor.machine.cores().div_ceil(CORES_PER_LOADING)),
        store_calls: Semaphore::new(STORE_CALLS_MAX),
        compactions: Semaphore::new(COMPACTIONS_MAX),
        reports,
        news,
    });
    let address = fixtures.tray_address.clone();
    let vitals = Arc::new(Mutex::new(Vitals { address, ..Vitals::default() }));
    let (orders, _uplink) = connect(executor, boot, &services, &vitals, outgoing);

    let writing = services.clone();
    let writing = executor
        .machine
        .carrier()
        .spawn(async move { writing.log.write(writer, &writing.meters).await });
    let supervisor = Supervisor::new(boot, services.clone(), executor.network.clone());
    tokio::select! {
        biased;
        sealed = AbortOnDropHandle::new(writing) => {
            sealed.expect("the log's task does not panic");
            Farewell::Evicted
        }
        farewell = supervise(supervisor, &services, &vitals, &fixtures.leave, orders, incoming) => farewell,
        never = services.shelf.run() => match never {},
    }
}

/// The heart beats on a thread of its own, so that a busy executor is not taken for a dead one. One
/// that is wedged gives itself away by its log, which no longer advances.
fn connect(
    executor: &Executor,
    boot: Boot,
    services: &Services,
    vitals: &Arc<Mutex<Vitals>>,
    reports: mpsc::UnboundedReceiver<Report>,
) -> (mpsc::Receiver<UplinkEvent<Order>>, tokio_util::sync::DropGuard) {
    let (name, rack) = (executor.name.clone(), executor.rack.clone());
    let uplink = Uplink {
        network: executor.network.clone(),
        controllers: executor.controllers.clone(),
        hello: Hello { name, rack, boot, role: Role::Executor, formats: FormatRange::SUPPORTED },
        heartbeat: QUICK_HEARTBEAT,
    };
    let (log, meters, vitals) = (services.log.clone(), services.meters.clone(), vitals.clone());
    let controllers = executor.controllers.len();
    let probe: Arc<Probe> = Arc::new(move || {
        let slow_figures = vitals.lock().clone();
        Vitals {
            durable: log.durable(),
            stalled_ms: millis(log.stalled_for()),
            store_down: meters.is_store_down(),
            controllers,
            commit_us: meters.commit_us.get(),
            journal_bytes: meters.journal_bytes.get(),
            checkpoint_bytes: meters.checkpoint_bytes.get(),
            ..slow_figures
        }
    });
    executor.monitor.watch(&probe);
    let beat = move || Report::Vitals(probe());
    let (events, orders) = mpsc::channel(ORDERS_QUEUED_MAX);
    let over = CancellationToken::new();
    let uplink = over.clone().run_until_cancelled_owned(uplink.run(beat, reports, events));
    executor.machine.spawn_punctual(Box::pin(async { _ = uplink.await }));
    (orders, over.drop_guard())
}

async fn supervise(
    mut supervisor: Supervisor,
    services: &Services,
    vitals: &Mutex<Vitals>,
    leave: &CancellationToken,
    mut orders: mpsc::Receiver<UplinkEvent<Order>>,
    mut news: mpsc::UnboundedReceiver<News>,
) -> Farewell {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut trims = interval(TRIM_EVERY);
    trims.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut lag = Duration::ZERO;
    let mut has_said_leaving = false;
    loop {
        tokio::select! {
            biased;
            due = ticks.tick() => {
                let late = due.elapsed() + services.machine.backlog();
                lag = (lag * 3 + late.min(OVERLOADED_LAG * 2)) / 4;
                let mut fresh = vitals.lock().clone();
                fresh.overloaded = lag >= OVERLOADED_LAG || services.machine.is_short_of_memory();
                supervisor.handle_tick(&mut fresh);
                *vitals.lock() = fresh;
            }
            _ = trims.tick() => services.machine.trim_memory(),
            () = leave.cancelled(), if !has_said_leaving => {
                has_said_leaving = services.reports.send(Report::Leaving).is_ok();
            }
            Some(news) = news.recv() => {
                let concerns_link = matches!(news, News::Link(..));
                supervisor.handle_news(news);
                // The verdict on an anchor that has died waits for this.
                if concerns_link {
                    vitals.lock().unreachable = supervisor.unreachable();
                }
            }
            event = orders.recv() => match event {
                Some(UplinkEvent::Connected) => has_said_leaving = false,
                Some(UplinkEvent::Refused(mismatch)) => return Farewell::Refused(mismatch),
                Some(UplinkEvent::Disconnected) => {}
                Some(UplinkEvent::Message(Order::Evicted)) | None => return Farewell::Evicted,
                Some(UplinkEvent::Message(Order::Dismissed)) => return Farewell::Dismissed,
                Some(UplinkEvent::Message(order)) => supervisor.handle_order(order),
            },
        }
    }
}
