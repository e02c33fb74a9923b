//! Cordoning, draining and forgetting nodes.

use super::Cluster;
use super::goals::Goal;
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound};
use crate::view::{NodeRole, NodeState, Refusal};

impl Cluster {
    pub(super) fn role_of(&self, name: &str) -> Result<NodeRole, Refusal> {
        let node = self.nodes().into_iter().find(|node| node.name == name);
        node.map(|node| node.role).ok_or_else(|| {
            NotFound.because(format!("there is no node `{name}`")).help("see `driftwood nodes`")
        })
    }

    pub(super) fn forget(&mut self, name: &str) -> Result<(), Refusal> {
        self.role_of(name)?;
        let is_down = self.nodes().iter().all(|it| it.name != name || it.state == NodeState::Down);
        if !is_down || self.fleet.executors().values().any(|executor| executor.name == name) {
            return Err(Conflict
                .because(format!("`{name}` has not left the cluster"))
                .help("stop it, and wait until `driftwood nodes` shows it as down"));
        }
        self.membership.forget_name(name, &mut self.unsaved);
        self.settings.forget(name, self.now, &mut self.unsaved);
        self.record_event(name.to_owned(), "was forgotten");
        Ok(())
    }

    pub(super) fn release_unused_ports(&mut self) {
        let nodes = self.settings.has_overdue_ports(self.now).then(|| self.nodes());
        let down = nodes.into_iter().flatten().filter(|it| it.state == NodeState::Down);
        let down = Vec::from_iter(down.map(|it| it.name));
        if self.settings.release_ports(&down, self.now, &mut self.unsaved) {
            self.send_anchor_settings();
        }
    }

    pub(super) fn forget_ephemeral_executors(&mut self) {
        for name in self.membership.gone_for_good(&self.fleet.wall, self.now) {
            if self.fleet.executors().values().all(|it| it.name != name) {
                _ = self.forget(&name);
            }
        }
    }

    pub(super) fn set_cordon(&mut self, name: String, is_cordoned: bool) -> Result<Goal, Refusal> {
        if self.role_of(&name)? != NodeRole::Executor {
            return Err(Invalid.because(format!("`{name}` is not an executor")));
        }
        if self.settings.set_cordon(&name, is_cordoned, &mut self.unsaved) {
            let named = self.fleet.executors_mut().filter(|it| it.name == name);
            named.for_each(|it| it.is_cordoned = is_cordoned);
            self.record_event(name, if is_cordoned { "was cordoned" } else { "was uncordoned" });
        }
        Ok(Goal::Saved(Key::Settings))
    }

    pub(super) fn drain(&mut self, name: &str, within_ms: u64, force: bool) -> Result<(), Refusal> {
        if self.role_of(name)? == NodeRole::Controller {
            return Err(Invalid
                .because(format!("`{name}` is a controller, and holds nothing to drain"))
                .help("just stop it: running programs do not depend on it"));
        }
        self.check_somewhere_to_go(name)?;
        if !force {
            self.fleet.check_can_spare(name)?;
        }
        let deadline_ms = self.now_ms().saturating_add(within_ms);
        if self.settings.drain(name, deadline_ms, &mut self.unsaved) {
            self.drain_changed(name, "is being drained");
        }
        Ok(())
    }

    pub(super) fn put_off_deadline(&mut self, name: &str, within_ms: u64) {
        let deadline_ms = self.now_ms().saturating_add(within_ms);
        if self.settings.put_off_deadline(name, deadline_ms, &mut self.unsaved) {
            self.drain_changed(name, "is being drained by a later deadline");
        }
    }

    pub(super) fn check_somewhere_to_go(&self, name: &str) -> Result<(), Refusal> {
        let (named, mut others): (Vec<_>, Vec<_>) =
            self.fleet.executors().values().partition(|executor| executor.name == name);
        others.retain(|other| other.eviction.is_none() && !other.is_retiring());
        if others.is_empty() && named.iter().any(|executor| !executor.owned().is_empty()) {
            return Err(Conflict
                .because(format!("the programs on `{name}` have nowhere to go"))
                .help("start or undrain another executor"));
        }
        Ok(())
    }

    pub(super) fn drain_changed(&mut self, name: &str, text: &str) {
        let is_drained = self.settings.is_drained(name);
        self.fleet.handle_drain(name, is_drained);
        if self.anchors.handle_drain(name, is_drained) {
            self.send_cluster_info();
            self.send_anchor_settings();
        }
        self.policies.rebalancer.restart_wait(self.now);
        self.record_event(name.to_owned(), text);
    }
}
