//! Compiled modules, kept in the user's cache directory so that a second run starts at once.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anstream::eprintln;
use anyhow::Context;
use driftwood_runtime::{Code, Engine, Files, module_hash, prepare};

/// Every rebuild of a program adds one.
const KEPT_ARTIFACTS: usize = 8;

/// Reads and prepares the Wasm at `path`, with `files` as its bundle.
pub fn module(path: &Path, files: Option<Files>) -> anyhow::Result<Vec<u8>> {
    let wasm = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    prepare(&wasm, &files.unwrap_or_default())
        .with_context(|| format!("cannot run {}", path.display()))
}

/// Loads a prepared module, compiling it unless the cache has it.
pub fn code(engine: &Engine, module: &[u8]) -> anyhow::Result<Code> {
    let (Some(cache), Some(key)) = (crate::cache::dir(), crate::cache::code_key()) else {
        return Ok(engine.load(&engine.compile(module)?)?);
    };
    let (engine, hash, dir) = (engine.with_key(key), module_hash(module), cache.join("compiled"));
    let name = format!("{hash}-{}", engine.fingerprint());
    let path = dir.join(&name);
    if let Ok(cached) = fs::read(&path) {
        match engine.load(&cached) {
            Ok(code) if *code.module() == hash => return Ok(code),
            _ => eprintln!(
                "warning: {} is not what you compiled from this module; compiling it again",
                path.display()
            ),
        }
    }
    let latest = newest_first(&dir).ok().and_then(|paths| fs::read(paths.first()?).ok());
    let artifact = engine.compile_with(&engine, module, &latest.unwrap_or_default())?;
    // A cache that cannot be written costs the next run some time, and nothing else.
    _ = keep(&dir, &name, &artifact);
    Ok(engine.load(&artifact)?)
}

fn keep(dir: &Path, name: &str, artifact: &[u8]) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    // Another run may be reading the old file, so it is replaced and never written to.
    let fresh = tempfile::NamedTempFile::new_in(dir)?;
    fs::write(&fresh, artifact)?;
    fresh.persist(dir.join(name))?;
    newest_first(dir)?.iter().skip(KEPT_ARTIFACTS).try_for_each(fs::remove_file)
}

fn newest_first(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut kept = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        kept.push((entry.metadata()?.modified()?, entry.path()));
    }
    kept.sort();
    Ok(kept.into_iter().rev().map(|(_, path)| path).collect())
}
