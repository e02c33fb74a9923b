//! A server that answers as S3 does when it says no.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;

use driftwood_checkpoint::object_store::RetryConfig;
use driftwood_checkpoint::object_store::aws::AmazonS3Builder;
use driftwood_checkpoint::{Error, Store};
use driftwood_encryption::Keys;

/// A store whose server gives every request this answer.
fn answering(status: &'static str, body: String) -> Store {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let mut socket = BufReader::new(socket.unwrap());
            let head = socket.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty());
            let length =
                head.filter_map(|it| it.strip_prefix("content-length: ")?.parse::<usize>().ok());
            let mut request = vec![0; length.sum()];
            socket.read_exact(&mut request).unwrap();
            let head = format!("content-length: {}\r\nconnection: close", body.len());
            write!(socket.get_mut(), "HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").unwrap();
        }
    });
    #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let s3 = AmazonS3Builder::new()
        .with_bucket_name("bucket")
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_access_key_id("test")
        .with_secret_access_key("test")
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() });
    Store::new(Arc::new(s3.build().unwrap()), Keys::for_tests())
}

fn error(code: &str) -> String {
    format!("<Error><Key>key</Key><Code>{code}</Code><Message>No.</Message></Error>")
}

#[tokio::test]
async fn each_refusal_is_named_and_none_passes_for_a_missing_object() {
    for (status, code, words) in [
        ("403 Forbidden", "AccessDenied", "is denied: allow s3:"),
        ("400 Bad Request", "ExpiredToken", "the credentials have expired"),
        ("403 Forbidden", "InvalidAccessKeyId", "the credentials are not accepted"),
        ("503 Service Unavailable", "SlowDown", "throttled"),
        ("404 Not Found", "NoSuchBucket", "the bucket does not exist"),
    ] {
        let store = answering(status, error(code));
        for outcome in [
            store.put("key", "x".into()).await,
            store.get("key").await.map(drop),
            store.list("key").await.map(drop),
            store.delete("key").await,
        ] {
            assert!(
                matches!(&outcome, Err(Error::Unavailable(it)) if it.contains(words)),
                "{outcome:?}"
            );
        }
        assert!(store.refusal().unwrap().contains(words));
    }
    let store = answering("404 Not Found", error("NoSuchKey"));
    assert_eq!(
        (store.get("key").await, store.refusal()),
        (Err(Error::NotFound("key".into())), None)
    );
}

#[tokio::test]
async fn a_deletion_that_is_denied_inside_a_200_fails_and_names_the_permission() {
    let store =
        answering("200 OK", format!("<DeleteResult>{}</DeleteResult>", error("AccessDenied")));
    assert!(store.delete_all(&["key".into()]).await.is_err());
    assert_eq!(store.refusal().unwrap(), "permission to delete is denied: allow s3:DeleteObject");
}
