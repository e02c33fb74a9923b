//! Raw connections, and TLS under both kinds of egress.

use std::io;
use std::sync::Arc;

use driftwood_anchor::Trust;
use driftwood_net::Socket;
use driftwood_protocol::ProgramId;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{HandshakeKind, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio_rustls::TlsAcceptor;

use crate::effects::{OK, post, read_request};
use crate::rig::{Peer, Rig, Server};

/// A certificate for `localhost`, and an anchor that trusts it.
pub async fn with_certificate() -> (Rig, TlsAcceptor) {
    let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, issued.cert.pem()).unwrap();
    let key = PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der());
    #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = config.unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![issued.cert.der().clone()], key.into()).unwrap();
    let trust = Trust::system_and(&[file.path().into()]).unwrap();
    (Rig::trusting(trust).await, Arc::new(config).into())
}

pub async fn accept(server: &mut Server, tls: &TlsAcceptor) -> io::Result<Peer> {
    let Socket { reader, writer, .. } = server.accept().await.0;
    Ok(Peer(Socket::new(tls.accept(tokio::io::join(reader, writer)).await?)))
}

#[tokio::test]
async fn each_direction_of_a_raw_connection_closes_by_itself() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    for origin in ["tcp://127.0.0.1", "tls://localhost"] {
        let (mut server, rule) = rig.server(origin).await;
        let encrypted = rule.to.scheme.is_encrypted();
        let serial = executor.open(Opening::Raw(rule));
        executor.write(serial, "question");
        executor.end(serial);
        let mut upstream = if encrypted {
            accept(&mut server, &tls).await.unwrap()
        } else {
            server.accept().await
        };
        assert_eq!(upstream.read_to_end().await.unwrap(), b"question");
        upstream.write("answer").await;
        upstream.0.writer.shutdown().await.unwrap();
        assert_eq!(executor.read_to_end(serial).await, ("answer".into(), Ending::Clean));
    }
}

#[tokio::test]
async fn a_peer_that_breaks_off_is_an_error_after_its_last_bytes() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("tls://localhost").await;
    let serial = executor.open(Opening::Raw(rule));
    accept(&mut server, &tls).await.unwrap().write("last").await;
    let broken = Ending::Broken(Failure::PeerLost);
    assert_eq!(executor.read_to_end(serial).await, ("last".into(), broken));
}

#[tokio::test]
async fn an_effect_travels_over_tls() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("https://localhost").await;
    let serial = post(&mut executor, &rule);
    let mut upstream = accept(&mut server, &tls).await.unwrap();
    read_request(&mut upstream).await;
    upstream.write(OK).await;
    assert_eq!(executor.read_to_end(serial).await, (OK.into(), Ending::Clean));
}

#[tokio::test]
async fn no_tls_session_is_resumed_for_another_program() {
    let (rig, tls) = with_certificate().await;
    let (mut executor, (mut server, rule)) =
        (rig.executor().await, rig.server("https://localhost").await);
    for program in [1, 2].map(ProgramId) {
        executor = executor.switch_to(program).await;
        let serial = post(&mut executor, &rule);
        let Socket { reader, writer, .. } = server.accept().await.0;
        let secured = tls.accept(tokio::io::join(reader, writer)).await.unwrap();
        assert_eq!(secured.get_ref().1.handshake_kind(), Some(HandshakeKind::Full));
        let mut upstream = Peer(Socket::new(secured));
        read_request(&mut upstream).await;
        upstream.write(OK.replace("OK", "OK\r\nConnection: close")).await;
        assert_eq!(executor.read_to_end(serial).await.0, OK);
    }
}

#[tokio::test]
async fn a_server_with_an_unknown_or_anothers_certificate_is_unreachable() {
    let (trusting, tls) = with_certificate().await;
    for (rig, origin) in
        [(trusting, "tls://127.0.0.1"), (Rig::on_sockets().await, "tls://localhost")]
    {
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(origin).await);
        let serial = executor.open(Opening::Raw(rule));
        assert!(accept(&mut server, &tls).await.is_err());
        assert_eq!(executor.read_to_end(serial).await.1, Ending::Broken(Failure::Unreachable));
    }
}

#[tokio::test]
async fn many_small_tls_records_that_come_at_once_are_all_read() {
    let (rig, tls) = with_certificate().await;
    let mut executor = rig.executor().await;
    let (mut server, rule) = rig.server("tls://localhost").await;
    let serial = executor.open(Opening::Raw(rule));
    let Socket { reader, writer, .. } = server.accept().await.0;
    let mut secured = tls.accept(tokio::io::join(reader, writer)).await.unwrap();
    let (socket, connection) = secured.get_mut();
    let mut records = Vec::new();
    for _ in 0..1000 {
        io::Write::write_all(&mut connection.writer(), b".").unwrap();
        while connection.write_tls(&mut records).unwrap() > 0 {}
    }
    socket.write_all(&records).await.unwrap();
    assert_eq!(executor.read(serial, 1000).await, [b'.'; 1000]);
}
