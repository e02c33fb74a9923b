//! Finds out which directories hold a controller's metadata, so that a copy can be told from the original.

use std::path::PathBuf;
use std::sync::Arc;

use driftwood_bookkeeper::{NamedLedgers, Registration, ZooKeeper};
use driftwood_controller::{Bookie, Failure, MetadataDisks};
use driftwood_metadata::directory_id;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};

use super::flags::Stores;
use super::metadata::disk_of;
use crate::security::Security;

pub fn open(urls: &Stores, security: &Security) -> Option<Arc<dyn MetadataDisks>> {
    let Some(servers) = urls.metadata.strip_prefix("zk://") else {
        return Some(Arc::new(Embedded(urls.metadata.strip_prefix("file://")?.into())));
    };
    let addresses = Vec::from_iter(servers.split(',').map(str::to_owned));
    let index = urls.store.strip_prefix("bk://").and_then(|it| it.split('?').next());
    let hold_the_store =
        index.is_some_and(|it| it.split(',').any(|it| addresses.iter().any(|ours| ours == it)));
    let journal = driftwood_journal::journal_nodes(&urls.journal, security.tls()).map(|it| it.0);
    let store = urls.store_nodes(security);
    Some(Arc::new(Nodes { addresses, hold_the_store, journal, store, security: security.clone() }))
}

struct Embedded(PathBuf);

impl MetadataDisks for Embedded {
    /// The directory at the top may be a mount point, or be kept while all that is in it is replaced.
    fn ids(&self) -> BoxFuture<'_, Option<Vec<String>>> {
        let commits = self.0.join("commits");
        let id = tokio::task::spawn_blocking(move || {
            let directory = directory_id(&std::fs::metadata(&commits).ok()?);
            Some(vec![directory + &super::whereabouts::of(&commits).ok()?])
        });
        id.map(Result::unwrap_or_default).boxed()
    }
}

struct Nodes {
    addresses: Vec<String>,
    hold_the_store: bool,
    journal: Option<ZooKeeper>,
    store: Option<NamedLedgers>,
    security: Security,
}

impl Nodes {
    fn catalogs(&self) -> impl Iterator<Item = &ZooKeeper> {
        self.journal.iter().chain(self.store.as_ref().map(NamedLedgers::catalog))
    }

    /// One item for each node that answers, with its disk's id if it gives one.
    async fn ask(&self, addresses: &[String]) -> Vec<Option<String>> {
        let network = &*self.security.server_network();
        let answers = join_all(addresses.iter().map(|it| disk_of(network, it))).await;
        answers.into_iter().flatten().collect()
    }
}

impl MetadataDisks for Nodes {
    fn hold_the_store(&self) -> bool {
        self.hold_the_store
    }

    fn addresses(&self) -> &[String] {
        &self.addresses
    }

    fn ids_at<'a>(&'a self, addresses: &'a [String]) -> BoxFuture<'a, Vec<String>> {
        self.ask(addresses).map(|answers| answers.into_iter().flatten().collect()).boxed()
    }

    fn has_bookies(&self) -> bool {
        self.journal.is_some() || self.store.is_some()
    }

    fn bookies(&self) -> BoxFuture<'_, Result<Vec<Bookie>, Failure>> {
        async {
            let mut bookies = Vec::new();
            for catalog in self.catalogs() {
                for Registration { address, made_in, seen_in } in catalog.registrations().await? {
                    bookies.push(Bookie { address, registered_in: made_in, seen_in });
                }
            }
            Ok(bookies)
        }
        .boxed()
    }

    fn have_gone_back(&self) -> BoxFuture<'_, Result<bool, Failure>> {
        async {
            let Some(store) = &self.store else { return Ok(false) };
            Ok(store.catalog().has_gone_back().await?)
        }
        .boxed()
    }

    fn accept_going_back(&self) -> BoxFuture<'_, Result<(), Failure>> {
        async {
            let Some(store) = &self.store else { return Ok(()) };
            Ok(store.catalog().accept_going_back().await?)
        }
        .boxed()
    }

    fn vouch(&self) -> BoxFuture<'_, Result<(), Failure>> {
        async {
            for catalog in self.catalogs() {
                catalog.vouch().await?;
            }
            Ok(())
        }
        .boxed()
    }

    /// Any two majorities share a node.
    fn ids(&self) -> BoxFuture<'_, Option<Vec<String>>> {
        async {
            let answers = self.ask(&self.addresses).await;
            let is_majority = 2 * answers.len() > self.addresses.len();
            is_majority.then(|| answers.into_iter().flatten().collect())
        }
        .boxed()
    }
}
