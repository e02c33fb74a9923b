//! A leader's state, built from the records and kept current by a controller that does not lead yet.
//!
//! All that grows with the number of programs is done here, a record at a time. [`Follower::take_over`] then
//! has work only for each node, and for what the last leader left unfinished.
//!
//! Records come in any order, and one may be newer than another that it refers to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{Hello, Role};
use driftwood_protocol::heartbeat::HeartbeatVerifier;
use driftwood_protocol::{Boot, FormatRange, KeyRing, ProgramId, Spec, Term};
use rand::Rng;

use super::audit::Audit;
use super::events::Events;
use super::fleet::{Executor, Program};
use super::housekeeping::Housekeeping;
use super::idle_modules::IdleModules;
use super::keys::Keys;
use super::loose_pages::{Joined, LoosePages};
use super::policies::rebalancing::Rebalancer;
use super::secrets::ClusterSecrets;
use super::settings::ClusterSettings;
use super::unreadable::UnreadableRecords;
use super::unsaved::{Outdated, Unsaved};
use super::{Cluster, Leader};
use crate::Unreadable;
use crate::detector::Detector;
use crate::records::{
    BootRecord, FailoverRecord, FailoverRecords, Key, Pages, Record, Secrets, Settings, Stored,
};
use crate::view::Cause;

pub struct Follower {
    /// It is given no input, and its outputs go nowhere.
    cluster: Cluster,
    keys: Option<KeyRing>,
    secrets: Option<Secrets>,
    settings: Settings,
    damage: BTreeMap<Subject, Vec<Object>>,
    /// Every program is loaded with the record that these give it, so nothing else need know of them.
    failovers: FailoverRecords,
    loose_pages: LoosePages,
    /// Programs that did not fit when they were read: their owners had ended or were not known, or their names
    /// were still those of programs that have been removed since.
    parked: BTreeMap<ProgramId, Program>,
    /// Programs that may be gone while children or an access name them, or whose secrets may not have been
    /// passed down. A family's records are saved in several commits, between which a leader may die.
    loose_ends: BTreeSet<ProgramId>,
    /// Those that have changed since it last caught up, which is when it looks for loose ends.
    unchecked: BTreeSet<ProgramId>,
    /// Why each of these paths cannot be decoded.
    unreadable: BTreeMap<String, String>,
    outdated: Outdated,
    has_caught_up: bool,
}

/// What a controller has heard from one executor while it followed.
pub struct Heard {
    pub boot: Boot,
    pub verifier: HeartbeatVerifier,
    /// Since the last heartbeat.
    pub silence: Duration,
}

impl Follower {
    /// The term of `leader` does not count yet.
    pub fn new(leader: Leader, now: Duration) -> Self {
        Self {
            cluster: Cluster::new(leader, now),
            keys: None,
            secrets: None,
            settings: Settings::default(),
            damage: BTreeMap::new(),
            failovers: FailoverRecords::default(),
            loose_pages: LoosePages::default(),
            parked: BTreeMap::new(),
            loose_ends: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            unreadable: BTreeMap::new(),
            outdated: Outdated::default(),
            has_caught_up: false,
        }
    }

    /// A record that cannot be decoded is left out, and is remembered as [unreadable](super::unreadable).
    pub fn handle_record(&mut self, now: Duration, key: Key, stored: Stored) {
        self.cluster.now = now;
        let vault = &self.cluster.leader.vault;
        match stored.decode(key.clone(), vault) {
            Ok(record) => {
                self.unreadable.remove(&key.path());
                self.outdated.note(key, stored.is_under_old_key(vault), stored.is_bulky());
                self.apply(record);
            }
            Err(problem) => {
                self.handle_record(now, key.clone(), Stored::NOTHING);
                self.unreadable.insert(key.path(), problem);
            }
        }
    }

    /// `path` names no record. Other parts of the controller keep theirs in `cluster`.
    pub fn handle_stray(&mut self, path: String, exists: bool) {
        match exists && !path.starts_with("cluster/") {
            true => self.unreadable.insert(path, "no record has such a name".into()),
            false => self.unreadable.remove(&path),
        };
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::DataKeys(ring) => self.keys = ring,
            Record::Calls(page, it) => {
                self.cluster.teams.handle_stored_calls(page, it.unwrap_or_default())
            }
            Record::Receipt(slot, it) => self.cluster.teams.receipts.handle_stored(slot, it),
            Record::Tokens(it) => self.cluster.teams.tokens.handle_stored(it.unwrap_or_default()),
            Record::Secrets(secrets) => self.secrets = secrets,
            Record::NextId(id) => self.cluster.fleet.raise_next_id(id.unwrap_or_default()),
            Record::Settings(settings) => self.settings = settings.unwrap_or_default(),
            Record::Boot(boot, record) => self.replace_boot(boot, record),
            Record::App(name, app) => self.cluster.apps.handle_stored(&name, app),
            Record::Reservation(name, it) => self.cluster.door.reservations.set(name, it),
            Record::Access(id, access) => {
                self.cluster.accesses.handle_stored(id, access);
                self.unchecked.insert(id);
            }
            Record::Failover(number, record) => self.replace_failover(number, record),
            Record::Points(id, number, page) => {
                let joined = self.loose_pages.handle_page(id, self.pages_of(id), (number, page));
                self.load_program(id, joined);
            }
            Record::Program(id, found) => {
                let joined = self.loose_pages.handle_program(id, self.pages_of(id), found);
                self.load_program(id, joined);
            }
            Record::Damage(subject, Some(objects)) => _ = self.damage.insert(subject, objects),
            Record::Damage(subject, None) => _ = self.damage.remove(&subject),
        }
        self.cluster.outputs.clear();
    }

    fn loaded(&self, id: ProgramId) -> Option<&Program> {
        self.parked.get(&id).or_else(|| self.cluster.fleet.program(id))
    }

    fn pages_of(&self, id: ProgramId) -> Pages {
        self.loaded(id).map(|it| it.record.archive.pages().clone()).unwrap_or_default()
    }

    fn load_program(&mut self, id: ProgramId, joined: Joined) {
        let Some(found) = joined else { return };
        let found = found.map(|it| {
            let (spec, own, former_specs) = *it;
            let record = self.failovers.later_than(id, &own).unwrap_or(own);
            let mut program = Program::found(spec, record);
            program.former_specs = former_specs;
            program
        });
        self.replace_program(id, found);
    }

    /// The paths of the records whose pages are not those that they were saved with, and why each is unreadable.
    fn torn(&self) -> impl Iterator<Item = (String, String)> {
        let torn = self.loose_pages.iter().filter(|it| it.2 || self.loaded(it.0).is_some());
        torn.map(|(id, ..)| {
            (
                Key::Program(id).path(),
                format!("`points/{id}-*` are not the pages that it was saved with"),
            )
        })
    }

    fn replace_boot(&mut self, boot: Boot, record: Option<BootRecord>) {
        let Cluster { membership, fleet, leader, now, .. } = &mut self.cluster;
        membership.handle_stored(boot, record);
        let hello = membership.hello(boot).filter(|it| it.role == Role::Executor);
        if let Some(hello) =
            hello.filter(|_| membership.is_live(boot) && fleet.executor(boot).is_none())
        {
            fleet.add_executor(Executor::new(hello, leader.rng.random(), *now));
        }
    }

    /// One that has gone changes no program, since the own record of each was written before.
    fn replace_failover(&mut self, number: u64, record: Option<FailoverRecord>) {
        let ids = Vec::from_iter(record.iter().flat_map(|it| it.programs.keys().copied()));
        self.failovers.set(number, record);
        for id in ids {
            if let Some(known) = self.loaded(id)
                && let Some(later) = self.failovers.later_than(id, &known.record)
            {
                let mut program = Program::found(Spec::clone(&known.spec), later);
                program.former_specs.clone_from(&known.former_specs);
                self.replace_program(id, Some(program));
            }
        }
    }

    fn replace_program(&mut self, id: ProgramId, program: Option<Program>) {
        let cluster = &mut self.cluster;
        let before = cluster.fleet.program(id).map(Program::incarnation);
        self.parked.remove(&id);
        cluster.unload_program(id);
        let parent = program.as_ref().and_then(|it| Some(it.record.child_of.as_ref()?.parent));
        self.unchecked.extend(parent);
        if self.has_caught_up {
            self.unchecked.insert(id);
        }
        let Some(program) = program else { return };
        let owner = program.record.owner();
        if owner.is_some_and(|it| cluster.fleet.executor(it).is_none())
            || cluster.fleet.names().contains_key(&program.spec.name)
        {
            self.parked.insert(id, program);
            return;
        }
        if let Some(owner) =
            owner.filter(|_| self.has_caught_up && before != Some(program.incarnation()))
        {
            cluster.restatements.handle_assigned(owner, id, cluster.now);
        }
        cluster.add_program(program);
    }

    /// It has been given every record that is known to have changed.
    pub fn handle_caught_up(&mut self, now: Duration) {
        let cluster = &mut self.cluster;
        for id in std::mem::take(&mut self.unchecked) {
            match cluster.is_loose_end(id) {
                true => self.loose_ends.insert(id),
                false => self.loose_ends.remove(&id),
            };
            cluster.fleet.pack();
        }
        self.has_caught_up = true;
        let is_gone = |it: &&Executor| !cluster.membership.is_live(it.boot) && it.is_empty();
        for boot in
            Vec::from_iter(cluster.fleet.executors().values().filter(is_gone).map(|it| it.boot))
        {
            cluster.fleet.remove_executor(boot);
        }
        cluster.now = now;
    }

    /// Fails if a record is unreadable without which no controller can lead.
    pub fn check(&self) -> Result<(), Unreadable> {
        if let Some((path, problem)) =
            self.unreadable.iter().find(|(it, _)| it.starts_with("cluster/"))
        {
            return Err(Unreadable { path: path.clone(), problem: problem.clone() });
        }
        // Both are in a cluster's first commit. With new keys, every checkpoint would look corrupt.
        if self.secrets.is_some() && self.keys.is_none() {
            let problem = "it is missing, and no checkpoint can be decrypted without it\n\
                           help: restore it from a backup of the metadata store";
            return Err(Unreadable { path: Key::DataKeys.path(), problem: problem.into() });
        }
        Ok(())
    }

    pub fn can_read_all(&self) -> bool {
        self.unreadable.is_empty() && self.torn().next().is_none()
    }

    pub fn boots(&self) -> &BTreeMap<Boot, BootRecord> {
        self.cluster.membership.saved_boots()
    }

    pub fn set_wall(&mut self, wall: Duration, now: Duration) {
        self.cluster.fleet.wall.handle_reading(wall, now);
    }

    /// Begins to lead. It must have caught up with the last leader, and have passed [`Self::check`].
    pub fn take_over(mut self, term: Term, heard: Vec<Heard>, now: Duration) -> Cluster {
        self.unreadable.extend(Vec::from_iter(self.torn()));
        let (mut cluster, mut loose_ends) = (self.cluster, self.loose_ends);
        let mut parked = self.parked;
        cluster.unreadable = UnreadableRecords::new(self.unreadable);
        for id in Vec::from_iter(cluster.unreadable.programs()) {
            parked.remove(&id);
            cluster.unload_program(id);
        }
        loose_ends.extend(parked.keys());
        cluster.leader.term = term;
        (cluster.now, cluster.elected_at) = (now, now);
        cluster.settings = ClusterSettings::new(self.settings, now);
        cluster.keys = Keys::new(self.keys, &mut cluster.leader);
        if let Some(secrets) = self.secrets {
            cluster.secrets = ClusterSecrets::new(secrets);
        }
        cluster.unsaved = Unsaved::new(self.outdated, now);
        cluster.begin_term();
        cluster.inherit_nodes(parked.into_values().collect());
        cluster.inherit_failover_records(&self.failovers);
        cluster.delete_stray_pages(&self.loose_pages);
        cluster.idle_modules = IdleModules::new(&cluster.fleet, &cluster.apps);
        if !heard.is_empty() {
            cluster.detector.expect_anchors();
        }
        heard.into_iter().for_each(|it| cluster.inherit_heartbeats(it));
        cluster.restatements.begin(cluster.fleet.executors().keys().copied(), now);
        // A parent that is missing may be yet to come.
        if cluster.settings.restoring().is_none() && cluster.unreadable.is_empty() {
            cluster.tie_up(&loose_ends);
        }
        cluster.inherit_short_logs();
        self.damage.into_values().for_each(|objects| cluster.inherit_damage(objects));
        cluster
    }
}

impl Cluster {
    /// Starts the parts that count time from the election.
    fn begin_term(&mut self) {
        let (now, rng) = (self.now, &mut self.leader.rng);
        let scrubbed = ProgramId(rng.random_range(0..self.fleet.next_id().0));
        self.audit =
            Audit::new(now, &self.leader, (scrubbed.0 > 0).then_some(Subject::Program(scrubbed)));
        self.housekeeping = Housekeeping::new(now, &mut self.leader);
        self.detector = Detector::new(self.leader.policy.evict_after, now);
        self.policies.rebalancer = Rebalancer::new(now);
        self.events = Events::default();
        self.fleet.wall.handle_takeover(now);

        self.record_event(self.leader.name.clone(), format!("leads in term {}", self.leader.term));
        self.use_keys();
        self.unsaved.urgently(Key::DataKeys);
        self.unsaved.urgently(Key::Secrets);
        self.unsaved.urgently(Key::Settings);
        self.settings.handle_controller(self.leader.name.clone(), &mut self.unsaved);
    }

    /// Watches the nodes that live, and finishes the evictions that the last leader began.
    fn inherit_nodes(&mut self, parked: Vec<Program>) {
        let live = self.membership.saved_boots().values().filter(|it| it.ended_at_ms.is_none());
        let live =
            BTreeMap::from_iter(live.filter_map(|it| it.hello.clone()).map(|it| (it.boot, it)));
        live.values().for_each(|hello| self.add_node(hello));

        let owners = parked.iter().filter_map(|it| it.record.owner());
        let named = owners.chain(self.fleet.executors().keys().copied());
        let ended = BTreeSet::from_iter(named.filter(|boot| !live.contains_key(boot)));
        ended.iter().for_each(|&boot| self.add_node(&self.hello_of_ended(boot)));
        parked.into_iter().for_each(|program| self.add_program(program));
        for boot in ended {
            if self.fleet.executor(boot).is_some_and(|it| it.owned().is_empty()) {
                self.lose_standby(boot);
                self.detector.forget(boot);
                self.fleet.remove_executor(boot);
            } else {
                self.evict(boot, Cause::Inherited);
            }
        }
        self.fleet.recall_departures(|it| live.contains_key(&it.boot));
    }

    /// An operator may have given a program up by deleting its record.
    fn delete_stray_pages(&mut self, loose: &LoosePages) {
        let unreadable = BTreeSet::from_iter(self.unreadable.programs());
        for (id, pages, _) in loose.iter().filter(|it| !unreadable.contains(&it.0)) {
            pages.numbers().for_each(|it| self.unsaved.routinely(Key::Points(id, it)));
        }
    }

    /// An operator may have had the node forgotten.
    fn hello_of_ended(&self, boot: Boot) -> Hello {
        let known = self.membership.hello(boot).cloned();
        let (name, rack) = known.map_or((boot.to_string(), String::new()), |it| (it.name, it.rack));
        let formats = FormatRange::SUPPORTED;
        Hello {
            cluster: None,
            name,
            rack,
            zone: None,
            machine: Default::default(),
            boot,
            role: Role::Executor,
            formats,
        }
    }

    fn inherit_heartbeats(&mut self, Heard { boot, verifier, silence }: Heard) {
        if let Some(executor) = self.fleet.executor_mut(boot) {
            executor.vitals.durable = verifier.durable();
            executor.heartbeats.go_on_from(verifier);
            self.detector.inherit(boot, silence);
        }
    }

    /// Whether [`Self::tie_up`] would change anything for this program.
    fn is_loose_end(&self, id: ProgramId) -> bool {
        match self.fleet.contains(id) {
            true => self.has_secrets_to_pass_down(id),
            false => {
                self.families.children(id).next().is_some()
                    || self.accesses.wanted().contains_key(&id)
            }
        }
    }

    /// Level 1 also stored children without their parents' secrets.
    pub(super) fn tie_up(&mut self, loose_ends: &BTreeSet<ProgramId>) {
        let (mut heirs, gone): (Vec<_>, Vec<_>) =
            loose_ends.iter().partition(|id| self.fleet.contains(**id));
        for id in gone {
            heirs.extend(self.families.handle_removal(id));
            let changed = self.accesses.handle_removal(id);
            self.save_accesses(changed);
        }
        heirs.into_iter().for_each(|id| self.pass_secrets_down(id));
    }
}
