//! An app as it is stored.
//!
//! A [`Manifest`] is read with the defaults, spellings and checks of `driftwood.toml`. Those may
//! change in any release, and must not change what a stored app means or whether it can be read.

use std::collections::BTreeMap;
use std::path::PathBuf;

use driftwood_protocol::naming::JwtAuth;
use driftwood_protocol::past::Retention;
use driftwood_protocol::plan::Plan;
use driftwood_protocol::{EgressRule, FileLimits, JournalMode, ModuleHash, Spec};
use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::manifest::{Create, Ingress, Lifetime};

/// What new programs are started from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "AppRecord", into = "AppRecord")]
pub struct App {
    /// As deployed.
    pub manifest: Manifest,
    /// Its code, which is in the checkpoint store.
    pub module: ModuleHash,
}

impl App {
    /// Whether an upgrade to this would leave `spec` as it is. It runs for each line of `ps`, and so copies nothing.
    pub(crate) fn specifies(&self, spec: &Spec) -> bool {
        self.has_code_of(spec) && self.has_limits_of(spec)
    }

    /// As [`Spec::has_code_of`].
    pub(crate) fn has_code_of(&self, spec: &Spec) -> bool {
        let ours = &self.manifest;
        let is_the_apps = |(name, _): &(&String, &String)| !spec.own_env.contains(*name);
        self.module == spec.module
            && spec.edits.is_empty()
            && ours.args == spec.args
            && ours.env.iter().filter(is_the_apps).eq(spec.env.iter().filter(is_the_apps))
    }

    /// Whether a program could go from one to the other with no hand-over.
    pub(crate) fn has_same_code(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.manifest, &other.manifest);
        (&self.module, &ours.args, &ours.env) == (&other.module, &theirs.args, &theirs.env)
    }

    /// As [`Self::has_code_of`], for all else.
    pub(crate) fn has_limits_of(&self, spec: &Spec) -> bool {
        let ours = &self.manifest;
        (ours.memory_bytes, ours.file_limits) == (spec.memory_bytes, spec.file_limits)
            && (ours.journal, ours.max_delay_ms) == (spec.journal, spec.max_delay_ms)
            && ours.ingress.resume_ms == spec.resume_ms
            && (&ours.egress, ours.history) == (&spec.egress, spec.history)
    }
}

#[derive(Serialize, Deserialize)]
struct AppRecord {
    name: String,
    module: ModuleHash,
    module_path: PathBuf,
    files_path: Option<PathBuf>,
    args: Vec<String>,
    memory_bytes: u64,
    #[serde(default)]
    file_limits: FileLimits,
    journal: JournalMode,
    max_delay_ms: u64,
    #[serde(default = "driftwood_protocol::Spec::default_resume_ms")]
    resume_ms: u64,
    env: BTreeMap<String, String>,
    egress: Vec<EgressRule>,
    /// Level 1 has none.
    door: Option<DoorRecord>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    history: Option<Retention>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    upgrade: Option<Plan>,
}

#[derive(Serialize, Deserialize)]
struct DoorRecord {
    creates_on_request: bool,
    creates_per_minute: u32,
    auth: Option<JwtAuth>,
    tickets: bool,
    idle_ms: Option<u64>,
    ended_ms: Option<u64>,
}

impl DoorRecord {
    fn new(ingress: Ingress, Lifetime { idle_ms, ended_ms }: Lifetime) -> Self {
        let Ingress { resume_ms: _, create, creates_per_minute, auth, tickets } = ingress;
        let creates_on_request = create == Create::OnFirstRequest;
        Self { creates_on_request, creates_per_minute, auth, tickets, idle_ms, ended_ms }
    }

    fn into_tables(self) -> (Ingress, Lifetime) {
        let Self { creates_on_request, creates_per_minute, auth, tickets, idle_ms, ended_ms } =
            self;
        let create = if creates_on_request { Create::OnFirstRequest } else { Create::Never };
        let ingress = Ingress { create, creates_per_minute, auth, tickets, ..Ingress::default() };
        (ingress, Lifetime { idle_ms, ended_ms })
    }
}

impl From<App> for AppRecord {
    fn from(App { manifest, module }: App) -> Self {
        let Manifest {
            name,
            module: module_path,
            files: files_path,
            args,
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            env,
            egress,
            ingress,
            lifetime,
            history,
            upgrade,
        } = manifest;
        Self {
            name,
            module,
            module_path,
            files_path,
            args,
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            env,
            egress,
            resume_ms: ingress.resume_ms,
            history,
            upgrade,
            door: Some(DoorRecord::new(ingress, lifetime)),
        }
    }
}

impl From<AppRecord> for App {
    fn from(record: AppRecord) -> Self {
        let AppRecord {
            name,
            module,
            module_path,
            files_path,
            args,
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            env,
            egress,
            resume_ms,
            door,
            history,
            upgrade,
        } = record;
        let (ingress, lifetime) = door.map(DoorRecord::into_tables).unwrap_or_default();
        let manifest = Manifest {
            name,
            module: module_path,
            files: files_path,
            args,
            memory_bytes,
            file_limits,
            journal,
            max_delay_ms,
            env,
            egress,
            ingress: Ingress { resume_ms, ..ingress },
            lifetime,
            history,
            upgrade,
        };
        Self { manifest, module }
    }
}
