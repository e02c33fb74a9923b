//! Sends an executor's [heartbeats](driftwood_protocol::heartbeat).
//!
//! They go on whatever the control connection is doing, and even while there is none. An executor
//! that has to connect again is not evicted for the time that this takes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Secret;
use driftwood_protocol::heartbeat::{Heartbeat, LogProgress};
use driftwood_protocol::timeouts::HEARTBEAT_EVERY;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::DatagramSender;

/// A controller that has given us a key.
pub struct Recipient {
    pub sender: Box<dyn DatagramSender>,
    pub key: Secret,
}

/// By their places in the list of controllers.
pub type Recipients = BTreeMap<usize, Recipient>;

pub async fn send_heartbeats(
    boot: Boot,
    origin: Instant,
    log_progress: impl Fn() -> LogProgress,
    recipients: watch::Receiver<Recipients>,
) -> Infallible {
    let mut ticks = aligned_ticks(origin, HEARTBEAT_EVERY);
    let mut serial = 0;
    loop {
        ticks.tick().await;
        serial += 1;
        let progress = log_progress();
        for Recipient { sender, key } in recipients.borrow().values() {
            sender.send(Heartbeat::sign(key, boot, serial, progress).as_bytes());
        }
    }
}

/// Ticks at those multiples of `period` from `origin` that are yet to come, so that the heartbeats
/// and the vitals share their wake-ups.
pub fn aligned_ticks(origin: Instant, period: Duration) -> Interval {
    let now = Instant::now();
    let into_period = Duration::from_nanos_u128((now - origin).as_nanos() % period.as_nanos());
    let mut ticks = interval_at(now + period - into_period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}
