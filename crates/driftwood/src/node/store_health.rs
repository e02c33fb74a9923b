//! Asks the journal, metadata and store nodes how they are, for `status`.
//!
//! They send the controller no heartbeats, and `status` must not be green on stale data: an
//! operator who sees it green goes on to take the next node down. So they are asked each time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::{
    Backlog, Bookie, BookieState, Catalog, Copies, Health, Mark, NamedLedgers, ZooKeeper, serves,
    transport,
};
use driftwood_checkpoint::{Error, Store};
use driftwood_controller::api::{StoreHealth, StoreReport};
use driftwood_controller::view::{Problem, ProblemKind as Kind, StoreNodeState, StoreNodeView};
use driftwood_journal::Journal;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::flags::Stores;
use super::metadata::{DAMAGED, has_no_data};
use crate::security::Security;
use crate::{ports, probe};

const TIMEOUT: Duration = Duration::from_secs(2);
/// Reading it shows that the checkpoint store answers, whether or not it exists.
const PROBE_KEY: &str = "probe";
/// What `plugins/zookeeper/DiskWatch.java` adds to the answer to `envi`.
const DISK_HANGS: &str = "driftwood.hung=true";
/// Stands for the answer to `srvr` of a node that says so.
const HUNG: &str = "Mode: hung";

/// The servers behind one controller's stores. Embedded stores have none.
pub struct StoreNodes {
    metadata: Vec<String>,
    journal_nodes: Option<(ZooKeeper, Option<Copies>)>,
    journal: Journal,
    store: Store,
    store_address: Option<String>,
    store_nodes: Option<NamedLedgers>,
    /// By address.
    names: BTreeMap<String, String>,
    security: Security,
    /// When the last round of questions began, and what it found. There is one round at a time.
    last: Mutex<Option<(Instant, StoreReport)>>,
}

/// A server that a round of questions has been to.
struct Asked {
    role: &'static str,
    address: String,
    answers: bool,
}

impl StoreHealth for StoreNodes {
    fn report(&self) -> BoxFuture<'_, StoreReport> {
        self.report_within(Duration::ZERO).boxed()
    }
}

impl StoreNodes {
    pub fn new(
        urls: &Stores,
        stores: &driftwood_controller::Stores,
        names: BTreeMap<String, String>,
        security: &Security,
    ) -> Arc<Self> {
        let metadata = urls.metadata.strip_prefix("zk://").into_iter().flat_map(|it| it.split(','));
        Arc::new(Self {
            metadata: metadata.map(str::to_owned).collect(),
            journal_nodes: driftwood_journal::journal_nodes(&urls.journal, security.tls()),
            journal: stores.journal.clone(),
            store: stores.store.clone(),
            store_address: ports::endpoint(&urls.store),
            store_nodes: urls.store_nodes(security),
            names,
            security: security.clone(),
            last: Mutex::default(),
        })
    }

    /// What a round of questions found that began at most `max_age` before this call.
    pub async fn report_within(&self, max_age: Duration) -> StoreReport {
        let asked_at = Instant::now();
        let mut last = self.last.lock().await;
        if let Some((_, report)) = last.as_ref().filter(|(at, _)| *at + max_age >= asked_at) {
            return report.clone();
        }
        let began_at = Instant::now();
        let mut asked = <[Vec<Asked>; 3]>::default();
        let [metadata, journal, store] = &mut asked;
        let (metadata, journal, store) = tokio::join!(
            self.ask_metadata(metadata),
            self.ask_journal(journal),
            self.ask_store(store)
        );
        let problems = [metadata, journal, store].concat();
        let nodes = asked.iter().flatten().map(|it| self.view(it, &problems)).collect();
        last.insert((began_at, StoreReport { problems, nodes })).1.clone()
    }

    /// A problem of one node begins with that node's name.
    fn view(
        &self,
        Asked { role, address, answers }: &Asked,
        problems: &[Problem],
    ) -> StoreNodeView {
        let subject = format!("{} ", self.name(role, address));
        let state = match problems.iter().any(|it| it.text.starts_with(&subject)) {
            _ if !answers => StoreNodeState::Down,
            true => StoreNodeState::Impaired,
            false => StoreNodeState::Up,
        };
        let name = self.names.get(address).unwrap_or(address).clone();
        StoreNodeView { name, role: (*role).to_owned(), state }
    }

    fn name(&self, role: &str, address: &str) -> String {
        self.names.get(address).cloned().unwrap_or_else(|| format!("the {role} node at {address}"))
    }

    async fn ask_metadata(&self, asked: &mut Vec<Asked>) -> Vec<Problem> {
        let network = &*self.security.server_network();
        let ask = async |address: &String| {
            let mut report = probe::ask(network, address, "srvr").await;
            // A follower whose disk hangs is dropped within a second, and then has no mode either.
            if report.as_ref().is_some_and(|it| !it.contains("Mode: ")) {
                let environment = probe::ask(network, address, "envi").await;
                if environment.is_some_and(|it| it.contains(DISK_HANGS)) {
                    report = Some(HUNG.to_owned());
                }
            }
            (self.name("metadata", address), report)
        };
        let reports = join_all(self.metadata.iter().map(ask)).await;
        for (address, (_, report)) in self.metadata.iter().zip(&reports) {
            asked.push(Asked {
                role: "metadata",
                address: address.clone(),
                answers: report.is_some(),
            });
        }
        let nodes = Kind::MetadataCopies.of(metadata_problems(&reports));
        [Kind::Metadata.of(lost_quorum(&reports)), nodes].concat()
    }

    async fn ask_journal(&self, asked: &mut Vec<Asked>) -> Vec<Problem> {
        let Some((catalog, copies)) = &self.journal_nodes else { return Vec::new() };
        let copies = copies.unwrap_or(Copies::Three).count();
        let probe_bookies = async {
            let answers = async |bookie: Bookie| (self.answers(&bookie).await, bookie);
            let bookies = timeout(TIMEOUT, catalog.bookies()).await.ok()?.ok()?;
            Some(join_all(bookies.into_iter().map(answers)).await)
        };
        // A count that takes too long is no sign of an outage, and must not hide the nodes that are down.
        let count = timeout(TIMEOUT, self.journal.missing_copies());
        let found = tokio::try_join!(probe_bookies.map(|it| it.ok_or(())), count.map(Ok));
        let Ok((bookies, count @ (Ok(Ok(_)) | Err(_)))) = found else {
            let why = "the journal's copies cannot be counted until the metadata store answers";
            return Kind::JournalCopies.of([why.into()]);
        };
        let uncounted = count.is_err().then(|| {
            format!(
                "the journal's copies were not counted within {TIMEOUT:?}: the metadata store is slow, or lists very \
                 many ledgers; leave the journal nodes up"
            )
        });
        let missing = count.ok().and_then(Result::ok).unwrap_or_default();
        for (answers, bookie) in &bookies {
            asked.push(Asked {
                role: "journal",
                address: bookie.address.clone(),
                answers: *answers,
            });
        }
        let is_writable =
            |(answers, it): &&(bool, Bookie)| *answers && it.state == BookieState::Writable;
        let writable = bookies.iter().filter(is_writable).count();
        let describe = |(answers, bookie): &(bool, Bookie)| {
            let missing = missing.get(&bookie.address).copied();
            let problem = bookie_problem(*answers, bookie.state, missing, writable >= copies)?;
            Some(format!("{} {problem}", self.name("journal", &bookie.address)))
        };
        let too_few = (bookies.len() < copies).then(|| {
            format!("the journal needs {copies} nodes, and {} have ever started", bookies.len())
        });
        Kind::JournalCopies.of(bookies.iter().filter_map(describe).chain(too_few).chain(uncounted))
    }

    async fn answers(&self, bookie: &Bookie) -> bool {
        timeout(TIMEOUT, serves(transport(self.security.tls()), &bookie.address)).await == Ok(true)
    }

    async fn ask_store_nodes(
        &self,
        ledgers: &NamedLedgers,
        asked: &mut Vec<Asked>,
    ) -> Vec<Problem> {
        let catalog = ledgers.catalog();
        // In this order, since catching up can leave an object damaged, and repairing it, crowded or lost.
        let read = async {
            let count = async |mark| catalog.count_marked(mark).await.ok();
            let backlogs = catalog.backlogs().await.ok()?;
            let (damaged, crowded) = (count(Mark::Damaged).await?, count(Mark::Crowded).await?);
            Some((backlogs, damaged, crowded, catalog.count_losses().await.ok()?))
        };
        let Ok(Some((backlogs, damaged, crowded, losses))) = timeout(TIMEOUT, read).await else {
            let why = "the checkpoints' copies cannot be counted until the metadata store answers";
            return Kind::StoreCopies.of([why.into()]);
        };
        let ask = async |(bookie, backlog): (Bookie, Backlog)| StoreNode {
            name: self.name("store", &bookie.address),
            health: timeout(TIMEOUT, ledgers.health(&bookie.address))
                .await
                .unwrap_or(Health::Silent),
            state: bookie.state,
            backlog,
        };
        let addresses = Vec::from_iter(backlogs.iter().map(|(it, _)| it.address.clone()));
        let nodes = join_all(backlogs.into_iter().map(ask)).await;
        for (address, node) in addresses.into_iter().zip(&nodes) {
            asked.push(Asked { role: "store", address, answers: node.health != Health::Silent });
        }
        // The leader then reports those that are needed, until they are back.
        let losses = (losses > 0).then(|| {
            format!("objects have just been found to have no good copy: {losses}; keep the executors' disks")
        });
        let damaged = (damaged > 0).then(|| {
            format!("objects have a bad copy, which is being replaced: {damaged}; leave the store nodes up")
        });
        let crowded = (crowded > 0).then(|| {
            format!(
                "objects have two copies in one rack or zone: {crowded}; they move once a store node in \
                 another takes writes"
            )
        });
        [
            Kind::StoreCopies.of(store_problems(&nodes, ledgers.copies())),
            Kind::DataLoss.of(losses),
            Kind::StoreCopies.of(damaged.into_iter().chain(crowded)),
        ]
        .concat()
    }

    async fn ask_store(&self, asked: &mut Vec<Asked>) -> Vec<Problem> {
        if let Some(ledgers) = &self.store_nodes {
            return self.ask_store_nodes(ledgers, asked).await;
        }
        // A barred store still says whose it is.
        let probe = async {
            self.store.owners().await?;
            match self.store.why_barred() {
                None => self.store.get(PROBE_KEY).await.map(|_| None),
                barred => Ok(barred),
            }
        };
        let why = match timeout(TIMEOUT, probe).await {
            Ok(Ok(None) | Err(Error::NotFound(_))) => return Vec::new(),
            Ok(Ok(Some(why))) => {
                return Kind::Store
                    .of([format!("the checkpoint store answers, but is not used: {why}")]);
            }
            Ok(Err(_)) if let Some(why) = self.store.refusal() => {
                return Kind::Store.of([format!("the checkpoint store answers, but {why}")]);
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it does not answer".to_owned(),
        };
        let name = self.store_address.as_ref().map(|address| self.name("store", address));
        let name = name.as_deref().unwrap_or("the checkpoint store");
        Kind::Store.of([format!("{name} is down: bring it back with its data ({why})")])
    }
}

/// With a quorum, some node follows a leader or is one.
fn lost_quorum(reports: &[(String, Option<String>)]) -> Option<String> {
    let serves = |report: &String| {
        report.contains("Mode: ") && !report.contains("Mode: waiting") && report != HUNG
    };
    let is_lost = !reports.is_empty() && !reports.iter().flat_map(|it| &it.1).any(serves);
    is_lost.then(|| "the metadata store has no quorum: it needs two nodes that serve".to_owned())
}

/// From each metadata node's name, and its answer to `srvr` if it gave one.
fn metadata_problems(reports: &[(String, Option<String>)]) -> Vec<String> {
    let blank = reports.iter().filter(|(_, report)| report.as_deref().is_some_and(has_no_data));
    if let [(one, _), (other, _)] = Vec::from_iter(blank)[..]
        && reports.iter().all(|(_, report)| report.is_some())
    {
        return vec![format!(
            "{one} and {other} both have empty or damaged disks, and the third metadata node may \
             lack writes that they had: mount their own disks; if those are lost, start one of the \
             two once with an empty --dir and --trust-disk"
        )];
    }
    let has_text =
        |report: &Option<String>, text| report.as_ref().is_some_and(|it| it.contains(text));
    let count = |text| reports.iter().filter(|(_, report)| has_text(report, text)).count();
    // Our leader serves no clients, and so says just what a node in an election says. But followers
    // have a leader, so if only one node says that, it is that one.
    let modeless = reports.iter().filter(|(_, it)| it.is_some() && !has_text(it, "Mode: ")).count();
    let is_leader_known =
        modeless == 1 && count("Mode: follower") > 0 && count("Mode: leader") == 0;
    let describe = |(name, report): &(String, Option<String>)| {
        if let Some((_, damage)) = report.as_ref().and_then(|it| it.split_once(DAMAGED)) {
            let damage = damage.trim_end();
            return Some(format!(
                "{name} has a damaged disk, and is refilled once both other metadata nodes are up: \
                 {damage}"
            ));
        }
        let problem = match report {
            None => "is down: start it again, with an empty disk if its own is lost",
            _ if has_text(report, HUNG) => {
                "has a disk that hangs or crawls: leave the other metadata nodes up, and replace the disk"
            }
            _ if has_text(report, "Mode: waiting") => {
                "may have an old disk, so it waits until both other metadata nodes are up"
            }
            _ if has_text(report, "Mode: ") || is_leader_known => return None,
            _ => "is in an election or catching up, which needs a second metadata node",
        };
        Some(format!("{name} {problem}"))
    };
    reports.iter().filter_map(describe).collect()
}

/// `missing` counts the ledgers whose copy on it is in doubt, and `are_enough` says whether as many
/// bookies take entries as a ledger has copies.
fn bookie_problem(
    answers: bool,
    state: BookieState,
    missing: Option<usize>,
    are_enough: bool,
) -> Option<String> {
    Some(match (answers, state, missing) {
        // It has been replaced: others hold all that it did.
        (false, BookieState::Unregistered, None) if are_enough => return None,
        (false, ..) => "is down: start it again, with an empty disk if its own is lost".into(),
        (true, BookieState::ReadOnly, _) => "is read-only: make room on its disk".into(),
        (true, BookieState::Failing, _) => {
            "is out of service until it has worked for some seconds".into()
        }
        (true, BookieState::Unregistered, _) => {
            "has not registered with the metadata nodes yet".into()
        }
        (true, BookieState::Writable, missing) => format!(
            "is catching up, or an executor cannot reach it, with ledgers left to check: {}; leave \
             the other journal nodes up",
            missing?
        ),
    })
}

/// What is known of one store node.
struct StoreNode {
    name: String,
    health: Health,
    state: BookieState,
    backlog: Backlog,
}

/// `copies` is how many a new object gets. One node more is needed to go on when one is lost.
fn store_problems(nodes: &[StoreNode], copies: usize) -> Vec<String> {
    let is_in_service =
        |node: &&StoreNode| matches!(node.state, BookieState::Writable | BookieState::ReadOnly);
    let is_repaired = nodes.iter().filter(is_in_service).all(|it| it.backlog == Backlog::Copies(0));
    let writable = nodes
        .iter()
        .filter(|it| it.health == Health::Sound && it.state == BookieState::Writable)
        .count();
    let describe = |node: &StoreNode| {
        let problem = match (node.health != Health::Silent, node.state, node.backlog) {
            _ if node.health == Health::DiskFails => {
                "cannot write or read its disk: see its log, and replace the disk".to_owned()
            }
            // It has been replaced: others hold all that it did.
            (false, BookieState::Unregistered, _) if is_repaired && writable > copies => {
                return None;
            }
            (true, BookieState::Writable, Backlog::Copies(0)) => return None,
            (true, BookieState::Writable, Backlog::Copies(left)) => format!(
                "is catching up, with copies left to check or make: {left}; leave the other store \
                 nodes up"
            ),
            (true, BookieState::Writable, Backlog::Unknown) => {
                "is counting the copies that it must check".to_owned()
            }
            (answers, state, _) => bookie_problem(answers, state, None, false)?,
        };
        Some(format!("{} {problem}", node.name))
    };
    let too_few = (nodes.len() <= copies).then(|| {
        let (needed, started) = (copies + 1, nodes.len());
        format!("the checkpoint store needs {needed} nodes, and {started} have ever started")
    });
    nodes.iter().filter_map(describe).chain(too_few).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOT_SERVING: Option<&str> = Some("This ZooKeeper instance is not currently serving");
    const FOLLOWER: Option<&str> = Some("Zxid: 0x1\nMode: follower\n");

    fn named(reports: [Option<&str>; 3]) -> String {
        let reports = ["a", "b", "c"].into_iter().zip(reports);
        let reports: Vec<_> = reports.map(|(name, it)| (name.into(), it.map(Into::into))).collect();
        metadata_problems(&reports).iter().map(|problem| &problem[..1]).collect()
    }

    #[test]
    fn a_metadata_node_that_serves_nobody_is_healthy_only_if_it_must_be_the_leader() {
        assert_eq!(named([NOT_SERVING, FOLLOWER, FOLLOWER]), "");
        assert_eq!(named([NOT_SERVING, FOLLOWER, None]), "c");
        assert_eq!(named([NOT_SERVING, FOLLOWER, Some("Mode: waiting\n")]), "c");
        assert_eq!(named([NOT_SERVING, FOLLOWER, NOT_SERVING]), "ac");
        assert_eq!(named([NOT_SERVING, FOLLOWER, Some("Mode: leader\n")]), "a");
        assert_eq!(named([NOT_SERVING, None, None]), "abc");
        assert_eq!(named([Some(HUNG), FOLLOWER, FOLLOWER]), "a");
        assert_eq!(named([Some(HUNG), FOLLOWER, NOT_SERVING]), "a");
    }

    #[test]
    fn a_lost_quorum_is_named() {
        let is_lost = |reports: [Option<&str>; 3]| {
            lost_quorum(&reports.map(|it| (String::new(), it.map(Into::into)))).is_some()
        };
        assert!(is_lost([NOT_SERVING, Some("Mode: waiting\n"), None]) && is_lost([None; 3]));
        assert!(!is_lost([NOT_SERVING, FOLLOWER, None]) && lost_quorum(&[]).is_none());
    }

    #[test]
    fn two_metadata_nodes_without_data_are_said_to_need_an_operator_and_one_or_three_are_not() {
        const EMPTY: Option<&str> =
            Some("Mode: waiting\nCluster: none\nId: 1\nEpoch: 0\nZxid: 0x0\n");
        const BAD: Option<&str> = Some("Mode: waiting\nCluster: none\nDamaged: a log\n");
        let needs_trust = |reports: [Option<&str>; 3]| {
            let reports = reports.map(|it| (String::new(), it.map(Into::into)));
            metadata_problems(&reports).iter().any(|it| it.contains("--trust-disk"))
        };
        assert!(needs_trust([EMPTY, NOT_SERVING, EMPTY]) && needs_trust([BAD, EMPTY, NOT_SERVING]));
        assert!(!needs_trust([EMPTY, NOT_SERVING, None]) && !needs_trust([EMPTY; 3]));
        assert!(!needs_trust([EMPTY, EMPTY, None]));
    }

    #[test]
    fn a_dead_store_node_stops_being_a_problem_once_its_copies_are_remade_and_a_node_is_to_spare() {
        let is_problem = |backlogs: &[Backlog]| {
            let node = |answers, state, backlog| StoreNode {
                name: if answers { "alive" } else { "dead" }.into(),
                health: if answers { Health::Sound } else { Health::Silent },
                state,
                backlog,
            };
            let alive = backlogs.iter().map(|it| node(true, BookieState::Writable, *it));
            let dead = node(false, BookieState::Unregistered, Backlog::Copies(0));
            let problems = store_problems(&Vec::from_iter(alive.chain([dead])), 2);
            problems.iter().any(|problem| problem.starts_with("dead is down"))
        };
        let done = Backlog::Copies(0);
        assert!(is_problem(&[done, done]) && !is_problem(&[done, done, done]));
        assert!(is_problem(&[done, done, Backlog::Copies(1)]));
        assert!(is_problem(&[done, done, Backlog::Unknown]));
    }

    #[test]
    fn a_dead_bookie_stops_being_a_problem_once_three_others_hold_all_that_it_did() {
        let is_problem = |missing, writable| {
            bookie_problem(false, BookieState::Unregistered, missing, writable).is_some()
        };
        assert!(is_problem(None, false) && is_problem(Some(1), true) && !is_problem(None, true));
    }
}
