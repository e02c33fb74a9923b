//! One question to a server that closes the connection after its answer.

use std::time::Duration;

use driftwood_net::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const PATIENCE_MAX: Duration = Duration::from_secs(15);
const MAX_ANSWER_BYTES: u64 = 4 << 20;

/// What the metadata node at `address` answers to `question`, if it does so promptly.
pub async fn ask(network: &dyn Network, address: &str, question: &str) -> Option<String> {
    ask_within(network, address, question, TIMEOUT).await
}

/// The time for an answer, for one who has been asking since `began` and cannot go on without it. Any fixed
/// time would be too short for some busy machine, on which each question that is given up costs a handshake more.
pub(crate) fn patience(began: Instant) -> Duration {
    (began.elapsed() / 4).clamp(TIMEOUT, PATIENCE_MAX)
}

pub(crate) async fn ask_within(
    network: &dyn Network,
    address: &str,
    question: &str,
    limit: Duration,
) -> Option<String> {
    let exchange = async {
        let mut socket = network.connect_to(driftwood_tls::Role::Metadata, address).await?;
        socket.writer.write_all(question.as_bytes()).await?;
        let mut answer = String::new();
        socket.reader.take(MAX_ANSWER_BYTES).read_to_string(&mut answer).await?;
        std::io::Result::Ok(answer)
    };
    timeout(limit, exchange).await.ok()?.ok()
}

/// Whether anything listens at `address`.
pub async fn is_open(address: &str) -> bool {
    matches!(timeout(TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_)))
}
