//! Addresses for a test whose servers have fixed ports.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, TcpListener};

/// Outside the range from which the kernel gives ports to callers.
const CLAIM_PORT: u16 = 2280;

/// A network `127.B.C.0/24` that no other test on this machine gets until it is dropped. It is
/// displayed as `127.B.C`.
#[derive(Debug)]
pub struct Loopback {
    network: [u8; 2],
    _claim: TcpListener,
}

impl Loopback {
    /// Takes a free one at random, and so seldom one whose servers are still ending.
    pub fn claim() -> io::Result<Self> {
        Self::claim_among((0..100).map(|_| [(); 2].map(|()| rand::random_range(1..=254))))
    }

    fn claim_among(networks: impl IntoIterator<Item = [u8; 2]>) -> io::Result<Self> {
        for network @ [b, c] in networks {
            match TcpListener::bind((Ipv4Addr::new(127, b, c, 254), CLAIM_PORT)) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                claim => return Ok(Self { network, _claim: claim? }),
            }
        }
        Err(io::Error::other(format!("port {CLAIM_PORT} is in use on every loopback network")))
    }
}

impl Display for Loopback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [b, c] = self.network;
        write!(f, "127.{b}.{c}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_network_that_is_drawn_twice_is_given_out_once() {
        let first = Loopback::claim().unwrap();
        assert!(Loopback::claim_among([first.network]).is_err());
    }
}
