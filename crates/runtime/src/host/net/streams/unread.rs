//! Where users' requests and messages begin in what the guest has yet to read, for a rescue.

use driftwood_protocol::stream::{Opening, Receiver, ReceiverState};

use super::turns::messages_in;
use super::{Key, Streams};
use crate::host::net::dialogue::Dialogue;

impl Streams {
    /// Nothing, unless the guest has accepted this stream or will, and still reads it.
    pub fn unread_from_user(&self, key: Key) -> Option<usize> {
        let stream = self.all.get(&key).filter(|it| it.opening.is_none())?;
        (!stream.receiver.is_stopped()).then(|| stream.receiver.unread().len())
    }

    /// The streams of users that have anything to read.
    pub fn with_unread_from_users(&self) -> impl Iterator<Item = (Key, usize)> {
        let unread = self.all.keys().filter_map(|key| Some((*key, self.unread_from_user(*key)?)));
        unread.filter(|(_, bytes)| *bytes > 0)
    }

    /// For each request or message that begins in the next `bytes` of a user, how far from their end it does.
    pub fn turns_in(&self, key: Key, bytes: &[u8]) -> Vec<usize> {
        let Some(stream) = self.all.get(&key) else { return Vec::new() };
        match stream.dialogue.as_deref() {
            Some(Dialogue::WebSocket { input, .. }) => messages_in(input, bytes).collect(),
            // A resuming user's request comes with its connection.
            _ if stream.has_received() || self.resumables.open.contains_key(&key) => Vec::new(),
            _ => vec![bytes.len()],
        }
    }

    pub fn writes_to_users(&self) -> u64 {
        self.writes_to_users
    }

    pub fn raw_bytes_written(&self) -> u64 {
        self.raw_bytes_written
    }

    /// How many streams the guest has accepted or opened, and how many bytes it has read of those that remain.
    pub fn intake(&self) -> (u64, u64) {
        let read = self.all.values().map(|it| &it.receiver).map(|it| {
            let unread = it.unread().len() as u64 + u64::from(it.ending().is_some());
            it.progress().offset.0.saturating_sub(unread)
        });
        (self.last_key.0.saturating_sub(self.backlog.len() as u64), read.fold(0, u64::wrapping_add))
    }

    pub fn unread_bytes(&self, key: Key) -> usize {
        self.all.get(&key).map_or(0, |it| it.receiver.unread().len())
    }

    pub fn is_raw(&self, key: Key) -> bool {
        self.all.get(&key).is_some_and(|it| matches!(it.opening.as_deref(), Some(Opening::Raw(_))))
    }

    /// Leaves only so many `bytes` to read on the stream `key`. This is replayed.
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
}
