//! An idle connection to an anchor, which tells its death from a firewall.
//!
//! Both reset a link and refuse the next. But a firewall only answers packets, and none is sent here,
//! while the kernel closes all of a dead process's connections unasked.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use driftwood_net::{Inbound, Network, Outbound};
use driftwood_protocol::Boot;
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::timeouts::LIFELINE_RENEW_EVERY;
use tokio::time::{sleep, timeout};

use crate::dial::dial;

const REDIAL: Duration = Duration::from_millis(250);
/// Until its last acknowledgement has gone, a firewall can still reset a new connection.
const QUIET_AFTER: Duration = Duration::from_secs(1);

pub struct Lifeline {
    network: Arc<dyn Network>,
    anchor: Boot,
    address: String,
    is_open: AtomicBool,
    is_refused: AtomicBool,
}

struct Connection {
    inbound: Inbound,
    _outbound: Outbound,
}

impl Connection {
    async fn closed(&mut self) {
        _ = self.inbound.recv::<FromAnchor>().await;
    }
}

impl Lifeline {
    pub fn new(network: Arc<dyn Network>, anchor: Boot, address: String) -> Arc<Self> {
        let (is_open, is_refused) = Default::default();
        Arc::new(Self { network, anchor, address, is_open, is_refused })
    }

    /// If so, the anchor's process lives, or its machine is out of reach.
    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
    }

    /// Whether it has closed, and the anchor's port has refused the next, as after the end of its process.
    pub fn has_ended(&self) -> bool {
        !self.is_open() && self.is_refused.load(Ordering::Relaxed)
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let mut current = self.dial().await;
            self.is_open.store(true, Ordering::Relaxed);
            loop {
                current = tokio::select! {
                    biased;
                    () = current.closed() => break,
                    next = self.renew() => next,
                };
            }
            self.is_open.store(false, Ordering::Relaxed);
            sleep(REDIAL).await;
        }
    }

    async fn renew(&self) -> Connection {
        sleep(LIFELINE_RENEW_EVERY).await;
        loop {
            let mut next = self.dial().await;
            if timeout(QUIET_AFTER, next.closed()).await.is_err() {
                return next;
            }
            sleep(REDIAL).await;
        }
    }

    async fn dial(&self) -> Connection {
        loop {
            let greet = |it: &mut Outbound| it.push(&ToAnchor::Lifeline(self.anchor));
            let dialled = dial(&*self.network, &self.address, greet).await;
            let is_refused =
                matches!(&dialled, Err(it) if it.kind() == io::ErrorKind::ConnectionRefused);
            self.is_refused.store(is_refused, Ordering::Relaxed);
            match dialled {
                Ok((inbound, _outbound)) => return Connection { inbound, _outbound },
                Err(_) => sleep(REDIAL).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_net::{Encoding, Listener, Pipes, handshake};
    use driftwood_protocol::timeouts::ANCHOR_SILENCE_MAX;

    use super::*;

    async fn answer(listener: &mut dyn Listener) -> (Inbound, Outbound) {
        let socket = listener.accept().await.unwrap();
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await.unwrap();
        assert_eq!(inbound.recv::<ToAnchor>().await.unwrap(), ToAnchor::Lifeline(Boot(1)));
        outbound.send(&FromAnchor::Pong(Default::default())).await.unwrap();
        (inbound, outbound)
    }

    #[tokio::test(start_paused = true)]
    async fn it_stays_open_and_silent_while_the_port_refuses_and_ends_with_the_process() {
        let pipes = Arc::new(Pipes::default());
        let mut listener = pipes.listen("").await.unwrap();
        let lifeline = Lifeline::new(pipes, Boot(1), format!("127.0.0.1:{}", listener.port()));
        tokio::spawn(lifeline.clone().run());
        let mut first = answer(&mut *listener).await;
        let mut second = answer(&mut *listener).await;
        assert!(first.0.recv::<ToAnchor>().await.is_err() && lifeline.is_open());

        drop(listener);
        let silence = LIFELINE_RENEW_EVERY + ANCHOR_SILENCE_MAX;
        assert!(timeout(silence, second.0.recv::<ToAnchor>()).await.is_err() && lifeline.is_open());
        assert!(!lifeline.has_ended());
        drop(second);
        sleep(REDIAL).await;
        assert!(!lifeline.is_open() && lifeline.has_ended());
    }
}
