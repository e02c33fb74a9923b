//! Fetches and keeps the public keys that sign apps' JWTs.
//!
//! An app's author chooses the URL, so it is fetched as under a wildcard rule: from public addresses only.
//! Strangers choose when, by showing a token that no known key has signed, so fetches keep a distance.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use driftwood_http::{Notice, ResponseReader, StatusCode};
use driftwood_protocol::control::{HostPattern, millis};
use driftwood_protocol::naming::JwtAuth;
use driftwood_protocol::{EgressRule, ProgramId, Target};
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{DecodingKey, Header};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use url::{Position, Url};

use super::unauthorized;
use crate::hub::Hub;
use crate::resolver::Asker;
use crate::wire::Wire;

const FETCH_GAP: Duration = Duration::from_secs(2);
/// Two fetches fit in the time that a connection has to authenticate.
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);
/// A request this long after the last fetch begins another, and one that long after waits for it.
const REFRESH_AFTER: Duration = Duration::from_mins(1);
const WAIT_AFTER: Duration = Duration::from_mins(5);
/// How long keys stay in use while every fetch fails.
const KEPT_FOR: Duration = Duration::from_hours(24);
const ANSWER_BYTES_MAX: u64 = 256 << 10;
/// A token that names no key is tried with so many.
const CANDIDATES_MAX: usize = 16;

type Failure = Box<dyn Error + Send + Sync>;

pub struct KeySets {
    /// Those that the operator has exempted from the rules for a wildcard.
    trusted_hosts: Vec<HostPattern>,
    by_url: Mutex<BTreeMap<String, watch::Sender<KeySet>>>,
}

#[derive(Default)]
struct KeySet {
    keys: Vec<Jwk>,
    /// When the last fetch began that has succeeded, and the last that has ended at all.
    fetched_at: Option<Instant>,
    tried_at: Option<Instant>,
    is_fetching: bool,
}

/// What an anchor's successor is told of one `jwks`.
#[derive(Serialize, Deserialize)]
pub struct SavedKeySet {
    url: String,
    /// A JSON array.
    keys: String,
    age_ms: u64,
}

impl KeySets {
    pub fn new(trusted_hosts: Vec<HostPattern>) -> Self {
        Self { trusted_hosts, by_url: Mutex::default() }
    }

    pub fn retain(&self, logins: &BTreeMap<String, JwtAuth>) {
        self.by_url.lock().retain(|url, _| logins.values().any(|it| it.jwks == *url));
    }

    pub fn save(&self) -> Vec<SavedKeySet> {
        let save = |(url, set): (&String, &watch::Sender<KeySet>)| {
            let KeySet { keys, fetched_at, .. } = &*set.borrow();
            let (keys, age) = (serde_json::to_string(keys).ok()?, (*fetched_at)?.elapsed());
            Some(SavedKeySet { url: url.clone(), keys, age_ms: millis(age) })
        };
        self.by_url.lock().iter().filter_map(save).collect()
    }

    pub fn load(&self, saved: Vec<SavedKeySet>) {
        for SavedKeySet { url, keys, age_ms } in saved {
            let keys = read_keys(serde_json::from_str(&keys).unwrap_or_default());
            let fetched_at = Instant::now().checked_sub(Duration::from_millis(age_ms));
            let set = KeySet { keys, fetched_at, tried_at: fetched_at, is_fetching: false };
            self.by_url.lock().insert(url, watch::Sender::new(set));
        }
    }

    /// The first verdict of `verify` on a key that may have signed the token. The token is refused for want of
    /// one only after a fetch, since a provider need not give a new key a new name.
    pub async fn try_each<T>(
        &self,
        hub: &Arc<Hub>,
        app: &str,
        url: &str,
        token: &Header,
        verify: impl Fn(&DecodingKey) -> Option<Result<T, Notice>>,
    ) -> Result<T, Notice> {
        let asked_at = Instant::now();
        let shared = self.by_url.lock().entry(url.to_owned()).or_default().clone();
        let mut changes = shared.subscribe();
        loop {
            let (keys, tried_at, fetched_at) = {
                let set = changes.borrow();
                (set.candidates(token), set.tried_at, set.fetched_at)
            };
            let age = tried_at.map_or(Duration::MAX, |at| asked_at.saturating_duration_since(at));
            if age.is_zero() && keys.is_empty() && fetched_at != tried_at {
                let message = "the app's `jwks` cannot be fetched; the anchor's log says why";
                return Err(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message));
            }
            let verdict = keys.iter().find_map(&verify);
            let is_settled = age.is_zero() || verdict.is_some() && age < WAIT_AFTER;
            if !is_settled || age >= REFRESH_AFTER {
                refresh(hub, app, url, &shared);
            }
            if is_settled {
                let why = "the JWT has no valid signature by any key in the app's `jwks`";
                return verdict.unwrap_or_else(|| Err(unauthorized(why)));
            }
            _ = changes.wait_for(|set| set.tried_at != tried_at).await;
        }
    }

    fn rule(&self, url: &Url) -> Result<EgressRule, Failure> {
        let to: Target = url[..Position::BeforePath].parse()?;
        let is_trusted = self.trusted_hosts.iter().any(|it| it.matches(&to));
        if !is_trusted && !to.scheme.is_encrypted() {
            return Err("it has no TLS".into());
        }
        Ok(EgressRule { public_only: !is_trusted, ..EgressRule::new(to) })
    }
}

impl KeySet {
    fn candidates(&self, token: &Header) -> Vec<DecodingKey> {
        let is_usable = self.fetched_at.is_some_and(|at| at.elapsed() < KEPT_FOR);
        let fits = |Jwk { common, .. }: &&Jwk| {
            is_usable
                && (token.kid.is_none() || common.key_id.is_none() || common.key_id == token.kid)
                && common.key_algorithm.is_none_or(|it| it == token.alg.into())
                && common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature)
                && common.key_operations.as_ref().is_none_or(|all| {
                    // Some providers publish an empty list, or that of the private key.
                    let is_signing =
                        |it| matches!(it, &KeyOperations::Verify | &KeyOperations::Sign);
                    all.is_empty() || all.iter().any(is_signing)
                })
        };
        let keys = self.keys.iter().filter(fits).filter_map(|it| DecodingKey::from_jwk(it).ok());
        keys.filter(|it| it.family() == token.alg.family()).take(CANDIDATES_MAX).collect()
    }
}

/// Begins a fetch, unless one is under way. It is a task of its own, since the user may leave.
fn refresh(hub: &Arc<Hub>, app: &str, url: &str, set: &watch::Sender<KeySet>) {
    if !set.send_if_modified(|it| !std::mem::replace(&mut it.is_fetching, true)) {
        return;
    }
    let (hub, app, url, set) = (hub.clone(), app.to_owned(), url.to_owned(), set.clone());
    let due_at = set.borrow().tried_at.map(|at| at + FETCH_GAP);
    hub.clone().scheduler.spawn(async move {
        if let Some(due_at) = due_at {
            sleep_until(due_at).await;
        }
        let began_at = Some(Instant::now());
        let fetched = timeout(FETCH_TIMEOUT, Box::pin(fetch(&hub, &app, &url))).await;
        let fetched = fetched.unwrap_or_else(|_| Err("it does not answer".into()));
        if let Err(error) = &fetched {
            let advice = "a host that is private or has no TLS must be in --jwks-hosts";
            tracing::warn!(app, url, %error, "cannot fetch a `jwks`; {advice}");
        }
        set.send_modify(|set| {
            (set.tried_at, set.is_fetching) = (began_at, false);
            if let Ok(keys) = fetched {
                (set.keys, set.fetched_at) = (keys, began_at);
            }
        });
    });
}

async fn fetch(hub: &Hub, app: &str, url: &str) -> Result<Vec<Jwk>, Failure> {
    #[derive(Deserialize)]
    struct Document {
        keys: Vec<Value>,
    }
    let url = Url::parse(url)?;
    let rule = hub.key_sets.rule(&url)?;
    let mut wire = hub.upstreams.dial(&rule, Asker { program: ProgramId::default(), app }).await?;
    let request = format!(
        "GET {} HTTP/1.1\r\nHost: {}\r\nAccept: application/json, */*\r\nUser-Agent: driftwood\r\n\
         Connection: close\r\n\r\n",
        &url[Position::BeforePath..Position::AfterQuery],
        &url[Position::BeforeHost..Position::AfterPort],
    );
    wire.write_all(request.as_bytes()).await?;
    wire.flush().await?;
    let Document { keys } = serde_json::from_slice(&read_answer(wire).await?)?;
    Ok(read_keys(keys))
}

/// A key of a kind that is not known here spoils no other.
fn read_keys(keys: Vec<Value>) -> Vec<Jwk> {
    keys.into_iter().filter_map(read_key).collect()
}

/// Some providers write a key's numbers in ordinary base64, or pad them. An encoder of integers drops their
/// leading zeros, or adds one for the sign. Each is put in the one form that the verifier takes.
fn read_key(mut key: Value) -> Option<Jwk> {
    let width = match key["crv"].as_str() {
        Some("P-256" | "Ed25519") => 32,
        Some("P-384") => 48,
        _ => 0,
    };
    for (name, value) in key.as_object_mut()? {
        if let ("n" | "e" | "x" | "y", Value::String(number)) = (name.as_str(), value) {
            let text = number.trim_end_matches('=').replace('+', "-").replace('/', "_");
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
            let digits = &bytes[bytes.iter().take_while(|it| **it == 0).count()..];
            let zeros = vec![0; usize::saturating_sub(width, digits.len())];
            *number = BASE64_URL_SAFE_NO_PAD.encode([&zeros, digits].concat());
        }
    }
    serde_json::from_value(key).ok()
}

async fn read_answer(wire: Wire) -> Result<Vec<u8>, Failure> {
    let (mut wire, mut reader) = (wire.take(ANSWER_BYTES_MAX), ResponseReader::default());
    let (mut buffer, mut content) = (vec![0; 8 << 10], Vec::new());
    let head = loop {
        match reader.poll_head()? {
            Some(head) if head.is_interim() => {}
            Some(head) if head.status == 200 => break head,
            Some(head) => return Err(format!("it answered {}", head.status).into()),
            None => match wire.read(&mut buffer).await? {
                0 => return Err("it closed the connection".into()),
                count => reader.push(&buffer[..count]),
            },
        }
    };
    let (mut body, mut piece) = (head.body(false)?, reader.rest());
    loop {
        body.decode(piece, usize::MAX, |bytes| content.extend_from_slice(bytes))?;
        // What has been cut short is no JSON.
        match if body.is_complete() { 0 } else { wire.read(&mut buffer).await? } {
            0 => return Ok(content),
            count => piece = &buffer[..count],
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_keys_numbers_may_have_any_count_of_leading_zeros() {
        let number = |zeros, digits| {
            BASE64_URL_SAFE_NO_PAD.encode([vec![0; zeros], vec![0xfb; digits]].concat())
        };
        let point = |crv, x, y| json!({ "kty": "EC", "crv": crv, "x": x, "y": y });
        let rsa = |zeros| json!({ "kty": "RSA", "n": number(zeros, 256), "e": number(zeros, 3) });
        for (published, exact) in [
            (
                point("P-256", number(0, 31), number(1, 32)),
                point("P-256", number(1, 31), number(0, 32)),
            ),
            (
                point("P-384", number(1, 48), number(0, 46)),
                point("P-384", number(0, 48), number(2, 46)),
            ),
            (rsa(1), rsa(0)),
        ] {
            let keys =
                read_keys(vec![json!({ "kty": "RSA", "n": "?", "e": "?" }), json!(7), published]);
            assert_eq!(keys, [serde_json::from_value::<Jwk>(exact).unwrap()]);
        }
    }
}
