//! Control connections, and which boot may join through one.

use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorOrder, Hello, Order, Role};
use rand::Rng;

use super::anchors::Anchor;
use super::fleet::Executor;
use super::presence::Presence;
use super::{Cluster, DisconnectReason, Output, SessionId};
use crate::detector::Kind;
use crate::records::{BootRecord, Key};
use crate::view::Cause;

/// Every executor is sent a list of them all, in one message.
const ANCHORS_MAX: usize = 1_024;

pub struct Session {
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

/// An anchor that is replaced in place keeps its boot, and may then know other formats.
fn is_same_node(known: &BootRecord, hello: &Hello) -> bool {
    known.hello.clone().is_some_and(|known| Hello { formats: hello.formats, ..known } == *hello)
}

fn link_host(hello: &Hello) -> Option<&str> {
    let Role::Anchor { link_address, .. } = &hello.role else { return None };
    link_address.rsplit_once(':').map(|(host, _)| host)
}

impl Cluster {
    pub(super) fn handle_connected(&mut self, session: SessionId, hello: Hello) {
        let lacks_log = hello.role == Role::Executor && !self.boots.contains_key(&hello.boot);
        if lacks_log {
            self.outputs.push_back(Output::FindLog(session, hello.boot));
        }
        let state = SessionState::Waiting;
        self.sessions.insert(session, Session { hello, state, lacks_log, is_certified: false });
    }

    pub(super) fn handle_certified(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.is_certified = true);
    }

    pub(super) fn handle_log_found(&mut self, session: SessionId) {
        self.sessions.entry(session).and_modify(|session| session.lacks_log = false);
    }

    /// An executor that waited long to be let in has had its log deleted as an orphan's, and writes
    /// nothing by which it would find that out.
    pub(super) fn handle_log_absent(&mut self, session: SessionId) {
        if self.sessions.get(&session).is_some_and(|it| it.state == SessionState::Waiting) {
            self.reject_session(session);
        }
    }

    /// The boot at the other end of `session`, if it has been admitted.
    pub(super) fn admitted_boot(&self, session: SessionId) -> Option<Boot> {
        let session = self.sessions.get(&session)?;
        (session.state == SessionState::Admitted).then_some(session.hello.boot)
    }

    /// Tries to admit a session that waits. A boot that is not known yet must be `fit`.
    pub(super) fn admit(&mut self, session: SessionId, fit: bool) -> Option<Boot> {
        let waiting = self.sessions.get(&session).filter(|s| s.state == SessionState::Waiting)?;
        let is_impostor = waiting.is_certified && self.is_another_hosts_name(&waiting.hello);
        let (hello, fit) = (waiting.hello.clone(), fit && !waiting.lacks_log && !is_impostor);
        if !self.is_compatible(hello.formats) {
            // Its next handshake tells it why.
            self.set_session_state(session, SessionState::Over);
            self.outputs.push_back(Output::HangUp(session));
            return None;
        }
        match self.boots.get(&hello.boot).cloned() {
            Some(known) if known.ended_at_ms.is_some() || !is_same_node(&known, &hello) => {
                self.reject_session(session);
                return None;
            }
            Some(known) if known.hello.as_ref() == Some(&hello) => {}
            Some(known) => {
                self.boots.insert(hello.boot, BootRecord { hello: Some(hello.clone()), ..known });
                self.unsaved.urgently(Key::Boot(hello.boot));
            }
            None if fit && self.claim_name(&hello) => self.register_boot(&hello),
            None => return None,
        }

        let presence = self.presence(hello.boot)?;
        let stale = match presence.session {
            Some(newer) if newer > session => Some(session),
            older => {
                *presence = Presence { session: Some(session), is_on_time: true };
                self.detector.handle_connected(hello.boot);
                older
            }
        };
        self.set_session_state(session, SessionState::Admitted);
        if let Some(stale) = stale {
            self.set_session_state(stale, SessionState::Over);
            self.outputs.push_back(Output::HangUp(stale));
        }
        self.admitted_boot(session)
    }

    /// Ends the boot that had this name. If that one is still responsive, the new one has to wait:
    /// two processes under one name would otherwise evict each other for ever. An anchor's name also
    /// waits for the verdict on it, unless the new one has its address, which shows that it is gone.
    fn claim_name(&mut self, hello: &Hello) -> bool {
        let is_anchor = hello.role != Role::Executor;
        if is_anchor && self.is_closed_to_anchors(&hello.name) {
            return false;
        }
        let Some(old) = self.boot_named(&hello.name) else {
            return !is_anchor || self.anchors.len() < ANCHORS_MAX;
        };
        if self.presence(old).is_some_and(|presence| presence.is_responsive()) {
            return false;
        }
        if self.fleet.executors().contains_key(&old) {
            self.evict(old, Cause::Rebooted);
        } else if matches!(&hello.role, Role::Anchor { link_address, .. } if *link_address == self.anchors[&old].link_address)
        {
            self.declare_anchor_dead(old, Cause::Rebooted);
        } else {
            return false;
        }
        true
    }

    /// An anchor faces users, and its key is trusted least. Under an executor's name it could have
    /// that one evicted, or keep it from coming back.
    fn is_closed_to_anchors(&self, name: &str) -> bool {
        let mut known = self.boots.values().filter_map(|record| record.hello.as_ref());
        known.any(|hello| hello.name == name && hello.role == Role::Executor)
            || self.settings.controllers.contains_key(name)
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

    fn register_boot(&mut self, hello: &Hello) {
        if hello.role == Role::Executor {
            self.policies.recovery.handle_executor_joining(&self.fleet, self.now);
        }
        let is_anchor = hello.role != Role::Executor;
        let record = BootRecord { hello: Some(hello.clone()), is_anchor, ..BootRecord::default() };
        self.boots.insert(hello.boot, record);
        self.unsaved.urgently(Key::Boot(hello.boot));
        self.add_node(hello);
        self.policies.rebalancer.restart_wait(self.now);
        self.record_event(hello.name.clone(), format!("joined as boot {}", hello.boot));
    }

    pub(super) fn add_node(&mut self, hello: &Hello) {
        let saved = self.saved_boots.get(&hello.boot);
        let is_drained = self.settings.drained.contains_key(&hello.name);
        match &hello.role {
            Role::Executor => {
                let mut executor = Executor::new(hello, self.leader.rng.random(), self.now);
                (executor.is_saved, executor.is_drained) = (saved.is_some(), is_drained);
                executor.vitals.watermarks =
                    saved.map(|saved| saved.watermarks).unwrap_or_default();
                self.fleet.add_executor(executor);
                // Racks of the same name in different zones do not fail together.
                let rack = format!("{}\n{}", hello.zone.as_deref().unwrap_or_default(), hello.rack);
                self.detector.watch(hello.boot, Kind::Executor { rack });
                self.housekeeping.know_log(hello.boot, self.now);
            }
            Role::Anchor { link_address, url } => {
                let mut anchor = Anchor::new(hello, link_address, url);
                anchor.is_saved = saved.is_some();
                self.anchors.insert(hello.boot, anchor);
                self.detector.watch(hello.boot, Kind::Anchor);
            }
        }
    }

    /// Records that the boot is over, and says so to it.
    pub(super) fn end_boot(&mut self, boot: Boot) {
        let now_ms = self.now_ms();
        self.boots.entry(boot).or_default().ended_at_ms.get_or_insert(now_ms);
        self.unsaved.urgently(Key::Boot(boot));
        self.detector.forget(boot);
        if let Some(session) = self.presence(boot).and_then(|presence| presence.session.take()) {
            self.reject_session(session);
        }
    }

    fn reject_session(&mut self, session: SessionId) {
        self.set_session_state(session, SessionState::Over);
        let Hello { boot, role, .. } = &self.sessions[&session].hello;
        let has_ended = |it: Option<&BootRecord>| it.is_some_and(|it| it.ended_at_ms.is_some());
        let is_unsaved = has_ended(self.boots.get(boot)) && !has_ended(self.saved_boots.get(boot));
        self.outputs.push_back(match role {
            Role::Executor => Output::Order(session, Order::Evicted),
            // It would reset its users for a verdict that may never count. It is told when it calls again.
            Role::Anchor { .. } if is_unsaved => Output::HangUp(session),
            Role::Anchor { .. } => Output::AnchorOrder(session, AnchorOrder::Evicted),
        });
    }

    pub(super) fn handle_disconnected(&mut self, session: SessionId, reason: DisconnectReason) {
        let admitted_boot = self.admitted_boot(session);
        self.sessions.remove(&session);
        if let Some(boot) = admitted_boot {
            self.lose_connection(boot, reason);
        }
    }

    fn set_session_state(&mut self, session: SessionId, state: SessionState) {
        self.sessions.entry(session).and_modify(|session| session.state = state);
    }

    pub(super) fn presence(&mut self, boot: Boot) -> Option<&mut Presence> {
        let executor = self.fleet.executor_mut(boot).map(|executor| &mut executor.presence);
        executor.or_else(|| self.anchors.get_mut(&boot).map(|anchor| &mut anchor.presence))
    }

    /// The boot of this name that has not ended.
    pub(super) fn boot_named(&self, name: &str) -> Option<Boot> {
        let executors =
            self.fleet.executors().iter().map(|(boot, executor)| (boot, &executor.name));
        let anchors = self.anchors.iter().map(|(boot, anchor)| (boot, &anchor.name));
        let mut nodes = executors.chain(anchors);
        let found =
            nodes.find(|(boot, its)| *its == name && self.boots[boot].ended_at_ms.is_none());
        found.map(|(&boot, _)| boot)
    }
}
