//! Keeps programs away from the cluster's own ports, whatever their rules' names resolve to.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::str::FromStr;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_net::{Listener, Network, Socket};
use parking_lot::Mutex;

use crate::OutsideTcp;
use crate::resolver::Resolver;

/// A `host:port` that no program may reach, or `*:port` for that port of every host.
#[derive(Clone, Debug)]
pub struct Reserved {
    host: Option<String>,
    port: u16,
}

impl FromStr for Reserved {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| format!("`{text}` is not HOST:PORT or *:PORT"))?;
        Ok(Self { host: (host != "*").then(|| host.to_owned()), port })
    }
}

impl Reserved {
    async fn covers(&self, address: SocketAddr, resolver: &Resolver) -> bool {
        if address.port() != self.port {
            return false;
        }
        let Some(host) = &self.host else { return true };
        // Looked up each time, because nodes move. One that cannot be found could be anywhere.
        let authority = format!("{host}:{}", self.port);
        let Ok(found) = resolver.resolve(&authority, None).await else { return true };
        let ip = destination(address.ip());
        found.iter().any(|own| destination(own.ip()) == ip || (is_here(own.ip()) && is_here(ip)))
    }
}

/// The address that `ip` is another spelling of, if it is.
pub fn destination(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        // NAT64, by which a network that has only IPv6 reaches IPv4.
        IpAddr::V6(ip) if ip.segments()[..6] == [0x64, 0xff9b, 0, 0, 0, 0] => {
            let [.., a, b, c, d] = ip.octets();
            Ipv4Addr::new(a, b, c, d).into()
        }
        ip => ip,
    }
}

/// A listener on a wildcard answers at each of this machine's addresses.
pub fn is_here(ip: IpAddr) -> bool {
    let ip = destination(ip);
    // A socket that is connected to one of our own addresses is given that address as its source.
    let source = || {
        let any = if ip.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
        let socket = UdpSocket::bind(any)?;
        socket.connect((ip, 1))?;
        socket.local_addr()
    };
    ip.is_loopback() || ip.is_unspecified() || source().is_ok_and(|source| source.ip() == ip)
}

/// [`OutsideTcp`], except that it will not dial the cluster's own ports.
#[derive(Debug)]
pub struct FilteredTcp {
    given: Vec<Reserved>,
    from_controller: Mutex<Arc<[Reserved]>>,
    resolver: Resolver,
}

impl FilteredTcp {
    /// Avoids these for good, and whatever else the controller names later.
    pub fn new(given: Vec<Reserved>) -> Self {
        Self { given, from_controller: Mutex::default(), resolver: Resolver::default() }
    }

    pub(crate) fn set_cluster_ports(&self, ports: &[String]) {
        *self.from_controller.lock() = ports.iter().filter_map(|port| port.parse().ok()).collect();
    }
}

#[async_trait]
impl Network for FilteredTcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let found = self.resolver.resolve(address, None).await?;
        let from_controller = self.from_controller.lock().clone();
        for &to in &found {
            for reserved in self.given.iter().chain(&*from_controller) {
                if reserved.covers(to, &self.resolver).await {
                    let problem = format!("refusing to dial {address}: it is the cluster's own");
                    return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
                }
            }
        }
        // What was checked is what is dialled. A second lookup could give another answer.
        OutsideTcp::connect_to(&found).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        OutsideTcp.listen(address).await
    }

    fn pair(&self) -> io::Result<(Socket, Socket)> {
        OutsideTcp.pair()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_spelling_of_a_reserved_address_is_dialled_and_its_neighbours_are() {
        let [own, other] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [port, other_port] = [&own, &other].map(|it| it.local_addr().unwrap().port());
        let names =
            "127.0.0.1 localhost 127.0.0.2 0.0.0.0 2130706433 0x7f.1 [::ffff:127.0.0.1] [::]";
        for reserved in ["127.0.0.1", "localhost", "0.0.0.0", "*"] {
            let network = FilteredTcp::new(vec![format!("{reserved}:{port}").parse().unwrap()]);
            for name in names.split(' ') {
                let refusal = network.connect(&format!("{name}:{port}")).await.err();
                let kind = refusal.map(|error| error.kind());
                assert_eq!(kind, Some(io::ErrorKind::PermissionDenied), "{name}, {reserved}");
            }
            assert!(network.connect(&format!("localhost:{other_port}")).await.is_ok());
        }
        let elsewhere = FilteredTcp::new(vec![format!("192.0.2.1:{port}").parse().unwrap()]);
        assert!(elsewhere.connect(&format!("127.0.0.1:{port}")).await.is_ok());
    }
}
