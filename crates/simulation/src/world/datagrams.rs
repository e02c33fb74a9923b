//! UDP between processes. Datagrams are lost, repeated and reordered.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use async_trait::async_trait;
use driftwood_net::{DatagramReceiver, DatagramSender};
use tokio::sync::mpsc;

use super::{Pid, at, chance, current, net, now, schedule_turn, verdict};

/// What a socket holds for a process that does not read. Later datagrams are lost.
const QUEUED_MAX: usize = 256;

#[derive(Default)]
struct Ports {
    bound: BTreeMap<String, (Pid, mpsc::Sender<Vec<u8>>)>,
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
        let Some((pid, queue)) = port else { return };
        verdict::trace(datagram);
        for _ in 0..if chance::one_in(200) { 2 } else { 1 } {
            let Some(arrival) = net::datagram_arrival(current().host, pid.host) else { continue };
            let (queue, datagram) = (queue.clone(), datagram.to_vec());
            at(arrival, move || {
                if queue.try_send(datagram).is_ok() {
                    schedule_turn(pid);
                }
            });
        }
    }
}

pub struct Receiver(mpsc::Receiver<Vec<u8>>);

pub fn bind(address: &str) -> Receiver {
    let (queue, queued) = mpsc::channel(QUEUED_MAX);
    PORTS.with_borrow_mut(|ports| ports.bound.insert(address.to_owned(), (current(), queue)));
    Receiver(queued)
}

#[async_trait]
impl DatagramReceiver for Receiver {
    async fn recv(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let datagram = self.0.recv().await.expect("only a later process takes an address over");
        io::Read::read(&mut &datagram[..], buffer)
    }

    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<usize> {
        io::Read::read(&mut &self.0.try_recv().ok()?[..], buffer).ok()
    }
}
