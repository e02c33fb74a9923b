//! Takes credentials out of what a trace shows.

use driftwood_protocol::ticket::PREFIX;

const MASK: &[u8] = b"[masked]";
/// A shorter secret could be any word of a conversation.
const SECRET_BYTES_MIN: usize = 6;
/// A ticket's signature alone is this long.
const TICKET_BYTES_MIN: usize = 43;
const HEADERS: [&str; 7] = [
    "authorization",
    "proxy-authorization",
    "cookie",
    "set-cookie",
    "api-key",
    "x-api-key",
    "x-goog-api-key",
];

pub struct Mask {
    /// A program is never given these, but a server may repeat one in its answer.
    secrets: Vec<String>,
}

impl Mask {
    pub fn new(mut secrets: Vec<String>) -> Self {
        secrets.retain(|it| it.len() >= SECRET_BYTES_MIN);
        // One may be part of another.
        secrets.sort_by_key(|it| std::cmp::Reverse(it.len()));
        Self { secrets }
    }

    /// Masks secrets and tickets.
    pub fn body(&self, bytes: Vec<u8>) -> Vec<u8> {
        let secrets = self.secrets.iter();
        let bytes = secrets.fold(bytes, |bytes, it| replace(bytes, it, |_| Some(it.len())));
        replace(bytes, PREFIX, |from| {
            let is_its = |it: &&u8| it.is_ascii_alphanumeric() || b"-_".contains(it);
            let dot = from.iter().take_while(is_its).count();
            let signature = from[dot..].strip_prefix(b".")?.iter().take_while(is_its).count();
            (signature >= TICKET_BYTES_MIN).then_some(dot + 1 + TICKET_BYTES_MIN)
        })
    }

    pub fn text(&self, text: String) -> String {
        String::from_utf8_lossy(&self.body(text.into_bytes())).into_owned()
    }

    /// The same, and the values of the headers that carry credentials.
    pub fn head(&self, bytes: &[u8]) -> Vec<u8> {
        let lines = bytes.split_inclusive(|it| *it == b'\n').map(|line| {
            let name = line.split(|it| *it == b':').next().unwrap_or_default();
            match HEADERS.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())) {
                true => [name, b": ", MASK, b"\r\n"].concat(),
                false => line.to_vec(),
            }
        });
        self.body(lines.flatten().collect())
    }
}

/// Wherever `start` is found, masks as many bytes as `length` finds from there on.
fn replace(bytes: Vec<u8>, start: &str, length: impl Fn(&[u8]) -> Option<usize>) -> Vec<u8> {
    let (mut masked, mut copied) = (Vec::new(), 0);
    for at in memchr::memmem::find_iter(&bytes, start) {
        // No ticket is longer.
        let from = &bytes[at..bytes.len().min(at + (16 << 10))];
        if let Some(length) = (at >= copied).then(|| length(from)).flatten() {
            masked.extend([&bytes[copied..at], MASK].concat());
            copied = at + length;
        }
    }
    if copied == 0 { bytes } else { [&masked, &bytes[copied..]].concat() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_tickets_and_credentials_in_headers_are_masked_and_nothing_else_is() {
        let mask = Mask::new(vec!["sk-12345".into(), "sk-12345678".into(), "is".into()]);
        let ticket = format!("dwt_eyJh-_.{}", "x".repeat(43));
        let body = format!("it is sk-12345678, ?t={ticket}. dwt_is.no ticket, sk-12345");
        assert_eq!(mask.text(body), "it is [masked], ?t=[masked]. dwt_is.no ticket, [masked]");
        let head = mask.head(b"GET /a:b HTTP/1.1\r\nAuthorization: Bearer a\r\nHost: h\r\n\r\n");
        assert_eq!(head, b"GET /a:b HTTP/1.1\r\nAuthorization: [masked]\r\nHost: h\r\n\r\n");
    }
}
