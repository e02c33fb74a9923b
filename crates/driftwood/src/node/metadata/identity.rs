//! Which cluster a metadata node belongs to.
//!
//! ZooKeeper compares nothing but epochs and zxids, so a server of one cluster would overwrite the
//! disk of another's, or be overwritten. The id is therefore settled before it starts: it is a mark
//! among ZooKeeper's files, a node without one takes its peers', and no node votes beside one that has
//! another. Only if all three wait, and none has an id, does the last of them draw one.
//!
//! A node exits if it meets another cluster's as it starts. Those that meet later hang up on each other.

use std::path::Path;

use anyhow::Context;
use driftwood_net::Network;
use driftwood_protocol::ClusterId;
use tokio::time::{Instant, sleep};
use tracing::info;

use super::config::Ensemble;
use super::disk::Disk;
use super::peers::{POLL_EVERY, Peer};
use crate::node::membership::marks;
use crate::probe;
use crate::report::failure;

const FOUNDER: usize = 3;

/// The cluster that `disk` is marked with.
pub(super) fn recall(disk: &Disk) -> anyhow::Result<Option<ClusterId>> {
    match marks::read(disk.dir())?[..] {
        [] => Ok(None),
        [cluster] => Ok(Some(cluster)),
        [one, other, ..] => Err(failure(
            format!("this disk has files of both cluster {one} and cluster {other}"),
            "while the other two nodes serve, empty --dir and start it again",
        )),
    }
}

pub(super) fn remember(disk: &Disk, cluster: ClusterId) -> anyhow::Result<()> {
    marks::write(disk.dir(), cluster).context("cannot write the cluster's id")
}

pub(super) async fn ask_peers(
    network: &dyn Network,
    ensemble: &Ensemble,
    asking_since: Instant,
) -> [Option<Peer>; 2] {
    let ([first, second], limit) = (ensemble.others(), probe::patience(asking_since));
    tokio::join!(Peer::ask(network, &first, limit), Peer::ask(network, &second, limit)).into()
}

/// Finds the cluster of a node whose disk has no mark. If that cluster is being made, the disk is
/// marked at once, which is what lets an empty one vote.
pub(super) async fn learn(
    network: &dyn Network,
    ensemble: &Ensemble,
    disk: &Disk,
    is_empty: bool,
    fingerprint: Option<&Path>,
) -> anyhow::Result<ClusterId> {
    let began = Instant::now();
    loop {
        let peers: Vec<_> =
            ask_peers(network, ensemble, began).await.into_iter().flatten().collect();
        let is_new = is_empty && peers.iter().filter(|it| it.is_waiting_empty()).count() == 2;
        let mut named = peers.iter().filter_map(|peer| peer.cluster());
        let cluster = match (named.next(), named.next()) {
            (Some(one), Some(other)) if one != other => None,
            (Some(cluster), _) => {
                let has_history = |it: &Peer| it.cluster().is_some() && !it.is_waiting_empty();
                (is_new || peers.iter().any(has_history)).then_some(cluster)
            }
            (None, _) if peers.len() == 2 && ensemble.id() == FOUNDER => {
                Some(draw(fingerprint.filter(|_| is_new))?)
            }
            (None, _) => None,
        };
        match cluster {
            Some(cluster) if is_new => return remember(disk, cluster).map(|()| cluster),
            Some(cluster) => return Ok(cluster),
            None => sleep(POLL_EVERY).await,
        }
    }
}

fn draw(fingerprint: Option<&Path>) -> anyhow::Result<ClusterId> {
    if let Some(fingerprint) = fingerprint.filter(|path| path.exists()) {
        return Err(failure(
            "all three metadata nodes have empty disks, though this one has run before",
            format!(
                "check that the disks are mounted; to make a new cluster, delete {}",
                fingerprint.display()
            ),
        ));
    }
    let cluster = ClusterId(rand::random());
    info!(%cluster, "no metadata node knows of a cluster, so this is a new one");
    Ok(cluster)
}

/// A peer that only waits does no harm, and is refused in its turn.
pub(super) fn refuse_strangers(
    ours: ClusterId,
    ensemble: &Ensemble,
    peers: [Option<Peer>; 2],
) -> anyhow::Result<()> {
    for (address, peer) in ensemble.others().iter().zip(peers) {
        if let Some(Peer::Voting(theirs)) = peer
            && theirs != ours
        {
            return Err(failure(
                format!(
                    "this disk belongs to cluster {ours}, but the metadata node at {address} runs \
                     cluster {theirs}"
                ),
                "nothing has been changed: check --peers, and stop each node that has the wrong \
                 disk, or none mounted, before you start any with the right one",
            ));
        }
    }
    Ok(())
}
