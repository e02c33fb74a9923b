//! A program's standbys: how many it should have, and what each has said that it holds.

use std::ops::RangeInclusive;
use std::time::Duration;

use driftwood_protocol::Boot;

use super::{Executor, Fleet, Program};

/// Two, and a third while it gets ready to replace one of them.
pub const STANDBYS_MAX: usize = 3;
/// A sleeper keeps its second standby for this long, so that a pause between turns moves no bytes.
const SECOND_KEPT_FOR: Duration = Duration::from_secs(600);
/// An executor finds out that it has no room only by trying, so it is rarely asked again.
const FAILURE_REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// How much of a program a holder has, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holding {
    Unable,
    Seeding,
    Ready,
}

#[derive(Clone, Copy, Debug)]
pub struct Standby {
    pub host: Boot,
    pub holding: Holding,
    /// When it was appointed, or last stopped being ready.
    pub since: Duration,
}

impl Standby {
    pub fn is_ready(&self) -> bool {
        self.holding == Holding::Ready
    }
}

/// What the record does not say of a program's standbys. A new leader hears it from them.
#[derive(Default)]
pub struct Standbys {
    /// In the record's order.
    appointed: Vec<Standby>,
    /// Who has failed as its standby, and until when that counts.
    failures: Vec<(Boot, Duration)>,
}

impl Program {
    /// The first is sent the most.
    pub fn standbys(&self) -> &[Standby] {
        &self.standbys.appointed
    }

    /// How many it lacks protection without. One that has failed or diverged needs one, or the store
    /// would have the only copy of its state.
    pub fn standbys_needed(&self) -> usize {
        match self.record.owner() {
            Some(_) if self.record.stopping => 0,
            Some(_) if self.asleep_since.is_some() => 1,
            Some(_) => 2,
            None => usize::from(self.record.outcome.is_some() && self.has_layers()),
        }
    }

    /// From how many it needs to how many it may keep.
    pub fn standbys_wanted(&self, now: Duration) -> RangeInclusive<usize> {
        let needed = self.standbys_needed();
        let has_long_slept = self.asleep_since.is_some_and(|it| now >= it + SECOND_KEPT_FOR);
        let is_at_rest = self.record.outcome.is_some()
            || self.record.long_sleep.is_some()
            || (has_long_slept && self.is_movable());
        needed..=if is_at_rest { needed } else { 2 }
    }

    /// Adds a standby after the others, if there is a place for it.
    pub fn appoint(&mut self, host: Boot, now: Duration) {
        if self.standbys().len() < STANDBYS_MAX && !self.record.standbys.contains(&host) {
            let holding = if self.has_layers() { Holding::Seeding } else { Holding::Ready };
            self.standbys.appointed.push(Standby { host, holding, since: now });
            self.record.standbys.push(host);
        }
    }

    /// Returns whether it was a standby.
    pub fn dismiss(&mut self, host: Boot) -> bool {
        self.standbys.appointed.retain(|it| it.host != host);
        self.record.standbys.extract_if(.., |it| *it == host).count() > 0
    }

    pub fn swap_standbys(&mut self) {
        self.standbys.appointed.swap(0, 1);
        self.record.standbys.swap(0, 1);
    }

    pub fn handle_holding(&mut self, host: Boot, holding: Holding, now: Duration) {
        for standby in self.standbys.appointed.iter_mut().filter(|it| it.host == host) {
            standby.since = if standby.is_ready() { now } else { standby.since };
            standby.holding = holding;
        }
    }

    pub fn note_failed_standby(&mut self, host: Boot, now: Duration) {
        self.standbys.failures.retain(|(other, until)| *other != host && now < *until);
        self.standbys.failures.push((host, now + FAILURE_REMEMBERED_FOR));
    }

    pub fn has_failed_as_standby(&self, host: Boot, now: Duration) -> bool {
        self.standbys.failures.iter().any(|(other, until)| *other == host && now < *until)
    }
}

impl Fleet {
    pub fn standbys_of<'a>(
        &'a self,
        program: &'a Program,
    ) -> impl Iterator<Item = (&'a Executor, &'a Standby)> + Clone {
        program.standbys().iter().filter_map(|it| Some((self.executor(it.host)?, it)))
    }

    /// The programs that lack a standby, although there are executors enough.
    pub fn short_of_standbys(&self) -> impl Iterator<Item = &Program> {
        let hosts = self.executors.values().filter(|it| it.may_stand_by());
        self.each(self.indexes.short_of_standbys.iter().zip(hosts).flat_map(|(short, _)| short))
    }

    /// Twice the number of programs that an executor would own or stand by for, if all had as many.
    pub fn holdings_max(&self) -> usize {
        2 * self.indexes.holdings.div_ceil(self.executors.len().max(1))
    }
}
