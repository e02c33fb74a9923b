//! Checks, prepares and compiles modules in a confined process, one process for each step.
//!
//! Parsers recurse, and Cranelift's time and memory grow faster than a function's size. So a few
//! kilobytes of Wasm can overflow a stack or take gigabytes, and only a process can be made to stop.
//!
//! The process has no key. It returns bare machine code, which its parent names and signs, so one
//! that has been taken over cannot pass its work off as another module's. This crate must not know
//! where modules come from or are kept.

#[cfg(feature = "memo")]
mod memo;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use driftwood_runtime::{CodeGenerator, Engine, LoadError, check_overlay, check_upload};
use driftwood_sandbox::{CallError, Limits, answer_call, call};
use serde::{Deserialize, Serialize};

/// Well above what real modules need: `journal/confining-the-compiler.md` has the figures.
const CPU_PER_INPUT_MIB: Duration = Duration::from_secs(10);
const MEMORY_PER_INPUT_BYTE: u64 = 64;
/// Its standard streams and its socket.
const FILES_MAX: u64 = 8;
/// Machine code is two or three times the size of its module.
const OUTPUT_BYTES_MAX: usize = 2 << 30;
/// The memory in use grows with the threads, and the limit must not depend on the machine.
const THREADS_MAX: usize = 16;

/// What the compiler may spend on the smallest module. Larger ones get more in proportion.
///
/// There is no limit on elapsed time, so a machine that is busy refuses nothing.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// Added up over its threads.
    pub cpu: Duration,
    /// Private memory.
    pub memory_bytes: u64,
}

impl Allowance {
    fn for_input(self, bytes: usize) -> Limits {
        let mib = u32::try_from(bytes >> 20).unwrap_or(u32::MAX);
        Limits {
            memory_bytes: self.memory_bytes + bytes as u64 * MEMORY_PER_INPUT_BYTE,
            files: FILES_MAX,
            cpu: Some(self.cpu + CPU_PER_INPUT_MIB * mib),
        }
    }
}

/// Answered by a `Result<Bytes, String>`.
#[derive(Serialize, Deserialize)]
enum Request {
    Prepare { wasm: Bytes, files: BTreeMap<String, Bytes> },
    Generate { module: Bytes },
    CheckUpload { wasm: Bytes, files: BTreeMap<String, Bytes> },
    CheckOverlay { base: Bytes, files: BTreeMap<String, Bytes> },
}

/// Starts compiler processes. Its calls block until the process has ended.
pub struct Confined {
    /// Makes a command whose process calls [`serve`]. Its environment should be empty.
    pub command: Box<dyn Fn() -> Command + Send + Sync>,
    /// What each may spend.
    pub allowance: Allowance,
}

impl Confined {
    /// Does what [`driftwood_runtime::prepare`] does.
    pub fn prepare(
        &self,
        wasm: &[u8],
        files: BTreeMap<String, Bytes>,
    ) -> Result<Vec<u8>, LoadError> {
        let input_bytes = bytes_of(wasm, &files);
        self.run(&Request::Prepare { wasm: Bytes::copy_from_slice(wasm), files }, input_bytes)
    }

    /// Does what [`driftwood_runtime::check_upload`] does.
    pub fn check_upload(
        &self,
        wasm: Bytes,
        files: BTreeMap<String, Bytes>,
    ) -> Result<BTreeSet<String>, LoadError> {
        let input_bytes = bytes_of(&wasm, &files);
        self.run(&Request::CheckUpload { wasm, files }, input_bytes).map(|it| split_names(&it))
    }

    /// Does what [`driftwood_runtime::check_overlay`] does.
    pub fn check_overlay(
        &self,
        base: Bytes,
        files: BTreeMap<String, Bytes>,
    ) -> Result<BTreeSet<String>, LoadError> {
        let input_bytes = bytes_of(&base, &files);
        self.run(&Request::CheckOverlay { base, files }, input_bytes).map(|it| split_names(&it))
    }

    fn run(&self, request: &Request, input_bytes: usize) -> Result<Vec<u8>, LoadError> {
        #[cfg(feature = "memo")]
        return memo::recall_or(request, self.allowance, || self.spawn(request, input_bytes));
        #[cfg(not(feature = "memo"))]
        self.spawn(request, input_bytes)
    }

    fn spawn(&self, request: &Request, input_bytes: usize) -> Result<Vec<u8>, LoadError> {
        let mut command = (self.command)();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        command.env("RAYON_NUM_THREADS", cores.min(THREADS_MAX).to_string());
        // Faulting in small pages would be a third of the work that only one thread can do.
        command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        let limits = self.allowance.for_input(input_bytes);
        let answer: Result<Bytes, String> =
            call(command, limits, request, OUTPUT_BYTES_MAX).map_err(explain)?;
        answer.map(Vec::from).map_err(LoadError::Compiler)
    }
}

impl CodeGenerator for Confined {
    fn generate(&self, module: &[u8]) -> Result<Vec<u8>, LoadError> {
        self.run(&Request::Generate { module: Bytes::copy_from_slice(module) }, module.len())
    }
}

fn bytes_of(wasm: &[u8], files: &BTreeMap<String, Bytes>) -> usize {
    wasm.len() + files.values().map(Bytes::len).sum::<usize>()
}

/// No name in a folder has a slash.
fn join_names(names: BTreeSet<String>) -> Vec<u8> {
    Vec::from_iter(names).join("/").into()
}

fn split_names(joined: &[u8]) -> BTreeSet<String> {
    String::from_utf8_lossy(joined).split_terminator('/').map(String::from).collect()
}

fn explain(error: CallError) -> LoadError {
    let remedy = match error {
        CallError::OutOfTime(_) => "split its largest functions, or raise `--compile-cpu-s`",
        CallError::OutOfMemory(_) => "split its largest functions, or raise `--compile-memory-mib`",
        CallError::StackOverflow => "nest its types, components or blocks less deeply",
        CallError::Killed | CallError::Io(_) => {
            "check that the node has free memory, and try again"
        }
        CallError::Crashed(_) => "this is a bug in Driftwood; please report it with the module",
    };
    LoadError::Unsupported {
        problem: format!("the module cannot be compiled: the compiler {error}"),
        remedy: remedy.into(),
    }
}

/// The `main` of a compiler process, which [`Confined`] must have started.
pub fn serve() -> io::Result<()> {
    let engine = Engine::new();
    answer_call(|request| {
        let output = match request {
            Request::Prepare { wasm, files } => driftwood_runtime::prepare(&wasm, &files.into()),
            Request::Generate { module } => engine.generate(&module),
            Request::CheckUpload { wasm, files } => {
                check_upload(&wasm, &files.into()).map(join_names)
            }
            Request::CheckOverlay { base, files } => {
                check_overlay(&base, &files.into()).map(join_names)
            }
        };
        output.map(Bytes::from).map_err(|error| error.to_string())
    })
}
