//! A program that calls whatever address its user names, and a server for it to call.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};

use anyhow::{Context, Result};
use driftwood::commands::block_on;
use driftwood_lab::{Cluster, wait};
use driftwood_net::{Network, Tcp};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// For `GET /HOST:PORT`, sends `REQUEST` there and passes on the first thing that it reads back.
const FORWARDER: &str = r#"(module
    (import "driftwood" "listen" (func $listen (param i32) (result i32)))
    (import "driftwood" "connect" (func $connect (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
    (memory (export "memory") 1)
    ;; 0: listener, 4: user, 8: server, 12: a count, 16: an iovec, 1024: the user's request, 4096: the answer
    (data (i32.const 256) "REQUEST")
    (func $iovec (param $at i32) (param $bytes i32) (result i32)
        (i32.store (i32.const 12) (i32.const 0))
        (i32.store (i32.const 16) (local.get $at))
        (i32.store (i32.const 20) (local.get $bytes))
        (i32.const 16))
    (func $receive (param $fd i32) (param $at i32)
        (drop (call $read (i32.load (local.get $fd)) (call $iovec (local.get $at) (i32.const 2048)) (i32.const 1) (i32.const 12))))
    (func $send (param $fd i32) (param $at i32) (param $bytes i32)
        (drop (call $write (i32.load (local.get $fd)) (call $iovec (local.get $at) (local.get $bytes)) (i32.const 1) (i32.const 12))))
    (func (export "_start") (local $length i32)
        (drop (call $listen (i32.const 0)))
        (loop $users
            (drop (call $accept (i32.load (i32.const 0)) (i32.const 0) (i32.const 4)))
            (call $receive (i32.const 4) (i32.const 1024))
            (local.set $length (i32.const 0))
            (loop $address
                (local.set $length (i32.add (local.get $length) (i32.const 1)))
                (br_if $address (i32.ne (i32.load8_u offset=1029 (local.get $length)) (i32.const 32))))
            (if (i32.eqz (call $connect (i32.const 1029) (local.get $length) (i32.const 8))) (then
                (call $send (i32.const 8) (i32.const 256) (i32.const LENGTH))
                (call $receive (i32.const 8) (i32.const 4096))
                (call $send (i32.const 4) (i32.const 4096) (i32.load (i32.const 12)))
                (drop (call $close (i32.load (i32.const 8))))))
            (drop (call $close (i32.load (i32.const 4))))
            (br $users))))"#;

pub const NAME: &str = "forwarder";
pub const PLAIN_REQUEST: &str = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";

pub struct Forwarder {
    pub url: String,
}

impl Forwarder {
    /// `rules` is the end of its manifest.
    pub fn start(cluster: &Cluster, request: &str, rules: &str) -> Result<Self> {
        Self::start_as(NAME, cluster, request, rules)
    }

    /// `name` is both its own and its app's.
    pub fn start_as(name: &str, cluster: &Cluster, request: &str, rules: &str) -> Result<Self> {
        let text = FORWARDER.replace("LENGTH", &request.len().to_string());
        let text = text.replace("REQUEST", &request.escape_default().to_string());
        let dir = tempfile::tempdir()?;
        let module = dir.path().join("forwarder.wasm");
        std::fs::write(&module, wat::parse_str(text)?)?;
        cluster.deploy(&format!("name = '{name}'\nmodule = {module:?}\n{rules}"))?;
        let url = cluster.start(name, name, &[])?.urls.into_values().next();
        Ok(Self { url: url.context("it has no URL")? })
    }

    /// What it brings back from `address`.
    pub fn send_to(&self, address: &str) -> Result<String> {
        self.send_over(&Tcp, address)
    }

    pub fn send_over(&self, network: &dyn Network, address: &str) -> Result<String> {
        let parts = self.url.split_once("://").and_then(|(_, rest)| rest.split_once('/'));
        let (anchor, credential) = parts.context("a strange URL")?;
        let request = format!(
            "GET /{}/{address} HTTP/1.1\r\nConnection: close\r\n\r\n",
            credential.trim_end_matches('/')
        );
        block_on(async {
            let mut socket = network.connect(anchor).await?;
            socket.writer.write_all(request.as_bytes()).await?;
            let mut answer = Vec::new();
            // A refusal may be a reset.
            _ = tokio::time::timeout(wait::TIMEOUT, socket.reader.read_to_end(&mut answer)).await?;
            Ok(String::from_utf8_lossy(&answer).into_owned())
        })
    }
}

/// Starts a server that gives everyone `answer`. Returns its address and the heads that it reads.
pub fn server(answer: String) -> Result<(String, Receiver<String>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let (report, heads) = channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            _ = report
                .send(lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n"));
            _ = stream.write_all(answer.as_bytes());
        }
    });
    Ok((address, heads))
}
