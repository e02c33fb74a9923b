//! `wasi:sockets/ip-name-lookup`, which looks nothing up.
//!
//! Only an anchor knows a name's real address, and it may change. So each name that the manifest
//! grants gets a synthetic address, numbered by its first rule, in a range that no network routes.
//! Connecting to that address means connecting to the name.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use driftwood_component::Value;
use driftwood_protocol::EgressRule;

use super::handles::Token;
use super::{Stop, functions};
use crate::format::{convert, stored};

const FIRST_SYNTHETIC_ADDRESS: u32 = Ipv4Addr::new(240, 0, 0, 1).to_bits();

/// The address that has yet to be read.
pub(super) struct Lookup(Option<IpAddr>);

functions! { call;
    "instance-network#instance-network"() => call.handles.insert(Token)?;
    "ip-name-lookup#resolve-addresses"(network, name) => {
        call.handles.get::<Token>(network)?;
        let address = resolve(&call.host.spec().egress, name);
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

fn resolve(rules: &[EgressRule], name: &str) -> Option<IpAddr> {
    if let Ok(literal) = name.trim_matches(['[', ']']).parse() {
        return Some(literal);
    }
    let name = name.strip_suffix('.').unwrap_or(name);
    let mut addresses = (FIRST_SYNTHETIC_ADDRESS..u32::MAX).zip(rules);
    match addresses.find(|(_, rule)| rule.to.host.eq_ignore_ascii_case(name)) {
        Some((bits, _)) => Some(Ipv4Addr::from_bits(bits).into()),
        None => name.eq_ignore_ascii_case("localhost").then_some(Ipv4Addr::LOCALHOST.into()),
    }
}

/// The `host:port` that the guest means by `address`, if a rule grants it.
pub(super) fn authority_of(rules: &[EgressRule], address: SocketAddr) -> Option<String> {
    let ip = address.ip().to_canonical();
    let mut on_port = rules.iter().filter(|rule| rule.to.port == address.port());
    on_port.find(|rule| resolve(rules, &rule.to.host) == Some(ip)).map(|rule| rule.to.authority())
}

convert!(struct Lookup(Option<stored::IpAddress>));
