//! Asks the cluster whether it would let a successor in.
//!
//! One that would be turned away, for its key, its formats or its cluster, must find that out before it has
//! anybody's connection.

use std::io::{self, ErrorKind};

use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::ClusterId;
use driftwood_protocol::control::{Down, Greeting};
use driftwood_protocol::timeouts::{CONTROL_DIAL_TIMEOUT, CONTROL_REDIAL};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::succession::PREPARATION_MAX;

/// Returns once a controller has let us in. It waits out an election, but not a refusal.
pub async fn check(
    network: &dyn Network,
    controllers: &[String],
    cluster: Option<ClusterId>,
) -> io::Result<()> {
    let (deadline, mut is_waiting) = (Instant::now() + PREPARATION_MAX, false);
    loop {
        match call_all(network, controllers, cluster).await {
            Err(error) if !is_refusal(&error) && Instant::now() < deadline => {
                if !std::mem::replace(&mut is_waiting, true) {
                    tracing::info!(%error, "waiting for a controller to lead");
                }
                sleep(CONTROL_REDIAL).await;
            }
            outcome => return outcome,
        }
    }
}

/// A follower hangs up on every caller, which must not hide the leader's reason for refusing.
async fn call_all(
    network: &dyn Network,
    controllers: &[String],
    cluster: Option<ClusterId>,
) -> io::Result<()> {
    let mut calls: FuturesUnordered<_> =
        controllers.iter().map(|it| call(network, it, cluster)).collect();
    let mut reason = io::Error::from(ErrorKind::NotFound);
    while let Some(outcome) = calls.next().await {
        match outcome {
            Ok(()) => return Ok(()),
            Err(_) if is_refusal(&reason) => {}
            Err(error) => reason = error,
        }
    }
    Err(reason)
}

async fn call(network: &dyn Network, address: &str, cluster: Option<ClusterId>) -> io::Result<()> {
    let call = async {
        let socket = network.connect_to(driftwood_tls::Role::Controller, address).await?;
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await?;
        let Some(ours) = cluster else { return Ok(()) };
        // The one greeting that changes nothing.
        outbound.send(&Greeting::Ports(Vec::new())).await?;
        match inbound.recv::<Down<()>>().await? {
            Down::Cluster(theirs) if theirs != ours => Err(io::Error::new(
                ErrorKind::PermissionDenied,
                format!(
                    "this anchor belongs to cluster {ours}, but the controller at {address} leads \
                     cluster {theirs}"
                ),
            )),
            _ => Ok(()),
        }
    };
    timeout(CONTROL_DIAL_TIMEOUT, call).await?
}

/// For our formats, our cluster, our node key or our certificate.
fn is_refusal(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, PermissionDenied, Unsupported};
    matches!(error.kind(), Unsupported | PermissionDenied | InvalidData)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftwood_net::{Pipes, format_mismatch};
    use driftwood_protocol::FormatLevel;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// After `delay` it greets each caller at `level`. Without one it hangs up, as a follower does.
    async fn controller(pipes: &Pipes, delay: Duration, level: Option<FormatLevel>) -> String {
        let mut listener = pipes.listen("127.0.0.1:0").await.unwrap();
        let address = format!("127.0.0.1:{}", listener.port());
        tokio::spawn(async move {
            while let Ok(mut socket) = listener.accept().await {
                sleep(delay).await;
                if let Some(level) = level {
                    _ = socket.writer.write_all(&[&b"DRFT"[..], &[level.0; 2]].concat()).await;
                    _ = socket.reader.read_to_end(&mut Vec::new()).await;
                }
            }
        });
        address
    }

    #[tokio::test]
    async fn the_leaders_reason_is_given_whether_it_or_a_follower_answers_first() {
        let too_new = Some(FormatLevel(FormatLevel::CURRENT.0 + 1));
        let (soon, late) = (Duration::ZERO, Duration::from_millis(100));
        for (leaders_delay, followers_delay) in [(late, soon), (soon, late)] {
            let pipes = Pipes::default();
            let leader = controller(&pipes, leaders_delay, too_new).await;
            let follower = controller(&pipes, followers_delay, None).await;
            let refusal = check(&pipes, &[leader, follower], None).await.unwrap_err();
            assert!(format_mismatch(&refusal).is_some(), "{refusal}");
        }
    }

    #[tokio::test]
    async fn a_successor_that_is_pointed_at_another_cluster_is_refused() {
        let (pipes, [ours, theirs]) = (Pipes::default(), [1, 2].map(ClusterId));
        let mut listener = pipes.listen("127.0.0.1:0").await.unwrap();
        let leader = [format!("127.0.0.1:{}", listener.port())];
        tokio::spawn(async move {
            while let Ok(socket) = listener.accept().await {
                let greeted = handshake(socket, Encoding::Json).await;
                let (mut inbound, mut outbound) = greeted.unwrap();
                inbound.recv::<Greeting>().await.unwrap();
                outbound.send(&Down::<()>::Cluster(theirs)).await.unwrap();
            }
        });
        check(&pipes, &leader, Some(theirs)).await.unwrap();
        let refusal = check(&pipes, &leader, Some(ours)).await.unwrap_err().to_string();
        assert!([ours, theirs].iter().all(|id| refusal.contains(&id.to_string())), "{refusal}");
    }
}
