//! Which JWTs an anchor takes, and how it keeps their keys.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::*;
use driftwood_protocol::Term;
use driftwood_protocol::control::{AnchorOrder, AnchorReport, AnchorSettings};
use driftwood_protocol::credentials::{Credentials, CredentialsVersion, EncryptedCredentials};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::naming::{Denial, Holder, JwtAuth, LookedUp, Tenure};
use driftwood_protocol::ticket::{Terms, Ticket};
use parking_lot::Mutex;
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::effects::{expect_failure, post};
use crate::executor::{Executor, PROGRAM};
use crate::rig::{Rig, settings};
use crate::tunnels::Tunnel;

/// What the leader says of whatever the anchor has accepted.
const ACCEPTED: &str = "404 accepted";

#[derive(Default)]
struct Provider {
    /// With none, it is down.
    keys: Option<Value>,
    fetches: u64,
}

struct Product(Rig, Arc<Mutex<Provider>>);

impl Product {
    async fn with_jwks_at(origin: &str) -> Self {
        let mut rig = Rig::on_pipes().await;
        let ((mut server, rule), provider) = (rig.server(origin).await, Arc::default());
        let shared: Arc<Mutex<Provider>> = Arc::clone(&provider);
        tokio::spawn(async move {
            loop {
                let mut anchor = server.accept().await;
                shared.lock().fetches += 1;
                anchor.read_head().await;
                let keys = shared.lock().keys.clone().map(|keys| json!({ "keys": keys }));
                let answer = keys.map_or("500 \r\n\r\n".into(), |it| format!("200 \r\n\r\n{it}"));
                anchor.write(format!("HTTP/1.1 {answer}")).await;
            }
        });
        let [issuer, audience, name_claim] = ["login", "agents", "conversation"].map(String::from);
        let auth = JwtAuth { jwks: format!("{}/keys", rule.to), issuer, audience, name_claim };
        rig.change_leader(AnchorSettings { logins: [("chat".into(), auth)].into(), ..settings() })
            .await;
        sleep(Duration::from_secs(1)).await;
        let product = Self(rig, provider);
        product.publish(&[1]);
        product
    }

    fn publish(&self, keys: &[u8]) {
        let jwk = |&id: &u8| {
            let x = BASE64_URL_SAFE_NO_PAD.encode(key(id).public_key());
            json!({ "kty": "OKP", "crv": "Ed25519", "kid": id.to_string(), "x": x })
        };
        self.1.lock().keys = Some(keys.iter().map(jwk).collect());
    }

    /// The status and the reason.
    async fn show(&mut self, token: &str) -> String {
        let request =
            format!("GET /apps/chat/a/ HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        let mut user = self.0.user(&request).await;
        let answer = String::from_utf8(self.lead_until(user.read_to_end()).await.unwrap()).unwrap();
        format!("{} {}", &answer[9..12], answer.lines().last().unwrap())
    }

    async fn lead_until<T>(&mut self, done: impl Future<Output = T>) -> T {
        let leading = async {
            loop {
                if let AnchorReport::LookUp(number, lookup) = self.0.next_report().await {
                    let found = Err(Denial { status: 404, message: "accepted".into() });
                    self.0.order(AnchorOrder::LookedUp(LookedUp { number, lookup, found }));
                }
            }
        };
        tokio::select!(outcome = done => outcome, never = leading => never)
    }
}

fn key(id: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[id; 32]).unwrap()
}

/// A good token, but for `changes` to its header and claims, where `null` leaves a claim out.
fn token(signer: u8, changes: &Value) -> String {
    let mut header = json!({ "alg": "EdDSA", "kid": signer.to_string() });
    let expiry = jsonwebtoken::get_current_timestamp() + 3_600;
    let mut claims = json!({ "iss": "login", "aud": "agents", "exp": expiry, "conversation": "a" });
    for (name, value) in changes.as_object().into_iter().flatten() {
        let part = if header.get(name).is_some() { &mut header } else { &mut claims };
        part[name] = value.clone();
        part.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    }
    let signed = [header, claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.to_string())).join(".");
    format!("{signed}.{}", BASE64_URL_SAFE_NO_PAD.encode(key(signer).sign(signed.as_bytes())))
}

#[tokio::test(start_paused = true)]
async fn a_bad_expired_or_foreign_jwt_is_told_why_and_never_reaches_the_leader() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let now = jsonwebtoken::get_current_timestamp();
    for (signer, changes, answer) in [
        (1, json!({ "nbf": now + 5 }), ACCEPTED),
        (1, json!({ "exp": now - 1 }), "401 the JWT has expired"),
        (1, json!({ "exp": null }), "401 the JWT has no `exp`"),
        (1, json!({ "nbf": now + 3_000 }), "401 the JWT is not valid yet"),
        (1, json!({ "iss": "other" }), "401 the JWT is from another issuer"),
        (1, json!({ "iss": null }), "401 the JWT has no `iss`"),
        (1, json!({ "aud": "other" }), "401 the JWT is for another audience"),
        (1, json!({ "aud": null }), "401 the JWT has no `aud`"),
        (1, json!({ "conversation": "A" }), "403 the JWT's `conversation` is not"),
        (1, json!({ "conversation": ["a"] }), "403 the JWT's `conversation` is not"),
        (1, json!({ "alg": "none" }), "401 that is neither"),
        (1, json!({ "alg": "HS256" }), "401 a JWT that is signed with HS256"),
        (1, json!({ "alg": "ES256" }), "401 the JWT has no valid signature"),
        (2, json!({ "kid": "1" }), "401 the JWT has no valid signature"),
    ] {
        let got = product.show(&token(signer, &changes)).await;
        assert!(got.starts_with(answer), "{changes}: {got}");
    }
}

#[tokio::test(start_paused = true)]
async fn tokens_that_another_library_has_signed_are_taken_in_every_algorithm() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let samples: Value = serde_json::from_str(include_str!("signed-by-node.json")).unwrap();
    product.1.lock().keys = Some(samples["keys"].clone());
    for token in samples["tokens"].as_array().unwrap() {
        let mut token = token.as_str().unwrap().to_owned();
        assert_eq!(product.show(&token).await, ACCEPTED, "{token}");
        token.replace_range(token.len() - 9..token.len() - 5, "AAAA");
        assert!(product.show(&token).await.starts_with("401 the JWT has no valid signature"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_key_works_at_once_a_withdrawn_one_soon_stops_and_an_outage_is_outlasted() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let [old, new, unknown] = [1, 2, 3].map(|signer| token(signer, &Value::Null));
    assert_eq!([product.show(&old).await, product.show(&old).await], [ACCEPTED; 2]);
    assert_eq!(product.1.lock().fetches, 1);

    product.publish(&[1, 2]);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(product.show(&new).await, ACCEPTED);

    product.publish(&[2]);
    product.lead_until(sleep(Duration::from_mins(5))).await;
    assert!(product.show(&old).await.starts_with("401"));

    product.1.lock().keys = None;
    product.lead_until(sleep(Duration::from_mins(6))).await;
    assert_eq!(product.show(&new).await, ACCEPTED);

    let (began_at, fetches) = (Instant::now(), product.1.lock().fetches);
    for _ in 0..10 {
        sleep(Duration::from_millis(1)).await;
        assert!(product.show(&unknown).await.starts_with("503 the app's `jwks` cannot be"));
    }
    assert!(product.1.lock().fetches - fetches <= began_at.elapsed().as_secs() / 2);
}

#[tokio::test(start_paused = true)]
async fn a_key_works_at_once_though_it_has_an_old_name_or_none_or_is_padded() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let jwk = |id, kid: Option<&str>| {
        let x = BASE64_STANDARD.encode(key(id).public_key());
        json!({ "kty": "OKP", "crv": "Ed25519", "kid": kid, "x": x })
    };
    assert_eq!(product.show(&token(1, &Value::Null)).await, ACCEPTED);
    for (signer, kid) in [(2, Some("1")), (9, None)] {
        product.1.lock().keys = Some((2..=signer).map(|id| jwk(id, kid)).collect());
        sleep(Duration::from_millis(1)).await;
        assert_eq!(product.show(&token(signer, &json!({ "kid": kid }))).await, ACCEPTED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_published_for_another_purpose_verifies_nothing() {
    for (operation, is_accepted) in [("encrypt", false), ("verify", true), ("sign", true)] {
        let mut product = Product::with_jwks_at("http://127.0.0.1").await;
        product.1.lock().keys.as_mut().unwrap()[0]["key_ops"] = json!([operation]);
        assert_eq!(product.show(&token(1, &Value::Null)).await == ACCEPTED, is_accepted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_has_the_keys_though_their_provider_is_down() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    assert_eq!(product.show(&token(1, &Value::Null)).await, ACCEPTED);
    product.1.lock().keys = None;
    product.lead_until(sleep(Duration::from_mins(6))).await;
    product.0.replace_anchor().await;
    assert_eq!(product.show(&token(1, &Value::Null)).await, ACCEPTED);
}

/// The user has been let in, and waits for the name's program to be found, or for that to attach.
#[tokio::test(start_paused = true)]
async fn a_user_who_waits_with_a_login_that_has_been_withdrawn_never_reaches_the_program() {
    for is_found in [false, true] {
        let Product(rig, _) = Product::with_jwks_at("http://127.0.0.1").await;
        rig.controller.abort();
        let request =
            format!("GET /apps/chat/a/?ticket={} HTTP/1.1\r\n\r\n", token(1, &Value::Null));
        let mut user = rig.user(&request).await;
        sleep(Duration::from_secs(1)).await;
        let holder = Holder { url: PROGRAM.into(), tenure: Tenure(PROGRAM.0) };
        let version = CredentialsVersion { term: Term(2), changes: 0 };
        let none = EncryptedCredentials::new(&settings().url_key, version, &Credentials::default());
        let mut news = [ToAnchor::Credentials(none), ToAnchor::Named("chat/a".into(), holder)];
        news.rotate_left(is_found.into());
        let link = rig.link().await;
        for message in news {
            link.to_anchor.send(message).unwrap();
            sleep(Duration::from_millis(10)).await;
        }
        let mut executor = Executor::start(link).await;
        tokio::select! {
            _ = executor.accept() => panic!("it was let in"),
            head = user.read_head() => assert!(["401", "404", "503"].contains(&&head[9..12]), "{head}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_program_may_have_had_its_request_is_not_told_to_try_again() {
    let Product(rig, _) = Product::with_jwks_at("http://127.0.0.1").await;
    rig.controller.abort();
    let mut executor = rig.executor().await;
    let request = format!("GET /apps/chat/a/?ticket={} HTTP/1.1\r\n\r\n", token(1, &Value::Null));
    let mut user = rig.user(&request).await;
    sleep(Duration::from_secs(1)).await;
    let holder = Holder { url: PROGRAM.into(), tenure: Tenure(PROGRAM.0) };
    executor.send(ToAnchor::Named("chat/a".into(), holder));
    while !matches!(executor.next().await, driftwood_protocol::link::FromAnchor::Frame(..)) {}
    executor.crash();
    let version = CredentialsVersion { term: Term(2), changes: 0 };
    let none = EncryptedCredentials::new(&settings().url_key, version, &Credentials::default());
    let link = rig.link().await;
    link.to_anchor.send(ToAnchor::Credentials(none)).unwrap();
    assert_eq!(&user.read_head().await[9..12], "502");
}

#[tokio::test(start_paused = true)]
async fn a_private_jwks_that_the_operator_has_not_allowed_is_never_called() {
    for origin in ["http://localhost", "https://localhost"] {
        let mut product = Product::with_jwks_at(origin).await;
        assert!(product.show(&token(1, &Value::Null)).await.starts_with("503"));
        assert_eq!(product.1.lock().fetches, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_executors_word_withdraws_a_login_and_a_secret_and_nothing_older_brings_them_back() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let (mut executor, (mut server, mut rule)) =
        (product.0.executor().await, product.0.server("http://127.0.0.1").await);
    rule.headers.insert("Authorization".into(), "${secret.KEY}".into());
    let login = token(1, &json!({}));
    assert_eq!(product.show(&login).await, ACCEPTED);

    let version = |term, changes| CredentialsVersion { term: Term(term), changes };
    let encrypt = |version, secrets| {
        EncryptedCredentials::new(
            &settings().url_key,
            version,
            &Credentials { secrets, logins: [].into() },
        )
    };
    let old = encrypt(version(1, 9), settings().secrets);
    let mut forged = old.clone();
    forged.version = version(3, 0);
    for credentials in [encrypt(version(2, 0), [].into()), old, forged] {
        executor.send(ToAnchor::Credentials(credentials));
        let serial = post(&mut executor, &rule);
        assert!(server.gets_no_connection().await);
        expect_failure(&mut executor, serial, "driftwood secret set KEY").await;
        assert!(product.show(&login).await.starts_with("401 no JWT opens this"));
        // From a leader that has been deposed.
        product.0.order(AnchorOrder::Settings(AnchorSettings {
            credentials_version: version(1, 9),
            ..settings()
        }));
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_credential_takes_a_connection_up_and_begins_none() {
    let mut product = Product::with_jwks_at("http://127.0.0.1").await;
    let terms = Terms { expires_at_ms: 1, ..Terms::default() };
    let ticket = Ticket { name: "chat/a".into(), tenure: Tenure(1), generation: 0, terms };
    let ticket = ticket.sign(&settings().url_key);
    for credential in [token(1, &json!({ "exp": 1_000 })), ticket] {
        for (is_new, field, status) in [(true, "status", 401), (false, "cause", 404)] {
            let path = format!("/apps/chat/a/?ticket={credential}");
            let mut user = Tunnel::open(&product.0, &path, json!({ "is_new": is_new })).await;
            assert_eq!(product.lead_until(user.next()).await[field], status, "{credential}");
        }
    }
}
