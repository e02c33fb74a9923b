//! The UDP half of the control port, where executors' heartbeats arrive.

use std::future::pending;

use driftwood_net::{DatagramReceiver, Network};
use driftwood_protocol::heartbeat::Heartbeat;

/// More than a socket's buffer holds, and few enough that a flood cannot keep the leader reading.
const WAITING_MAX: usize = 16_384;
/// A longer datagram must not pass for a heartbeat by being cut short.
const BUFFER_BYTES: usize = Heartbeat::BYTES + 1;

pub struct HeartbeatPort(Option<Box<dyn DatagramReceiver>>);

impl HeartbeatPort {
    /// A controller that cannot have the port does without, as on a network that drops UDP.
    pub async fn bind(network: &dyn Network, address: &str) -> Self {
        let receiver = network.datagram_receiver(address).await;
        let warn =
            |error: &_| tracing::warn!(address, %error, "cannot receive heartbeats over UDP");
        Self(receiver.inspect_err(warn).ok())
    }

    /// Waits for a datagram, which may turn out not to be a heartbeat. Cancel safe.
    pub async fn next(&mut self) -> Option<Heartbeat> {
        let Some(receiver) = &mut self.0 else { return pending().await };
        let mut buffer = [0; BUFFER_BYTES];
        let length = receiver.recv(&mut buffer).await.ok()?;
        Heartbeat::parse(&buffer[..length])
    }

    /// Those that have arrived by now.
    pub fn waiting(&mut self) -> impl Iterator<Item = Heartbeat> {
        let mut buffer = [0; BUFFER_BYTES];
        let next = move || {
            let length = self.0.as_mut()?.try_recv(&mut buffer)?;
            Some(Heartbeat::parse(&buffer[..length]))
        };
        std::iter::from_fn(next).take(WAITING_MAX).flatten()
    }
}
