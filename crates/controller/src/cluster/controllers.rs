//! The other controllers, and when the leader gives way to one, which may be better placed.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::timeouts::{
    FOLLOWER_CONTACT_MAX, RESIGN_AFTER, RESIGN_AFTER_INHERITED, TICK,
};

use super::consecutive_ticks;
use super::fleet::{Executor, Fleet};
use super::names::Names;
use crate::view::{Cause, Ending};

const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);
/// The records of fewer programs are read before a lease could expire.
const SLOW_TO_READ_PROGRAMS: usize = 10_000;

#[derive(Default)]
pub struct Controllers {
    /// When each follower was last heard.
    heard_at: BTreeMap<String, Duration>,
    /// When each last said that it has yet to read all the records.
    reading_at: BTreeMap<String, Duration>,
    /// For how many ticks no node at all has spoken.
    alone_ticks: u32,
    /// For how many the leader could not have finished a failover.
    blocked_ticks: u32,
    has_heard_executor: bool,
}

/// What the rest of the leader knows at a tick.
pub struct Standing {
    pub hears_nobody: bool,
    pub metadata_outage: Option<Duration>,
    /// How many controllers have ever been seen, with this one.
    pub known: usize,
}

impl Controllers {
    pub fn handle_follower(&mut self, name: String, now: Duration) {
        self.heard_at.insert(name, now);
    }

    pub fn handle_still_reading(&mut self, name: String, now: Duration) {
        self.reading_at.insert(name, now);
    }

    /// An operator who sees a green `status` goes on to restart the next controller.
    pub fn problem(&self, programs: usize, now: Duration) -> Option<String> {
        let reading = self.reading_at.iter().filter(|(_, at)| {
            now < **at + FOLLOWER_SILENCE_MAX && programs >= SLOW_TO_READ_PROGRAMS
        });
        Names::from_iter(reading.map(|(name, _)| name))
            .are("still reading the records, and would be slow to take over: leave the leader up")
    }

    pub fn is_up(&self, follower: &str, now: Duration) -> bool {
        self.heard_at.get(follower).is_some_and(|&at| now < at + FOLLOWER_SILENCE_MAX)
    }

    pub fn is_in_contact(&self, follower: &str, now: Duration) -> bool {
        self.heard_at.get(follower).is_some_and(|&at| now < at + FOLLOWER_CONTACT_MAX)
    }

    /// Returns whether to resign. A leader that reaches no node is useless. One that reaches neither the
    /// metadata store nor another controller may have been deposed, and be keeping the nodes from its successor.
    pub fn handle_tick(&mut self, standing: Standing, fleet: &Fleet, now: Duration) -> bool {
        self.alone_ticks = consecutive_ticks(self.alone_ticks, standing.hears_nobody);
        let is_alone = TICK * self.alone_ticks > RESIGN_AFTER;
        let is_isolated = standing.metadata_outage > Some(RESIGN_AFTER)
            && !self.heard_at.keys().any(|name| self.is_up(name, now));
        let cannot_fail_over = self.has_long_been_blocked(fleet);
        (is_alone || is_isolated || cannot_fail_over)
            && (standing.known > 1
                || fleet.executors().values().any(|it| it.vitals.controllers > 1))
    }

    /// A leader that hears no executor, or cannot seal a log though the journal works, can finish no
    /// failover. It cannot know whether another controller could, except by letting that one try.
    fn has_long_been_blocked(&mut self, fleet: &Fleet) -> bool {
        let executors = || fleet.executors().values();
        let evictions = || executors().filter_map(|it| Some(it.eviction?.0));
        let (is_blocked, is_inherited) = if executors().any(|it| it.presence.is_responsive()) {
            self.has_heard_executor = true;
            let is_unsealed = executors().any(Executor::is_healthy) && evictions().next().is_some();
            (is_unsealed, evictions().all(|it| it == Ending::Lost(Cause::Inherited)))
        } else {
            (self.has_heard_executor || !fleet.programs().is_empty(), !self.has_heard_executor)
        };
        self.blocked_ticks = consecutive_ticks(self.blocked_ticks, is_blocked);
        TICK * self.blocked_ticks > if is_inherited { RESIGN_AFTER_INHERITED } else { RESIGN_AFTER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_a_problem_while_it_reads_the_records_of_a_large_cluster() {
        let mut controllers = Controllers::default();
        controllers.handle_still_reading("c1".into(), TICK);
        assert!(
            controllers.problem(1_000_000, 2 * TICK).unwrap().starts_with("c1 is still reading")
        );
        assert_eq!(controllers.problem(100, 2 * TICK), None);
        assert_eq!(controllers.problem(1_000_000, TICK + FOLLOWER_SILENCE_MAX), None);
    }
}
