//! A program with no worker, which stays attached to the anchors that it uses, and notices when it is needed.
//!
//! Falling asleep is killing the worker, and waking is a restore. Both are followed by a new attach,
//! so whatever was on its way to the old worker comes again, as it does after a crash.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_protocol::link::{Seen, Serials, ToAnchor};
use driftwood_protocol::permit::{EncryptedAccess, Hold};
use driftwood_protocol::{Boot, ClockShift, Epoch, Frame, Layer, Spec, StreamId};
use driftwood_runtime::Sleeper;
use driftwood_worker::{Anchors, LinkId};

use super::action::Action;
use super::attempts::Attempts;
use crate::mail::Urgency;

/// How far a sleeper is on its way to the [store](driftwood_protocol::long_sleep).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Staying,
    Offered,
    ReadingBack,
    /// With the top layer of what was read. A repair stores the same capture under another name.
    ReadBackAt(Duration, Layer),
}

pub struct Asleep {
    pub sleeper: Box<Sleeper>,
    /// From our uptime to that of the incarnation that was last live, which the sleeper's times are in.
    pub shift: ClockShift,
    /// The ways to rebuild it, unless it has run here. They lead only to the start of this incarnation.
    pub attempts: Option<Box<Attempts>>,
    pub departure: Departure,
    /// The anchors that it is to be attached to, each with the link on which it last did.
    wanted: BTreeMap<Boot, Option<LinkId>>,
    /// The anchors that have answered our attach on their present link.
    attached: BTreeSet<Boot>,
}

impl Asleep {
    pub fn new(sleeper: Box<Sleeper>, shift: ClockShift, attempts: Option<Box<Attempts>>) -> Self {
        let wanted = sleeper.anchors().map(|anchor| (anchor, None)).collect();
        Self {
            sleeper,
            shift,
            attempts,
            departure: Departure::Staying,
            wanted,
            attached: BTreeSet::new(),
        }
    }

    /// When its next timer or alarm is due, if our uptime was zero at `booted_at` by the wall clock.
    pub fn deadline(&self, booted_at: Duration, hold: &Hold) -> Option<Duration> {
        let alarm = self.sleeper.alarm().filter(|_| !hold.holds_alarms());
        let alarm = alarm.map(|at| at.saturating_sub(booted_at));
        self.sleeper.timer().map(|timer| self.shift.reverse(timer)).into_iter().chain(alarm).min()
    }

    pub fn want(&mut self, anchor: Boot) {
        self.wanted.entry(anchor).or_default();
    }

    /// Whether an anchor or a closed request's peer has yet to say that it has all its output.
    pub fn may_owe_output(&self) -> bool {
        self.sleeper.has_closed_requests()
            || self.sleeper.anchors().any(|anchor| !self.attached.contains(&anchor))
    }

    /// The anchors that it has yet to be checked against.
    pub fn unanswered(&self) -> impl Iterator<Item = Boot> {
        self.wanted.keys().copied().filter(|anchor| !self.attached.contains(anchor))
    }

    /// Attaches wherever it is wanted, unless it has on the present link.
    pub fn attach(
        &mut self,
        (spec, epoch, access): (&Spec, Epoch, &EncryptedAccess),
        anchors: &Anchors,
        actions: &mut VecDeque<Action>,
    ) {
        self.wanted.retain(|anchor, _| anchors.contains_key(anchor));
        self.attached.retain(|anchor| anchors.contains_key(anchor));
        for (&anchor, last) in &mut self.wanted {
            let link = anchors[&anchor].link;
            if std::mem::replace(last, link) != link {
                self.attached.remove(&anchor);
                let attach =
                    ToAnchor::attach(spec, epoch, access.clone(), self.sleeper.attach(anchor));
                actions
                    .extend(link.map(|link| Action::Send(anchor, link, attach, Urgency::AtOnce)));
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

    /// Whether the frame would be news to the program, and will not come again after an attach.
    pub fn is_woken_by(&self, stream: StreamId, frame: &Frame) -> bool {
        let anchor = &stream.anchor;
        let is_attaching = self.wanted.contains_key(anchor) && !self.attached.contains(anchor);
        !is_attaching && self.sleeper.is_news(stream, frame)
    }
}
