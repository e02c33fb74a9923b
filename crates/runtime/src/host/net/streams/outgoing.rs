//! The streams that a program opens: how many there may be, and which anchor gets each.
//!
//! From format level 3 on they are set apart from users' connections, by a record, since both answers are replayed.
//! They then have room of their own.
//!
//! Level 3 also kept calls to children at one anchor once one had been closed unanswered. That is here only for the replay
//! of its journals, and ends with the record that has the host keep [closed requests](super::closed).

use driftwood_protocol::{Boot, Serial, StreamId};

use super::closed::ClosedRequests;
use super::{Key, MAX_STREAMS, Streams};
use crate::format::{Convert, Malformed, stored};
use crate::host::net::stream::{Place, Stream};

#[derive(Default)]
pub(super) struct Outgoing {
    /// Where new streams are opened.
    pub route: Option<Boot>,
    is_apart: bool,
    pub keeps_closed: bool,
    pub accounts_for_requests: bool,
    pub closed: ClosedRequests,
    /// Where the last request to a child went, unless that anchor has since been left.
    childrens_anchor: Option<Boot>,
    /// Whether a closed one may still wait there.
    has_closed_call: bool,
}

impl Outgoing {
    pub fn keep_closed(&mut self) {
        (self.is_apart, self.keeps_closed, self.childrens_anchor) = (true, true, None);
    }

    fn closed_calls_anchor(&self) -> Option<Boot> {
        self.childrens_anchor.filter(|_| self.has_closed_call)
    }

    pub fn forget_anchors(&mut self, is_lost: impl Fn(&mut Boot) -> bool) {
        self.route.take_if(&is_lost);
        self.childrens_anchor.take_if(is_lost);
    }
}

impl Streams {
    pub fn are_outgoing_apart(&self) -> bool {
        self.outgoing.is_apart
    }

    pub(in crate::host) fn set_outgoing_apart(&mut self) {
        self.outgoing.is_apart = true;
    }

    fn childrens_anchor(&self) -> Option<Boot> {
        self.outgoing.childrens_anchor
    }

    pub(in crate::host) fn set_childrens_anchor(&mut self, anchor: Option<Boot>) {
        let is_level_3 = self.outgoing.is_apart && !self.outgoing.keeps_closed;
        self.outgoing.childrens_anchor = anchor.filter(|_| is_level_3);
        self.outgoing.has_closed_call = false;
    }

    pub(in crate::host) fn inherit_closed_calls(&mut self, anchor: Option<Boot>) {
        self.set_childrens_anchor(anchor);
        self.outgoing.has_closed_call = true;
    }

    pub(super) fn note_closed_call(&mut self, key: Key) {
        let stream = self.get(key);
        self.outgoing.has_closed_call |= stream.closed && self.is_unanswered_call(stream);
    }

    fn is_unanswered_call(&self, stream: &Stream) -> bool {
        stream.is_for_child()
            && !stream.has_received()
            && stream.anchor() == self.childrens_anchor()
    }

    /// The anchor that the next call to a child must keep to. An open call may yet be closed there.
    fn kept_anchor(&self) -> Option<Boot> {
        let has_open_call = || self.all.values().any(|it| self.is_unanswered_call(it));
        self.childrens_anchor().filter(|_| self.outgoing.has_closed_call || has_open_call())
    }

    /// How many streams count against one more that comes in.
    pub(super) fn incoming_load(&self) -> usize {
        self.load(false)
    }

    /// Whether the guest may open no more. Closed requests have a limit of their own.
    pub(in crate::host::net) fn is_full(&self) -> bool {
        self.load(true) - self.outgoing.closed.len() >= MAX_STREAMS
    }

    fn load(&self, is_outgoing: bool) -> usize {
        match self.outgoing.is_apart {
            true => self.all.values().filter(|it| it.opening.is_some() == is_outgoing).count(),
            false => self.all.len(),
        }
    }

    pub(super) fn place(&mut self, key: Key) {
        if !self.is_unrouted(key) || self.is_behind_closed(key) {
            return;
        }
        let is_for_child = self.all.get(&key).is_some_and(Stream::is_for_child);
        let kept = is_for_child.then(|| self.kept_anchor()).flatten();
        let route = self.outgoing.route.filter(|_| !self.is_held);
        let (Some(route), Some(stream)) = (route, self.all.get_mut(&key)) else { return };
        let Place::Unrouted { avoid } = stream.place else { return };
        let Some(anchor) = kept.into_iter().chain([route]).find(|it| Some(*it) != avoid) else {
            return;
        };
        let serials = self.serials.entry(anchor).or_default();
        serials.egress += 1;
        let id = StreamId { anchor, serial: Serial::Egress(serials.egress) };
        stream.place = Place::At(id);
        self.placed.insert(id, key);
        self.touched.insert(id);
        self.outgoing.closed.handle_placed(key, self.last_key);
        if is_for_child && kept != Some(anchor) {
            self.set_childrens_anchor(Some(anchor));
        }
        self.note_closed_call(key);
    }
}

impl Convert<stored::OutgoingStreams> for Outgoing {
    fn store(&self) -> stored::OutgoingStreams {
        if self.keeps_closed {
            let (route, closed) = (self.route.store(), self.closed.store());
            return match self.accounts_for_requests {
                true => stored::OutgoingStreams::Accounting { route, closed },
                false => stored::OutgoingStreams::Keeping { route, closed },
            };
        }
        if let Some(Boot(anchor)) = self.closed_calls_anchor() {
            return stored::OutgoingStreams::WithClosedCalls { route: self.route.store(), anchor };
        }
        match (self.is_apart, self.route.store()) {
            (false, None) => stored::OutgoingStreams::Unrouted,
            (false, Some(route)) => stored::OutgoingStreams::Routed(route),
            (true, route) => stored::OutgoingStreams::Apart {
                route,
                childrens_anchor: self.childrens_anchor.store(),
            },
        }
    }

    fn load(stored: stored::OutgoingStreams) -> Result<Self, Malformed> {
        let has_closed_call = matches!(stored, stored::OutgoingStreams::WithClosedCalls { .. });
        let accounts_for_requests = matches!(stored, stored::OutgoingStreams::Accounting { .. });
        let (is_apart, route, children) = match stored {
            stored::OutgoingStreams::Keeping { route, closed }
            | stored::OutgoingStreams::Accounting { route, closed } => {
                let (route, closed) = (route.map(Boot), Convert::load(closed)?);
                let mut outgoing = Self { route, closed, accounts_for_requests, ..Self::default() };
                outgoing.keep_closed();
                return Ok(outgoing);
            }
            stored::OutgoingStreams::WithClosedCalls { route, anchor } => {
                (true, route, Some(anchor))
            }
            stored::OutgoingStreams::Unrouted => (false, None, None),
            stored::OutgoingStreams::Routed(route) => (false, Some(route), None),
            stored::OutgoingStreams::Apart { route, childrens_anchor } => {
                (true, route, childrens_anchor)
            }
        };
        Ok(Self {
            route: route.map(Boot),
            is_apart,
            childrens_anchor: children.map(Boot),
            has_closed_call,
            ..Self::default()
        })
    }
}
