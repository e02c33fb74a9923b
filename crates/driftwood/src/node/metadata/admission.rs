//! When a node whose disk may be old or empty can vote again.
//!
//! An acknowledged write is on two of the three disks, and at most one disk is bad. An election
//! goes to the voter with the most. So a node may start on either of two grounds:
//!
//! - **The other two have just committed a write without it.** Each of them then has all that this
//!   node ever acknowledged, and wins any election against it.
//! - **It is ahead of another node that is also waiting.** It then has all that the one left out
//!   has, so it and the third node have everything between them. The one left out follows later,
//!   on the first ground.
//!
//! The second is how a new ensemble starts, and how one restarts after a power cut. It is closed to a
//! disk that was found empty in an old cluster: the node behind it is empty too, which makes two bad
//! disks, and most likely two that are not mounted yet.
//!
//! A node that knows its disk to be damaged may start only on the first. It counts as behind every
//! disk that is not empty, since it is the one bad disk and the other two have everything.
//!
//! Both grounds count only nodes of [the same cluster](super::identity).

use std::convert::Infallible;
use std::time::Duration;

use driftwood_controller::note_disks;
use driftwood_metadata::{Metadata, ZooKeeper};
use driftwood_protocol::ClusterId;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::check::Damage;
use super::config::Ensemble;
use super::disk::Progress;
use super::identity::{ask_peers, refuse_strangers};
use super::peers::{POLL_EVERY, Peer, Rank, disk_of};
use crate::security::Security;

const REMIND_EVERY: Duration = Duration::from_secs(10);
const NOTE_TIMEOUT: Duration = Duration::from_secs(3);

/// The ground on which a node may vote.
#[derive(Debug)]
pub(super) enum Admission {
    OthersServe,
    AheadOf(String),
}

/// Waits, for ever if need be. A damaged disk has no `rank`. `is_marked` says whether the disk itself
/// names `cluster`.
pub(super) async fn wait(
    ensemble: &Ensemble,
    rank: Option<Rank>,
    cluster: ClusterId,
    is_marked: bool,
    security: &Security,
) -> anyhow::Result<Admission> {
    let (network, began) = (&*security.server_network(), Instant::now());
    let others_serve = async {
        loop {
            commit_through(ensemble.others(), security).await;
            if ask_peers(network, ensemble, began).await == [Some(Peer::Voting(cluster)); 2] {
                return Admission::OthersServe;
            }
            sleep(POLL_EVERY).await;
        }
    };
    let find_behind = async {
        loop {
            let peers = ask_peers(network, ensemble, began).await;
            refuse_strangers(cluster, ensemble, peers)?;
            // In a new cluster, the others learn the id only while all three wait.
            let all_know = peers.iter().all(|peer| peer.and_then(Peer::cluster) == Some(cluster));
            let is_ahead = |theirs: Option<Rank>| match (rank, theirs) {
                (None, _) => false,
                (Some(own), _) if own.progress > Progress::default() => theirs < rank,
                (Some(own), theirs) => is_marked && all_know && theirs.is_some_and(|it| it < own),
            };
            for (address, peer) in ensemble.others().into_iter().zip(peers) {
                if let Some(Peer::Waiting(theirs, Some(its))) = peer
                    && its == cluster
                    && is_ahead(theirs)
                {
                    return Ok(Admission::AheadOf(address));
                }
            }
            sleep(POLL_EVERY).await;
        }
    };
    tokio::select! {
        admission = others_serve => Ok(admission),
        admission = find_behind => admission,
    }
}

/// Has the metadata name `disk` as one of its own, so that the cluster never takes it for a copy.
pub(super) async fn note_disk(ensemble: &Ensemble, disk: String, security: &Security) {
    let (store, network) = (client_of(ensemble.others(), security), security.server_network());
    let note = async {
        loop {
            let mut disks = vec![disk.clone()];
            for peer in ensemble.others() {
                disks.extend(disk_of(&*network, &peer).await.flatten());
            }
            if note_disks(&store, disks).await.is_ok() {
                break;
            }
            sleep(POLL_EVERY).await;
        }
    };
    // If one of the others has just failed, the quorum needs this node first.
    if timeout(NOTE_TIMEOUT, note).await.is_err() {
        warn!("cannot note this disk in the metadata; the leading controller will");
    }
}

fn client_of(peers: [String; 2], security: &Security) -> ZooKeeper {
    ZooKeeper::new(peers).expect("the ensemble's addresses were checked").with_tls(security.tls())
}

async fn commit_through(peers: [String; 2], security: &Security) {
    let store = client_of(peers, security);
    // Every read begins with a write through the quorum.
    while store.get("admission").await.is_err() {}
}

pub(super) async fn remind(ensemble: &Ensemble, damage: Option<&Damage>) -> Infallible {
    let [first, second] = ensemble.others();
    loop {
        if let Some(damage) = damage {
            warn!(
                "this disk is damaged: {damage}; this node answers for nothing until {first} and \
                 {second} are both up, and have refilled it"
            );
        }
        sleep(REMIND_EVERY).await;
        if damage.is_none() {
            warn!(
                "this disk may be old, so this node will not vote until {first} and {second} are \
                 both up; if one is gone for good and this disk is sure to be current, add \
                 --trust-disk"
            );
        }
    }
}
