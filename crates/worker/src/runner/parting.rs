//! The last output of a guest that has exited, has trapped or has been stopped. Its host has the only copy of
//! what anchors lack, so it stays until they have that, or are dead. No clock ends that wait.
//!
//! Acknowledgements cannot show that it has arrived: they are records, a guest that has trapped must get no more input, and a user
//! who does not read gives none. So the program attaches once more behind its last frame, and waits for the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::timeouts::{AWAY_AFTER, LAG_MAX};
use driftwood_runtime::Program;

use super::grace::{Backlog, Grace};
use crate::attachments::Attachments;
use crate::{Event, LinkId};

pub enum Parting {
    /// The guest has exited. Its host goes on making records, so that its peers can still come back.
    Serving(Grace),
    /// It makes records only for the requests that its guest has closed.
    Settling {
        left: usize,
        until: Option<Duration>,
        users: Users,
    },
    /// It makes no more, and [`Self::poll`] has yet to see what it owes.
    Due,
    Delivering {
        owed: Owed,
        /// When users at the others have waited long enough for those. After that, they are told at once.
        dismiss_at: Option<Duration>,
    },
    Over,
}

/// Users do not wait long for closed requests, whose child may stay full.
pub enum Users {
    /// Until then, once that is known.
    Waiting(Option<Duration>),
    /// Each anchor lets them go as soon as it has their output.
    Leaving(Owed),
}

/// The anchors that may lack output, each with the link on which an attach has followed the last frame.
pub struct Owed(BTreeMap<Boot, Option<LinkId>>);

impl Owed {
    fn new(program: &Program) -> Self {
        let anchors = program.anchors().filter(|it| program.may_owe_output_to(*it));
        Self(anchors.map(|anchor| (anchor, None)).collect())
    }

    /// Returns whether any is found to have it all, or to be dead.
    fn advance(
        &mut self,
        attachments: &mut Attachments,
        is_uploading: impl Fn(Boot) -> bool,
    ) -> bool {
        let count = self.0.len();
        self.0.retain(|&anchor, flushed| match attachments.link(anchor) {
            None => !attachments.is_dead(anchor),
            Some(_) if is_uploading(anchor) => true,
            link if link == *flushed => false,
            link => {
                *flushed = link;
                attachments.renew(anchor);
                true
            }
        });
        self.0.len() < count
    }

    fn anchors(&self) -> Vec<Boot> {
        self.0.keys().copied().collect()
    }
}

impl Parting {
    pub const HURRIED: Self =
        Self::Settling { left: usize::MAX, until: None, users: Users::Waiting(None) };

    pub fn is_settling(&self) -> bool {
        matches!(self, Self::Settling { .. })
    }

    /// Goes on once no closed request is left. It waits without limit while it `has_only_copy` of any. Those that
    /// anchors have been given are left to them after a while, since their servers may never read.
    pub fn has_settled(
        &mut self,
        closed_requests: usize,
        has_only_copy: bool,
        now: Duration,
    ) -> bool {
        let Self::Settling { left, until, .. } = self else { return false };
        let has_progressed = closed_requests < std::mem::replace(left, closed_requests);
        let limit = until.filter(|_| !has_progressed).unwrap_or(now + AWAY_AFTER);
        *until = (!has_only_copy).then_some(limit);
        let is_over = closed_requests == 0 || until.is_some_and(|at| at <= now);
        if is_over {
            *self = Self::Due;
        }
        is_over
    }

    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Serving(_))
    }

    /// It waits for no peer any more.
    pub fn hurry(&mut self) {
        if self.is_serving() {
            *self = Self::HURRIED;
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        match self {
            Self::Serving(grace) => grace.deadline(),
            Self::Settling { until, users: Users::Waiting(at), .. } => {
                until.iter().chain(at).min().copied()
            }
            Self::Settling { until, .. } => *until,
            Self::Delivering { dismiss_at, .. } => *dismiss_at,
            Self::Due | Self::Over => None,
        }
    }

    pub fn handle_synced(&mut self) {
        if let Self::Serving(grace) = self {
            grace.handle_synced();
        }
    }

    /// Call it whenever the host of a guest that has exited is at rest.
    pub fn handle_rest(
        &mut self,
        program: &Program,
        attachments: &Attachments,
        now: Duration,
    ) -> Option<Event> {
        let Self::Serving(grace) = self else { return None };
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
            *self = Self::HURRIED;
            return None;
        }
        grace.poll_sync().then_some(Event::AwaitingSync)
    }

    /// Call it once all output has been passed on, and then attach wherever that is due.
    pub fn poll(
        &mut self,
        program: &Program,
        attachments: &mut Attachments,
        now: Duration,
    ) -> Option<Event> {
        match self {
            Self::Settling { users, .. } => return users.poll(program, attachments, now),
            Self::Due => {
                *self =
                    Self::Delivering { owed: Owed::new(program), dismiss_at: Some(now + LAG_MAX) };
            }
            _ => {}
        }
        let Self::Delivering { owed, dismiss_at } = self else { return None };
        let has_shrunk = owed.advance(attachments, |it| program.is_uploading_to(it));
        if owed.0.is_empty() {
            *self = Self::Over;
            return Some(Event::Parted);
        }
        let is_due = dismiss_at.take_if(|at| *at <= now).is_some();
        let is_news = is_due || dismiss_at.is_none() && has_shrunk;
        is_news.then(|| Event::HeldUpBy(owed.anchors()))
    }
}

impl Users {
    fn poll(
        &mut self,
        program: &Program,
        attachments: &mut Attachments,
        now: Duration,
    ) -> Option<Event> {
        let is_due = match self {
            Self::Waiting(until) => *until.get_or_insert(now + LAG_MAX) <= now,
            Self::Leaving(_) => false,
        };
        if is_due {
            *self = Self::Leaving(Owed::new(program));
        }
        let Self::Leaving(owed) = self else { return None };
        let has_shrunk = owed.advance(attachments, |_| false);
        (is_due || has_shrunk).then(|| Event::Settling(owed.anchors()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_until_settled(left: fn(usize) -> usize, at_anchors: usize) -> Option<usize> {
        let mut parting = Parting::HURRIED;
        (0..1_000).find(|it| {
            parting.has_settled(left(*it), left(*it) > at_anchors, Duration::from_secs(*it as u64))
        })
    }

    #[test]
    fn closed_requests_at_anchors_are_waited_for_while_they_get_through() {
        assert_eq!(seconds_until_settled(|_| 0, 200), Some(0));
        assert_eq!(seconds_until_settled(|second| 30 - second / 10, 200), Some(300));
        assert_eq!(seconds_until_settled(|second| 200 - second.min(100), 200), Some(100 + 17));
    }

    #[test]
    fn closed_requests_that_no_anchor_has_are_waited_for_without_limit() {
        assert_eq!(seconds_until_settled(|_| 2, 1), None);
        assert_eq!(seconds_until_settled(|second| 1 + usize::from(second < 500), 1), Some(517));
    }
}
