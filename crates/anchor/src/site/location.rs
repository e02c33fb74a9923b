//! Puts the credential, or a child's name, back into the URLs in an answer's head, since the program
//! believes that it lives at `/`.

use std::ops::Range;

use driftwood_http::{Headers, Request};
use percent_encoding::{AsciiSet, percent_encode};
use url::{Position, Url};

use super::Root;
use crate::door::Address;

/// Says where the URLs are in a header's value.
type Finder = fn(&[u8]) -> Vec<Range<usize>>;

const HEADERS: [(&str, Finder); 4] =
    [("Location", whole), ("Content-Location", whole), ("Refresh", in_refresh), ("Link", in_link)];

/// The URL that the program takes `request` to be for.
pub fn requested(request: &Request) -> Url {
    let host = request.headers.values("host").next().and_then(|host| str::from_utf8(host).ok());
    let scheme = if request.headers.lists("x-forwarded-proto", "https") { "https" } else { "http" };
    let at = |host: &str| Url::parse(&format!("{scheme}://{host}{}", request.target)).ok();
    host.and_then(at).or_else(|| at("unknown.invalid")).expect("any path makes a URL")
}

impl Root {
    /// The path, query and fragment by which its user reaches what the program calls `url`.
    pub(super) fn lead_to(&self, url: &Url) -> String {
        let (Self::Url(key, _) | Self::Name(key, _)) = self;
        let (written, first) = (&url[Position::BeforePath..], url.path().split('/').nth(1));
        let has_credential =
            first.is_some_and(|it| key.verify(it).is_some()) || Address::is_whole(url);
        match self {
            _ if has_credential => written.to_owned(),
            Self::Url(_, id) => format!("/{}{written}", key.credential(*id)),
            Self::Name(_, address) => address.lead_to(url.clone()),
        }
    }
}

/// `lead_to` gives the path, query and fragment for each URL that has the host of `base`.
pub fn rewrite(headers: &mut Headers, base: &Url, lead_to: impl Fn(&Url) -> String) {
    for (name, find) in HEADERS {
        let values = Vec::from_iter(headers.values(name).map(Vec::from));
        headers.remove(name);
        for value in values {
            let (mut rewritten, mut copied) = (Vec::new(), 0);
            for place in find(&value) {
                if let Some(url) = rewritten_url(&value[place.clone()], base, &lead_to) {
                    rewritten.extend([&value[copied..place.start], url.as_bytes()].concat());
                    copied = place.end;
                }
            }
            headers.add(name, [&rewritten, &value[copied..]].concat());
        }
    }
}

/// `None` if it leads elsewhere. It is resolved as a browser would, so that no spelling, such as
/// `/\host`, carries the credential to another host.
fn rewritten_url(written: &[u8], base: &Url, lead_to: impl Fn(&Url) -> String) -> Option<String> {
    // A browser escapes each byte beyond ASCII, whatever encoding it may belong to.
    let written = percent_encode(written, &AsciiSet::EMPTY).to_string();
    let mut url = base.join(&written).ok()?;
    let secure_scheme = match url.scheme() {
        "http" | "https" => "https",
        "ws" | "wss" => "wss",
        _ => return None,
    };
    // The program repeats `Host`, which may spell out the port that its scheme implies.
    let is_same_port =
        url.port() == base.port() || url.port_or_known_default() == base.port_or_known_default();
    if url.host() != base.host() || !is_same_port {
        return None;
    }
    let rest = lead_to(&url);
    // The program hears plaintext and writes `http:`, which would send the credential in the clear.
    if base.scheme() == "https" {
        url.set_scheme(secure_scheme).ok()?;
    }
    // Behind a proxy only the browser knows the scheme, so a relative reference stays one.
    let start = if Url::parse(&written).is_ok() { &url[..Position::BeforePath] } else { "" };
    Some(format!("{start}{rest}"))
}

fn whole(value: &[u8]) -> Vec<Range<usize>> {
    std::iter::once(0..value.len()).collect()
}

/// As in `5; url='/next'`, where all but the delay is optional.
fn in_refresh(value: &[u8]) -> Vec<Range<usize>> {
    let delay = value.iter().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
    let rest = value[delay..].trim_ascii_start();
    let rest = rest.strip_prefix(b";").or(rest.strip_prefix(b",")).unwrap_or(rest);
    let rest = rest.trim_ascii_start();
    let named = rest.split_at_checked(3).filter(|(name, _)| name.eq_ignore_ascii_case(b"url"));
    let named = named.and_then(|(_, rest)| rest.trim_ascii_start().strip_prefix(b"="));
    let rest = named.unwrap_or(rest).trim_ascii_start();
    let start = value.len() - rest.len();
    let place = match rest {
        [quote @ (b'"' | b'\''), url @ ..] => {
            start + 1..start + 1 + memchr::memchr(*quote, url).unwrap_or(url.len())
        }
        _ => start..value.len(),
    };
    Vec::from_iter(Some(place).filter(|place| !place.is_empty()))
}

/// As in `</page/2>; rel="next", </page/9>; title="<last>"`.
fn in_link(value: &[u8]) -> Vec<Range<usize>> {
    let (mut places, mut bytes, mut is_quoted) = (Vec::new(), value.iter().enumerate(), false);
    while let Some((at, byte)) = bytes.next() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            b'\\' if is_quoted => _ = bytes.next(),
            b'<' if !is_quoted => {
                places.extend(bytes.find(|(_, it)| **it == b'>').map(|(end, _)| at + 1..end));
            }
            _ => {}
        }
    }
    places
}
