//! The model, the tool and a raw TCP server. Each answers every request with fresh bytes, slowly.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::resuming_model;
use crate::cluster::Cluster;
use crate::guest::{RECORD_BYTES, Record};
use crate::history::{Attempt, head_length};
use crate::world::net::{self, Stream};
use crate::world::{chance, now, sleep, violate};

/// Outlasts an anchor's attempts to dial.
const OUTAGE: Duration = Duration::from_secs(7);
const EXPIRED: &[u8] = b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n";

/// The guest's rules, in the order of its commands.
pub fn egress(has_resuming_model: bool) -> String {
    let resume = if has_resuming_model { ", resume = 'last-event-id'" } else { "" };
    format!(
        "egress = [
            {{ to = 'http://outside:81'{resume} }},
            {{ to = 'http://outside:82', retry = 'never' }},
            {{ to = 'tcp://outside:83' }},
        ]"
    )
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Server {
    Model = 81,
    Tool,
    Raw,
}

impl Server {
    fn address(self) -> String {
        format!("outside:{}", self as u8)
    }
}

pub fn start(cluster: &Arc<Cluster>) {
    for server in [Server::Model, Server::Tool, Server::Raw] {
        let (cluster, mut listener) = (cluster.clone(), net::listen(&server.address()));
        tokio::spawn(async move {
            loop {
                tokio::spawn(converse(cluster.clone(), server, listener.next().await));
            }
        });
    }
}

async fn converse(cluster: Arc<Cluster>, server: Server, mut stream: Stream) -> io::Result<()> {
    while let Some((request, head)) = receive(&mut stream).await? {
        let key = str::from_utf8(&request[..head]).unwrap_or_default();
        if let Some(id) = key.lines().find_map(|line| line.strip_prefix("Last-Event-ID: ")) {
            let rest = resuming_model::rest_after(id, &mut cluster.history());
            let answer = rest.map_or(EXPIRED.to_vec(), |rest| with_head(true, rest));
            let cut = chance::one_in(10).then(|| chance::within(0..answer.len()));
            trickle(&mut stream, &answer[..cut.unwrap_or(answer.len())], cluster.tempo_ms).await?;
            if cut.is_some() {
                break;
            }
            continue;
        }
        let key = key.lines().find_map(|line| line.strip_prefix("Idempotency-Key: "));
        let Some((record, [])) = Record::parse(&request[head..]) else {
            violate(format!("changed effect: {:?}", request.escape_ascii().to_string()));
            break;
        };
        if key.is_none() != (server == Server::Raw) {
            violate(format!("changed effect: {record:?} came with the key {key:?}"));
        }
        let is_stream = !chance::one_in(3);
        let resumes = is_stream && server == Server::Model && cluster.history().has_resuming_model;
        let body =
            if resumes { resuming_model::compose(&mut cluster.history()) } else { compose() };
        let answer = with_head(is_stream, body);
        let cut = chance::one_in(20).then(|| chance::pick(&[0, chance::within(0..answer.len())]));
        // Some requests are dropped every time, so that their attempts run out.
        let always_drops = record.entropy % 32 == 0 && cluster.history().has_random_faults;
        let cut = if always_drops { Some(0) } else { cut };
        let attempt = Attempt {
            anchor: stream.peer(),
            at: now(),
            answer: answer.clone(),
            is_stream,
            is_cut: cut.is_some(),
        };
        cluster.history().handle_request(record, &request, key, server == Server::Model, attempt);
        trickle(&mut stream, &answer[..cut.unwrap_or(answer.len())], cluster.tempo_ms).await?;
        if cut.is_some() {
            // The effect's later tries then fail without being sent, though this one has arrived.
            if always_drops && server == Server::Model && chance::one_in(4) {
                cluster.history().handle_model_outage(now() + OUTAGE);
                net::refuse(server.address(), now() + OUTAGE);
            }
            break;
        } else if server == Server::Raw {
            stream.shutdown().await?;
        }
    }
    Ok(())
}

/// The next request, and the length of its head.
async fn receive(stream: &mut Stream) -> io::Result<Option<(Vec<u8>, usize)>> {
    let mut request = Vec::with_capacity(512);
    while stream.read_buf(&mut request).await? > 0 {
        let body_bytes = if request.starts_with(b"GET") { 0 } else { RECORD_BYTES };
        if let Some(head) = head_length(&request).filter(|head| request.len() >= head + body_bytes)
        {
            return Ok(Some((request, head)));
        }
    }
    Ok(None)
}

fn compose() -> Vec<u8> {
    // Now and then an answer is long enough to be acknowledged before its end.
    let mut body = vec![0; chance::within(16..if chance::one_in(40) { 100_000 } else { 200 })];
    chance::fill(&mut body);
    body
}

fn with_head(is_stream: bool, body: Vec<u8>) -> Vec<u8> {
    let kind = if is_stream { "text/event-stream" } else { "application/json" };
    let head = format!(
        "HTTP/1.1 200 OK\r\ncontent-type: {kind}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    [head.into_bytes(), body].concat()
}

async fn trickle(stream: &mut Stream, answer: &[u8], tempo_ms: u64) -> io::Result<()> {
    sleep(chance::millis(0..3 * tempo_ms)).await;
    for piece in answer.chunks(answer.len() / chance::within(1..8) + 1) {
        stream.write_all(piece).await?;
        sleep(chance::millis(0..tempo_ms)).await;
    }
    Ok(())
}
