//! New connections to upstream servers, and idle ones that are used again.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use driftwood_net::{Network, within};
use driftwood_protocol::{EgressRule, ProgramId};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::time::Instant;

use super::local_ports::LocalPorts;
use super::pool::Pool;
use super::public;
use crate::fallback::dial_any;
use crate::resolver::{Asker, Resolver};
use crate::wire::Wire;
use crate::{Trust, outside};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Upstreams {
    pub(super) network: Arc<dyn Network>,
    trust: Trust,
    /// For the names that wildcards allow. The network looks up all others.
    resolver: Resolver,
    ports: LocalPorts,
    idle: Mutex<Pool<Idle>>,
}

/// A connection on which nothing has been sent.
pub struct Reached {
    wire: Wire,
    /// For the handshake.
    time_left: Duration,
}

struct Idle {
    wire: Wire,
    /// Whether it was dialled under a rule that leads only to public addresses.
    is_public: bool,
}

impl Upstreams {
    pub fn new(
        network: Arc<dyn Network>,
        trust: Trust,
        local_ports: usize,
        idle_max: usize,
    ) -> Self {
        let (ports, idle) = (LocalPorts::new(local_ports), Mutex::new(Pool::new(idle_max)));
        Self { network, trust, resolver: Resolver::default(), ports, idle }
    }

    /// Waits for as long as the asker has used up its share of the ports to that server.
    pub async fn dial(&self, rule: &EgressRule, asker: Asker<'_>) -> io::Result<Wire> {
        Ok(self.offer(rule, self.reach(rule, asker).await?, &[]).await?.0)
    }

    /// The first half of a dial.
    pub async fn reach(&self, rule: &EgressRule, asker: Asker<'_>) -> io::Result<Reached> {
        let authority = rule.to.authority();
        let mut time_left = CONNECT_TIMEOUT;
        let wire = match rule.public_only {
            true => self.connect_in_public(&authority, asker, &mut time_left).await?,
            false => self.connect(&authority, asker, &mut time_left).await?,
        };
        Ok(Reached { wire, time_left })
    }

    /// The second half, which names `protocols` in the handshake of TLS. Also says which the server agreed to.
    pub async fn offer(
        &self,
        EgressRule { to, .. }: &EgressRule,
        Reached { mut wire, mut time_left }: Reached,
        protocols: &[&str],
    ) -> io::Result<(Wire, Option<Vec<u8>>)> {
        if !to.scheme.is_encrypted() {
            return Ok((wire, None));
        }
        let agreed = within(&mut time_left, self.trust.secure(&to.host, protocols, &mut wire));
        let agreed = agreed.await??;
        Ok((wire, agreed))
    }

    async fn connect_in_public(
        &self,
        authority: &str,
        asker: Asker<'_>,
        time_left: &mut Duration,
    ) -> io::Result<Wire> {
        let found = within(time_left, public::resolve(&self.resolver, authority, asker)).await??;
        let allowed = *time_left;
        let dial = |address: SocketAddr| async move {
            let mut left = allowed;
            Ok((self.connect(&address.to_string(), asker, &mut left).await?, left))
        };
        let wire;
        (wire, *time_left) = dial_any(&found, dial).await?;
        Ok(wire)
    }

    async fn connect(
        &self,
        server: &str,
        asker: Asker<'_>,
        time_left: &mut Duration,
    ) -> io::Result<Wire> {
        let mut lease = self.ports.lease(server, asker).await;
        let socket = within(time_left, self.network.connect(server)).await??;
        // Over loopback, Linux uses a port again after a second.
        lease.outlasts_close = !socket.peer.is_some_and(|peer| peer.ip().is_loopback());
        Ok(Wire { socket, tls: None, _lease: Some(Box::new(lease)) })
    }

    /// An idle connection of this program's, on which the server has neither sent anything nor
    /// closed.
    pub fn reuse(&self, program: ProgramId, rule: &EgressRule) -> Option<Wire> {
        loop {
            let Idle { mut wire, is_public } = self.idle.lock().take(program, &rule.to)?;
            // An upgrade may have put a wildcard in the place of a private host's own rule.
            if (is_public || !rule.public_only) && is_quiet(&mut wire) {
                return Some(wire);
            }
        }
    }

    /// Takes back a connection on which both request and answer are complete.
    pub fn keep(&self, program: ProgramId, rule: &EgressRule, wire: Wire) {
        let idle = Idle { wire, is_public: rule.public_only };
        let displaced = self.idle.lock().keep(program, rule.to.clone(), idle, Instant::now());
        displaced.into_iter().for_each(|it| close(it.wire));
    }

    pub fn close_idle(&self) {
        self.resolver.forget_idle();
        self.ports.expire();
        let now = Instant::now();
        std::iter::from_fn(|| self.idle.lock().poll_expired(now)).for_each(|it| close(it.wire));
    }

    pub fn close_all_idle(&self) {
        let idle = self.idle.lock().take_all();
        idle.into_iter().for_each(|it| close(it.wire));
    }
}

/// Closes cleanly if that needs no waiting, to spare the server's log a reset.
pub fn close(mut wire: Wire) {
    _ = Pin::new(&mut wire).poll_shutdown(&mut Context::from_waker(Waker::noop()));
}

fn is_quiet(wire: &mut Wire) -> bool {
    let mut cx = Context::from_waker(Waker::noop());
    // A read that has put work off is pending too.
    let is_pending = outside::poll_read(wire, &mut cx, |_| ()).is_pending();
    is_pending && wire.tls.as_ref().is_none_or(|tls| tls.is_drained())
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use driftwood_net::{Listener, Socket};
    use tokio::time::{advance, sleep, timeout};

    use super::*;

    const PORTS: usize = 1000;

    /// Connects to anything, and notes where.
    #[derive(Default)]
    struct Everywhere(Mutex<Vec<String>>);

    #[async_trait]
    impl Network for Everywhere {
        async fn connect(&self, address: &str) -> io::Result<Socket> {
            self.0.lock().push(address.into());
            Ok(Socket::new(tokio::io::duplex(1).0))
        }

        async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[tokio::test]
    async fn a_wildcard_dials_the_public_address_that_it_checked_and_only_a_name_a_private_one() {
        let network = Arc::new(Everywhere::default());
        let upstreams = Upstreams::new(network.clone(), Trust::nobody(), PORTS, 1);
        let rules = ["http://*", "http://10.0.0.2"].map(|to| EgressRule::new(to.parse().unwrap()));
        for host in ["0x1010101", "10.0.0.1", "10.0.0.2"] {
            let rule = EgressRule::select(&rules, host, 80).next().unwrap();
            _ = upstreams.dial(&rule, Asker { program: ProgramId(1), app: "app" }).await;
        }
        assert_eq!(*network.0.lock(), ["1.1.1.1:80", "10.0.0.2:80"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_program_that_dials_quickly_waits_and_leaves_ports_to_that_server_for_the_others() {
        let upstreams = Upstreams::new(Arc::new(Everywhere::default()), Trust::nobody(), PORTS, 1);
        let dial = async |program, app, to: &str| {
            let (rule, began_at) = (EgressRule::new(to.parse().unwrap()), Instant::now());
            upstreams.dial(&rule, Asker { program: ProgramId(program), app }).await.unwrap();
            began_at.elapsed()
        };
        let flood = async |program, app| {
            let mut count = 0;
            while count < PORTS
                && timeout(Duration::ZERO, dial(program, app, "tcp://model:80")).await.is_ok()
            {
                count += 1;
            }
            count
        };
        let counts = [flood(1, "noisy").await, flood(2, "noisy").await, flood(3, "other").await];
        assert!(counts.iter().all(|count| *count > 100) && counts.iter().sum::<usize>() < PORTS);
        assert_eq!(dial(1, "noisy", "tcp://tool:80").await, Duration::ZERO);
        assert!(dial(1, "noisy", "tcp://model:80").await > CONNECT_TIMEOUT);
        assert!(flood(1, "noisy").await >= counts[0] - 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_times_out_for_a_silent_server_but_not_for_a_pause_of_the_anchor() {
        let (mut time_left, began_at) = (CONNECT_TIMEOUT, Instant::now());
        let error = within(&mut time_left, std::future::pending::<()>()).await.unwrap_err();
        assert_eq!((error.kind(), began_at.elapsed()), (io::ErrorKind::TimedOut, CONNECT_TIMEOUT));

        time_left = CONNECT_TIMEOUT;
        let handshake = async {
            advance(2 * CONNECT_TIMEOUT).await;
            sleep(Duration::from_millis(10)).await;
        };
        within(&mut time_left, handshake).await.unwrap();
    }

    /// Its connections are made at once, but are noticed only after a turn of the clock.
    struct Late;

    #[async_trait]
    impl Network for Late {
        async fn connect(&self, _: &str) -> io::Result<Socket> {
            sleep(Duration::from_millis(1)).await;
            sleep(Duration::from_millis(1)).await;
            Ok(Socket::new(tokio::io::duplex(1).0))
        }

        async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_outlasts_a_pause_of_the_anchor() {
        let upstreams = Upstreams::new(Arc::new(Late), Trust::nobody(), PORTS, 1);
        let rule = EgressRule::new("tcp://tool:80".parse().unwrap());
        let dial = upstreams.dial(&rule, Asker { program: ProgramId(1), app: "app" });
        let (dialled, ()) = tokio::join!(biased; dial, advance(2 * CONNECT_TIMEOUT));
        dialled.unwrap();
    }

    #[tokio::test]
    async fn a_wildcard_is_not_given_an_idle_connection_to_a_private_address() {
        let upstreams = Upstreams::new(Arc::new(Everywhere::default()), Trust::nobody(), PORTS, 1);
        let named = EgressRule::new("http://10.0.0.2".parse().unwrap());
        let wildcard = EgressRule { public_only: true, ..named.clone() };
        for (rule, is_given) in [(&named, true), (&wildcard, false)] {
            let (near, _far) = tokio::io::duplex(1);
            upstreams.keep(ProgramId(1), &named, Wire::plain(Socket::new(near)));
            assert_eq!(upstreams.reuse(ProgramId(1), rule).is_some(), is_given);
        }
    }
}
