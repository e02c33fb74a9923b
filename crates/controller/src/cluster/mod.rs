//! Every decision of a leading controller, as one state machine without I/O.
//!
//! ```text
//!   reports, commands, ticks ──▶ decide ──▶ mark records dirty ──▶ Commit
//!                                                                    │
//!   orders, replies ◀── compare with what was saved before ◀── Committed
//! ```
//!
//! The leader is the store's only writer, so it decides in memory and never has to roll back: a
//! commit either lands in the end, or the leader has been deposed and this state is thrown away.
//! Whatever changes ownership is told to nodes from the *saved* copy of a record only.

mod access;
mod accesses;
mod accusations;
mod anchor_states;
mod anchors;
mod apps;
mod archiving;
mod askers;
mod audit;
mod backups;
mod capacity;
mod child_requests;
mod children;
mod commands;
mod consoles;
mod controllers;
mod copies;
mod credentials;
mod deploying;
mod door;
mod dry_runs;
mod events;
mod executors;
mod failed_deletions;
mod failover;
mod failover_records;
mod families;
mod fleet;
mod follower;
mod fork_proofs;
mod forking;
mod forks;
mod goals;
mod holds;
mod housekeeping;
mod idle_modules;
mod inquiries;
mod io;
mod jobs;
mod keep;
mod key_commands;
mod keys;
mod last_output;
mod left_behind;
mod long_sleep;
mod loose_pages;
mod lost_history;
mod masks;
mod membership;
mod names;
mod node_commands;
mod overload;
mod past;
mod pending_fork;
mod pending_release;
mod placement;
mod placer;
mod policies;
mod presence;
mod problems;
mod program;
mod reassigning;
mod releases;
mod repairs;
mod replays;
mod replicas;
mod restatements;
mod restoring;
mod retrying;
mod reviews;
mod rewinding;
mod rewinds;
mod rollouts;
mod saving;
mod secrets;
mod sessions;
mod settings;
mod short_logs;
mod sleep_clock;
mod sleeper_copies;
mod standbys;
mod stopping;
mod teams;
#[cfg(test)]
mod tests;
mod turn_quotas;
mod unreadable;
mod unsaved;
mod unused_modules;
mod upgrades;
mod upgrading;
mod usage;
mod views;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::{Secret, UrlKey, millis};
use driftwood_protocol::timeouts::EVICT_AFTER;
pub use driftwood_protocol::timeouts::TICK;
use driftwood_protocol::{Boot, ProgramId, Term};
use rand::Rng;
use rand::rngs::StdRng;
use serde::Serialize;

use self::anchor_states::AnchorStates;
use self::apps::Apps;
use self::askers::Askers;
use self::audit::Audit;
pub use self::backups::BackupStep;
pub use self::commands::{Answer, Command};
use self::controllers::Controllers;
use self::events::Events;
use self::fleet::Fleet;
pub use self::follower::{Follower, Heard};
pub use self::goals::COMMAND_TIMEOUT;
use self::goals::Waiter;
pub use self::housekeeping::merged;
use self::housekeeping::{Decision, Facts, Housekeeping};
use self::idle_modules::IdleModules;
pub use self::io::{DisconnectReason, Input, Output, RequestId, SessionId};
pub use self::jobs::{Finding, Job, Layers};
use self::keys::Keys;
pub use self::keys::{Census, Expected};
pub use self::masks::Hidden;
use self::membership::Membership;
use self::pending_release::PendingRelease;
use self::policies::Policies;
use self::restatements::Restatements;
pub use self::restoring::RestoreStep;
pub use self::rollouts::Steer;
use self::settings::ClusterSettings;
pub use self::teams::{Caller, Ring, digest};
use self::unreadable::UnreadableRecords;
use self::unsaved::{Outdated, Unsaved};
use self::witnesses::Witnesses;
use crate::detector::Detector;
use crate::records::{Secrets, Settings, encrypt, encrypt_compactly};
use crate::{StorePace, Vault};

/// What an operator may tune.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How long an executor may be silent before its programs are taken from it.
    pub evict_after: Duration,
    /// Whether to move programs just to even out the load.
    pub rebalance: bool,
    /// Whether to lead even if the records are not those that the last leader left.
    pub trust_metadata: bool,
    /// How many programs a new leader states again in each tick, to their owners and standbys.
    pub restated_per_tick: usize,
    /// How much of the time between two ticks the leader may spend on nodes' lists. It reads at least one.
    pub lists_share: Duration,
    /// How many receipts of each kind of command it keeps, by which it knows a command that is repeated.
    pub receipts_kept: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            evict_after: EVICT_AFTER,
            rebalance: true,
            trust_metadata: false,
            restated_per_tick: 2_000,
            lists_share: TICK / 2,
            receipts_kept: teams::receipts::RING_SLOTS,
        }
    }
}

/// Who leads, and with what.
pub struct Leader {
    pub name: String,
    pub api_url: String,
    pub term: Term,
    pub policy: Policy,
    pub store_pace: StorePace,
    pub vault: Vault,
    pub rng: StdRng,
}

impl Leader {
    fn encrypt(&mut self, record: &impl Serialize) -> Bytes {
        encrypt(record, &self.vault, self.rng.random())
    }

    fn encrypt_compactly(&mut self, record: &impl Serialize) -> Bytes {
        encrypt_compactly(record, &self.vault, self.rng.random())
    }

    fn random_uid(&mut self) -> String {
        hex::encode(self.rng.random::<[u8; 16]>())
    }

    fn random_key(&mut self) -> Secret {
        Secret(hex::encode(self.rng.random::<[u8; 32]>()))
    }
}

/// The cluster as its leader sees it.
pub struct Cluster {
    leader: Leader,
    /// By the steady clock. For a date, use [`Self::now_ms`].
    now: Duration,
    elected_at: Duration,
    outputs: VecDeque<Output>,

    pending_releases: BTreeMap<ProgramId, PendingRelease>,
    sleeper_copies: sleeper_copies::SleeperCopies,
    /// The programs whose owners may hand them over to new code at any moment.
    handing_over: BTreeSet<ProgramId>,
    fork_proofs: BTreeMap<driftwood_protocol::control::Incarnation, fork_proofs::ForkProof>,
    unreadable: UnreadableRecords,
    unsaved: Unsaved,
    saved_failovers: failover_records::SavedFailovers,
    events: Events,
    waiters: BTreeMap<RequestId, Waiter>,
    /// Whether a waiter's goal may have been reached.
    progressed: bool,

    settings: ClusterSettings,
    timekeeping: sleep_clock::Timekeeping,
    keys: Keys,
    census_list: Option<keys::CensusList>,
    secrets: secrets::ClusterSecrets,
    carriers: credentials::Carriers,
    apps: Apps,
    teams: teams::Teams,
    turn_quotas: turn_quotas::TurnQuotas,
    idle_modules: IdleModules,

    membership: Membership,
    detector: Detector,
    accusations: accusations::Accusations,
    short_logs: short_logs::ShortLogs,
    controllers: Controllers,
    anchors: AnchorStates,
    askers: Askers,
    witnesses: Witnesses,
    restatements: Restatements,

    fleet: Fleet,
    policies: Policies,
    accesses: accesses::Accesses,
    families: families::Families,
    forks: forks::Forks,
    rewinds: rewinds::Rewinds,
    replays_wanted_at: Duration,
    rolls: rollouts::Rolls,
    door: door::Door,

    housekeeping: Housekeeping,
    unused_modules: unused_modules::UnusedModules,
    audit: Audit,
    consoles: consoles::Consoles,
    archiving: archiving::Archiving,
}

impl Cluster {
    /// One without any record. A [`Follower`] fills it.
    fn new(mut leader: Leader, now: Duration) -> Self {
        let secrets = Secrets { url_key: UrlKey(leader.random_key()), ..Secrets::default() };
        Self {
            settings: ClusterSettings::new(Settings::default(), now),
            keys: Keys::new(None, &mut leader),
            timekeeping: Default::default(),
            census_list: None,
            restatements: Restatements::new(leader.policy.restated_per_tick),
            detector: Detector::new(leader.policy.evict_after, now),
            audit: Audit::new(now, &leader, None),
            housekeeping: Housekeeping::new(now, &mut leader),
            leader,
            now,
            elected_at: now,
            outputs: VecDeque::new(),
            secrets: secrets::ClusterSecrets::new(secrets),
            accesses: accesses::Accesses::default(),
            membership: Membership::default(),
            accusations: Default::default(),
            short_logs: Default::default(),
            carriers: Default::default(),
            apps: Apps::default(),
            teams: Default::default(),
            turn_quotas: Default::default(),
            idle_modules: IdleModules::default(),
            askers: Askers::default(),
            witnesses: Witnesses::default(),
            pending_releases: BTreeMap::new(),
            sleeper_copies: sleeper_copies::SleeperCopies::new(),
            handing_over: BTreeSet::new(),
            fork_proofs: BTreeMap::new(),
            unreadable: UnreadableRecords::default(),
            unsaved: Unsaved::new(Outdated::default(), now),
            saved_failovers: Default::default(),
            fleet: Fleet::new(ProgramId(1)),
            anchors: AnchorStates::default(),
            controllers: Controllers::default(),
            families: families::Families::default(),
            forks: forks::Forks::default(),
            replays_wanted_at: Duration::ZERO,
            rewinds: rewinds::Rewinds::default(),
            rolls: rollouts::Rolls::default(),
            door: door::Door::default(),
            waiters: BTreeMap::new(),
            progressed: false,
            policies: Policies::new(now),
            unused_modules: Default::default(),
            consoles: Default::default(),
            archiving: Default::default(),
            events: Events::default(),
        }
    }

    pub fn policy(&self) -> Policy {
        self.leader.policy
    }

    /// Says what the wall clock reads. A drain keeps the time that it has left.
    pub fn set_wall(&mut self, wall: Duration, now: Duration) {
        if let Some(step_ms) = self.fleet.wall.handle_reading(wall, now) {
            tracing::warn!(step_ms, "the wall clock has jumped");
            self.settings.shift_deadlines(step_ms, &mut self.unsaved);
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        self.now = now;
        self.detector.handle_time(now);
        match input {
            Input::Tick => self.tick(),
            Input::VerdictDue => self.handle_verdict_due(),
            Input::Connected(session, hello) => self.handle_connected(session, hello),
            Input::Certified(session) => self.membership.handle_certified(session),
            Input::LogFound(session) => self.membership.handle_log_found(session),
            Input::LogAbsent(session) => self.handle_log_absent(session),
            Input::Report(session, report) => self.handle_report(session, report),
            Input::Heartbeat(heartbeat, age) => self.handle_heartbeat(&heartbeat, age),
            Input::AnchorReport(session, report) => self.handle_anchor_report(session, report),
            Input::Disconnected(session, reason) => self.handle_disconnected(session, reason),
            Input::Follower(name) => self.handle_follower(name),
            Input::FollowerServes(name, url) => self.controllers.handle_api_url(name, url),
            Input::KeepPorts => self.settings.keep_ports(now),
            Input::FollowerSays(name, says) => {
                let is_known = self.settings.record().controllers.contains_key(&name);
                self.controllers.handle_message(name, says, is_known, now);
            }
            Input::Ports(node, ports) => {
                if self.settings.handle_ports(node.as_deref(), ports, now, &mut self.unsaved) {
                    self.send_anchor_settings();
                }
            }
            Input::Command(request, command) => self.handle_command(request, command),
            Input::CallerLeft(request) => self.handle_caller_left(request),
            Input::Committed => self.handle_committed(),
            Input::Sealed(boot, kept) => self.handle_sealed(boot, kept),
            Input::NotSealed(boot, why) => {
                if let Some(executor) = self.fleet.executor_mut(boot) {
                    executor.why_unsealed = Some(why);
                }
            }
            Input::Refused(boot) => self.anchors.handle_refused(boot),
            Input::JobDone(Job::ReadConsole(of, _), it) => self.handle_console_read(of, it.ok()),
            Input::JobDone(job, finding) => {
                self.keep_house(|it, facts| it.handle_job_done(&job, finding, facts))
            }
            Input::Missing(objects) => {
                self.run_audit(|it, facts| it.handle_missing(objects, facts))
            }
            Input::Lost(keys) => keys.iter().for_each(|key| self.handle_lost(key)),
            Input::Census(census) => self.handle_census(census),
        }
    }

    /// The more inputs are handled before this is drained, the more share a commit.
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            if std::mem::take(&mut self.progressed) {
                self.serve_line();
                self.wake_those_due();
                self.advance_consoles();
                self.check_goals();
            }
            self.begin_commit();
        }
        self.outputs.pop_front()
    }

    fn tick(&mut self) {
        self.detect_failures();
        self.review_executors();
        self.tick_short_logs();
        self.tick_sleep_clock();
        if !self.policies.victims.is_in_head_start(self.now) {
            self.restate_some();
            self.tell_carriers();
            self.tick_archiving();
            self.tick_rollouts();
        }
        self.askers.handle_tick(self.now);
        self.tick_lookups();
        if self.settings.restoring().is_none() {
            self.remove_dismissed();
            self.check_left_forks();
            self.tick_door();
        }
        self.forget_ephemeral_executors();
        self.release_unused_ports();
        self.forget_silent_backups();
        self.rewinds.handle_tick(self.now);
        self.tick_replays();
        self.run_policies();
        self.share_turns();
        self.withdraw_upgrades_in_an_outage();
        if self.knows_all_that_is_named() && self.settings.pinned().is_none() {
            let Self { now, ref apps, ref mut settings, ref mut unsaved, .. } = *self;
            let unused = self.unused_modules.handle_tick(now, apps, settings, unsaved);
            unused.into_iter().for_each(|module| self.housekeeping.delete_module(module));
        }
        self.keep_house(Housekeeping::handle_tick);
        if self.knows_node_states() {
            self.run_audit(Audit::handle_tick);
        }
        self.tick_consoles();
        self.prepare_census();
        self.keys.handle_tick(&self.fleet, &mut self.unsaved);
        self.policies.wakes.handle_tick(self.now);
        self.fleet.pack();
        if self.idle_modules.handle_tick(&self.fleet, &self.apps, self.now) {
            self.send_modules();
        }
        if self.fleet.packed_count() > 0 {
            self.settings.save_clock(self.now, &mut self.unsaved);
        }
        self.unsaved.tick(self.now, self.lease_period());
        self.progressed = true;
    }

    /// One that cannot read the cluster's level exits when it next looks at the lease.
    fn handle_follower(&mut self, name: String) {
        self.controllers.handle_follower(name.clone(), self.now);
        self.settings.handle_controller(name, &mut self.unsaved);
    }

    /// Whether to ask this follower now if it can write to the checkpoint store.
    pub fn poll_store_trial(&mut self, follower: &str) -> bool {
        self.store_outage().is_some() && self.controllers.poll_store_trial(follower, self.now)
    }

    /// For how long this leader has been unable to write to the checkpoint store. Store nodes take no writes
    /// without the metadata, so that outage does not count.
    fn store_outage(&self) -> Option<Duration> {
        self.housekeeping.store_outage(self.now).filter(|_| self.metadata_outage().is_none())
    }

    /// The executor that has been admitted on `session`, if one has.
    pub fn executor_on(&self, session: SessionId) -> Option<Boot> {
        self.membership.admitted_boot(session).filter(|&boot| self.fleet.executor(boot).is_some())
    }

    /// Whether what this leader does not know of is needed by nobody. A copy of the metadata, which has no
    /// custody, lacks all that the original has saved since.
    fn knows_all_that_is_named(&self) -> bool {
        self.housekeeping.has_custody() && self.unreadable.is_empty()
    }

    /// Has housekeeping take a step, and carries out what it decides.
    fn keep_house(&mut self, step: impl FnOnce(&mut Housekeeping, &Facts)) {
        let (knows_all_records, can_commit) =
            (self.unreadable.is_empty(), self.metadata_outage().is_none());
        let Self { now, ref fleet, ref forks, ref membership, ref anchors, .. } = *self;
        let pinned = self.settings.pinned();
        let facts =
            Facts { now, fleet, forks, membership, anchors, pinned, knows_all_records, can_commit };
        step(&mut self.housekeeping, &facts);
        while let Some(decision) = self.housekeeping.poll_decision() {
            match decision {
                Decision::Launch(job) => self.outputs.push_back(Output::Job(job)),
                Decision::EndBoot(boot) => self.end_boot(boot),
                Decision::RaiseWatermarks(boot, to) => {
                    self.membership.raise_watermarks(boot, to, &mut self.unsaved)
                }
                Decision::RaiseMark(boot, to) => self.handle_mark(boot, to),
                Decision::ForgetBoot(boot) => self.membership.forget_boot(boot, &mut self.unsaved),
                Decision::ReviewModules(modules) => self.unused_modules.handle_scan(modules),
                Decision::StoreWorks => self.fleet.handle_store_written(now),
                Decision::TellOfCustody => {
                    self.send_cluster_info();
                    self.send_modules();
                }
                Decision::SearchStore => {
                    self.audit.handle_setback();
                    self.consoles.handle_setback();
                }
                Decision::Stop(why) => self.outputs.push_back(Output::Stop(why)),
            }
        }
    }

    fn record_event(&mut self, subject: String, text: impl Into<String>) {
        self.events.record(subject, text.into(), self.now);
    }

    fn record_event_of(&mut self, id: ProgramId, text: String) {
        let name = self.fleet.program(id).map(|program| program.spec.name.clone());
        self.record_event(name.unwrap_or_else(|| id.to_string()), text);
    }

    /// The date, by the wall clock.
    fn now_ms(&self) -> u64 {
        self.fleet.wall.date_ms(self.now)
    }

    fn since(&self, earlier: Duration) -> Duration {
        self.now.saturating_sub(earlier)
    }
}

/// Counts the ticks for which something has held without a break.
fn consecutive_ticks(ticks: u32, holds: bool) -> u32 {
    if holds { ticks.saturating_add(1) } else { 0 }
}
