//! What the anchor names in the handshake of a `tls://` rule, whoever speaks first.

use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Socket;
use driftwood_protocol::link::FromAnchor;
use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Frame, Offset};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::raw::with_certificate;
use crate::rig::{Peer, Server};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
const GET: &[u8] = b"GET / HTTP/1.1\r\n\r\n";
const STARTUP: &[u8] = b"\0\0\0\x09\0\x03\0\0\0";
const ASK_FOR_TLS: &[u8] = b"\0\0\0\x08\x04\xd2\x16\x2f";

async fn soon<T>(event: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), event).await.expect("it never came")
}

/// The next connection whose handshake agrees on `agreed`, at a server that knows these protocols.
async fn accept(server: &mut Server, tls: &TlsAcceptor, known: &[&str], agreed: &str) -> Peer {
    let mut config = (**tls.config()).clone();
    config.alpn_protocols = known.iter().map(|it| Vec::from(*it)).collect();
    let tls = TlsAcceptor::from(Arc::new(config));
    loop {
        let Socket { reader, writer, .. } = soon(server.accept()).await.0;
        if let Ok(secured) = tls.accept(tokio::io::join(reader, writer)).await
            && secured.get_ref().1.alpn_protocol().unwrap_or_default() == agreed.as_bytes()
        {
            return Peer(Socket::new(secured));
        }
    }
}

#[tokio::test]
async fn the_protocol_that_a_program_begins_with_is_named_unless_the_server_refuses_it() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    for (first, known, agreed) in [
        (PREFACE, &["h2", "http/1.1"][..], "h2"),
        (PREFACE, &["other"], ""),
        (GET, &["h2", "http/1.1"], ""),
        (STARTUP, &["postgresql"], "postgresql"),
        (ASK_FOR_TLS, &["postgresql"], "postgresql"),
        (b"\0", &["h2", "postgresql"], ""),
    ] {
        let (mut server, rule) = rig.server("tls://localhost").await;
        let serial = executor.open(Opening::Raw(rule));
        executor.write(serial, first);
        let mut upstream = accept(&mut server, &tls, known, agreed).await;
        assert_eq!(upstream.read(first.len()).await, first);
    }
}

#[tokio::test]
async fn a_program_that_is_slow_to_speak_gets_the_right_protocol_and_nothing_of_a_wrong_guess() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    for (first, agreed, is_patient) in
        [(PREFACE, "h2", true), (PREFACE, "h2", false), (GET, "", true)]
    {
        let (mut server, rule) = rig.server("tls://localhost").await;
        let serial = executor.open(Opening::Raw(rule));
        let mut upstream = accept(&mut server, &tls, &["h2"], "h2").await;
        upstream.write(SETTINGS).await;
        if !is_patient {
            upstream.0.writer.shutdown().await.unwrap();
            _ = upstream.read_to_end().await;
        }
        executor.write(serial, first);
        let mut expected = SETTINGS.to_vec();
        if first == GET || !is_patient {
            upstream = accept(&mut server, &tls, &["h2"], agreed).await;
            expected.clear();
        }
        assert_eq!(upstream.read(first.len()).await, first);
        upstream.write("answer").await;
        expected.extend(b"answer");
        assert_eq!(executor.read(serial, expected.len()).await, expected);
    }
}

#[tokio::test]
async fn a_server_that_speaks_first_is_heard_whatever_it_makes_of_the_offer() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    // The last is a proxy, which agrees for whatever is behind it.
    for (known, agreed) in [(&[][..], ""), (&["imap"], ""), (&["h2"], "h2")] {
        let (mut server, rule) = rig.server("tls://localhost").await;
        let serial = executor.open(Opening::Raw(rule));
        let mut upstream = accept(&mut server, &tls, known, agreed).await;
        upstream.write("* OK ready").await;
        assert_eq!(soon(executor.read(serial, 10)).await, b"* OK ready");
    }
}

#[tokio::test]
async fn a_program_that_waits_for_a_greeting_hears_that_a_proxy_has_hung_up() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("tls://localhost").await;
    let serial = executor.open(Opening::Raw(rule));
    let mut proxy = accept(&mut server, &tls, &["h2"], "h2").await;
    proxy.0.writer.shutdown().await.unwrap();
    assert_eq!(soon(executor.read_to_end(serial)).await, (String::new(), Ending::Clean));
}

#[tokio::test]
async fn postgresql_is_named_for_a_program_that_is_slow_to_speak() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("tls://localhost").await;
    let serial = executor.open(Opening::Raw(rule));
    let mut upstream = accept(&mut server, &tls, &["postgresql"], "postgresql").await;
    executor.write(serial, STARTUP);
    assert_eq!(upstream.read(STARTUP.len()).await, STARTUP);
}

#[tokio::test]
async fn a_program_hears_that_its_server_is_reached_before_it_speaks_and_before_the_handshake() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("tls://localhost").await;
    let serial = executor.open(Opening::Raw(rule));
    while !matches!(soon(executor.next()).await, FromAnchor::Frame(_, _, Frame::Ack(Offset(0)))) {}
    executor.write(serial, STARTUP);
    let mut upstream = accept(&mut server, &tls, &["postgresql"], "postgresql").await;
    assert_eq!(upstream.read(STARTUP.len()).await, STARTUP);
}
