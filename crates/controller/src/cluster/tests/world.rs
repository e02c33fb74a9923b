//! Everything around a leader. It checks, for every `Assign` and `Sync`, that the metadata store
//! justifies it and that no earlier incarnation can still make progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use driftwood_metadata::MAX_COMMIT_BYTES;
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::*;
use driftwood_protocol::holding::{Leftover, Moment, Supply};
use driftwood_protocol::inquiry::Fate;
pub use driftwood_protocol::pressure::Shortage;
use driftwood_protocol::{Boot, Checkpoint, Layer, ModuleHash, Position, ProgramId, Tag, Term};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::following::{Following, derived};
use super::node::Node;
use crate::cluster::*;
use crate::custody::{Custody, Raise};
use crate::records::{App, ProgramRecord, Write, decode};
use crate::view::Refusal;
use crate::view::{Inspection, Migrate, NodeState, ProgramState, Start};

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct World {
    pub cluster: Cluster,
    pub now: Duration,
    /// Those whose names begin with `a` are anchors.
    pub nodes: BTreeMap<String, Node>,
    pub metadata: BTreeMap<String, Bytes>,
    /// What the leaders that start from now on are given.
    pub vault: Vault,
    /// What the next census finds. Without one it fails.
    pub census: Option<Census>,
    /// What the last one was to find.
    pub expected: crate::cluster::Expected,
    pub is_metadata_down: bool,
    pub is_journal_down: bool,
    pub is_store_down: bool,
    /// Collections of layers and deletions of machine code begin, and never end.
    pub is_store_stuck: bool,
    /// What the store lacks a good copy of. Listings show it, unless it is corrupt. A layer is taken out once
    /// its repair has been saved.
    pub damaged: BTreeSet<Object>,
    pub is_damage_silent: bool,
    /// The consoles in the store.
    pub consoles: BTreeMap<ProgramId, driftwood_protocol::Epoch>,
    pub loses_consoles: bool,
    /// Consoles of earlier epochs name none, as those of 0.4.0 do.
    pub consoles_name_epochs_from: driftwood_protocol::Epoch,
    pub commits: Vec<Vec<Write>>,
    pub jobs: Vec<Job>,
    pub unlisted_logs: Vec<Boot>,
    pub has_resigned: bool,
    /// What each raise of the generation finds.
    pub custody: Custody,
    pub are_deletions_denied: bool,
    pub has_stopped: bool,
    pub replies: BTreeMap<RequestId, Result<Answer, Refusal>>,

    /// What the next leader has heard as a follower.
    pub heard: Vec<Heard>,

    following: Following,
    /// The last value that was saved for each path, be it as a part of a failover's record.
    last_saved: BTreeMap<String, Bytes>,
    inputs: VecDeque<Input>,
    session_names: BTreeMap<SessionId, String>,
    pub held_commit: Option<Vec<Write>>,
    held_seals: Vec<Boot>,
    pub log_ends: BTreeMap<Boot, Position>,
    pub sealed: BTreeSet<Boot>,
    /// Where each program was last assigned.
    owners: BTreeMap<ProgramId, (String, Boot)>,
    last_id: u64,
    ticks: u64,
}

fn leader(term: Term, vault: &Vault) -> Leader {
    let (name, rng) = (format!("c{}", term.0 % 2), StdRng::seed_from_u64(term.0));
    Leader {
        api_url: format!("http://{name}"),
        name,
        term,
        policy: Policy::default(),
        store_pace: crate::StorePace::FREE,
        vault: vault.clone(),
        rng,
    }
}

impl World {
    /// Executors `e0`, `e1`… dealt over racks, anchors `a0` and `a1`, and an app `chat`.
    pub fn new(executors: usize, racks: usize) -> Self {
        let mut world = Self::unused(executors, racks);
        world.deploy("one");
        world.pass(secs(3));
        world
    }

    /// The same without the app.
    pub fn unused(executors: usize, racks: usize) -> Self {
        let (now, vault) = (secs(1_000_000), Vault::new(b"key"));
        let follow = |term| Following::new(leader(Term(term), &vault), &BTreeMap::new(), now);
        let mut world = Self {
            cluster: follow(1).follower.take_over(Term(1), Vec::new(), now),
            following: follow(2),
            last_saved: BTreeMap::new(),
            heard: Vec::new(),
            now,
            nodes: BTreeMap::new(),
            metadata: BTreeMap::new(),
            vault,
            census: None,
            expected: Default::default(),
            is_metadata_down: false,
            is_journal_down: false,
            is_store_down: false,
            is_store_stuck: false,
            damaged: BTreeSet::new(),
            is_damage_silent: false,
            consoles: BTreeMap::new(),
            loses_consoles: false,
            consoles_name_epochs_from: Default::default(),
            commits: Vec::new(),
            jobs: Vec::new(),
            unlisted_logs: Vec::new(),
            has_resigned: false,
            custody: Custody::Held { needed_from: 0, was_store_behind: false },
            are_deletions_denied: false,
            has_stopped: false,
            replies: BTreeMap::new(),
            inputs: VecDeque::new(),
            session_names: BTreeMap::new(),
            held_commit: None,
            held_seals: Vec::new(),
            log_ends: BTreeMap::new(),
            sealed: BTreeSet::new(),
            owners: BTreeMap::new(),
            last_id: 0,
            ticks: 0,
        };
        for index in 0..executors {
            world.boot(&format!("e{index}"), &format!("r{}", index % racks));
        }
        world.boot("a0", "r0");
        world.boot("a1", "r1");
        world
    }

    /// With programs `p0`, `p1`… running, and their standbys chosen.
    pub fn with_programs(executors: usize, racks: usize, programs: usize) -> Self {
        let mut world = Self::new(executors, racks);
        for index in 0..programs {
            world.start(&format!("p{index}")).unwrap();
        }
        world.pass(secs(1) + TICK * u32::try_from(programs / 32).unwrap());
        world
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).unwrap()
    }

    /// Starts a node, in place of any of that name, which vanishes without closing its connection.
    pub fn boot(&mut self, name: &str, rack: &str) {
        let boot = Boot(self.next_id());
        if let Some(session) = self.nodes.get(name).and_then(|old| old.session) {
            self.session_names.remove(&session);
        }
        self.nodes.insert(name.into(), Node::new(name, rack, boot));
        self.connect(name);
    }

    pub fn connect(&mut self, name: &str) {
        let session = SessionId(self.next_id());
        self.session_names.insert(session, name.into());
        let node = self.node(name);
        node.session = Some(session);
        node.unread.clear();
        let hello = node.hello.clone();
        self.inputs.push_back(Input::Connected(session, hello));
        self.inputs.push_back(Input::LogFound(session));
        self.heartbeat(name);
        self.run_until_idle();
    }

    pub fn disconnect(&mut self, name: &str, reason: DisconnectReason) {
        if let Some(session) = self.node(name).session.take() {
            self.session_names.remove(&session);
            self.inputs.push_back(Input::Disconnected(session, reason));
        }
    }

    /// Kills nodes at the same instant.
    pub fn kill(&mut self, names: &[&str]) {
        for name in names {
            self.disconnect(name, DisconnectReason::Dropped);
            self.session_names.retain(|_, it| it != name);
            self.nodes.remove(*name);
        }
        self.run_until_idle();
    }

    /// A controller that has just read the records, and would lead in `term`.
    pub fn follow(&self, term: Term) -> Following {
        Following::new(leader(term, &self.vault), &self.metadata, self.now)
    }

    pub fn has_commit_in_flight(&self) -> bool {
        self.held_commit.is_some()
    }

    /// While the metadata store is down, it takes just the commit in flight.
    pub fn commit_once(&mut self) {
        let writes = self.held_commit.take().expect("no commit is in flight");
        self.apply(writes);
        self.run_until_idle();
    }

    /// Replaces the leader. Its commit in flight is lost. Nodes that are awake find the new one.
    pub fn elect(&mut self) {
        let term = self.cluster.leader.term.next();
        let next = self.follow(term.next());
        let (warm, cold) =
            (std::mem::replace(&mut self.following, next), self.follow(term).follower);
        cold.check().unwrap();
        let is_alike = self.cluster.leader.vault.fingerprint() == self.vault.fingerprint();
        self.cluster = cold.take_over(term, Vec::new(), self.now);
        if is_alike && warm.has_seen(&self.metadata) {
            let mut warm = warm.follower.take_over(term, std::mem::take(&mut self.heard), self.now);
            assert_eq!(derived(&mut warm), derived(&mut self.cluster));
            self.cluster = warm;
        }
        self.held_commit = None;
        self.held_seals.clear();
        self.inputs.clear();
        self.session_names.clear();
        self.nodes.values_mut().for_each(|node| node.session = None);
        for name in self.awake() {
            self.connect(&name);
        }
        self.run_until_idle();
    }

    fn awake(&self) -> Vec<String> {
        let awake = self.nodes.iter().filter(|(_, node)| !node.is_paused && !node.is_evicted);
        awake.map(|(name, _)| name.clone()).collect()
    }

    fn heartbeat(&mut self, name: &str) {
        let node = self.nodes.get_mut(name).unwrap();
        let Some(session) = node.session else { return };
        if node.is_executor() {
            if self.sealed.contains(&node.hello.boot) {
                node.vitals.stalled_ms += 1;
            }
            self.inputs.push_back(Input::Report(session, node.heartbeat()));
            self.log_ends.insert(node.hello.boot, node.vitals.durable);
        } else {
            let draining = node.settings.drain_within_ms.is_some();
            let vitals = AnchorReport::Vitals { connections: node.connections, draining };
            self.inputs.push_back(Input::AnchorReport(session, vitals));
        }
    }

    pub fn pass(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.now < until {
            self.now += TICK;
            self.ticks += 1;
            for node in self.nodes.values_mut().filter(|_| self.ticks.is_multiple_of(2)) {
                node.vitals.paused_ms += node.paused_percent;
            }
            for name in self.awake() {
                if self.nodes[&name].is_executor() || self.ticks.is_multiple_of(2) {
                    self.heartbeat(&name);
                }
                self.read_orders(&name);
            }
            self.inputs.push_back(Input::Tick);
            self.run_until_idle();
            self.damaged.retain(|it| {
                !self.nodes.values().any(|node| node.replaced.contains(it))
                    || self.cluster.audit_facts().named(&it.subject()).contains(it)
            });
        }
    }

    /// Lets a node that defers its orders handle those that it has so far.
    pub fn handle_deferred_orders(&mut self, name: &str) {
        self.node(name).defers_orders = false;
        self.read_orders(name);
        self.node(name).defers_orders = true;
        self.run_until_idle();
    }

    fn read_orders(&mut self, name: &str) {
        let node = self.nodes.get_mut(name).unwrap();
        let (Some(session), false) = (node.session, node.is_paused || node.defers_orders) else {
            return;
        };
        for order in std::mem::take(&mut node.unread) {
            let reports =
                node.handle_order(order, (!self.is_store_down).then_some(&mut self.damaged));
            self.inputs.extend(reports.into_iter().map(|it| Input::Report(session, it)));
        }
    }

    pub fn input(&mut self, input: Input) {
        self.inputs.push_back(input);
        self.run_until_idle();
    }

    pub fn report(&mut self, name: &str, report: Report) {
        let session = self.node(name).session.unwrap();
        self.input(Input::Report(session, report));
    }

    /// Runs until nothing is left to do without time passing.
    pub fn run_until_idle(&mut self) {
        loop {
            while let Some(input) = self.inputs.pop_front() {
                self.cluster.handle(self.now, input);
            }
            while let Some(output) = self.cluster.poll_output() {
                self.perform(output);
            }
            for log in self.held_seals.extract_if(.., |_| !self.is_journal_down) {
                self.sealed.insert(log);
                self.inputs.push_back(Input::Sealed(log, Position(0)..self.log_ends[&log]));
            }
            if let Some(writes) = self.held_commit.take_if(|_| !self.is_metadata_down) {
                self.apply(writes);
            }
            if self.inputs.is_empty() {
                return;
            }
        }
    }

    fn apply(&mut self, writes: Vec<Write>) {
        let size = |write: &Write| 200 + write.value.as_ref().map_or(0, Bytes::len);
        assert!(writes.iter().map(size).sum::<usize>() < MAX_COMMIT_BYTES);
        for Write { path, value } in writes.clone() {
            if let Some(value) = &value {
                let shared = crate::records_in_failover(&path, value);
                self.last_saved
                    .extend(shared.unwrap_or_else(|| vec![(path.clone(), value.clone())]));
            }
            match value {
                Some(value) => self.metadata.insert(path, value),
                None => self.metadata.remove(&path),
            };
        }
        self.following.read(writes.iter().map(|it| &it.path), &self.metadata, self.now);
        self.commits.extend((!writes.is_empty()).then_some(writes));
        self.inputs.push_back(Input::Committed);
    }

    fn perform(&mut self, output: Output) {
        match output {
            Output::Order(session, order) => {
                let Some(name) = self.session_names.get(&session).cloned() else { return };
                match &order {
                    Order::Assign(assignment) => self.check(&name, assignment),
                    Order::Sync(page) => page.items.iter().for_each(|it| self.check(&name, it)),
                    _ => {}
                }
                self.node(&name).unread.push(order);
                self.read_orders(&name);
            }
            Output::AnchorOrder(session, order) => {
                let Some(name) = self.session_names.get(&session).cloned() else { return };
                match order {
                    AnchorOrder::Settings(settings) => self.node(&name).settings = settings,
                    AnchorOrder::Fates(all) => {
                        self.node(&name).fates.extend(all.iter().filter(|it| it.1 != Fate::Live));
                    }
                    AnchorOrder::Child(_, answer) => self.node(&name).child_answer = Some(answer),
                    AnchorOrder::LookedUp(it) => self.node(&name).looked_up.push(it.found),
                    AnchorOrder::Access(..) | AnchorOrder::Ticket(..) => {}
                    AnchorOrder::Evicted => self.node(&name).is_evicted = true,
                }
            }
            Output::HeartbeatPath(session, path) => {
                let Some(name) = self.session_names.get(&session).cloned() else { return };
                self.node(&name).heartbeat_path = Some(path);
            }
            Output::HangUp(session) => _ = self.session_names.remove(&session),
            Output::Reply(request, reply) => _ = self.replies.insert(request, reply),
            Output::Commit(writes) => assert!(self.held_commit.replace(writes).is_none()),
            Output::PrepareSeal(_) => {}
            Output::Seal(log) => self.held_seals.push(log),
            Output::FindLog(..) => {}
            Output::Probe(boot, _) => {
                if self.nodes.values().all(|node| node.hello.boot != boot) {
                    self.inputs.push_back(Input::Refused(boot));
                }
            }
            Output::Job(job @ (Job::TryStore | Job::ReadConsole(..))) if self.is_store_down => {
                self.inputs.push_back(Input::JobDone(job, Err("no answer".into())));
            }
            Output::Job(job @ Job::ReadConsole(of, _)) => {
                let written = self.nodes.values_mut().flat_map(|it| it.consoles.drain(..));
                let kept = written.filter(|_| !self.loses_consoles);
                self.consoles.extend(kept.map(|it| (it.program, it.epoch)));
                let epoch = self.consoles.get(&of.program).copied();
                let named = epoch.filter(|it| *it >= self.consoles_name_epochs_from);
                let finding = epoch.map_or(Finding::Nothing, |_| Finding::Console(named));
                self.inputs.push_back(Input::JobDone(job, Ok(finding)));
            }
            Output::Job(job @ Job::RaiseGeneration(_)) => {
                self.inputs.push_back(Input::JobDone(
                    job,
                    Ok(Finding::Raise(Raise { custody: self.custody, failure: None })),
                ));
            }
            Output::Job(job) if job.deletes() && self.are_deletions_denied => {
                self.inputs.push_back(Input::JobDone(job, Err("permission is denied".into())));
            }
            Output::Job(job @ Job::DeleteGenerations(_)) => {
                self.inputs.push_back(Input::JobDone(job, Ok(Finding::Nothing)));
            }
            Output::Job(job @ (Job::Collect(..) | Job::DeleteModule(_))) if self.is_store_stuck => {
                self.jobs.push(job)
            }
            Output::Job(job) => {
                let finding = match &job {
                    Job::ListLogs => {
                        let logs = self.log_ends.keys().chain(&self.unlisted_logs).copied();
                        let is_deleted = |log| self.jobs.contains(&Job::DeleteLog(log));
                        Finding::Logs(logs.filter(|&log| !is_deleted(log)).collect())
                    }
                    _ => Finding::Nothing,
                };
                self.jobs.push(job.clone());
                self.inputs.push_back(Input::JobDone(job, Ok(finding)));
            }
            Output::FindMissing(mut objects) => {
                objects.retain(|object| self.damaged.contains(object) && !self.is_damage_silent);
                self.inputs.push_back(Input::Missing((!self.is_store_down).then_some(objects)));
            }
            Output::UseKeys(..) => {}
            Output::TakeCensus(expected) => {
                self.expected = expected;
                self.inputs.push_back(Input::Census(self.census.take().ok_or("no answer".into())));
            }
            Output::Stop(_) => self.has_stopped = true,
            Output::Resign => self.has_resigned = true,
        }
    }

    fn check(&mut self, name: &str, assignment: &Assignment) {
        let (id, boot) = (assignment.spec.id, self.nodes[name].hello.boot);
        let path = format!("programs/{id}");
        let is_shared = self.failover_records() > 0;
        let values = if is_shared { &self.last_saved } else { &self.metadata };
        let saved: ProgramRecord = decode(&values[&path]).unwrap();
        assert_eq!((saved.epoch, saved.owner()), (assignment.epoch, Some(boot)));
        assert!(self.metadata.contains_key(&format!("boots/{boot}")));

        if let Some((name, boot)) = self.owners.insert(id, (name.into(), boot))
            && !self.sealed.contains(&boot)
            && let Some(old) = self.nodes.get(&name).filter(|old| old.hello.boot == boot)
        {
            let is_older = |it: Incarnation| it.program == id && it.epoch != assignment.epoch;
            assert!(!old.running().any(is_older), "program {id} would run twice");
        }
    }

    pub fn failover_records(&self) -> usize {
        self.metadata.range("cluster/failover-".to_owned().."cluster/failover.".to_owned()).count()
    }

    pub fn ask(&mut self, command: Command) -> RequestId {
        let request = RequestId(self.next_id());
        self.input(Input::Command(request, command));
        request
    }

    pub fn wait(&mut self, request: RequestId) -> Result<Answer, Refusal> {
        for _ in 0..1_000 {
            if let Some(reply) = self.replies.remove(&request) {
                return reply;
            }
            self.pass(TICK);
        }
        panic!("a command got no reply");
    }

    pub fn command(&mut self, command: Command) -> Result<Answer, Refusal> {
        let request = self.ask(command);
        self.wait(request)
    }

    pub fn deploy(&mut self, module: &str) {
        let edition = self.cluster.edition().0;
        self.command(Command::Reserve(ModuleHash(module.into()), edition)).unwrap();
        self.command(deployment(module)).unwrap();
    }

    pub fn start(&mut self, name: &str) -> Result<Answer, Refusal> {
        self.command(start(name))
    }

    pub fn inspect(&self, name: &str) -> Inspection {
        self.cluster.inspect(name).unwrap()
    }

    pub fn state(&self, name: &str) -> ProgramState {
        self.inspect(name).program.state
    }

    pub fn owner(&self, name: &str) -> String {
        self.inspect(name).program.executor.unwrap()
    }

    pub fn incarnation(&self, name: &str) -> Incarnation {
        let program = self.inspect(name).program;
        Incarnation { program: program.id, epoch: program.epoch }
    }

    pub fn node_state(&self, name: &str) -> NodeState {
        self.cluster.nodes().into_iter().find(|node| node.name == name).unwrap().state
    }

    pub fn load(&self, name: &str) -> usize {
        self.nodes[name].running().count()
    }

    pub fn has_problem(&self, text: &str) -> bool {
        self.cluster.status().problems.iter().any(|problem| problem.contains(text))
    }

    pub fn evictions(&self) -> Vec<String> {
        let events = self.cluster.events_after(0).into_iter();
        events.filter(|event| event.failover.is_some()).map(|event| event.subject).collect()
    }

    /// Has the program's owner report a checkpoint made of layers with these serials.
    pub fn checkpoint(&mut self, name: &str, serials: &[u64]) -> Vec<Layer> {
        self.checkpoint_of(name, serials, 1)
    }

    /// The same, with layers of so many `bytes` each.
    pub fn checkpoint_of(&mut self, name: &str, serials: &[u64], bytes: u64) -> Vec<Layer> {
        let (incarnation, owner) = (self.incarnation(name), self.owner(name));
        let layer = |&serial| Layer { epoch: incarnation.epoch, serial, tag: Tag::NONE, bytes };
        let layers: Vec<_> = serials.iter().map(layer).collect();
        let checkpoint = Checkpoint { layers: layers.clone(), chunks: 1 };
        let from = self.nodes[&owner].vitals.durable;
        self.report(
            &owner,
            Report::Checkpointed { waited_after: None, shift: None, incarnation, checkpoint, from },
        );
        layers
    }

    /// Has a standby report that it is no longer ready for the program.
    pub fn fall_behind(&mut self, standby: &str, name: &str) {
        let Incarnation { program, epoch } = self.incarnation(name);
        self.node(standby).supplies.insert(program, Supply::Seeding(epoch));
        self.report(standby, self.nodes[standby].holding(program));
    }

    /// Has the program end by itself.
    pub fn end(&mut self, name: &str, outcome: Outcome) {
        let (incarnation, owner) = (self.incarnation(name), self.owner(name));
        let status = Status::Ended(self.nodes[&owner].vitals.durable, outcome);
        for report in self.node(&owner).conclude(incarnation, status) {
            self.report(&owner, report);
        }
    }
}

pub fn deployment(module: &str) -> Command {
    let manifest =
        "name = 'chat'\nmodule = 'chat.wasm'\nenv = { A = 'app', B = 'app' }".parse().unwrap();
    Command::Deploy(App { manifest, module: ModuleHash(module.into()) })
}

pub fn start(name: &str) -> Command {
    Command::Start(Start { app: "chat".into(), name: name.into(), ..Start::default() })
}

pub fn migrate(name: &str, to: &str) -> Command {
    Command::Migrate(name.into(), Migrate { to: Some(to.into()), from_epoch: None })
}

/// Files that lead nowhere by themselves.
pub fn leftovers(programs: Vec<ProgramId>) -> Report {
    Report::Leftovers(
        programs.into_iter().map(|program| Leftover { program, ends: Vec::new() }).collect(),
    )
}

/// A whole chain.
pub fn leftover_chain(program: ProgramId, end: Moment) -> Report {
    Report::Leftovers(vec![Leftover { program, ends: vec![end] }])
}

impl World {
    /// A capture of the program's present incarnation.
    pub fn draft(&self, name: &str, serial: u64) -> Moment {
        let span = *self.inspect(name).history.latest.open_span().unwrap();
        Moment { epoch: span.epoch, serial, capturer: Tag::of(span.log).capturer() }
    }
}
