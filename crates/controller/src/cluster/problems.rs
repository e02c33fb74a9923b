//! All that the leader knows to be wrong, in sentences that name it and say what to do.
//!
//! There is one sentence for each kind of problem, so the list is short however large the cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::pressure::{FULL_LOAD, Shortage};

use super::Cluster;
use super::fleet::{Activity, Executor, Program};
use super::names::{Names, programs_wait};
use crate::view::{
    NodeRole, NodeState, NodeView, ONLY_IN_STORE, Problem, ProblemKind as Kind, ProgramState,
};

/// Longer than it takes to dial an anchor that has just joined.
const UNREACHED_MS: u64 = 2_000;
/// Longer, since a few replacements of an anchor in a row look the same.
const FLAPPING_MS: u64 = 15_000;
/// Longer than two of the leader's trials of the store.
const STORE_OUTAGE_MAX: Duration = Duration::from_secs(12);
/// By then several others have been tried in a standby's place, if there are any.
const STANDBY_FILLS_WITHIN: Duration = Duration::from_mins(10);

impl Cluster {
    /// Causes come before their effects.
    pub(super) fn problems(&self, nodes: &[NodeView]) -> Vec<Problem> {
        [
            self.metadata_problems(),
            Kind::Restore.of(self.restore_problem()),
            absent_nodes(nodes),
            Kind::NodeDown.of(self.controllers.problem(self.fleet.names().len(), self.now)),
            Kind::Network.of(self.controllers.problem_of_reach(&self.fleet, self.now)),
            Kind::Store.of(self.store_problem()),
            self.executor_problems(),
            self.journal_problems(),
            Kind::Diverged.of(self.short_logs_problem()),
            self.overload_problems(),
            Kind::Cleanup.of(self.housekeeping.problems()),
            self.audit.problems(&self.audit_facts(), nodes),
            self.console_problems(),
            self.archive_problems(),
            Kind::Capacity.of(self.anchors_problem(nodes)),
            Kind::Capacity.of(self.first_request_problem()),
            self.program_problems(),
        ]
        .concat()
    }

    fn metadata_problems(&self) -> Vec<Problem> {
        let outage = self.metadata_outage().map(|outage| {
            format!(
                "the metadata store has not answered for {} s: programs run on, but none can be \
                 started, moved or failed over until two metadata nodes are back",
                outage.as_secs()
            )
        });
        let unreadable = self.unreadable.problem();
        [Kind::Metadata.of(outage.into_iter().chain(unreadable)), self.unsaved.problems()].concat()
    }

    fn store_problem(&self) -> Option<String> {
        (self.store_outage()? > STORE_OUTAGE_MAX).then(|| {
            format!(
                "{} leads, and cannot write to the checkpoint store: deploys fail",
                self.leader.name
            )
        })
    }

    /// One that is joining or suspect may serve in a moment, and has a sentence of its own.
    fn anchors_problem(&self, nodes: &[NodeView]) -> Option<String> {
        let mut anchors = nodes.iter().filter(|it| it.role == NodeRole::Anchor).peekable();
        let is_needed = anchors.peek().is_some() || !self.fleet.names().is_empty();
        let is_closed = |it: &NodeView| {
            matches!(it.state, NodeState::Draining | NodeState::Drained | NodeState::Down)
        };
        (is_needed && anchors.all(is_closed))
            .then(|| "no anchor serves, so no new user gets in: start or undrain one".to_owned())
    }

    fn executor_problems(&self) -> Vec<Problem> {
        let responsive =
            || self.fleet.executors().values().filter(|it| it.presence.is_responsive());
        let those = |kind: Kind, is_affected: fn(&Executor) -> bool, what: &str| {
            let names =
                Names::from_iter(responsive().filter(|it| is_affected(it)).map(|it| &it.name));
            kind.of(match names.count {
                1.. if names.count == responsive().count() => {
                    Some(format!("every executor is {what}"))
                }
                _ => names.are(what),
            })
        };
        let unreached = self.anchors.all().iter().filter(|(boot, anchor)| {
            let has_missed = |it: &Executor| {
                it.vitals.unreachable.get(boot) > Some(&UNREACHED_MS)
                    || it.vitals.flapping.get(boot) > Some(&FLAPPING_MS)
            };
            anchor.reached_ticks == 0 && self.fleet.executors().values().any(has_missed)
        });
        let unreached = Names::from_iter(unreached.map(|(_, anchor)| &anchor.name)).list();
        let pausing = responsive().filter(|it| self.detector.keeps_pausing(it.boot));
        [
            those(Kind::Journal,
                |it| !it.is_healthy() && !it.is_stuck(),
                "waiting for the journal: output is held back, and nothing is lost",
            ),
            those(Kind::Executor,
                Executor::is_stuck,
                "not following orders: programs go elsewhere if they can; restart the executor",
            ),
            those(Kind::Store,
                |it| it.vitals.store_down && it.vitals.store_refusal.is_none(),
                "unable to reach the checkpoint store: programs run on the journal",
            ),
            responsive().find_map(|it| it.vitals.store_refusal.as_ref()).map_or_else(Vec::new, |why| {
                let what = format!("refused by the checkpoint store, because {why}");
                those(Kind::Store, |it| it.vitals.store_refusal.is_some(), &what)
            }),
            those(Kind::Network,
                |it| it.vitals.metadata_down,
                "unable to reach the metadata store, and so to restore programs",
            ),
            those(Kind::Executor,
                |it| it.vitals.is_short_of_disk,
                "short of disk: no programs start there, and copies of checkpoints give way; free some",
            ),
            those(Kind::Executor,
                |it| it.vitals.disk_hangs,
                "waiting for a disk that hangs or is very slow: programs go elsewhere if they can; replace the disk",
            ),
            those(Kind::Network,
                |it| {
                    it.is_cut_off && !it.vitals.disk_hangs && it.vitals.store_refusal.is_none()
                        || !it.lacked_anchors.is_empty()
                },
                "unable to reach an anchor or a store that others can: check the network",
            ),
            those(Kind::Journal,
                |it| it.is_short_of(Shortage::Journal),
                "held up by a slow journal: output is late, and more executors would not help; \
                 check the journal nodes' disks and network",
            ),
            those(self.kind_of_core_shortage(),
                |it| it.history.is_past_capacity() || it.is_short_of(Shortage::Cores),
                "overloaded: programs wait for cores; add executors, or see who uses them with `driftwood top`",
            ),
            those(Kind::Executor,
                Executor::is_short_of_memory,
                "overloaded: memory is nearly full; add executors or memory, or stop programs",
            ),
            Kind::Executor.of(Names::from_iter(pausing.map(|it| &it.name))
                .are("losing CPU time to a quota, or to others on the host")),
            Kind::Network.of(unreached.map(|it| format!("no executor can reach {it}: check the network"))),
        ]
        .concat()
    }

    /// While other executors have room, programs move there and the problem passes.
    pub(super) fn kind_of_core_shortage(&self) -> Kind {
        let has_lasted = self.fleet.executors().values().any(|it| it.history.is_past_capacity());
        if has_lasted && self.fleet.load().ratio() > FULL_LOAD {
            Kind::Capacity
        } else {
            Kind::Executor
        }
    }

    fn journal_problems(&self) -> Vec<Problem> {
        let evicted = || self.fleet.executors().values().filter(|it| it.eviction.is_some());
        let unsealed = Names::from_iter(evicted().map(|it| &it.name)).list().map(|names| {
            let why = evicted().find_map(|it| it.why_unsealed.as_ref());
            let why = why.map(|why| format!(": {why}")).unwrap_or_default();
            format!(
                "{} for the journal to seal {names}'s log{why}",
                programs_wait(evicted().map(|it| it.owned().len()).sum()),
            )
        });
        let degraded = match self.housekeeping.degraded_ledgers {
            0 => None,
            1 => Some("1 ledger of the journal is short of a copy".into()),
            count => Some(format!("{count} ledgers of the journal are short of a copy")),
        };
        [Kind::Journal.of(unsealed), Kind::JournalCopies.of(degraded)].concat()
    }

    fn program_problems(&self) -> Vec<Problem> {
        let unwell = self.fleet.states().into_iter().filter_map(|(state, count)| {
            let (kind, advice) = advice(state)?;
            let names = self.fleet.some_in_state(state, count);
            Some(kind.of(names.programs_are(&format!("{state}: {advice}"))))
        });
        let causes = [
            Kind::Capacity.of(self.unassigned_problem()),
            Kind::Capacity.of(self.wake_problem()),
            Kind::Restore.of(self.fleet.refusal_problem()),
            Kind::Restore.of(self.policies.races.problem(&self.fleet)),
            Kind::Restore.of(self.fleet.give_up_problem(self.now)),
            Kind::Program.of(self.fleet.long_history_problem(self.now)),
            Kind::Recovering.of(self.slow_replays()),
            Kind::Program.of(self.full_programs()),
            Kind::Program.of(self.hung_programs()),
            Kind::StoreCopies.of(self.sleepers_without_cache()),
            Kind::StoreCopies.of(self.sleepers_without_room()),
            Kind::Standby.of(self.sleeper_copies.problem(&self.fleet)),
        ];
        let unprotected = Names::from_iter(self.fleet.short_of_standbys().map(|it| &it.spec.name));
        let unprotected = unprotected.programs_are("short of a standby, until one has been chosen");
        let standbys =
            [Kind::Standby.of(unprotected), self.kind_of_cold_standbys().of(self.cold_standbys())];
        causes.into_iter().chain(unwell).chain(standbys).flatten().collect()
    }

    /// Many standbys that fill quickly are ordinary work. One that never does is a fault.
    fn kind_of_cold_standbys(&self) -> Kind {
        let has_overdue = |program: &Program| {
            let mut unready = program.standbys().iter().filter(|it| !it.is_ready());
            unready.any(|it| self.since(it.since.max(self.elected_at)) > STANDBY_FILLS_WITHIN)
        };
        let mut waiting =
            self.fleet.executors().values().flat_map(|it| self.fleet.each(it.unready()));
        if waiting.any(has_overdue) { Kind::Executor } else { Kind::Standby }
    }

    fn unassigned_problem(&self) -> Option<String> {
        let unassigned = self.fleet.unassigned();
        let first = self.fleet.each(unassigned).next()?;
        let why = self.why_unassigned(first);
        Some(format!(
            "{} for an executor with room: start or undrain one{}",
            programs_wait(unassigned.len()),
            why.map(|why| format!("; for {}, {why}", first.spec.name)).unwrap_or_default()
        ))
    }

    fn cold_standbys(&self) -> Option<String> {
        let count = Some(self.fleet.count_with_unready_standby()).filter(|it| *it > 0)?;
        let behind = self.fleet.executors().values().filter(|it| !it.unready().is_empty());
        let names: BTreeSet<_> = behind.clone().map(|it| &it.name).collect();
        let meanwhile = match self.fleet.count_lacking_only_bases() {
            0 => String::new(),
            able => format!(" ({able} can fail over meanwhile, as long as the store is up)"),
        };
        Some(format!(
            "{} for a standby to get a copy{meanwhile}: if that lasts, check the network, the disk and \
             `--cache-gib` of {}",
            programs_wait(count),
            Names::from_iter(names).list()?
        ))
    }

    /// A standby with no cache counts as ready, but has only what is newer than the stored checkpoint.
    fn sleepers_without_cache(&self) -> Option<String> {
        let heard = self.fleet.executors().values().filter(|it| it.presence.session.is_some());
        let cacheless = heard.clone().filter(|it| !it.vitals.has_cache);
        let executors = Names::from_iter(cacheless.clone().map(|it| &it.name)).list()?;
        let sleepers = cacheless.flat_map(|it| self.fleet.each(it.owned())).filter(|program| {
            program.activity == Activity::Sleeping
                && !self.fleet.standbys_of(program).any(|(host, _)| host.vitals.has_cache)
        });
        let has_any_cache = heard.clone().any(|it| it.vitals.has_cache);
        let sleepers =
            match sleepers.count() + if has_any_cache { 0 } else { self.fleet.packed_count() } {
                0 => return None,
                1 => "1 sleeper".to_owned(),
                count => format!("{count} sleepers"),
            };
        Some(format!(
            "{ONLY_IN_STORE} {sleepers}, which damage there would lose: give {executors} a `--cache-gib`"
        ))
    }

    /// With no cache at all, the problem above says what to do.
    fn sleepers_without_room(&self) -> Vec<String> {
        let is_only_in_store = |program: &&Program| {
            let mut standbys = self.fleet.standbys_of(program);
            program.activity == Activity::Sleeping
                && !standbys.any(|(it, _)| it.vitals.has_cache && program.has_copy_on(it.boot))
        };
        let owned = self.sleeper_copies.out_of_room(&self.fleet).filter(is_only_in_store);
        let owned = Names::from_iter(owned.map(|it| &it.spec.name));
        let has_any_cache = self.fleet.executors().values().any(|it| it.vitals.has_cache);
        let long = self.sleeper_copies.unheld(&self.fleet);
        let all = [owned.list(), long.list().filter(|_| has_any_cache)].into_iter().flatten();
        let advice = "add executors, or raise their `--cache-gib`";
        all.map(|it| format!("{ONLY_IN_STORE} {it}, which damage there would lose: {advice}"))
            .collect()
    }

    fn full_programs(&self) -> Option<String> {
        let with_room =
            self.anchors.all().values().filter(|it| it.lacks_cores(self.now) != Some(false));
        let named = with_room.flat_map(|it| it.turning_away(self.now));
        let full = named.filter_map(|id| self.fleet.programs().get(id));
        let full = full.filter(|it| it.record.outcome.is_none()).map(|it| &it.spec.name);
        Names::from_iter(BTreeSet::from_iter(full)).programs_are(
            "turning users away, with no time for their requests, or no room for another connection: see those that are open with \
             `driftwood inspect NAME`; a program must accept each, and close it once its user has left",
        )
    }

    fn hung_programs(&self) -> Option<String> {
        let executors = self.fleet.executors().values();
        let hung =
            executors.flat_map(|it| it.vitals.hung.iter().filter(|id| it.owned().contains(id)));
        Names::from_iter(hung.filter_map(|id| self.fleet.program(*id)).map(|it| &it.spec.name))
            .programs_are(
                "still computing after a minute, while a user waits: `driftwood rewind NAME` takes \
             a program back to before that turn",
            )
    }

    fn slow_replays(&self) -> Option<String> {
        let programs = self.fleet.troubled();
        let mut slow = programs.filter_map(|it| Some((&it.spec.name, it.slow_replay.as_ref()?)));
        let (name, place) = slow.next()?;
        let others = Names::from_iter(slow.map(|(name, _)| name)).list();
        Some(format!(
            "the replay of {name} is still computing at {place}, and its users wait until it \
             has caught up{}",
            others.map(|names| format!("; the same goes for {names}")).unwrap_or_default()
        ))
    }
}

fn absent_nodes(nodes: &[NodeView]) -> Vec<Problem> {
    let named =
        |state| Names::from_iter(nodes.iter().filter(|it| it.state == state).map(|it| &it.name));
    let down = "down: restart, or `driftwood forget` what is gone for good";
    let suspect = named(NodeState::Suspect).are("suspect: silent, and about to be evicted");
    let joining = named(NodeState::Joining).are("joining, and not in the metadata store yet");
    let changing = Kind::Membership.of(suspect.into_iter().chain(joining));
    [Kind::NodeDown.of(named(NodeState::Down).are(down)), changing].concat()
}

/// What to do about a program in this state, if it is a problem.
fn advice(state: ProgramState) -> Option<(Kind, &'static str)> {
    let wait = "if that lasts, see `driftwood inspect NAME` and `driftwood events`";
    let act = "see `driftwood inspect NAME`, and then `retry` or `rm`";
    match state {
        ProgramState::Running | ProgramState::Sleeping | ProgramState::Exited => None,
        ProgramState::Starting | ProgramState::Moving => Some((Kind::Changing, wait)),
        ProgramState::Recovering => Some((Kind::Recovering, wait)),
        ProgramState::Failed => Some((
            Kind::Program,
            "see `driftwood inspect NAME`, and then `rewind`, `retry` or `rm`",
        )),
        ProgramState::Diverged => Some((Kind::Diverged, act)),
    }
}
