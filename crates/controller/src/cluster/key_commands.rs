//! Counting what needs each data key, and retiring the keys that nothing needs.

use std::ops::ControlFlow;

use super::keys::CensusList;
use super::{Census, Cluster, Expected, Output};
use crate::view::RefusalKind::Conflict;
use crate::view::{NodeRole, NodeState, NodeView, Refusal};

impl Cluster {
    pub(super) fn count_keys(&mut self) {
        let restored = self.settings.restoring().map(|_| Default::default());
        let unnamed = restored.or_else(|| self.unused_modules.oldest_reserved_key());
        let is_absent =
            |it: &NodeView| it.role == NodeRole::Executor && it.state == NodeState::Down;
        let absent = self.nodes().into_iter().filter(is_absent).map(|it| it.name);
        if self.keys.begin_census(&self.fleet, absent, unnamed) {
            self.census_list = Some(CensusList::default());
            self.prepare_census();
        }
    }

    /// Takes the list of what a census must find a step further, and begins the census once it is whole.
    pub(super) fn prepare_census(&mut self) {
        match self.census_list.take().map(|list| list.extend(&self.audit_facts())) {
            Some(ControlFlow::Continue(list)) => self.census_list = Some(list),
            Some(ControlFlow::Break(expected)) => {
                let writers = self.fleet.executors().values().filter(|it| it.vitals.durable.0 > 0);
                let logs = writers.map(|it| it.boot).collect();
                self.outputs.push_back(Output::TakeCensus(Expected { logs, ..expected }));
            }
            None => {}
        }
    }

    pub(super) fn handle_census(&mut self, mut census: Result<Census, String>) {
        if let Ok(census) = &mut census {
            // A census reads only the end of each object.
            census.unseen.extend(self.audit.all_damage().cloned());
            census.unseen.sort_unstable();
            census.unseen.dedup();
            census
                .unseen
                .retain(|object| self.audit_facts().named(&object.subject()).contains(object));
        }
        self.keys.handle_census(census, self.now);
        self.progressed = true;
    }

    pub(super) fn retire_keys(&mut self) -> Result<(), Refusal> {
        if !self.unreadable.is_empty() {
            return Err(Conflict
                .because("some records are unreadable, and may name what an old key is needed for")
                .help("see `driftwood status`"));
        }
        // It may have been found since the census. The last good copy may be under any key.
        if self.audit.all_damage().next().is_some() {
            return Ok(());
        }
        for key in self.keys.retire(&mut self.unsaved) {
            self.record_event(self.leader.name.clone(), format!("retired key {key}"));
        }
        Ok(())
    }
}
