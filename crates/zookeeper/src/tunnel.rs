//! Carries one of the client library's connections over our TLS.
//!
//! The library dials only TCP, and its own TLS would link a second cryptography library. So it is
//! told to dial a loopback port, which takes one connection, and only from this process.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;
use std::{fs, io};

use driftwood_tls::Connector;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The server gives up after as long. One that has a whole fleet's to answer would do ours even if we had left.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(2);

/// Connects to `server`, and returns the address that leads there.
pub(crate) async fn open(connector: &Connector, server: &str) -> io::Result<SocketAddr> {
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(server)).await??;
    stream.set_nodelay(true)?;
    let mut far = timeout(HANDSHAKE_TIMEOUT, connector.secure(server, stream)).await??;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        let mut near = timeout(ACCEPT_TIMEOUT, admit(listener)).await??;
        near.set_nodelay(true)?;
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (near.split(), tokio::io::split(&mut far));
        // Stop when either side closes: a frozen server would never close its half.
        tokio::select! {
            sent = tokio::io::copy(&mut from_near, &mut to_far) => sent,
            received = tokio::io::copy(&mut from_far, &mut to_near) => received,
        }
    });
    Ok(address)
}

async fn admit(listener: TcpListener) -> io::Result<TcpStream> {
    loop {
        let (stream, peer) = listener.accept().await?;
        if has_socket(peer, listener.local_addr()?)? {
            // A clean close would keep the port for a minute, and clients redial fast in an election.
            SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
            return Ok(stream);
        }
    }
}

/// Whether this process holds the socket that leads `from` one address `to` the other.
fn has_socket(from: SocketAddr, to: SocketAddr) -> io::Result<bool> {
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse::<RawFd>().ok();
    Ok(fs::read_dir("/proc/self/fd")?.flatten().filter_map(number).any(|number| {
        // SAFETY: it is only asked for its addresses. If it has been closed since it was listed,
        // those calls fail or describe another of our sockets, and nothing is changed.
        let socket = unsafe { BorrowedFd::borrow_raw(number) };
        SockRef::from(&socket).local_addr().is_ok_and(|own| own.as_socket() == Some(from))
            && SockRef::from(&socket).peer_addr().is_ok_and(|peer| peer.as_socket() == Some(to))
    }))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn another_process_that_connects_first_is_refused() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let connect = format!("echo > /dev/tcp/127.0.0.1/{}", address.port());
        assert!(Command::new("bash").args(["-c", &connect]).status().unwrap().success());
        let own = TcpStream::connect(address).await.unwrap();
        assert_eq!(admit(listener).await.unwrap().peer_addr().unwrap(), own.local_addr().unwrap());
    }

    /// A port is free at once after a reset, and only a minute after a clean close.
    #[tokio::test]
    async fn a_tunnel_ends_with_a_reset_after_its_last_bytes() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut library = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut near = admit(listener).await.unwrap();
        near.write_all(b"last").await.unwrap();
        drop(near);
        let mut heard = Vec::new();
        let end = library.read_to_end(&mut heard).await.map_err(|error| error.kind());
        assert_eq!((&heard[..], end), (&b"last"[..], Err(io::ErrorKind::ConnectionReset)));
    }
}
