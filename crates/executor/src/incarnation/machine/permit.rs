//! Passes a program's permit on: its access to its anchors, and its hold to its host.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Report;
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::permit::{AccessVersion, Permit};
use driftwood_worker::Command;

use super::{Incarnation, State};
use crate::incarnation::action::Action;
use crate::incarnation::asleep::Asleep;
use crate::mail::Urgency;

impl Incarnation {
    /// The same permit comes again whenever the executor finds a leader.
    pub(super) fn handle_permit(&mut self, permit: Permit) {
        let old = std::mem::replace(&mut self.permit, permit);
        if old.access != self.permit.access {
            // On any other link, the program attaches with the new version.
            self.uninformed = self.contacts.links(&self.anchors).collect();
            for (&anchor, &link) in &self.uninformed {
                let notice = ToAnchor::Access(self.id.program, self.permit.access.clone());
                self.actions.push_back(Action::Send(anchor, link, notice, Urgency::AtOnce));
            }
        }
        self.report_access();
        match &self.state {
            State::Asleep(asleep) if self.is_needed(asleep) => self.wake(),
            _ if old.hold != self.permit.hold => {
                self.command(Command::Hold(self.permit.hold.clone()))
            }
            _ => {}
        }
    }

    /// Whether a sleeper has yet to hear of its hold or its release, or of a change of its rules or anchors.
    pub(super) fn is_needed(&self, asleep: &Asleep) -> bool {
        asleep.sleeper.is_held() != self.permit.hold.is_held()
            || asleep.sleeper.has_outdated_streams()
            || asleep.is_affected_by(&self.anchors)
    }

    /// When a sleeper is next needed, if nothing arrives.
    pub(super) fn wake_at(&self, asleep: &Asleep) -> Option<Duration> {
        asleep.deadline(self.booted_at, &self.permit.hold)
    }

    pub(super) fn handle_access_known(&mut self, anchor: Boot, version: AccessVersion) {
        if version == self.permit.access.version && self.uninformed.remove(&anchor).is_some() {
            self.report_access();
        }
    }

    /// Nothing more comes from an anchor on a link that has gone.
    pub(super) fn forget_broken_links(&mut self) {
        let (anchors, before) = (&self.anchors, self.uninformed.len());
        self.uninformed
            .retain(|boot, link| anchors.get(boot).and_then(|it| it.link) == Some(*link));
        if self.uninformed.len() < before {
            self.report_access();
        }
    }

    fn report_access(&mut self) {
        let version = self.permit.access.version;
        if self.uninformed.is_empty() && version != AccessVersion::default() {
            self.actions.push_back(Action::Answer(Report::AccessKnown(self.id, version)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use driftwood_protocol::Epoch;
    use driftwood_protocol::control::Assignment;
    use driftwood_worker::{Anchor, LinkId};

    use super::*;
    use crate::incarnation::CheckpointLimits;
    use crate::incarnation::action::Input;
    use crate::mail::Mail;

    #[test]
    fn a_new_access_is_reported_only_once_every_link_has_answered_or_broken() {
        let anchors = |links: [u64; 2]| {
            let anchor = |link| Anchor { link: Some(LinkId(link)), ..Anchor::default() };
            Arc::new([(Boot(1), anchor(links[0])), (Boot(2), anchor(links[1]))].into())
        };
        let (spec, history, permit) = Default::default();
        let assignment = Assignment {
            holders: Vec::new(),
            witnesses: Vec::new(),
            spec,
            epoch: Epoch(1),
            history,
            permit,
        };
        let limits = CheckpointLimits::default();
        let mut incarnation = Incarnation::new(assignment, limits, anchors([1, 2]));
        [1, 2].into_iter().for_each(|anchor| incarnation.handle_sought(Boot(anchor)));
        let mut is_reported_after = |mail| {
            incarnation.handle(Duration::ZERO, Input::Mail(mail));
            let actions = Vec::from_iter(std::iter::from_fn(|| incarnation.poll_action()));
            actions.iter().any(|it| matches!(it, Action::Answer(Report::AccessKnown(..))))
        };
        let [first, second] = [1, 2].map(|secrets| AccessVersion { url_generation: 0, secrets });
        let permit = |version| {
            let mut permit = Permit::default();
            permit.access.version = version;
            Mail::Permit(permit)
        };

        assert!(!is_reported_after(permit(first)));
        assert!(!is_reported_after(permit(second)));
        assert!(!is_reported_after(Mail::AccessKnown(Boot(1), first)));
        assert!(!is_reported_after(Mail::Anchors(anchors([1, 3]))));
        assert!(is_reported_after(Mail::AccessKnown(Boot(1), second)));
        assert!(is_reported_after(permit(second)), "the next leader is not told");
    }
}
