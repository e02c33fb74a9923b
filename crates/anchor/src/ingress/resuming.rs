//! Admits a user who can resume: answers its socket's handshake, and makes the program's request of its `open`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use driftwood_http::websocket::frame::TEXT;
use driftwood_http::{COUNT_HEADER, Headers, Malformed, Notice, Request, StatusCode};
use driftwood_protocol::naming::Lookup;
use driftwood_protocol::stream::{Claim, Opening};
use driftwood_resuming::frames::{Decoder, accept_key};
use driftwood_resuming::message::{
    self, FromClient, MESSAGE_BYTES_MAX, Open, SUBPROTOCOL, header_bytes,
};
use ring::digest::{SHA256, digest};
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::forwarded::is_claim;
use super::route::{Destination, Route};
use super::waiting::WaitingSocket;
use super::{Admission, IDLE_TIMEOUT, by_name, conclude, explain, open_stream};
use crate::door::Purpose;
use crate::handover::{Exit, Stage};
use crate::hub::{Hub, Port};
use crate::relay::ATTACH_TIMEOUT;
use crate::session::tunnel::{Tunnel, refusal};
use crate::session::{POLICY_VIOLATION, Session};
use crate::switchboard::{Age, Resumption};
use crate::wire::Wire;
use crate::{door, outside};

/// A page must not be able to forge these, and the rest frame the request.
const RESERVED: [&str; 11] = [
    "connection",
    "content-length",
    "cookie",
    "expect",
    "host",
    "keep-alive",
    "origin",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];
const RESERVED_PREFIXES: [&str; 3] = ["sec-", "proxy-", "driftwood-"];
const PROTOCOL_HEADER: &str = "sec-websocket-protocol";

pub fn is_asked_for(route: &Route) -> bool {
    route.wants_websocket && route.request.headers.lists(PROTOCOL_HEADER, SUBPROTOCOL)
}

/// If this is cancelled, the user only has to connect again. Once its ticket or JWT has been checked, it leaves
/// the queue of strangers, as a [standard user](by_name::admit) does.
pub async fn attend(
    hub: &Arc<Hub>,
    mut wire: Wire,
    exit: Option<Exit>,
    route: Box<Route>,
) -> io::Result<()> {
    let ((authenticated, is_authenticated), own_hub) = (oneshot::channel(), hub.clone());
    let mut attending = Box::pin(async move {
        let admitting = admit(&own_hub, &mut wire, *route, authenticated);
        let admission = tokio::select! {
            biased;
            () = own_hub.gate.until(Stage::HandedOver) => return Ok(()),
            admission = timeout(IDLE_TIMEOUT, admitting) => admission??,
        };
        drop(exit);
        conclude(wire, admission).await
    });
    tokio::select! {
        biased;
        attended = &mut attending => return attended,
        Ok(()) = is_authenticated => {}
    }
    let own_hub = hub.clone();
    hub.scheduler.spawn(async move {
        tokio::select! {
            biased;
            _ = attending => {}
            () = own_hub.idle_users.until_displaced() => {}
        }
    });
    Ok(())
}

async fn admit(
    hub: &Arc<Hub>,
    wire: &mut Wire,
    route: Route,
    authenticated: oneshot::Sender<()>,
) -> io::Result<Admission> {
    let key = route.request.headers.values("sec-websocket-key").next().unwrap_or_default();
    let answer = format!(
        "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
         Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {SUBPROTOCOL}\r\n\r\n",
        accept_key(key)
    );
    let answered_at = Instant::now();
    wire.write_all(answer.as_bytes()).await?;
    wire.flush().await?;

    let refuse =
        |notice, is_undone| Ok(Admission::Answered(refusal(POLICY_VIOLATION, notice, is_undone)));
    let mut decoder = Decoder::new(MESSAGE_BYTES_MAX);
    let open = read_open(wire, &mut decoder).await?;
    let open = match open {
        Ok(open) => open,
        Err(problem) => return refuse(problem.into(), true),
    };
    let age = Age { stated: Duration::from_millis(open.age_ms), at: answered_at };
    let mut socket = WaitingSocket::new(wire, decoder, &open);
    let connecting = Box::pin(connect(hub, &route, &open, age, authenticated));
    let port = match socket.keep_during(hub, connecting).await {
        Some(Ok(port)) => port,
        Some(Err(notice))
            if notice.status != StatusCode::SERVICE_UNAVAILABLE || socket.has_waited_in_vain() =>
        {
            return refuse(notice, open.is_first());
        }
        Some(Err(_)) | None => return Ok(Admission::Answered(socket.dismissal())),
    };
    let mut session = Session::tunnel(Tunnel::new(route.site, socket.into_decoder(), &open));
    port.with(|stream| session.handle_input(&[], stream));
    Ok(Admission::Admitted(port, Box::new(session)))
}

/// A ticket or a JWT is checked only now. The method and the bearer are in `open`, and a page cannot read why
/// a handshake has failed.
async fn connect(
    hub: &Arc<Hub>,
    route: &Route,
    open: &Open,
    age: Age,
    authenticated: oneshot::Sender<()>,
) -> Result<Port, Notice> {
    let mut own = own_headers(&open.request)?;
    route.site.sanitize_request(&mut own);
    let head = merge(route.request.clone(), &open.request, &own);
    match &route.to {
        Destination::Url(url) => {
            open_stream(hub, *url, Some(Resumption { opening: opening(&head, open)?, age }))
                .await
                .map_err(explain)
        }
        Destination::Name(address) => {
            let (settings, mut open) = (hub.settings().await, open.clone());
            let (head, (proof, login)) = loop {
                let purpose =
                    if open.is_new { Purpose::Begin } else { take_up(hub, &address.name) };
                let mut head = head.clone();
                match door::authenticate(hub, &settings, address, &mut head, purpose).await {
                    // An earlier socket may have begun the connection, before the credential expired.
                    Err(refusal)
                        if refusal.status == StatusCode::UNAUTHORIZED
                            && open.is_new
                            && !open.is_first() =>
                    {
                        open.is_new = false;
                    }
                    checked => break (head, checked?),
                }
            };
            _ = authenticated.send(());
            let lookup = Lookup { name: address.name.clone(), proof, may_create: open.is_new };
            let user = Resumption { opening: opening(&head, &open)?, age };
            by_name::open(hub, &lookup, login, Some(user)).await
        }
    }
}

fn take_up(hub: &Hub, name: &str) -> Purpose {
    let oldest =
        hub.directory.last_holder(name).and_then(|id| hub.switchboard().oldest_resumable(id));
    // A request may wait so long between the check of its credential and its program.
    let since =
        oldest.and_then(|it| SystemTime::now().checked_sub(it + IDLE_TIMEOUT + ATTACH_TIMEOUT));
    Purpose::TakeUp(since.unwrap_or(SystemTime::UNIX_EPOCH))
}

async fn read_open(wire: &mut Wire, decoder: &mut Decoder) -> io::Result<Result<Open, Malformed>> {
    let invalid = Malformed("the first message must be a valid `open`");
    loop {
        match decoder.poll() {
            Ok(None) => {
                let mut received = Vec::new();
                outside::read_more(wire, &mut received).await?;
                decoder.push(&received);
            }
            Ok(Some((TEXT, text))) => match serde_json::from_slice(&text) {
                Ok(FromClient::Open(open)) => return Ok(Ok(open)),
                _ => return Ok(Err(invalid)),
            },
            Ok(Some(_)) => return Ok(Err(invalid)),
            Err(problem) => return Ok(Err(problem)),
        }
    }
}

fn opening(head: &Request, open: &Open) -> Result<Opening, Malformed> {
    let Open { ref secret, attempt, is_new, sent, received, ref request, .. } = *open;
    if !(32..=128).contains(&secret.len()) {
        return Err(Malformed("`secret` must have 32 to 128 characters"));
    }
    if request.websocket && request.method != "GET" {
        return Err(Malformed("a WebSocket's `method` must be GET"));
    }
    // With the framing in the name, no later socket can get more past its anchor than the first could.
    let named = format!("{} {} {secret}", request.websocket, request.body_bytes);
    let name = *digest(&SHA256, named.as_bytes()).as_ref().first_chunk().expect("it is longer");
    let claim =
        Claim { name, attempt, is_new, input_from: sent, output_from: received, window_ms: 0 };

    let head = head.encode();
    match Request::parse(&head)? {
        Some((parsed, length)) if length == head.len() && parsed.method == request.method => {
            Ok(Opening::Resumable { claim, request: head.into() })
        }
        _ => Err(Malformed("`method` is invalid")),
    }
}

/// Those of its `open` that a user may set.
fn own_headers(request: &message::Request) -> Result<Headers, Malformed> {
    let mut headers = Headers::default();
    for (name, value) in &request.headers {
        let value = header_bytes(value);
        if name.parse::<http::HeaderName>().is_err()
            || http::HeaderValue::from_bytes(&value).is_err()
        {
            return Err(Malformed("a header's name or value is invalid"));
        }
        let plain = name.to_ascii_lowercase().replace('_', "-");
        let is_reserved = RESERVED.contains(&&*plain)
            || RESERVED_PREFIXES.iter().any(|prefix| plain.starts_with(prefix))
            || is_claim(name)
            || plain == COUNT_HEADER;
        if !is_reserved || request.websocket && plain == PROTOCOL_HEADER {
            headers.add(name, value);
        }
    }
    Ok(headers)
}

/// Turns the socket's handshake into the request that the user means.
fn merge(mut head: Request, request: &message::Request, own: &Headers) -> Request {
    head.method.clone_from(&request.method);
    let headers = &mut head.headers;
    // Offsets are those of the bytes that the user sees, so nothing may be compressed.
    [PROTOCOL_HEADER, "sec-websocket-extensions", "accept-encoding"]
        .iter()
        .for_each(|it| headers.remove(it));
    if !request.websocket {
        headers.remove_hop_by_hop();
        headers.retain(|name, _| !name.to_ascii_lowercase().starts_with("sec-websocket-"));
        headers.remove("content-length");
        // A browser puts these on every handshake, whatever the page has asked for.
        ["cache-control", "pragma"].iter().for_each(|it| headers.remove(it));
        if own.contains("accept-language") {
            headers.remove("accept-language");
        }
        if request.body_bytes > 0 || !["GET", "HEAD"].contains(&&*request.method) {
            headers.add("Content-Length", request.body_bytes.to_string());
        }
        headers.add("Connection", "close");
    }
    // A browser checks no CORS header on a WebSocket, so any page could read the answer. That goes for
    // a request to upgrade too, which most handlers answer like any other.
    if !is_same_origin(headers) {
        headers.remove("cookie");
        headers.remove("authorization");
    }
    let taken = BTreeSet::from_iter(headers.iter().map(|(name, _)| name.to_ascii_lowercase()));
    let free = own.iter().filter(|(name, _)| !taken.contains(&name.to_ascii_lowercase()));
    free.for_each(|(name, value)| headers.add(name, value));
    head
}

fn is_same_origin(headers: &Headers) -> bool {
    let host = headers.values("host").next().unwrap_or_default();
    // A balancer that the anchor does not know of may add TLS, but none takes it away.
    let has_tls = headers.lists("x-forwarded-proto", "https");
    headers.values("origin").all(|origin| match origin.strip_suffix(host) {
        Some(b"https://") => true,
        Some(b"http://") => !has_tls,
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_page_of_the_same_origin_gets_the_browsers_credentials_passed_on() {
        let others = ["https://b.example", "https://ba.example", "http://a.example", "null"];
        for origin in others.into_iter().chain(["https://a.example"]) {
            for websocket in [false, true] {
                let text = format!(
                    "GET / HTTP/1.1\r\nHost: a.example\r\nX-Forwarded-Proto: https\r\n\
                     Origin: {origin}\r\nCookie: a=b\r\nAuthorization: Basic YTpi\r\n\r\n"
                );
                let (head, _) = Request::parse(text.as_bytes()).unwrap().unwrap();
                let request = serde_json::json!({ "websocket": websocket });
                let request = serde_json::from_value(request).unwrap();
                let headers = merge(head, &request, &Headers::default()).headers;
                let passed = ["cookie", "authorization"].map(|name| headers.contains(name));
                assert_eq!(passed, [!others.contains(&origin); 2], "{origin} {websocket}");
            }
        }
    }
}
