//! Datagrams, which may be lost, repeated, reordered or forged, and their UDP implementation.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use socket2::SockRef;

/// Holds a large fleet's heartbeats through a busy moment. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Asks when the last datagram that was read had arrived.
const SIOCGSTAMPNS: libc::Ioctl = 0x8907;

/// Sends datagrams to one address.
pub trait DatagramSender: Send + Sync + 'static {
    /// Never waits. A datagram that cannot be sent is lost like any other.
    fn send(&self, datagram: &[u8]);
}

/// Receives the datagrams that are sent to one address. Their arrival wakes nobody.
pub trait DatagramReceiver: Send + 'static {
    /// Takes the next one that has arrived. Returns its length, cut to the buffer's, and how long it has waited.
    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<(usize, Duration)>;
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
    // The kernel notes these times only once it has been asked for one.
    _ = last_wait(&socket);
    Ok(Box::new(socket))
}

impl DatagramReceiver for UdpSocket {
    fn try_recv(&mut self, buffer: &mut [u8]) -> Option<(usize, Duration)> {
        Some((self.recv(buffer).ok()?, last_wait(self).unwrap_or_default()))
    }
}

/// It goes by the wall clock, so it is wrong for the datagrams that wait through a jump of that.
fn last_wait(socket: &UdpSocket) -> Option<Duration> {
    let mut at = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: this request writes one `timespec`.
    let is_known = unsafe { libc::ioctl(socket.as_raw_fd(), SIOCGSTAMPNS, &raw mut at) } == 0;
    let at = Duration::new(at.tv_sec.try_into().ok()?, at.tv_nsec.try_into().ok()?);
    (SystemTime::UNIX_EPOCH + at).elapsed().ok().filter(|_| is_known)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_datagram_says_how_long_it_has_waited() {
        const WAIT: Duration = Duration::from_millis(20);
        let mut socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let sender = udp_sender(&socket.local_addr().unwrap().to_string()).unwrap();
        // The kernel takes a moment to begin noting times.
        let has_waited = (0..500).any(|_| {
            let sent_at = Instant::now();
            sender.send(b"beat");
            std::thread::sleep(WAIT);
            let (_, waited) = socket.try_recv(&mut [0; 8]).unwrap();
            (WAIT..=sent_at.elapsed()).contains(&waited)
        });
        assert!(has_waited);
    }
}
