//! Credentials that expire, and that may be limited to some requests.
//!
//! ```text
//!   dwt_ BASE64URL(JSON of the Ticket) . BASE64URL(HMAC-SHA256 of that text)
//! ```
//!
//! Tickets outlive releases, so this is a stored format.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use hmac::Mac;
use serde::{Deserialize, Serialize};

use crate::control::{UrlKey, millis};
use crate::egress::RequestPattern;
use crate::naming::Tenure;

/// How every ticket begins, and no JWT.
pub const PREFIX: &str = "dwt_";
const TTL_MAX: Duration = Duration::from_hours(24 * 3_660);
/// Keeps a URL with a ticket below the 8 KiB that proxies commonly allow.
const TERMS_BYTES_MAX: usize = 4 << 10;

/// The body of a request for a ticket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TicketRequest {
    /// How long it lasts, such as `3d`.
    pub ttl: String,
    /// The only requests that it may make, as [patterns](RequestPattern).
    pub allow: Option<Vec<String>>,
    /// What the program is told of whoever shows it.
    #[serde(default)]
    pub claims: BTreeMap<String, String>,
}

/// The answer to one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedTicket {
    /// The program's.
    pub name: String,
    /// For `Authorization: Bearer`.
    pub ticket: String,
    /// Since 1970.
    pub expires_at_ms: u64,
    /// One of `urls` with `http` in place of `ws`, as a webhook's sender needs it. None if no anchor is up.
    pub url: Option<String>,
    /// By anchor, each with the ticket in its query.
    pub urls: BTreeMap<String, String>,
}

/// What a ticket grants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// Since 1970, by the clock of the anchor that checks it.
    pub expires_at_ms: u64,
    /// With none, it may make any request.
    pub allow: Vec<String>,
    /// For `Driftwood-Claims`.
    pub claims: BTreeMap<String, String>,
}

/// What is signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ticket {
    /// The program's whole name.
    pub name: String,
    /// Which program of that name.
    pub tenure: Tenure,
    /// How often its URL had been rotated.
    pub generation: u32,
    /// What it grants there.
    pub terms: Terms,
}

impl TicketRequest {
    /// What it asks for, if it is made `now`, or else what is wrong with it.
    pub fn terms(self, now: SystemTime) -> Result<Terms, String> {
        let ttl = crate::duration::parse(&self.ttl).ok();
        let ttl = ttl.filter(|ttl| !ttl.is_zero() && *ttl <= TTL_MAX);
        let ttl = ttl.ok_or("`ttl` must be a time such as `15m` or `3d`, of up to ten years")?;
        if self.allow.as_ref().is_some_and(Vec::is_empty) {
            return Err("`allow` is empty; to allow any request, leave it out".into());
        }
        let expires_at = (now + ttl).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let allow = self.allow.unwrap_or_default();
        let terms = Terms { expires_at_ms: millis(expires_at), allow, claims: self.claims };
        if to_json(&terms).len() > TERMS_BYTES_MAX {
            return Err(format!("`allow` and the claims may take {TERMS_BYTES_MAX} bytes in all"));
        }
        match terms.allow.iter().find(|it| RequestPattern::parse(it).is_none()) {
            Some(bad) => Err(format!("{bad:?} is not a method and a path, like `POST /hooks/**`")),
            None => Ok(terms),
        }
    }
}

impl Ticket {
    /// The text that users show. They can read it, and cannot change it.
    pub fn sign(&self, key: &UrlKey) -> String {
        let signed = format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(to_json(self)));
        let tag = BASE64_URL_SAFE_NO_PAD.encode(mac(key, &signed).finalize().into_bytes());
        format!("{signed}.{tag}")
    }

    /// What `text` stands for, if it is genuine. It may have expired or been revoked.
    pub fn verify(text: &str, key: &UrlKey) -> Option<Self> {
        let (signed, tag) = text.split_once('.')?;
        mac(key, signed).verify_slice(&BASE64_URL_SAFE_NO_PAD.decode(tag).ok()?).ok()?;
        let json = BASE64_URL_SAFE_NO_PAD.decode(signed.strip_prefix(PREFIX)?).ok()?;
        serde_json::from_slice(&json).ok()
    }
}

/// All else that the key signs begins with a program's id, and none has the id 0.
fn mac(key: &UrlKey, signed: &str) -> hmac::Hmac<sha2::Sha256> {
    key.0.mac(&0_u64.to_be_bytes()).chain_update(signed)
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::Secret;

    #[test]
    fn a_ticket_keeps_its_format_and_no_character_of_it_can_be_changed() {
        let json = r#"{"name":"chat/a","tenure":7,"generation":1,"terms":{"expires_at_ms":9,"allow":["GET /"],"claims":{"a":"b"}}}"#;
        let [key, other_key] = ["one", "two"].map(|it| UrlKey(Secret(it.into())));
        let ticket: Ticket = serde_json::from_str(json).unwrap();
        let text = ticket.sign(&key);
        assert!(text.ends_with(".ZMZ9bI-cd8ZVe0xCjZ1jdIptIhnXKjbrCcmBduivIw4"), "{text}");
        assert_eq!(Ticket::verify(&text, &key), Some(ticket));
        assert_eq!(Ticket::verify(&text, &other_key), None);
        for at in 0..text.len() {
            let other = if &text[at..=at] == "A" { "B" } else { "A" };
            for forged in [&text[..at], &[&text[..at], other, &text[at + 1..]].concat()] {
                assert_eq!(Ticket::verify(forged, &key), None, "{forged}");
            }
        }
    }

    #[test]
    fn a_request_that_would_grant_other_than_it_seems_to_is_refused() {
        let bulky = format!(r#""ttl": "1h", "claims": {{"a": "{}"}}"#, "b".repeat(TERMS_BYTES_MAX));
        for (fields, complaint) in [
            (r#""ttl": "3""#, "`ttl` must be"),
            (r#""ttl": "0s""#, "`ttl` must be"),
            (r#""ttl": "999999999999y""#, "`ttl` must be"),
            (r#""ttl": "1h", "allow": []"#, "is empty"),
            (r#""ttl": "1h", "allow": ["/hooks"]"#, "not a method and a path"),
            (&bulky, "bytes in all"),
        ] {
            let request: TicketRequest = serde_json::from_str(&format!("{{{fields}}}")).unwrap();
            assert!(request.terms(SystemTime::UNIX_EPOCH).unwrap_err().contains(complaint));
        }
    }
}
