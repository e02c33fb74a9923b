//! When the leader gives way to another controller, which may be better placed.

use std::time::Duration;

use super::detection::consecutive_ticks;
use super::executors::Executor;
use super::{Cluster, Output, TICK};
use crate::view::Cause;

const RESIGN_AFTER: Duration = Duration::from_secs(5);
const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);

/// For how many ticks each reason to resign has held.
#[derive(Default)]
pub struct Resignation {
    /// No node at all has spoken.
    alone_ticks: u32,
    /// No executor has spoken, once one has.
    no_executor_ticks: Option<u32>,
    /// The log of an executor that we evicted has stayed unsealed though the journal works.
    unsealed_ticks: u32,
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
        let cannot_fail_over = TICK * self.count_blocked_ticks() > RESIGN_AFTER;
        let has_other_controller = || {
            self.settings.controllers.len() > 1
                || self.executors.values().any(|executor| executor.vitals.controllers > 1)
        };
        if (is_alone || is_isolated || cannot_fail_over) && has_other_controller() {
            self.outputs.push_back(Output::Resign);
        }
    }

    /// A leader that has lost all executors, or the journal, can finish no failover, though another
    /// might. What it inherited does not count, or controllers would take turns through an outage.
    fn count_blocked_ticks(&mut self) -> u32 {
        let is_ours =
            |it: &Executor| it.eviction.is_some_and(|(cause, _)| cause != Cause::Inherited);
        let is_unsealed = self.executors.values().any(is_ours)
            && self.executors.values().any(Executor::is_healthy);
        let (has_responsive_executor, counts) =
            (self.has_responsive_executor(), &mut self.resignation);
        counts.unsealed_ticks = consecutive_ticks(counts.unsealed_ticks, is_unsealed);
        counts.no_executor_ticks = match counts.no_executor_ticks {
            _ if has_responsive_executor => Some(0),
            ticks => ticks.map(|ticks| ticks.saturating_add(1)),
        };
        counts.unsealed_ticks.max(counts.no_executor_ticks.unwrap_or(0))
    }
}
