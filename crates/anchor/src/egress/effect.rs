//! One effect, from the first byte of its request to the last of its answer.
//!
//! The line that matters is the answer's head. Before it, the same bytes may be sent again. After
//! it, never: the guest would read the start of one answer and the end of another.
//!
//! A stream reaches the server at most once. If that fails, the stream is ended as in doubt, and the
//! program opens another. So attempts are counted in its journal, where no anchor's death loses them.

use std::future::{pending, poll_fn};
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use driftwood_http::{Malformed, Notice, Outcome, StatusCode};
use driftwood_net::Socket;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{EgressRule, Retry};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::answer::Answer;
use super::request::Outgoing;
use super::secrets::Secrets;
use super::upstreams;
use crate::hub::Port;
use crate::outside;
use crate::scheduler::give_way;
use crate::switchboard::{Demand, Output, Stream};

/// The program gives up after as many, but could not say what went wrong.
const ATTEMPTS_MAX: u32 = 8;
/// Doubles each time, so that all the attempts together outlast a server's restart.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// A model may think for minutes before it says anything.
const HEAD_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Servers drop a request whose sender has already gone, so a guest's last one gets a moment.
const DESERTED_GRACE: Duration = Duration::from_secs(1);
/// How much of a prompt is copied or written before other tasks get a turn.
const SLICE_BYTES: usize = 64 << 10;
const READS_PER_TURN: usize = 4;

type Reader = dyn AsyncRead + Send + Unpin;

pub async fn perform(port: Port, rule: EgressRule, key: String) {
    let settings = port.hub.settings().await;
    let secrets = Secrets { all: &settings.secrets, app: port.app() };
    let mut outgoing = Outgoing::new(&rule, &key, secrets);
    if receive(&port, &mut outgoing).await != Ending::Clean {
        return port.with(|stream| stream.cut(Failure::Aborted));
    }
    let (asks_for_head, request) = (outgoing.asks_for_head(), outgoing.finish());
    drop(settings);

    let effect = Effect {
        port: &port,
        rule: &rule,
        key: &key,
        asks_for_head,
        read_ahead_bytes: port.read_ahead_bytes(),
    };
    let started = tokio::select! {
        biased;
        () = port.until(|stream| stream.is_cut().then_some(())) => return,
        started = async { effect.start(request.map_err(|notice| Unanswered::Finally(notice, Outcome::NotSent))?).await } => started,
    };
    port.charge(0);
    match started {
        Ok(exchange) => effect.finish(exchange).await,
        Err(Unanswered::SoFar) => port.with(|stream| stream.cut(Failure::Unknown)),
        Err(Unanswered::Finally(notice, outcome)) => port.with(|stream| {
            stream.write(&notice.to_guest(outcome, !asks_for_head));
            stream.end(Ending::Clean);
        }),
    }
}

/// Nothing is sent before the request is whole: a server must not act on half of one.
async fn receive(port: &Port, outgoing: &mut Outgoing<'_>) -> Ending {
    loop {
        let step = port.until(|stream| match stream.output() {
            Output::Pending => None,
            Output::Ended(ending) => Some(Some(ending)),
            Output::Bytes(bytes) => {
                let count = bytes.len().min(SLICE_BYTES);
                outgoing.push(&bytes[..count]);
                stream.consume(count);
                Some(None)
            }
        });
        if let Some(ending) = step.await {
            return ending;
        }
        // Waiting for room could deadlock, with every request half there.
        if !port.charge(outgoing.held_bytes()) {
            let message = "the anchor holds too many large requests";
            outgoing.refuse(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message));
        }
        give_way().await;
    }
}

struct Effect<'a> {
    port: &'a Port,
    rule: &'a EgressRule,
    key: &'a str,
    asks_for_head: bool,
    read_ahead_bytes: usize,
}

/// An attempt whose answer has begun.
struct Exchange {
    socket: Socket,
    upload: Upload,
    answer: Answer,
    head: Vec<u8>,
    after_head: Vec<u8>,
}

enum Unanswered {
    /// The program should send the effect again.
    SoFar,
    /// The guest is told this instead.
    Finally(Notice, Outcome),
}

impl Effect<'_> {
    async fn start(&self, request: Bytes) -> Result<Exchange, Unanswered> {
        let (upstreams, to) = (&self.port.hub.upstreams, &self.rule.to);
        let repeatable = self.rule.retry == Retry::Idempotent;
        let (mut attempts, mut sent) = (self.port.hub.setbacks.take(self.key), false);
        let was_sent_before = attempts > 0;
        loop {
            attempts += 1;
            // A server may close an idle connection just as we write. Only a request that can be
            // repeated takes that risk, and only once.
            let idle = (repeatable && attempts == 1).then(|| upstreams.reuse(to)).flatten();
            let attempt = async {
                let socket = match idle {
                    Some(socket) => socket,
                    None => upstreams.dial(to).await?,
                };
                sent = true;
                timeout(HEAD_TIMEOUT, self.attempt(socket, request.clone())).await?
            };
            let error = match attempt.await {
                Ok(exchange) => return Ok(exchange),
                Err(error) => error,
            };
            tracing::debug!(%to, attempts, %error, "an attempt failed");

            let wanted = || !self.port.with(|stream| stream.is_deserted());
            if attempts == ATTEMPTS_MAX || sent && !(repeatable && wanted()) {
                let outcome =
                    if sent || was_sent_before { Outcome::Unknown } else { Outcome::NotSent };
                let message = format!("attempt {attempts} to reach {to} failed: {error}");
                return Err(Unanswered::Finally(
                    Notice::new(StatusCode::BAD_GATEWAY, message),
                    outcome,
                ));
            }
            sleep(FIRST_BACKOFF * (1 << (attempts - 1))).await;
            if sent {
                self.port.hub.setbacks.remember(self.key, attempts);
                return Err(Unanswered::SoFar);
            }
        }
    }

    /// Reads while it writes, because a server may refuse a long request without reading it all.
    async fn attempt(&self, mut socket: Socket, request: Bytes) -> io::Result<Exchange> {
        let mut upload = Upload { unsent: request, done: false };
        let mut received = Vec::new();
        let deserted = async {
            upload.run(&mut socket.writer).await;
            self.port.until(|stream| stream.is_deserted().then_some(())).await;
            sleep(DESERTED_GRACE).await;
        };
        let begun = tokio::select! {
            biased;
            () = deserted => None,
            begun = self.read_head(&mut socket.reader, &mut received) => Some(begun?),
        };
        let Some((answer, head)) = begun else {
            upstreams::close(socket);
            return Err(io::Error::other("the program has closed the connection"));
        };
        Ok(Exchange { socket, upload, answer, head, after_head: received })
    }

    async fn read_head(
        &self,
        reader: &mut Reader,
        received: &mut Vec<u8>,
    ) -> io::Result<(Answer, Vec<u8>)> {
        loop {
            outside::read_more(reader, received).await?;
            if let Some(begun) = Answer::begin(received, self.asks_for_head).map_err(invalid)? {
                return Ok(begun);
            }
            give_way().await;
        }
    }

    async fn finish(&self, exchange: Exchange) {
        let Exchange { mut socket, mut upload, mut answer, head, after_head } = exchange;
        let start = self.port.with(|stream| {
            stream.write(&head);
            self.pass_on(&mut answer, Some(&after_head), stream)
        });
        drop((head, after_head));
        if start.is_ok() {
            let rest_of_upload = async {
                upload.run(&mut socket.writer).await;
                pending().await
            };
            tokio::select! {
                biased;
                () = rest_of_upload => {}
                _ = poll_fn(|cx| self.poll_body(&mut answer, &mut socket.reader, cx)) => {}
            }
        }
        // An answer that has not ended by now is broken by the dropping of the port.
        let repeatable = self.rule.retry == Retry::Idempotent;
        if answer.leaves_connection_reusable() && upload.done && repeatable {
            self.port.hub.upstreams.keep(&self.rule.to, socket);
        } else if answer.is_complete() {
            upstreams::close(socket);
        }
    }

    fn poll_body(
        &self,
        answer: &mut Answer,
        reader: &mut Reader,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let mut demand = self.port.with(|stream| {
            stream.watch(cx.waker());
            stream.demand(self.read_ahead_bytes)
        });
        for _ in 0..READS_PER_TURN {
            match demand {
                Demand::More => {}
                Demand::Full => return Poll::Pending,
                Demand::Gone => return Poll::Ready(Ok(())),
            }
            let read = outside::poll_read(reader, cx, |bytes| {
                let bytes = Some(bytes).filter(|bytes| !bytes.is_empty());
                self.port.with(|stream| self.pass_on(answer, bytes, stream))
            });
            demand = ready!(read)?.map_err(invalid)?;
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Hands the program the next bytes of the body, or the news that the server has closed.
    fn pass_on(
        &self,
        answer: &mut Answer,
        bytes: Option<&[u8]>,
        stream: &mut Stream,
    ) -> Result<Demand, Malformed> {
        match bytes {
            Some(bytes) => answer.push(bytes, |bytes| stream.write(bytes))?,
            None => answer.handle_close(|bytes| stream.write(bytes))?,
        }
        if answer.is_complete() {
            stream.end(Ending::Clean);
        }
        Ok(stream.demand(self.read_ahead_bytes))
    }
}

struct Upload {
    unsent: Bytes,
    done: bool,
}

impl Upload {
    /// Cancel safe. A failure is left for the reader to find, as an answer may come before it.
    async fn run(&mut self, writer: &mut (dyn AsyncWrite + Send + Unpin)) {
        while !self.unsent.is_empty() {
            let slice = &self.unsent[..self.unsent.len().min(SLICE_BYTES)];
            let Ok(count @ 1..) = writer.write(slice).await else { return };
            self.unsent.advance(count);
            if !self.unsent.is_empty() {
                give_way().await;
            }
        }
        // An empty view would keep the whole prompt alive for as long as the answer streams.
        self.unsent = Bytes::new();
        self.done = writer.flush().await.is_ok();
    }
}

fn invalid(problem: Malformed) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}
