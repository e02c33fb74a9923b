//! Building a Python project. The scripts in `sdk/python` do all but the rewriting of Wasm.
//!
//! ```text
//! install.py   dependencies, resolved for WebAssembly     skipped if they have not changed
//! extension    each compiled module, made fit to link     skipped once done
//! build.py     the interpreter, with libraries loaded     skipped if those are the same
//! c_library    its local time and its files, corrected    these four are skipped if build.py was
//! interpreter  its checks of recursion, made to work
//! arity        its calls of extensions, made to fit
//! here         the libraries' files
//! ```

mod arity;
mod c_library;
mod compat;
mod extension;
mod interpreter;
mod libc;
mod library;
mod numbers;
mod patch;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anstream::eprintln;
use anyhow::Context;
use driftwood_runtime::{Files, attach_files};

use self::extension::Origin;
use super::embedded::{PYTHON_SDK, PYTHON_TOOLCHAIN};
use super::tool::{PYTHON, run, run_with_notes};
use super::{Output, sdk};

/// componentize-py links every file on the search path whose name ends like this.
const LINKED: &str = ".cpython-314-wasm32-wasi.so";

/// What `install.py` calls an extension that it has compiled.
const FROM_SOURCE: &str = ".wasm32-wasip1.so";

pub fn compile(dir: &Path, work: &Path) -> anyhow::Result<Output> {
    PYTHON.require()?;
    let sdk = sdk::unpack("python", PYTHON_TOOLCHAIN, PYTHON_SDK, |tools| {
        let install = "-m pip install --quiet --upgrade --target=packages -r toolchain.txt";
        run(PYTHON.command(tools).args(install.split(' ')))
            .context("cannot install componentize-py")
    })?;
    let script = |name| run_with_notes(PYTHON.command(dir).arg(sdk.join(name)).args([dir, work]));
    script("install.py")?;
    convert_extensions(&work.join("root/0"))?;
    for (name, text) in
        [("arrays", include_str!("arrays.wat")), ("stacks", include_str!("stacks.wat"))]
    {
        fs::write(work.join(format!("root/0/_driftwood_{name}{LINKED}")), wat::parse_str(text)?)?;
    }
    script("build.py")?;

    let mut project = Files::default();
    project.insert_tree("app", &work.join("root/app"))?;
    Ok(Output { wasm: finish_interpreter(work)?, project: Some(project) })
}

/// Returns the path of the component, which has every file but the project's.
fn finish_interpreter(work: &Path) -> anyhow::Result<PathBuf> {
    let (saved, output) = (work.join("interpreter.wasm"), work.join("component.wasm"));
    let changed_at = |path: &Path| fs::metadata(path)?.modified();
    // The corrections are part of this binary.
    let made_from = format!("{:?}", (changed_at(&saved)?, changed_at(&std::env::current_exe()?)?));
    let stamp = work.join("finished");
    if output.exists() && fs::read_to_string(&stamp).is_ok_and(|it| it == made_from) {
        return Ok(output);
    }
    fs::write(&stamp, "")?;
    let component = c_library::correct(&fs::read(saved)?)?;
    let component = interpreter::correct(&component)?;
    let mut component = arity::adapt_calls(&component)?;
    attach_files(&mut component, &read_libraries(&work.join("root"))?);
    fs::write(&output, component)?;
    fs::write(stamp, made_from)?;
    Ok(output)
}

fn convert_extensions(packages: &Path) -> anyhow::Result<()> {
    for path in shared_libraries(packages)? {
        let relative = path.strip_prefix(packages)?.to_string_lossy();
        if relative.ends_with(LINKED) {
            continue;
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let module = name.split('.').next().unwrap_or_default();
        let package = relative.split(['/', '.']).next().unwrap_or_default();
        let origin = if name.ends_with(FROM_SOURCE) { Origin::Wasi } else { Origin::Emscripten };
        match extension::convert(&fs::read(&path)?, origin, package) {
            Ok(converted) => {
                fs::write(packages.join(format!("_driftwood_compat{LINKED}")), compat::library())?;
                if extension::needs_numbers(&converted)? {
                    let path = packages.join(format!("_driftwood_numbers{LINKED}"));
                    fs::write(path, numbers::library())?;
                }
                fs::write(path.with_file_name(format!("{module}{LINKED}")), converted)?;
            }
            Err(reason) => {
                let reason = format!("`{relative}` is left out, because {reason:#}");
                eprintln!("note: {reason}");
                leave_out(&path.with_file_name(format!("{module}.py")), &reason)?;
            }
        }
        fs::remove_file(&path)?;
    }
    Ok(())
}

/// Does what `leave_out` in `install.py` does.
fn leave_out(path: &Path, reason: &str) -> anyhow::Result<()> {
    let reason = serde_json::to_string(reason)?;
    let source = format!("from _driftwood.absent import LeftOut\n\nraise LeftOut({reason})\n");
    match fs::File::create_new(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        file => Ok(std::io::Write::write_all(&mut file?, source.as_bytes())?),
    }
}

fn shared_libraries(dir: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.extend(shared_libraries(&entry.path())?);
        } else if entry.path().extension().is_some_and(|extension| extension == "so") {
            found.push(entry.path());
        }
    }
    Ok(found)
}

/// Extensions are linked already. An import has only to find a file of the right name.
fn read_libraries(root: &Path) -> anyhow::Result<Files> {
    let mut files = Files::default();
    for name in ["0", "1", "python"] {
        files.insert_tree(name, &root.join(name))?;
    }
    for path in shared_libraries(&root.join("0"))? {
        files.insert(path.strip_prefix(root)?.to_string_lossy(), Vec::new());
    }
    Ok(files)
}
