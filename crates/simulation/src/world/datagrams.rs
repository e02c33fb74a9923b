//! UDP between processes. Datagrams are lost, repeated and reordered.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use driftwood_net::{DatagramReceiver, DatagramSender};
use tokio::sync::mpsc;

use super::{Host, at, chance, current, net, now, verdict};

/// What a socket holds for a process that does not read. Later datagrams are lost.
const QUEUED_MAX: usize = 256;

/// A datagram, and when it arrived.
type Arrived = (Vec<u8>, Duration);

#[derive(Default)]
struct Ports {
    bound: BTreeMap<String, (Host, mpsc::Sender<Arrived>)>,
    dropped_until: Duration,
}

thread_local!(static PORTS: RefCell<Ports> = RefCell::default());

pub(super) fn reset() {
    PORTS.take();
}

/// Loses every datagram, as a firewall that allows only TCP does.
pub fn drop_all(until: Duration) {
    PORTS.with_borrow_mut(|ports| ports.dropped_until = ports.dropped_until.max(until));
}

pub struct Sender(pub String);

impl DatagramSender for Sender {
    fn send(&self, datagram: &[u8]) {
        let port = PORTS.with_borrow(|ports| {
            ports.bound.get(&self.0).filter(|_| ports.dropped_until <= now()).cloned()
        });
        let Some((host, queue)) = port else { return };
        verdict::trace(datagram);
        for _ in 0..if chance::one_in(200) { 2 } else { 1 } {
            let Some(arrival) = net::datagram_arrival(current().host, host) else { continue };
            let (queue, datagram) = (queue.clone(), datagram.to_vec());
            at(arrival, move || _ = queue.try_send((datagram, arrival)));
        }
    }
}

pub struct Receiver(mpsc::Receiver<Arrived>);

pub fn bind(address: &str) -> Receiver {
    let (queue, queued) = mpsc::channel(QUEUED_MAX);
    PORTS.with_borrow_mut(|ports| ports.bound.insert(address.to_owned(), (current().host, queue)));
    Receiver(queued)
}

impl DatagramReceiver for Receiver {
    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<(usize, Duration)> {
        let (datagram, arrival) = self.0.try_recv().ok()?;
        Some((io::Read::read(&mut &datagram[..], buffer).ok()?, now().saturating_sub(arrival)))
    }
}
