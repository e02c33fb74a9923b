//! An app as it is stored.
//!
//! A [`Manifest`] is read with the defaults, spellings and checks of `driftwood.toml`. Those may
//! change in any release, and must not change what a stored app means or whether it can be read.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use driftwood_protocol::code::{Code, Limits};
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
    /// Whether an upgrade to this would leave `spec` as it is.
    pub(crate) fn specifies(&self, spec: &Spec) -> bool {
        self.has_code_of(spec) && self.limits() == spec.limits()
    }

    pub(crate) fn has_code_of(&self, spec: &Spec) -> bool {
        self.code_for(spec) == spec.code()
    }

    pub(crate) fn code(&self) -> Code<'_> {
        static NO_EDITS: BTreeMap<String, Bytes> = BTreeMap::new();
        static NO_NAMES: BTreeSet<String> = BTreeSet::new();
        let Manifest { args, env, .. } = &self.manifest;
        Code { module: &self.module, edits: &NO_EDITS, args, env, own_env: &NO_NAMES }
    }

    /// As this program would have it.
    pub(crate) fn code_for<'a>(&'a self, program: &'a Spec) -> Code<'a> {
        Code { own_env: &program.own_env, ..self.code() }
    }

    pub(crate) fn limits(&self) -> Limits<'_> {
        let Manifest { memory_bytes, file_limits, journal, max_delay_ms, history, .. } =
            self.manifest;
        let (resume_ms, egress) = (self.manifest.ingress.resume_ms, &self.manifest.egress);
        Limits { memory_bytes, file_limits, journal, max_delay_ms, resume_ms, egress, history }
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
