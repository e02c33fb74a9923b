//! The other controllers, and when the leader gives way to one, which may be better placed.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::timeouts::{
    FOLLOWER_CONTACT_MAX, RESIGN_AFTER, RESIGN_AFTER_INHERITED, STORE_TRIAL_TIMEOUT, TICK,
};

use super::consecutive_ticks;
use super::fleet::{Executor, Fleet};
use super::names::Names;
use crate::election::FromFollower;
use crate::view::{Cause, Ending};

const FOLLOWER_SILENCE_MAX: Duration = Duration::from_secs(1);
/// The records of fewer programs are read before a lease could expire.
const SLOW_TO_READ_PROGRAMS: usize = 10_000;
/// A controller that nobody has counted on yet gets so long to read those, before it is a problem.
const NEWCOMER_READS_WITHIN: Duration = Duration::from_secs(5);
/// An executor dials a follower again within a few seconds.
const UNREACHED_MAX: Duration = Duration::from_secs(10);
const ASK_ABOUT_STORE_EVERY: Duration = Duration::from_secs(1);
/// When an outage ends for all, the leader may lose the trial that is under way. It gets one more.
const OUTDONE_AFTER: Duration = STORE_TRIAL_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub struct Controllers {
    /// When each follower was last heard.
    heard_at: BTreeMap<String, Duration>,
    /// Where each serves the API.
    api_urls: BTreeMap<String, String>,
    /// What each has shown that it can do.
    abilities: BTreeMap<String, Ability>,
    /// For how many ticks no node at all has spoken.
    alone_ticks: u32,
    /// For how many the leader could not have finished a failover.
    blocked_ticks: u32,
    /// For how many some executor has not reached every follower.
    unreached_ticks: u32,
    has_heard_executor: bool,
}

#[derive(Default)]
struct Ability {
    /// From when it is a problem that it could not take over, if that is what it last said.
    unready_from: Option<Duration>,
    next_store_trial_at: Duration,
    /// The first and the last of an unbroken run of its writes to a store that the leader lacks.
    store_worked: Option<(Duration, Duration)>,
}

/// What the rest of the leader knows at a tick.
pub struct Standing {
    pub hears_nobody: bool,
    pub metadata_outage: Option<Duration>,
    /// Whether it cannot write to the checkpoint store.
    pub lacks_store: bool,
    /// How many controllers have ever been seen, with this one.
    pub known: usize,
}

impl Controllers {
    pub fn handle_follower(&mut self, name: String, now: Duration) {
        self.heard_at.insert(name, now);
    }

    pub fn handle_api_url(&mut self, name: String, url: String) {
        self.api_urls.insert(name, url);
    }

    pub fn api_url(&self, follower: &str) -> Option<String> {
        self.api_urls.get(follower).cloned()
    }

    pub fn handle_message(
        &mut self,
        name: String,
        says: FromFollower,
        is_known: bool,
        now: Duration,
    ) {
        let ability = self.abilities.entry(name).or_default();
        match says {
            FromFollower::IsReady(true) => ability.unready_from = None,
            FromFollower::IsReady(false) => {
                let from = if is_known { now } else { now + NEWCOMER_READS_WITHIN };
                ability.unready_from.get_or_insert(from);
            }
            FromFollower::StoreWorks => {
                let run =
                    ability.store_worked.filter(|(_, last)| now < *last + STORE_TRIAL_TIMEOUT);
                ability.store_worked = Some((run.map_or(now, |(first, _)| first), now));
            }
        }
    }

    /// Paces the requests that a follower try the checkpoint store.
    pub fn poll_store_trial(&mut self, follower: &str, now: Duration) -> bool {
        let due = self.abilities.get_mut(follower).filter(|it| now >= it.next_store_trial_at);
        due.map(|it| it.next_store_trial_at = now + ASK_ABOUT_STORE_EVERY).is_some()
    }

    /// An operator who sees a green `status` goes on to restart the next controller.
    pub fn problem(&self, programs: usize, now: Duration) -> Option<String> {
        let is_due = |from| now >= from || programs >= SLOW_TO_READ_PROGRAMS;
        let unready = self.abilities.iter().filter(|(_, it)| it.unready_from.is_some_and(is_due));
        Names::from_iter(unready.map(|(name, _)| name).filter(|name| self.is_up(name, now))).are(
            "not ready to take over, so leave the leader up: if that lasts longer than reading the \
             records does, check `--secrets-key-file` and the links to the metadata and journal nodes",
        )
    }

    pub fn problem_of_reach(&self, fleet: &Fleet, now: Duration) -> Option<String> {
        let is_due = TICK * self.unreached_ticks > UNREACHED_MAX;
        Names::from_iter(self.cut_off(fleet, now).filter(|_| is_due).map(|it| &it.name))
            .are("unable to reach some follower, so leave the leader up: check the network")
    }

    /// The executors that are connected to fewer followers than are up, though they were given as many.
    fn cut_off<'a>(&self, fleet: &'a Fleet, now: Duration) -> impl Iterator<Item = &'a Executor> {
        let up = self.heard_at.keys().filter(|name| self.is_up(name, now)).count();
        fleet.executors().values().filter(move |it| {
            let expected = up.min(it.vitals.controllers.saturating_sub(1));
            it.presence.is_responsive() && usize::from(it.vitals.followers) < expected
        })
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
        let is_any_cut_off = self.cut_off(fleet, now).next().is_some();
        self.unreached_ticks = consecutive_ticks(self.unreached_ticks, is_any_cut_off);
        let is_alone = TICK * self.alone_ticks > RESIGN_AFTER;
        let is_isolated = standing.metadata_outage > Some(RESIGN_AFTER)
            && !self.heard_at.keys().any(|name| self.is_up(name, now));
        let cannot_fail_over = self.has_long_been_blocked(fleet);
        let is_outdone = self.alone_lacks_store(standing.lacks_store);
        (is_alone || is_isolated || cannot_fail_over || is_outdone)
            && (standing.known > 1
                || fleet.executors().values().any(|it| it.vitals.controllers > 1))
    }

    /// It takes a follower's proof, so that controllers do not take turns through an outage that all share.
    fn alone_lacks_store(&mut self, lacks_store: bool) -> bool {
        if !lacks_store {
            self.abilities.values_mut().for_each(|it| it.store_worked = None);
        }
        let mut runs = self.abilities.values().filter_map(|it| it.store_worked);
        runs.any(|(first, last)| last >= first + OUTDONE_AFTER)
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
    fn an_unready_follower_is_a_problem_at_once_unless_it_is_new_to_a_small_cluster() {
        for (is_known, programs, is_at_once) in
            [(true, 100, true), (false, 1_000_000, true), (false, 100, false)]
        {
            let mut controllers = Controllers::default();
            let mut problem_after = |is_ready, now| {
                controllers.handle_message(
                    "c1".into(),
                    FromFollower::IsReady(is_ready),
                    is_known,
                    now,
                );
                controllers.handle_follower("c1".into(), now);
                assert_eq!(controllers.problem(programs, now + FOLLOWER_SILENCE_MAX), None);
                controllers.problem(programs, now)
            };
            let later = TICK + NEWCOMER_READS_WITHIN;
            assert_eq!(problem_after(false, TICK).is_some(), is_at_once);
            assert!(problem_after(false, later).unwrap().starts_with("c1 is not ready"));
            assert_eq!(problem_after(true, later), None);
        }
    }
}
