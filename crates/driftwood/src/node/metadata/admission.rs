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
//! The second is how a new ensemble starts, and how one restarts after a power cut.
//!
//! A node that knows its disk to be damaged may start only on the first. It counts as behind every
//! disk that is not empty, since it is the one bad disk and the other two have everything.

use std::convert::Infallible;
use std::time::Duration;

use driftwood_metadata::{Metadata, ZooKeeper};
use driftwood_net::{Listener, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::check::Damage;
use super::config::Ensemble;
use super::disk::Progress;
use crate::probe;
use crate::security::Security;

/// Follows `Mode: waiting` in the report of a node whose disk is damaged, and is followed by why.
pub const DAMAGED: &str = "\nDamaged: ";

const POLL_EVERY: Duration = Duration::from_millis(50);
const REMIND_EVERY: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_millis(200);

/// The ground on which a node may vote.
#[derive(Debug)]
pub(super) enum Admission {
    OthersServe,
    AheadOf(String),
}

/// Orders waiting nodes by how far their disks got. The id breaks ties, so that no two are ahead of
/// each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    progress: Progress,
    id: usize,
}

impl Rank {
    /// Written like ZooKeeper's own answer to `srvr`, so one question suits a node in any state.
    fn report(self) -> String {
        let Self { progress: Progress { epoch, zxid }, id } = self;
        format!("Mode: waiting\nId: {id}\nEpoch: {epoch}\nZxid: {zxid:#x}\n")
    }

    fn is_ahead_of(self, report: &str) -> bool {
        match report.contains(DAMAGED) {
            true => self.progress != Progress::default(),
            false => Self::parse(report).is_some_and(|other| other < self),
        }
    }

    fn parse(report: &str) -> Option<Self> {
        let (id, rest) = report.strip_prefix("Mode: waiting\nId: ")?.split_once("\nEpoch: ")?;
        let (epoch, zxid) = rest.strip_suffix('\n')?.split_once("\nZxid: 0x")?;
        let (epoch, zxid) = (epoch.parse().ok()?, u64::from_str_radix(zxid, 16).ok()?);
        Some(Self { progress: Progress { epoch, zxid }, id: id.parse().ok()? })
    }
}

/// Waits, for ever if need be, telling whoever asks on `port` how far this node's disk got.
pub(super) async fn wait(
    port: &mut dyn Listener,
    ensemble: &Ensemble,
    progress: Result<Progress, &Damage>,
    security: &Security,
) -> Admission {
    let rank = progress.map(|progress| Rank { progress, id: ensemble.id() });
    let [first, second] = ensemble.others();
    let network = &*security.server_network();
    let (report, reminder) = match rank {
        Ok(rank) => (
            rank.report(),
            format!(
                "this disk may be old, so this node will not vote until {first} and {second} are both \
                 up; if one is gone for good and this disk is sure to be current, add --trust-disk"
            ),
        ),
        Err(damage) => {
            let reminder = format!(
                "this disk is damaged: {damage}; this node answers for nothing until {first} and \
                 {second} are both up, and have refilled it"
            );
            warn!("{reminder}");
            (format!("Mode: waiting{DAMAGED}{damage}\n"), reminder)
        }
    };
    tokio::select! {
        () = commit_through([&first, &second], security) => Admission::OthersServe,
        () = find_behind(network, &first, rank.ok()) => Admission::AheadOf(first.clone()),
        () = find_behind(network, &second, rank.ok()) => Admission::AheadOf(second.clone()),
        never = answer(port, &report) => match never {},
        never = remind(&reminder) => match never {},
    }
}

async fn commit_through(peers: [&String; 2], security: &Security) {
    let store = ZooKeeper::new(peers)
        .expect("the ensemble's addresses were checked")
        .with_tls(security.tls());
    // Every read begins with a write through the quorum.
    while store.get("admission").await.is_err() {}
}

async fn find_behind(network: &dyn Network, peer: &str, own: Option<Rank>) {
    let Some(own) = own else { return std::future::pending().await };
    loop {
        if probe::ask(network, peer, "srvr").await.is_some_and(|report| own.is_ahead_of(&report)) {
            return;
        }
        sleep(POLL_EVERY).await;
    }
}

async fn answer(port: &mut dyn Listener, report: &str) -> Infallible {
    loop {
        let Ok(mut socket) = port.accept().await else {
            sleep(POLL_EVERY).await;
            continue;
        };
        // ZooKeeper's clients come here too, and are hung up on.
        let exchange = async {
            let mut question = [0; 4];
            socket.reader.read_exact(&mut question).await?;
            if &question == b"srvr" {
                socket.writer.write_all(report.as_bytes()).await?;
            }
            socket.writer.shutdown().await
        };
        let _ = timeout(QUERY_TIMEOUT, exchange).await;
    }
}

async fn remind(reminder: &str) -> Infallible {
    loop {
        sleep(REMIND_EVERY).await;
        warn!("{reminder}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rank(epoch: u64, zxid: u64, id: usize) -> Rank {
        Rank { progress: Progress { epoch, zxid }, id }
    }

    #[test]
    fn a_report_cut_short_is_not_taken_for_a_smaller_number() {
        let report = rank(3, 0x3_0000_00ab, 2).report();
        assert_eq!(Rank::parse(&report), Some(rank(3, 0x3_0000_00ab, 2)));
        assert!((0..report.len()).all(|cut| Rank::parse(&report[..cut]).is_none()));
    }

    #[test]
    fn a_later_epoch_beats_a_longer_log_as_it_does_in_an_election() {
        assert!(rank(2, 0x1_0000_0005, 1) > rank(1, 0x1_0000_0009, 3));
        assert!(rank(1, 0x1_0000_0009, 1) > rank(1, 0x1_0000_0005, 3));
    }
}
