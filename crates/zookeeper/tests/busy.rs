//! A session with a server that is busy with other clients' handshakes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driftwood_tls::{Authority, Credentials, Role};
use driftwood_zookeeper::Session;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

const BUSY_FOR: Duration = Duration::from_millis(1_500);

async fn read_request(client: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut request = vec![0; client.read_u32().await? as usize];
    client.read_exact(&mut request).await.map(|_| request)
}

async fn grant_a_session_late(mut client: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    read_request(&mut client).await?;
    sleep(BUSY_FOR).await;
    // The length, the protocol's version, the session's timeout and id, its password, and whether it is read-only.
    let head = [37, 0, 12_000, 0, 1, 16].map(u32::to_be_bytes);
    let mut answer = [head.as_flattened(), &[0; 17]].concat();
    loop {
        client.write_all(&answer).await?;
        client.flush().await?;
        // For a ping: the length, the request's number, and no error.
        let request = read_request(&mut client).await?;
        answer = [&16_u32.to_be_bytes(), &request[..4], &[0; 12]].concat();
    }
}

/// A session with such a server, and how often that has been dialled.
async fn session() -> (Session, Arc<AtomicUsize>) {
    let dir = tempfile::tempdir().unwrap();
    let node = dir.path().join("node");
    Authority::open(dir.path())
        .unwrap()
        .issue(&["127.0.0.1"], Role::Metadata.into(), &node)
        .unwrap();
    let credentials = Credentials::load(&node).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let session = Session::new(vec![listener.local_addr().unwrap().to_string()]).unwrap();
    let session = session.with_tls(Some(credentials.to_metadata_nodes()));
    let dials = Arc::new(AtomicUsize::new(0));
    let counter = dials.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            counter.fetch_add(1, Relaxed);
            if let Ok((client, _)) = credentials.for_members().secure(stream).await {
                tokio::spawn(grant_a_session_late(client));
            }
        }
    });
    (session, dials)
}

#[tokio::test]
async fn a_server_that_has_answered_a_handshake_is_given_time_to_grant_the_session() {
    timeout(Duration::from_secs(60), session().await.0.client()).await.unwrap();
}

#[tokio::test]
async fn callers_who_each_give_up_before_a_session_is_granted_share_one_dial() {
    let ((session, dials), mut callers) = (session().await, 0);
    while timeout(BUSY_FOR / 10, session.client()).await.is_err() {
        callers += 1;
        assert!(callers < 200, "{dials:?} dials have brought no session");
    }
    assert!(dials.load(Relaxed) < callers);
}
