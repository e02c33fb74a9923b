//! What part a metadata node on this machine plays at the moment.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use driftwood_net::Network;

use crate::probe;

/// The state column of a listening socket, in `/proc/net/tcp`.
const LISTENING: &str = "0A";

/// What the node at `address` says it is: `leader`, `follower`, or `waiting` for admission. One
/// that is in an election says nothing.
pub async fn mode(network: &dyn Network, address: &str) -> Option<String> {
    mode_within(network, address, probe::TIMEOUT).await
}

pub(crate) async fn mode_within(
    network: &dyn Network,
    address: &str,
    limit: Duration,
) -> Option<String> {
    let report = probe::ask_within(network, address, "srvr", limit).await?;
    if let Some(mode) = report.lines().find_map(|line| line.strip_prefix("Mode: ")) {
        return Some(mode.to_owned());
    }
    // The leader serves no clients, so it is known by the port on which it takes followers.
    let followers = address.rsplit_once(':')?.1.parse::<u16>().ok()?.checked_add(1)?;
    let ip = address.parse().ok().map(|address: SocketAddr| address.ip().to_canonical());
    is_listened_on(ip, followers).then(|| "leader".to_owned())
}

/// Asks the kernel, because ZooKeeper takes any caller for a follower, and logs its leaving. With no
/// `ip`, any of this machine's will do.
fn is_listened_on(ip: Option<IpAddr>, port: u16) -> bool {
    let suffix = format!(":{port:04X}");
    let is_ours = |local: IpAddr| local.is_unspecified() || ip.is_none_or(|ip| ip == local);
    let is_listener = |row: &str| {
        let mut columns = row.split_whitespace();
        columns.nth(1).and_then(|local| parse_ip(local.strip_suffix(&suffix)?)).is_some_and(is_ours)
            && columns.nth(1) == Some(LISTENING)
    };
    let mut tables = ["/proc/net/tcp6", "/proc/net/tcp"].into_iter().flat_map(fs::read_to_string);
    tables.any(|table| table.lines().any(is_listener))
}

/// The kernel prints each four bytes of an address as a number, in the machine's own byte order.
fn parse_ip(hex: &str) -> Option<IpAddr> {
    let word = |at: usize| u32::from_str_radix(hex.get(8 * at..8 * at + 8)?, 16).ok();
    let bytes: Vec<u8> = (0..).map_while(word).flat_map(u32::to_ne_bytes).collect();
    match <[u8; 4]>::try_from(&bytes[..]) {
        Ok(v4) => Some(v4.into()),
        Err(_) => Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical()),
    }
}
