//! Dials a `tls://` rule's server with the protocol that the program speaks named in the handshake,
//! where servers insist on that: HTTP/2, and so gRPC, and PostgreSQL.
//!
//! A program's first bytes tell which. But in some protocols the server speaks first, and a program
//! that is silent may also be stalled. So for a silent program the anchor offers HTTP/2, and the
//! server's reaction settles it. Nothing passes either way until then, so a wrong guess costs only
//! another connection.

use std::io;
use std::time::Duration;

use driftwood_protocol::EgressRule;
use rustls::AlertDescription;
use tokio::time::timeout;

use super::upstreams::close;
use crate::hub::Port;
use crate::outside;
use crate::resolver::Asker;
use crate::switchboard::{Output, Stream};
use crate::wire::Wire;

/// Nearly every program that speaks first has by then. It saves guesses, and no outcome depends on it.
const FIRST_BYTES_WAIT: Duration = Duration::from_millis(100);

const HTTP2: &str = "h2";

/// How a client of each protocol begins. PostgreSQL's has a short length, and then major version 3
/// or the code that cancels a query. `None` stands for any byte.
const OPENINGS: [(&str, &[Option<u8>]); 3] = [
    (HTTP2, &[Some(b'P'), Some(b'R'), Some(b'I'), Some(b' '), Some(b'*'), Some(b' ')]),
    ("postgresql", &[Some(0), Some(0), None, None, Some(0), Some(3), Some(0)]),
    ("postgresql", &[Some(0), Some(0), None, None, Some(4), Some(210), Some(22), Some(46)]),
];

/// An HTTP/2 server begins with a short SETTINGS frame for stream 0.
const HTTP2_GREETING: &[Option<u8>] = &[Some(0), None, None, Some(4), Some(0), Some(0)];

/// The connection, and what the server has sent on it so far. Cancel safe.
pub async fn dial(port: &Port, rule: &EgressRule, asker: Asker<'_>) -> io::Result<(Wire, Vec<u8>)> {
    let offer = async |protocol| match port.hub.upstreams.offer(rule, asker, protocol).await {
        Err(error) if is_refusal_of_protocol(&error) => {
            port.hub.upstreams.offer(rule, asker, None).await
        }
        dialled => dialled,
    };
    let protocol = match timeout(FIRST_BYTES_WAIT, port.until(spoken)).await {
        Ok(protocol) => protocol,
        Err(_) => {
            let (mut wire, is_agreed) = offer(Some(HTTP2)).await?;
            let mut received = Vec::new();
            if !is_agreed {
                return Ok((wire, received));
            }
            let (protocol, is_open) = tokio::select! {
                biased;
                protocol = port.until(spoken) => (protocol, true),
                is_greeted = hear_other_greeting(&mut wire, &mut received) => match is_greeted {
                    // A proxy has agreed to HTTP/2 for a server that knows nothing of it.
                    true => (None, true),
                    false => (None, false),
                },
            };
            if protocol == Some(HTTP2) && is_open {
                return Ok((wire, received));
            }
            close(wire);
            if is_open { protocol } else { port.until(spoken).await }
        }
    };
    Ok((offer(protocol).await?.0, Vec::new()))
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

/// False if the server, which has said nothing or spoken HTTP/2, has grown tired of waiting.
async fn hear_other_greeting(wire: &mut Wire, received: &mut Vec<u8>) -> bool {
    const RECEIVED_BYTES_MAX: usize = 4 << 10;
    while received.len() < RECEIVED_BYTES_MAX && outside::read_more(wire, received).await.is_ok() {
        if !agrees(received, HTTP2_GREETING) {
            return true;
        }
    }
    false
}

fn agrees(bytes: &[u8], pattern: &[Option<u8>]) -> bool {
    bytes.iter().zip(pattern).all(|(byte, wanted)| wanted.is_none_or(|it| it == *byte))
}

fn is_refusal_of_protocol(error: &io::Error) -> bool {
    let refusal = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|it| it.downcast_ref()) == Some(&refusal)
}
