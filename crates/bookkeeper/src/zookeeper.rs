//! The catalog in ZooKeeper, laid out as bookies and the Java client expect.
//!
//! ```text
//!   /ledgers/LAYOUT, INSTANCEID              written once
//!            L<id>                           a ledger's metadata
//!            available/<address>             ephemeral, the bookie's own; or available/readonly/...
//!            cookies/<address>               must match the file VERSION on the bookie's disk
//!   /bookie-boots/<address>                  ours: the rack, then `\t` and the zone if there is one, then
//!                                            `\nfailing` while the bookie is; the version is the boot count
//!   /bookie-disks/<address>                  ours: the boots that its present disk has served
//!   /deleted-ledgers/<id % 1024>             ours: the last ids that were deleted, 8 bytes each
//! ```
//!
//! This is BookKeeper's flat layout. The hierarchical one suits ids drawn from a counter; with ids
//! that callers choose, it would leave four parent nodes behind for every ledger. The price is that
//! bookies list all ledgers in one reply, which limits a cluster to about 40,000 at a time.
//!
//! A bookie deletes a ledger's entries on the strength of that tombstone, and not because the ledger
//! is missing from a list: see `plugins/bookie/Tombstones.java`.
//!
//! The bookies of named ledgers have a tree like this under `/named`, but for the ledgers, of which
//! there are too many for one list. `named/layout.rs` shows where those are.

use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_tls::Credentials;
use driftwood_zookeeper::Session;
use futures::future::try_join_all;
use futures::try_join;
use tokio::time::{Instant, timeout, timeout_at};
use zookeeper_client::{
    Acl, Acls, AuthId, Client, CreateMode, CreateOptions, Error as ZkError, MultiReadResult,
    MultiWriteError, MultiWriteResult, Permission, Stat,
};

use crate::named::{binding, layout};
use crate::window::Window;
use crate::{
    Address, Bookie, BookieState, BootCount, Catalog, Error, LedgerId, Rack, ServedBoots, Version,
};

pub const ROOT: &str = "/ledgers";
pub const INSTANCE: &str = "/ledgers/INSTANCEID";
pub const AVAILABLE: &str = "/ledgers/available";
pub const READ_ONLY: &str = "/ledgers/available/readonly";
const COOKIES: &str = "/ledgers/cookies";
pub const BOOTS: &str = "/bookie-boots";
pub const FAILING_SUFFIX: &[u8] = b"\nfailing";
const DISKS: &str = "/bookie-disks";
const DELETED: &str = "/deleted-ledgers";
const DELETED_BUCKETS: u64 = 1024;
/// At ten deletions a second, a tombstone lasts for about an hour.
const DELETED_PER_BUCKET: usize = 32;
const NAMED_ROOT: &str = "/named";
const LAYOUT: &str = "2\norg.apache.bookkeeper.meta.FlatLedgerManagerFactory:1";
pub const PERSISTENT: CreateOptions<'static> = CreateMode::Persistent.with_acls(Acls::anyone_all());
/// How long a call waits for a quorum: long enough to sit out an election.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

/// A cluster's catalog on a ZooKeeper ensemble.
#[derive(Debug)]
pub struct ZooKeeper {
    session: Session,
    is_for_named: bool,
    window: Window,
}

impl ZooKeeper {
    /// The catalog on `servers`, which is `HOST:PORT,HOST:PORT,...`; or `None` if it is not.
    pub fn new(servers: &str) -> Option<Self> {
        let session = Session::new(servers.split(',').map(String::from).collect())?;
        Some(Self { session, is_for_named: false, window: Window::default() })
    }

    /// The catalog, on the same servers, of the separate bookies that keep named ledgers.
    #[must_use]
    pub fn for_named_ledgers(self) -> Self {
        Self { is_for_named: true, session: self.session.for_bulk(), ..self }
    }

    /// Speaks TLS, if given credentials.
    #[must_use]
    pub fn with_tls(self, tls: Option<&Credentials>) -> Self {
        Self { session: self.session.with_tls(tls.map(Credentials::to_metadata_nodes)), ..self }
    }

    /// The `metadataServiceUri` by which bookies and Java clients find this catalog.
    pub fn service_uri(&self) -> String {
        let root = if self.is_for_named { NAMED_ROOT } else { "" };
        format!("zk+null://{}{root}{ROOT}", self.session.servers().join(";"))
    }

    /// Sets up a new cluster called `instance` unless there is one, and returns the cluster's
    /// actual name.
    pub async fn initialise(&self, instance: &str) -> Result<String, Error> {
        let actual = self.create_unless_there(instance).await?;
        if self.is_for_named && actual == instance {
            self.repeat(|zk| async move { raise_to_level_5(&zk).await }).await?;
        }
        Ok(actual)
    }

    async fn create_unless_there(&self, instance: &str) -> Result<String, Error> {
        self.repeat(|zk| async move {
            if let Some((existing, _)) = if_exists(zk.get_data(INSTANCE).await)? {
                return Ok(String::from_utf8_lossy(&existing).into_owned());
            }
            let mut multi = zk.new_multi_writer();
            if self.is_for_named {
                multi.add_create("/", &[], &PERSISTENT)?;
                for dir in layout::directories() {
                    multi.add_create(&dir, &[], &PERSISTENT)?;
                }
            }
            for dir in [ROOT, AVAILABLE, READ_ONLY, COOKIES, BOOTS] {
                multi.add_create(dir, &[], &PERSISTENT)?;
            }
            multi.add_create(&format!("{ROOT}/LAYOUT"), LAYOUT.as_bytes(), &PERSISTENT)?;
            multi.add_create(INSTANCE, instance.as_bytes(), &PERSISTENT)?;
            applied(multi.commit().await)?;
            Ok(String::from_utf8_lossy(&zk.get_data(INSTANCE).await?.0).into_owned())
        })
        .await
    }

    /// Prepares for a start of the bookie at `address`, whose last process must be dead.
    ///
    /// It raises the boot count, stores the `cookie` that the bookie will find on its disk, and
    /// removes the dead process's registration, which the new one would otherwise wait out.
    pub async fn register_boot(
        &self,
        address: &str,
        rack: &Rack,
        cookie: &str,
    ) -> Result<(), Error> {
        self.repeat(|zk| async move {
            for (dir, value) in [(BOOTS, &*rack.encode()), (COOKIES, cookie)] {
                let (path, value) = (format!("{dir}/{address}"), value.as_bytes());
                if if_exists(zk.set_data(&path, value, None).await)?.is_none() {
                    zk.create(&path, value, &PERSISTENT).await?;
                }
            }
            for dir in [AVAILABLE, READ_ONLY] {
                if_exists(zk.delete(&format!("{dir}/{address}"), None).await)?;
            }
            Ok(())
        })
        .await
    }

    /// Says which boots the disk has served that the bookie at `address` is about to start on.
    pub async fn register_disk(&self, address: &str, served: &ServedBoots) -> Result<(), Error> {
        let (path, served) = (&format!("{DISKS}/{address}"), &served.to_string());
        self.repeat(|zk| async move {
            if if_exists(zk.set_data(path, served.as_bytes(), None).await)?.is_none() {
                zk.mkdir(DISKS, &PERSISTENT).await?;
                zk.create(path, served.as_bytes(), &PERSISTENT).await?;
            }
            Ok(())
        })
        .await
    }

    fn ledger_path(&self, ledger: LedgerId) -> String {
        if self.is_for_named {
            layout::ledger_path(ledger)
        } else {
            format!("{ROOT}/L{ledger:010}")
        }
    }

    /// Whether requests have had to wait for their turns since `then`, while the servers answered others.
    pub fn has_been_busy_since(&self, then: Instant) -> bool {
        self.window.has_held_back_since(then) && self.session.has_answered_since(then)
    }

    /// Like [`Self::repeat`], for a request that can wait. It does, for as long as those before it are answered.
    pub(crate) async fn in_turn<T, F>(&self, request: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, ZkError>>,
    {
        let mut admitted = pin!(self.window.admit());
        let _turn = loop {
            let since = Instant::now();
            match timeout(QUORUM_TIMEOUT, &mut admitted).await {
                Ok(turn) => break turn,
                Err(_) if self.session.has_answered_since(since) => {}
                Err(_) => return Err(self.no_quorum()),
            }
        };
        self.repeat(request).await
    }

    fn no_quorum(&self) -> Error {
        let servers = self.session.servers().join(", ");
        Error::Unavailable(format!("no ZooKeeper quorum answers among {servers}"))
    }

    /// Runs `request`, again and again until it succeeds or the timeout passes.
    pub(crate) async fn repeat<T, F>(&self, request: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, ZkError>>,
    {
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        loop {
            let zk = timeout_at(deadline, self.session.client()).await;
            let zk = zk.map_err(|_| self.no_quorum())?;
            let root = if self.is_for_named { NAMED_ROOT } else { "/" };
            let rooted = zk.clone().chroot(root).expect("both roots are valid paths");
            match self.session.supervise(&zk, request(rooted)).await {
                Err(_) if Instant::now() < deadline => {}
                outcome => {
                    return outcome.map_err(|e| Error::Unavailable(format!("ZooKeeper: {e}")));
                }
            }
        }
    }
}

#[async_trait]
impl Catalog for ZooKeeper {
    async fn bookies(&self) -> Result<Vec<Bookie>, Error> {
        self.repeat(|zk| async move {
            let lists = read_children(&zk, [BOOTS, AVAILABLE, READ_ONLY]).await?;
            // There are no lists until the first bookie has been started.
            let Ok([Some(mut enrolled), Some(writable), Some(read_only)]) =
                <[_; 3]>::try_from(lists)
            else {
                return Ok(Vec::new());
            };
            enrolled.sort_unstable();
            let nodes = read_data(&zk, enrolled.iter().map(|it| boot_path(it))).await?;
            let mut bookies = Vec::new();
            for (address, node) in enrolled.into_iter().zip(nodes) {
                let (data, stat) = node.ok_or(ZkError::NoNode)?;
                let rack = data.strip_suffix(FAILING_SUFFIX);
                let state = match (read_only.contains(&address), writable.contains(&address)) {
                    (false, false) => BookieState::Unregistered,
                    _ if rack.is_some() => BookieState::Failing,
                    (true, _) => BookieState::ReadOnly,
                    (false, true) => BookieState::Writable,
                };
                let rack = Rack::decode(&String::from_utf8_lossy(rack.unwrap_or(&data)));
                bookies.push(Bookie { address, rack, boot: BootCount(stat.version), state });
            }
            Ok(bookies)
        })
        .await
    }

    async fn boots(&self, bookies: &[Address]) -> Result<Vec<Option<BootCount>>, Error> {
        self.repeat(|zk| async move {
            let synced = zk.sync(BOOTS);
            let stats: Vec<_> = bookies.iter().map(|b| zk.check_stat(&boot_path(b))).collect();
            let ((), stats) = try_join!(synced, try_join_all(stats))?;
            Ok(stats.into_iter().map(|stat| stat.map(|stat| BootCount(stat.version))).collect())
        })
        .await
    }

    async fn disks(&self, bookies: &[Address]) -> Result<Vec<Option<ServedBoots>>, Error> {
        self.repeat(|zk| async move {
            let nodes = read_data(&zk, bookies.iter().map(|bookie| format!("{DISKS}/{bookie}")));
            let ((), nodes) = try_join!(zk.sync(BOOTS), nodes)?;
            Ok(nodes.into_iter().map(|node| Some(ServedBoots::parse(&node?.0))).collect())
        })
        .await
    }

    async fn get(&self, ledger: LedgerId) -> Result<Option<(Bytes, Version)>, Error> {
        self.repeat(|zk| async move {
            if self.is_for_named {
                return Ok(try_join!(zk.sync(ROOT), binding::read_ledger(&zk, ledger))?.1);
            }
            // Requests are served in order, so the read need not wait for the sync's answer.
            let (synced, node) = (zk.sync(ROOT), zk.get_data(&self.ledger_path(ledger)));
            synced.await?;
            Ok(if_exists(node.await)?.map(|(data, stat)| (data.into(), Version(stat.version))))
        })
        .await
    }

    async fn get_many(&self, ledgers: &[LedgerId]) -> Result<Vec<Option<Bytes>>, Error> {
        self.repeat(|zk| async move {
            let synced = zk.sync(ROOT);
            let nodes = read_data(&zk, ledgers.iter().map(|&ledger| self.ledger_path(ledger)));
            let ((), nodes) = try_join!(synced, nodes)?;
            Ok(nodes.into_iter().map(|node| Some(node?.0.into())).collect())
        })
        .await
    }

    /// A repeated write that had been applied comes back as a conflict, and callers then re-read.
    async fn put(
        &self,
        ledger: LedgerId,
        metadata: Bytes,
        replacing: Option<Version>,
        boots: &[(Address, BootCount)],
    ) -> Result<Option<Version>, Error> {
        let (path, metadata) = (&self.ledger_path(ledger), &metadata);
        self.repeat(|zk| async move {
            let mut multi = zk.new_multi_writer();
            for (bookie, boot) in boots {
                multi.add_check_version(&boot_path(bookie), boot.0)?;
            }
            match replacing {
                Some(version) => multi.add_set_data(path, metadata, Some(version.0))?,
                None => multi.add_create(path, metadata, &PERSISTENT)?,
            }
            let written = Version(replacing.map_or(0, |version| version.0.wrapping_add(1)));
            Ok(applied(multi.commit().await)?.then_some(written))
        })
        .await
    }

    async fn delete(&self, ledger: LedgerId) -> Result<(), Error> {
        let path = &self.ledger_path(ledger);
        self.repeat(|zk| async move {
            if_exists(zk.delete(path, None).await)?;
            add_tombstone(&zk, ledger).await
        })
        .await
    }
}

/// Brings a store that an earlier level has made up to date, unless another node has.
async fn raise_to_level_5(zk: &Client) -> Result<(), ZkError> {
    // A store node of an earlier level would take packed ledgers for orphans. Each of its collections begins
    // with a write to this znode, and so fails.
    let allowed = Permission::READ | Permission::CREATE | Permission::DELETE | Permission::ADMIN;
    zk.set_acl(layout::IDS, &[Acl::new(allowed, AuthId::anyone())], None).await?;
    let dirs = Vec::from_iter(layout::directories_of_level_5());
    loop {
        let (mut multi, nodes) = (zk.new_multi_writer(), read_data(zk, dirs.clone()).await?);
        for (dir, _) in dirs.iter().zip(nodes).filter(|(_, node)| node.is_none()) {
            multi.add_create(dir, &[], &PERSISTENT)?;
        }
        if applied(multi.commit().await)? {
            return Ok(());
        }
    }
}

async fn add_tombstone(zk: &Client, ledger: LedgerId) -> Result<(), ZkError> {
    let path = format!("{DELETED}/{}", ledger.bits() % DELETED_BUCKETS);
    let id = ledger.bits().to_be_bytes();
    loop {
        let mut multi = zk.new_multi_writer();
        match if_exists(zk.get_data(&path).await)? {
            Some((ids, _)) if ids.as_chunks().0.contains(&id) => return Ok(()),
            Some((mut ids, stat)) => {
                ids.truncate((DELETED_PER_BUCKET - 1) * id.len());
                multi.add_set_data(&path, &[&id[..], &ids].concat(), Some(stat.version))?;
            }
            None => {
                if zk.check_stat(DELETED).await?.is_none() {
                    multi.add_create(DELETED, &[], &PERSISTENT)?;
                }
                multi.add_create(&path, &id, &PERSISTENT)?;
            }
        }
        if applied(multi.commit().await)? {
            return Ok(());
        }
    }
}

pub fn boot_path(bookie: &str) -> String {
    format!("{BOOTS}/{bookie}")
}

pub fn if_exists<T>(outcome: Result<T, ZkError>) -> Result<Option<T>, ZkError> {
    match outcome {
        Err(ZkError::NoNode) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Reads many nodes with one request, which costs a server hardly more than reading one.
pub async fn read_data(
    zk: &Client,
    paths: impl IntoIterator<Item = String>,
) -> Result<Vec<Option<(Vec<u8>, Stat)>>, ZkError> {
    let mut multi = zk.new_multi_reader();
    paths.into_iter().try_for_each(|path| multi.add_get_data(&path))?;
    let node = |result| match result {
        MultiReadResult::Data { data, stat } => Ok(Some((data, stat))),
        other => absent(other),
    };
    multi.commit().await?.into_iter().map(node).collect()
}

/// Lists many nodes with one request.
pub async fn read_children(
    zk: &Client,
    paths: impl IntoIterator<Item: AsRef<str>>,
) -> Result<Vec<Option<Vec<String>>>, ZkError> {
    let mut multi = zk.new_multi_reader();
    paths.into_iter().try_for_each(|path| multi.add_get_children(path.as_ref()))?;
    let list = |result| match result {
        MultiReadResult::Children { children } => Ok(Some(children)),
        other => absent(other),
    };
    multi.commit().await?.into_iter().map(list).collect()
}

pub fn absent<T>(result: MultiReadResult) -> Result<Option<T>, ZkError> {
    match result {
        MultiReadResult::Error { err } => if_exists(Err(err)),
        _ => Err(ZkError::UnexpectedError("a read got another kind of answer".into())),
    }
}

/// Whether a transaction was applied, rather than finding things otherwise than it expected.
pub fn applied(outcome: Result<Vec<MultiWriteResult>, MultiWriteError>) -> Result<bool, ZkError> {
    match outcome.map_err(ZkError::from) {
        Ok(_) => Ok(true),
        Err(ZkError::NoNode | ZkError::NodeExists | ZkError::BadVersion) => Ok(false),
        Err(error) => Err(error),
    }
}
