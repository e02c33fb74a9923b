//! Changes an app's revisions, and all that follows from which is current.

use driftwood_protocol::ModuleHash;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::edition::Edition;

use super::Cluster;
use super::goals::Goal;
use crate::Manifest;
use crate::records::{App, Key, Revision, Revisions};
use crate::view::RefusalKind::{Conflict, Pending};
use crate::view::{Refusal, RevisionView, Share};

/// The caller deploys again, which gives the module a new name.
const COLLECTED_MEANWHILE: &str = "unused modules may have been deleted during the deploy";

impl Cluster {
    pub(super) fn reserve(
        &mut self,
        module: ModuleHash,
        edition: Edition,
    ) -> Result<Goal, Refusal> {
        if edition != self.settings.record().edition {
            return Err(Pending.because(COLLECTED_MEANWHILE));
        }
        let key = self.keys.saved().map(|it| it.current).unwrap_or_default();
        self.unused_modules.reserve(module, key, self.now);
        Ok(Goal::Confirmed)
    }

    pub(super) fn deploy(&mut self, app: App, canary: Option<Share>) -> Result<Goal, Refusal> {
        // A base that was not stored again is safe from the retiring of a key only while it is in use.
        let is_kept = |base| {
            self.apps.modules().contains_key(&base) || self.unused_modules.is_reserved(&base)
        };
        if !self.may_use_module(&app.module) || !app.module.base().is_none_or(is_kept) {
            return Err(Pending.because(COLLECTED_MEANWHILE));
        }
        self.unused_modules.handle_deployed(&app.module);
        super::apps::check_can_start(&app)?;
        self.check_name_is_distinct(&app.manifest.name)?;
        self.bind_secrets(&app.manifest)?;
        let (name, module) = (app.manifest.name.clone(), app.module.clone());
        let old = self.apps.revisions(&name).ok().cloned();
        let is_new = old.as_ref().is_none_or(|it| it.current().app != app);
        let mut revisions = match old.clone() {
            Some(mut revisions) if is_new => {
                // A rollback must not give programs code that was deployed in between, and that none has run.
                let is_run = |it: &Revision| {
                    self.fleet.cohorts(&name).any(|cohort| it.app.has_code_of(&cohort.spec))
                };
                let was_unused =
                    !is_run(revisions.standard()) && revisions.before().is_some_and(is_run);
                // Nor may it stop at a revision that differs only in `[upgrade]`, which would change no program.
                let mut replaced = revisions.standard().app.clone();
                replaced.manifest.upgrade.clone_from(&app.manifest.upgrade);
                let is_same =
                    replaced == app && revisions.canary().is_none() && revisions.before().is_some();
                revisions.deploy(app, self.now_ms(), is_same || was_unused && canary.is_none());
                revisions
            }
            revisions => revisions.unwrap_or_else(|| Revisions::first(app, Some(self.now_ms()))),
        };
        if is_new {
            let number = revisions.current().number;
            let text = format!("was deployed as module {:.12}, in revision {number}", module.0);
            self.record_event(name.clone(), text);
        }
        match canary {
            Some(share) => self.make_canary(&mut revisions, share),
            None => revisions.end_canary(),
        }
        if old.as_ref() != Some(&revisions) {
            self.set_revisions(&name, Some(revisions));
        }
        module.with_base().for_each(|it| self.audit.reconsider(Subject::Module(it), self.now));
        Ok(Goal::Deployed(name))
    }

    pub(super) fn remove_app(&mut self, name: String) -> Result<Goal, Refusal> {
        if let count @ 1.. = self.fleet.states_of(&name).values().sum::<usize>() {
            let help = format!("run `driftwood stop --app {name}` and `driftwood rm --app {name}`");
            return Err(Conflict
                .because(format!("`{name}` still has programs: {count}"))
                .help(help));
        }
        let manifest = self.apps.revisions(&name)?.current().app.manifest.clone();
        self.set_revisions(&name, None);
        self.revoke_unused_tickets(&name);
        self.record_event(name.clone(), "was removed, as an app");
        self.bind_secrets(&Manifest { egress: Vec::new(), ..manifest })?;
        Ok(Goal::Deployed(name))
    }

    /// No program needs this module, and it would be reported as lost until later deploys had pushed it out.
    pub(super) fn forget_revisions_of(&mut self, module: &ModuleHash) {
        for name in Vec::from_iter(self.apps.deployed().keys().cloned()) {
            let has_it = |it: &&Revisions| it.modules().any(|it| it == module);
            if let Some(mut revisions) = self.apps.revisions(&name).ok().filter(has_it).cloned() {
                revisions.forget(module);
                self.set_revisions(&name, Some(revisions));
                let text = format!(
                    "cannot be rolled back to module {:.12} any more, which the store has lost",
                    module.0
                );
                self.record_event(name, text);
            }
        }
    }

    /// The app as it is deployed, unless the store is known to lack some of its module.
    pub fn sound_app(&self, name: &str) -> Option<App> {
        self.apps.latest(name).ok().filter(|it| !self.audit.lacks_module(&it.module)).cloned()
    }

    /// Oldest first.
    pub fn revisions(&self, app: &str) -> Result<Vec<RevisionView>, Refusal> {
        let revisions = self.apps.revisions(app)?;
        let mut all = Vec::from_iter(revisions.iter());
        all.sort_by_key(|it| it.number);
        let earlier = std::iter::once(None).chain(all.iter().map(Some));
        let views = all.iter().zip(earlier).map(|(it, earlier)| RevisionView {
            revision: it.number,
            module: it.app.module.clone(),
            deployed_at_ms: it.deployed_at_ms,
            changes: earlier.map(|earlier| changes(&earlier.app, &it.app)).unwrap_or_default(),
            current: it.number == revisions.current().number,
        });
        Ok(views.collect())
    }

    pub(super) fn bind_secrets(&mut self, manifest: &Manifest) -> Result<(), Refusal> {
        let has_changed = self.secrets.bind(manifest)?;
        self.save_secrets(has_changed);
        Ok(())
    }

    pub(super) fn set_revisions(&mut self, name: &str, new: Option<Revisions>) {
        let (key, logins, lifetimes) =
            (Key::App(name.to_owned()), self.logins(), self.idle_lifetimes_ms());
        new.iter().flat_map(Revisions::modules_in_use).for_each(|it| self.use_module(it));
        let module_count = self.apps.modules().len();
        if let Some(old) = self.apps.replace(name, new) {
            old.modules().for_each(|it| self.unused_modules.handle_release(it, key.clone()));
            old.modules_in_use().for_each(|it| self.release_module(it, key.clone()));
        }
        if module_count != self.apps.modules().len() {
            self.send_modules();
        }
        if logins != self.logins() {
            self.credentials_changed();
        }
        if lifetimes != self.idle_lifetimes_ms() {
            self.send_cluster_info();
        }
        self.review_roll(name);
        self.unsaved.urgently(key);
    }
}

/// Only the manifest's keys, since a token that may list revisions may not see their values.
fn changes(old: &App, new: &App) -> Vec<String> {
    let (a, b) = (&old.manifest, &new.manifest);
    let keys = [
        ("module", old.module != new.module),
        ("args", a.args != b.args),
        ("env", a.env != b.env),
        ("memory", a.memory_bytes != b.memory_bytes),
        ("workspace", a.file_limits != b.file_limits),
        ("journal", a.journal != b.journal),
        ("max_delay", a.max_delay_ms != b.max_delay_ms),
        ("egress", a.egress != b.egress),
        ("ingress", a.ingress != b.ingress),
        ("history", a.history != b.history),
        ("lifetime", a.lifetime != b.lifetime),
    ];
    keys.into_iter().filter(|(_, differs)| *differs).map(|(key, _)| key.to_owned()).collect()
}
