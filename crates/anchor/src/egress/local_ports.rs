//! Shares out the local ports from which servers are dialled.
//!
//! Each connection to one server needs a port of its own, and the kernel keeps that for a minute after
//! the close (`TIME_WAIT`). So a program that dials quickly could leave none for the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::budget::Budget;
use crate::resolver::Asker;

/// The default for [`Options::local_ports`](crate::Options::local_ports), and Linux's.
pub const LOCAL_PORTS_DEFAULT: usize = 28_232;
const GUARANTEED_PORTS: usize = 4;
const TIME_WAIT: Duration = Duration::from_secs(60);
const RETRY_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct LocalPorts(Arc<Mutex<Ledger>>);

struct Ledger {
    count: usize,
    /// Only those to which some port is in use.
    servers: BTreeMap<Arc<str>, Budget>,
    /// When each closed connection's port is free again, soonest first.
    closed: VecDeque<(Instant, Arc<str>, ProgramId)>,
}

/// One port to one server. Dropping it stands for the close.
pub struct Lease {
    ports: LocalPorts,
    server: Arc<str>,
    program: ProgramId,
    /// Whether the kernel will keep the port after the close.
    pub outlasts_close: bool,
}

impl LocalPorts {
    pub fn new(count: usize) -> Self {
        let (servers, closed) = Default::default();
        Self(Arc::new(Mutex::new(Ledger { count, servers, closed })))
    }

    /// Waits until the asker has room in its share of the ports to `server`. Cancel safe.
    pub async fn lease(&self, server: &str, asker: Asker<'_>) -> Lease {
        let server = Arc::from(server);
        while !self.0.lock().take(&server, asker) {
            sleep(RETRY_EVERY).await;
        }
        Lease { ports: self.clone(), server, program: asker.program, outlasts_close: false }
    }

    /// Forgets the connections whose ports are free again.
    pub fn expire(&self) {
        self.0.lock().expire();
    }
}

impl Ledger {
    fn take(&mut self, server: &Arc<str>, Asker { program, app }: Asker<'_>) -> bool {
        self.expire();
        let unused = || Budget::new(self.count, GUARANTEED_PORTS..=usize::MAX);
        self.servers.entry(server.clone()).or_insert_with(unused).take(program, app, 1)
    }

    fn expire(&mut self) {
        let now = Instant::now();
        while let Some((_, server, program)) = self.closed.pop_front_if(|(at, ..)| *at <= now) {
            self.give_back(&server, program);
        }
    }

    fn give_back(&mut self, server: &str, program: ProgramId) {
        let budget = self.servers.get_mut(server).expect("a port to it is in use");
        budget.give_back(program, 1);
        if budget.is_unused() {
            self.servers.remove(server);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut ledger = self.ports.0.lock();
        if self.outlasts_close {
            let free_at = Instant::now() + TIME_WAIT;
            ledger.closed.push_back((free_at, self.server.clone(), self.program));
        } else {
            ledger.give_back(&self.server, self.program);
        }
    }
}
