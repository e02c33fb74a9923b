//! Lets users in by a program's name, with a ticket or one of their product's JWTs.
//!
//! ```text
//!   request ─▶ Address ─▶ authenticate ─▶ Lookup ─▶ Directory ─▶ a stream, as for the program's URL
//! ```
//!
//! A credential is checked here alone, so a stranger causes no message to any other node.

mod address;
mod directory;
mod jwks;
mod jwt;
mod signatures;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::SystemTime;

pub use address::{Address, take_ticket};
pub use directory::{Directory, LOOKUP_TIMEOUT};
use driftwood_http::{Notice, Request, StatusCode};
use driftwood_protocol::control::{AnchorSettings, UrlKey, millis};
use driftwood_protocol::egress::allows;
use driftwood_protocol::naming::{Denial, JwtAuth, Proof};
use driftwood_protocol::ticket::{self, Ticket};
pub use jwks::{KeySets, SavedKeySet};
use serde_json::{Map, Value};

use crate::egress::has_override;
use crate::hub::Hub;

const CLAIMS_HEADER: &str = "Driftwood-Claims";
/// Some frameworks believe these over the request line, which is all that `allow` sees.
const OVERRIDES: [&str; 5] = [
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
    "x-original-url",
    "x-rewrite-url",
];

type Claims = Map<String, Value>;

/// What a credential is shown for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A new connection.
    Begin,
    /// A new socket for a connection that is open. Expiry closes none of those, so the credential need only
    /// have been valid at this time, before which none of them can have been asked for.
    TakeUp(SystemTime),
}

/// The `auth` that a JWT was checked against. Its user gets no further once that is known to be withdrawn.
#[derive(Clone, Debug)]
pub struct Login {
    app: String,
    auth: JwtAuth,
}

impl Login {
    /// It goes with a 503, since the JWT may be good under the new `auth` too.
    pub const WITHDRAWN: &str = "the app's `auth` has changed meanwhile; try again";

    pub fn is_among(&self, logins: &BTreeMap<String, JwtAuth>) -> bool {
        logins.get(&self.app) == Some(&self.auth)
    }
}

/// Checks the credential that came with `request`, and puts its claims in its place.
///
/// A `?ticket=` goes before a bearer, which is then the program's business: a webhook's sender may have its own.
pub async fn authenticate(
    hub: &Arc<Hub>,
    settings: &AnchorSettings,
    Address { name, ticket }: &Address,
    request: &mut Request,
    purpose: Purpose,
) -> Result<(Proof, Option<Box<Login>>), Notice> {
    let credential = ticket.clone().or_else(|| take_bearer(request)).ok_or_else(|| {
        unauthorized("this needs a ticket or a JWT, as `?ticket=` or as `Authorization: Bearer`")
    })?;
    let ((proof, claims), login) = match credential.starts_with(ticket::PREFIX) {
        true => {
            let valid_at = match purpose {
                Purpose::Begin => SystemTime::now(),
                Purpose::TakeUp(since) => since,
            };
            (check_ticket(&credential, &settings.url_key, name, request, valid_at)?, None)
        }
        false => {
            let (proof, claims, login) =
                jwt::check(hub, settings, &credential, name, purpose).await?;
            ((proof, claims), Some(Box::new(login)))
        }
    };
    // Proxies repeat the query and the bearer, under many names.
    let signature = credential.rsplit('.').next().unwrap_or_default().as_bytes();
    request.headers.retain(|_, value| memchr::memmem::find(value, signature).is_none());
    request.headers.add(CLAIMS_HEADER, to_ascii_json(claims));
    Ok((proof, login))
}

fn take_bearer(request: &mut Request) -> Option<String> {
    let value = String::from_utf8_lossy(request.headers.values("authorization").next()?);
    let (scheme, token) = value.split_once(' ')?;
    let token = scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().to_owned())?;
    request.headers.remove("authorization");
    Some(token)
}

fn check_ticket(
    text: &str,
    key: &UrlKey,
    name: &str,
    request: &mut Request,
    now: SystemTime,
) -> Result<(Proof, Claims), Notice> {
    let Ticket { name: opens, tenure, generation, terms } = Ticket::verify(text, key)
        .ok_or_else(|| unauthorized("the ticket is incomplete, or is not this cluster's"))?;
    if millis(now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()) >= terms.expires_at_ms
    {
        return Err(unauthorized("the ticket has expired"));
    }
    if opens != name {
        return Err(forbidden("the ticket is for another program"));
    }
    if !allows(&terms.allow, &request.method, &request.target) {
        return Err(forbidden(format!("the ticket allows only {}", terms.allow.join(", "))));
    }
    if !terms.allow.is_empty() {
        let plain = |name: &str| name.to_ascii_lowercase().replace('_', "-");
        request.headers.retain(|name, _| !OVERRIDES.contains(&&*plain(name)));
        if has_override(request) {
            return Err(forbidden("the ticket allows no `_method` in the query"));
        }
    }
    let claims = terms.claims.into_iter().map(|(name, value)| (name, value.into()));
    Ok((Proof::Ticket(tenure, generation), claims.collect()))
}

/// Servers decode a header's other bytes in different ways.
fn to_ascii_json(claims: Claims) -> String {
    let mut ascii = String::new();
    for unit in Value::Object(claims).to_string().encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => ascii.push(byte.into()),
            _ => _ = write!(ascii, "\\u{unit:04x}"),
        }
    }
    ascii
}

pub fn explain(Denial { status, message }: Denial) -> Notice {
    Notice::new(status.try_into().unwrap_or(StatusCode::BAD_GATEWAY), message)
}

fn unauthorized(why: impl Into<String>) -> Notice {
    Notice::new(StatusCode::UNAUTHORIZED, why)
}

fn forbidden(why: impl Into<String>) -> Notice {
    Notice::new(StatusCode::FORBIDDEN, why)
}
