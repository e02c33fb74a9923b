//! A network in memory, and a metadata store that can be made to misbehave.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_metadata::{Error, Memory, Metadata, Op, Version, Versioned};
use driftwood_net::{Listener, Network, Socket};
use parking_lot::Mutex;
use tokio::sync::mpsc;

#[derive(Default)]
pub struct MemoryNetwork(Mutex<BTreeMap<String, mpsc::UnboundedSender<Socket>>>);

struct Port(mpsc::UnboundedReceiver<Socket>);

#[async_trait]
impl Network for MemoryNetwork {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let taken = self.0.lock().get(address).and_then(|port| port.send(Socket::new(far)).ok());
        taken.map(|()| Socket::new(near)).ok_or(io::ErrorKind::ConnectionRefused.into())
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.0.lock().insert(address.to_owned(), sender);
        Ok(Box::new(Port(receiver)))
    }
}

#[async_trait]
impl Listener for Port {
    async fn accept(&mut self) -> io::Result<Socket> {
        self.0.recv().await.ok_or(io::ErrorKind::NotConnected.into())
    }

    fn port(&self) -> u16 {
        1
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    None,
    Unreachable,
    /// Reports every commit as failed, having applied it.
    LosesAnswers,
    /// Reports every other commit as failed, and applies it just before the next.
    AppliesLate,
}

/// One controller's view of the shared store.
pub struct FaultyMetadata {
    store: Memory,
    pub fault: Mutex<Fault>,
    late: Mutex<Option<Vec<Op>>>,
    /// Every key and directory that has been read.
    pub reads: Mutex<Vec<String>>,
}

impl FaultyMetadata {
    pub fn new(store: Memory) -> Arc<Self> {
        Arc::new(Self {
            store,
            fault: Mutex::new(Fault::None),
            late: Mutex::default(),
            reads: Mutex::default(),
        })
    }

    fn reach(&self) -> Result<Fault, Error> {
        Some(*self.fault.lock()).filter(|fault| *fault != Fault::Unreachable).ok_or_else(lost)
    }
}

fn lost() -> Error {
    Error::Unavailable("lost on purpose".into())
}

#[async_trait]
impl Metadata for FaultyMetadata {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        self.reach()?;
        self.reads.lock().push(key.to_owned());
        self.store.get(key).await
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        self.reach()?;
        self.reads.lock().push(dir.to_owned());
        self.store.list(dir).await
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        let late = self.late.lock().take();
        match (self.reach()?, late) {
            (_, Some(late)) => {
                _ = self.store.commit(late).await;
                self.store.commit(ops).await
            }
            (Fault::AppliesLate, None) => {
                *self.late.lock() = Some(ops);
                Err(lost())
            }
            (Fault::LosesAnswers, None) => self.store.commit(ops).await.and(Err(lost())),
            (_, None) => self.store.commit(ops).await,
        }
    }
}
