//! Which secrets a program's traces must not show.

use std::collections::BTreeSet;

use driftwood_protocol::former_secrets::Fingerprint;
use driftwood_protocol::{EgressRule, ProgramId, Spec};

use super::Cluster;
use super::apps::Apps;
use super::goals::Goal;
use super::secrets::ClusterSecrets;
use crate::masking::{Mask, fingerprints};
use crate::view::Refusal;

/// All that anchors may have sent for a program, for one whose memory it has, or for its descendants.
pub struct Hidden {
    values: Vec<String>,
    former: Vec<Fingerprint>,
    /// A secret that is in neither list was in use until this date.
    pub forgotten_until_ms: Option<u64>,
}

impl Hidden {
    pub fn mask(self) -> Mask {
        Mask::new(self.values.iter().flat_map(|it| fingerprints(it)).chain(self.former).collect())
    }
}

impl Cluster {
    pub(crate) fn id_and_app_of(&self, name: &str) -> Option<(ProgramId, String)> {
        self.fleet.named(name).map(|it| (it.id(), it.spec.app.clone()))
    }

    pub(crate) fn hidden_from(&self, id: ProgramId) -> Result<Hidden, Refusal> {
        let program = self.surviving(id)?;
        // A fork has its parent's fingerprints, unless 0.5.0 made it.
        let parents = program.record.history.parents();
        let ancestors = parents.flat_map(|it| it.forks.iter().map(|it| it.id).chain([it.id]));
        let own = ancestors
            .chain(program.record.belongs_to())
            .chain([id])
            .filter_map(|it| self.accesses.wanted().get(&it));
        let mut own = Vec::from_iter(own);
        // A child may pass on what a server has said to it.
        let descendants = self.families.subtree(program.record.belongs_to().unwrap_or(id));
        own.extend(descendants[1..].iter().filter_map(|it| self.accesses.wanted().get(it)));
        let mut apps = self.apps_of_descendants(&program.spec);
        let others = self.fleet.each(&descendants).map(|it| &it.spec.app);
        let others = others.chain(own.iter().flat_map(|it| &it.former_apps));
        apps.extend(others.map(|it| it.to_lowercase()));
        let shared = self.secrets.record().values.values();
        let is_theirs = |app: &String| apps.contains(&app.to_lowercase());
        let shared = shared.filter(|it| it.binding.apps.iter().any(is_theirs));
        let values = shared.chain(own.iter().flat_map(|it| it.secrets.values()));
        let former =
            self.secrets.record().former.iter().filter(|it| it.0.is_empty() || is_theirs(it.0));
        let former = former.map(|it| it.1).chain(own.iter().map(|it| &it.former));
        Ok(Hidden {
            values: values.map(|it| it.value.0.clone()).collect(),
            former: former.clone().flat_map(|it| &it.kept).map(|it| it.0).collect(),
            forgotten_until_ms: former.filter_map(|it| it.forgotten_until_ms).max(),
        })
    }

    /// Has `id` go on masking the secrets of `others`, which are about to leave its family, or were its original's.
    pub(super) fn remember_secrets(&mut self, id: ProgramId, others: &[ProgramId]) {
        let Some(program) = self.fleet.program(id).filter(|it| !it.removed) else { return };
        let apps = others.iter().filter_map(|it| Some(self.fleet.program(*it)?.spec.app.clone()));
        let apps = apps.filter(|it| *it != program.spec.app).collect();
        let changed = self.accesses.remember(id, others, apps, self.now_ms());
        self.save_accesses(changed);
    }

    /// `child` is about to be removed, or to be another's.
    pub(super) fn leave_secrets_to_parent(&mut self, child: ProgramId) {
        if let Some(parent) = self.families.parent(child) {
            self.remember_secrets(parent, &self.families.subtree(child));
        }
    }

    /// Its own, and all in which rules let it or its children start children. Those may have been removed since, and
    /// their apps too. The names are in lower case, as in rules.
    fn apps_of_descendants(&self, spec: &Spec) -> BTreeSet<String> {
        let named_by = |rules: &[EgressRule]| {
            Vec::from_iter(rules.iter().filter_map(|it| it.to.app()).map(str::to_lowercase))
        };
        let (mut apps, mut pending) = (BTreeSet::new(), named_by(&spec.egress));
        while let Some(app) = pending.pop() {
            if apps.insert(app.clone()) {
                let deployed =
                    self.apps.deployed().iter().filter(|it| it.0.eq_ignore_ascii_case(&app));
                pending.extend(deployed.flat_map(|it| named_by(&it.1.manifest.egress)));
            }
        }
        apps.insert(spec.app.to_lowercase());
        apps
    }

    /// Sets or removes the shared secret of this `name`.
    pub(super) fn change_secret(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut ClusterSecrets, &Apps) -> Result<bool, Refusal>,
    ) -> Result<Goal, Refusal> {
        let (old, now_ms) = (self.secrets.record().values.get(name).cloned(), self.now_ms());
        let has_changed = change(&mut self.secrets, &self.apps)?;
        if let Some(old) = old.filter(|_| has_changed) {
            // An app is removed only after its programs, but their parents may outlive it.
            let is_traced = |app: &String| {
                self.apps.revisions(app).is_ok()
                    || self.accesses.wanted().values().any(|it| it.former_apps.contains(app))
            };
            self.secrets.retire(name, &old, is_traced, now_ms);
        }
        Ok(self.save_secrets(has_changed))
    }
}
