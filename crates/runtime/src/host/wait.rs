//! What a blocked call is waiting for.
//!
//! A call that cannot finish changes nothing, and is attempted again from its start. Each attempt
//! records here what it was waiting for. That shows when another attempt could succeed, without
//! running the guest or even having it in memory. The guest cannot observe how often a call was
//! attempted.

use std::collections::BTreeSet;

use driftwood_protocol::{Boot, StreamId};

use super::{Error, Host, Instant, Key, SocketId};
use crate::format::{convert, stored};

/// An operation that a call can wait for. It is ready when it would not block, even if it would
/// fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Interest {
    Read(SocketId),
    /// More than this many bytes to read, or the end of what is being read.
    More(SocketId, usize),
    Write(SocketId),
    Dial(SocketId),
    Accept,
    Stdin,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Timer {
    At(Instant),
    /// Nanoseconds from when the present call first blocked.
    After(u64),
}

#[derive(Default)]
pub(crate) struct Wait {
    /// When the present call first blocked, if it has a timeout to count from there.
    pub(super) since: Option<Instant>,
    /// Whether the fields below describe an attempt that blocked.
    pub(super) blocked: bool,
    interests: Vec<Interest>,
    deadline: Option<Instant>,
    timeout_ns: Option<u64>,
    pub demands: Demands,
    /// Whether a call has blocked that waited for users.
    has_listened: bool,
    /// The connections for which this attempt has polled in the middle of a request, to write the rest.
    flushing: BTreeSet<SocketId>,
    /// Those for which an earlier call has.
    flushed: BTreeSet<SocketId>,
}

/// The inputs that a guest has waited for, for an embedder that supplies them only on demand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demands {
    /// More standard input.
    pub stdin: bool,
    /// A connection to accept.
    pub users: bool,
}

impl Wait {
    pub fn begin_attempt(&mut self) {
        self.blocked = false;
        self.interests.clear();
        self.flushing.clear();
        self.deadline = None;
        self.timeout_ns = None;
    }

    pub fn block(&mut self) {
        self.blocked = true;
        self.has_listened = self.has_listened || self.interests.contains(&Interest::Accept);
    }

    /// Whether a server has blocked on nothing but a timer. It is then in the middle of something, as Go
    /// is when it sleeps within a panic, and would notice no input.
    pub fn is_deaf(&self) -> bool {
        self.has_listened && self.interests.is_empty()
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked
    }

    /// Whether the call has a timeout that has yet to start counting.
    pub fn lacks_start(&self) -> bool {
        self.timeout_ns.is_some() && self.since.is_none()
    }

    pub fn deadline(&self) -> Option<Instant> {
        let timeout = self.since.zip(self.timeout_ns).map(|(since, ns)| since.saturating_add(ns));
        self.deadline.into_iter().chain(timeout).min()
    }
}

impl Host {
    /// Whether `interest` is ready. If not, and the call then blocks, it will wake when it is.
    pub fn poll(&mut self, interest: Interest) -> bool {
        let ready = self.is_ready(interest);
        if !ready {
            self.wait.interests.push(interest);
            self.wait.demands.stdin |= interest == Interest::Stdin;
            self.wait.demands.users |= interest == Interest::Accept;
        }
        ready
    }

    /// Like [`Self::poll`], for a timer.
    pub fn poll_timer(&mut self, timer: Timer) -> bool {
        let (now, wait) = (self.clock.now(), &mut self.wait);
        let (expired, earliest, value) = match timer {
            Timer::At(instant) => (instant <= now, &mut wait.deadline, instant),
            Timer::After(ns) => {
                let waited = wait.since.map_or(0, |since| now.saturating_sub(since));
                (ns <= waited, &mut wait.timeout_ns, ns)
            }
        };
        if !expired {
            *earliest = Some(earliest.map_or(value, |earliest| earliest.min(value)));
        }
        expired
    }

    /// A stream that may keep users waiting for `anchor`: an effect, or a raw connection that the guest is blocked on.
    pub fn awaited_at(&self, anchor: Boot) -> Option<(StreamId, Key)> {
        let is_for = |key, interest: &Interest| match *interest {
            Interest::Read(it)
            | Interest::More(it, _)
            | Interest::Write(it)
            | Interest::Dial(it) => self.net.is_socket_of(it, key),
            Interest::Accept | Interest::Stdin => false,
        };
        self.net
            .streams
            .outgoing_at(anchor, |key| self.wait.interests.iter().any(|it| is_for(key, it)))
    }

    /// Whether the guest could get any further, were it run.
    pub fn is_runnable(&self) -> bool {
        !self.wait.blocked
            || self.wait.deadline().is_some_and(|deadline| deadline <= self.clock.now())
            || self.wait.interests.iter().any(|&interest| self.is_ready(interest))
    }

    pub fn handle_poll_for_room(&mut self, socket: SocketId) {
        if self.net.holds_request(socket) {
            self.wait.flushing.insert(socket);
        }
    }

    /// An event loop that has written the end of a large request goes round once more before it resumes the
    /// writer. That round is no look for the answer. Call this only when an attempt has finished.
    pub fn excuse_round_after_flush(&mut self) {
        let Wait { interests, flushing, flushed, .. } = &mut self.wait;
        if flushed.is_empty() && flushing.is_empty() {
            return;
        }
        flushed.retain(|socket| self.net.holds_request(*socket));
        interests.retain(|it| !matches!(it, Interest::Read(socket) if flushed.remove(socket)));
        flushed.append(flushing);
    }

    /// A connection on which the last attempt is the first to find no answer since its last request.
    pub fn newly_awaited(&self) -> Option<SocketId> {
        self.wait.interests.iter().find_map(|interest| match *interest {
            Interest::Read(socket) | Interest::More(socket, _) => {
                self.net.is_unawaited(socket).then_some(socket)
            }
            _ => None,
        })
    }

    fn is_ready(&self, interest: Interest) -> bool {
        match interest {
            Interest::Read(socket) => self.net.readable(socket) != Err(Error::WouldBlock),
            Interest::More(socket, seen) => {
                self.net.unread(socket) > seen || self.net.is_ending(socket)
            }
            Interest::Write(socket) => self.net.room(socket) != Err(Error::WouldBlock),
            Interest::Dial(socket) => self.net.dial_outcome(socket) != Err(Error::WouldBlock),
            Interest::Accept => self.net.has_connection(),
            Interest::Stdin => !self.console.stdin.is_empty() || !self.console.stdin_open,
        }
    }
}

convert!(struct Wait as stored::Wait { since } without {
    blocked, interests, deadline, timeout_ns, demands, has_listened, flushing, flushed
});
