//! Moves bytes both ways between a socket and a stream, as a [`Session`] directs.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use driftwood_protocol::stream::{Ending, Failure};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::handover::Task;
use crate::hub::Port;
use crate::ingress::{self, Visitor};
use crate::linger::Linger;
use crate::outside;
use crate::session::{Session, Shutdown};
use crate::switchboard::Stream;
use crate::wire::Wire;

/// How long a new user waits for a program that has not attached, unless it [waits out the outage](Relay::waits_on).
/// Once the connection has been announced to the program, there is no timeout.
pub const ATTACH_TIMEOUT: Duration = Duration::from_secs(120);
/// A user who has closed its side has most likely gone. It is let in only if there is room at once.
const HUNG_UP_WAIT_MAX: Duration = Duration::from_millis(200);
/// How long a peer has to read the final error and close its side, if the stream was broken off.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A resuming user is absent after two or three such periods of silence. That is later than its client
/// gives a socket up, and well before a server's usual 20 s for a pong have passed.
const SILENCE_PERIOD: Duration = Duration::from_secs(4);

pub fn start(port: Port, wire: Wire, session: Session) {
    resume(
        port,
        wire,
        State { session, reading: true, writing: Writing::Open, waited: Duration::ZERO },
    );
}

pub fn resume(port: Port, wire: Wire, State { session, reading, writing, waited }: State) {
    let hub = port.hub.clone();
    let mut relay = Relay {
        port,
        wire,
        session,
        reading,
        writing,
        timer: Timer::Off,
        began_at: Instant::now(),
        waited,
        waits_since: None,
    };
    hub.clone().scheduler.spawn(async move {
        let ended = hub.gate.unless_frozen(pin!(poll_fn(|cx| relay.poll(cx)))).await;
        let may_reuse = relay.is_ready_for_reuse();
        relay.count_wait(Limit::None);
        let Relay { port, wire, session, reading, writing, waited, .. } = relay;
        if ended.is_none() {
            port.park(
                Some(wire),
                Task::Relay(Box::new(State { session, reading, writing, waited })),
            );
        } else if may_reuse {
            // While the port is held, no handover can have closed the exit.
            let visitor = Visitor { wire, received: session.next_request().to_vec() };
            ingress::await_request(hub.clone(), visitor, hub.gate.exit());
        }
    });
}

/// What is handed over of a [`Relay`].
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub session: Session,
    reading: bool,
    writing: Writing,
    waited: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Writing {
    Open,
    /// The kernel has all output, and the end of it.
    Closed,
    /// The kernel has all output. The reset that is due would destroy what it has not sent yet.
    ResetDue,
    /// The kernel has all of an answer, and another request may follow.
    Answered,
    Failed,
}

/// What limits the connection's life.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Limit {
    None,
    Attach,
    /// How long its request may wait for a turn at this executor, which may change its mind.
    Admission(Duration),
    Close,
    Linger,
    Silence,
}

enum Timer {
    Off,
    Fixed(Limit, Pin<Box<Sleep>>),
    Linger(Box<Linger>, Pin<Box<Sleep>>),
    /// The socket has ended, and the session still holds input for the program.
    LastInput(Pin<Box<Sleep>>),
}

struct Relay {
    port: Port,
    wire: Wire,
    session: Session,
    reading: bool,
    writing: Writing,
    timer: Timer,
    began_at: Instant,
    /// How long its request had waited for room at earlier executors, and since when it has at this one.
    waited: Duration,
    waits_since: Option<Instant>,
}

impl Relay {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            let Timer::LastInput(timer) = &mut self.timer else {
                ready!(self.poll_socket(cx));
                if !self.session.is_tunnel() {
                    return Poll::Ready(());
                }
                self.timer = Timer::LastInput(Box::pin(sleep(self.port.hub.linger)));
                continue;
            };
            let is_done = self.port.with(|stream| {
                stream.watch(cx.waker());
                self.session.handle_socket_end(stream)
            });
            return if is_done { Poll::Ready(()) } else { timer.as_mut().poll(cx) };
        }
    }

    fn poll_socket(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let (more_output, wants_input, limit) = self.port.with(|stream| {
            stream.watch(cx.waker());
            let more_output = self.writing == Writing::Open && self.session.pull(stream);
            (
                more_output,
                self.session.wants_input(stream),
                limit(stream, &self.session, self.writing, self.reading, self.waited),
            )
        });
        self.count_wait(limit);

        let (mut again, had_output) = (false, !self.session.outbox().is_empty());
        if self.writing == Writing::Open {
            match (self.poll_write(cx), self.session.shutdown()) {
                (Poll::Pending, _) => {}
                (Poll::Ready(Ok(())), None) => again = more_output || had_output && !wants_input,
                (Poll::Ready(Ok(())), Some(Shutdown::Reset)) => {
                    (self.writing, again) = (Writing::ResetDue, true);
                }
                (Poll::Ready(Ok(())), Some(Shutdown::Close)) => {
                    (self.writing, again) = (Writing::Closed, true);
                }
                (Poll::Ready(Ok(())), Some(Shutdown::Reuse)) => {
                    (self.writing, again) = (Writing::Answered, true);
                }
                (Poll::Ready(Err(_)), _) => {
                    if self.session.is_tunnel() {
                        return Poll::Ready(());
                    }
                    // Keep reading: the peer may have sent data before it closed.
                    self.port.with(Stream::refuse_output);
                    (self.writing, again) = (Writing::Failed, true);
                }
            }
        } else if had_output {
            self.session.handle_written(self.session.outbox().len());
            again = true;
        }
        if self.reading && wants_input {
            match self.poll_read(cx) {
                Poll::Pending => {}
                Poll::Ready(Ok(())) => again = true,
                Poll::Ready(Err(_)) => return Poll::Ready(()),
            }
        }
        // Before the queue is looked at, so that it cannot empty unnoticed after the last look.
        let is_out_of_time = self.poll_timer(limit, cx).is_ready();
        if self.is_ready_for_reuse() {
            return Poll::Ready(());
        }
        if !matches!(self.writing, Writing::Open | Writing::Answered)
            && self.wire.queued_bytes() == 0
        {
            // Input that arrives at a closed socket is answered with a reset, and on some systems
            // that destroys what the peer has received and not yet read. So the peer closes first.
            if !self.reading || self.writing == Writing::ResetDue {
                return Poll::Ready(());
            }
            self.port.with(Stream::handle_delivered);
        }
        if is_out_of_time {
            let should_move = self.port.hub.is_cut_off.load(Ordering::Relaxed)
                && !self.port.with(|stream| stream.must_stay());
            match limit {
                Limit::Attach if self.waits_on() => self.timer = Timer::Off,
                Limit::Attach => self.port.with(|stream| stream.cut(Failure::Unreachable)),
                Limit::Admission(_) => self.port.with(Stream::refuse),
                Limit::Silence if self.has_waited_in_vain() => {
                    self.port.with(|stream| stream.cut(Failure::Unreachable));
                }
                Limit::Silence if wants_input && self.session.check_silence(should_move) => {
                    self.port.with(Stream::handle_silence);
                    return Poll::Ready(());
                }
                Limit::Silence => {
                    if !wants_input {
                        self.session.probe();
                    }
                    self.timer = Timer::Off;
                }
                Limit::None | Limit::Close | Limit::Linger => return Poll::Ready(()),
            }
            again = true;
        }
        // One round per turn, so that a busy connection cannot keep a thread to itself.
        if again {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// The time in which its program has no executor does not count, since a failover is no reason for a refusal.
    fn count_wait(&mut self, limit: Limit) {
        if let Limit::Admission(_) = limit {
            self.waits_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = self.waits_since.take() {
            self.waited += since.elapsed();
        }
    }

    /// A long sleeper's wake takes as long as an outage of the controllers or the stores. But another anchor may do
    /// better than one that is cut off, and the resuming protocol relies on the limit.
    fn waits_on(&self) -> bool {
        self.reading
            && !self.session.is_tunnel()
            && !self.port.hub.is_cut_off.load(Ordering::Relaxed)
    }

    /// A user who takes a connection up has no such limit: only its program decides when the window has passed.
    fn has_waited_in_vain(&self) -> bool {
        self.began_at.elapsed() >= ATTACH_TIMEOUT
            && self.port.with(|stream| !stream.is_announced() && !stream.is_taken_up())
    }

    /// The stream stays until the answer has arrived, so that a drain or an exit waits for that.
    fn is_ready_for_reuse(&self) -> bool {
        self.writing == Writing::Answered
            && (!self.session.next_request().is_empty() || self.wire.queued_bytes() == 0)
    }

    /// Ready once the outbox, and a clean close if one is due, are out.
    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut writer = Pin::new(&mut self.wire);
        while !self.session.outbox().is_empty() {
            match ready!(writer.as_mut().poll_write(cx, self.session.outbox()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.session.handle_written(count),
            }
            if let Timer::Linger(linger, _) = &mut self.timer {
                linger.handle_write(Instant::now());
            }
        }
        match self.session.shutdown() {
            Some(Shutdown::Close) => writer.poll_shutdown(cx),
            Some(Shutdown::Reset | Shutdown::Reuse) | None => writer.poll_flush(cx),
        }
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        outside::poll_read(&mut self.wire, cx, |bytes| {
            self.reading = !bytes.is_empty();
            self.port.with(|stream| match (bytes, self.writing) {
                // The kernel reports a reset once, and the failed write got it. So this EOF is not
                // a clean end.
                ([], Writing::Failed) => {
                    self.session.handle_input_end(Ending::Broken(Failure::PeerLost), stream);
                }
                ([], _) => self.session.handle_input_end(Ending::Clean, stream),
                _ => self.session.handle_input(bytes, stream),
            });
        })
    }

    /// Ready once the time is up. It starts afresh whenever the kind of `limit` changes.
    fn poll_timer(&mut self, limit: Limit, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            self.timer = match (&mut self.timer, limit) {
                (Timer::Off, Limit::None) => return Poll::Pending,
                (Timer::Fixed(running, timer), _) if *running == limit => {
                    return timer.as_mut().poll(cx);
                }
                (Timer::Linger(linger, timer), Limit::Linger) => {
                    ready!(timer.as_mut().poll(cx));
                    match linger.handle_queue(self.wire.queued_bytes(), Instant::now()) {
                        Some(next) => timer.as_mut().reset(next),
                        None => return Poll::Ready(()),
                    }
                    continue;
                }
                (_, Limit::None) => Timer::Off,
                (_, Limit::Attach) => Timer::Fixed(limit, Box::pin(sleep(ATTACH_TIMEOUT))),
                (_, Limit::Admission(time)) => {
                    let since = self.waits_since.unwrap_or_else(Instant::now);
                    Timer::Fixed(limit, Box::pin(sleep_until(since + time)))
                }
                (_, Limit::Silence) => Timer::Fixed(limit, Box::pin(sleep(SILENCE_PERIOD))),
                (_, Limit::Close) => Timer::Fixed(limit, Box::pin(sleep(CLOSE_TIMEOUT))),
                (_, Limit::Linger) => {
                    let now = Instant::now();
                    let linger = Linger::new(self.port.hub.linger, now);
                    Timer::Linger(Box::new(linger), Box::pin(sleep_until(now)))
                }
            };
        }
    }
}

fn limit(
    stream: &Stream,
    session: &Session,
    writing: Writing,
    reading: bool,
    waited: Duration,
) -> Limit {
    match (writing, stream.is_closed_by_program() || !reading && writing != Writing::Open) {
        _ if stream.is_cut() => Limit::Close,
        _ if stream.is_waiting() && !stream.is_orphaned() => Limit::Admission(if reading {
            stream.patience().saturating_sub(waited)
        } else {
            HUNG_UP_WAIT_MAX
        }),
        _ if session.checks_silence() && !stream.is_orphaned() => Limit::Silence,
        (Writing::Failed, true) => Limit::Close,
        (Writing::ResetDue | Writing::Answered, _) | (_, true) => Limit::Linger,
        _ if !stream.is_announced() => Limit::Attach,
        _ => Limit::None,
    }
}
