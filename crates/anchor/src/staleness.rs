//! Keeps an anchor that has stalled from sending the requests which waited on a link meanwhile.
//!
//! The executor has hung up on such a link, so it could not say there that it has called one off. It repeats
//! those that it still wants on its next link. All else is read as usual, since it may be a program's last output.

use driftwood_protocol::Frame;
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::stream::Opening;
use driftwood_protocol::timeouts::{KEEPALIVE, LINK_SILENCE_MAX};
use tokio::time::Instant;

pub struct Staleness {
    read_at: Instant,
    /// What is read before this may have waited out a stall.
    stale_until: Instant,
    has_skipped: bool,
}

impl Staleness {
    pub fn new(now: Instant) -> Self {
        Self { read_at: now, stale_until: now, has_skipped: false }
    }

    pub fn handle_read(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.read_at, now) > LINK_SILENCE_MAX {
            self.stale_until = now + KEEPALIVE;
        }
    }

    /// Streams are opened in order, so once one `Open` is skipped, all are.
    pub fn skips(&mut self, message: &ToAnchor) -> bool {
        let ToAnchor::Frame(_, _, Frame::Open(opening)) = message else { return false };
        self.has_skipped |=
            self.is_stale() && matches!(**opening, Opening::Effect { follow_up: None, .. });
        self.has_skipped
    }

    /// Whether the link must be closed for what was skipped to come again. Its executor may have stalled too.
    pub fn needs_new_link(&self) -> bool {
        self.has_skipped && !self.is_stale()
    }

    fn is_stale(&self) -> bool {
        self.read_at < self.stale_until
    }
}
