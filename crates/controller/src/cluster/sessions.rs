//! Nodes come and go, as [`Membership`](super::membership::Membership) decides.

use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorOrder, Hello, JoiningAnchor, Order, Role};
use rand::Rng;

use super::fleet::Executor;
use super::membership::{Admission, Incumbents};
use super::presence::Presence;
use super::{Cluster, Output, SessionId};
use crate::detector::Kind;
use crate::view::Cause;

impl Cluster {
    pub(super) fn handle_connected(&mut self, session: SessionId, hello: Hello) {
        let boot = hello.boot;
        if self.membership.handle_connected(session, hello) {
            self.outputs.push_back(Output::FindLog(session, boot));
        }
    }

    /// An executor that waited long to be let in has had its log deleted as an orphan's, and writes
    /// nothing by which it would find that out.
    pub(super) fn handle_log_absent(&mut self, session: SessionId) {
        if self.membership.is_waiting(session) {
            self.reject_session(session);
        }
    }

    /// Tries to admit a session that waits, and returns its boot. One that is not known yet must be fit.
    pub(super) fn admit(&mut self, session: SessionId, is_fit: bool) -> Option<Boot> {
        let (fleet, anchors, settings) = (&self.fleet, &self.anchors, self.settings.record());
        let others = Incumbents { fleet, anchors, settings };
        match self.membership.judge(session, is_fit, &others)? {
            Admission::Reject => self.reject_session(session),
            Admission::Known(hello) => {
                self.membership.record(&hello, &mut self.unsaved);
                self.connect(hello.boot, session);
            }
            Admission::New(hello, namesake) => {
                match namesake {
                    Some(old) if self.fleet.executor(old).is_some() => {
                        self.evict(old, Cause::Rebooted)
                    }
                    Some(old) => self.declare_anchor_dead(old, Cause::Rebooted),
                    None => {}
                }
                self.register_boot(&hello);
                self.connect(hello.boot, session);
            }
        }
        self.membership.admitted_boot(session)
    }

    /// An earlier leader has admitted it, and it may not reach this one.
    pub(super) fn handle_unsaved_anchor(&mut self, anchor: &JoiningAnchor) {
        let (fleet, anchors, settings) = (&self.fleet, &self.anchors, self.settings.record());
        if self.membership.may_finish_joining(anchor, &Incumbents { fleet, anchors, settings }) {
            anchor
                .replaces
                .into_iter()
                .for_each(|it| self.declare_anchor_dead(it, Cause::Rebooted));
            self.register_boot(&anchor.hello);
        }
    }

    /// A boot keeps only its newest session.
    fn connect(&mut self, boot: Boot, session: SessionId) {
        let Some(presence) = self.presence(boot) else { return };
        let other = presence.session;
        if other > Some(session) {
            return self.hang_up(session);
        }
        *presence = Presence { session: Some(session), is_on_time: true };
        self.detector.handle_connected(boot);
        self.membership.admit(session);
        if let Some(older) = other {
            self.restatements.handle_missed_order(boot);
            self.hang_up(older);
        }
    }

    fn register_boot(&mut self, hello: &Hello) {
        if hello.role == Role::Executor {
            self.policies.recovery.handle_executor_joining(&self.fleet, self.now);
        }
        self.membership.record(hello, &mut self.unsaved);
        self.add_node(hello);
        if hello.role != Role::Executor {
            self.send_cluster_info();
        }
        self.policies.rebalancer.restart_wait(self.now);
        self.record_event(hello.name.clone(), format!("joined as boot {}", hello.boot));
    }

    pub(super) fn add_node(&mut self, hello: &Hello) {
        let saved = self.membership.saved_boots().get(&hello.boot);
        let is_drained = self.settings.is_drained(&hello.name);
        match &hello.role {
            Role::Executor => {
                let mut executor = Executor::new(hello, self.leader.rng.random(), self.now);
                (executor.is_saved, executor.is_drained) = (saved.is_some(), is_drained);
                executor.is_cordoned = self.settings.is_cordoned(&hello.name);
                executor.vitals.watermarks =
                    saved.map(|saved| saved.watermarks).unwrap_or_default();
                executor.history.was_slow =
                    self.policies.slow_machines.is_avoided(&hello.name, self.now);
                self.fleet.add_executor(executor);
                // Racks of the same name in different zones do not fail together.
                let rack = format!("{}\n{}", hello.zone.as_deref().unwrap_or_default(), hello.rack);
                self.detector.watch(hello.boot, Kind::Executor { rack });
                self.housekeeping.know_log(hello.boot, self.now);
            }
            Role::Anchor { link_address, url } => {
                self.anchors.add(hello, link_address, url, saved.is_some());
                self.detector.watch(hello.boot, Kind::Anchor);
            }
        }
    }

    /// Records that the boot is over, and says so to it.
    pub(super) fn end_boot(&mut self, boot: Boot) {
        self.membership.end(boot, self.now_ms(), &mut self.unsaved);
        self.detector.forget(boot);
        if let Some(session) = self.presence(boot).and_then(|presence| presence.session.take()) {
            self.reject_session(session);
        }
    }

    fn hang_up(&mut self, session: SessionId) {
        self.membership.close(session);
        self.outputs.push_back(Output::HangUp(session));
    }

    pub(super) fn reject_sessions_of(&mut self, boot: Boot) {
        self.membership.waiting_sessions(boot).into_iter().for_each(|it| self.reject_session(it));
    }

    fn reject_session(&mut self, session: SessionId) {
        let Some(Hello { boot, role, .. }) = self.membership.close(session).cloned() else {
            return;
        };
        // It would drop its programs, which can go nowhere else until its log is sealed.
        if self.fleet.executor(boot).is_some() && !self.membership.is_live(boot) {
            return self.membership.keep_waiting(session);
        }
        self.outputs.push_back(match role {
            Role::Executor => Output::Order(session, Order::Evicted),
            // It would reset its users for a verdict that may never count. It is told when it calls again.
            Role::Anchor { .. } if self.membership.has_unsaved_end(boot) => Output::HangUp(session),
            Role::Anchor { .. } => Output::AnchorOrder(session, AnchorOrder::Evicted),
        });
    }

    pub(super) fn presence(&mut self, boot: Boot) -> Option<&mut Presence> {
        let executor = self.fleet.executor_mut(boot).map(|executor| &mut executor.presence);
        executor.or_else(|| self.anchors.presence(boot))
    }
}
