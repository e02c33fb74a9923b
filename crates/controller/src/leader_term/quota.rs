//! How much of the leader the holder of an anchor's key can use.
//!
//! An anchor faces users, so its key is the likeliest to be stolen. Each key has a quota of its own,
//! and one that uses it up slows only itself. Other roles' keys open the stores, and have no quota.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Socket;
use driftwood_protocol::control::{Hello, Role};
use driftwood_tls::Certificate;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::session::Caller;

/// An anchor needs one name, three connections and a few ports. Several may share a key.
const NAMES_MAX: usize = 16;
const CONNECTIONS_MAX: usize = 64;
const PORTS_MAX: usize = 64;

/// A key may spend a second each second. These prices are well above what the leader spends.
const CONNECTION_COST: Duration = Duration::from_millis(50);
const MESSAGE_COST: Duration = Duration::from_micros(50);
const BYTE_COST: Duration = Duration::from_nanos(100);
const BURST: Duration = Duration::from_secs(1);

/// One for each key that has called in this term. Only the authority can make more.
#[derive(Default)]
pub struct Quotas(BTreeMap<Vec<u8>, Arc<Quota>>);

struct Quota {
    connections: Arc<Semaphore>,
    /// When all that it has spent will have been earned back.
    repaid_at: Mutex<Instant>,
    names: Mutex<BTreeSet<String>>,
    ports: Mutex<BTreeSet<String>>,
}

/// One connection's use of its key's quota.
pub struct Permit {
    certificate: Certificate,
    quota: Arc<Quota>,
    _connection: OwnedSemaphorePermit,
}

impl Quotas {
    /// `None` if the caller's key has too many connections, or makes them too fast.
    pub fn admit_caller(&mut self, socket: Socket) -> Option<Caller> {
        let is_anchor = socket.roles == driftwood_tls::Role::Anchor.into();
        let permit = match socket.certificate.as_ref().filter(|_| is_anchor) {
            Some(certificate) => Some(self.admit(certificate)?),
            None => None,
        };
        Some(Caller { socket, permit })
    }

    fn admit(&mut self, certificate: &Certificate) -> Option<Permit> {
        let quota = self.0.entry(certificate.public_key()).or_insert_with(|| {
            Arc::new(Quota {
                connections: Arc::new(Semaphore::new(CONNECTIONS_MAX)),
                repaid_at: Mutex::new(Instant::now()),
                names: Mutex::default(),
                ports: Mutex::default(),
            })
        });
        let is_solvent = *quota.repaid_at.lock() < Instant::now() + BURST;
        let connection =
            quota.connections.clone().try_acquire_owned().ok().filter(|_| is_solvent)?;
        quota.charge(CONNECTION_COST);
        Some(Permit {
            certificate: certificate.clone(),
            quota: quota.clone(),
            _connection: connection,
        })
    }
}

impl Quota {
    fn charge(&self, cost: Duration) -> Instant {
        let mut repaid_at = self.repaid_at.lock();
        *repaid_at = Instant::now().max(*repaid_at) + cost;
        *repaid_at
    }
}

impl Permit {
    /// Waits until the key can afford a message of this size.
    pub async fn pay_for_message(&self, bytes: usize) {
        let cost = MESSAGE_COST + BYTE_COST * u32::try_from(bytes).unwrap_or(u32::MAX);
        let repaid_at = self.quota.charge(cost);
        if repaid_at > Instant::now() + BURST {
            sleep_until(repaid_at - BURST).await;
        }
    }

    /// Says why the key's holder cannot be this anchor, if it cannot.
    pub fn check(&self, hello: &Hello) -> Result<(), String> {
        match &hello.role {
            Role::Anchor { link_address, .. } if !self.certificate.covers(link_address) => {
                Err(format!("its certificate is not for {link_address}; check its --advertise"))
            }
            _ if !insert_within(&self.quota.names, &hello.name, NAMES_MAX) => {
                Err(format!("its key has been used under {NAMES_MAX} other names"))
            }
            _ => Ok(()),
        }
    }

    /// Keeps only ports of its own machine. No program may dial a port that is announced, so it
    /// could otherwise cut every program off from its model.
    pub fn retain_own(&self, ports: &mut Vec<String>) {
        ports.truncate(PORTS_MAX);
        ports.retain(|port| {
            self.certificate.covers(port) && insert_within(&self.quota.ports, port, PORTS_MAX)
        });
    }
}

/// Whether `text` is in `set`, which it joins if there is room.
fn insert_within(set: &Mutex<BTreeSet<String>>, text: &str, max: usize) -> bool {
    let mut set = set.lock();
    set.contains(text) || (set.len() < max && set.insert(text.to_owned()))
}
