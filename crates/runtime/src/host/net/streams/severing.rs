//! Streams that the program loses by its operator's doing: their rule has gone, or it is a fork.

use driftwood_protocol::stream::{Failure, Opening, Receiver, ReceiverState};
use driftwood_protocol::{Boot, EgressRule, Frame};

use super::{Key, Streams};
use crate::host::Grants;
use crate::host::net::stream::Place;

impl Streams {
    /// The rule of each outgoing connection and effect.
    pub fn rules(&self) -> impl Iterator<Item = &EgressRule> {
        self.all.values().filter_map(|stream| match stream.opening.as_deref()? {
            Opening::Raw(rule) | Opening::Effect { rule, .. } => Some(rule),
            _ => None,
        })
    }

    /// Puts each stream under the rule that `grants` has for it, and breaks those that have none.
    pub(in crate::host::net) fn regrant(&mut self, grants: &Grants) {
        let mut revoked = Vec::new();
        for (key, stream) in &mut self.all {
            if let Some(Opening::Raw(rule) | Opening::Effect { rule, .. }) =
                stream.opening.as_deref_mut()
            {
                match grants.in_place_of(rule) {
                    Some(new) => *rule = new,
                    None => revoked.push(*key),
                }
            }
        }
        revoked.into_iter().for_each(|key| self.sever(key));
        self.advance_closed();
    }

    /// Breaks every stream, and forgets all that anchors know, which is of the parent. In a fork that `is_paused`
    /// they are silent instead, until it is upgraded or released.
    pub(in crate::host::net) fn fork(&mut self, is_paused: bool) {
        self.is_held |= is_paused;
        // They are the parent's to deliver.
        self.outgoing.closed = Default::default();
        while let Some(key) = self.accept() {
            self.forget(key, Frame::Release);
        }
        for key in Vec::from_iter(self.all.keys().copied()) {
            // What a user has sent and the guest has not read is for the parent to act on.
            let stream = self.touch(key);
            if stream.opening.is_none() && !stream.receiver.is_stopped() {
                stream.receiver = Receiver::default();
            }
            let is_open = !stream.closed && !matches!(stream.place, Place::Dead { .. });
            if !(is_paused && is_open) {
                self.sever(key);
            } else if let Place::At(id) =
                std::mem::replace(&mut stream.place, Place::Unrouted { avoid: None })
            {
                self.placed.remove(&id);
            }
        }
        self.forget_parents_calls();
        self.discard_output();
        (self.serials, self.resumables) = Default::default();
        self.outgoing.forget_anchors(|_| true);
    }

    /// Leaves only so many `bytes` to read on the stream `key`. Only rescues of level 3 replay this.
    pub fn cut_input(&mut self, key: Key, bytes: usize, spares_others: bool) {
        for (other, stream) in
            self.all.iter_mut().filter(|(other, it)| **other == key || it.opening.is_none())
        {
            if *other == key || !spares_others && !stream.receiver.unread().is_empty() {
                let mut state = ReceiverState { ending: None, ..stream.receiver.state() };
                state.unread.truncate(if *other == key { bytes } else { 0 });
                stream.receiver = Receiver::restore(state);
            }
        }
    }

    pub(in crate::host::net) fn sever_effects(&mut self) {
        let effects = self.all.iter().filter(|(_, it)| it.summary().key.is_some());
        Vec::from_iter(effects.map(|(key, _)| *key)).into_iter().for_each(|key| self.sever(key));
        self.advance_closed();
    }

    /// An effect that is broken in this way is not sent again.
    pub(in crate::host::net) fn sever(&mut self, key: Key) {
        let stream = self.touch(key);
        let place = stream.place;
        if !matches!(place, Place::Dead { .. }) {
            stream.place = Place::Dead { anchor: Boot::default(), failure: Failure::Aborted };
            stream.sender.handle_stop();
        }
        if let Place::At(id) = place {
            self.placed.remove(&id);
            self.touched.remove(&id);
            self.final_frames.push_back((id, Frame::Reset(Failure::Aborted)));
        }
        self.collect(key);
    }
}
