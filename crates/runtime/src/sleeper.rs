//! What must stay in memory of a program that has nothing to do: enough to attach to its anchors,
//! and to tell when it is needed again.

use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::link::{Holdings, Seen, Serials};
use driftwood_protocol::stream::Summary;
use driftwood_protocol::turn::{Cause, Turn};
use driftwood_protocol::{Boot, Frame, Offset, Spec, StreamId};

use crate::Fault;
use crate::checkpoint::{self, Owner};
use crate::host::{RestingConsole, RestingStreams};

/// A program that was blocked at its checkpoint, without its guest.
///
/// It never changes and makes no record. Whatever would need either is a reason to
/// [restore](crate::Program::restore) the program from the same checkpoint. Its times are uptimes of
/// the incarnation that captured it.
pub struct Sleeper {
    /// The size of its guest's memory, without its files. Its state does not say that, so whoever has the layer does.
    pub memory_bytes: u64,
    uptime: Duration,
    timer: Option<Duration>,
    alarm: Option<Duration>,
    is_busy_with_alarms: bool,
    streams: RestingStreams,
    has_outdated_streams: bool,
    movable_answers: Vec<Boot>,
    has_closed_requests: bool,
    console: RestingConsole,
    last_turn: Option<Turn>,
    chunks_since_rest: u64,
}

impl Sleeper {
    /// Reads the `state` of a checkpoint's last layer. Returns `None` if the guest had work to do.
    pub fn new(spec: &Spec, state: &[u8]) -> Result<Option<Self>, Fault> {
        let owner = Owner { module: spec.module.clone(), uid: spec.uid.clone() };
        let checkpoint::Decoded { state, idle, .. } =
            checkpoint::decode(&owner, spec.predecessor.as_deref(), state)?;
        let (Some(idle), host) = (idle, state.host) else { return Ok(None) };
        Ok(Some(Self {
            memory_bytes: 0,
            uptime: Duration::from_nanos(host.clock.uptime_of(host.clock.now())),
            timer: idle.timer_ns.map(Duration::from_nanos),
            alarm: host.next_alarm().map(|(_, due_ms)| Duration::from_millis(due_ms)),
            is_busy_with_alarms: host.is_busy_with_alarms(),
            has_outdated_streams: host.has_outdated_streams(spec),
            movable_answers: (host.net.movable_answers())
                .chain(host.net.streams.movable_closed_requests())
                .map(|(anchor, _)| anchor)
                .collect(),
            has_closed_requests: host.net.streams.closed_requests() > 0,
            last_turn: host.turns.last,
            chunks_since_rest: host.turns.chunks_since_rest,
            streams: host.net.streams.into_resting(),
            console: host.console.into_resting(),
        }))
    }

    /// When its clock was last set.
    pub fn uptime(&self) -> Duration {
        self.uptime
    }

    /// When its next alarm is due, as a time since 1970.
    pub fn alarm(&self) -> Option<Duration> {
        self.alarm
    }

    /// When its next timer is due, or its next alarm if no time is lost in an outage.
    pub fn timer(&self) -> Option<Duration> {
        self.timer
    }

    /// Its side of the attach handshake.
    pub fn attach(&self, anchor: Boot) -> Holdings {
        self.streams.holdings(anchor)
    }

    /// The highest serials that it has used at an anchor.
    pub fn serials_at(&self, anchor: Boot) -> Serials {
        self.streams.serials_at(anchor)
    }

    /// The anchors at which it has ever had a stream.
    pub fn witnesses(&self) -> impl Iterator<Item = Boot> {
        self.streams.witnesses()
    }

    /// If the anchor has seen exactly what the program has said, the acknowledgements that may have
    /// been lost with a link. If not, only the program can say more, or find that it has diverged.
    pub fn resync(&self, anchor: Boot, seen: &[Seen]) -> Option<Vec<(StreamId, Frame)>> {
        self.streams.resync(anchor, seen)
    }

    /// Whether the program would make a record of `frame`.
    pub fn is_news(&self, stream: StreamId, frame: &Frame) -> bool {
        self.streams.is_news(stream, frame)
    }

    /// What kind of turn `frame` would begin, as [`Program::turn_begun_by`](crate::Program::turn_begun_by)
    /// says. It also says nothing where only the program can tell, as of a second attempt at a connection.
    pub fn turn_begun_by(&self, stream: StreamId, frame: &Frame) -> Option<Cause> {
        self.streams.cause_of(stream, frame).filter(|_| self.is_idle())
    }

    /// Whether no turn is under way.
    pub fn is_idle(&self) -> bool {
        self.last_turn.is_none_or(|turn| !turn.is_under_way())
    }

    /// The anchors that hold its streams. Some come more than once.
    pub fn anchors(&self) -> impl Iterator<Item = Boot> {
        self.streams.anchors()
    }

    /// The anchors through which it awaits the rest of an answer, or a receipt, that another could bring.
    pub fn movable_answers(&self) -> &[Boot] {
        &self.movable_answers
    }

    /// Whether a request that it has closed has yet to reach its peer.
    pub fn has_closed_requests(&self) -> bool {
        self.has_closed_requests
    }

    /// Whether it has a stream that waits for an anchor to be opened at.
    pub fn awaits_route(&self) -> bool {
        self.streams.awaits_route
    }

    /// Whether it has a connection or an effect whose rule its spec has changed, or no longer has.
    pub fn has_outdated_streams(&self) -> bool {
        self.has_outdated_streams
    }

    /// Whether its effects and outgoing connections wait for its release.
    pub fn is_held(&self) -> bool {
        self.streams.is_held
    }

    /// Whether it has any connection or effect, even one that no anchor has just now. An alarm's request
    /// counts until it is answered, and for as long as it keeps all others waiting.
    pub fn has_streams(&self) -> bool {
        self.is_busy_with_alarms
            || !self.streams.summaries.is_empty()
            || self.anchors().next().is_some()
    }

    /// Its connections and effects, oldest first.
    pub fn streams(&self) -> Vec<Summary> {
        self.streams.summaries.clone()
    }

    /// Its last turn. That may be under way, since a program sleeps while it waits for a slow tool.
    pub fn last_turn(&self) -> Option<Turn> {
        self.last_turn
    }

    /// See [`Program::chunks_since_rest`](crate::Program::chunks_since_rest).
    pub fn chunks_since_rest(&self) -> u64 {
        self.chunks_since_rest
    }

    /// Standard output and error from `from` on, as far as they are still kept.
    pub fn console(&self, from: Offset) -> Excerpt {
        self.console.since(from)
    }
}
