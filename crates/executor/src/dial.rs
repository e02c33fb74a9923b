//! How long a dial to an anchor may take.

use std::io;

use driftwood_net::{Encoding, Inbound, Network, Outbound, handshake};
use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::timeouts::{HANDSHAKE_MAX, LINK_CONNECT_MAX};
use driftwood_tls::Role;
use tokio::time::timeout;

/// Connects to an anchor, lets `greet` queue the first messages, and waits for their answer.
///
/// An anchor that all executors dial at once works through their handshakes for seconds. Hanging up
/// sooner than it does would waste that work, and the next dial would add to the queue.
pub async fn dial(
    network: &dyn Network,
    address: &str,
    greet: impl FnOnce(&mut Outbound),
) -> io::Result<(Inbound, Outbound)> {
    let socket = timeout(LINK_CONNECT_MAX, network.reach(address)).await??;
    let introduce = async {
        let socket = network.authenticate(address, socket).await?;
        socket.roles.check_server(Role::Anchor.into()).map_err(io::Error::other)?;
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await?;
        greet(&mut outbound);
        outbound.flush().await?;
        inbound.recv::<FromAnchor>().await?;
        Ok((inbound, outbound))
    };
    timeout(HANDSHAKE_MAX, introduce).await?
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftwood_net::Pipes;
    use driftwood_protocol::link::ToAnchor;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_fleet_gets_through_to_a_slow_anchor_at_its_first_dial() {
        let pipes = Pipes::default();
        let mut listener = pipes.listen("").await.unwrap();
        let address = format!("127.0.0.1:{}", listener.port());
        tokio::spawn(async move {
            while let Ok(socket) = listener.accept().await {
                sleep(Duration::from_millis(10)).await;
                let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await?;
                inbound.recv::<ToAnchor>().await?;
                outbound.send(&FromAnchor::Pong(Default::default())).await?;
            }
            io::Result::Ok(())
        });
        let dials = (0..600).map(|_| dial(&pipes, &address, |it| it.push(&ToAnchor::PING)));
        assert_eq!(join_all(dials).await.iter().filter(|it| it.is_ok()).count(), 600);
    }

    #[tokio::test(start_paused = true)]
    async fn an_anchor_that_never_answers_is_given_up() {
        let (pipes, began) = (Pipes::default(), Instant::now());
        let listener = pipes.listen("").await.unwrap();
        let outcome = dial(&pipes, &format!("127.0.0.1:{}", listener.port()), |_| ()).await;
        assert_eq!(outcome.err().unwrap().kind(), io::ErrorKind::TimedOut);
        assert_eq!(began.elapsed(), HANDSHAKE_MAX);
    }
}
