//! `driftwood node compiler`, which controllers and executors start for themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use driftwood_compiler::{Allowance, Confined};
use driftwood_controller::api;
use driftwood_protocol::ModuleHash;
use driftwood_runtime::Engine;

use super::heap::releasing_memory;

/// What a node lets its compiler spend on one module.
#[derive(Debug, clap::Args)]
pub struct CompileLimits {
    /// CPU time for compiling a module. Each MiB of the module adds 10 s
    #[arg(long, env = "DRIFTWOOD_COMPILE_CPU_S", value_name = "S", default_value_t = 60)]
    compile_cpu_s: u32,
    /// Memory for compiling a module. Each MiB of the module adds 64 MiB
    #[arg(long, env = "DRIFTWOOD_COMPILE_MEMORY_MIB", value_name = "MIB", default_value_t = 2048)]
    compile_memory_mib: u32,
}

impl CompileLimits {
    pub(super) fn compiler(&self) -> Confined {
        Confined {
            command: Box::new(|| super::child_command("compiler")),
            allowance: Allowance {
                cpu: Duration::from_secs(self.compile_cpu_s.into()),
                memory_bytes: u64::from(self.compile_memory_mib) << 20,
            },
        }
    }
}

/// The compiler with which a controller prepares what is deployed.
pub(super) struct Compiler {
    pub confined: Confined,
    /// Has the cluster's key, and only signs.
    pub engine: Engine,
}

impl api::Compiler for Compiler {
    fn check(
        &self,
        wasm: Bytes,
        files: BTreeMap<String, Bytes>,
        memory_bytes: u64,
    ) -> Result<(), String> {
        let roots = releasing_memory(|| self.confined.check_upload(wasm, files));
        let roots = roots.map_err(|error| error.to_string())?;
        if crate::project::is_beyond_its_engine(memory_bytes, |name| roots.contains(name)) {
            return Err("TypeScript cannot use more than 2 GiB, so lower `memory`".into());
        }
        Ok(())
    }

    fn prepare(
        &self,
        wasm: &[u8],
        files: BTreeMap<String, Bytes>,
    ) -> Result<(ModuleHash, Vec<u8>), String> {
        let module = releasing_memory(|| self.confined.prepare(wasm, files))
            .map_err(|error| error.to_string())?;
        Ok((driftwood_runtime::module_hash(&module), module))
    }

    fn check_overlay(
        &self,
        base: Bytes,
        files: BTreeMap<String, Bytes>,
    ) -> Result<BTreeSet<String>, String> {
        releasing_memory(|| self.confined.check_overlay(base, files))
            .map_err(|error| error.to_string())
    }

    fn compile(&self, module: &[u8], earlier: &[u8]) -> Result<Vec<u8>, String> {
        releasing_memory(|| self.engine.compile_with(&self.confined, module, earlier))
            .map_err(|error| error.to_string())
    }

    fn fingerprint(&self) -> String {
        self.engine.fingerprint()
    }
}
