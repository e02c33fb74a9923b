//! The way from a project in Go or TypeScript to Wasm, which is left in the `work` directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_runtime::Files;

use super::embedded::{GO_SDK, JS_SDK, JS_TOOLCHAIN};
use super::tool::{GO, NODE, NPM, run};
use super::{Output, lock, sdk};
use crate::report::Help;

/// Install scripts fetch or compile native code, which could not be used. The lock file is to work
/// with any mirror of the registry.
const NPM_FLAGS: [&str; 4] =
    ["--ignore-scripts", "--omit-lockfile-registry-resolved", "--no-audit", "--no-fund"];

pub fn go(dir: &Path, work: &Path) -> anyhow::Result<PathBuf> {
    GO.require()?;
    let output = work.join("module.wasm");
    let sdk = sdk::unpack("go", &[], GO_SDK, |_| Ok(()))?;
    cache_go_tool(&sdk)?;
    let mut go = GO.command(&sdk);
    go.args(["tool", "wasm-build"]).arg(dir);
    if !dir.join("vendor").exists() {
        // Adds to go.mod whatever the source has come to import.
        go.arg("-mod=mod").env("GOWORK", "off");
    }
    match run(go.arg("-o").arg(&output)) {
        Err(error) if error.to_string().contains("build constraints exclude all Go files") => {
            Err(error).help("that package needs cgo or an operating system; use a pure Go one")
        }
        built => built.map(|()| output),
    }
}

/// Go writes a tool into its cache in place, and a file that is open for writing cannot be run. So
/// builds that found it missing together would fail each other with "text file busy".
fn cache_go_tool(sdk: &Path) -> anyhow::Result<()> {
    let _one_at_a_time = lock(sdk)?;
    run(GO.command(sdk).args(["tool", "-n", "wasm-build"]))
}

pub fn typescript(dir: &Path, main: &str, work: &Path) -> anyhow::Result<Output> {
    NODE.require()?;
    let sdk = sdk::unpack("js", JS_TOOLCHAIN, JS_SDK, |tools| {
        NPM.require()?;
        run(NPM.command(tools).arg("ci").args(NPM_FLAGS)).context("cannot install componentize-js")
    })?;
    sdk::once(&sdk.join("prepared"), || {
        run(NODE.command(&sdk).arg("prepare.js")).context("cannot prepare the JavaScript engine")
    })?;
    install_packages(dir, work).context("cannot install its dependencies")?;
    run(NODE.command(work).arg(sdk.join("build.js")).arg(dir.join(main)).arg(work))?;

    let project = Some(Files::read(&work.join("root"))?);
    Ok(Output { wasm: work.join("snapshot.component.wasm"), project })
}

/// Runs `npm install`, which takes seconds even with nothing to do, unless neither what the project
/// asks for nor what npm has installed has changed since it last did.
fn install_packages(dir: &Path, work: &Path) -> anyhow::Result<()> {
    let state = || {
        let files = ["package.json", "package-lock.json", "node_modules/.package-lock.json"];
        files.map(|name| fs::read(dir.join(name)).unwrap_or_default()).concat()
    };
    let installed = work.join("installed");
    if !dir.join("package.json").exists() || fs::read(&installed).is_ok_and(|old| old == state()) {
        return Ok(());
    }
    NPM.require()?;
    run(NPM.command(dir).arg("install").args(NPM_FLAGS))?;
    Ok(fs::write(installed, state())?)
}
