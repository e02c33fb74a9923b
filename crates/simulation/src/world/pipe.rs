//! One direction of a TCP connection: bytes in order, each with its time of arrival.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::ReadBuf;

use super::{Pid, at, chance, net, now, schedule_turn, verdict};

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Close,
    Reset,
}

#[derive(Clone)]
pub struct Pipe {
    pub from: Pid,
    pub to: Pid,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    segments: VecDeque<(Duration, Bytes)>,
    buffered_bytes: usize,
    last_arrival: Duration,
    end: Option<(Duration, End)>,
    /// Whether nobody will ever read it.
    is_reader_closed: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    pub fn new(from: Pid, to: Pid) -> Self {
        Self { from, to, state: Arc::default() }
    }

    pub fn poll_write(&self, cx: &Context<'_>, bytes: &[u8]) -> Poll<usize> {
        let mut state = self.state.lock();
        if state.is_reader_closed || state.end.is_some() {
            return Poll::Ready(bytes.len());
        }
        let mut count = bytes.len().min(BUFFER_BYTES - state.buffered_bytes);
        if count == 0 && !bytes.is_empty() {
            state.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        if count > 1 && chance::one_in(32) {
            count = chance::within(1..count);
        }
        verdict::trace(&bytes[..count]);
        let arrival = self.dispatch(&mut state, count);
        state.segments.push_back((arrival, Bytes::copy_from_slice(&bytes[..count])));
        state.buffered_bytes += count;
        Poll::Ready(count)
    }

    pub fn poll_read(&self, cx: &Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.state.lock();
        let before = out.filled().len();
        while out.remaining() > 0
            && let Some((_, bytes)) = state.segments.front_mut().filter(|(at, _)| *at <= now())
        {
            let count = bytes.len().min(out.remaining());
            out.put_slice(&bytes[..count]);
            bytes.advance(count);
            state.buffered_bytes -= count;
            state.segments.pop_front_if(|(_, bytes)| bytes.is_empty());
        }
        if out.filled().len() > before {
            wake(state.writer.take(), self.from);
            return Poll::Ready(Ok(()));
        }
        match state.end.filter(|(at, _)| *at <= now()) {
            Some((_, End::Close)) => Poll::Ready(Ok(())),
            Some((_, End::Reset)) => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            None => {
                state.reader = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }

    /// Ends it after the bytes that are on their way, unless it has ended.
    pub fn end(&self, end: End) {
        let mut state = self.state.lock();
        if state.end.is_none() {
            state.end = Some((self.dispatch(&mut state, 0), end));
        }
    }

    /// Loses the later part of what is on its way.
    pub fn truncate(&self) {
        let state = &mut *self.state.lock();
        let arrived = state.segments.partition_point(|(at, _)| *at <= now());
        if arrived < state.segments.len() {
            let lost = state.segments.drain(chance::within(arrived..state.segments.len())..);
            state.buffered_bytes -= lost.map(|(_, bytes)| bytes.len()).sum::<usize>();
            state.end = None;
        }
    }

    pub fn close_reader(&self) {
        let mut state = self.state.lock();
        state.is_reader_closed = true;
        state.segments.clear();
        wake(state.writer.take(), self.from);
    }

    pub fn is_reader_closed(&self) -> bool {
        self.state.lock().is_reader_closed
    }

    /// Whether its end has reached the reader's machine.
    pub fn has_ended(&self) -> bool {
        self.state.lock().end.is_some_and(|(at, _)| at <= now())
    }

    /// Picks the time at which the next thing arrives, and wakes the reader then.
    fn dispatch(&self, state: &mut State, bytes: usize) -> Duration {
        let (from, to) = (self.from.host, self.to.host);
        let earliest = net::held_until(from, to, bytes).max(state.last_arrival);
        let arrival = net::arrival(from, to).max(earliest);
        if std::mem::replace(&mut state.last_arrival, arrival) != arrival {
            let pipe = self.clone();
            at(arrival, move || {
                let reader = pipe.state.lock().reader.take();
                wake(reader, pipe.to);
            });
        }
        arrival
    }
}

fn wake(waker: Option<Waker>, pid: Pid) {
    if let Some(waker) = waker {
        waker.wake();
        schedule_turn(pid);
    }
}
