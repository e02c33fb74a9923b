//! Which faults can excuse one user's wait. The others excuse nothing, however many there are.

use std::ops::Range;
use std::time::Duration;

use super::{Entry, Impairment, Impairments, overlap};
use crate::history::STALL_MAX;
use crate::stores::Term;
use crate::world::Host;

/// How long after an outage has begun a program may still be released, on an order from before it.
const RELEASED_WITHIN: Duration = Duration::from_secs(2);

/// What a turn depends on, besides the journal and the metadata.
pub struct Needs {
    /// Its program's owners, and their heirs.
    pub holders: Vec<Term>,
    pub leaders: Vec<Term>,
    pub anchors: Vec<Host>,
    /// When no sound holder last had all that it takes to run the program.
    pub store_until: Duration,
}

impl Impairments {
    /// Promise 8 counts a stall from the last fault that concerns it, and not while there is no quorum.
    pub fn stall_counts_from(&self, needs: &Needs) -> Duration {
        let last_fault = self.entries.iter().rfind(|it| self.concerns(it, needs));
        let no_quorum = self.last_stretch(|time| !self.has_quorum(time));
        let no_store =
            self.last_stretch(|time| time < needs.store_until && !self.is_sound(Host::Store, time));
        let outages_end = no_quorum.end.max(no_store.end.min(needs.store_until));
        last_fault.map_or(outages_end, |it| it.time.start.max(outages_end))
    }

    /// Whether promise 27 covers a turn that `began` then: all that has happened to it of late is that controllers,
    /// the metadata or the store have been out. `absence` is when its program last had no executor by design.
    pub fn must_run_on(&self, needs: &Needs, began: Duration, absence: &Range<Duration>) -> bool {
        let troubles = self.stretches(|it| self.concerns(it, needs), STALL_MAX);
        let since =
            troubles.iter().find(|it| it.end > began).map_or(began, |it| it.start.min(began));
        let mut recent = self.entries.iter().filter(|it| it.time.start >= since);
        let was_hit = recent.any(|it| !it.is_outage() && self.concerns(it, needs))
            || self.unsettled_until.is_some_and(|at| at + STALL_MAX > since);
        // The open exception: journal/bugs/a-move-waits-for-a-leader.md.
        let no_leader = self.last_stretch(|time| time < absence.start && !self.has_quorum(time));
        let is_late = (no_leader.start + RELEASED_WITHIN..no_leader.end).contains(&absence.start);
        !was_hit && (absence.end < began || is_late)
    }

    fn concerns(&self, fault: &Entry, needs: &Needs) -> bool {
        let during = |terms: &'_ [Term]| -> Vec<Host> {
            terms.iter().filter(|(_, time)| overlap(time, &fault.time)).map(|it| it.0).collect()
        };
        let is_needed = |host| match host {
            Host::Executor(_) => during(&needs.holders).contains(&host),
            // Any of them may be about to take over from a leader that is in trouble.
            Host::Controller(_) => {
                let leaders = during(&needs.leaders);
                let is_unsound = |it: &Host| *it == host || !self.is_sound(*it, fault.time.start);
                leaders.is_empty() || leaders.iter().any(is_unsound)
            }
            Host::Anchor(_) => needs.anchors.contains(&host),
            Host::Store => fault.time.start < needs.store_until,
            Host::Bookie(_) | Host::Metadata | Host::Outside => true,
        };
        match fault.impairment {
            Impairment::CutOffFrom(other) => is_needed(fault.host) && is_needed(other),
            _ => is_needed(fault.host),
        }
    }
}

impl Entry {
    /// Whether it only takes away what a live program does without. A leader that is slow, or is cut off from some
    /// executors, is more than that: it evicts them.
    fn is_outage(&self) -> bool {
        match self.host {
            Host::Controller(_) => self.is_down() || self.impairment == Impairment::Unpowered,
            host => matches!(host, Host::Metadata | Host::Store),
        }
    }
}
