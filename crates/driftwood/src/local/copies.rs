//! Keeps a local cluster and a copy of its directory from acting on each other.
//!
//! A copy's cluster.json names the original's processes, paths, ports and keys. The ports stay, since the
//! stores' nodes are known by them, so only one of the two can run at a time.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::{State, layout, process};
use crate::cluster_file::{ClusterFile, Role};
use crate::report::failure;

/// Reads cluster.json, leaving out whatever belongs to a cluster in another directory.
pub fn read(dir: &Path) -> anyhow::Result<Option<ClusterFile>> {
    let Some(mut cluster) = ClusterFile::read(dir)? else { return Ok(None) };
    let home = cluster.nodes.first().and_then(|it| it.dir.parent()).map(Path::to_owned);
    let mut disowned = 0;
    for node in &mut cluster.nodes {
        if node.dir.parent().is_some_and(|home| is_same_file(home, dir)) {
            continue;
        }
        layout::place(node, dir);
        // A directory that was moved while it ran has taken its nodes' logs along.
        if !is_same_file(format!("/proc/{}/fd/2", node.pid).as_ref(), &node.log) {
            (node.pid, node.pid_started) = (0, 0);
            disowned += 1;
        }
    }
    if disowned == cluster.nodes.len() {
        // A controller proves the node key to commands. With TLS it shows a certificate, which was copied.
        cluster.node_key = layout::new_key();
        let original = home.and_then(|it| ClusterFile::read(&it).ok()?);
        if cluster.has_tls() && original.is_some_and(|it| it.token == cluster.token) {
            cluster.token = layout::new_key();
        }
    }
    Ok(Some(cluster))
}

/// Fails if a cluster that is down has its ports taken, since the answers there would pass for its own.
pub(super) fn check_alone(cluster: &ClusterFile) -> anyhow::Result<()> {
    if cluster.nodes.iter().any(|node| process::settled_state(node) != State::Gone) {
        return Ok(());
    }
    for node in cluster.with_role(Role::Controller).chain(cluster.with_role(Role::Metadata)) {
        let address = node.address(0);
        if TcpListener::bind(&address).is_err_and(|it| it.kind() == ErrorKind::AddrInUse) {
            return Err(failure(
                format!("{} cannot start, since {address} is in use", node.name),
                "a cluster and a copy of it have the same ports: run `driftwood down` for the other",
            ));
        }
    }
    Ok(())
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(one).is_some_and(|it| Some(it) == identity(other))
}
