//! The replicated backend.

mod layout;

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use driftwood_tls::Credentials;
use driftwood_zookeeper::{Requirement, Session};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout_at};
use zookeeper_client::{
    Acls, Client, CreateMode, Error as ZkError, MultiReadResult, MultiWriteError,
};

use crate::op::{validate_commit, validate_key};
use crate::{Error, Expect, Metadata, Op, Version, Versioned};

/// How long a call waits for a quorum: long enough to sit out an election.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
/// A server builds each answer whole in its heap, and a value may be most of a mebibyte.
const KEYS_PER_READ: usize = 16;
const READS_IN_FLIGHT: usize = 16;

/// A store on a ZooKeeper ensemble. It connects when first used, and again whenever it must.
#[derive(Debug)]
pub struct ZooKeeper {
    session: Session,
    /// A listing is one answer of any length, which no commit should wait behind.
    listings: Session,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Call {
    ByKey,
    Listing,
}

impl ZooKeeper {
    /// A client of the given `HOST:PORT`s.
    pub fn new(servers: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Error> {
        let servers: Vec<String> = servers.into_iter().map(Into::into).collect();
        let refusal = Error::Invalid(format!("{servers:?} is not a list of HOST:PORT"));
        let sessions = Session::new(servers.clone()).zip(Session::new(servers));
        sessions.map(|(session, listings)| Self { session, listings }).ok_or(refusal)
    }

    /// Speaks TLS, if given credentials.
    #[must_use]
    pub fn with_tls(self, tls: Option<&Credentials>) -> Self {
        let secure = |it: Session| it.with_tls(tls.map(Credentials::to_metadata_nodes));
        Self { session: secure(self.session), listings: secure(self.listings) }
    }

    /// Keeps every client in this process, of this crate or another, away from ensembles in which
    /// `objection` finds fault with the value of `key`.
    pub fn require(
        key: &str,
        objection: impl Fn(Option<&[u8]>) -> Option<String> + Send + Sync + 'static,
    ) {
        let objection =
            Box::new(move |data: Option<&[u8]>| objection(data.and_then(layout::value)));
        Requirement { path: layout::key_path(key), objection }.impose();
    }

    fn session(&self, kind: Call) -> &Session {
        if kind == Call::Listing { &self.listings } else { &self.session }
    }

    async fn client(&self, kind: Call, deadline: Instant) -> Result<Client, Error> {
        timeout_at(deadline, self.session(kind).client()).await.map_err(|_| {
            let servers = self.session.servers().join(", ");
            Error::Unavailable(format!("no quorum answers among {servers}"))
        })
    }

    /// Each request has a time limit of its own, since there may be any number of keys. They all go
    /// to the server of `client`, which has passed a barrier.
    async fn read_values(
        &self,
        kind: Call,
        client: &Client,
        keys: &[String],
    ) -> Result<Vec<Option<Versioned>>, Error> {
        let read = |keys| self.session(kind).supervise(client, get_many(client, keys));
        let reads: Vec<_> = keys.chunks(KEYS_PER_READ).map(read).collect();
        let found = stream::iter(reads).buffered(READS_IN_FLIGHT).try_concat().await;
        found.map_err(|error| unavailable(&error))
    }

    /// Runs `read` behind a barrier, again and again until it succeeds or the timeout passes.
    async fn read<T, F>(&self, kind: Call, read: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, ZkError>>,
    {
        let deadline = Instant::now() + QUORUM_TIMEOUT;
        let mut failed_listings = 0;
        loop {
            let client = self.client(kind, deadline).await?;
            let attempt = async {
                barrier(&client).await?;
                read(client.clone()).await
            };
            match self.session(kind).supervise_again(&client, failed_listings, attempt).await {
                Ok(value) => return Ok(value),
                Err(error) if Instant::now() >= deadline => return Err(unavailable(&error)),
                Err(_) => failed_listings += u32::from(kind == Call::Listing),
            }
        }
    }
}

#[async_trait]
impl Metadata for ZooKeeper {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        validate_key(key)?;
        self.read(Call::ByKey, |client| get(client, key)).await
    }

    async fn peek(&self, key: &str) -> Result<Option<Versioned>, Error> {
        validate_key(key)?;
        let client = self.client(Call::ByKey, Instant::now() + QUORUM_TIMEOUT).await?;
        match self.session.supervise(&client, get(client.clone(), key)).await {
            Ok(found) => Ok(found),
            Err(_) => self.get(key).await,
        }
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        validate_key(dir)?;
        let (client, keys) = self.read(Call::Listing, |client| list_keys(client, dir)).await?;
        let found = self.read_values(Call::Listing, &client, &keys).await?;
        Ok(keys.into_iter().zip(found).filter_map(|(key, found)| Some((key, found?))).collect())
    }

    async fn list_keys(&self, dir: &str) -> Result<Vec<String>, Error> {
        validate_key(dir)?;
        Ok(self.read(Call::Listing, |client| list_keys(client, dir)).await?.1)
    }

    async fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Versioned>>, Error> {
        keys.iter().try_for_each(|key| validate_key(key))?;
        let client = self.read(Call::ByKey, |client| std::future::ready(Ok(client))).await?;
        self.read_values(Call::ByKey, &client, keys).await
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        validate_commit(&ops)?;
        let client = self.client(Call::ByKey, Instant::now() + QUORUM_TIMEOUT).await?;
        let outcome = self.session.supervise(&client, commit(&client, &ops)).await;
        outcome.map_err(|error| unavailable(&error))?.ok_or(Error::Conflict)
    }
}

fn unavailable(error: &ZkError) -> Error {
    Error::Unavailable(format!("ZooKeeper: {error}"))
}

/// Returns once this client's server has applied every write acknowledged before the call.
///
/// ZooKeeper's own `sync` asks only the leader, which may have been deposed unawares. A write,
/// even one that changes nothing, needs a quorum.
async fn barrier(client: &Client) -> Result<(), ZkError> {
    let mut multi = client.new_multi_writer();
    multi.add_check_version("/", -1)?;
    multi.commit().await?;
    Ok(())
}

async fn get(client: Client, key: &str) -> Result<Option<Versioned>, ZkError> {
    match client.get_data(&layout::key_path(key)).await {
        Ok((data, stat)) => layout::decode(data, &stat).map(Some),
        Err(ZkError::NoNode) => Ok(None),
        Err(error) => Err(error),
    }
}

async fn list_keys(client: Client, dir: &str) -> Result<(Client, Vec<String>), ZkError> {
    let mut names = match client.list_children(&layout::dir_path(dir)).await {
        Err(ZkError::NoNode) => Vec::new(),
        names => names?,
    };
    names.sort_unstable();
    Ok((client, names.iter().map(|name| format!("{dir}/{name}")).collect()))
}

async fn get_many(client: &Client, keys: &[String]) -> Result<Vec<Option<Versioned>>, ZkError> {
    let mut multi = client.new_multi_reader();
    keys.iter().try_for_each(|key| multi.add_get_data(&layout::key_path(key)))?;
    let mut found = Vec::with_capacity(keys.len());
    for (key, result) in keys.iter().zip(multi.commit().await?) {
        match result {
            MultiReadResult::Data { data, stat } => {
                found.push(Some(layout::decode(data, &stat)?));
            }
            MultiReadResult::Error { err: ZkError::NoNode } => found.push(None),
            other => return Err(ZkError::UnexpectedError(format!("{key} read as {other:?}"))),
        }
    }
    Ok(found)
}

/// `None` is a conflict. A failed multi passes through the quorum too, so that is never stale.
async fn commit(client: &Client, ops: &[Op]) -> Result<Option<Vec<Version>>, ZkError> {
    loop {
        let mut multi = client.new_multi_writer();
        // Each op's first step.
        let (mut versions, mut first_steps, mut steps) = (Vec::new(), Vec::new(), 0);
        for op in ops {
            let added = layout::add(&mut multi, op)?;
            versions.push(added.version);
            first_steps.push(steps);
            steps += added.steps;
        }
        let (step, error) = match multi.commit().await {
            Ok(_) => return Ok(Some(versions)),
            Err(MultiWriteError::RequestFailed { source }) => return Err(source),
            Err(MultiWriteError::OperationFailed { index, source }) => (index, source),
        };
        let failed = first_steps.iter().rposition(|first| *first <= step).map(|index| &ops[index]);
        let expected_absent = failed.map(Op::expect) == Some(Expect::Absent);
        match error {
            ZkError::NoNode if expected_absent => create_dirs(client, ops).await?,
            ZkError::NoNode | ZkError::NodeExists | ZkError::BadVersion => return Ok(None),
            error => return Err(error),
        }
    }
}

async fn create_dirs(client: &Client, ops: &[Op]) -> Result<(), ZkError> {
    let create = async |path: String, mode: CreateMode| match client
        .create(&path, &[], &mode.with_acls(Acls::anyone_all()))
        .await
    {
        Ok(_) | Err(ZkError::NodeExists) => Ok(()),
        Err(error) => Err(error),
    };
    create(layout::ROOT.to_owned(), CreateMode::Persistent).await?;
    let dirs: BTreeSet<_> =
        ops.iter().map(|op| layout::dir_path(layout::split(op.key()).0)).collect();
    let creations: Vec<_> =
        dirs.into_iter().map(|dir| create(dir, CreateMode::Container)).collect();
    futures::future::try_join_all(creations).await?;
    Ok(())
}
