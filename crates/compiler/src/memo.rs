//! Lets the clusters of a test run share the compiler's answers, since most deploy the same guest.
//!
//! The answers are kept in the folder that `DRIFTWOOD_TEST_COMPILER_MEMO` names. Whoever can write
//! there chooses the machine code that nodes run, so a release build with this does not compile.

#[cfg(not(debug_assertions))]
compile_error!("the `memo` feature trusts machine code in a folder, and must never be released");

use std::fs::{self, File};
use std::path::PathBuf;
use std::{env, io};

use driftwood_runtime::{LoadError, module_hash};

use crate::{Allowance, Request};

/// Smaller modules are quick to compile, and larger ones are interpreters, each built by one test.
const INPUT_BYTES: std::ops::Range<usize> = 1 << 20..32 << 20;

/// The answer that this binary has given to the same request before, or else that of `compile`.
pub(crate) fn recall_or(
    request: &Request,
    allowance: Allowance,
    compile: impl FnOnce() -> Result<Vec<u8>, LoadError>,
) -> Result<Vec<u8>, LoadError> {
    let (step, input) = match request {
        Request::Prepare { wasm, files } if files.is_empty() => ("prepare", wasm),
        Request::Generate { module } => ("generate", module),
        _ => return compile(),
    };
    let folder = env::var_os("DRIFTWOOD_TEST_COMPILER_MEMO");
    let Some(folder) = folder.filter(|_| INPUT_BYTES.contains(&input.len())) else {
        return compile();
    };
    let question = format!("{:?} {allowance:?} {step} {}", env::current_exe(), module_hash(input));
    let path = PathBuf::from(folder).join(module_hash(question.as_bytes()).0);
    // Clusters that ask at the same time wait for the first.
    let lock = File::create(path.with_extension("lock")).and_then(|it| it.lock().map(|()| it));
    if let Ok(answer) = fs::read(&path) {
        return Ok(answer);
    }
    let answer = compile()?;
    let keep = |_lock| -> io::Result<()> {
        fs::write(path.with_extension("new"), &answer)?;
        fs::rename(path.with_extension("new"), &path)
    };
    // A test may have filled this node's disk.
    _ = lock.and_then(keep);
    Ok(answer)
}
