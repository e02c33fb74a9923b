//! What a live program needs to know to part with users who can resume. Nothing here changes the host, so no replay
//! depends on it.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Failure, WINDOW_BYTES};
use driftwood_protocol::{Boot, StreamId};

use super::{Arrival, Streams};
use crate::host::net::stream::Place;

/// How long a slow reader whose socket has closed remains a slow reader. One who goes silent has about as long.
const GRACE: Duration = Duration::from_secs(10);

impl Streams {
    /// How long to wait before a user who has lost this stream counts as absent, if at all.
    ///
    /// No write waits for an absent user. A guest that is ahead of its user would at once write more than is kept.
    pub fn grace(&self, id: StreamId) -> Option<Duration> {
        let key = self.placed.get(&id)?;
        let (stream, user) = (self.get(*key), self.resumables.open.get(key)?);
        (stream.is_backed_up() && stream.may_resume())
            .then(|| GRACE.min(Duration::from_millis(user.claim.window_ms)))
    }

    pub fn ids_at(&self, anchor: Boot) -> Vec<StreamId> {
        self.placed_at(anchor).map(|(serial, _)| StreamId { anchor, serial }).collect()
    }

    /// What keeps new streams from being opened at this anchor, if they would be.
    pub fn leave_route(&self, anchor: Boot) -> Option<Arrival<'static>> {
        (self.outgoing.route == Some(anchor)).then_some(Arrival::Route(None))
    }

    /// How much output users who can resume have yet to confirm. An end counts as a byte.
    pub fn unconfirmed_bytes(&self) -> u64 {
        let streams = self.resumables.open.keys().map(|key| self.get(*key));
        let owed = streams.filter(|it| it.has_unacknowledged_output());
        owed.map(|it| it.sender.kept_bytes() as u64 + 1).sum()
    }

    pub fn resume_window_ms(&self) -> u64 {
        self.resumables.open.values().map(|it| it.claim.window_ms).max().unwrap_or(0)
    }

    /// Whether a user who is connected is owed more than its anchor can hold.
    pub fn has_unsent_output(&self) -> bool {
        let mut streams = self.resumables.open.keys().map(|key| self.get(*key));
        streams.any(|it| matches!(it.place, Place::At(_)) && it.sender.kept_bytes() > WINDOW_BYTES)
    }

    /// What breaks every connection that could be taken up. Only a stream can be reset, so an absent user
    /// is first given one, at an anchor that does not exist.
    pub fn dismissals(&self) -> Vec<Arrival<'static>> {
        let (anchor, mut arrivals) = (Boot::default(), Vec::new());
        for (&key, user) in &self.resumables.open {
            let (stream, reset) = (self.get(key), Arrival::Reset(key, Failure::PeerLost));
            match (stream.place, user.claim.attempt.checked_add(1)) {
                (Place::At(_), _) => arrivals.push(reset),
                (Place::Absent, Some(attempt)) if stream.may_resume() => {
                    let confirmed =
                        stream.sender.acknowledged().0.saturating_sub(user.head.len() as u64);
                    let output_from = user.claim.output_from + confirmed;
                    let claim =
                        Claim { attempt, is_new: false, input_from: 0, output_from, ..user.claim };
                    let taken_up = Arrival::Resumable { anchor, serial: 1, claim, request: &[] };
                    arrivals.extend([taken_up, reset, Arrival::AnchorLost(anchor)]);
                }
                _ => {}
            }
        }
        arrivals
    }
}
