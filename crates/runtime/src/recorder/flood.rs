//! Refuses the requests that one program has no time for, before its guest has seen them.
//!
//! An executor admits turns, and requests that join one pass it by. Two lines could then grow without end:
//!
//! - A guest that accepts every user at once has its own. While it is flooded, new requests stay in the inbox.
//! - One that serves a user at a time leaves the rest in the backlog.
//!
//! A request that has waited too long in either place is turned away by a record. So its user hears that
//! nothing was done only once no replay could do it.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::timeouts::{FLOODED_WAIT_MAX, UNACCEPTED_WAIT_MAX};
use driftwood_protocol::turn::Cause;
use driftwood_protocol::{Frame, Serial, StreamId};

use super::{Mode, Recorder};
use crate::Input;
use crate::host::{Arrival, Host};
use crate::record::Record;

/// A guest is flooded if it has not blocked for so long, and owes so many answers. One that waits for a model
/// or an approval is blocked, and so gets every request.
const BUSY_FOR: Duration = Duration::from_secs(2);
const UNANSWERED_MAX: usize = 8;
/// Those may be long polls, and the next request quick. So one more at a time is let in as a scout, and another
/// whenever nothing has begun or ended for this long.
const SCOUT_AFTER: Duration = Duration::from_secs(2);
/// If a guest that could run has not for longer, the journal or the machine has stalled. That refuses nobody.
const SLICE_COUNTS_MAX: Duration = Duration::from_secs(1);

/// Times are on a clock of its own, which leaves stalls out.
#[derive(Default)]
pub(super) struct Flood {
    now: Duration,
    /// The uptime at the last look, unless there was nothing to time.
    looked_at: Option<Duration>,
    busy_since: Option<Duration>,
    /// When each request came that is in the inbox or the backlog.
    arrivals: BTreeMap<StreamId, Duration>,
    /// Who was first in the backlog, and when the guest last took such a one.
    first: Option<StreamId>,
    accepted_at: Option<Duration>,
    scout: Option<StreamId>,
    /// How many answers a flooded guest owed at the last look, and since when it has.
    owed: (usize, Duration),
}

impl Flood {
    /// For a guest that goes live. All who waited for its last incarnation are about to come at once.
    pub fn new(host: &Host) -> Self {
        match host.net.streams.unanswered_count() {
            0..UNANSWERED_MAX => Self::default(),
            _ => Self { now: BUSY_FOR, busy_since: Some(Duration::ZERO), ..Self::default() },
        }
    }

    /// Whether `input` opens a request that must stay in the inbox.
    pub fn keeps_back(&mut self, input: &Input, host: &Host) -> bool {
        if !self.is_one_too_many(input, host) {
            return false;
        }
        let streams = &host.net.streams;
        let count = streams.unanswered_count();
        if count != self.owed.0 {
            self.owed = (count, self.now);
        }
        let waits = self.scout.is_some_and(|it| streams.owes_answer(it))
            && self.now < self.owed.1 + SCOUT_AFTER;
        if !waits {
            self.scout = request_in(input, host);
        }
        waits
    }

    fn is_one_too_many(&self, input: &Input, host: &Host) -> bool {
        request_in(input, host).is_some()
            && self.busy_since.is_some_and(|since| self.now >= since + BUSY_FOR)
            && host.exit_code().is_none()
            && host.net.streams.unanswered_count() >= UNANSWERED_MAX
    }

    /// For a request in the backlog. If nobody has been served since it came, it waits for a start or for one long
    /// turn, and not in a line.
    fn is_overdue(&self, id: StreamId) -> bool {
        let came_at = self.arrivals[&id];
        self.accepted_at >= Some(came_at) && self.now >= came_at + UNACCEPTED_WAIT_MAX
    }
}

impl Recorder {
    /// Inputs are about to be admitted.
    pub(super) fn time_flood(&mut self) {
        let (Mode::Live(live), host) = (&mut self.mode, &self.state.host) else { return };
        let (flood, is_busy) = (&mut live.flood, host.is_runnable());
        if !is_busy && flood.arrivals.is_empty() {
            *flood = Flood::default();
            return;
        }
        let uptime = live.world.uptime();
        let passed = uptime.saturating_sub(flood.looked_at.replace(uptime).unwrap_or(uptime));
        flood.now += if is_busy { passed.min(SLICE_COUNTS_MAX) } else { passed };
        flood.busy_since = is_busy.then(|| flood.busy_since.unwrap_or(flood.now));
        if flood.scout.is_some() && host.net.streams.unanswered_count() != flood.owed.0 {
            flood.owed = (host.net.streams.unanswered_count(), flood.now);
        }
        if flood.first.is_some() && flood.first != host.net.streams.unaccepted().next() {
            flood.accepted_at = Some(flood.now);
        }
    }

    /// They have been, except for those that are `waiting`. If these `are_too_large`, none may wait on.
    pub(super) fn refuse_flood(
        &mut self,
        waiting: &[Input],
        are_too_large: bool,
        may_record: bool,
    ) {
        let (Mode::Live(live), host) = (&mut self.mode, &self.state.host) else { return };
        let (flood, streams) = (&mut live.flood, &host.net.streams);
        let requests = waiting.iter().filter_map(|it| request_in(it, host));
        let came_at = |id| (id, flood.arrivals.get(&id).copied().unwrap_or(flood.now));
        flood.arrivals = streams.unaccepted().chain(requests).map(came_at).collect();
        if flood.arrivals.is_empty() {
            flood.first = None;
            return;
        }
        flood.looked_at.get_or_insert_with(|| live.world.uptime());

        let mut refused = Vec::from_iter(streams.unaccepted().filter(|id| flood.is_overdue(*id)));
        // A program takes a lower serial for a repeat, so nobody is refused ahead of a connection that stays.
        let opens = waiting.iter().filter(|it| matches!(it, Input::Frame(_, Frame::Open(_))));
        let kept = opens.take_while(|it| flood.is_one_too_many(it, host));
        refused.extend(
            (kept.filter_map(|it| request_in(it, host))).take_while(|id| {
                are_too_large || flood.now >= flood.arrivals[id] + FLOODED_WAIT_MAX
            }),
        );
        for StreamId { anchor, serial } in refused.into_iter().filter(|_| may_record) {
            let Serial::Ingress(serial) = serial else { continue };
            // A new link repeats an `Open`, and the second is refused already.
            _ = self.admit(Record::Network(Arrival::TurnAway { anchor, serial }));
        }
        if let Mode::Live(live) = &mut self.mode {
            live.flood.first = self.state.host.net.streams.unaccepted().next();
        }
    }
}

/// The stream on which `input` opens a user's new request.
fn request_in(input: &Input, host: &Host) -> Option<StreamId> {
    let Input::Frame(id, frame @ Frame::Open(_)) = input else { return None };
    let streams = &host.net.streams;
    (streams.cause_of(streams.deduplicate(*id, frame).ok()??)? == Cause::Request).then_some(*id)
}
