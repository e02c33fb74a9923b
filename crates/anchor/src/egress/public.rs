//! Which addresses a wildcard rule may lead to: those of the internet, and no machine's neighbours.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use ipnet::IpNet;

use crate::reserved::{destination, is_here};
use crate::resolver::{Asker, Resolver};

/// From IANA's registries of special addresses, and Azure's address for its own services. Of IPv6,
/// all but `2000::/3` is special, and `2001::/23` and `2002::/16` can tunnel to any IPv4 address.
const SPECIAL: &str = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 168.63.129.16/32 \
    169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 \
    198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 224.0.0.0/3 \
    ::/3 2001::/23 2001:db8::/32 2002::/16 3fff::/20 4000::/2 8000::/1";

/// The public addresses of `host:port`. The caller must dial just these, since a second lookup could
/// give another answer.
pub async fn resolve(
    resolver: &Resolver,
    authority: &str,
    asker: Asker<'_>,
) -> io::Result<Vec<SocketAddr>> {
    let mut found = resolver.resolve(authority, Some(asker)).await?;
    found.retain(|address| is_public(address.ip()) && !is_here(address.ip()));
    if found.is_empty() {
        let problem = "it has no public address, and only a rule that names it may lead to another";
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
    }
    Ok(found)
}

fn is_public(ip: IpAddr) -> bool {
    static RANGES: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
        SPECIAL.split_whitespace().map(|range| range.parse().expect("it is a range")).collect()
    });
    !RANGES.iter().any(|range| range.contains(&destination(ip)))
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::ProgramId;

    use super::*;

    async fn resolve(authority: &str) -> io::Result<Vec<SocketAddr>> {
        let asker = Asker { program: ProgramId(1), app: "app" };
        super::resolve(&Resolver::default(), authority, asker).await
    }

    #[tokio::test]
    async fn no_spelling_of_a_private_address_resolves_and_public_ones_do() {
        let private = "localhost 127.0.0.1 2130706433 0x7f.1 0.0.0.0 10.1.2.3 172.31.0.1 192.168.0.1 \
            169.254.169.254 100.100.100.200 255.255.255.255 [::1] [::] [fd00:ec2::254] [fe80::1] \
            [::ffff:10.0.0.1] [64:ff9b::a9fe:a9fe] [2002:a00:1::]";
        for host in private.split_whitespace() {
            let refusal = resolve(&format!("{host}:80")).await.err().map(|error| error.kind());
            assert_eq!(refusal, Some(io::ErrorKind::PermissionDenied), "{host}");
        }
        for host in ["1.1.1.1", "172.32.0.1", "[2606:4700::1111]", "[64:ff9b::101:101]"] {
            assert!(resolve(&format!("{host}:80")).await.is_ok(), "{host}");
        }
    }
}
