//! Dials a `tls://` rule's server with the protocol that the program speaks named in the handshake,
//! where servers insist on that: HTTP/2, and so gRPC, and PostgreSQL.
//!
//! A program's first bytes tell which. But in some protocols the server speaks first, and a program
//! that is silent may also be stalled. So for a silent program the anchor offers both, and the
//! server's reaction settles it. Nothing passes either way until then, so a wrong guess costs only
//! another connection.

use std::io;
use std::time::Duration;

use driftwood_protocol::EgressRule;
use rustls::AlertDescription;
use tokio::time::timeout;

use super::upstreams::{Reached, close};
use crate::hub::Port;
use crate::outside;
use crate::resolver::Asker;
use crate::switchboard::{Output, Stream};
use crate::wire::Wire;

/// Nearly every program that speaks first has by then. It saves guesses, and no outcome depends on it.
const FIRST_BYTES_WAIT: Duration = Duration::from_millis(100);

const HTTP2: &str = "h2";
const POSTGRESQL: &str = "postgresql";

/// How a client of each protocol begins. PostgreSQL's has a short length, and then major version 3
/// or the code of a request, such as to cancel a query or to begin TLS. `None` stands for any byte.
const OPENINGS: [(&str, &[Option<u8>]); 3] = [
    (HTTP2, &[Some(b'P'), Some(b'R'), Some(b'I'), Some(b' '), Some(b'*'), Some(b' ')]),
    (POSTGRESQL, &[Some(0), Some(0), None, None, Some(0), Some(3), Some(0)]),
    (POSTGRESQL, &[Some(0), Some(0), None, None, Some(4), Some(210), Some(22)]),
];

/// An HTTP/2 server begins with a short SETTINGS frame for stream 0.
const HTTP2_GREETING: &[Option<u8>] = &[Some(0), None, None, Some(4), Some(0), Some(0)];

/// The connection, and what the server has sent on it so far. Cancel safe.
pub async fn dial(port: &Port, rule: &EgressRule, asker: Asker<'_>) -> io::Result<(Wire, Vec<u8>)> {
    let reached = port.hub.upstreams.reach(rule, asker).await?;
    // The program may say nothing until it has heard this.
    port.with(Stream::handle_dialled);
    let (reached, protocol) = match timeout(FIRST_BYTES_WAIT, port.until(spoken)).await {
        Ok(protocol) => (reached, protocol),
        Err(_) => {
            let (mut wire, agreed) =
                offer(port, rule, asker, reached, &[HTTP2, POSTGRESQL]).await?;
            let mut received = Vec::new();
            if agreed.as_deref() != Some(HTTP2.as_bytes()) {
                return Ok((wire, received));
            }
            let is_right = tokio::select! {
                biased;
                protocol = port.until(spoken) => protocol == Some(HTTP2),
                is_other = may_be_other_than_http2(&mut wire, &mut received) => is_other?,
            };
            if is_right {
                return Ok((wire, received));
            }
            close(wire);
            let protocol = port.until(spoken).await;
            (port.hub.upstreams.reach(rule, asker).await?, protocol)
        }
    };
    Ok((offer(port, rule, asker, reached, protocol.as_slice()).await?.0, Vec::new()))
}

/// Names none if the server refuses them all.
async fn offer(
    port: &Port,
    rule: &EgressRule,
    asker: Asker<'_>,
    reached: Reached,
    protocols: &[&str],
) -> io::Result<(Wire, Option<Vec<u8>>)> {
    let upstreams = &port.hub.upstreams;
    match upstreams.offer(rule, reached, protocols).await {
        Err(error) if is_refusal_of_protocol(&error) => {
            upstreams.offer(rule, upstreams.reach(rule, asker).await?, &[]).await
        }
        dialled => dialled,
    }
}

/// The protocol to name, if any, once the program's output tells.
#[allow(clippy::option_option, reason = "the outer one is `Port::until`'s")]
fn spoken(stream: &mut Stream) -> Option<Option<&'static str>> {
    let bytes = match stream.output() {
        Output::Pending => return None,
        Output::Ended(_) => return Some(None),
        Output::Bytes(bytes) => bytes,
    };
    match OPENINGS.iter().find(|(_, opening)| agrees(bytes, opening)) {
        Some((protocol, opening)) if bytes.len() >= opening.len() => Some(Some(protocol)),
        Some(&(HTTP2, _)) => None,
        // A few zeros may be all of another protocol's first message.
        _ => Some(None),
    }
}

/// A proxy agrees to HTTP/2 for whatever is behind it. So another greeting, or a hang-up with none, is
/// for the program, which may be waiting for it. False once a server of HTTP/2 has grown tired of waiting.
async fn may_be_other_than_http2(wire: &mut Wire, received: &mut Vec<u8>) -> io::Result<bool> {
    const RECEIVED_BYTES_MAX: usize = 4 << 10;
    while received.len() < RECEIVED_BYTES_MAX {
        match outside::read_more(wire, received).await {
            Ok(()) if agrees(received, HTTP2_GREETING) => {}
            Ok(()) => return Ok(true),
            Err(_) if received.len() >= HTTP2_GREETING.len() => break,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(true),
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}

fn agrees(bytes: &[u8], pattern: &[Option<u8>]) -> bool {
    bytes.iter().zip(pattern).all(|(byte, wanted)| wanted.is_none_or(|it| it == *byte))
}

fn is_refusal_of_protocol(error: &io::Error) -> bool {
    let refusal = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|it| it.downcast_ref()) == Some(&refusal)
}
