//! A program with no worker, which stays attached to its anchors and notices when it is needed.
//!
//! Falling asleep is killing the worker, and waking is a restore. Both are followed by a new attach,
//! so whatever was on its way to the old worker comes again, as it does after a crash.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_protocol::link::{Seen, Serials, ToAnchor};
use driftwood_protocol::permit::AccessVersion;
use driftwood_protocol::{Boot, ClockShift, Epoch, Frame, Spec, StreamId};
use driftwood_runtime::Sleeper;
use driftwood_worker::Anchors;

use super::action::Action;
use super::attempts::Attempts;
use crate::mail::Urgency;

pub struct Asleep {
    pub sleeper: Box<Sleeper>,
    /// From our uptime to that of the incarnation that was last live, which the sleeper's times are in.
    pub shift: ClockShift,
    /// The ways to rebuild it, unless it has run here. They lead only to the start of this incarnation.
    pub attempts: Option<Box<Attempts>>,
    /// The anchors that have answered our attach on their present link.
    attached: BTreeSet<Boot>,
}

impl Asleep {
    pub fn new(sleeper: Box<Sleeper>, shift: ClockShift, attempts: Option<Box<Attempts>>) -> Self {
        Self { sleeper, shift, attempts, attached: BTreeSet::new() }
    }

    /// When its next timer is due.
    pub fn deadline(&self) -> Option<Duration> {
        self.sleeper.timer().map(|timer| self.shift.reverse(timer))
    }

    /// Attaches on the links that are `new`.
    pub fn attach(
        &mut self,
        (spec, epoch, access): (&Spec, Epoch, AccessVersion),
        (old, new): (&Anchors, &Anchors),
        actions: &mut VecDeque<Action>,
    ) {
        let link = |anchors: &Anchors, anchor| anchors.get(&anchor).and_then(|it| it.link);
        self.attached.retain(|anchor| link(old, *anchor) == link(new, *anchor));
        for &anchor in new.keys() {
            if let Some(link) = link(new, anchor).filter(|it| Some(*it) != link(old, anchor)) {
                let attach = ToAnchor::attach(spec, epoch, access, self.sleeper.attach(anchor));
                actions.push_back(Action::Send(anchor, link, attach, Urgency::AtOnce));
            }
        }
    }

    /// Whether the program must hear of these anchors: one that it waits for has gone, or it has a
    /// stream to open and there is somewhere to do so. Other changes can wait until it next wakes.
    pub fn is_affected_by(&self, anchors: &Anchors) -> bool {
        let has_gone = |anchor| anchors.get(&anchor).is_none_or(|it| it.is_away);
        let has_route = anchors.values().any(|it| it.is_good());
        let is_in_doubt = |anchor| anchors.get(anchor).is_some_and(|it| it.is_in_doubt());
        let wants_route =
            self.sleeper.awaits_route() || self.sleeper.movable_answers().iter().any(is_in_doubt);
        self.sleeper.anchors().any(has_gone) || wants_route && has_route
    }

    /// Returns the frames that may have been lost with the last link, or `None` if the anchor lacks
    /// something that only the program can say, or has seen more than it has said.
    pub fn handle_attached(
        &mut self,
        anchor: Boot,
        seen: &[Seen],
        used: Serials,
    ) -> Option<Vec<(StreamId, Frame)>> {
        self.attached.insert(anchor);
        self.sleeper.resync(anchor, seen).filter(|_| self.sleeper.serials_at(anchor).covers(used))
    }

    /// Whether the frame would be news to the program.
    pub fn is_woken_by(&self, stream: StreamId, frame: &Frame) -> bool {
        self.attached.contains(&stream.anchor) && self.sleeper.is_news(stream, frame)
    }
}
