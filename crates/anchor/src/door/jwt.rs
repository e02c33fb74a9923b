//! Checks a product's own JWTs against its app's `auth`.

use std::sync::Arc;

use driftwood_http::Notice;
use driftwood_protocol::control::AnchorSettings;
use driftwood_protocol::naming::{JwtAuth, Proof};
use jsonwebtoken::errors::{Error, ErrorKind};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use ring::digest::{SHA256, digest};
use serde_json::Value;

use super::{Claims, Login, Purpose, forbidden, signatures, unauthorized};
use crate::hub::Hub;

/// How far the issuer's clock may be ahead. A token is used as soon as it has been made.
const CLOCK_SKEW_S: u64 = 10;

pub async fn check(
    hub: &Arc<Hub>,
    settings: &AnchorSettings,
    token: &str,
    name: &str,
    purpose: Purpose,
) -> Result<(Proof, Claims, Login), Notice> {
    let header = jsonwebtoken::decode_header(token)
        .map_err(|_| unauthorized("that is neither a ticket nor a signed JWT"))?;
    let (app, name) = name.split_once('/').unwrap_or_default();
    let auth = settings.logins.get(app).ok_or_else(|| {
        unauthorized("no JWT opens this: it is not a program of an app that has `auth`")
    })?;
    if !signatures::is_supported(header.alg) {
        return Err(unauthorized(format!("a JWT that is signed with {:?} is refused", header.alg)));
    }
    let verify = |key: &DecodingKey| verify(token, header.alg, key, auth, purpose);
    let claims = hub.key_sets.try_each(hub, app, &auth.jwks, &header, verify).await?;
    if claims.get(&auth.name_claim).and_then(Value::as_str) != Some(name) {
        return Err(forbidden(format!("the JWT's `{}` is not this name", auth.name_claim)));
    }
    if let Purpose::TakeUp(since) = purpose
        && let Ok(since) = since.duration_since(std::time::UNIX_EPOCH)
        && claims.get("exp").and_then(Value::as_f64) < Some(since.as_secs_f64())
    {
        return Err(explain(&ErrorKind::ExpiredSignature.into()));
    }
    // Each token opens one name, so a limit for each token would limit nothing.
    let subject = claims.get("sub").map(Value::to_string);
    let subject =
        digest(&SHA256, format!("{app}/{}", subject.as_deref().unwrap_or(name)).as_bytes());
    let subject = u64::from_be_bytes(*subject.as_ref().first_chunk().expect("it is longer"));
    Ok((Proof::Login(subject), claims, Login { app: app.to_owned(), auth: auth.clone() }))
}

/// Nothing, if the signature is not this key's.
fn verify(
    token: &str,
    algorithm: Algorithm,
    key: &DecodingKey,
    auth: &JwtAuth,
    purpose: Purpose,
) -> Option<Result<Claims, Notice>> {
    signatures::install();
    let mut validation = Validation::new(algorithm);
    validation.set_required_spec_claims(&["exp", "iss", "aud"]);
    validation.set_issuer(&[&auth.issuer]);
    validation.set_audience(&[&auth.audience]);
    validation.validate_exp = purpose == Purpose::Begin;
    validation.validate_nbf = true;
    // The second takes the leeway back from `exp`.
    validation.leeway = CLOCK_SKEW_S;
    validation.reject_tokens_expiring_in_less_than = CLOCK_SKEW_S;
    match jsonwebtoken::decode(token, key, &validation) {
        Ok(token) => Some(Ok(token.claims)),
        Err(error) if *error.kind() == ErrorKind::InvalidSignature => None,
        Err(error) => Some(Err(explain(&error))),
    }
}

fn explain(error: &Error) -> Notice {
    unauthorized(match error.kind() {
        ErrorKind::ExpiredSignature => "the JWT has expired".into(),
        ErrorKind::ImmatureSignature => "the JWT is not valid yet".into(),
        ErrorKind::InvalidIssuer => "the JWT is from another issuer".into(),
        ErrorKind::InvalidAudience => "the JWT is for another audience".into(),
        ErrorKind::MissingRequiredClaim(claim) => format!("the JWT has no `{claim}`"),
        _ => format!("the JWT is malformed: {error}"),
    })
}
