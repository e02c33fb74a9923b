//! An app as it is stored.
//!
//! A [`Manifest`] is read with the defaults, spellings and checks of `driftwood.toml`. Those may
//! change in any release, and must not change what a stored app means or whether it can be read.

use std::collections::BTreeMap;
use std::path::PathBuf;

use driftwood_protocol::{EgressRule, JournalMode, ModuleHash};
use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::manifest::Ingress;

/// What new programs are started from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct App {
    /// As deployed.
    pub manifest: Manifest,
    /// Its code, which is in the checkpoint store.
    pub module: ModuleHash,
}

#[derive(Serialize, Deserialize)]
pub struct AppRecord {
    name: String,
    module: ModuleHash,
    module_path: PathBuf,
    files_path: Option<PathBuf>,
    args: Vec<String>,
    memory_bytes: u64,
    journal: JournalMode,
    max_delay_ms: u64,
    #[serde(default = "driftwood_protocol::Spec::default_resume_ms")]
    resume_ms: u64,
    env: BTreeMap<String, String>,
    egress: Vec<EgressRule>,
}

impl From<App> for AppRecord {
    fn from(App { manifest, module }: App) -> Self {
        let Manifest {
            name,
            module: module_path,
            files: files_path,
            args,
            memory_bytes,
            journal,
            max_delay_ms,
            env,
            egress,
            ingress: Ingress { resume_ms },
        } = manifest;
        Self {
            name,
            module,
            module_path,
            files_path,
            args,
            memory_bytes,
            journal,
            max_delay_ms,
            env,
            egress,
            resume_ms,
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
            journal,
            max_delay_ms,
            env,
            egress,
            resume_ms,
        } = record;
        let manifest = Manifest {
            name,
            module: module_path,
            files: files_path,
            args,
            memory_bytes,
            journal,
            max_delay_ms,
            env,
            egress,
            ingress: Ingress { resume_ms },
        };
        Self { manifest, module }
    }
}
