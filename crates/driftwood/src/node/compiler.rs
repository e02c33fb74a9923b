//! The compiler with which a controller prepares what is deployed.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_controller::api;
use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::CodeKey;
use driftwood_runtime::Engine;

/// Makes an engine for each use, because one that has compiled keeps its scratch space for life.
pub(super) struct Compiler(pub CodeKey);

impl api::Compiler for Compiler {
    fn prepare(
        &self,
        wasm: &[u8],
        files: BTreeMap<String, Bytes>,
    ) -> Result<(ModuleHash, Vec<u8>), String> {
        let module = releasing_memory(|| driftwood_runtime::prepare(wasm, &files.into()))
            .map_err(|it| it.to_string())?;
        Ok((driftwood_runtime::module_hash(&module), module))
    }

    fn compile(&self, module: &[u8]) -> Result<Vec<u8>, String> {
        releasing_memory(|| Engine::new().with_key(self.0.clone()).compile(module))
            .map_err(|error| error.to_string())
    }

    fn fingerprint(&self) -> String {
        Engine::new().fingerprint()
    }
}

/// Runs `work`, which takes hundreds of megabytes that glibc would otherwise keep for good.
fn releasing_memory<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions. Any fixed threshold keeps glibc from raising its own, and
    // with it the slack that each thread's heap may keep.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
    let result = work();
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions, and takes the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
    result
}
