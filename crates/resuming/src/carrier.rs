//! Carries an ordinary client's connection over one socket after another.

use std::io;
use std::pin::pin;
use std::time::Duration;

use driftwood_http::{Body, Headers, Malformed, Request, Response};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::frames::accept_key;
use crate::message::{self, SUBPROTOCOL, header_bytes, header_text};
use crate::{Connection, Error, Head};

const PING_AFTER: Duration = Duration::from_secs(2);
/// For a ping's answer, and for a handshake.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Once every anchor has been tried.
const REDIAL_PAUSE: Duration = Duration::from_millis(250);
/// How long a client tries that has never had a socket.
const FIRST_WINDOW: Duration = Duration::from_secs(10);
/// Stands for the program's window from then until that is known.
const USUAL_WINDOW: Duration = Duration::from_secs(120);
/// A request goes round anchors that are all cut off for as long as an ordinary one waits at one of them.
const WITHDRAWALS_LAST: Duration = Duration::from_secs(120);
const READ_BYTES: usize = 8 << 10;
/// It only shows that the server speaks WebSocket, so any will do.
const KEY: &str = "ZHJpZnR3b29kIGNsaWVudA==";

/// The way to a program's anchors.
pub trait Dialler {
    /// A connection to one of them, with TLS if it needs that.
    type Socket: AsyncRead + AsyncWrite + Unpin;

    /// How many there are, which is at least one.
    fn anchors(&self) -> usize;

    /// Connects to the one with this index, and gives its `Host` too.
    fn dial(&self, index: usize) -> impl Future<Output = io::Result<(String, Self::Socket)>>;
}

/// Serves one request or WebSocket on `local`, as an anchor would, and goes on through lost sockets.
///
/// After an error that follows the answer's head, `local` is dropped without a word.
pub async fn carry(
    local: impl AsyncRead + AsyncWrite + Unpin,
    secret: String,
    dialler: &impl Dialler,
) -> Result<(), Error> {
    let mut local = BufReader::with_capacity(512, local);
    let Ok(head) = read_head(&mut local).await else { return Ok(()) };
    let (request, _) = Request::parse(&head)?.ok_or(Malformed::LONG_HEAD)?;
    let connection = Connection::new(secret, describe(&request)?);
    let mut carrier = Carrier {
        local,
        request: &request,
        connection,
        has_answered: false,
        is_local_open: true,
        window: FIRST_WINDOW,
        first_opened_at: None,
        left_at: None,
    };
    let mut search = Search { dialler, path: &request.target, next: 0, failures: 0 };
    let carried = carrier.run(&mut search).await;
    _ = carrier.pass_rest_on().await;
    carrier.connection.outcome().cloned().unwrap_or(carried)
}

/// Goes round the anchors.
struct Search<'a, D> {
    dialler: &'a D,
    path: &'a str,
    next: usize,
    /// How many have been tried since the last pause, or the last that accepted.
    failures: usize,
}

impl<D: Dialler> Search<'_, D> {
    async fn try_next(&mut self) -> io::Result<D::Socket> {
        if self.failures >= self.dialler.anchors() {
            sleep(REDIAL_PAUSE).await;
            self.failures = 0;
        }
        let index = self.next % self.dialler.anchors();
        (self.next, self.failures) = (index + 1, self.failures + 1);
        timeout(ANSWER_TIMEOUT, self.open(index)).await?
    }

    async fn until_found(&mut self) -> D::Socket {
        loop {
            if let Ok(socket) = self.try_next().await {
                return socket;
            }
        }
    }

    async fn open(&self, index: usize) -> io::Result<D::Socket> {
        let ((host, mut socket), path) = (self.dialler.dial(index).await?, self.path);
        let handshake = format!(
            "GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {KEY}\r\n\
             Sec-WebSocket-Protocol: {SUBPROTOCOL}\r\n\r\n"
        );
        socket.write_all(handshake.as_bytes()).await?;
        socket.flush().await?;
        match Response::parse(&read_head(&mut socket).await?) {
            Ok(Some((head, _))) if head.status == 101 => Ok(socket),
            Ok(Some((head, _))) => {
                Err(io::Error::other(format!("{host} answered {}", head.status)))
            }
            _ => Err(io::Error::other(format!("{host} does not speak HTTP"))),
        }
    }
}

struct Carrier<'a, L> {
    local: L,
    request: &'a Request,
    connection: Connection,
    /// Whether `local` has been given a head.
    has_answered: bool,
    is_local_open: bool,
    window: Duration,
    first_opened_at: Option<Instant>,
    /// When the goodbye was first said.
    left_at: Option<Instant>,
}

impl<L: AsyncRead + AsyncWrite + Unpin> Carrier<'_, L> {
    async fn run<D: Dialler>(&mut self, search: &mut Search<'_, D>) -> Result<(), Error> {
        let (mut lost_at, mut next, began_at) = (None, None, Instant::now());
        loop {
            let socket = match next.take() {
                Some(socket) => Ok(socket),
                None => search.try_next().await,
            };
            let loss = match socket {
                Ok(socket) => {
                    let ended = self.run_socket(socket, search).await;
                    if self.connection.window().is_some() {
                        (lost_at, search.failures) = (None, 0);
                    }
                    if self.connection.is_withdrawn() {
                        self.first_opened_at = None;
                        if began_at.elapsed() < WITHDRAWALS_LAST {
                            lost_at = None;
                        }
                    }
                    match ended {
                        Ok(None) => return Ok(()),
                        Ok(better) => {
                            next = better;
                            continue;
                        }
                        Err(loss) => loss,
                    }
                }
                Err(loss) => loss,
            };
            let is_waiting = self.first_opened_at.is_some() && self.connection.is_new();
            let waited = if is_waiting { USUAL_WINDOW } else { self.window };
            if lost_at.get_or_insert_with(Instant::now).elapsed() >= waited {
                return Err(Error::Unreachable { waited, last: loss.to_string() });
            }
        }
    }

    /// Passes on the head and a clean end, and says goodbye once either side has finished.
    async fn follow_connection(&mut self) {
        self.window = self.connection.window().unwrap_or(self.window);
        self.is_local_open &= self.pass_head_on().await.is_ok();
        let has_ended = self.connection.outcome() == Some(&Ok(()));
        if has_ended && self.connection.unread().is_empty() && self.is_local_open {
            self.is_local_open = false;
            _ = self.local.shutdown().await;
        }
        if has_ended || !self.is_local_open {
            self.connection.say_goodbye();
            self.left_at.get_or_insert_with(Instant::now);
        }
    }

    /// Returns a socket to move to, or none once the connection is over. Fails if the socket is lost.
    async fn run_socket<D: Dialler>(
        &mut self,
        socket: D::Socket,
        search: &mut Search<'_, D>,
    ) -> io::Result<Option<D::Socket>> {
        self.connection
            .handle_socket(self.first_opened_at.get_or_insert_with(Instant::now).elapsed());
        let ((mut reader, mut writer), mut better) = (split(socket), pin!(search.until_found()));
        let (mut from_anchor, mut from_user) = (vec![0; READ_BYTES], vec![0; READ_BYTES]);
        let (mut output, mut is_flushed) = (Vec::new(), true);
        let (mut heard_at, mut has_pinged) = (Instant::now(), false);
        let mut silence = pin!(sleep_until(heard_at + PING_AFTER));
        let mut spoke_at = heard_at;
        loop {
            self.follow_connection().await;
            // A program that reads no more confirms nothing. The anchor keeps the goodbye for it.
            if self.connection.is_over()
                || self.left_at.is_some_and(|at| heard_at > at + self.window)
            {
                return Ok(None);
            }
            if self.connection.is_withdrawn() {
                return Err(io::Error::other(
                    "no executor reaches the anchor, or has room for a turn",
                ));
            }
            let connection = &mut self.connection;
            output.extend(connection.poll_output());
            let (room, (mut user_reader, mut user_writer)) =
                (connection.room().min(READ_BYTES), split(&mut self.local));
            tokio::select! {
                biased;
                socket = &mut better, if connection.should_move() => return Ok(Some(socket)),
                count = write_or_flush(&mut writer, &output), if !output.is_empty() || !is_flushed => {
                    is_flushed = output.is_empty();
                    output.drain(..count?);
                    spoke_at = Instant::now();
                }
                count = user_reader.read(&mut from_user[..room]), if room > 0 => match count {
                    Ok(count @ 1..) => connection.write(&from_user[..count]),
                    _ => self.is_local_open = false,
                },
                count = user_writer.write(connection.unread()), if self.is_local_open && !connection.unread().is_empty() => match count {
                    Ok(count) => connection.consume(count),
                    Err(_) => self.is_local_open = false,
                },
                count = reader.read(&mut from_anchor) => {
                    let count @ 1.. = count? else { return Err(io::ErrorKind::UnexpectedEof.into()) };
                    connection.handle_input(&from_anchor[..count]);
                    (heard_at, has_pinged) = (Instant::now(), false);
                    // On a slow line, the anchor's own ping waits behind its output.
                    if heard_at > spoke_at + PING_AFTER && output.is_empty() {
                        connection.ping();
                    }
                }
                () = &mut silence => {
                    if has_pinged {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    has_pinged = heard_at.elapsed() >= PING_AFTER;
                    if has_pinged {
                        connection.ping();
                        silence.as_mut().reset(Instant::now() + ANSWER_TIMEOUT);
                    } else {
                        silence.as_mut().reset(heard_at + PING_AFTER);
                    }
                }
            }
        }
    }

    async fn pass_head_on(&mut self) -> io::Result<()> {
        let Some(head) = self.connection.head().filter(|_| !self.has_answered) else {
            return Ok(());
        };
        self.has_answered = true;
        self.local.write_all(&encode_head(head, self.request)).await
    }

    async fn pass_rest_on(&mut self) -> io::Result<()> {
        self.local.write_all(self.connection.unread()).await?;
        match self.connection.outcome() {
            Some(Err(Error::Refused { status, message, .. })) if !self.has_answered => {
                let length = message.len();
                let answer =
                    format!("HTTP/1.1 {status} \r\nContent-Length: {length}\r\n\r\n{message}");
                self.local.write_all(answer.as_bytes()).await
            }
            Some(Ok(())) => self.local.shutdown().await,
            _ => Ok(()),
        }
    }
}

/// Cancel safe. TLS holds what it has been given until it is flushed.
async fn write_or_flush(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<usize> {
    if bytes.is_empty() { writer.flush().await.map(|()| 0) } else { writer.write(bytes).await }
}

/// Reads nothing beyond the empty line.
async fn read_head(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") && head.len() <= driftwood_http::HEAD_BYTES_MAX {
        head.push(reader.read_u8().await?);
    }
    Ok(head)
}

fn describe(request: &Request) -> Result<message::Request, Malformed> {
    let Body::Sized(body_bytes) = request.body()? else {
        return Err(Malformed("a request's body must have a Content-Length"));
    };
    let headers = request.headers.iter();
    Ok(message::Request {
        method: request.method.clone(),
        headers: headers.map(|(name, it)| (name.into(), header_text(it))).collect(),
        body_bytes,
        websocket: request.headers.lists("upgrade", "websocket"),
    })
}

fn encode_head(head: &Head, request: &Request) -> Vec<u8> {
    let mut headers = Headers::default();
    head.headers.iter().for_each(|(name, value)| headers.add(name, header_bytes(value)));
    // The program has answered the socket's key.
    if let (101, Some(key)) = (head.status, request.headers.values("sec-websocket-key").next()) {
        headers.set("Sec-WebSocket-Accept", accept_key(key));
    }
    Response {
        minor_version: 1,
        status: head.status,
        reason: String::from_utf8_lossy(&header_bytes(&head.reason)).into(),
        headers,
    }
    .encode()
}
