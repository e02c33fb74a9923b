//! One effect, from the first byte of its request to the last of its answer.
//!
//! A request may be sent again only until the answer's head has been passed on. After that, the
//! guest would read the start of one answer and the end of another. Some answers can then be
//! [taken up again](resuming), by a stream that goes through the same stages.
//!
//! A stream sends its effect at most once. If that fails, the stream is ended as in doubt, and the
//! program opens another. So attempts are counted in its journal, where no anchor's death loses them,
//! and each stream says which attempt it is.

mod calls;
mod closed;
mod failures;

use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use driftwood_http::{Malformed, Notice, Response, ResponseReader, StatusCode};
use driftwood_net::within;
use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{EgressRule, FormatLevel, Retry};
use driftwood_tasks::yield_turn;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::answer::{Answer, RequestInfo};
use super::offers::Offer;
use super::reply::Reply;
use super::request::{Grant, Outgoing};
use super::resuming::{
    self, ASKED_PAUSE_MAX, Break, Cursor, Events, Includes, Next, Protocol, Retries, Setback, Wait,
};
use super::secrets::Secrets;
use super::upload::{SLICE_BYTES, Upload};
use super::watching::Watching;
use super::{dial_once, log_refusal, own_ticket, upstreams};
use crate::handover::Task;
use crate::hub::Port;
use crate::outside;
use crate::switchboard::{Close, Demand, Output, Stream};
use crate::wire::Wire;

/// A dial that fails reaches no server, so the anchor repeats it without telling the program.
const DIALS_MAX: u8 = 8;
/// Doubles each time, so that all the dials, or all the attempts, outlast a server's restart.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// How long a first dial goes on whatever the guest does. It ends before TCP repeats a lost SYN.
const FIRST_DIAL_GRACE: Duration = Duration::from_millis(800);
const READS_PER_TURN: usize = 4;

/// All that outlasts a wait is kept here, so that the task can be stopped at any one and go on in
/// another process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Effect {
    rule: EgressRule,
    attempt: u8,
    interface: FormatLevel,
    follow_up: Option<FollowUp>,
    stage: Stage,
    /// The latest, if it is a call to a child.
    pub offer: Option<Box<Offer>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    /// Nothing is sent before the request is whole: a server must not act on half of one.
    Receiving {
        key: String,
        outgoing: Box<Outgoing>,
    },
    Dialling {
        key: String,
        request: Bytes,
        info: RequestInfo,
        failures: u8,
    },
    Asking(Question),
    Answering(Reply),
    /// The server has accepted a closed request before it had all of it.
    Delivering(Upload),
    /// The attempt has failed, and the program is to make another after a pause.
    BackingOff,
}

/// A request whose answer has not begun.
#[derive(Clone, Serialize, Deserialize)]
struct Question {
    upload: Upload,
    info: RequestInfo,
    received: ResponseReader,
    includes: Includes,
    /// Whether its connection has been idle, so that the server may close that unread.
    is_reused: bool,
}

impl Effect {
    pub fn new(
        rule: EgressRule,
        key: String,
        attempt: u8,
        interface: FormatLevel,
        follow_up: Option<FollowUp>,
    ) -> Self {
        Self {
            rule,
            attempt,
            interface,
            follow_up,
            stage: Stage::Receiving { key, outgoing: Box::default() },
            offer: None,
        }
    }

    pub fn needs_socket(&self) -> bool {
        matches!(self.stage, Stage::Asking(_) | Stage::Answering(_) | Stage::Delivering(_))
    }
}

/// Carries the effect on from its present stage.
pub fn resume(port: Port, mut wire: Option<Wire>, mut effect: Effect) {
    port.hub.clone().scheduler.spawn(async move {
        let Effect { rule, attempt, interface, follow_up, stage, offer } = &mut effect;
        let attempt = Attempt {
            port: &port,
            rule,
            number: *attempt,
            interface: *interface,
            follow_up: follow_up.as_ref(),
            server: Mutex::default(),
            offer: Mutex::new(offer),
        };
        // What an earlier stream or process has seen of the server is not known here.
        if attempt.number > 1 || !matches!(stage, Stage::Receiving { .. }) {
            attempt.server.lock().may_have_accepted = true;
        }
        let child = || attempt.at_child().map(|it| it.child());
        let ended = port.hub.gate.unless_frozen(pin!(async {
            tokio::select! {
                biased;
                ended = attempt.run(stage, &mut wire) => ended,
                never = closed::report_child_behind(&port, child), if rule.to.app().is_some() => never,
            }
        })).await;
        if ended.is_none() {
            port.park(wire, Task::Effect(Box::new(effect)));
        }
    });
}

struct Attempt<'a> {
    port: &'a Port,
    rule: &'a EgressRule,
    number: u8,
    interface: FormatLevel,
    follow_up: Option<&'a FollowUp>,
    server: Mutex<Observed>,
    offer: Mutex<&'a mut Option<Box<Offer>>>,
}

/// What this process has seen of the server.
#[derive(Default)]
struct Observed {
    asked_pause: Duration,
    retries: Retries,
    /// The request for the rest of an answer, which has no effect and can be made again.
    resumption: Option<(Bytes, RequestInfo)>,
    /// It may have acted on that request, and taken the answer off an earlier stream that is still open.
    may_have_accepted: bool,
}

/// Why an attempt that had a connection gave the guest no answer.
enum AttemptError {
    Lost(io::Error),
    /// The server did answer, so asking again would only repeat the effect.
    Unreadable(Malformed),
}

/// Each step returns the next stage, or nothing once the effect is over. All are cancel safe.
impl Attempt<'_> {
    async fn run(&self, stage: &mut Stage, wire: &mut Option<Wire>) -> Option<()> {
        loop {
            *stage = match stage {
                Stage::Receiving { key, outgoing } => self.receive(key, outgoing).await?,
                Stage::Dialling { key, request, info, failures } => {
                    let idle = self.reuse(*info, *failures);
                    let is_reused = idle.is_some();
                    *wire = Some(match self.rule.to.app() {
                        _ if is_reused => idle?,
                        // Boxed, or every effect's task would carry the room for it.
                        Some(app) => {
                            let call = self.call(app, key, request, info, *failures);
                            self.unless_cut(Box::pin(call)).await?
                        }
                        None if self.rule.to.is_own_host() => {
                            self.unless_cut(Box::pin(self.get_ticket(request, *info))).await?
                        }
                        None => self.unless_cut(self.dial(*info, failures)).await?,
                    });
                    self.server.lock().resumption =
                        self.resumed().map(|_| (request.clone(), *info));
                    let dialect = self.rule.resume.filter(|_| info.is_resumable);
                    let includes = dialect.map(|it| Includes::of(it, request)).unwrap_or_default();
                    let upload = Upload::new(std::mem::take(request));
                    Stage::Asking(Question {
                        upload,
                        info: *info,
                        received: ResponseReader::default(),
                        includes,
                        is_reused,
                    })
                }
                Stage::Asking(question) => self.unless_cut(self.ask(question, wire)).await?,
                Stage::Answering(reply) => self.finish(reply, wire).await?,
                Stage::Delivering(upload) => self.unless_cut(self.deliver(upload, wire)).await?,
                Stage::BackingOff => self.unless_cut(self.ask_for_another()).await?,
            };
        }
    }

    async fn unless_cut<T>(&self, step: impl Future<Output = Option<T>>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.port.until(|stream| stream.is_cut().then_some(())) => None,
            next = step => next,
        }
    }

    async fn receive(&self, key: &str, outgoing: &mut Outgoing) -> Option<Stage> {
        // No executor is let in before there are settings.
        let settings = self.port.hub.current_settings().unwrap_or_default();
        let own = self.port.own_secrets(&settings.url_key);
        let secrets = Secrets { all: &settings.secrets, own: own.as_ref(), app: self.port.app() };
        let grant = Grant { rule: self.rule, key, secrets, follow_up: self.follow_up };
        loop {
            let step = self.port.until(|stream| match stream.output() {
                Output::Pending => None,
                Output::Ended(ending) => Some(Some(ending)),
                Output::Bytes(bytes) => {
                    let count = bytes.len().min(SLICE_BYTES);
                    outgoing.push(&bytes[..count], &grant);
                    stream.consume(count);
                    Some(None)
                }
            });
            match step.await {
                None => {}
                Some(Ending::Clean) => break,
                Some(Ending::Broken(_)) => return self.cut(Failure::Aborted),
            }
            // Refuse rather than wait for memory: if half-received requests held all of it, none
            // could finish.
            if !self.port.charge(outgoing.held_bytes()) {
                let message = "the anchor holds too many large requests";
                outgoing.refuse(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message));
            }
            yield_turn().await;
        }
        let for_head = outgoing.asks_for_head();
        match std::mem::take(outgoing).finish() {
            Ok(_)
                if self
                    .rule
                    .resume
                    .zip(self.follow_up)
                    .is_some_and(|(dialect, it)| resuming::is_needless(dialect, it)) =>
            {
                self.answer(&resuming::end_of_answer())
            }
            Ok((request, mut info)) => {
                info.is_resumable |= self.resumed().is_some();
                Some(Stage::Dialling { key: key.to_owned(), request, info, failures: 0 })
            }
            Err(notice) => self.refuse(&notice, for_head),
        }
    }

    async fn get_ticket(&self, request: &[u8], info: RequestInfo) -> Option<Wire> {
        match own_ticket::handle(self.port, request).await {
            Ok(answer) => self.answer(&answer),
            Err(notice) => self.refuse(&notice, info.for_head),
        }
    }

    /// A server may close an idle connection just as we write. Only a request that can be repeated takes
    /// that risk, only once, and only if its guest will wait to find out.
    fn reuse(&self, info: RequestInfo, failures: u8) -> Option<Wire> {
        let is_first_dial = self.number == 1 && failures == 0;
        let has_paused = !self.server.lock().asked_pause.is_zero();
        let (program, is_awaited) =
            self.port.with(|it| (it.program(), !closed::is_unawaited(it) && !it.is_cut()));
        let may_risk = self.rule.retry != Retry::Never && is_first_dial && !has_paused;
        (may_risk && is_awaited && !info.in_isolation)
            .then(|| self.port.hub.upstreams.reuse(program, self.rule))?
    }

    async fn dial(&self, info: RequestInfo, failures: &mut u8) -> Option<Wire> {
        let (to, pause) = (&self.rule.to, std::mem::take(&mut self.server.lock().asked_pause));
        if !pause.is_zero() {
            sleep(pause).await;
        }
        loop {
            let is_first = *failures == 0 && self.number == 1;
            let dialled = tokio::select! {
                biased;
                () = self.until_cancelled(is_first) => return None,
                dialled = dial_once(self.port, self.rule) => dialled,
            };
            let error = match dialled {
                Ok(wire) => return Some(wire),
                Err(error) => error,
            };
            *failures += 1;
            if *failures >= DIALS_MAX || error.kind() == io::ErrorKind::PermissionDenied {
                let notice = bad_gateway(format!("cannot connect to {to}: {error}"));
                return self.explain(&notice, self.earlier_attempts(), info.for_head);
            }
            sleep(backoff(*failures)).await;
        }
    }

    /// Ready once a request that has no connection yet must not be sent: the guest has given it up,
    /// or its host has.
    ///
    /// A guest's own `connect` never waits, so a short timeout may end where it would natively have
    /// sent the request. The first dial stands for that `connect`.
    async fn until_cancelled(&self, is_first_dial: bool) {
        if matches!(self.follow_up, Some(FollowUp::Cancel { .. })) {
            return pending().await;
        }
        if is_first_dial {
            sleep(FIRST_DIAL_GRACE).await;
        }
        let is_cancelled =
            |it: &Stream| it.close() == Some(Close::GivenUp) || it.is_closed_by_program();
        self.port.until(|stream| is_cancelled(stream).then_some(())).await;
    }

    async fn ask(&self, question: &mut Question, wire: &mut Option<Wire>) -> Option<Stage> {
        let (to, attempt, for_head) = (&self.rule.to, self.number, question.info.for_head);
        let protocol = question.info.protocol;
        let is_limited = self.resumed().is_some_and(|(_, at)| Wait::after(protocol, &at).is_some());
        let head = tokio::select! {
            biased;
            head = self.await_head(question, wire.as_mut()?) => head,
            never = self.forget_taken_call() => never,
            () = sleep(Wait::Progress.limit()), if is_limited => {
                Some(Err(AttemptError::Lost(io::ErrorKind::TimedOut.into())))
            }
        };
        let is_refused = matches!(&head, Some(Ok((answer, _))) if is_turned_down(answer));
        self.server.lock().may_have_accepted |= self.resumed().is_some() && !is_refused;
        let (setback, error) = match head {
            Some(Ok((answer, head))) if answer.has_events() || self.resumed().is_none() => {
                return self.begin_reply(question, answer, head, wire);
            }
            Some(Ok((answer, head))) => {
                let (status, pause) = (answer.status(), retry_after(&head));
                self.server.lock().asked_pause = pause.unwrap_or_default();
                let setback = match status {
                    204 => Setback::NoContent,
                    408 | 409 | 429 | 500 | 502.. => Setback::Outage,
                    _ => Setback::Refusal,
                };
                (setback, io::Error::other(format!("status {status}")))
            }
            Some(Err(AttemptError::Unreadable(problem))) => {
                let message = format!("{to} gave an answer that cannot be passed on: {problem}");
                return self.explain(&bad_gateway(message), self.in_doubt(), for_head);
            }
            Some(Err(AttemptError::Lost(error))) => match error.kind() {
                io::ErrorKind::TimedOut => (Setback::Silence, error),
                _ => (Setback::Outage, error),
            },
            None => {
                wire.take_if(|_| question.upload.is_done()).into_iter().for_each(upstreams::close);
                (Setback::Refusal, io::Error::other("the program has closed the connection"))
            }
        };
        *wire = None;
        tracing::debug!(%to, attempt, %error, "an attempt failed");
        let message = format!("{to} gave no answer to attempt {attempt}: {error}");
        if self.resumed().is_some() {
            return self.handle_setback(setback, protocol, &message);
        }
        if self.at_child().is_some_and(|it| it.is_journaled()) {
            self.port.with(closed::confirm);
        }
        if self.port.with(|stream| closed::is_confirmed(stream)) {
            return None;
        }
        let turned_away = self.offer.lock().clone().filter(|it| it.at_child.is_turned_away());
        if let Some(offer) = turned_away {
            return self.offer_again(*offer);
        }
        if self.is_last() {
            return self.explain(&bad_gateway(message), self.in_doubt(), for_head);
        }
        Some(Stage::BackingOff)
    }

    /// The program would give up by itself after this attempt, but could not say what went wrong.
    fn is_last(&self) -> bool {
        let has_run_out = self.number >= self.rule.retry.attempts_max();
        self.port.with(|stream| match stream.close() {
            _ if stream.is_closed_by_program() => true,
            Some(Close::GivenUp) => true,
            Some(Close::Sent) if self.rule.to.app().is_some() => false,
            Some(Close::Sent) | None => has_run_out,
        })
    }

    fn begin_reply(
        &self,
        question: &mut Question,
        answer: Answer,
        mut head: Vec<u8>,
        wire: &mut Option<Wire>,
    ) -> Option<Stage> {
        let events = self.rule.resume.filter(|_| answer.has_events()).map(|dialect| {
            let (head, protocol) = (std::mem::take(&mut head), question.info.protocol);
            Box::new(match self.resumed() {
                Some((id, cursor)) => {
                    Events::resume(dialect, protocol, id, cursor, &self.server.lock().retries)
                }
                None => {
                    Events::begin(dialect, protocol, std::mem::take(&mut question.includes), head)
                }
            })
        });
        let upload = std::mem::take(&mut question.upload);
        let is_early = answer.is_success() && !upload.is_delivered(wire.as_ref()?);
        if is_early && self.port.with(|stream| stream.close().is_some()) {
            return Some(Stage::Delivering(upload));
        }
        let (held, inflater) = (is_early.then(Vec::new), answer.inflater());
        let mut reply = Reply { upload, answer, held, events, inflater };
        let after_head = Some(question.received.rest());
        match self.port.with(|stream| reply.pass_on(&head, after_head, stream)) {
            Ok(()) => Some(Stage::Answering(reply)),
            Err(cause) => self.handle_break(&mut reply, &cause, wire),
        }
    }

    /// If it returns nothing, dropping the port ends the stream with an error.
    fn handle_break(
        &self,
        reply: &mut Reply,
        cause: &Break,
        wire: &mut Option<Wire>,
    ) -> Option<Stage> {
        const STRAYS: &str = "the server did not go on where it had stopped";
        *wire = None;
        let events = reply.events.as_ref()?;
        let (has_advanced, asked_pause) = (events.has_advanced(), events.retry());
        let (protocol, left_out) = (events.protocol(), events.left_out());
        self.server.lock().asked_pause = asked_pause;
        left_out.into_iter().for_each(|it| self.server.lock().retries.handle_left_out(it));
        match cause {
            Break::Splice if has_advanced => self.give_up(STRAYS),
            Break::Splice => self.handle_setback(Setback::Refusal, protocol, STRAYS),
            Break::Offer { name, is_blank } => {
                let offer = Setback::Offer { name: name.clone(), is_blank: *is_blank };
                self.handle_setback(offer, protocol, STRAYS)
            }
            Break::Cut if events.has_news() => {
                let is_whole = self.port.with(|stream| reply.handle_cut(stream));
                (!is_whole && !asked_pause.is_zero()).then_some(Stage::BackingOff)
            }
            Break::Cut if self.resumed().is_some() => {
                let is_put_off = left_out.is_some() || protocol == Protocol::McpCall;
                let setback = if is_put_off { Setback::Deferral } else { Setback::Outage };
                let why = "the server has ended the rest before any event";
                self.handle_setback(setback, protocol, why)
            }
            Break::Cut if protocol == Protocol::Model => {
                // It runs in the background, and another attempt would run beside it.
                let message = format!("{} accepted it, and sent no event", self.rule.to);
                self.explain(&bad_gateway(message), self.in_doubt(), false)
            }
            Break::Cut => Some(Stage::BackingOff),
        }
    }

    /// The request for the rest of an answer has brought no event.
    fn handle_setback(&self, setback: Setback, protocol: Protocol, why: &str) -> Option<Stage> {
        let Some((_, at)) = self.resumed() else { return self.give_up(why) };
        let (next, resumption) = {
            let Observed { asked_pause, retries, resumption, .. } = &mut *self.server.lock();
            *asked_pause = at.retry.max(*asked_pause);
            (retries.handle(setback, protocol, &at, *asked_pause), resumption.take())
        };
        match (next, resumption) {
            (Next::Finish, _) => self.answer(&resuming::end_of_answer()),
            (Next::Repeat(pause), Some((request, info))) => {
                self.server.lock().asked_pause = pause;
                Some(Stage::Dialling { key: String::new(), request, info, failures: 0 })
            }
            (Next::Repeat(_) | Next::NewAttempt, _) if !self.is_last() => Some(Stage::BackingOff),
            _ => self.give_up(why),
        }
    }

    /// The answer that this attempt takes up again, and where.
    fn resumed(&self) -> Option<(&str, Cursor)> {
        let FollowUp::Resume { id, cursor } = self.follow_up? else { return None };
        Some((id, Cursor::parse(self.rule.resume?, cursor)?))
    }

    /// The guest is in the middle of an answer, where it can only be told that the connection broke.
    fn give_up<T>(&self, why: &str) -> Option<T> {
        log_refusal(self.port, self.rule, &format!("cannot resume or cancel an answer: {why}"));
        self.count_failure(self.in_doubt());
        let is_untouched = !self.server.lock().may_have_accepted;
        self.cut(if is_untouched { Failure::Unreachable } else { Failure::Aborted });
        None
    }

    /// Reads while it writes, because a server may refuse a long request without reading it all.
    fn poll_head(
        &self,
        Question { upload, info, received, .. }: &mut Question,
        wire: &mut Wire,
        cx: &mut Context<'_>,
    ) -> Poll<Head> {
        upload.advance(wire, self.port, cx);
        let read = outside::poll_read(wire, cx, |bytes| {
            received.push(bytes);
            bytes.len()
        });
        if ready!(read).map_err(AttemptError::Lost)? == 0 {
            return Poll::Ready(Err(AttemptError::Lost(outside::closed())));
        }
        let offer = self.offer.lock();
        let callee = offer.as_ref().map(|it| &it.callee);
        let begun = Answer::begin(received, *info, self.earlier_attempts(), callee);
        if let Some(begun) = begun.map_err(AttemptError::Unreadable)? {
            return Poll::Ready(Ok(begun));
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    async fn finish(&self, reply: &mut Reply, wire: &mut Option<Wire>) -> Option<Stage> {
        let (open, read_ahead_bytes) = (wire.as_mut()?, self.port.read_ahead_bytes());
        let mut watching = Watching::new(open);
        let read = loop {
            let wait = reply.wait();
            let reading = poll_fn(|cx| {
                reply.upload.advance(open, self.port, cx);
                match self.poll_body(reply, (open, &mut watching), read_ahead_bytes, cx) {
                    Poll::Pending if reply.wait() != wait => Poll::Ready(None),
                    Poll::Pending => {
                        watching.follow(self.port.with(|stream| {
                            // Under a limit, bytes that are left unread would pass for silence.
                            if wait.is_some() {
                                stream.read_as_it_comes()
                            } else {
                                stream.handle_drained()
                            }
                            stream.reading()
                        }));
                        Poll::Pending
                    }
                    read => read.map(Some),
                }
            });
            let read = match wait {
                Some(wait) => within(&mut wait.limit(), reading).await.map_err(|_| wait),
                None => Ok(reading.await),
            };
            let is_full = |stream: &mut Stream| stream.demand(read_ahead_bytes) == Demand::Full;
            match read {
                Ok(Some(read)) => break read,
                Ok(None) => {}
                // The server was not being read, so its silence shows nothing.
                Err(_) if self.port.with(is_full) => {}
                Err(Wait::FirstEvent | Wait::Repeats) => {
                    self.port.with(|stream| reply.release(stream))
                }
                Err(Wait::Progress | Wait::Remainder) => {
                    *wire = None;
                    let why = "the server neither goes on nor ends, so it may not be whole";
                    return self.handle_setback(
                        Setback::Silence,
                        reply.events.as_ref()?.protocol(),
                        why,
                    );
                }
            }
        };
        drop(watching);
        if let Err(cause) = read {
            return self.handle_break(reply, &cause, wire);
        }
        let is_complete = reply.is_complete();
        let Reply { upload, answer, held, .. } = reply;
        if let Some(held) = held {
            tokio::select! {
                biased;
                is_delivered = upload.deliver(open, self.port) => is_delivered.then_some(())?,
                () = self.until_closing() => return None,
            }
            if is_complete {
                self.answer::<()>(held);
            }
        }
        // If the answer is incomplete, dropping the port ends its stream with an error.
        let (wire, repeatable) = (wire.take()?, self.rule.retry != Retry::Never);
        if answer.leaves_connection_reusable() && upload.is_done() && repeatable {
            let program = self.port.with(|stream| stream.program());
            self.port.hub.upstreams.keep(program, self.rule, wire);
        } else if answer.is_complete() {
            upstreams::close(wire);
        }
        None
    }

    /// Ready at a drain's deadline.
    async fn until_closing(&self) {
        let is_closing = Output::Ended(Ending::Broken(Failure::AnchorLost));
        self.port.until(|stream| (stream.output() == is_closing).then_some(())).await;
    }

    fn poll_body(
        &self,
        reply: &mut Reply,
        (wire, watching): (&mut Wire, &mut Watching),
        read_ahead_bytes: usize,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(), Break>> {
        let (mut demand, reading) = self.port.with(|stream| {
            stream.watch(cx.waker());
            if reply.held.is_none() {
                closed::confirm(stream);
            }
            (stream.demand(read_ahead_bytes), stream.reading())
        });
        watching.follow(reading);
        for _ in 0..READS_PER_TURN {
            match demand {
                _ if reply.is_complete() => return Poll::Ready(Ok(())),
                Demand::More => {}
                Demand::Full => return Poll::Pending,
                Demand::Gone => return Poll::Ready(Ok(())),
            }
            let is_behind = reply.is_behind();
            let mut pass_on = |bytes: Option<&[u8]>| {
                self.port.with(|stream| {
                    reply.pass_on(&[], bytes, stream).map(|()| stream.demand(read_ahead_bytes))
                })
            };
            demand = if is_behind {
                pass_on(Some(&[]))?
            } else {
                let read = outside::poll_read(wire, cx, |bytes| {
                    pass_on(Some(bytes).filter(|bytes| !bytes.is_empty()))
                });
                ready!(read).map_err(|_| Break::Cut)??
            };
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    async fn ask_for_another(&self) -> Option<Stage> {
        let asked_pause = self.server.lock().asked_pause.min(ASKED_PAUSE_MAX);
        sleep(backoff(self.number).max(asked_pause)).await;
        self.cut(Failure::Unknown)
    }

    /// Ends the effect with an answer of the anchor's own.
    fn answer<T>(&self, answer: &[u8]) -> Option<T> {
        self.port.with(|stream| {
            stream.write(answer);
            stream.end(Ending::Clean);
        });
        None
    }

    fn cut(&self, failure: Failure) -> Option<Stage> {
        self.port.with(|stream| stream.cut(failure));
        None
    }
}

/// The start of an answer, and its head as the guest sees it.
type Head = Result<(Answer, Vec<u8>), AttemptError>;

/// Whether a request for an answer's rest has had no effect. A server or a proxy may fail after it has.
fn is_turned_down(answer: &Answer) -> bool {
    !answer.has_events() && !matches!(answer.status(), 500 | 502 | 504..)
}

fn bad_gateway(message: String) -> Notice {
    Notice::new(StatusCode::BAD_GATEWAY, message)
}

fn backoff(failures: u8) -> Duration {
    FIRST_BACKOFF * (1 << failures.saturating_sub(1).min(DIALS_MAX - 1))
}

/// A date is taken by the server's own clock.
fn retry_after(head: &[u8]) -> Option<Duration> {
    let (Response { headers, .. }, _) = Response::parse(head).ok()??;
    let value = |name| str::from_utf8(headers.values(name).next()?).ok();
    let date = |name| httpdate::parse_http_date(value(name)?).ok();
    match value("retry-after")?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => date("retry-after")?.duration_since(date("date")?).ok(),
    }
}
