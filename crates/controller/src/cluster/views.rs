//! What the API shows. Owners and epochs are shown as saved, so they are never taken back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::BoundSecret;
use driftwood_protocol::control::{Assignment, Hello, Role, UrlId, UrlKey};
use driftwood_protocol::edition::Edition;
use driftwood_protocol::naming::{SHARED_LABEL, path_of};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::Summary;
use driftwood_protocol::ticket::{IssuedTicket, Ticket};
use driftwood_protocol::{Boot, FormatRange, ModuleHash};

use super::Cluster;
use super::fleet::Program;
use super::presence::Presence;
use crate::view::{AppView, Inspection, NodeRole, NodeState, NodeView, SecretView};
use crate::view::{Event, FormatView, KeysView, StreamKind, StreamView};
use crate::view::{
    PAGE_MAX, ProgramQuery, ProgramState, ProgramView, Refusal, RefusalKind, StatusView,
};

const NODES_RECONNECT_WITHIN: Duration = Duration::from_millis(500);

/// Looking a program up takes about as long as passing over so many names.
const LOOKUP_EFFORT: usize = 50;

/// What a query matches among at most [`PAGE_MAX`] programs whose names fit.
pub struct Page {
    pub programs: Vec<ProgramView>,
    /// Where to go on, unless those were the last.
    pub more_after: Option<String>,
}

/// What it takes to make programs' URLs, which is too slow to do for a whole fleet in the
/// state machine.
pub struct UrlBuilder {
    key: UrlKey,
    anchors: BTreeMap<String, String>,
}

impl UrlBuilder {
    pub fn fill_in(&self, program: &mut ProgramView) {
        let id = UrlId { program: program.id, generation: program.url_generation };
        let urls = self.key.urls(self.anchors.values(), id);
        program.urls = self.anchors.keys().cloned().zip(urls).collect();
    }

    pub fn issue(&self, ticket: &Ticket) -> IssuedTicket {
        let (path, text) = (path_of(&ticket.name), ticket.sign(&self.key));
        let url =
            |base: &str| format!("{}{path}/?ticket={text}", base.replacen('*', SHARED_LABEL, 1));
        // Spreads webhooks over the anchors.
        let chosen = usize::try_from(ticket.tenure.0).unwrap_or(0) % self.anchors.len().max(1);
        IssuedTicket {
            name: ticket.name.clone(),
            expires_at_ms: ticket.terms.expires_at_ms,
            url: self.anchors.values().nth(chosen).map(|base| url(base).replacen("ws", "http", 1)),
            urls: self.anchors.iter().map(|(name, base)| (name.clone(), url(base))).collect(),
            ticket: text,
        }
    }
}

impl Cluster {
    /// Whether the nodes have had their chance to tell a new leader how they are.
    pub fn knows_node_states(&self) -> bool {
        self.knows_executors() && !self.awaits(self.anchors.all().values().map(|it| &it.presence))
    }

    /// The same for executors alone. An anchor that was lost with the last leader must delay no failover.
    pub(super) fn knows_executors(&self) -> bool {
        let executors = self.fleet.executors().values().filter(|it| it.eviction.is_none());
        !self.awaits(executors.map(|it| &it.presence))
    }

    /// Whether executors are about to connect, which would be passed over as heirs just now.
    pub(super) fn awaits_heirs(&self) -> bool {
        let heard = self.fleet.executors().values().filter(|it| self.detector.is_heard(it.boot));
        self.awaits(heard.map(|it| &it.presence))
    }

    fn awaits<'a>(&self, mut nodes: impl Iterator<Item = &'a Presence>) -> bool {
        self.is_newly_elected() && nodes.any(|it| it.session.is_none())
    }

    pub(super) fn is_newly_elected(&self) -> bool {
        self.since(self.elected_at) < NODES_RECONNECT_WITHIN
    }

    pub fn url_builder(&self) -> UrlBuilder {
        let open = self.anchors.all().values().filter(|anchor| {
            anchor.is_saved && !anchor.seems_gone() && !self.settings.is_drained(&anchor.name)
        });
        let anchors = open.map(|anchor| (anchor.name.clone(), anchor.url.clone())).collect();
        UrlBuilder { key: self.secrets.record().url_key.clone(), anchors }
    }

    /// By name, and without their URLs.
    pub fn page(&self, query: &ProgramQuery, grant: &crate::view::Grant) -> Result<Page, Refusal> {
        let labels = crate::view::parse_selectors(&query.label)?;
        let matches = |it: &&Program| {
            labels
                .iter()
                .all(|(key, value)| it.record.labels.get(*key).is_some_and(|it| it == value))
        };
        let search = query.search.as_deref().map(str::to_lowercase);
        let after = query.after.as_deref().unwrap_or_default();
        let is_wanted =
            |app: &str| grant.covers(app) && query.app.as_ref().is_none_or(|it| it == app);
        let mut names = self.fleet.names_after(after, &is_wanted, query.state);
        let (mut programs, mut last, mut effort) = (Vec::new(), None, 0);
        while programs.len() < query.limit.unwrap_or(PAGE_MAX)
            && effort < PAGE_MAX * LOOKUP_EFFORT
            && let Some(name) = names.next()
        {
            let is_named = search.as_ref().is_none_or(|part| name.to_lowercase().contains(part));
            (last, effort) = (Some(name), effort + if is_named { LOOKUP_EFFORT } else { 1 });
            let Some(program) = is_named.then(|| self.fleet.named(name)).flatten().filter(matches)
            else {
                continue;
            };
            let usage = (query.usage == Some(true)).then(|| self.fleet.usage_of(program));
            let view =
                self.view(program).filter(|it| query.state.is_none_or(|state| state == it.state));
            programs.extend(view.map(|view| ProgramView { usage, ..view }));
        }
        Ok(Page { programs, more_after: names.next().and(last).map(str::to_owned) })
    }

    #[cfg(test)]
    pub fn programs(&self) -> Vec<ProgramView> {
        self.fleet.each(self.fleet.names().values()).filter_map(|it| self.view(it)).collect()
    }

    pub fn inspect(&self, name: &str) -> Result<Inspection, Refusal> {
        let program = self.named_program(name)?;
        let (view, saved) = (self.view(program).zip(program.saved.as_ref()))
            .ok_or_else(|| RefusalKind::Pending.because(format!("`{name}` is being started")))?;
        Ok(Inspection {
            program: view,
            module: program.spec.module.clone(),
            started_at_ms: saved.started_at_ms,
            standby: program.record.standbys.first().map(|&boot| self.name_of(boot)),
            standbys: program.record.standbys.iter().map(|&boot| self.name_of(boot)).collect(),
            ready_standbys: (program.standbys().iter().filter(|it| it.is_ready()))
                .map(|it| self.name_of(it.host))
                .collect(),
            usable_standbys: (program.standbys().iter().filter(|it| it.is_usable()))
                .map(|it| self.name_of(it.host))
                .collect(),
            recovery: program.recovery,
            slow_replay: program.slow_replay.clone(),
            past: saved.past.clone(),
            history: saved.history.clone(),
        })
    }

    /// What it takes to replay the program so far.
    pub fn past(&self, name: &str) -> Result<Assignment, Refusal> {
        let program = self.named_program(name)?;
        if !program.has_past() {
            return Err(RefusalKind::Conflict
                .because(format!("`{name}` has exited, so its checkpoints and journal are gone"))
                .help("they are kept for programs that run, have failed or have diverged"));
        }
        Ok(self.durable_past(program))
    }

    pub(super) fn stream(&self, summary: Summary) -> StreamView {
        let Summary { anchor, to, key, is_held, request, received_bytes, sent_bytes } = summary;
        let kind = match (&to, &key) {
            (None, _) => StreamKind::User,
            (Some(_), None) => StreamKind::Raw,
            (Some(_), Some(_)) => StreamKind::Effect,
        };
        let anchor = anchor.map(|boot| self.name_of(boot));
        StreamView { kind, anchor, to, key, held: is_held, request, received_bytes, sent_bytes }
    }

    fn view(&self, program: &Program) -> Option<ProgramView> {
        let saved = program.saved.as_ref()?;
        Some(ProgramView {
            name: program.spec.name.clone(),
            id: program.spec.id,
            app: program.spec.app.clone(),
            revision: self.apps.revision_of(&program.spec),
            labels: saved.labels.clone(),
            state: self.state(program),
            stopping: saved.stopping && saved.outcome.is_none(),
            ending: program.is_ending && !saved.stopping && saved.outcome.is_none(),
            held: saved.awaits_release(),
            held_in_original: saved.was_held,
            paused: saved.hold == Hold::Paused,
            left_behind: saved.is_left(),
            left_by: saved.left_by.filter(|_| saved.is_left()),
            executor: saved.owner().map(|boot| self.name_of(boot)),
            epoch: saved.epoch,
            urls: BTreeMap::new(),
            url_generation: self.accesses.saved_version(program.spec.id).url_generation,
            outcome: saved.outcome.clone(),
            usage: None,
        })
    }

    pub(super) fn name_of(&self, boot: Boot) -> String {
        let hello = self.membership.hello(boot);
        hello.map_or_else(|| boot.to_string(), |hello| hello.name.clone())
    }

    pub(super) fn state(&self, program: &Program) -> ProgramState {
        self.fleet.state(program)
    }

    /// The events after the one numbered `serial`.
    pub fn events_after(&self, serial: u64) -> Vec<Event> {
        self.events.after(serial, &self.fleet.wall)
    }

    pub fn keys(&self) -> KeysView {
        self.keys.view()
    }

    /// What a deploy needs to name its module.
    pub fn edition(&self) -> (Edition, BTreeSet<ModuleHash>) {
        (self.settings.record().edition, self.apps.modules().keys().cloned().collect())
    }

    pub fn quotas(&self) -> BTreeMap<String, crate::view::Quota> {
        self.settings.record().quotas.clone()
    }

    pub fn apps(&self) -> Vec<AppView> {
        let apps = self.apps.all_revisions().map(|(name, it)| (name, it.current()));
        apps.map(|(name, current)| AppView {
            name: name.clone(),
            module: current.app.module.clone(),
            revisions: self.revision_counts(name),
            rollout: self.rollout(name).ok(),
            revision: current.number,
            programs: self.fleet.states_of(name),
            usage: self.fleet.usage_of_app(name),
        })
        .collect()
    }

    pub fn secrets(&self) -> Vec<SecretView> {
        let view = |(name, secret): (&String, &BoundSecret)| SecretView {
            name: name.clone(),
            program: None,
            binding: secret.binding.clone(),
        };
        self.secrets.record().values.iter().map(view).chain(self.program_secrets()).collect()
    }

    /// The latest boot of every name.
    pub fn nodes(&self) -> Vec<NodeView> {
        let mut records: Vec<_> = self.membership.boots().values().collect();
        records.sort_by_key(|record| record.ended_at_ms.unwrap_or(u64::MAX));
        let hellos = records.into_iter().filter_map(|record| record.hello.as_ref());
        let latest: BTreeMap<_, _> = hellos.map(|hello| (&hello.name, hello)).collect();

        let controllers = self.settings.record().controllers.iter().map(|(name, &formats)| {
            let is_up = *name == self.leader.name || self.controllers.is_up(name, self.now);
            let state = if is_up { NodeState::Up } else { NodeState::Down };
            let api_url = match *name == self.leader.name {
                true => Some(self.leader.api_url.clone()),
                false => self.controllers.api_url(name),
            };
            NodeView { state, api_url, ..absent(name, NodeRole::Controller, formats) }
        });
        let mut nodes: Vec<_> =
            controllers.chain(latest.values().map(|it| self.node(it))).collect();
        // Shorter names first puts `executor-9` before `executor-10`.
        nodes.sort_by_key(|node| (node.role, node.name.len()));
        nodes
    }

    pub fn capacity(&self) -> crate::view::Capacity {
        self.fleet.capacity()
    }

    fn node(&self, hello: &Hello) -> NodeView {
        let Hello { name, rack, boot, role, formats, .. } = hello;
        let role = if *role == Role::Executor { NodeRole::Executor } else { NodeRole::Anchor };
        let mut node = NodeView {
            rack: Some(rack.clone()),
            zone: hello.zone.clone(),
            machine: hello.machine.clone(),
            is_cordoned: self.settings.is_cordoned(name),
            boot: Some(*boot),
            ..absent(name, role, *formats)
        };
        let (presence, is_retiring, is_empty) = if let Some(it) = self.fleet.executors().get(boot) {
            (node.programs, node.standby_for) = (it.owned().len(), it.standing_by().len());
            node.vitals = Some(it.vitals.clone());
            (&it.presence, it.is_retiring(), self.is_safe_to_remove(*boot))
        } else if let Some(it) = self.anchors.all().get(boot) {
            node.connections = it.connections;
            (&it.presence, self.settings.is_drained(name), it.is_empty())
        } else {
            return node;
        };
        node.state = match () {
            () if !self.membership.is_live(*boot) => NodeState::Down,
            () if !self.membership.saved_boots().contains_key(boot) => NodeState::Joining,
            () if !presence.is_responsive() => NodeState::Suspect,
            () if is_retiring && is_empty => NodeState::Drained,
            () if is_retiring => NodeState::Draining,
            () => NodeState::Up,
        };
        node
    }

    pub fn status(&self) -> StatusView {
        let nodes = self.nodes();
        let up =
            |role| nodes.iter().filter(|it| (it.role, it.state) == (role, NodeState::Up)).count();
        StatusView {
            leader: Some(self.leader.name.clone()),
            term: self.leader.term,
            format: Some(FormatView::CURRENT),
            waiting_turns: self.waiting_turns().0,
            longest_wait_ms: self.waiting_turns().1,
            executors_up: up(NodeRole::Executor),
            anchors_up: up(NodeRole::Anchor),
            programs: self.fleet.states(),
            failing_deletions: self.housekeeping.failing_deletions(),
            ..StatusView::default()
        }
        .caused_by(self.problems(&nodes))
    }
}

fn absent(name: &str, role: NodeRole, formats: FormatRange) -> NodeView {
    NodeView {
        name: name.to_owned(),
        role,
        state: NodeState::Down,
        formats,
        rack: None,
        zone: None,
        machine: Default::default(),
        is_cordoned: false,
        boot: None,
        api_url: None,
        programs: 0,
        standby_for: 0,
        connections: 0,
        vitals: None,
    }
}
