//! Keeps programs' pages apart in their users' browsers, by editing the heads that pass.
//!
//! A browser gives all pages of one origin the same cookies, storage and service workers, and a
//! service worker sees every URL that is opened there. So a program gets one of two things:
//!
//! | Reached as | Origin | Cookies and storage |
//! |---|---|---|
//! | `ANCHOR/CREDENTIAL/` | opaque, by a `sandbox` policy | none |
//! | `LABEL.DOMAIN/CREDENTIAL/` | its own | its own |
//! | `ANCHOR/apps/APP/NAME/` | opaque | none |

mod cookies;
mod domain;
pub mod location;
mod recipient;

pub use domain::Domain;
use driftwood_http::{Headers, Notice, Request, Response, StatusCode};
use driftwood_protocol::control::{UrlId, UrlKey};
use driftwood_protocol::naming::SHARED_LABEL;
pub use recipient::Recipient;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::door::Address;

/// All that an ordinary page may do, except `allow-same-origin`. A browser enforces every policy
/// that it is sent, so one of the program's own can only take away.
const SANDBOX: &str = "sandbox allow-downloads allow-forms allow-modals allow-pointer-lock \
    allow-popups allow-popups-to-escape-sandbox allow-scripts allow-top-navigation";

/// A browser remembers or applies these for a whole host or domain, even from a sandboxed page.
/// `NEL`, for one, has it report every URL that it fetches there to a server of the sender's choice.
const HOST_WIDE: [&str; 13] = [
    "accept-ch",
    "alt-svc",
    "clear-site-data",
    "critical-ch",
    "nel",
    "report-to",
    "sec-session-registration",
    "secure-session-registration",
    "service-worker-allowed",
    "set-cookie2",
    "set-login",
    "strict-transport-security",
    "use-as-dictionary",
];

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Origin {
    Opaque {
        /// The origin of the page that the request comes from, if the anchor does the CORS for it.
        page: Option<Vec<u8>>,
    },
    Own(UrlKey, UrlId),
}

/// What comes before the program's own paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Root {
    Url(UrlKey, UrlId),
    Name(UrlKey, Address),
}

/// One program, as one request has reached it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    root: Root,
    origin: Origin,
    /// What the program takes to have been asked for.
    #[serde(rename = "requested")]
    url: Url,
    recipient: Recipient,
}

impl Site {
    /// `request` has had the credential taken out of its target.
    pub fn of(
        request: &Request,
        id: UrlId,
        key: &UrlKey,
        domain: Option<&Domain>,
    ) -> Result<Self, Notice> {
        Self::new(request, Root::Url(key.clone(), id), domain)
    }

    /// Likewise, and the program's name.
    pub fn named(
        request: &Request,
        address: Address,
        key: &UrlKey,
        domain: Option<&Domain>,
    ) -> Result<Self, Notice> {
        Self::new(request, Root::Name(key.clone(), address), domain)
    }

    fn new(request: &Request, root: Root, domain: Option<&Domain>) -> Result<Self, Notice> {
        let (headers, url) = (&request.headers, location::requested(request));
        let label = domain.zip(url.host_str()).and_then(|(it, host)| it.label_of(host));
        let origin = match (&root, label) {
            // The program's own pages have that origin.
            (Root::Url(..), None) => {
                Origin::Opaque { page: headers.lists("origin", "null").then(|| b"null".into()) }
            }
            (Root::Url(key, id), Some(label)) if label == key.label(id.program) => {
                Origin::Own(key.clone(), *id)
            }
            // No browser adds a ticket or a JWT by itself, so any page that has one may use it.
            (Root::Name(..), None | Some(SHARED_LABEL)) => {
                Origin::Opaque { page: headers.values("origin").next().map(Vec::from) }
            }
            (_, Some(_)) => {
                let message = "this host name is not the program's; see `driftwood ps`";
                return Err(Notice::new(StatusCode::MISDIRECTED_REQUEST, message));
            }
        };
        if matches!(origin, Origin::Opaque { .. }) && headers.contains("service-worker") {
            let message = "a service worker needs an origin of its own: give the anchor --domain";
            return Err(Notice::new(StatusCode::FORBIDDEN, message));
        }
        Ok(Self { root, origin, url, recipient: Recipient::of(request) })
    }

    /// The anchor's own answer, in place of the program's.
    pub fn refuse(&self, notice: &Notice) -> Vec<u8> {
        self.recipient.refuse(notice)
    }

    /// The answer to a page that asks whether it may call the program. To the browser that is
    /// another origin, but the program was not written to expect the question.
    pub fn preflight(&self, request: &Request) -> Option<Vec<u8>> {
        let method = request.headers.values("access-control-request-method").next()?;
        if request.method != "OPTIONS" || !matches!(self.origin, Origin::Opaque { page: Some(_) }) {
            return None;
        }
        let mut headers = Headers::default();
        headers.add("Access-Control-Allow-Methods", method);
        headers.add("Access-Control-Max-Age", "600");
        for names in request.headers.values("access-control-request-headers") {
            headers.add("Access-Control-Allow-Headers", names);
        }
        let reason = "No Content".into();
        let mut head = Response { minor_version: 1, status: 204, reason, headers };
        self.sanitize_answer(&mut head);
        head.headers.add("Connection", "close");
        Some(head.encode())
    }

    /// Takes out what belongs to other programs, and whatever would tell this one its URL.
    pub fn sanitize_request(&self, headers: &mut Headers) {
        // It may hold this program's URL, or that of another whose page links here.
        headers.remove("referer");
        // Proxies repeat the path, under many names.
        if let Root::Url(key, id) = &self.root {
            let credential = key.credential(*id);
            let tag = credential.rsplit('-').next().unwrap_or_default();
            // Cookies are judged one by one below, so that a script's cannot take the program's with it.
            headers.retain(|name, value| {
                name.eq_ignore_ascii_case("cookie")
                    || !String::from_utf8_lossy(value).to_lowercase().contains(tag)
            });
        }

        match &self.origin {
            Origin::Own(key, id) => cookies::sanitize_request(headers, key, *id),
            Origin::Opaque { page } => {
                headers.remove("cookie");
                // Servers refuse other origins because the browser adds its cookies to their
                // requests. Here there are none, and whoever has the URL may do anything already.
                if page.is_some() {
                    headers.remove("origin");
                    headers.remove("sec-fetch-site");
                }
            }
        }
    }

    /// For the answer that accepts a WebSocket, which no browser shows.
    pub fn sanitize_upgrade(&self, headers: &mut Headers) {
        HOST_WIDE.into_iter().for_each(|name| headers.remove(name));
        driftwood_http::Outcome::remove_denial(headers);
        match &self.origin {
            Origin::Own(key, id) => cookies::sanitize_answer(headers, &self.url, key, *id),
            Origin::Opaque { .. } => {
                headers.remove("set-cookie");
                // A browser repeats a password to whoever at that origin names the same realm.
                headers.retain(|name, value| {
                    !name.eq_ignore_ascii_case("www-authenticate") || is_bearer_only(value)
                });
            }
        }
    }

    /// For any other final answer.
    pub fn sanitize_answer(&self, Response { headers, .. }: &mut Response) {
        self.sanitize_upgrade(headers);
        location::rewrite(headers, &self.url, |url| self.root.lead_to(url));
        match &self.origin {
            Origin::Own(..) => {
                // With `no-referrer`, its forms would be posted with `Origin: null`.
                headers.set("Referrer-Policy", "same-origin");
                // Otherwise two pages could merge their origins by setting `document.domain`.
                headers.set("Origin-Agent-Cluster", "?1");
            }
            Origin::Opaque { page } => {
                headers.set("Referrer-Policy", "no-referrer");
                headers.add("Content-Security-Policy", SANDBOX);
                headers.add("Vary", "Origin");
                if let Some(page) = page {
                    headers.set("Access-Control-Allow-Origin", page.clone());
                    headers.set("Access-Control-Allow-Credentials", "true");
                    headers.set("Access-Control-Expose-Headers", "*");
                }
            }
        }
        headers.remove_hop_by_hop();
    }
}

/// Whether a `WWW-Authenticate` header has no challenge that a browser answers by itself.
fn is_bearer_only(challenges: &[u8]) -> bool {
    let challenges = String::from_utf8_lossy(challenges).to_lowercase();
    let mut schemes = challenges.split(',').filter_map(|it| it.split_whitespace().next());
    challenges.starts_with("bearer")
        && !schemes.any(|scheme| ["basic", "digest", "negotiate", "ntlm"].contains(&scheme))
}

#[cfg(test)]
mod tests;
