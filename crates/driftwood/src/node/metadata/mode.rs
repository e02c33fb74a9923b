//! What part a metadata node on this machine plays at the moment.

use std::fs;

use driftwood_net::Network;

use crate::probe;

/// The state column of a listening socket, in `/proc/net/tcp`.
const LISTENING: &str = "0A";

/// What the node at `address` says it is: `leader`, `follower`, or `waiting` for admission. One
/// that is in an election says nothing.
pub async fn mode(network: &dyn Network, address: &str) -> Option<String> {
    let report = probe::ask(network, address, "srvr").await?;
    if let Some(mode) = report.lines().find_map(|line| line.strip_prefix("Mode: ")) {
        return Some(mode.to_owned());
    }
    // The leader serves no clients, so it is known by the port on which it takes followers.
    let followers = address.rsplit_once(':')?.1.parse::<u16>().ok()?.checked_add(1)?;
    is_listened_on(followers).then(|| "leader".to_owned())
}

/// Asks the kernel, because ZooKeeper takes any caller for a follower, and logs its leaving.
fn is_listened_on(port: u16) -> bool {
    let suffix = format!(":{port:04X}");
    let is_listener = |row: &str| {
        let mut columns = row.split_whitespace();
        columns.nth(1).is_some_and(|local| local.ends_with(&suffix))
            && columns.nth(1) == Some(LISTENING)
    };
    let mut tables = ["/proc/net/tcp6", "/proc/net/tcp"].into_iter().flat_map(fs::read_to_string);
    tables.any(|table| table.lines().any(is_listener))
}
