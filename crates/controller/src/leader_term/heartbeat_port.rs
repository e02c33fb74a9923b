//! The UDP half of the control port, where executors' heartbeats arrive.
//!
//! The leader does not wake for them. It reads them whenever it wakes for something else, which is
//! before every decision, and more often the larger the fleet, as each executor also sends vitals.

use std::time::Duration;

use driftwood_net::{DatagramReceiver, Network};
use driftwood_protocol::heartbeat::Heartbeat;

/// A tick's worth from a thousand executors. A flood must not keep the leader from its other work.
const WAITING_MAX: usize = 2_048;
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

    /// Those that have arrived by now, and how long ago each did.
    pub fn waiting(&mut self) -> impl Iterator<Item = (Heartbeat, Duration)> {
        let mut buffer = [0; BUFFER_BYTES];
        let next = move || {
            let (length, age) = self.0.as_mut()?.try_recv(&mut buffer)?;
            Some(Heartbeat::parse(&buffer[..length]).map(|it| (it, age)))
        };
        std::iter::from_fn(next).take(WAITING_MAX).flatten()
    }
}
