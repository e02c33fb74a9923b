//! The network of a user who can resume. Its sockets break, or go silent and come back when it is too late.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_resuming::Dialler;
use parking_lot::Mutex;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};

use crate::cluster::user_address;
use crate::world::{Host, chance, net, now, sleep, tally, timeout};

pub struct BadNetwork {
    anchors: Vec<Host>,
    socket_life_ms: u64,
    silent_until: Arc<Mutex<Duration>>,
}

impl BadNetwork {
    /// It keeps `silent_until` at the end of its sockets' latest silence.
    pub fn new(mut anchors: Vec<Host>, silent_until: Arc<Mutex<Duration>>) -> Self {
        let first = chance::within(0..anchors.len());
        anchors.rotate_left(first);
        Self { anchors, socket_life_ms: chance::pick(&[300, 3_000, 30_000]), silent_until }
    }
}

impl Dialler for BadNetwork {
    type Socket = DuplexStream;

    fn anchors(&self) -> usize {
        self.anchors.len()
    }

    async fn dial(&self, index: usize) -> io::Result<(String, DuplexStream)> {
        if chance::one_in(10) {
            sleep(chance::millis(0..2_500)).await;
        }
        let mut socket = net::connect(&user_address(self.anchors[index])).await?;
        let ((near, mut far), life) = (duplex(16 << 10), chance::millis(0..self.socket_life_ms));
        let silent_until = self.silent_until.clone();
        tokio::spawn(async move {
            let mut relay = Box::pin(copy_bidirectional(&mut far, &mut socket));
            if timeout(life, &mut relay).await.is_some() {
                return;
            }
            tally("users' sockets lost");
            if chance::one_in(8) {
                let silence = chance::millis(4_000..8_000);
                *silent_until.lock() = now() + silence;
                sleep(silence).await;
                tally("stale sockets that came back");
                timeout(chance::millis(0..2_000), relay).await;
            }
        });
        Ok(("anchor".into(), near))
    }
}
