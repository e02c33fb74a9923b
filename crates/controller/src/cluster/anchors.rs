//! The messages that the leader exchanges with anchors.

use std::collections::BTreeMap;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{
    AnchorContact, AnchorOrder, AnchorReport, AnchorSettings, LIST_ITEMS_MAX, Order,
};
use driftwood_protocol::link::Retirement;

use super::anchor_states::Anchor;
use super::retirements::Relay;
use super::{Cluster, Output, SessionId};
use crate::view::Cause;

impl Cluster {
    pub(super) fn handle_anchor_report(&mut self, session: SessionId, report: AnchorReport) {
        let boot = self.membership.admitted_boot(session).or_else(|| {
            let boot = self.admit(session, true)?;
            self.send_accesses(session);
            let settings = self.anchor_settings(self.anchors.all().get(&boot)?);
            self.outputs.push_back(Output::AnchorOrder(session, AnchorOrder::Settings(settings)));
            Some(boot)
        });
        let Some(boot) = boot.filter(|boot| self.anchors.all().contains_key(boot)) else { return };
        self.detector.handle_report(boot);
        self.anchors.handle_report(boot, &report, self.now);
        if let AnchorReport::Inquire(programs) = &report {
            self.handle_demand(programs);
            self.policies.stranded.handle_inquiry(boot, programs, &self.fleet, self.now);
        }
        match report {
            AnchorReport::Vitals { .. } | AnchorReport::TurningAway(_) => {}
            AnchorReport::Inquire(programs) | AnchorReport::Known(programs) => {
                let ended = self.retirements.among(programs, &self.fleet);
                self.outputs.extend(retirement_orders(session, &ended));
            }
            AnchorReport::Child(request) => self.handle_child_request(session, request),
        }
    }

    /// The anchor and the executors are told once the end of its boot is saved.
    pub(super) fn declare_anchor_dead(&mut self, boot: Boot, cause: Cause) {
        if self.membership.is_live(boot) {
            self.record_event(self.name_of(boot), format!("was declared dead: {cause}"));
            self.end_boot(boot);
        }
    }

    pub(super) fn retire(&mut self, ended: &[Retirement]) {
        self.outputs.extend(self.anchors.sessions().flat_map(|it| retirement_orders(it, ended)));
        self.retirements.handle_ended(ended, self.now);
    }

    pub(super) fn relay_retirements(&mut self) {
        for Relay { executor, anchor, ended } in
            self.retirements.poll_relays(&self.anchors, &self.fleet, self.now)
        {
            for ended in ended.chunks(LIST_ITEMS_MAX) {
                self.order(executor, Order::Relay(anchor, ended.to_vec()));
            }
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
        }
    }

    pub(super) fn send_anchor_settings(&mut self) {
        for anchor in self.anchors.all().values() {
            if let Some(session) = anchor.presence.session {
                let order = AnchorOrder::Settings(self.anchor_settings(anchor));
                self.outputs.push_back(Output::AnchorOrder(session, order));
            }
        }
    }
}

fn retirement_orders(session: SessionId, ended: &[Retirement]) -> impl Iterator<Item = Output> {
    let orders = ended.chunks(LIST_ITEMS_MAX).map(|ended| AnchorOrder::Retire(ended.to_vec()));
    orders.map(move |order| Output::AnchorOrder(session, order))
}
