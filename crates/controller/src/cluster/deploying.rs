//! Changes an app's revisions, and all that follows from which is current.

use std::collections::BTreeSet;

use driftwood_protocol::ModuleHash;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::edition::Edition;

use super::Cluster;
use super::goals::Goal;
use crate::Manifest;
use crate::records::{App, Baseline, Key, Revision, Revisions};
use crate::view::RefusalKind::{Conflict, Pending};
use crate::view::{Refusal, RevisionView, RolloutKind, Share};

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
        let mut revisions =
            old.clone().unwrap_or_else(|| Revisions::first(app.clone(), Some(self.now_ms())));
        let baseline = self.baseline(&revisions, &app);
        if is_new && old.is_some() {
            // A rollback must not give programs code that was deployed in between, and that none has run.
            let was_unused = revisions.current().is_untried
                && !self.is_run(revisions.current())
                && revisions.before().is_some_and(|it| self.is_run(it));
            // Nor may it stop at a revision that differs only in `[upgrade]`, which would change no program.
            let is_same = differs_only_in_plan(&revisions.current().app, &app)
                && revisions.before().is_some();
            let mut needed = self.being_left(&revisions);
            needed.extend(canary.iter().flat_map(|_| [baseline.standard, baseline.spared]));
            let keeps_way_back = is_same || was_unused && canary.is_none();
            revisions.deploy(app, self.now_ms(), keeps_way_back, &needed);
        }
        if is_new {
            let number = revisions.current().number;
            let text = format!("was deployed as module {:.12}, in revision {number}", module.0);
            self.record_event(name.clone(), text);
        }
        match canary {
            Some(share) => self.make_canary(&mut revisions, share, baseline),
            None => revisions.end_canary(),
        }
        if old.as_ref() != Some(&revisions) {
            self.set_revisions(&name, Some(revisions));
        }
        module.with_base().for_each(|it| self.audit.reconsider(Subject::Module(it), self.now));
        Ok(Goal::Deployed(name))
    }

    fn is_run(&self, Revision { app, .. }: &Revision) -> bool {
        self.fleet.cohorts(&app.manifest.name).any(|it| app.has_code_of(&it.spec))
    }

    /// The revisions that a rollback has yet to take from some program.
    fn being_left(&self, revisions: &Revisions) -> BTreeSet<u64> {
        let target = revisions.rollouts().filter(|it| it.is_rollback()).map(|it| it.revision).min();
        let later = revisions.iter().filter(|it| target.is_some_and(|target| it.number > target));
        let left = BTreeSet::from_iter(later.filter(|it| self.is_run(it)).map(|it| it.number));
        left.iter().copied().chain(target.filter(|_| !left.is_empty())).collect()
    }

    /// What would stay in force beside a canary of `app`. The app's settings never go back to an earlier revision's.
    /// New programs' code does only if `app` was deployed for a dry run, and the others still have the code before.
    fn baseline(&self, revisions: &Revisions, app: &App) -> Baseline {
        let current = revisions.current();
        let mut targets = revisions.rollouts().filter(|it| it.kind != RolloutKind::KeepCode);
        let is_rolled_out = targets
            .any(|it| revisions.get(it.revision).is_some_and(|it| it.app.code() == app.code()));
        let is_untried = differs_only_in_plan(&current.app, app) && !is_rolled_out;
        let before = revisions.before().filter(|it| is_untried && self.is_run(it));
        let spared = before.unwrap_or(current).number;
        revisions.baseline().unwrap_or(Baseline { standard: current.number, spared })
    }

    pub(super) fn remove_app(&mut self, name: String) -> Result<Goal, Refusal> {
        if let count @ 1.. = self.fleet.count_of(&name) {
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
            way_back: revisions.way_back(None).is_some_and(|back| back.number == it.number),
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
        self.review_rolls(name);
        self.unsaved.urgently(key);
    }
}

fn differs_only_in_plan(old: &App, new: &App) -> bool {
    let mut old = old.clone();
    old.manifest.upgrade.clone_from(&new.manifest.upgrade);
    old == *new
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
        ("upgrade", a.upgrade != b.upgrade),
    ];
    keys.into_iter().filter(|(_, differs)| *differs).map(|(key, _)| key.to_owned()).collect()
}
