//! What a controller makes of its findings over time: whether it may delete, must stop, and what it says.

use std::time::Duration;

use super::{Custody, Doubt, GENERATION_EVERY, Raise};
use crate::StorePace;

/// A leader in doubt only lists the store, and an operator may be waiting for it to see a claim.
const LOOK_IN_DOUBT_EVERY: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// One failure may be a metadata node's restart.
const REPORTED_FROM: u32 = 2;

/// This cluster's metadata is a copy, and the original is running.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another cluster with the same id is running, so this one's metadata is a copy\n\
     help: nothing has been deleted or overwritten. Stop this cluster, give it a copy of the store \
     too, and keep it from reaching the other's nodes. If it is to replace the other, stop that one, \
     start this one, and run `driftwood claim-store`"
)]
pub struct SecondCluster;

/// A call of [`raise`](super::raise) or of [`mark`](super::mark).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Raise,
    Mark,
}

#[derive(Default)]
pub struct Watch {
    last: Option<Custody>,
    has_held: bool,
    raise_every: Duration,
    next_raise_at: Duration,
    next_mark_at: Duration,
    is_busy: bool,
    /// How many raises in a row have failed, and why the last did.
    failures: Option<(u32, String)>,
}

impl Watch {
    pub fn new(pace: StorePace) -> Self {
        Self { raise_every: pace.raise_every, ..Self::default() }
    }

    /// An outage changes nothing: what was last found stands.
    pub fn is_held(&self) -> bool {
        matches!(self.last, Some(Custody::Held { .. }))
    }

    /// What to do now. One step runs at a time.
    pub fn poll_step(&mut self, now: Duration) -> Option<Step> {
        let step = if self.is_busy {
            return None;
        } else if now >= self.next_raise_at {
            self.next_raise_at = now + self.raise_every;
            Step::Raise
        } else if now >= self.next_mark_at && self.is_held() && self.failures.is_none() {
            Step::Mark
        } else {
            return None;
        };
        (self.is_busy, self.next_mark_at) = (true, now + GENERATION_EVERY);
        Some(step)
    }

    pub fn handle_mark(&mut self) {
        self.is_busy = false;
    }

    pub fn handle_failure(&mut self, now: Duration, why: String) {
        let count = self.failures.as_ref().map_or(1, |(count, _)| count.saturating_add(1));
        (self.is_busy, self.next_raise_at) = (false, now + RETRY_AFTER);
        self.failures = Some((count, why));
    }

    pub fn handle_raise(&mut self, now: Duration, raise: Raise) -> Result<(), SecondCluster> {
        match raise.failure {
            Some(why) => self.handle_failure(now, why),
            None => (self.is_busy, self.failures) = (false, None),
        }
        if let Custody::InDoubt(_) = raise.custody {
            self.next_raise_at = self.next_raise_at.min(now + LOOK_IN_DOUBT_EVERY);
        }
        self.handle_custody(raise.custody)
    }

    /// A rival's generation that moves shows that the rival is alive. A leader that has had custody was
    /// there first, so it goes on, though it deletes nothing.
    pub fn handle_custody(&mut self, custody: Custody) -> Result<(), SecondCluster> {
        let has_moved = self.last.replace(custody).is_some_and(|last| last != custody);
        self.has_held |= self.is_held();
        match custody {
            Custody::InDoubt(Doubt::Behind(Some(_))) if has_moved && !self.has_held => {
                Err(SecondCluster)
            }
            Custody::InDoubt(Doubt::OriginalRuns) if !self.has_held => Err(SecondCluster),
            _ => Ok(()),
        }
    }

    pub fn problem(&self) -> Option<String> {
        let cause = match self.last {
            Some(Custody::InDoubt(Doubt::Behind(_))) => {
                "the checkpoint store has been written to by a cluster that this metadata does not \
                 know of, as if the metadata were an old copy"
            }
            Some(Custody::InDoubt(Doubt::Copied | Doubt::OriginalRuns)) => {
                "the metadata has been copied to other disks, and the checkpoint store has not"
            }
            _ => {
                let (_, why) =
                    self.failures.as_ref().filter(|(count, _)| *count >= REPORTED_FROM)?;
                return Some(format!("the leader's test of its stores fails: {why}"));
            }
        };
        Some(format!(
            "{cause}. The original may still need what is in the store, so nothing is deleted or \
             overwritten, and the stores will fill up: once you are sure that the original is gone \
             for good, run `driftwood claim-store`"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD: Custody = Custody::Held { needed_from: 0, was_store_behind: false };

    /// The seconds at which a leader takes this step on a billed store, if it always finds `custody`.
    fn seconds_of(step: Step, custody: Custody) -> Vec<u64> {
        let mut watch = Watch::new(StorePace::BILLED);
        let takes_it = |second: &u64| {
            let now = Duration::from_secs(*second);
            let taken = watch.poll_step(now);
            match taken {
                Some(Step::Raise) => {
                    watch.handle_raise(now, Raise { custody, failure: None }).unwrap();
                }
                Some(Step::Mark) => watch.handle_mark(),
                None => {}
            }
            taken == Some(step)
        };
        (0..36).filter(takes_it).collect()
    }

    #[test]
    fn on_a_billed_store_raises_are_rare_and_only_a_leader_with_custody_marks_between_them() {
        assert_eq!(seconds_of(Step::Raise, HELD), [0, 30]);
        assert_eq!(seconds_of(Step::Mark, HELD), [3, 6, 9, 12, 15, 18, 21, 24, 27, 33]);
        assert!(seconds_of(Step::Mark, Custody::InDoubt(Doubt::Copied)).is_empty());
    }
}
