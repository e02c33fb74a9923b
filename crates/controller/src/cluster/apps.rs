//! The apps as they were last deployed, and the modules that they and programs use.

use std::collections::BTreeMap;

use driftwood_protocol::{ModuleHash, ProgramId, Spec};

use crate::records::{App, to_json};
use crate::view::RefusalKind::{Invalid, NotFound};
use crate::view::{Refusal, Start};

const SPEC_BYTES_MAX: usize = 128 << 10;

#[derive(Default)]
pub struct Apps {
    deployed: BTreeMap<String, App>,
    /// How many apps and programs use each module. None has no user.
    modules: BTreeMap<ModuleHash, usize>,
}

impl Apps {
    /// A follower has read this.
    pub fn handle_stored(&mut self, name: &str, app: Option<App>) {
        if let Some(old) = self.deployed.remove(name) {
            self.remove_user(&old.module);
        }
        if let Some(app) = app {
            self.add_user(&app.module);
            crate::metrics::begin_at_zero(name);
            self.deployed.insert(name.to_owned(), app);
        }
    }

    pub fn deployed(&self) -> &BTreeMap<String, App> {
        &self.deployed
    }

    pub fn modules(&self) -> &BTreeMap<ModuleHash, usize> {
        &self.modules
    }

    /// Returns the deployment that it replaces. The caller adds a user to the one module, and takes one from the other.
    pub fn deploy(&mut self, app: App) -> Option<App> {
        crate::metrics::begin_at_zero(&app.manifest.name);
        self.deployed.insert(app.manifest.name.clone(), app)
    }

    pub fn remove(&mut self, name: &str) -> Result<App, Refusal> {
        self.deployed.remove(name).ok_or_else(|| {
            NotFound.because(format!("there is no app `{name}`")).help("see `driftwood apps`")
        })
    }

    /// Returns whether that is its first.
    pub fn add_user(&mut self, module: &ModuleHash) -> bool {
        *self.modules.entry(module.clone()).and_modify(|users| *users += 1).or_insert(1) == 1
    }

    /// Returns whether that was its last.
    pub fn remove_user(&mut self, module: &ModuleHash) -> bool {
        let Some(users) = self.modules.get_mut(module) else { return false };
        *users -= 1;
        *users == 0 && self.modules.remove(module).is_some()
    }

    /// What a program would be, had it been started from its app's latest deployment.
    pub fn respecify(&self, old: &Spec) -> Result<Spec, Refusal> {
        let mut env = old.env.clone();
        env.retain(|name, _| old.own_env.contains(name));
        let (app, name) = (old.app.clone(), old.name.clone());
        let new = self.specify(&Start { app, name, env, ..Start::default() })?;
        Ok(Spec { id: old.id, uid: old.uid.clone(), predecessor: old.predecessor.clone(), ..new })
    }

    /// A spec that lacks only its ids.
    pub fn specify(&self, start: &Start) -> Result<Spec, Refusal> {
        let App { manifest, module } = self.deployed.get(&start.app).cloned().ok_or_else(|| {
            NotFound
                .because(format!("there is no app `{}`", start.app))
                .help("deploy it first, with `driftwood deploy PATH/driftwood.toml`")
        })?;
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
            journal: manifest.journal,
            max_delay_ms: manifest.max_delay_ms,
            resume_ms: manifest.ingress.resume_ms,
            egress: manifest.egress,
        };
        if to_json(&spec).len() > SPEC_BYTES_MAX {
            let error = format!("the environment and arguments are over {SPEC_BYTES_MAX} bytes");
            let help = "put bulky data in the manifest's `files`, or send it to the program's URL";
            return Err(Invalid.because(error).help(help));
        }
        Ok(spec)
    }
}
