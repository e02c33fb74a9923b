//! What one metadata node can find out about another, whether that waits or is ZooKeeper by now.

use std::convert::Infallible;
use std::time::Duration;

use driftwood_net::{Listener, Network, Socket};
use driftwood_protocol::ClusterId;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::check::Damage;
use super::disk::Progress;
use crate::probe;

/// Is in the report of a node whose disk is damaged, and is followed by why.
pub const DAMAGED: &str = "\nDamaged: ";

pub(super) const POLL_EVERY: Duration = Duration::from_millis(50);
const CALLERS_MAX: usize = 256;
/// ZooKeeper knows nothing of clusters, and without a quorum answers little but `envi`, which lists
/// some of Java's properties. So one that it has no use for carries the id.
const PROPERTY: &str = "user.name=cluster-";
/// What tells its directory from a copy. `plugins/zookeeper/Environment.java` adds it to that list.
const DISK_PROPERTY: &str = "driftwood.disk=";

/// Orders waiting nodes by how far their disks got. The id breaks ties, so that no two are ahead of
/// each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub progress: Progress,
    pub id: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Peer {
    /// It does not vote yet. With a damaged disk it has no rank, and with an empty one it may not
    /// know its cluster.
    Waiting(Option<Rank>, Option<ClusterId>),
    Voting(ClusterId),
}

impl Peer {
    pub async fn ask(network: &dyn Network, address: &str, limit: Duration) -> Option<Self> {
        Self::parse(&probe::ask_within(network, address, "envi", limit).await?)
    }

    pub fn cluster(self) -> Option<ClusterId> {
        match self {
            Self::Waiting(_, cluster) => cluster,
            Self::Voting(cluster) => Some(cluster),
        }
    }

    pub fn is_waiting_empty(self) -> bool {
        matches!(self, Self::Waiting(Some(rank), _) if rank.progress == Progress::default())
    }

    fn parse(report: &str) -> Option<Self> {
        let Some(rest) = report.strip_prefix("Mode: waiting\nCluster: ") else {
            let cluster = report.lines().find_map(|line| line.strip_prefix(PROPERTY))?;
            return cluster.parse().ok().map(Self::Voting);
        };
        if let Some((cluster, _)) = rest.split_once(DAMAGED) {
            return Some(Self::Waiting(None, cluster.parse().ok()));
        }
        let (cluster, rest) = rest.split_once("\nId: ")?;
        let (id, rest) = rest.split_once("\nEpoch: ")?;
        let (epoch, zxid) = rest.strip_suffix('\n')?.split_once("\nZxid: 0x")?;
        let (epoch, zxid) = (epoch.parse().ok()?, u64::from_str_radix(zxid, 16).ok()?);
        let rank = Rank { progress: Progress { epoch, zxid }, id: id.parse().ok()? };
        Some(Self::Waiting(Some(rank), cluster.parse().ok()))
    }
}

/// The cluster of the metadata node at `address`, if it says.
pub async fn cluster_of(network: &dyn Network, address: &str) -> Option<ClusterId> {
    Peer::ask(network, address, probe::TIMEOUT).await?.cluster()
}

/// If ZooKeeper runs at `address`, the id of its directory, if it says.
pub async fn disk_of(network: &dyn Network, address: &str) -> Option<Option<String>> {
    let report = probe::ask(network, address, "envi").await?;
    let disk = report.lines().find_map(|line| line.strip_prefix(DISK_PROPERTY));
    (!matches!(Peer::parse(&report), Some(Peer::Waiting(..)))).then(|| disk.map(str::to_owned))
}

/// Whether `report` is that of a node which waits with an empty or a damaged disk.
pub fn has_no_data(report: &str) -> bool {
    Peer::parse(report)
        .is_some_and(|it| it.is_waiting_empty() || matches!(it, Peer::Waiting(None, _)))
}

/// Has ZooKeeper name its cluster, and refuse servers of any other (`plugins/zookeeper/ClusterCheck.java`).
pub(super) fn java_options(cluster: ClusterId, disk: &str) -> [String; 3] {
    [
        format!("-D{PROPERTY}{cluster}"),
        format!("-D{DISK_PROPERTY}{disk}"),
        format!("-Ddriftwood.cluster={cluster}"),
    ]
}

/// Written like ZooKeeper's own answer to `srvr`, so one question suits a node in any state.
fn report(rank: Result<Rank, &Damage>, cluster: Option<ClusterId>) -> String {
    let cluster = cluster.map_or("none".to_owned(), |cluster| cluster.to_string());
    let disk = match rank {
        Ok(Rank { progress: Progress { epoch, zxid }, id }) => {
            format!("\nId: {id}\nEpoch: {epoch}\nZxid: {zxid:#x}")
        }
        Err(damage) => format!("{DAMAGED}{damage}"),
    };
    format!("Mode: waiting\nCluster: {cluster}{disk}\n")
}

/// Tells whoever asks on `port` that this node waits, and with what.
pub(super) async fn answer(
    port: &mut dyn Listener,
    rank: Result<Rank, &Damage>,
    cluster: Option<ClusterId>,
) -> Infallible {
    let accept = async |port: &mut dyn Listener| loop {
        match port.accept().await {
            Ok(socket) => return socket,
            Err(_) => sleep(POLL_EVERY).await,
        }
    };
    let callers = stream::unfold(port, async |port| Some((accept(port).await, port)));
    let answer = async |mut socket: Socket| {
        // ZooKeeper's clients come here too, and are hung up on.
        let exchange = async {
            let mut question = [0; 4];
            socket.reader.read_exact(&mut question).await?;
            if matches!(&question, b"srvr" | b"envi") {
                socket.writer.write_all(report(rank, cluster).as_bytes()).await?;
            }
            socket.writer.shutdown().await
        };
        let _ = timeout(probe::PATIENCE_MAX, exchange).await;
    };
    callers.for_each_concurrent(CALLERS_MAX, answer).await;
    unreachable!("callers never end")
}

#[cfg(test)]
mod tests {
    use driftwood_net::Tcp;

    use super::*;

    fn rank(epoch: u64, zxid: u64, id: usize) -> Rank {
        Rank { progress: Progress { epoch, zxid }, id }
    }

    #[test]
    fn a_report_cut_short_is_not_taken_for_a_smaller_number() {
        for cluster in [None, Some(ClusterId(0xc1))] {
            let report = report(Ok(rank(3, 0x3_0000_00ab, 2)), cluster);
            assert_eq!(
                Peer::parse(&report),
                Some(Peer::Waiting(Some(rank(3, 0x3_0000_00ab, 2)), cluster))
            );
            assert!((0..report.len()).all(|cut| Peer::parse(&report[..cut]).is_none()));
        }
    }

    #[tokio::test]
    async fn a_caller_that_is_slow_to_ask_is_answered_and_holds_up_no_other() {
        let mut port = Tcp.listen("127.0.0.1:0").await.unwrap();
        let address = format!("127.0.0.1:{}", port.port());
        let call = async {
            let mut slow = Tcp.connect(&address).await.unwrap();
            assert!(Peer::ask(&Tcp, &address, probe::PATIENCE_MAX).await.is_some());
            slow.writer.write_all(b"envi").await.unwrap();
            let mut report = String::new();
            slow.reader.read_to_string(&mut report).await.unwrap();
            assert!(Peer::parse(&report).is_some());
        };
        tokio::select! {
            never = answer(&mut *port, Ok(rank(1, 1, 1)), None) => match never {},
            () = call => {}
        }
    }

    #[test]
    fn a_later_epoch_beats_a_longer_log_as_it_does_in_an_election() {
        assert!(rank(2, 0x1_0000_0005, 1) > rank(1, 0x1_0000_0009, 3));
        assert!(rank(1, 0x1_0000_0009, 1) > rank(1, 0x1_0000_0005, 3));
    }
}
