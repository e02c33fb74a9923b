//! Puts the credential back into a redirect, since the program believes that it lives at `/`.

use driftwood_http::{Headers, Request};
use driftwood_protocol::control::{UrlId, UrlKey};
use url::{Position, Url};

/// The URL that the program takes `request` to be for.
pub fn requested(request: &Request) -> Url {
    let host = request.headers.values("host").next().and_then(|host| str::from_utf8(host).ok());
    let at = |host: &str| Url::parse(&format!("http://{host}{}", request.target)).ok();
    host.and_then(at).or_else(|| at("unknown.invalid")).expect("any path makes a URL")
}

pub fn rewrite(headers: &mut Headers, base: &Url, key: &UrlKey, id: UrlId) {
    for name in ["Location", "Content-Location"] {
        let written = headers.values(name).next().and_then(|value| str::from_utf8(value).ok());
        if let Some(rewritten) = written.and_then(|written| with_credential(written, base, key, id))
        {
            headers.set(name, rewritten);
        }
    }
}

/// The URL with the credential put in, or `None` if it leads elsewhere. It is resolved as a browser
/// would, so that no spelling, such as `/\host`, carries the credential to another host.
fn with_credential(written: &str, base: &Url, key: &UrlKey, id: UrlId) -> Option<String> {
    let url = base.join(written).ok()?;
    let is_here = ["http", "https"].contains(&url.scheme())
        && (url.host(), url.port()) == (base.host(), base.port());
    let is_whole = key.verify(url.path_segments()?.next()?).is_some();
    // Behind a proxy only the browser knows the scheme, so a relative reference stays one.
    let start = if Url::parse(written).is_ok() { &url[..Position::BeforePath] } else { "" };
    (is_here && !is_whole)
        .then(|| format!("{start}/{}{}", key.credential(id), &url[Position::BeforePath..]))
}
