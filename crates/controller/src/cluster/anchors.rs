//! The messages that the leader exchanges with anchors.

use std::collections::BTreeMap;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{
    AnchorContact, AnchorOrder, AnchorReport, AnchorSettings, Order,
};
use driftwood_protocol::errand::{Errand, ErrandDone};

use super::anchor_states::Anchor;
use super::door::Asker;
use super::{Cluster, Output, SessionId};
use crate::view::Cause;

impl Cluster {
    pub(super) fn handle_anchor_report(&mut self, session: SessionId, report: AnchorReport) {
        let boot = self.membership.admitted_boot(session).or_else(|| {
            let boot = self.admit(session, true)?;
            let order = self.settings_for(self.anchors.all().get(&boot)?, session);
            self.outputs.push_back(order);
            Some(boot)
        });
        let Some(boot) = boot.filter(|boot| self.anchors.all().contains_key(boot)) else { return };
        self.detector.handle_report(boot);
        self.anchors.handle_report(boot, &report, self.now);
        match report {
            AnchorReport::Vitals { .. }
            | AnchorReport::TurningAway(_)
            | AnchorReport::Overloaded { .. } => {}
            AnchorReport::Inquire(inquiries) => {
                let fates = AnchorOrder::Fates(self.answer_inquiries(boot, inquiries));
                self.outputs.push_back(Output::AnchorOrder(session, fates));
            }
            AnchorReport::Witness(programs) => self.handle_witness(boot, programs),
            AnchorReport::Child(request) => {
                let order = self
                    .answer_child_request(&request)
                    .map(|it| AnchorOrder::Child(request.id, it));
                self.outputs.extend(order.map(|order| Output::AnchorOrder(session, order)));
            }
            AnchorReport::LookUp(number, lookup) => {
                self.handle_lookup(Asker::Anchor(session), number, lookup)
            }
            AnchorReport::Ticket(number, program, terms) => {
                let order = AnchorOrder::Ticket(number, self.make_own_ticket(program, terms));
                self.outputs.push_back(Output::AnchorOrder(session, order));
            }
        }
    }

    pub(super) fn handle_errand(&mut self, executor: Boot, anchor: Boot, errand: Errand) {
        let done = match errand {
            _ if !self.membership.is_live(anchor) => None,
            Errand::Child(it) => {
                self.answer_child_request(&it).map(|answer| ErrandDone::Child(it, answer))
            }
            Errand::Ticket(number, program, terms) => {
                let ticket = self.make_own_ticket(program, terms.clone());
                Some(ErrandDone::Ticket(number, program, terms, ticket))
            }
        };
        done.into_iter().for_each(|it| self.order(executor, Order::ErrandDone(anchor, it.into())));
    }

    /// The anchor and the executors are told once the end of its boot is saved.
    pub(super) fn declare_anchor_dead(&mut self, boot: Boot, cause: Cause) {
        if self.membership.is_live(boot) {
            self.record_event(self.name_of(boot), format!("was declared dead: {cause}"));
            self.end_boot(boot);
        }
    }

    pub(super) fn anchor_contacts(&self) -> BTreeMap<Boot, AnchorContact> {
        let contact = |anchor: &Anchor| AnchorContact {
            link_address: anchor.link_address.clone(),
            draining: self.settings.is_drained(&anchor.name),
        };
        let saved = self.anchors.all().iter().filter(|(_, anchor)| anchor.is_saved);
        saved.map(|(&boot, anchor)| (boot, contact(anchor))).collect()
    }

    fn anchor_settings(&self, anchor: &Anchor) -> AnchorSettings {
        let executors =
            self.fleet.executors().iter().filter(|(_, it)| it.is_saved && it.eviction.is_none());
        let deadline_ms = self.settings.record().drained.get(&anchor.name);
        AnchorSettings {
            url_key: self.secrets.record().url_key.clone(),
            secrets: self.secrets.record().values.clone(),
            executors: executors.map(|(&boot, _)| boot).collect(),
            drain_within_ms: deadline_ms.map(|at_ms| at_ms.saturating_sub(self.now_ms())),
            reserved: self.settings.record().ports.iter().cloned().collect(),
            logins: self.logins(),
            credentials_version: self.credentials_version(),
        }
    }

    fn settings_for(&self, anchor: &Anchor, session: SessionId) -> Output {
        Output::AnchorOrder(session, AnchorOrder::Settings(self.anchor_settings(anchor)))
    }

    pub(super) fn send_anchor_settings(&mut self) {
        for anchor in self.anchors.all().values() {
            if let Some(session) = anchor.presence.session {
                let order = self.settings_for(anchor, session);
                self.outputs.push_back(order);
            }
        }
    }
}
