//! Transfers to and from an S3 server that is slow, or that breaks them off.

use bytes::Bytes;
use driftwood_checkpoint::{Store, Urgency};
use driftwood_encryption::Keys;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn server() -> (TcpListener, Store) {
    // SAFETY: every test here sets it to the same, and only Rust's standard library reads it.
    unsafe { std::env::set_var("AWS_SKIP_SIGNATURE", "true") };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("s3://bucket?endpoint=http://{}", listener.local_addr().unwrap());
    (listener, Store::open(&url, None, Keys::for_tests()).unwrap())
}

async fn next_request(listener: &TcpListener) -> (TcpStream, String) {
    let (mut socket, mut head) = (listener.accept().await.unwrap().0, String::new());
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap().into());
    }
    (socket, head)
}

#[tokio::test]
async fn a_read_that_keeps_breaking_off_goes_on_from_where_it_broke() {
    let ((listener, store), object) = (server().await, Vec::from_iter(0..=249));
    let served = object.clone();
    tokio::spawn(async move {
        loop {
            let (mut socket, head) = next_request(&listener).await;
            let from = head.split_once("bytes=").unwrap().1.split_once('-').unwrap().0;
            let from: usize = from.parse().unwrap();
            let head = format!(
                "HTTP/1.1 206 OK\r\ncontent-range: bytes {from}-249/250\r\ncontent-length: {}\r\n\r\n",
                250 - from
            );
            socket.write_all(&[head.as_bytes(), &served[from..from + 10]].concat()).await.unwrap();
        }
    });
    let (mut read, turn) = (vec![0; 250], store.admit(Urgency::Bulk).await);
    store.ranges("key", 250).read(0, &mut read, &turn).await.unwrap();
    assert_eq!(read, object);
}

/// A limit that went by the size would be hours.
#[tokio::test]
async fn a_large_upload_is_given_up_once_its_bytes_stop_moving() {
    let (listener, store) = server().await;
    let put = store.put("key", Bytes::from(vec![0; 60_000_000]));
    let (outcome, _stalled) = tokio::join!(put, next_request(&listener));
    let error = outcome.unwrap_err().to_string();
    assert!(error.contains("no progress"), "{error}");
}
