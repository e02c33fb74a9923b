//! Repeats a client's handshake to another server, which must agree to what the first one did.
//!
//! Compression (RFC 7692) is the hazard, as a message may refer to the ones before it. A new server's
//! messages refer to nothing that the client lacks. A client's would refer to what only the old server
//! saw, so every client is told at its handshake to compress each message by itself.

use crate::{Headers, Request, Response};

/// The header that marks a repeated handshake.
pub const RESUMED: &str = "Driftwood-Resumed";

const EXTENSIONS: &str = "Sec-WebSocket-Extensions";
const PROTOCOL: &str = "Sec-WebSocket-Protocol";
const NO_CLIENT_CONTEXT: &str = "client_no_context_takeover";
const NO_SERVER_CONTEXT: &str = "server_no_context_takeover";
const WINDOW_BITS_MAX: u8 = 15;

/// The terms of `permessage-deflate`.
struct Deflate {
    server_keeps_context: bool,
    client_keeps_context: bool,
    server_window_bits: u8,
    client_window_bits: u8,
}

impl Deflate {
    /// Returns `None` unless that is the only extension in `text`.
    fn parse(text: &str) -> Option<Self> {
        let mut parameters = text.split(';').map(str::trim);
        parameters.next().filter(|name| *name == "permessage-deflate")?;
        let mut terms = Self {
            server_keeps_context: true,
            client_keeps_context: true,
            server_window_bits: WINDOW_BITS_MAX,
            client_window_bits: WINDOW_BITS_MAX,
        };
        for parameter in parameters {
            let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
            let bits = || value.trim().trim_matches('"').parse().ok();
            match name.trim() {
                NO_SERVER_CONTEXT => terms.server_keeps_context = false,
                NO_CLIENT_CONTEXT => terms.client_keeps_context = false,
                "server_max_window_bits" => terms.server_window_bits = bits()?,
                "client_max_window_bits" => terms.client_window_bits = bits()?,
                _ => return None,
            }
        }
        Some(terms)
    }

    /// Whether a server on these terms and a client on the `agreed` ones can read each other.
    fn suits(&self, agreed: &Self) -> bool {
        (agreed.server_keeps_context || !self.server_keeps_context)
            && self.server_window_bits <= agreed.server_window_bits
            && self.client_window_bits >= agreed.client_window_bits
    }
}

fn joined(headers: &Headers, name: &str) -> String {
    Vec::from_iter(headers.values(name).map(String::from_utf8_lossy)).join(", ")
}

/// Amends a server's answer so that the client compresses each message by itself. A server may ask
/// that of any client, and can read the result whatever it expects.
pub fn forbid_client_context(answer: &mut Headers) {
    let agreed = joined(answer, EXTENSIONS);
    if Deflate::parse(&agreed).is_some_and(|terms| terms.client_keeps_context) {
        answer.set(EXTENSIONS, format!("{agreed}; {NO_CLIENT_CONTEXT}"));
    }
}

/// Amends a client's offers so that the server compresses each message by itself too, and a trace can read one
/// without those before it. A client must accept that whatever it has offered.
pub fn forbid_server_context(request: &mut Headers) {
    let offers = joined(request, EXTENSIONS);
    let amended = offers.split(',').map(|offer| {
        let mut parameters = offer.split(';').map(str::trim);
        let is_deflate = parameters.next() == Some("permessage-deflate");
        match is_deflate && parameters.all(|it| it != NO_SERVER_CONTEXT) {
            true => format!("{offer}; {NO_SERVER_CONTEXT}"),
            false => offer.to_owned(),
        }
    });
    let amended = Vec::from_iter(amended).join(",");
    if amended != offers {
        request.set(EXTENSIONS, amended);
    }
}

/// The `request` to repeat, once a server has accepted it with `answer`. It offers only the
/// subprotocol and the extensions that were agreed.
pub fn resumption(mut request: Request, answer: &Response) -> Request {
    for name in [PROTOCOL, EXTENSIONS] {
        request.headers.remove(name);
        answer.headers.values(name).for_each(|value| request.headers.add(name, value));
    }
    forbid_client_context(&mut request.headers);
    request.headers.set(RESUMED, "1");
    request
}

/// Says why a client could not go on with a server that gave this `answer` to its [`resumption`].
pub fn check_resumption(request: &Request, answer: &Response) -> Result<(), String> {
    if answer.status != 101 {
        return Err(format!("it answered {} {}", answer.status, answer.reason));
    }
    let terms = |name| [&request.headers, &answer.headers].map(|headers| joined(headers, name));
    let [agreed, chosen] = terms(PROTOCOL);
    if chosen != agreed {
        return Err(format!("it chose the subprotocol `{chosen}`, and `{agreed}` is in use"));
    }
    let [agreed, chosen] = terms(EXTENSIONS);
    let both = Deflate::parse(&chosen).zip(Deflate::parse(&agreed));
    let suits = both.is_some_and(|(chosen, agreed)| chosen.suits(&agreed));
    if !suits && (!agreed.is_empty() || !chosen.is_empty()) {
        return Err(format!("it chose the extensions `{chosen}`, and `{agreed}` are in use"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(header: &str) -> Response {
        let text = format!("HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\n{header}\r\n\r\n");
        Response::parse(text.as_bytes()).unwrap().unwrap().0
    }

    fn resumed(first: &str) -> Request {
        let text = "GET /room HTTP/1.1\r\nX-User: ann\r\nSec-WebSocket-Protocol: v2, v1\r\n\
                    Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n\r\n";
        resumption(Request::parse(text.as_bytes()).unwrap().unwrap().0, &answer(first))
    }

    #[test]
    fn a_repeated_handshake_offers_only_what_was_agreed() {
        assert_eq!(
            String::from_utf8(resumed("Sec-WebSocket-Protocol: v1").encode()).unwrap(),
            "GET /room HTTP/1.1\r\nX-User: ann\r\nSec-WebSocket-Protocol: v1\r\n\
             Driftwood-Resumed: 1\r\n\r\n"
        );
    }

    #[test]
    fn a_server_is_refused_if_it_and_the_client_could_not_read_each_other() {
        let deflate = |terms| format!("{EXTENSIONS}: permessage-deflate{terms}");
        let plain = || "X: y".to_owned();
        for (first, second, suits) in [
            (plain(), plain(), true),
            (deflate(""), deflate("; server_max_window_bits=12"), true),
            (deflate("; client_max_window_bits=12"), deflate(""), true),
            (deflate(""), deflate("; server_no_context_takeover"), true),
            (deflate(""), plain(), false),
            (plain(), deflate(""), false),
            (deflate("; server_max_window_bits=12"), deflate(""), false),
            (deflate(""), deflate("; client_max_window_bits=12"), false),
            (deflate("; server_no_context_takeover"), deflate(""), false),
            (format!("{EXTENSIONS}: zip"), format!("{EXTENSIONS}: zip"), false),
            (format!("{PROTOCOL}: v1"), plain(), false),
        ] {
            let checked = check_resumption(&resumed(&first), &answer(&second));
            assert_eq!(checked.is_ok(), suits, "{first}, then {second}: {checked:?}");
        }
    }
}
