//! `wasi:sockets/ip-name-lookup`, which looks nothing up.
//!
//! Only an anchor knows a name's real address, and it may change. So each name that the manifest
//! grants gets a synthetic address, in the order of granting, from a range that no network routes.
//! Connecting to that address means connecting to the name. One that only a wildcard grants gets its
//! address when it is looked up.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use driftwood_component::Value;

use super::handles::Token;
use super::{Stop, functions};
use crate::format::{convert, stored};
use crate::host::{Grants, Host};

const FIRST_SYNTHETIC_ADDRESS: u32 = Ipv4Addr::new(240, 0, 0, 1).to_bits();
const FIRST_WILDCARD_ADDRESS: u32 = Ipv4Addr::new(241, 0, 0, 0).to_bits();

/// The address that has yet to be read.
pub(super) struct Lookup(Option<IpAddr>);

functions! { call;
    "instance-network#instance-network"() => call.handles.insert(Token)?;
    "ip-name-lookup#resolve-addresses"(network, name) => {
        call.handles.get::<Token>(network)?;
        let address = look_up(call.host, name);
        call.handles.insert(Lookup(Some(address.ok_or_else(|| Stop::code("name-unresolvable"))?)))?
    };
    "ip-name-lookup#[method]resolve-address-stream.resolve-next-address"(this) => {
        call.handles.edit(this, |lookup: &mut Lookup| Ok(lookup.0.take()))?.map(|ip| match ip {
            IpAddr::V4(ip) => Value::case("ipv4", Value::list(ip.octets())),
            IpAddr::V6(ip) => Value::case("ipv6", Value::list(ip.segments())),
        })
    };
    "ip-name-lookup#[method]resolve-address-stream.subscribe"(this) => {
        call.subscribe::<Lookup>(this)?
    };
}

fn resolve(grants: &Grants, name: &str) -> Option<IpAddr> {
    if let Ok(literal) = name.trim_matches(['[', ']']).parse() {
        return Some(literal);
    }
    let name = name.strip_suffix('.').unwrap_or(name);
    let mut addresses = (FIRST_SYNTHETIC_ADDRESS..u32::MAX).zip(&grants.hosts);
    match addresses.find(|(_, host)| host.eq_ignore_ascii_case(name)) {
        Some((bits, _)) => Some(Ipv4Addr::from_bits(bits).into()),
        None => name.eq_ignore_ascii_case("localhost").then_some(Ipv4Addr::LOCALHOST.into()),
    }
}

/// Like [`resolve`], and for names that a wildcard grants too.
fn look_up(host: &mut Host, name: &str) -> Option<IpAddr> {
    let address = resolve(&host.grants, name).or_else(|| {
        let number = host.grants.remember(name.strip_suffix('.').unwrap_or(name))?;
        Some(Ipv4Addr::from_bits(FIRST_WILDCARD_ADDRESS.checked_add(number)?).into())
    });
    if address.is_none() {
        host.refuse(name);
    }
    address
}

/// The `host:port` that the guest means by `address`.
pub(super) fn authority_of(grants: &Grants, address: SocketAddr) -> String {
    let (ip, port) = (address.ip().to_canonical(), address.port());
    let mut on_port = grants.rules.iter().filter(|rule| rule.to.port == port);
    if let Some(rule) = on_port.find(|rule| resolve(grants, &rule.to.host) == Some(ip)) {
        return rule.to.authority();
    }
    let name = match ip {
        IpAddr::V4(ip) if ip.to_bits() >= FIRST_WILDCARD_ADDRESS => {
            grants.recall(ip.to_bits() - FIRST_WILDCARD_ADDRESS)
        }
        IpAddr::V4(ip) if ip.to_bits() >= FIRST_SYNTHETIC_ADDRESS => {
            grants.hosts.get((ip.to_bits() - FIRST_SYNTHETIC_ADDRESS) as usize).map(String::as_str)
        }
        _ => None,
    };
    name.map_or_else(|| SocketAddr::new(ip, port).to_string(), |name| format!("{name}:{port}"))
}

convert!(struct Lookup(Option<stored::IpAddress>));
