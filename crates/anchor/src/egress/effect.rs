//! One effect, from the first byte of its request to the last of its answer.
//!
//! A request may be sent again only until the answer's head has been passed on. After that, the
//! guest would read the start of one answer and the end of another.
//!
//! A stream reaches the server at most once. If that fails, the stream is ended as in doubt, and the
//! program opens another. So attempts are counted in its journal, where no anchor's death loses them,
//! and each stream says which attempt it is.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use driftwood_http::{Malformed, Notice, Outcome, StatusCode};
use driftwood_net::Socket;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{EgressRule, ProgramId, Retry};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::answer::{Answer, RequestInfo};
use super::request::Outgoing;
use super::secrets::Secrets;
use super::upstreams;
use crate::hub::Port;
use crate::outside;
use crate::scheduler::yield_turn;
use crate::switchboard::{Demand, Output, Stream};

/// A dial that fails reaches no server, so the anchor repeats it without telling the program.
const DIALS_MAX: u8 = 8;
/// Doubles each time, so that all the dials, or all the attempts, outlast a server's restart.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// How long a server has to read a request whose answer nobody waits for any more.
const ABANDONED_UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Servers drop a request whose sender has already gone, so a guest's last one gets a moment.
const ABANDONED_GRACE: Duration = Duration::from_secs(1);
/// How much of a prompt is copied or written before other tasks get a turn.
const SLICE_BYTES: usize = 64 << 10;
const READS_PER_TURN: usize = 4;

type Reader = dyn AsyncRead + Send + Unpin;
type Writer = dyn AsyncWrite + Send + Unpin;

pub async fn perform(port: Port, rule: EgressRule, key: String, attempt: u8) {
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
        program: port.with(|stream| stream.program()),
        rule: &rule,
        attempt,
        read_ahead_bytes: port.read_ahead_bytes(),
    };
    let start = async {
        let (request, info) = request.map_err(NoAnswer::Unsent)?;
        effect.start(request, info).await
    };
    let started = tokio::select! {
        biased;
        () = port.until(|stream| stream.is_cut().then_some(())) => return,
        started = start => started,
    };
    let (notice, outcome) = match started {
        Ok(exchange) => return effect.finish(exchange).await,
        Err(NoAnswer::Retryable) => return port.with(|stream| stream.cut(Failure::Unknown)),
        Err(NoAnswer::Unsent(notice)) => (notice, effect.earlier_attempts()),
        Err(NoAnswer::InDoubt(notice)) => (notice, Outcome::Unknown),
    };
    port.with(|stream| {
        stream.write(&notice.to_guest(outcome, !asks_for_head));
        stream.end(Ending::Clean);
    });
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
        // Refuse rather than wait for memory: if half-received requests held all of it, none could
        // finish.
        if !port.charge(outgoing.held_bytes()) {
            let message = "the anchor holds too many large requests";
            outgoing.refuse(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message));
        }
        yield_turn().await;
    }
}

struct Effect<'a> {
    port: &'a Port,
    program: ProgramId,
    rule: &'a EgressRule,
    attempt: u8,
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

enum NoAnswer {
    /// The program should send the effect again.
    Retryable,
    /// This attempt reached no server. Earlier attempts may have.
    Unsent(Notice),
    /// It may have reached the server, and is not to be sent again.
    InDoubt(Notice),
}

/// Why an attempt that had a connection gave the guest no answer.
enum AttemptError {
    Lost(io::Error),
    /// The server did answer, so asking again would only repeat the effect.
    Unreadable(Malformed),
}

impl Effect<'_> {
    /// The outcome to assume for earlier attempts, which may have gone through other anchors.
    fn earlier_attempts(&self) -> Outcome {
        if self.attempt > 1 { Outcome::Unknown } else { Outcome::NotSent }
    }

    /// A server may close an idle connection just as we write. Only a request that can be repeated
    /// takes that risk, and only once.
    fn idle_connection(&self, info: RequestInfo) -> Option<Socket> {
        let may_risk = self.rule.retry == Retry::Idempotent && self.attempt == 1;
        let reuse = || self.port.hub.upstreams.reuse(self.program, &self.rule.to);
        (may_risk && !info.in_isolation).then(reuse).flatten()
    }

    async fn start(&self, request: Bytes, info: RequestInfo) -> Result<Exchange, NoAnswer> {
        let (to, attempt) = (&self.rule.to, self.attempt);
        let notice = |message| Notice::new(StatusCode::BAD_GATEWAY, message);
        let socket = match self.idle_connection(info) {
            Some(socket) => socket,
            None => self.dial().await.map_err(|error| {
                NoAnswer::Unsent(notice(format!("cannot connect to {to}: {error}")))
            })?,
        };
        let error = match self.send(socket, request, info).await {
            Ok(exchange) => return Ok(exchange),
            Err(AttemptError::Lost(error)) => error,
            Err(AttemptError::Unreadable(problem)) => {
                let message = format!("{to} gave an answer that cannot be passed on: {problem}");
                return Err(NoAnswer::InDoubt(notice(message)));
            }
        };
        tracing::debug!(%to, attempt, %error, "an attempt failed");
        // The program would give up by itself, but could not say what went wrong.
        let is_last = attempt >= self.rule.retry.attempts_max();
        if is_last || self.port.with(|stream| stream.is_closed_by_program()) {
            let message = format!("{to} gave no answer to attempt {attempt}: {error}");
            return Err(NoAnswer::InDoubt(notice(message)));
        }
        back_off(attempt).await;
        Err(NoAnswer::Retryable)
    }

    async fn dial(&self) -> io::Result<Socket> {
        let mut dials = 1;
        loop {
            match self.port.hub.upstreams.dial(&self.rule.to).await {
                Err(error) if dials < DIALS_MAX => {
                    tracing::debug!(to = %self.rule.to, dials, %error, "cannot connect");
                }
                dialled => return dialled,
            }
            back_off(dials).await;
            dials += 1;
        }
    }

    /// Reads while it writes, because a server may refuse a long request without reading it all.
    ///
    /// It waits for as long as the guest does: a tool may work for hours before it responds, and
    /// giving up would run it again. TCP keepalive ends the wait if the server's machine is gone.
    async fn send(
        &self,
        mut socket: Socket,
        request: Bytes,
        info: RequestInfo,
    ) -> Result<Exchange, AttemptError> {
        let mut upload = Upload { unsent: request, done: false };
        let mut received = Vec::new();
        let abandoned = async {
            tokio::select! {
                biased;
                never = upload.run_and_wait(&mut socket.writer, self.port) => match never {},
                () = self.port.until(|stream| stream.is_closed_by_program().then_some(())) => {}
            }
            _ = timeout(ABANDONED_UPLOAD_TIMEOUT, upload.run(&mut socket.writer, self.port)).await;
            sleep(ABANDONED_GRACE).await;
        };
        let begun = tokio::select! {
            biased;
            () = abandoned => None,
            begun = self.read_head(&mut socket.reader, &mut received, info) => Some(begun?),
        };
        let Some((answer, head)) = begun else {
            if upload.done {
                upstreams::close(socket);
            }
            return Err(AttemptError::Lost(io::Error::other(
                "the program has closed the connection",
            )));
        };
        Ok(Exchange { socket, upload, answer, head, after_head: received })
    }

    async fn read_head(
        &self,
        reader: &mut Reader,
        received: &mut Vec<u8>,
        info: RequestInfo,
    ) -> Result<(Answer, Vec<u8>), AttemptError> {
        loop {
            outside::read_more(reader, received).await.map_err(AttemptError::Lost)?;
            let begun = Answer::begin(received, info, self.earlier_attempts());
            if let Some(begun) = begun.map_err(AttemptError::Unreadable)? {
                return Ok(begun);
            }
            yield_turn().await;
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
            tokio::select! {
                biased;
                never = upload.run_and_wait(&mut socket.writer, self.port) => match never {},
                _ = poll_fn(|cx| self.poll_body(&mut answer, &mut socket.reader, cx)) => {}
            }
        }
        // If the answer is incomplete, dropping the port ends its stream with an error.
        let repeatable = self.rule.retry == Retry::Idempotent;
        if answer.leaves_connection_reusable() && upload.done && repeatable {
            self.port.hub.upstreams.keep(self.program, &self.rule.to, socket);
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

    /// Hands the program the next bytes of the body, or `None` once the server has closed.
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
    async fn run(&mut self, writer: &mut Writer, port: &Port) {
        while !self.unsent.is_empty() {
            let slice = &self.unsent[..self.unsent.len().min(SLICE_BYTES)];
            let Ok(count @ 1..) = writer.write(slice).await else { return };
            self.unsent.advance(count);
            if !self.unsent.is_empty() {
                yield_turn().await;
            }
        }
        // An empty view would keep the whole prompt alive for as long as the answer streams.
        self.unsent = Bytes::new();
        port.charge(0);
        self.done = writer.flush().await.is_ok();
    }

    /// Uploads and then never returns, so that the other branch of a `select!` decides when to
    /// stop.
    async fn run_and_wait(&mut self, writer: &mut Writer, port: &Port) -> Infallible {
        self.run(writer, port).await;
        pending().await
    }
}

async fn back_off(failures: u8) {
    sleep(FIRST_BACKOFF * (1 << failures.saturating_sub(1))).await;
}

fn invalid(problem: Malformed) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}
