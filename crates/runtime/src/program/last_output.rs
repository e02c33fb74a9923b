//! The output of a program that is ending.
//!
//! It makes no more records, except for its closed requests. So all else that anchors say stays in its inbox,
//! and is only looked at there.

use driftwood_protocol::{Boot, Frame, StreamId};

use super::Program;
use crate::Input;

impl Program {
    /// How many requests it has closed that have yet to reach their peers, and how many raw connections with
    /// output have yet to get an anchor. Those of a held program never will.
    pub fn closed_requests(&self) -> usize {
        let streams = &self.recorder.lock().state.host.net.streams;
        if streams.is_held() { 0 } else { streams.closed_requests() + streams.unrouted_writers() }
    }

    /// Whether any of those has yet to be given to an anchor.
    pub fn has_unsent_closed_requests(&self) -> bool {
        let streams = &self.recorder.lock().state.host.net.streams;
        streams.has_unrouted_closed_requests() || streams.unrouted_writers() > 0
    }

    /// Goes on with those, though the guest has been stopped or has trapped.
    pub fn advance_closed_requests(&mut self) {
        self.recorder.lock().admit_for_closed_requests();
    }

    /// Names in its log those that are left. No record may follow.
    pub fn log_unsettled_requests(&mut self) {
        self.recorder.lock().state.host.log_unsettled_requests();
    }

    /// Like [`Self::poll_output`], with the rest of long requests, and all that resuming users are owed.
    pub fn poll_last_output(&mut self) -> Option<(StreamId, Frame)> {
        self.poll_output().or_else(|| {
            let recorder = &mut *self.recorder.lock();
            if !recorder.is_covered() {
                return None;
            }
            let streams = &mut recorder.state.host.net.streams;
            let of_request = recorder.inbox.iter().rev().find_map(|input| {
                let Input::Frame(id, Frame::Ack(upto)) = input else { return None };
                Some((*id, streams.poll_rest_of_request(*id, *upto)?))
            });
            of_request.or_else(|| streams.poll_last_output())
        })
    }

    /// Whether `anchor` has yet to acknowledge any of its output.
    pub fn may_owe_output_to(&self, anchor: Boot) -> bool {
        self.recorder.lock().state.host.net.streams.may_owe_output_to(anchor)
    }

    /// Whether the rest of a request waits for `anchor` to make room.
    pub fn is_uploading_to(&self, anchor: Boot) -> bool {
        let recorder = self.recorder.lock();
        recorder.state.host.net.streams.is_uploading_to(anchor, |stream| {
            recorder.inbox.iter().any(
                |it| matches!(it, Input::Frame(id, Frame::Stop | Frame::Reset(_)) if *id == stream),
            )
        })
    }
}
