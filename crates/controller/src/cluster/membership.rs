//! Every boot of every node, the control connections, and which boot may join through one.
//!
//! Whatever changes a boot's record also marks it as unsaved.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::control::{Hello, JoiningAnchor, Role};
use driftwood_protocol::wall_clock::WallClock;
use driftwood_protocol::{Boot, Position, Watermarks};

use super::SessionId;
use super::anchor_states::AnchorStates;
use super::fleet::Fleet;
use super::unsaved::Unsaved;
use crate::records::{BootRecord, Key, Seal, Settings};

/// Every executor is sent a list of them all, in one message.
const ANCHORS_MAX: usize = 1_024;
/// An ephemeral executor that is back sooner, as after an eviction, is still drained or cordoned.
const FORGET_EPHEMERAL_AFTER: Duration = Duration::from_secs(5);

struct Session {
    hello: Hello,
    state: SessionState,
    /// Whether it is an executor whose log we have not seen. If it writes to a log that we cannot
    /// seal, all that its programs confirm is lost at their next failover.
    lacks_log: bool,
    /// Whether its key is only an anchor's, and is for the host at which it says that it listens.
    is_certified: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SessionState {
    /// Only a report admits a node. A `Hello` alone may have lain in the listener's backlog
    /// while its sender gave up and dialled again.
    Waiting,
    Admitted,
    Over,
}

/// What its build says of formats is no part of who a node is.
fn is_same_node(known: &BootRecord, hello: &Hello) -> bool {
    known.hello.clone().is_some_and(|known| Hello { formats: hello.formats, ..known } == *hello)
}

fn live_boot_named(boots: &BTreeMap<Boot, BootRecord>, name: &str) -> Option<Boot> {
    let live = boots.values().filter(|it| it.ended_at_ms.is_none());
    live.filter_map(|it| it.hello.as_ref()).find(|it| it.name == name).map(|it| it.boot)
}

fn link_host(hello: &Hello) -> Option<&str> {
    let Role::Anchor { link_address, .. } = &hello.role else { return None };
    link_address.rsplit_once(':').map(|(host, _)| host)
}

#[derive(Default)]
pub struct Membership {
    boots: BTreeMap<Boot, BootRecord>,
    saved_boots: BTreeMap<Boot, BootRecord>,
    sessions: BTreeMap<SessionId, Session>,
}

/// What a newcomer is held against.
pub struct Incumbents<'a> {
    pub fleet: &'a Fleet,
    pub anchors: &'a AnchorStates,
    pub settings: &'a Settings,
}

/// What is to become of a session that waits.
pub enum Admission {
    /// Its boot is over, or is another node's.
    Reject,
    Known(Hello),
    /// A new boot, which ends the one that had its name.
    New(Hello, Option<Boot>),
}

/// The boots.
impl Membership {
    /// A follower has read this.
    pub fn handle_stored(&mut self, boot: Boot, record: Option<BootRecord>) {
        self.handle_saved(boot, record.clone());
        match record {
            Some(record) => self.boots.insert(boot, record),
            None => self.boots.remove(&boot),
        };
    }

    pub fn boots(&self) -> &BTreeMap<Boot, BootRecord> {
        &self.boots
    }

    pub fn saved_boots(&self) -> &BTreeMap<Boot, BootRecord> {
        &self.saved_boots
    }

    pub fn hello(&self, boot: Boot) -> Option<&Hello> {
        self.boots.get(&boot)?.hello.as_ref()
    }

    pub fn is_live(&self, boot: Boot) -> bool {
        self.boots.get(&boot).is_some_and(|it| it.ended_at_ms.is_none())
    }

    pub fn has_unsaved_end(&self, boot: Boot) -> bool {
        let has_ended = |it: Option<&BootRecord>| it.is_some_and(|it| it.ended_at_ms.is_some());
        has_ended(self.boots.get(&boot)) && !has_ended(self.saved_boots.get(&boot))
    }

    /// The boot of this name that has not ended.
    pub fn boot_named(&self, name: &str) -> Option<Boot> {
        live_boot_named(&self.boots, name)
    }

    /// Begins the boot, or notes what it now says of itself.
    pub fn record(&mut self, hello: &Hello, unsaved: &mut Unsaved) {
        let is_anchor = hello.role != Role::Executor;
        let record = self
            .boots
            .entry(hello.boot)
            .or_insert(BootRecord { is_anchor, ..BootRecord::default() });
        if record.hello.replace(hello.clone()) != record.hello {
            unsaved.urgently(Key::Boot(hello.boot));
        }
    }

    pub fn end(&mut self, boot: Boot, now_ms: u64, unsaved: &mut Unsaved) {
        self.boots.entry(boot).or_default().ended_at_ms.get_or_insert(now_ms);
        unsaved.urgently(Key::Boot(boot));
    }

    /// They never fall.
    pub fn raise_watermarks(&mut self, boot: Boot, watermarks: Watermarks, unsaved: &mut Unsaved) {
        let record = self.boots.get_mut(&boot);
        if let Some(record) = record.filter(|it| watermarks.fallback > it.watermarks.fallback) {
            record.watermarks = watermarks;
            unsaved.routinely(Key::Boot(boot));
        }
    }

    /// Returns whether the mark has risen. Once its log is sealed, only one that lies beyond the end is of any use.
    pub fn raise_mark(&mut self, boot: Boot, to: Position, unsaved: &mut Unsaved) -> bool {
        let is_news = |it: &&mut BootRecord| {
            to > it.durable && it.seal.as_ref().is_none_or(|seal| to > seal.end)
        };
        let Some(record) = self.boots.get_mut(&boot).filter(is_news) else { return false };
        record.durable = to;
        match record.is_short() {
            true => unsaved.urgently(Key::Boot(boot)),
            false => unsaved.incidentally(Key::Boot(boot)),
        }
        true
    }

    /// It is saved before any record of the programs whose incarnations end now.
    pub fn note_seal(
        &mut self,
        boot: Boot,
        end: Position,
        executor: String,
        now_ms: u64,
        unsaved: &mut Unsaved,
    ) {
        let seal = &mut self.boots.entry(boot).or_default().seal;
        seal.get_or_insert(Box::new(Seal { end, executor, at_ms: Vec::new() })).at_ms.push(now_ms);
        unsaved.urgently(Key::Boot(boot));
    }

    /// The node's boots keep their records, without its name, so that a zombie is still turned away.
    pub fn forget_name(&mut self, name: &str, unsaved: &mut Unsaved) {
        for (&boot, record) in &mut self.boots {
            if record.hello.take_if(|hello| hello.name == name).is_some() {
                unsaved.urgently(Key::Boot(boot));
            }
        }
    }

    /// The names of ephemeral executors that have left, and have not come back.
    pub fn gone_for_good(&self, wall: &WallClock, now: Duration) -> Vec<String> {
        let is_due = |at_ms| wall.has_passed(FORGET_EPHEMERAL_AFTER, at_ms, now);
        let is_gone = |it: &BootRecord| {
            it.ended_at_ms.is_some_and(is_due)
                && it.hello.as_ref().is_some_and(|it| it.machine.is_ephemeral)
        };
        let named = |gone: bool| {
            let records = self.boots.values().filter(move |it| is_gone(it) == gone);
            records.filter_map(|it| Some(&it.hello.as_ref()?.name))
        };
        let mut names = std::collections::BTreeSet::from_iter(named(true));
        if !names.is_empty() {
            named(false).for_each(|name| _ = names.remove(name));
        }
        names.into_iter().cloned().collect()
    }

    pub fn forget_boot(&mut self, boot: Boot, unsaved: &mut Unsaved) {
        self.boots.remove(&boot);
        unsaved.routinely(Key::Boot(boot));
    }

    /// Returns whether the boot is live, if it is its beginning or its end that has been saved.
    pub fn handle_saved(&mut self, boot: Boot, record: Option<BootRecord>) -> Option<bool> {
        let Some(record) = record else {
            self.saved_boots.remove(&boot);
            return None;
        };
        let is_live = record.ended_at_ms.is_none();
        let was_live = self.saved_boots.insert(boot, record).map(|it| it.ended_at_ms.is_none());
        (was_live != Some(is_live)).then_some(is_live)
    }
}

/// The connections.
impl Membership {
    pub fn has_sessions(&self) -> bool {
        !self.sessions.is_empty()
    }

    /// Returns whether its log must be found before it may join.
    pub fn handle_connected(&mut self, session: SessionId, hello: Hello) -> bool {
        let lacks_log = hello.role == Role::Executor && !self.boots.contains_key(&hello.boot);
        let state = SessionState::Waiting;
        self.sessions.insert(session, Session { hello, state, lacks_log, is_certified: false });
        lacks_log
    }

    pub fn handle_certified(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.is_certified = true);
    }

    pub fn handle_log_found(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.lacks_log = false);
    }

    /// Returns the boot at the other end, if it had been admitted.
    pub fn handle_disconnected(&mut self, session: SessionId) -> Option<Boot> {
        self.sessions
            .remove(&session)
            .filter(|it| it.state == SessionState::Admitted)
            .map(|it| it.hello.boot)
    }

    pub fn is_waiting(&self, session: SessionId) -> bool {
        self.sessions.get(&session).is_some_and(|it| it.state == SessionState::Waiting)
    }

    pub fn admitted_boot(&self, session: SessionId) -> Option<Boot> {
        self.sessions
            .get(&session)
            .filter(|it| it.state == SessionState::Admitted)
            .map(|it| it.hello.boot)
    }

    pub fn admit(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.state = SessionState::Admitted);
    }

    pub fn keep_waiting(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.state = SessionState::Waiting);
    }

    pub fn waiting_sessions(&self, boot: Boot) -> Vec<SessionId> {
        let all = self.sessions.iter().filter(|(_, it)| it.hello.boot == boot);
        all.filter(|(_, it)| it.state == SessionState::Waiting).map(|(&id, _)| id).collect()
    }

    /// Nothing that comes through it counts any more. Returns who it was.
    pub fn close(&mut self, session: SessionId) -> Option<&Hello> {
        let session = self.sessions.get_mut(&session)?;
        session.state = SessionState::Over;
        Some(&session.hello)
    }

    /// None if the session does not wait, or must go on waiting. A boot that is not known yet must be fit.
    pub fn judge(
        &self,
        session: SessionId,
        is_fit: bool,
        others: &Incumbents,
    ) -> Option<Admission> {
        let waiting = self.sessions.get(&session).filter(|it| it.state == SessionState::Waiting)?;
        let hello = &waiting.hello;
        let is_impostor = || waiting.is_certified && self.is_another_hosts_name(hello);
        match self.boots.get(&hello.boot) {
            Some(known) if known.ended_at_ms.is_some() || !is_same_node(known, hello) => {
                Some(Admission::Reject)
            }
            Some(_) => Some(Admission::Known(hello.clone())),
            None if !is_fit || waiting.lacks_log || is_impostor() => None,
            None => {
                let namesake = self.boot_named(&hello.name);
                self.may_claim_name(hello, namesake, others)
                    .then(|| Admission::New(hello.clone(), namesake))
            }
        }
    }

    pub fn joining_anchors(&self, anchors: &AnchorStates) -> Vec<JoiningAnchor> {
        let unsaved =
            anchors.all().iter().filter(|(boot, it)| !it.is_saved && self.is_live(**boot));
        let joining = |hello: &Hello| JoiningAnchor {
            hello: hello.clone(),
            replaces: live_boot_named(&self.saved_boots, &hello.name),
        };
        unsaved.filter_map(|(boot, _)| self.hello(*boot)).map(joining).collect()
    }

    /// Whether an earlier leader's commit would still apply. An executor's word may be old, and must end no later boot.
    pub fn may_finish_joining(&self, anchor: &JoiningAnchor, others: &Incumbents) -> bool {
        let JoiningAnchor { hello, replaces } = anchor;
        let namesake = self.boot_named(&hello.name);
        hello.role != Role::Executor
            && !self.boots.contains_key(&hello.boot)
            && (namesake.is_none() || namesake == *replaces)
            && self.may_claim_name(hello, namesake, others)
    }

    /// If the boot that has its name is still responsive, the new one has to wait: two processes under one
    /// name would otherwise evict each other for ever. An anchor's name also waits for the verdict on it,
    /// unless the new one has its address, which shows that it is gone.
    fn may_claim_name(&self, hello: &Hello, namesake: Option<Boot>, others: &Incumbents) -> bool {
        let address = match &hello.role {
            Role::Anchor { .. } if self.is_closed_to_anchors(&hello.name, others.settings) => {
                return false;
            }
            Role::Anchor { link_address, .. } => Some(link_address),
            Role::Executor => None,
        };
        let Some(old) = namesake else {
            return address.is_none() || others.anchors.all().len() < ANCHORS_MAX;
        };
        others.fleet.executor(old).is_some_and(|it| !it.presence.is_responsive())
            || others
                .anchors
                .all()
                .get(&old)
                .is_some_and(|it| !it.presence.is_responsive() && address == Some(&it.link_address))
    }

    /// An anchor faces users, and its key is trusted least. Under an executor's name it could have
    /// that one evicted, or keep it from coming back.
    fn is_closed_to_anchors(&self, name: &str, settings: &Settings) -> bool {
        let mut known = self.boots.values().filter_map(|record| record.hello.as_ref());
        known.any(|hello| hello.name == name && hello.role == Role::Executor)
            || settings.controllers.contains_key(name)
    }

    /// An anchor's name stays with the host that had it last, until it is forgotten.
    fn is_another_hosts_name(&self, hello: &Hello) -> bool {
        let namesakes = self
            .boots
            .values()
            .filter(|record| record.hello.as_ref().is_some_and(|known| known.name == hello.name));
        let latest = namesakes.max_by_key(|record| record.ended_at_ms.unwrap_or(u64::MAX));
        latest.and_then(|it| it.hello.as_ref()).is_some_and(|it| link_host(it) != link_host(hello))
    }
}
