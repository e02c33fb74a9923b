//! A language's SDK and its pinned tools, unpacked into the user's cache.
//!
//! ```text
//! ~/.cache/driftwood/toolchains/python-5c1e…/          what the package manager installed
//!                                            9be2…/    the SDK
//! ```
//!
//! Each directory is named for its contents and never changes once it is complete, so builds of
//! any versions can share them, and a new SDK does not mean a new download.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::Context;

use super::embedded::Tree;
use super::{lock, write};
use crate::report::Help;

const OVERRIDE: &str = "DRIFTWOOD_TOOLCHAINS";

/// Returns the SDK's directory. `install` is run in its parent, if it has never succeeded there.
pub fn unpack(
    language: &str,
    toolchain: Tree,
    sdk: Tree,
    install: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<PathBuf> {
    let advice = format!("set {OVERRIDE} to a directory that you can write to");
    let tools = toolchains().help(&advice)?.join(format!("{language}-{}", fingerprint(toolchain)));
    let _one_installation_at_a_time = lock(&tools).help(advice)?;
    complete(&tools, toolchain, install)?;
    let dir = tools.join(fingerprint(sdk));
    complete(&dir, sdk, |_| Ok(()))?;
    Ok(dir)
}

/// Has `make` fill `dir`, unless that has succeeded before. Other builds wait for it meanwhile.
pub fn once(dir: &Path, make: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let _one_at_a_time = lock(dir)?;
    complete(dir, &[], |_| make())
}

fn complete(
    dir: &Path,
    tree: Tree,
    finish: impl FnOnce(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mark = dir.join("complete");
    if !mark.exists() {
        tree.iter().try_for_each(|(path, text)| write(&dir.join(path), text))?;
        finish(dir)?;
        fs::write(mark, "")?;
    }
    Ok(())
}

fn toolchains() -> anyhow::Result<PathBuf> {
    match env::var_os(OVERRIDE) {
        Some(dir) => Ok(std::path::absolute(dir)?),
        None => Ok(crate::cache::dir().context("there is no home directory")?.join("toolchains")),
    }
}

fn fingerprint(tree: Tree) -> String {
    format!("{:08x}", crc32fast::hash(format!("{tree:?}").as_bytes()))
}
