//! Keeps programs' pages apart in their users' browsers, by editing the heads that pass.
//!
//! A browser gives all pages of one origin the same cookies, storage and service workers, and a
//! service worker sees every URL that is opened there. So a program gets one of two things:
//!
//! | Reached as | Origin | Cookies and storage |
//! |---|---|---|
//! | `ANCHOR/CREDENTIAL/` | opaque, by a `sandbox` policy | none |
//! | `LABEL.DOMAIN/CREDENTIAL/` | its own | its own |

mod cookies;
mod domain;
mod location;
mod recipient;

pub use domain::Domain;
use driftwood_http::{Headers, Notice, Request, Response, StatusCode};
use driftwood_protocol::control::{UrlId, UrlKey};
pub use recipient::Recipient;
use serde::{Deserialize, Serialize};
use url::Url;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Origin {
    Opaque {
        /// Whether the request comes from a page with an opaque origin, as the program's own have.
        is_from_page: bool,
    },
    Own,
}

/// One program, as one request has reached it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    key: UrlKey,
    id: UrlId,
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
        let (headers, url) = (&request.headers, location::requested(request));
        let origin = match domain.zip(url.host_str()).and_then(|(it, host)| it.label_of(host)) {
            None => Origin::Opaque { is_from_page: headers.lists("origin", "null") },
            Some(label) if label == key.label(id.program) => Origin::Own,
            Some(_) => {
                let message = "this host name is not the program's; see `driftwood ps`";
                return Err(Notice::new(StatusCode::MISDIRECTED_REQUEST, message));
            }
        };
        if origin != Origin::Own && headers.contains("service-worker") {
            let message = "a service worker needs an origin of its own: give the anchor --domain";
            return Err(Notice::new(StatusCode::FORBIDDEN, message));
        }
        Ok(Self { key: key.clone(), id, origin, url, recipient: Recipient::of(request) })
    }

    /// The anchor's own answer, in place of the program's.
    pub fn refuse(&self, notice: &Notice) -> Vec<u8> {
        self.recipient.refuse(notice)
    }

    /// The answer to a page that asks whether it may call its own program. To the browser that is
    /// another origin now, but the program was not written to expect the question.
    pub fn preflight(&self, request: &Request) -> Option<Vec<u8>> {
        let method = request.headers.values("access-control-request-method").next()?;
        if request.method != "OPTIONS" || self.origin != (Origin::Opaque { is_from_page: true }) {
            return None;
        }
        let mut headers = Headers::default();
        headers.add("Access-Control-Allow-Methods", method);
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
        let credential = self.key.credential(self.id);
        let tag = credential.rsplit('-').next().unwrap_or_default();
        // Cookies are judged one by one below, so that a script's cannot take the program's with it.
        headers.retain(|name, value| {
            name.eq_ignore_ascii_case("cookie")
                || !String::from_utf8_lossy(value).to_lowercase().contains(tag)
        });

        match self.origin {
            Origin::Own => cookies::sanitize_request(headers, &self.key, self.id),
            Origin::Opaque { is_from_page } => {
                headers.remove("cookie");
                // Servers refuse other origins because the browser adds its cookies to their
                // requests. Here there are none, and whoever has the URL may do anything already.
                if is_from_page {
                    headers.remove("origin");
                    headers.remove("sec-fetch-site");
                }
            }
        }
    }

    /// For the answer that accepts a WebSocket, which no browser shows.
    pub fn sanitize_upgrade(&self, headers: &mut Headers) {
        HOST_WIDE.into_iter().for_each(|name| headers.remove(name));
        match self.origin {
            Origin::Own => cookies::sanitize_answer(headers, &self.url, &self.key, self.id),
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
        location::rewrite(headers, &self.url, &self.key, self.id);
        match self.origin {
            Origin::Own => {
                // With `no-referrer`, its forms would be posted with `Origin: null`.
                headers.set("Referrer-Policy", "same-origin");
                // Otherwise two pages could merge their origins by setting `document.domain`.
                headers.set("Origin-Agent-Cluster", "?1");
            }
            Origin::Opaque { is_from_page } => {
                headers.set("Referrer-Policy", "no-referrer");
                headers.add("Content-Security-Policy", SANDBOX);
                headers.add("Vary", "Origin");
                if is_from_page {
                    headers.set("Access-Control-Allow-Origin", "null");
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
