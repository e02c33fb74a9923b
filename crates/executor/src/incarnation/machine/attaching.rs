//! Which anchors an incarnation deals with. The others never hear of it.

use std::collections::BTreeSet;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Assignment;
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_runtime::Sleeper;
use driftwood_worker::{Anchors, Command, LinkId};

use super::{Incarnation, State};
use crate::incarnation::action::Action;
use crate::incarnation::asleep::Asleep;
use crate::mail::Urgency;

pub struct Contacts {
    /// The anchors that may take this incarnation to be attached.
    all: BTreeSet<Boot>,
    /// Those that its present worker attaches to, or else its next. The rest have sent nothing since an
    /// earlier attach, so a wake need not wait for them.
    active: BTreeSet<Boot>,
    /// Whether it follows an incarnation whose records it replays. A new leader of 0.4.0 may not name
    /// that one's witnesses, so it also asks those that the replay names.
    has_predecessor: bool,
    /// Whether the program that is being rebuilt may have a stream at any of them.
    may_have_streams: bool,
}

impl Contacts {
    pub fn new(Assignment { history, witnesses, .. }: &Assignment) -> Self {
        let all = BTreeSet::from_iter(witnesses.iter().copied());
        let has_predecessor =
            history.has_predecessor() && !Safeguard::ReplayedWitnesses.is_disabled();
        // A long sleeper has neither witnesses nor records.
        let may_have_streams =
            !all.is_empty() || history.latest.spans.iter().any(|it| it.to.is_some());
        Self { active: all.clone(), may_have_streams, all, has_predecessor }
    }

    pub fn handle_wake(&mut self, sleeper: &Sleeper) {
        self.may_have_streams = sleeper.anchors().next().is_some();
    }

    /// Whether the program that is being rebuilt may have written what has not reached an anchor.
    pub fn may_lack_output(&self) -> bool {
        self.may_have_streams && !self.all.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The incarnation takes over a program that is asleep.
    pub fn handle_adoption(&mut self, sleeper: &Sleeper) {
        if self.has_predecessor {
            sleeper.witnesses().for_each(|anchor| _ = self.activate(anchor));
        }
    }

    /// Returns whether it was not active yet.
    pub fn activate(&mut self, anchor: Boot) -> bool {
        let is_new = self.active.insert(anchor);
        if is_new {
            self.all.insert(anchor);
        }
        is_new
    }

    pub fn forget_dead(&mut self, anchors: &Anchors) {
        self.all.retain(|anchor| anchors.contains_key(anchor));
        self.active.retain(|anchor| anchors.contains_key(anchor));
    }

    pub fn links(&self, anchors: &Anchors) -> impl Iterator<Item = (Boot, LinkId)> {
        self.all.iter().filter_map(|anchor| Some((*anchor, anchors.get(anchor)?.link?)))
    }
}

impl Incarnation {
    /// The anchor has asked for the program, or has sent it something.
    pub(super) fn handle_sought(&mut self, anchor: Boot) {
        if let State::Asleep(asleep) = &mut self.state {
            self.contacts.all.insert(anchor);
            asleep.want(anchor);
            let sender = (&*self.spec, self.id.epoch, &self.permit.access);
            asleep.attach(sender, &self.anchors, &mut self.actions);
        } else if self.contacts.activate(anchor) {
            self.command(Command::Sought(anchor));
        }
    }

    /// Tells a worker that has just been restored where to attach.
    pub(super) fn attach_worker(&mut self, is_first: bool) {
        if is_first && self.contacts.has_predecessor {
            self.command(Command::SeekWitnesses);
        }
        for anchor in self.contacts.active.clone() {
            self.command(Command::Sought(anchor));
        }
        self.command(Command::Anchors(self.anchors.clone()));
        // Frames come as soon as an anchor has answered, which is before the worker goes live.
        self.command(Command::Hold(self.permit.hold.clone()));
        self.command(Command::Admission(self.entry.asking()));
        if self.entry.precedence != driftwood_worker::Precedence::Even {
            self.command(Command::Precedence(self.entry.precedence));
        }
    }

    /// Whatever was on its way to the last worker comes again.
    pub(super) fn attach_sleeper(&mut self, asleep: &mut Asleep) {
        self.contacts.all.extend(asleep.sleeper.anchors());
        std::mem::take(&mut self.contacts.active).into_iter().for_each(|it| asleep.want(it));
        let sender = (&*self.spec, self.id.epoch, &self.permit.access);
        asleep.attach(sender, &self.anchors, &mut self.actions);
    }

    pub(super) fn announce_absence(&mut self) {
        let links = self.contacts.links(&self.anchors);
        for (anchor, link) in links.filter(|(it, _)| self.contacts.active.contains(it)) {
            let absent = ToAnchor::Absent(self.id.program, self.id.epoch);
            self.actions.push_back(Action::Send(anchor, link, absent, Urgency::AtOnce));
        }
    }

    pub(super) fn tell_anchors(&mut self, message: &ToAnchor) {
        for (anchor, link) in self.contacts.links(&self.anchors) {
            self.actions.push_back(Action::Send(anchor, link, message.clone(), Urgency::AtOnce));
        }
    }
}
