//! A port on loopback that refuses every connection.

use std::io;
use std::net::Ipv4Addr;

use tokio::net::TcpSocket;

/// While this socket lives, nothing can listen on its port, and Linux gives that port to no
/// client, which would connect to itself.
pub fn hold() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    Ok(socket)
}
