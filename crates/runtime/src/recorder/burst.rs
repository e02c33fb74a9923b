//! Keeps users in the inbox while the backlog is full, and the guest may be about to accept more.
//!
//! An anchor sends all who came during a stall together, before the guest has had a chance to run. Nothing here
//! is journaled: after a crash, anchors announce those users again.

use std::time::Duration;

use driftwood_protocol::Frame;

use super::{Mode, Recorder};
use crate::Input;

/// A guest that neither blocks nor accepts has them turned away after so long.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// Or once they have sent so much.
const BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Burst {
    /// The frames that have been passed over in this look at the inbox.
    waiting: Vec<Input>,
    /// The uptime since which the backlog has been full.
    since: Option<Duration>,
    /// How many calls the guest had finished at the last look.
    calls: u64,
    is_given_up: bool,
}

impl Recorder {
    /// The first input that need not wait. Call [`Self::keep_waiting_users`] after the last.
    pub(super) fn next_input(&mut self) -> Option<Input> {
        let Mode::Live(live) = &mut self.mode else { return None };
        let (Burst { waiting, since, is_given_up, .. }, host) = (&mut live.burst, &self.state.host);
        // Until the guest rests, a burst leaves half the streams to the turns of its first users.
        let must_wait = (since.is_some() && host.net.streams.is_half_full_for_users()
            || host.net.streams.is_backlog_full())
            && !*is_given_up
            && host.exit_code().is_none()
            && host.is_runnable();
        loop {
            match self.inbox.pop_front()? {
                // Users are admitted in the order of their serials, so none may pass one that waits.
                input @ Input::Frame(id, _)
                    if (must_wait || !waiting.is_empty()) && host.net.streams.is_new_user(id) =>
                {
                    waiting.push(input);
                }
                input if live.flood.keeps_back(&input, host) => waiting.push(input),
                input @ Input::AnchorLost(lost) => {
                    waiting.retain(|it| !matches!(it, Input::Frame(id, _) if id.anchor == lost));
                    return Some(input);
                }
                input => return Some(input),
            }
        }
    }

    pub(super) fn keep_waiting_users(&mut self) {
        let Mode::Live(live) = &mut self.mode else { return };
        let (burst, host) = (&mut live.burst, &self.state.host);
        let waiting = std::mem::take(&mut burst.waiting);
        let bytes = waiting.iter().map(|input| match input {
            Input::Frame(_, Frame::Data { bytes, .. }) => bytes.len(),
            _ => 0,
        });
        let are_too_large = bytes.sum::<usize>() > BYTES_MAX;
        // Time alone must make no record while a capture waits for the guest's next call.
        let has_called = std::mem::replace(&mut burst.calls, self.state.calls) != self.state.calls;
        let may_record = has_called || host.wait.is_blocked();
        if waiting.is_empty() && !host.net.streams.is_backlog_full() {
            (burst.since, burst.is_given_up) = (None, false);
        } else {
            let now = live.world.uptime();
            let is_late = now >= *burst.since.get_or_insert(now) + WAIT_MAX;
            burst.is_given_up |= is_late && has_called || are_too_large;
        }
        self.refuse_flood(&waiting, are_too_large, may_record);
        waiting.into_iter().rev().for_each(|input| self.inbox.push_front(input));
    }
}
