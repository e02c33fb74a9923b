//! S3 behind a proxy that the environment names.

use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_tls::{Authority, Credentials, Roles};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;

#[tokio::test]
async fn small_and_large_requests_go_through_the_proxy() {
    let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy, server) = (listen().await, listen().await);
    let [proxy_url, endpoint] =
        [&proxy, &server].map(|it| format!("http://{}", it.local_addr().unwrap()));
    for (name, value) in [("AWS_SKIP_SIGNATURE", "true"), ("AWS_PROXY_URL", &proxy_url)] {
        // SAFETY: this is the only test in its process, and it has started no thread yet.
        unsafe { std::env::set_var(name, value) };
    }
    let url = format!("s3://bucket?endpoint={endpoint}");
    let dir = tempfile::tempdir().unwrap();
    let (authority, node) = (Authority::open(dir.path()).unwrap(), dir.path().join("node"));
    authority.issue(&["127.0.0.1"], Roles::ALL, &node).unwrap();
    let member = Credentials::load(&node).unwrap();
    for (tls, bytes) in [None, Some(&member)].into_iter().flat_map(|it| [(it, 10), (it, 1_000_000)])
    {
        let store = Store::open(&url, tls, Keys::for_tests()).unwrap();
        let first_line = async {
            let socket = proxy.accept().await.unwrap().0;
            BufReader::new(socket).lines().next_line().await.unwrap().unwrap()
        };
        tokio::select! {
            line = first_line => assert_eq!(line, format!("PUT {endpoint}/bucket/key HTTP/1.1")),
            _ = server.accept() => panic!("{bytes} bytes went past the proxy"),
            outcome = store.put("key", vec![0; bytes].into()) => panic!("{outcome:?}"),
        }
    }
}
