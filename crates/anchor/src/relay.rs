//! Moves bytes both ways between a socket and a stream, as a [`Session`] directs.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use driftwood_net::Socket;
use driftwood_protocol::stream::{Ending, Failure};
use tokio::time::{Sleep, sleep};

use crate::hub::Port;
use crate::outside;
use crate::session::{Farewell, Session};
use crate::switchboard::Stream;

/// How long a user waits for a program that has not attached. Once it has heard of the user, no
/// stall is too long.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a peer may go without reading, once its program has closed the connection.
const LINGER: Duration = Duration::from_secs(60);
/// How long a peer has to take in a farewell and close its side.
const PARTING_TIMEOUT: Duration = Duration::from_secs(1);

pub fn run(port: Port, socket: Socket, session: Session) -> impl Future<Output = ()> {
    let mut relay =
        Relay { port, socket, session, reading: true, writing: Writing::Open, timer: None };
    poll_fn(move |cx| relay.poll(cx))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Writing {
    Open,
    Closed,
    Failed,
}

struct Relay {
    port: Port,
    socket: Socket,
    session: Session,
    reading: bool,
    writing: Writing,
    timer: Option<(Duration, Pin<Box<Sleep>>)>,
}

impl Relay {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let (more_output, wants_input, patience) = self.port.with(|stream| {
            stream.watch(cx.waker());
            let more_output = self.writing == Writing::Open && self.session.pull(stream);
            (more_output, self.session.wants_input(stream), patience(stream, self.writing))
        });

        let (mut again, had_output) = (false, !self.session.outbox().is_empty());
        if self.writing == Writing::Open {
            match (self.poll_write(cx), self.session.farewell()) {
                (Poll::Pending, _) => {}
                (Poll::Ready(Ok(())), None) => again = more_output || had_output && !wants_input,
                (Poll::Ready(Ok(())), Some(Farewell::Reset)) => return Poll::Ready(()),
                (Poll::Ready(Ok(())), Some(Farewell::Close)) => {
                    (self.writing, again) = (Writing::Closed, true);
                }
                (Poll::Ready(Err(_)), _) => {
                    // The peer's last words may still wait to be read.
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
        if !self.reading && self.writing != Writing::Open {
            return Poll::Ready(());
        }
        if self.poll_timer(patience, cx).is_ready() {
            if patience != Some(ARRIVAL_TIMEOUT) {
                return Poll::Ready(());
            }
            self.port.with(|stream| stream.cut(Failure::Unreachable));
            again = true;
        }
        // One round per turn, so that a busy connection cannot keep a thread to itself.
        if again {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Ready once the outbox, and a clean close if one is due, are out.
    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut writer = Pin::new(&mut *self.socket.writer);
        while !self.session.outbox().is_empty() {
            match ready!(writer.as_mut().poll_write(cx, self.session.outbox()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.session.handle_written(count),
            }
            self.timer.take_if(|(patience, _)| *patience == LINGER);
        }
        match self.session.farewell() {
            Some(Farewell::Close) => writer.poll_shutdown(cx),
            Some(Farewell::Reset) | None => writer.poll_flush(cx),
        }
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        outside::poll_read(&mut self.socket.reader, cx, |bytes| {
            self.reading = !bytes.is_empty();
            self.port.with(|stream| match (bytes, self.writing) {
                // The failed write has used up the reset, so this only looks like a clean end.
                ([], Writing::Failed) => {
                    self.session.handle_input_end(Ending::Broken(Failure::PeerLost), stream);
                }
                ([], _) => self.session.handle_input_end(Ending::Clean, stream),
                _ => self.session.handle_input(bytes, stream),
            });
        })
    }

    /// Ready once `patience` has been the same for that long.
    fn poll_timer(&mut self, patience: Option<Duration>, cx: &mut Context<'_>) -> Poll<()> {
        self.timer.take_if(|(running, _)| Some(*running) != patience);
        let Some(patience) = patience else { return Poll::Pending };
        let (_, timer) = self.timer.get_or_insert_with(|| (patience, Box::pin(sleep(patience))));
        timer.as_mut().poll(cx)
    }
}

/// How long the connection may stay as it is.
fn patience(stream: &Stream, writing: Writing) -> Option<Duration> {
    match (stream.is_deserted(), writing) {
        _ if stream.is_cut() => Some(PARTING_TIMEOUT),
        (true, Writing::Failed) => Some(PARTING_TIMEOUT),
        (true, Writing::Open | Writing::Closed) => Some(LINGER),
        (false, _) => (!stream.is_announced()).then_some(ARRIVAL_TIMEOUT),
    }
}
