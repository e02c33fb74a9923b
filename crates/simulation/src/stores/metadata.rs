//! The metadata store.

use std::sync::Arc;

use async_trait::async_trait;
use driftwood_metadata::{Error, Memory, Metadata as Contract, Op, Version, Versioned};
use parking_lot::{Mutex, MutexGuard};

use super::Service;
use super::roles::Roles;
use super::service::at_once;
use crate::world::current;
use crate::world::moments::{self, Moment};

const FAILOVER_PREFIX: &str = "cluster/failover-";

#[derive(Clone)]
pub struct Metadata {
    service: Service,
    table: Memory,
    roles: Arc<Mutex<Roles>>,
}

impl Metadata {
    pub fn new(service: Service) -> Self {
        Self { service, table: Memory::new(), roles: Arc::default() }
    }

    pub fn roles(&self) -> MutexGuard<'_, Roles> {
        self.roles.lock()
    }

    /// Reads directly, with no network delay or faults.
    pub fn keys(&self, dir: &str) -> Vec<String> {
        self.values(dir).into_iter().map(|(key, _)| key).collect()
    }

    /// The same, with the values.
    pub fn values(&self, dir: &str) -> Vec<(String, bytes::Bytes)> {
        let listed = at_once(self.table.list(dir)).expect("the directory is well named");
        listed.into_iter().map(|(key, it)| (key, it.value)).collect()
    }

    /// The keys of the failovers' records.
    pub fn failovers(&self) -> Vec<String> {
        self.keys("cluster").into_iter().filter(|it| it.starts_with(FAILOVER_PREFIX)).collect()
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(Memory) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let table = self.table.clone();
        let answer = self.service.call(move || work(table)).await;
        answer.unwrap_or_else(|| Err(Error::Unavailable("no answer".into())))
    }
}

#[async_trait]
impl Contract for Metadata {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        let key = key.to_owned();
        self.call(move |table| at_once(table.get(&key))).await
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        let dir = dir.to_owned();
        self.call(move |table| at_once(table.list(&dir))).await
    }

    async fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Versioned>>, Error> {
        // In two calls, since it is no snapshot.
        let mut found = Vec::new();
        for keys in keys.chunks(keys.len() / 2 + 1).map(<[String]>::to_vec) {
            found.extend(self.call(move |table| at_once(table.get_many(&keys))).await?);
        }
        Ok(found)
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        for (dir, moment) in [
            ("programs/", Moment::SavesProgram),
            (FAILOVER_PREFIX, Moment::SavesProgram),
            (FAILOVER_PREFIX, Moment::ChangesFailover),
            ("logs/", Moment::ChangesChain),
        ] {
            if ops.iter().any(|op| op.key().starts_with(dir)) {
                moments::announce(moment, current().host);
            }
        }
        let (roles, by) = (self.roles.clone(), current().host);
        let commit = move |table: Memory| {
            at_once(table.commit(ops.clone())).inspect(|_| roles.lock().handle_commit(by, ops))
        };
        self.call(commit).await
    }
}
