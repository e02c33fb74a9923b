//! The last output of a guest that has exited, has trapped or has been stopped. Its host has the only copy of
//! what anchors lack, so it stays until they have that, or are dead. No clock ends that wait.
//!
//! Acknowledgements cannot show that it has arrived: they are records, a guest that has trapped must get no more input, and a user
//! who does not read gives none. So the program attaches once more behind its last frame, and waits for the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::timeouts::LAG_MAX;
use driftwood_runtime::Program;

use super::grace::{Backlog, Grace};
use crate::attachments::Attachments;
use crate::{Event, LinkId};

pub enum Parting {
    /// The guest has exited. Its host goes on making records, so that its peers can still come back.
    Serving(Grace),
    /// It makes records only for the requests that its guest has closed, until each has arrived or is logged as failed.
    Settling,
    /// It makes no more, and [`Self::poll`] has yet to see what it owes.
    Due,
    Delivering {
        /// The anchors that may lack output, each with the link on which an attach has followed the last frame.
        owed: BTreeMap<Boot, Option<LinkId>>,
        /// When users at the others have waited long enough for those. After that, they are told at once.
        dismiss_at: Option<Duration>,
    },
    Over,
}

impl Parting {
    pub fn is_settling(&self) -> bool {
        matches!(self, Self::Settling)
    }

    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Serving(_))
    }

    /// It waits for no peer any more.
    pub fn hurry(&mut self) {
        if self.is_serving() {
            *self = Self::Settling;
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        match self {
            Self::Serving(grace) => grace.deadline(),
            Self::Delivering { dismiss_at, .. } => *dismiss_at,
            Self::Settling | Self::Due | Self::Over => None,
        }
    }

    /// Call it whenever the host of a guest that has exited is at rest.
    pub fn handle_rest(&mut self, program: &Program, attachments: &Attachments, now: Duration) {
        let Self::Serving(grace) = self else { return };
        let backlog = Backlog {
            is_drained: program.is_drained(),
            has_closed_requests: program.closed_requests() > 0,
            has_absent_users: program.has_absent_users(),
            unconfirmed_bytes: program.unconfirmed_bytes(),
            has_unsent_output: program.has_unsent_output(),
            window: program.resume_window(),
            is_attached: program.anchors().all(|it| attachments.link(it).is_some()),
        };
        if grace.is_over(backlog, now) {
            *self = Self::Settling;
        }
    }

    /// Call it once all output has been passed on, and then attach wherever that is due.
    pub fn poll(
        &mut self,
        program: &Program,
        attachments: &mut Attachments,
        now: Duration,
    ) -> Option<Event> {
        if let Self::Due = self {
            let owed = program.anchors().filter(|it| program.may_owe_output_to(*it));
            let owed = owed.map(|anchor| (anchor, None)).collect();
            *self = Self::Delivering { owed, dismiss_at: Some(now + LAG_MAX) };
        }
        let Self::Delivering { owed, dismiss_at } = self else { return None };
        let count = owed.len();
        owed.retain(|&anchor, flushed| match attachments.link(anchor) {
            None => !attachments.is_dead(anchor),
            Some(_) if program.is_uploading_to(anchor) => true,
            link if link == *flushed => false,
            link => {
                *flushed = link;
                attachments.renew(anchor);
                true
            }
        });
        if owed.is_empty() {
            *self = Self::Over;
            return Some(Event::Parted);
        }
        let is_due = dismiss_at.take_if(|at| *at <= now).is_some();
        let is_news = is_due || dismiss_at.is_none() && owed.len() < count;
        is_news.then(|| Event::HeldUpBy(owed.keys().copied().collect()))
    }
}
