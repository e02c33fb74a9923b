//! Answers anchors' [inquiries](driftwood_protocol::inquiry), from saved records alone.
//!
//! Anchors ask until a program attaches or its end is known, so a new leader inherits no duty to them.

use std::collections::BTreeMap;

use driftwood_protocol::control::{AnchorOrder, Order, Outcome};
use driftwood_protocol::inquiry::{Fate, Inquiry};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Boot, ProgramId};

use super::{Cluster, Output};

impl Cluster {
    /// Has the programs' owners attach to `anchor`, and returns what that is to be told.
    pub(super) fn answer_inquiries(
        &mut self,
        anchor: Boot,
        inquiries: Vec<Inquiry>,
    ) -> Vec<(ProgramId, Fate)> {
        let is_awaited = |it: &&Inquiry| {
            it.has_peers
                && it.url_generation >= self.accesses.saved_version(it.program).url_generation
        };
        let awaited = Vec::from_iter(inquiries.iter().filter(is_awaited).map(|it| it.program));
        self.handle_demand(&awaited);
        let idle = inquiries.iter().filter(|it| !it.has_peers);
        self.handle_witness(anchor, idle.map(|it| it.program).collect());
        self.policies.stranded.handle_inquiry(anchor, &awaited, &self.fleet, self.now);

        let (mut fates, mut sought) = (Vec::new(), BTreeMap::<Boot, Vec<ProgramId>>::new());
        for inquiry @ Inquiry { program: id, .. } in inquiries {
            let generation = self.accesses.saved_version(id).url_generation;
            let fate = match self.fate(id) {
                _ if inquiry.url_generation < generation => Fate::Rotated(generation),
                // So the anchor can forget it, as it does a long sleeper.
                Fate::Failed { epoch, .. } if !inquiry.has_peers && self.has_ended_well(id) => {
                    Fate::Stored(epoch)
                }
                Fate::Failed { epoch, .. } => Fate::Failed { epoch, last_user: inquiry.last_user },
                fate => fate,
            };
            if let Fate::Live | Fate::Stored(_) = fate {
                self.askers.handle_inquiry(id, anchor);
                if let Some(owner) =
                    self.fleet.program(id).and_then(|it| it.saved.as_ref()?.owner())
                {
                    sought.entry(owner).or_default().push(id);
                }
            }
            fates.push((id, fate));
        }
        for (owner, programs) in sought {
            self.order(owner, Order::Sought(anchor, programs));
        }
        fates
    }

    pub(super) fn handle_relayed_inquiries(
        &mut self,
        executor: Boot,
        anchor: Boot,
        inquiries: Vec<Inquiry>,
    ) {
        let mut fates = self.answer_inquiries(anchor, inquiries);
        fates.retain(|(_, fate)| *fate != Fate::Live);
        if !fates.is_empty() && !Safeguard::RetirementRelay.is_disabled() {
            self.order(executor, Order::Relay(anchor, fates));
        }
    }

    pub(super) fn handle_witness(&mut self, anchor: Boot, programs: Vec<ProgramId>) {
        for id in programs {
            self.witnesses.add(id, anchor, |it| self.anchors.all().contains_key(it));
            self.review_witnesses(id);
        }
    }

    /// Must follow every change to a program's saved record.
    pub(super) fn review_witnesses(&mut self, id: ProgramId) {
        if self.fleet.program(id).is_none() || matches!(self.fate(id), Fate::Stored(_) | Fate::Gone)
        {
            self.witnesses.forget(id);
        }
    }

    /// Must follow a program's `Assign`.
    pub(super) fn introduce_askers(&mut self, id: ProgramId, owner: Boot) {
        for anchor in self.askers.of(id) {
            self.order(owner, Order::Sought(anchor, vec![id]));
        }
    }

    /// The ends of these programs have been saved. Every anchor hears of a failure, since a retry could
    /// hide it from one that asks late, and a fork may have taken the program's children by then.
    pub(super) fn announce_ends(&mut self, ended: Vec<ProgramId>) {
        for id in ended {
            let (fate, anchors) = (self.fate(id), self.anchors.all());
            let told = match fate {
                Fate::Failed { .. } => anchors.keys().copied().collect(),
                _ => self.askers.of(id),
            };
            for session in told.iter().filter_map(|it| anchors.get(it)?.presence.session) {
                let order = AnchorOrder::Fates(vec![(id, fate)]);
                self.outputs.push_back(Output::AnchorOrder(session, order));
            }
        }
    }

    fn fate(&self, id: ProgramId) -> Fate {
        let Some(program) = self.fleet.program(id) else {
            // If we have been deposed without knowing it, a later id is our successor's.
            let is_removed = id < self.fleet.next_id() && self.unreadable.is_empty();
            return if is_removed { Fate::Gone } else { Fate::Live };
        };
        let Some(saved) = &program.saved else { return Fate::Live };
        match saved.outcome {
            None if saved.long_sleep.is_some() => Fate::Stored(saved.epoch),
            None => Fate::Live,
            Some(Outcome::Failed(_) | Outcome::Diverged(_)) => {
                Fate::Failed { epoch: saved.epoch, last_user: 0 }
            }
            Some(_) if saved.has_exited_with_way_back() => {
                Fate::Failed { epoch: saved.epoch, last_user: 0 }
            }
            Some(Outcome::Exited(_) | Outcome::Stopped) => Fate::Gone,
        }
    }
}
