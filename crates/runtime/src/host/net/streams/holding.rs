//! A held program's effects and outgoing connections, which wait here until it is released.
//!
//! While it is held, no stream is given to an anchor, whatever the route. One that the guest gives up is
//! dropped at once, so that it is never sent and takes up no room. A request that it has closed at once waits.

use driftwood_protocol::egress::is_earlier_key;
use driftwood_protocol::stream::Opening;
use driftwood_protocol::{Frame, Offset};

use super::{Key, Streams};
use crate::host::net::stream::{Place, Stream};

impl Streams {
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// The streams that wait for an anchor, or for the release.
    pub fn unrouted(&self) -> Vec<Key> {
        self.all.keys().copied().filter(|key| self.is_unrouted(*key)).collect()
    }

    /// Those of them that a paused program may have inherited: all but the effects that it has made under its `uid`.
    pub fn silenced(&self, uid: &str) -> Vec<Key> {
        let is_own =
            |stream: &Key| self.get(*stream).summary().key.is_some_and(|it| it.starts_with(uid));
        self.unrouted().into_iter().filter(|it| !is_own(it)).collect()
    }

    pub(super) fn is_unrouted(&self, key: Key) -> bool {
        self.all.get(&key).is_some_and(|it| matches!(it.place, Place::Unrouted { .. }))
    }

    /// Whether only the hold keeps this stream from leaving.
    pub(in crate::host::net) fn is_holding(&self, stream: &Stream) -> bool {
        self.is_held && matches!(stream.place, Place::Unrouted { .. })
    }

    /// The waiting effects, with their keys.
    pub fn held_effects(&self) -> impl Iterator<Item = (Key, &String)> {
        let held = self.all.iter().filter(|(_, it)| self.is_holding(it));
        held.filter_map(|(stream, it)| match it.opening.as_deref()? {
            Opening::Effect { key, .. } => Some((*stream, key)),
            _ => None,
        })
    }

    /// A waiting connection whose buffer is filling up, and how much has been written to it.
    pub fn held_and_backed_up(&self) -> Option<(Key, Offset)> {
        let mut held = self.all.iter().filter(|(_, it)| self.is_holding(it));
        let (key, stream) = held.find(|(_, it)| it.is_backed_up())?;
        Some((*key, Offset(stream.sender.acknowledged().0 + stream.sender.kept_bytes() as u64)))
    }

    /// The stream of the waiting effect that has this key. If the guest has given that up, then those
    /// of all that it has made since, as any may be the same under a new key.
    pub fn held_effects_like(&self, wanted: &str) -> Vec<Key> {
        let effects = self.held_effects();
        let mut since = Vec::from_iter(effects.filter(|(_, key)| !is_earlier_key(key, wanted)));
        if since.iter().any(|(_, key)| *key == wanted) {
            since.retain(|(_, key)| *key == wanted);
        }
        since.into_iter().map(|(stream, _)| stream).collect()
    }

    pub(super) fn set_held(&mut self, is_held: bool) {
        self.is_held = is_held;
        for key in Vec::from_iter(self.all.keys().copied()) {
            self.drop_if_abandoned(key);
            self.place(key);
        }
    }

    pub(super) fn drop_if_abandoned(&mut self, key: Key) {
        let is_wanted = self.outgoing.closed.contains(key) && !self.is_given_up(key);
        if !is_wanted && self.all.get(&key).is_some_and(|it| it.closed && self.is_holding(it)) {
            self.forget(key, Frame::Release);
        }
    }
}

impl Stream {
    /// The method and path of an effect that has not left, without the query.
    pub(super) fn request_line(&self) -> Option<String> {
        self.opening.as_deref().filter(|it| matches!(it, Opening::Effect { .. }))?;
        request_line(self.sender.kept())
    }
}

pub(super) fn request_line(request: &[u8]) -> Option<String> {
    let (head, _) = driftwood_http::Request::parse(request).ok()??;
    let target = head.path_and_query().ok()?;
    Some(format!("{} {}", head.method, target.split('?').next()?))
}
