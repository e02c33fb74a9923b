//! The world that harnesses call out to: a streaming model and a tool. The `provider` and the
//! `storyteller` are models too, for the official SDKs and for the demo, and the `forecaster` is one for
//! agent frameworks.

mod anthropic;
pub mod background;
pub mod forecaster;
pub mod model;
pub mod openai;
pub mod provider;
mod responses;
mod resuming_model;
pub mod storyteller;
pub mod timer;
pub mod tool;

use std::io;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::certificate::CERTIFICATE;
use crate::check::{Attempt, Message};
use crate::observer::Observer;
use crate::record::Entry;
use crate::wire::Origin;

const MAX_BODY_BYTES: usize = 64 << 20;

pub type Request = http::Request<Bytes>;
pub type Response = http::Response<UnsyncBoxBody<Bytes, io::Error>>;

/// Listens with a backlog deep enough for every harness to connect at once.
pub fn listen(address: std::net::SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket.listen(4096)?)
}

/// Hands each complete request to `handle`. An error from it hangs up without an answer.
pub async fn serve<H>(listener: TcpListener, handle: H)
where
    H: Fn(Request) -> Result<Response> + Clone + Send + Sync + 'static,
{
    serve_over(listener, futures::future::ok, handle).await;
}

/// Like [`serve`], and under the lab's certificate if `has_tls`.
pub async fn serve_with<H>(listener: TcpListener, has_tls: bool, handle: H)
where
    H: Fn(Request) -> Result<Response> + Clone + Send + Sync + 'static,
{
    if has_tls {
        serve_over(listener, |socket| CERTIFICATE.acceptor().accept(socket), handle).await;
    } else {
        serve(listener, handle).await;
    }
}

/// Like [`serve`], over what `wrap` makes of each connection.
async fn serve_over<W, S, H>(listener: TcpListener, wrap: impl Fn(TcpStream) -> W, handle: H)
where
    W: Future<Output = std::io::Result<S>> + Send + 'static,
    S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    H: Fn(Request) -> Result<Response> + Clone + Send + Sync + 'static,
{
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => wrap(socket),
            Err(error) => {
                eprintln!("warning: the lab cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let handle = handle.clone();
        tokio::spawn(async move {
            let Ok(socket) = socket.await else { return };
            let service = service_fn(|request| async { handle(read(request).await?) });
            // Without `writev`, hyper would copy a body's bytes, and drop them before writing.
            let mut http = http1::Builder::new();
            http.writev(true);
            // A connection that breaks is judged by what the harness makes of it.
            _ = http.serve_connection(TokioIo::new(socket), service).await;
        });
    }
}

async fn read(request: http::Request<Incoming>) -> Result<Request> {
    let (head, body) = request.into_parts();
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(|e| anyhow!(e))?;
    Ok(Request::from_parts(head, body.to_bytes()))
}

/// Sends each item as soon as it is ready.
pub fn event_stream(events: impl Stream<Item = String> + Send + 'static) -> Result<Response> {
    respond_with(events.map(|events| Ok(events.into())))
}

/// Like [`event_stream`], but ends by sending `last_words` and breaking the connection.
///
/// When a body fails, hyper discards whatever it has not written yet. The checker expects the user
/// to get every event, so the failure waits until hyper has let go of the last words.
fn broken_event_stream(
    events: impl Stream<Item = String> + Send + 'static,
    last_words: &'static str,
) -> Result<Response> {
    let (sender, written) = oneshot::channel();
    let last_words = Bytes::from_owner(Watched { text: last_words, _until_written: sender });
    let failure = written.into_stream().map(|_| Err(io::Error::other("breaking off on purpose")));
    respond_with(events.map(Bytes::from).chain(stream::iter([last_words])).map(Ok).chain(failure))
}

/// Text whose sender can tell when it has been dropped.
struct Watched {
    text: &'static str,
    _until_written: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

fn respond_with(
    events: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Result<Response> {
    let body = StreamBody::new(events.map(|events| events.map(Frame::data)));
    let response = http::Response::builder().header(CONTENT_TYPE, "text/event-stream");
    Ok(response.body(body.boxed_unsync())?)
}

/// Reduces a harness's request to what the checker compares.
fn attempt(observer: &Observer, request: &Request) -> Result<Attempt> {
    let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let origin: Origin = header("lab-origin").context("not from a harness")?.parse()?;
    ensure!(origin.harness < observer.harnesses.len(), "not from a harness of this run");

    // Credentials may rotate between attempts, and `Connection` belongs to the hop.
    let headers = request.headers().iter();
    let fixed = headers.filter(|(name, _)| **name != AUTHORIZATION && **name != CONNECTION);
    let mut lines: Vec<_> = fixed.map(|(name, value)| format!("{name}: {value:?}")).collect();
    lines.sort();
    let mut content = Xxh3::new();
    content.update(format!("{} {} {lines:?}", request.method(), request.uri()).as_bytes());
    content.update(request.body());
    let (method, target) = (request.method().as_str(), request.uri().to_string());
    let body = xxh3_64(request.body());
    let entry = Entry::Request { method, target: &target, headers: &lines, body };
    observer.record.add(Some(origin.harness), entry);
    Ok(Attempt {
        origin,
        key: header("idempotency-key").map(str::to_owned),
        content: content.digest(),
        body_crc: crc32fast::hash(request.body()),
        prompt: origin.body_crc.map_or_else(|| Message::all_in(request.body()), |_| Vec::new()),
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_stream_breaks_only_after_all_its_events_have_been_written() {
        let handle = |_| broken_event_stream(stream::iter(["an event".into()]), "half an ev");
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve(listener, handle));

        socket.write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("an event\r\nA\r\nhalf an ev\r\n"), "{answer:?}");
    }
}
