//! Datagrams, which may be lost, repeated, reordered or forged, and their UDP implementation.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use socket2::SockRef;

/// Holds a large fleet's heartbeats through a busy moment. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Sends datagrams to one address.
pub trait DatagramSender: Send + Sync + 'static {
    /// Never waits. A datagram that cannot be sent is lost like any other.
    fn send(&self, datagram: &[u8]);
}

/// Receives the datagrams that are sent to one address. Their arrival wakes nobody.
pub trait DatagramReceiver: Send + 'static {
    /// Takes the next one that has arrived, and returns its length, cut to the buffer's.
    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<usize>;
}

/// It is not connected, so an ICMP error for one datagram does not fail the next.
struct UdpSender(UdpSocket, SocketAddr);

pub(crate) fn udp_sender(address: &str) -> io::Result<Box<dyn DatagramSender>> {
    let to: SocketAddr = address.parse().map_err(io::Error::other)?;
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // A cluster on loopback opens no port to the outside.
    let from = if to.ip().is_loopback() { to.ip() } else { any };
    let socket = UdpSocket::bind((from, 0))?;
    socket.set_nonblocking(true)?;
    Ok(Box::new(UdpSender(socket, to)))
}

impl DatagramSender for UdpSender {
    fn send(&self, datagram: &[u8]) {
        _ = self.0.send_to(datagram, self.1);
    }
}

pub(crate) async fn udp_receiver(address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
    let socket = tokio::net::UdpSocket::bind(address).await?.into_std()?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    Ok(Box::new(socket))
}

impl DatagramReceiver for UdpSocket {
    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<usize> {
        self.recv(buffer).ok()
    }
}
