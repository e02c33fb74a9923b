//! Who may call the API.

use std::net::SocketAddr;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use driftwood_net::socket_owner;
use driftwood_protocol::control::Secret;
use http::header::AUTHORIZATION;
use percent_encoding::percent_decode_str;
use ring::hmac;
use sha2::{Digest, Sha256};

use crate::view::{Refusal, RefusalKind};

/// How each token from `token create` begins.
pub const ISSUED_PREFIX: &str = "dw_";
/// The hexadecimal digits of a token's id, which an underscore and its secret follow.
const ID_DIGITS: usize = 16;
/// A shorter token may be part of any word, and the gap where that was hidden would give it away.
const HIDDEN_BYTES_MIN: usize = 12;

/// Hides the cluster's token in `text`, and all but the id of each issued one, however a URL encodes them.
pub fn without_tokens(text: &str, Secret(cluster_token): &Secret) -> String {
    let decoded = percent_decode_str(text).decode_utf8_lossy();
    let mut hidden = without_issued_tokens(&decoded);
    for token in [&*percent_decode_str(cluster_token).decode_utf8_lossy(), cluster_token] {
        hidden = match token.len() {
            0 => hidden,
            HIDDEN_BYTES_MIN.. => hidden.replace(token, "*"),
            _ => without_value(&hidden, token),
        };
    }
    if hidden == decoded { text.to_owned() } else { hidden }
}

/// Hides `token` where it is all that a caller has put in some place of a URL, or that a refusal quotes.
fn without_value(text: &str, token: &str) -> String {
    let (mut hidden, mut copied) = (String::new(), 0);
    for (at, _) in text.match_indices(token) {
        let (before, after) = (&text[..at], &text[at + token.len()..]);
        let is_ours = before.ends_with("/v1/") || text[..at + token.len()].ends_with(" /v1");
        let begins = before.is_empty() || before.ends_with(['/', '?', '&', '=', '`', '"']);
        if begins
            && !is_ours
            && (after.is_empty() || after.starts_with(['/', '?', '&', '=', '`', '"']))
        {
            hidden.extend([&text[copied..at], "*"]);
            copied = at + token.len();
        }
    }
    hidden + &text[copied..]
}

fn without_issued_tokens(text: &str) -> String {
    let is_digit = |it: char| it.is_ascii_hexdigit();
    let mut parts = Vec::from_iter(text.split(ISSUED_PREFIX).map(str::to_owned));
    for part in &mut parts[1..] {
        if let Some((id, rest)) = part.split_once('_')
            && id.len() == ID_DIGITS
            && id.chars().all(is_digit)
        {
            *part = format!("{id}_*{}", rest.trim_start_matches(is_digit));
        }
    }
    parts.join(ISSUED_PREFIX)
}

/// What a caller must present. Being on the same machine is not enough, because that also holds for
/// its other users, the pages in their browsers, and whoever comes through a reverse proxy.
#[derive(Clone, Debug)]
pub enum Access {
    /// Either of two bearer tokens.
    Token {
        /// The cluster's.
        lasting: Secret,
        /// Known to this process alone. Whoever has its port next, and is sent this by a browser
        /// that cannot tell the difference, can do nothing with it.
        temporary: Secret,
        /// Who alone may show the cluster's.
        owner: Option<Owner>,
    },
    /// No token is accepted, so only the routes that need none can be used.
    Nobody,
}

/// The user whose cluster this is, on a loopback port without TLS.
///
/// Any user can listen on that port while the controllers are down, and a client such as curl then sends
/// them the token. So it counts only on a connection that the kernel says is this user's, or root's.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    /// The user's id.
    pub user: u32,
    /// Where the API listens.
    pub address: SocketAddr,
}

pub(super) async fn check(
    State(access): State<Access>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    // The call may be forwarded to the leader, which does not know our temporary token.
    if let (None, Access::Token { lasting, .. }) = (access.admit(&request)?, &access)
        && let Ok(value) = format!("Bearer {}", lasting.0).parse()
    {
        request.headers_mut().insert(AUTHORIZATION, value);
    }
    Ok(next.run(request).await)
}

impl Access {
    /// With the cluster's token, and a new temporary one.
    pub fn token(lasting: Secret) -> Self {
        let temporary = Secret(format!("{:032x}", rand::random::<u128>()));
        Self::Token { lasting, temporary, owner: None }
    }

    /// Has [`serve`](super::serve) take the cluster's token from `owner` alone, if there is one.
    #[must_use]
    pub fn only_for(self, owner: Option<Owner>) -> Self {
        match self {
            Self::Token { lasting, temporary, .. } => Self::Token { lasting, temporary, owner },
            Self::Nobody => self,
        }
    }

    pub(super) fn lasting_token(&self) -> Secret {
        match self {
            Self::Token { lasting, .. } => lasting.clone(),
            Self::Nobody => Secret::default(),
        }
    }

    pub(super) fn temporary_token<B>(&self, request: &Request<B>) -> Result<Secret, Refusal> {
        match (self, self.admit(request)?) {
            (Self::Token { temporary, .. }, None) => Ok(temporary.clone()),
            _ => Err(RefusalKind::Forbidden.because("that takes the cluster's own token")),
        }
    }

    /// The token with this id. Any controller can tell that it is genuine, and so turn strangers away before
    /// it reads their uploads. Only the leader can tell what it is good for.
    pub(super) fn issue(&self, id: &str) -> Option<String> {
        let Self::Token { lasting, .. } = self else { return None };
        let (key, start) = (
            hmac::Key::new(hmac::HMAC_SHA256, lasting.0.as_bytes()),
            format!("{ISSUED_PREFIX}{id}_"),
        );
        Some(format!("{start}{}", hex::encode(hmac::sign(&key, start.as_bytes()))))
    }

    /// Returns the id of the request's token, unless that is the cluster's own.
    pub(super) fn admit<B>(&self, request: &Request<B>) -> Result<Option<String>, Refusal> {
        if let Self::Token { lasting, temporary, .. } = self
            && (shows(request, lasting) || shows(request, temporary))
        {
            return Ok(None);
        }
        if let Some(id) = bearer(request)
            .and_then(|it| str::from_utf8(it).ok()?.strip_prefix(ISSUED_PREFIX)?.split('_').next())
            && self.issue(id).is_some_and(|token| shows(request, &Secret(token)))
        {
            return Ok(Some(id.to_owned()));
        }
        let has_one = bearer(request).is_some();
        Err(RefusalKind::Unauthorized
            .because(if has_one { "the token is wrong" } else { "the API needs a token" })
            .help("set DRIFTWOOD_TOKEN to the controllers' token; a local cluster's is in cluster.json"))
    }

    /// Fails if the request, which came from `peer`, has a lasting token in the wrong hands.
    pub(super) fn check_user<B>(
        &self,
        request: &Request<B>,
        peer: Option<SocketAddr>,
    ) -> Result<(), Refusal> {
        let Self::Token { lasting, owner: Some(owner), .. } = self else { return Ok(()) };
        if !shows(request, lasting) && !matches!(self.admit(request), Ok(Some(_))) {
            return Ok(());
        }
        match peer.map_or(Ok(None), |peer| socket_owner::user_of(peer, owner.address)) {
            Ok(Some(user)) if user == owner.user || user == 0 => Ok(()),
            Ok(_) => Err(RefusalKind::Unauthorized
                .because(format!(
                    "without TLS, only user {} and root may use the token",
                    owner.user
                ))
                .help(
                    "call as that user, or share a cluster that was made with `driftwood up --tls`",
                )),
            Err(error) => {
                Err(RefusalKind::Unavailable.because(format!("cannot tell who calls: {error}")))
            }
        }
    }
}

fn bearer<B>(request: &Request<B>) -> Option<&[u8]> {
    request.headers().get(AUTHORIZATION)?.as_bytes().strip_prefix(b"Bearer ")
}

/// Digests are compared, so that the time taken says nothing about the token.
fn shows<B>(request: &Request<B>, token: &Secret) -> bool {
    bearer(request).is_some_and(|shown| Sha256::digest(shown) == Sha256::digest(&token.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_token_is_hidden_where_a_caller_has_put_it_and_not_in_our_own_words() {
        let hidden = |text, token: &str| without_tokens(text, &Secret(token.into()));
        assert_eq!(
            hidden("DELETE /v1/tokens/tokens?t=tok%65ns", "tokens"),
            "DELETE /v1/tokens/*?t=*"
        );
        assert_eq!(hidden("there is no token `token`", "token"), "there is no token `*`");
        assert_eq!(hidden("hunter2", "hunter2"), "*");
    }
}
