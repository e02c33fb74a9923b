//! Tunes TCP for small, frequent messages, so that a lost one is sent again well within a timeout.

use std::io;
use std::os::fd::AsRawFd;

use socket2::SockRef;
use tokio::net::TcpStream;

/// The option exists from Linux 6.15. Before that, the least timeout is 200 ms.
const TCP_RTO_MIN_US: libc::c_int = 45;
const RETRANSMIT_AFTER_US: libc::c_int = 20_000;

pub fn tune(stream: &TcpStream) -> io::Result<()> {
    // The timeout does not double with each loss, while few packets are in flight.
    SockRef::from(stream).set_tcp_thin_linear_timeouts(true)?;
    let value = RETRANSMIT_AFTER_US;
    // SAFETY: the pointer is to an `int`, which is four bytes long and outlives the call.
    unsafe {
        let pointer = (&raw const value).cast();
        libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, pointer, 4);
    }
    Ok(())
}
