//! The last output of a guest that has been stopped or has trapped. Its host has the only copy of what anchors lack.
//!
//! Acknowledgements cannot show that it has arrived: they are records, and a journal must end at its trap.
//! So the program attaches once more behind its last frame, and waits for the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::timeouts::PARTING_MAX;
use driftwood_runtime::{Fault, Program};

use crate::attachments::Attachments;
use crate::{Event, LinkId};

pub struct Parting {
    until: Duration,
    /// What to report in the end, until that has been done.
    end: Option<Result<Event, Fault>>,
    /// The links on which an attach has followed the last frame.
    flushed: BTreeMap<Boot, LinkId>,
}

impl Parting {
    pub fn new(end: Result<Event, Fault>, now: Duration) -> Self {
        Self { until: now + PARTING_MAX, end: Some(end), flushed: BTreeMap::new() }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.end.is_some().then_some(self.until)
    }

    /// Call it once all output has been passed on, and then attach wherever that is due.
    pub fn poll_end(
        &mut self,
        program: &Program,
        attachments: &mut Attachments,
        now: Duration,
    ) -> Option<Result<Event, Fault>> {
        let mut is_delivered = true;
        for anchor in program.anchors().filter(|it| program.may_owe_output_to(*it)) {
            match attachments.link(anchor) {
                Some(_) if program.is_uploading_to(anchor) => {
                    self.flushed.remove(&anchor);
                    is_delivered = false;
                }
                Some(link) if self.flushed.insert(anchor, link) == Some(link) => {}
                Some(_) => {
                    attachments.renew(anchor);
                    is_delivered = false;
                }
                None => is_delivered &= attachments.is_dead(anchor),
            }
        }
        self.end.take_if(|_| is_delivered || now >= self.until)
    }
}
