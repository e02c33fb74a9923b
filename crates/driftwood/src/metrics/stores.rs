//! What can be learnt of a store's server by asking it as a client would.

use std::path::PathBuf;
use std::time::Duration;

use driftwood_bookkeeper::{Backlog, BookieState, Catalog, ZooKeeper, serves, transport};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::catalog::{self, Metric};
use super::{Monitored, Page};
use crate::node::metadata;
use crate::security::Security;
use crate::{disk_space, probe};

/// Scrapes are unauthenticated, so results are cached to keep them from loading the server.
const FRESH_FOR: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(1);
const NO_ANSWER: &str = "its server does not answer";

/// The figures in ZooKeeper's `mntr` that are worth watching.
const ZOOKEEPER_GAUGES: [(&str, Metric); 5] = [
    ("zk_znode_count", catalog::ZNODES),
    ("zk_approximate_data_size", catalog::METADATA_BYTES),
    ("zk_num_alive_connections", catalog::METADATA_CONNECTIONS),
    ("zk_outstanding_requests", catalog::METADATA_REQUESTS),
    ("zk_avg_fsynctime", catalog::METADATA_FSYNC),
];

/// A store's server, and the `host:port` that its certificate names.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain the fields")]
pub enum Server {
    /// A bookie, which registers with the metadata nodes in `catalog`.
    Journal { address: String, catalog: String },
    /// ZooKeeper.
    Metadata { address: String },
    /// A bookie of the checkpoint store, which does the same.
    Store { address: String, catalog: String },
}

impl Server {
    pub(super) fn address(&self) -> &str {
        let (Self::Journal { address, .. }
        | Self::Metadata { address }
        | Self::Store { address, .. }) = self;
        address
    }
}

/// What one probe found.
#[derive(Clone, Default)]
struct ProbeResult {
    problem: Option<&'static str>,
    page: Page,
}

pub(super) struct StoreProbe {
    server: Server,
    pid: u32,
    dir: PathBuf,
    security: Security,
    catalog: Option<ZooKeeper>,
    last: Mutex<Option<(Instant, ProbeResult)>>,
}

impl Monitored for StoreProbe {
    async fn problem(&self) -> Option<&'static str> {
        self.result().await.problem
    }

    async fn measure(&self, page: &mut Page) {
        page.append(self.result().await.page);
    }

    fn pid(&self) -> u32 {
        self.pid
    }
}

impl StoreProbe {
    pub fn new(server: Server, pid: u32, dir: PathBuf, security: Security) -> Self {
        let catalog = match &server {
            Server::Journal { catalog, .. } => ZooKeeper::new(catalog),
            Server::Store { catalog, .. } => {
                ZooKeeper::new(catalog).map(ZooKeeper::for_named_ledgers)
            }
            Server::Metadata { .. } => None,
        };
        let catalog = catalog.map(|catalog| catalog.with_tls(security.tls()));
        Self { server, pid, dir, security, catalog, last: Mutex::default() }
    }

    async fn result(&self) -> ProbeResult {
        let mut last = self.last.lock().await;
        if let Some((_, result)) = last.as_ref().filter(|(at, _)| at.elapsed() < FRESH_FOR) {
            return result.clone();
        }
        let result = self.check().await;
        last.insert((Instant::now(), result)).1.clone()
    }

    async fn check(&self) -> ProbeResult {
        let (mut page, began) = (Page::default(), Instant::now());
        let problem = match &self.server {
            Server::Journal { address, .. } => {
                self.check_bookie(catalog::JOURNAL_WRITABLE, address, &mut page).await
            }
            Server::Metadata { address } => self.check_zookeeper(address, &mut page).await,
            Server::Store { address, .. } => {
                self.measure_backlog(address, &mut page).await;
                self.check_bookie(catalog::STORE_WRITABLE, address, &mut page).await
            }
        };
        let took = began.elapsed().as_secs_f64();
        page.set(catalog::PROBE, took);

        let Ok(space) = disk_space::measure(&self.dir) else {
            return ProbeResult { problem, page };
        };
        page.set(catalog::DISK, space.bytes);
        page.set(catalog::DISK_FREE, space.free_bytes);
        ProbeResult {
            problem: disk_space::is_full(space).then_some("its disk is full").or(problem),
            page,
        }
    }

    async fn check_bookie(
        &self,
        flag: Metric,
        address: &str,
        page: &mut Page,
    ) -> Option<&'static str> {
        let answers = timeout(TIMEOUT, serves(transport(self.security.tls()), address));
        let (answers, state) = tokio::join!(answers, self.state(address));
        if let Some(state) = state {
            let is_writable = state == BookieState::Writable;
            page.flag(flag, is_writable);
        }
        match state {
            _ if answers != Ok(true) => Some(NO_ANSWER),
            Some(BookieState::ReadOnly) => Some("it is read-only until its disk has more room"),
            Some(BookieState::Failing) => Some("it is out of service until its disk works again"),
            Some(BookieState::Unregistered) => Some("it is not registered with the metadata nodes"),
            // A bookie serves on while the metadata nodes are down.
            Some(BookieState::Writable) | None => None,
        }
    }

    async fn measure_backlog(&self, address: &str, page: &mut Page) {
        let Some(catalog) = &self.catalog else { return };
        let backlogs = timeout(TIMEOUT, catalog.backlogs()).await.into_iter().flatten().flatten();
        for (_, backlog) in backlogs.filter(|(bookie, _)| bookie.address == address) {
            if let Backlog::Copies(copies) = backlog {
                page.set(catalog::COPIES_IN_DOUBT, copies);
            }
        }
    }

    async fn state(&self, address: &str) -> Option<BookieState> {
        let bookies = timeout(TIMEOUT, self.catalog.as_ref()?.bookies()).await.ok()?.ok()?;
        bookies.into_iter().find(|bookie| bookie.address == address).map(|bookie| bookie.state)
    }

    async fn check_zookeeper(&self, address: &str, page: &mut Page) -> Option<&'static str> {
        let network = self.security.server_network();
        let Some(mode) = metadata::mode(&*network, address).await else {
            return Some("it is in an election, or its server does not answer");
        };
        page.set_each(catalog::METADATA_MODE, [([&mode], 1)]);
        if mode == "waiting" {
            return Some(
                "its disk is damaged or may be old, so it waits for both other metadata nodes",
            );
        }
        // The leader takes no clients, and so gives no figures.
        let report = probe::ask(&*network, address, "mntr").await.unwrap_or_default();
        for (theirs, ours) in ZOOKEEPER_GAUGES {
            let value = |line: &str| line.strip_prefix(theirs)?.trim().parse::<f64>().ok();
            if let Some(value) = report.lines().find_map(value) {
                page.set(ours, value);
            }
        }
        None
    }
}
