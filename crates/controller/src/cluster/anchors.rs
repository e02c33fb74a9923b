//! What the leader knows of each anchor, and the messages that it exchanges with it.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::control::{
    AnchorContact, AnchorOrder, AnchorReport, AnchorSettings, Hello,
};
use driftwood_protocol::timeouts::INQUIRIES_SPAN;
use driftwood_protocol::{Boot, ProgramId};

use super::anchor_verdicts::Absence;
use super::presence::Presence;
use super::{Cluster, Output, SessionId, TICK};
use crate::view::Cause;

const BACK_WITHIN: Duration = Duration::from_secs(1);

pub struct Anchor {
    pub name: String,
    pub link_address: String,
    pub url: String,
    pub presence: Presence,
    /// Whether this boot is in the metadata store. Executors are not told of it until then.
    pub is_saved: bool,
    /// Whether its last connection dropped without a goodbye.
    pub has_dropped: bool,
    /// For how many ticks some executor has had a link to it.
    pub reached_ticks: u32,
    /// For how many ticks it has had no control connection.
    pub absent_ticks: u32,
    pub absence: Absence,
    pub connections: u64,
    pub knows_it_drains: bool,
    /// The programs that it last said turn users away, and when.
    turning_away: (Vec<ProgramId>, Duration),
}

impl Anchor {
    pub fn new(hello: &Hello, link_address: &str, url: &str) -> Self {
        Self {
            name: hello.name.clone(),
            link_address: link_address.to_owned(),
            url: url.to_owned(),
            presence: Presence::default(),
            is_saved: false,
            has_dropped: false,
            reached_ticks: 0,
            absent_ticks: 0,
            absence: Absence::default(),
            connections: 0,
            knows_it_drains: false,
            turning_away: Default::default(),
        }
    }

    pub fn turning_away(&self, now: Duration) -> &[ProgramId] {
        let (programs, said_at) = &self.turning_away;
        if now <= *said_at + INQUIRIES_SPAN { programs } else { &[] }
    }

    /// Whether users should not be sent there. One that is replaced in place drops its connection too,
    /// but is back at once.
    pub fn seems_gone(&self) -> bool {
        self.absence.is_refusing() || (self.has_dropped && TICK * self.absent_ticks > BACK_WITHIN)
    }

    pub fn is_empty(&self) -> bool {
        self.knows_it_drains && self.connections == 0
    }
}

impl Cluster {
    pub(super) fn handle_anchor_report(&mut self, session: SessionId, report: AnchorReport) {
        let boot = self.admitted_boot(session).or_else(|| {
            let boot = self.admit(session, true)?;
            self.send_accesses(session);
            let settings = self.anchor_settings(&self.anchors[&boot]);
            self.outputs.push_back(Output::AnchorOrder(session, AnchorOrder::Settings(settings)));
            Some(boot)
        });
        let Some(boot) = boot else { return };
        let Some(anchor) = self.anchors.get_mut(&boot) else { return };
        self.detector.handle_report(boot);
        (anchor.presence.is_on_time, anchor.has_dropped) = (true, false);
        anchor.absence.forget_refusals();
        match report {
            AnchorReport::Vitals { connections, draining } => {
                (anchor.connections, anchor.knows_it_drains) = (connections, draining);
            }
            AnchorReport::Inquire(programs) => {
                self.policies.stranded.handle_inquiry(boot, &programs, &self.fleet, self.now);
                self.handle_inquiry(session, &programs);
            }
            AnchorReport::Known(programs) => self.handle_inquiry(session, &programs),
            AnchorReport::TurningAway(programs) => anchor.turning_away = (programs, self.now),
            AnchorReport::Child(request) => self.handle_child_request(session, request),
        }
    }

    /// The anchor and the executors are told once the end of its boot is saved.
    pub(super) fn declare_anchor_dead(&mut self, boot: Boot, cause: Cause) {
        if self.boots[&boot].ended_at_ms.is_none() {
            self.record_event(
                self.anchors[&boot].name.clone(),
                format!("was declared dead: {cause}"),
            );
            self.end_boot(boot);
        }
    }

    pub(super) fn anchor_contacts(&self) -> BTreeMap<Boot, AnchorContact> {
        let contact = |anchor: &Anchor| AnchorContact {
            link_address: anchor.link_address.clone(),
            draining: self.settings.drained.contains_key(&anchor.name),
        };
        let saved = self.anchors.iter().filter(|(_, anchor)| anchor.is_saved);
        saved.map(|(&boot, anchor)| (boot, contact(anchor))).collect()
    }

    fn anchor_settings(&self, anchor: &Anchor) -> AnchorSettings {
        let executors =
            self.fleet.executors().iter().filter(|(_, it)| it.is_saved && it.eviction.is_none());
        let deadline_ms = self.settings.drained.get(&anchor.name);
        AnchorSettings {
            url_key: self.secrets.url_key.clone(),
            secrets: self.secrets.values.clone(),
            executors: executors.map(|(&boot, _)| boot).collect(),
            drain_within_ms: deadline_ms.map(|at_ms| at_ms.saturating_sub(self.now_ms())),
            reserved: self.settings.ports.iter().cloned().collect(),
        }
    }

    pub(super) fn send_anchor_settings(&mut self) {
        for anchor in self.anchors.values() {
            if let Some(session) = anchor.presence.session {
                let order = AnchorOrder::Settings(self.anchor_settings(anchor));
                self.outputs.push_back(Output::AnchorOrder(session, order));
            }
        }
    }
}
