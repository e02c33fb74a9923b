//! The apps' revisions, and the modules that they and programs use.

use std::collections::BTreeMap;

use driftwood_protocol::naming::NAME_BYTES_MAX;
use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::{ModuleHash, ProgramId, Spec};

use crate::records::{App, Revision, Revisions, Rollout, to_json};
use crate::view::RefusalKind::{Invalid, NotFound};
use crate::view::{Refusal, Start};

const SPEC_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub struct Apps {
    revisions: BTreeMap<String, Revisions>,
    /// The [standard](Revisions::standard) one of each.
    deployed: BTreeMap<String, App>,
    /// How many programs, and revisions that new ones may get, use each module. One has no user only while it is `kept`.
    modules: BTreeMap<ModuleHash, usize>,
    /// How many revisions, archives and overlays name each module.
    kept: BTreeMap<ModuleHash, usize>,
}

impl Apps {
    /// A follower has read this.
    pub fn handle_stored(&mut self, name: &str, revisions: Option<Revisions>) {
        revisions.iter().flat_map(Revisions::modules_in_use).for_each(|it| _ = self.add_user(it));
        let old = self.replace(name, revisions);
        old.iter().flat_map(Revisions::modules_in_use).for_each(|it| _ = self.remove_user(it));
    }

    pub fn all_revisions(&self) -> impl Iterator<Item = (&String, &Revisions)> {
        self.revisions.iter()
    }

    /// For its counts. The caller has it saved.
    pub fn rollout_mut(&mut self, name: &str, serial: u64) -> Option<&mut Rollout> {
        self.revisions.get_mut(name)?.rollouts_mut().find(|it| it.serial == serial)
    }

    /// A program has been started as `new`, or upgraded to that from `old`. Returns whether the app must be saved.
    pub fn note_run(&mut self, old: Option<&Spec>, new: &Spec) -> bool {
        let note = |it: &mut Revisions| {
            it.note_run(new) | old.is_some_and(|old| it.note_upgrade(old, new))
        };
        self.revisions.get_mut(&new.app).is_some_and(note)
    }

    pub fn deployed(&self) -> &BTreeMap<String, App> {
        &self.deployed
    }

    /// All that the store must have, with how many users each has.
    pub fn modules(&self) -> &BTreeMap<ModuleHash, usize> {
        &self.modules
    }

    pub fn revisions(&self, name: &str) -> Result<&Revisions, Refusal> {
        self.revisions.get(name).ok_or_else(|| {
            NotFound.because(format!("there is no app `{name}`")).help("see `driftwood apps`")
        })
    }

    pub fn revision_of(&self, spec: &Spec) -> Option<u64> {
        Some(self.revisions.get(&spec.app)?.of(spec)?.number)
    }

    /// Returns what the app had. The caller adds a user to the new modules in use, and takes one from the old.
    pub fn replace(&mut self, name: &str, new: Option<Revisions>) -> Option<Revisions> {
        let old = self.revisions.remove(name);
        self.deployed.remove(name);
        if let Some(new) = new {
            crate::metrics::begin_at_zero(name);
            new.modules().for_each(|module| self.keep_module(module));
            self.deployed.insert(name.to_owned(), new.standard().app.clone());
            self.revisions.insert(name.to_owned(), new);
        } else {
            crate::metrics::forget(name);
        }
        old.iter().flat_map(Revisions::modules).for_each(|module| self.stop_keeping(module));
        old
    }

    /// Has the store keep it, whether or not anything runs it.
    pub fn keep_module(&mut self, module: &ModuleHash) {
        *self.kept.entry(module.clone()).or_default() += 1;
        self.users_of(module);
    }

    fn users_of(&mut self, module: &ModuleHash) -> &mut usize {
        if !self.modules.contains_key(module) {
            module.base().inspect(|base| self.keep_module(base));
        }
        self.modules.entry(module.clone()).or_default()
    }

    pub fn stop_keeping(&mut self, module: &ModuleHash) {
        match self.kept.get_mut(module) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.kept.remove(module),
        }
        self.forget_if_unneeded(module);
    }

    /// Returns whether that is its first.
    pub fn add_user(&mut self, module: &ModuleHash) -> bool {
        let users = self.users_of(module);
        *users += 1;
        *users == 1
    }

    /// Returns whether that was its last.
    pub fn remove_user(&mut self, module: &ModuleHash) -> bool {
        let Some(users) = self.modules.get_mut(module) else { return false };
        *users -= 1;
        let was_last = *users == 0;
        self.forget_if_unneeded(module);
        was_last
    }

    fn forget_if_unneeded(&mut self, module: &ModuleHash) {
        if self.is_only_kept(module) && !self.kept.contains_key(module) {
            self.modules.remove(module);
            module.base().inspect(|base| self.stop_keeping(base));
        }
    }

    /// Whether something would run it, or an overlay of it, without a rollback.
    pub fn is_needed_to_run(&self, module: &ModuleHash) -> bool {
        self.modules.iter().any(|(it, users)| *users > 0 && it.needs(module))
    }

    /// Whether nothing would run it but after a rollback.
    pub fn is_only_kept(&self, module: &ModuleHash) -> bool {
        self.modules.get(module) == Some(&0)
    }

    /// What a program would be, had it been started from its app's latest deployment.
    pub fn respecify(&self, old: &Spec) -> Result<Spec, Refusal> {
        respecify(self.of_deployed(&old.app)?.current(), old)
    }

    /// The spec that was upgraded to `new`, with the limits and rules of that.
    pub fn before_upgrade(&self, new: &Spec, old: &OldCode) -> Option<Spec> {
        let revision = self.revisions.get(&new.app)?.of_old_code(old, new)?;
        let (uid, predecessor) = (new.predecessor.clone()?, old.predecessor.clone());
        let spec = respecify(revision, new).ok()?.with_limits(new.limits());
        Some(Spec { uid, predecessor, code_revision: Some(old.source()), ..spec })
    }

    /// A spec that lacks only its ids.
    pub fn specify(&self, start: &Start, id: ProgramId) -> Result<Spec, Refusal> {
        let Revision { app, number, .. } = self.of_deployed(&start.app)?.for_new_program(id);
        Ok(Spec { code_revision: Some(*number), ..specify(app, start)? })
    }

    pub fn latest(&self, name: &str) -> Result<&App, Refusal> {
        Ok(&self.of_deployed(name)?.current().app)
    }

    fn of_deployed(&self, name: &str) -> Result<&Revisions, Refusal> {
        self.revisions.get(name).ok_or_else(|| {
            NotFound
                .because(format!("there is no app `{name}`"))
                .help("deploy it first, with `driftwood deploy PATH/driftwood.toml`")
        })
    }
}

/// Refuses an app of which not every name could be started.
pub fn check_can_start(app: &App) -> Result<(), Refusal> {
    let name = format!("{}/{}", app.manifest.name, "\"".repeat(NAME_BYTES_MAX));
    let env = [(Spec::NAME_VARIABLE.into(), name.clone())].into();
    specify(app, &Start { name, env, ..Start::default() }).map(drop)
}

pub fn respecify(revision: &Revision, old: &Spec) -> Result<Spec, Refusal> {
    let mut env = old.env.clone();
    env.retain(|name, _| old.own_env.contains(name));
    let (app, name) = (old.app.clone(), old.name.clone());
    let new = specify(&revision.app, &Start { app, name, env, ..Start::default() })?;
    let code_revision =
        if new.code() == old.code() { old.code_revision } else { Some(revision.number) };
    let (uid, predecessor) = (old.uid.clone(), old.predecessor.clone());
    Ok(Spec { id: old.id, uid, predecessor, code_revision, ..new })
}

fn specify(deployed: &App, start: &Start) -> Result<Spec, Refusal> {
    let App { manifest, module } = deployed.clone();
    let spec = Spec {
        id: ProgramId::default(),
        uid: String::new(),
        name: start.name.clone(),
        app: manifest.name,
        module,
        args: manifest.args,
        own_env: start.env.keys().cloned().collect(),
        env: manifest.env.into_iter().chain(start.env.clone()).collect(),
        edits: start.edits.clone(),
        memory_bytes: manifest.memory_bytes,
        file_limits: manifest.file_limits,
        predecessor: None,
        code_revision: None,
        journal: manifest.journal,
        max_delay_ms: manifest.max_delay_ms,
        resume_ms: manifest.ingress.resume_ms,
        egress: manifest.egress,
        history: manifest.history,
    };
    if to_json(&spec).len() > SPEC_BYTES_MAX {
        let error = format!(
            "a program's environment, arguments and {} egress rules would take over {SPEC_BYTES_MAX} bytes",
            spec.egress.len()
        );
        let help = "put bulky data in the manifest's `files`, or send it to the program's URL; \
                    a rule takes about 130 bytes, and one with a wildcard can replace many";
        return Err(Invalid.because(error).help(help));
    }
    Ok(spec)
}
