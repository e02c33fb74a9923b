//! The backend for tests and simulations.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::op::{validate_commit, validate_key};
use crate::table::Table;
use crate::{Error, Metadata, Op, Version, Versioned};

/// A store in this process's memory. Clones share it. It never waits and is never unavailable.
#[derive(Clone, Debug, Default)]
pub struct Memory(Arc<Mutex<Table>>);

impl Memory {
    /// An empty store.
    pub fn new() -> Self {
        Self::default()
    }
}

#[async_trait]
impl Metadata for Memory {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        validate_key(key)?;
        Ok(self.0.lock().get(key))
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        validate_key(dir)?;
        Ok(self.0.lock().list(dir))
    }

    async fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Versioned>>, Error> {
        let table = self.0.lock();
        keys.iter().map(|key| validate_key(key).map(|()| table.get(key))).collect()
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        validate_commit(&ops)?;
        let mut table = self.0.lock();
        let (change, versions) = table.plan(&ops)?;
        table.apply(change);
        Ok(versions)
    }
}
