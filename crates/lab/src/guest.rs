//! Builds the repository's guests on demand.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::client::Client;
use crate::once_per_run;

/// What a harness is written in.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    /// In `harness/`
    #[default]
    Go,
    /// In `harness-python/`
    Python,
    /// In `harness-typescript/`
    Typescript,
    /// In `harness-c/`: a bare relay, with no heap, whose cost on a cluster is Driftwood's own
    C,
    /// That relay with a heap, which it rewrites and verifies as the others do
    CHeap,
}

impl Language {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Go => "go",
            Self::Python => "python",
            Self::Typescript => "typescript",
            Self::C => "c",
            Self::CHeap => "c-heap",
        }
    }
}

/// The root of the source tree that the lab was built from.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("crates/lab is two deep")
}

/// Where guests are kept, and by default clusters: on a real disk, unlike `/tmp` on many machines.
pub(crate) fn scratch() -> Result<PathBuf> {
    let dir = repository().join("target/lab");
    fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    Ok(dir)
}

/// Where `driftwood build` is told to install its tools, which then outlive `cargo clean`.
pub fn toolchains() -> PathBuf {
    repository().join(".deps/toolchains")
}

/// Runs `driftwood build` on a project, given relative to the repository, and returns its module.
pub fn build_project(client: &Client, project: &str) -> Result<PathBuf> {
    let output = client.cli(&["build", &repository().join(project).to_string_lossy()])?;
    Ok(output
        .trim_end()
        .strip_prefix("built ")
        .context("cannot read the output of `build`")?
        .into())
}

/// Builds a Go package, given relative to the repository, as a WASI 0.1 module.
pub fn build_wasm(package: &str) -> Result<PathBuf> {
    build_wasm_with(package, "wasm", &[])
}

fn build_wasm_with(package: &str, extension: &str, flags: &[&str]) -> Result<PathBuf> {
    build(package, extension, || {
        let sdk = repository().join("sdk/go");
        // One caller at a time puts the tool into Go's cache, where it cannot be run while it is written.
        let lock = File::create(scratch()?.join("wasm-build.lock"))?;
        lock.lock()?;
        // The build reports what is wrong with Go.
        _ = Command::new("go").current_dir(&sdk).args(["tool", "-n", "wasm-build"]).output();

        let mut go = Command::new("go");
        go.current_dir(sdk)
            .args(["tool", "wasm-build"])
            .arg(repository().join(package))
            .args(flags);
        Ok(go)
    })
}

/// Builds the harness that is an agent on OpenAI's SDK, as `target/lab/sdk-agents/LANGUAGE.wasm`.
pub(crate) fn build_sdk_agent(client: &Client, language: Language) -> Result<PathBuf> {
    once_per_run(&format!("sdk-agent-{}", language.name()), || {
        let built = match language {
            Language::Go => build_wasm_with("crates/lab/harness", "sdk.wasm", &["-tags", "sdk"])?,
            Language::Python => build_project(client, &gather_python_agent()?.to_string_lossy())?,
            Language::Typescript => build_project(client, "crates/lab/harness-typescript-sdk")?,
            Language::C | Language::CHeap => anyhow::bail!("there is no agent on an SDK in C"),
        };
        let folder = scratch()?.join("sdk-agents");
        fs::create_dir_all(&folder)?;
        let module = folder.join(language.name()).with_extension("wasm");
        fs::copy(built, &module)?;
        Ok(module)
    })
}

/// A Python project cannot import from outside its folder.
fn gather_python_agent() -> Result<PathBuf> {
    let (lab, project) = (repository().join("crates/lab"), scratch()?.join("harness-python-sdk"));
    fs::create_dir_all(&project)?;
    for (from, to) in [("chain.py", "chain.py"), ("heap.py", "heap.py"), ("main.py", "harness.py")]
    {
        fs::copy(lab.join("harness-python").join(from), project.join(to))?;
    }
    for name in ["driftwood.toml", "main.py", "requirements.txt"] {
        fs::copy(lab.join("harness-python-sdk").join(name), project.join(name))?;
    }
    Ok(project)
}

/// Builds a Go package, given relative to the repository, for this machine.
pub fn build_native(package: &str) -> Result<PathBuf> {
    build(package, "bin", || {
        let mut go = Command::new("go");
        go.current_dir(repository().join(package)).env("CGO_ENABLED", "0");
        go.args(["build", "-buildvcs=false", "-trimpath"]);
        Ok(go)
    })
}

/// Builds the `main.c` in a folder, given relative to the repository, as a WASI 0.1 module or for this machine.
pub fn build_c(folder: &str, is_wasm: bool) -> Result<PathBuf> {
    build(folder, if is_wasm { "wasm" } else { "bin" }, || {
        let tools = repository().join(".deps/known-issues");
        ensure!(tools.join(".complete").exists(), "Zig is missing; run `make test-deps`");
        let (mut zig, cache) = (Command::new(tools.join("bin/python")), tools.join("zig-cache"));
        zig.args(["-m", "ziglang", "cc", "-O2", "-s"])
            .args(is_wasm.then_some("--target=wasm32-wasi"));
        zig.env("ZIG_GLOBAL_CACHE_DIR", &cache).env("ZIG_LOCAL_CACHE_DIR", &cache);
        zig.arg(repository().join(folder).join("main.c"));
        Ok(zig)
    })
}

/// Even finding that there is nothing to do takes Go a second, for which every other test would wait.
fn build(
    package: &str,
    extension: &str,
    compiler: impl FnOnce() -> Result<Command>,
) -> Result<PathBuf> {
    let name = format!("{}.{extension}", package.replace('/', "-"));
    once_per_run(&name, || {
        let output = scratch()?.join(&name);
        let mut compiler = compiler()?;
        let built = compiler.arg("-o").arg(&output).output().with_context(|| {
            format!("cannot build {package}; is {} installed?", compiler.get_program().display())
        })?;
        let complaint = String::from_utf8_lossy(&built.stderr);
        ensure!(built.status.success(), "cannot build {package}:\n{complaint}");
        Ok(output)
    })
}
