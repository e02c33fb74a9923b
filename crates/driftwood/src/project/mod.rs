//! A harness's source: starting it from a template, and building it with its language's own tools.
//!
//! The repository's `sdk/` is embedded here, so an installed binary needs nothing beside it.

mod compile;
mod embedded;
mod files;
mod python;
mod sdk;
mod sources;
mod tool;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_controller::Manifest;
use driftwood_protocol::overlay::project_section;
use driftwood_runtime::{Files, attached_files};

pub use self::files::read_files;
pub use self::sources::Sources;
use crate::report::{Help, failure};

const MANIFEST: &str = "driftwood.toml";
/// Inside a project, for what a build leaves behind.
const WORK: &str = ".driftwood-build";

/// What a project is written in.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Language {
    /// A WASI 0.1 module
    Go,
    /// A component, made by componentize-py
    Python,
    /// A component, made by esbuild and componentize-js
    Typescript,
}

/// The files that tell a project's language. The first to exist counts.
const MARKERS: [(&str, Language); 4] = [
    ("go.mod", Language::Go),
    ("main.py", Language::Python),
    ("main.ts", Language::Typescript),
    ("main.js", Language::Typescript),
];

/// The engine's bindings see its memory as one `ArrayBuffer`, which can be no longer.
const MAX_JAVASCRIPT_MEMORY_BYTES: u64 = 2 << 30;

/// The file that the build of a TypeScript project attaches to its module.
const SCRIPT: &str = "driftwood-script.json";

fn language_of(dir: &Path) -> Option<(&'static str, Language)> {
    MARKERS.into_iter().find(|(name, _)| dir.join(name).exists())
}

/// Writes a working agent into `dir`, and returns the name of its app. Overwrites nothing.
pub fn create(dir: &Path, language: Language) -> anyhow::Result<String> {
    let (main, own, upgrade) = match language {
        Language::Go => ("main.go", embedded::GO_TEMPLATE, ""),
        Language::Python => ("main.py", embedded::PYTHON_TEMPLATE, embedded::PYTHON_UPGRADE),
        Language::Typescript => {
            ("main.ts", embedded::TYPESCRIPT_TEMPLATE, embedded::TYPESCRIPT_UPGRADE)
        }
    };
    let files = || own.iter().chain(embedded::EVERY_TEMPLATE);
    if let Some((taken, _)) = files().find(|(path, _)| dir.join(path).exists()) {
        let problem = format!("{} exists already", dir.join(taken).display());
        return Err(failure(problem, "name a new or empty directory"));
    }
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let name = app_name(&dir.canonicalize()?.file_name().unwrap_or_default().to_string_lossy());
    for (path, text) in files() {
        let text = text.replace("{name}", &name).replace("{main}", main);
        write(&dir.join(path), &text.replace("{upgrade}", upgrade))?;
    }
    Ok(name)
}

/// The manifest at or in `path`: its text, and what it says, with paths that work from here.
pub fn read_manifest(path: &Path) -> anyhow::Result<(String, Manifest)> {
    let path = if path.is_dir() { path.join(MANIFEST) } else { path.to_owned() };
    let cannot_read = || format!("cannot read {}", path.display());
    let bytes =
        fs::read(&path).with_context(cannot_read).help("`driftwood new` starts a project")?;
    let text = decode(&bytes).with_context(cannot_read).help("save it as UTF-8")?;
    let mut manifest: Manifest = text.parse().with_context(|| path.display().to_string())?;
    let dir = path.with_file_name("");
    if let Some((_, Language::Typescript)) = language_of(&dir) {
        check_javascript_memory(&path, &manifest)?;
    }
    manifest.module = dir.join(manifest.module);
    manifest.files = manifest.files.map(|files| dir.join(files));
    Ok((text, manifest))
}

/// Windows' tools begin a file with a mark, and PowerShell writes UTF-16.
fn decode(bytes: &[u8]) -> anyhow::Result<String> {
    if let Some((units, [])) = bytes.strip_prefix(b"\xff\xfe").map(<[u8]>::as_chunks) {
        let units = units.iter().copied().map(u16::from_le_bytes);
        return Ok(char::decode_utf16(units).collect::<Result<_, _>>()?);
    }
    Ok(str::from_utf8(bytes)?.trim_start_matches('\u{feff}').to_owned())
}

/// As `read_manifest`, for a project whose module must be there.
pub fn read_built(path: &Path) -> anyhow::Result<(String, Manifest)> {
    let (text, manifest) = read_manifest(path)?;
    fs::metadata(&manifest.module)
        .with_context(|| format!("cannot read {}", manifest.module.display()))
        .help("`driftwood build` makes it; `module` is relative to the manifest")?;
    // A module may have been moved away from its source.
    // One that cannot be read is refused later.
    let has_file = |name: &str| {
        let files = attached_files(&fs::read(&manifest.module).unwrap_or_default());
        files.is_ok_and(|files| BTreeMap::from(files).contains_key(name))
    };
    if is_beyond_its_engine(manifest.memory_bytes, has_file) {
        check_javascript_memory(path, &manifest)?;
    }
    Ok((text, manifest))
}

/// Whether a module is JavaScript that cannot use so much.
pub fn is_beyond_its_engine(memory_bytes: u64, has_file: impl FnOnce(&str) -> bool) -> bool {
    memory_bytes > MAX_JAVASCRIPT_MEMORY_BYTES && has_file(SCRIPT)
}

fn check_javascript_memory(path: &Path, manifest: &Manifest) -> anyhow::Result<()> {
    if manifest.memory_bytes > MAX_JAVASCRIPT_MEMORY_BYTES {
        let problem = format!("{}: TypeScript cannot use more than 2 GiB", path.display());
        return Err(failure(problem, "set `memory` to \"2GiB\" or less"));
    }
    Ok(())
}

/// Builds the project in `dir`, and returns the module's path, which its manifest gives.
pub fn build(dir: &Path) -> anyhow::Result<PathBuf> {
    let (_, Manifest { module, .. }) = read_manifest(dir)?;
    let Some((marker, language)) = language_of(dir) else {
        let problem = format!("{} has no go.mod, main.py, main.ts or main.js", dir.display());
        return Err(failure(problem, "compile any other language to WASI yourself, and deploy it"));
    };

    let dir = dir.canonicalize()?;
    let work = dir.join(WORK);
    let _one_build_at_a_time = lock(&work)?;
    write(&work.join(".gitignore"), "*\n")?;
    let output = match language {
        Language::Go => compile::go(&dir, &work).map(|wasm| Output { wasm, project: None }),
        Language::Python => python::compile(&dir, &work),
        Language::Typescript => compile::typescript(&dir, marker, &work),
    };
    let output = output.with_context(|| format!("cannot build {}", dir.display()))?;
    publish(output, &module).with_context(|| format!("cannot write {}", module.display()))?;
    Ok(module)
}

/// What a language's tools have made.
struct Output {
    wasm: PathBuf,
    /// An interpreter's scripts, which are kept apart from it so that an edit is quick to deploy.
    project: Option<Files>,
}

/// Puts the module in place at once, so that a concurrent `deploy` never reads half of it.
fn publish(Output { wasm, project }: Output, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to.with_file_name(""))?;
    let beside = to.with_added_extension("partial");
    fs::copy(&wasm, &beside)?;
    match project {
        Some(files) => {
            File::options()
                .append(true)
                .open(&beside)?
                .write_all(&project_section(&files.into()))?;
        }
        None => fs::remove_file(wasm)?,
    }
    fs::rename(beside, to)
}

/// The nearest thing to `text` that can name an app.
fn app_name(text: &str) -> String {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let mut name = words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-");
    name.truncate(64);
    if name.is_empty() { "agent".into() } else { name }
}

/// Creates `dir`, and waits to be the only process that works in it.
fn lock(dir: &Path) -> anyhow::Result<File> {
    let locked = fs::create_dir_all(dir)
        .and_then(|()| File::create(dir.join("lock")))
        .and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot write in {}", dir.display()))
}

fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::write(path, text))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use driftwood_runtime::attach_files;

    use super::*;

    #[test]
    fn a_project_in_any_directory_has_a_valid_manifest() {
        let parent = tempfile::tempdir().unwrap();
        for (dir, name) in [("my agent!", "my-agent"), (".x.y", "x-y"), ("\"日本\"", "agent")] {
            let dir = parent.path().join(dir);
            assert_eq!(create(&dir, Language::Python).unwrap(), name);
            let manifest = fs::read_to_string(dir.join(MANIFEST)).unwrap();
            assert_eq!(manifest.parse::<Manifest>().unwrap().name, name);
        }
    }

    #[test]
    fn a_typescript_module_without_its_source_cannot_have_more_than_2_gib_either() {
        let dir = tempfile::tempdir().unwrap();
        let manifest = "name = 'agent'\nmodule = 'agent.wasm'\nmemory = '3GiB'";
        fs::write(dir.path().join(MANIFEST), manifest).unwrap();
        let read_with = |name: &str| {
            let (mut wasm, mut files) = (wat::parse_str("(module)").unwrap(), Files::default());
            files.insert(name, "{}");
            attach_files(&mut wasm, &files);
            fs::write(dir.path().join("agent.wasm"), wasm).unwrap();
            read_built(dir.path())
        };
        read_with("other.json").unwrap();
        let error = read_with(SCRIPT).unwrap_err().to_string();
        assert!(error.contains("cannot use more than 2 GiB"), "{error}");
    }

    #[test]
    fn a_manifest_is_read_as_windows_saves_it() {
        let dir = tempfile::tempdir().unwrap();
        let text = "\u{feff}name = 'agent'\r\nmodule = 'agent.wasm'\r\n";
        for bytes in [Vec::from(text), text.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
            fs::write(dir.path().join(MANIFEST), bytes).unwrap();
            assert_eq!(read_manifest(dir.path()).unwrap().1.name, "agent");
        }
    }

    #[test]
    fn a_new_project_overwrites_nothing() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("main.go"), "mine").unwrap();
        let error = create(dir.path(), Language::Go).unwrap_err().to_string();
        assert!(error.contains("main.go exists already"), "{error}");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}
