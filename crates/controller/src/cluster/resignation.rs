//! When the leader gives way to another controller, which may be better placed.

use std::time::Duration;

use driftwood_protocol::timeouts::{RESIGN_AFTER, RESIGN_AFTER_INHERITED};

use super::fleet::Executor;
use super::{Cluster, Output, TICK, consecutive_ticks};
use crate::view::Cause;

const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);

/// For how many ticks each reason to resign has held.
#[derive(Default)]
pub struct Resignation {
    /// No node at all has spoken.
    alone_ticks: u32,
    /// The leader could not have finished a failover.
    blocked_ticks: u32,
    has_heard_executor: bool,
}

impl Cluster {
    pub(super) fn is_follower_up(&self, name: &str) -> bool {
        self.followers.get(name).is_some_and(|&at| self.since(at) < FOLLOWER_SILENCE_MAX)
    }

    /// A leader that reaches no node is useless. One that reaches neither the metadata store nor
    /// another controller may have been deposed, and be keeping the nodes from its successor.
    pub(super) fn consider_resigning(&mut self, hears_nobody: bool) {
        self.resignation.alone_ticks =
            consecutive_ticks(self.resignation.alone_ticks, hears_nobody);
        let is_alone = TICK * self.resignation.alone_ticks > RESIGN_AFTER;
        let is_isolated = self.metadata_outage().is_some_and(|outage| outage > RESIGN_AFTER)
            && !self.followers.keys().any(|name| self.is_follower_up(name));
        let cannot_fail_over = self.has_long_been_blocked();
        let has_other_controller = || {
            self.settings.controllers.len() > 1
                || self.fleet.executors().values().any(|executor| executor.vitals.controllers > 1)
        };
        if (is_alone || is_isolated || cannot_fail_over) && has_other_controller() {
            self.outputs.push_back(Output::Resign);
        }
    }

    /// A leader that hears no executor, or cannot seal a log though the journal works, can finish no
    /// failover. It cannot know whether another controller could, except by letting that one try.
    fn has_long_been_blocked(&mut self) -> bool {
        let evictions = || self.fleet.executors().values().filter_map(|it| Some(it.eviction?.0));
        let (is_blocked, is_inherited) =
            if self.fleet.executors().values().any(|it| it.presence.is_responsive()) {
                self.resignation.has_heard_executor = true;
                let journal_works = self.fleet.executors().values().any(Executor::is_healthy);
                let is_unsealed = journal_works && evictions().next().is_some();
                (is_unsealed, evictions().all(|cause| cause == Cause::Inherited))
            } else {
                let has_heard_one = self.resignation.has_heard_executor;
                (has_heard_one || !self.fleet.programs().is_empty(), !has_heard_one)
            };
        let blocked_ticks = &mut self.resignation.blocked_ticks;
        *blocked_ticks = consecutive_ticks(*blocked_ticks, is_blocked);
        TICK * *blocked_ticks > if is_inherited { RESIGN_AFTER_INHERITED } else { RESIGN_AFTER }
    }
}
