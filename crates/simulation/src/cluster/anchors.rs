//! The real anchor, and its replacement in place.
//!
//! A simulated socket belongs to one process, so the successor runs in its predecessor's. All else
//! is as between two: it has only the bytes of the state to go by.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_anchor::{Anchor, Config, Handover, Listeners, Membership, Options, Trust};
use driftwood_net::{Listener, Socket};
use driftwood_protocol::Boot;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Cluster, rack, user_address};
use crate::world::net::{self, Tcp, TcpListener};
use crate::world::{self, Host, chance, sleep, tally};

impl Cluster {
    /// Has a successor try to take over, if the anchor runs and none is trying yet.
    pub fn replace_anchor(&self, host: Host) {
        self.on(host, |computer| computer.replace.notify_waiters());
    }

    /// How many records of programs all anchors have between them.
    pub fn anchors_records(&self) -> usize {
        let machines = self.machines.lock();
        machines.values().filter_map(|it| Some(it.anchor.as_ref()?.read().known_programs)).sum()
    }

    pub(super) async fn run_anchor(&self, host: Host, terminate: CancellationToken) {
        let boot = Boot(chance::bits());
        self.history().handle_anchor_started(world::current(), boot);
        let ports = [user_address(host), format!("{host}:2")].map(Shared::listen);
        let make = |new: fn(_, _, _) -> Result<Anchor, _>| {
            thread_local!(static TRUST: Trust = Trust::nobody());
            let [users, links] = ports.clone();
            let config = Config {
                boot,
                listen: users.address.clone(),
                link_listen: links.address.clone(),
                advertise: None,
                cluster: Arc::new(Tcp),
                outside: Arc::new(Tcp),
                trust: TRUST.with(Trust::clone),
            };
            let listeners = Listeners { users: Box::new(users), links: Box::new(links) };
            new(listeners, config, Options::default()).expect("its addresses are good")
        };
        let (name, controllers) = (host.to_string(), self.control_addresses());
        let membership =
            Membership { cluster: Default::default(), name, rack: rack(host), controllers };
        let mut anchor = make(Anchor::on);
        loop {
            self.on(host, |computer| computer.anchor = Some(anchor.monitor()));
            let old = anchor.handover();
            let served = anchor.serve(membership.clone(), terminate.cancelled());
            anchor = tokio::select! {
                biased;
                served = served => {
                    if served.is_err() {
                        tally("anchors evicted");
                        self.history().handle_eviction(world::current());
                    }
                    return;
                }
                new = self.await_successor(host, old, || make(Anchor::succeed)) => new,
            };
        }
    }

    async fn await_successor(
        &self,
        host: Host,
        old: Handover,
        make: impl Fn() -> Anchor,
    ) -> Anchor {
        let asked = self.on(host, |it| it.replace.clone());
        let (frozen, state) = loop {
            asked.notified().await;
            let frozen = old.freeze().await;
            let state = frozen.state();
            sleep(chance::millis(0..if chance::one_in(10) { 500 } else { 20 })).await;
            if !chance::one_in(3) {
                break (frozen, state);
            }
            tally("anchors that went on after a successor failed");
            frozen.thaw();
        };
        let ((sockets, mut departures), mut anchor) = (frozen.commit(), make());
        anchor.take_over(anchor.handover().load(&state, sockets).expect("it is of one build"));
        tally("anchors replaced");
        // Without TLS, no visitor takes any time to leave.
        let arrivals = anchor.handover().arrivals();
        while let Some((state, socket)) = departures.next().await {
            tally("users sent on to a successor");
            arrivals.welcome(&state, socket).expect("it is of one build");
        }
        anchor
    }
}

/// A listener that outlasts each of those who accept on it.
#[derive(Clone)]
struct Shared {
    address: String,
    port: u16,
    listener: Arc<Mutex<TcpListener>>,
}

impl Shared {
    fn listen(address: String) -> Self {
        let listener = net::listen(&address);
        Self { address, port: listener.port(), listener: Arc::new(Mutex::new(listener)) }
    }
}

#[async_trait]
impl Listener for Shared {
    async fn accept(&mut self) -> io::Result<Socket> {
        self.listener.lock().await.accept().await
    }

    fn port(&self) -> u16 {
        self.port
    }
}
