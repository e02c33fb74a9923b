//! Builds and loads the test guests.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use driftwood_runtime::{Code, Engine, Files, module_hash, prepare};

pub static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
    // A fixed key, so that other processes and later runs can load what this one compiles.
    let engine = Engine::new().with_key(Default::default());
    let ticked = engine.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(1));
            ticked.tick();
        }
    });
    engine
});

pub fn wat(text: &str) -> Code {
    wat_with(text, &Files::default())
}

pub fn wat_with(text: &str, files: &Files) -> Code {
    let module = prepare(&wat::parse_str(text).unwrap(), files).unwrap();
    ENGINE.load(&ENGINE.compile(&module).unwrap()).unwrap()
}

/// Compiles a large module, unless the last run left the same one under this name.
pub fn artifact(name: &str, module: &[u8]) -> PathBuf {
    let path = scratch().join(format!("{name}.{}", ENGINE.fingerprint()));
    let _lock = lock(name);
    let kept = fs::read(&path).ok().and_then(|bytes| ENGINE.verify(bytes.into()).ok());
    if kept.is_none_or(|artifact| *artifact.module() != module_hash(module)) {
        let fresh = path.with_added_extension("new");
        fs::write(&fresh, ENGINE.compile(module).unwrap()).unwrap();
        fs::rename(fresh, &path).unwrap();
    }
    path
}

pub fn load(name: &str, wasm: &[u8], files: &Files) -> Code {
    map(&artifact(name, &prepare(wasm, files).unwrap()))
}

pub fn map(artifact: &Path) -> Code {
    // SAFETY: it was made by `artifact`, which only ever renames a new file over it.
    unsafe { ENGINE.map_trusted(fs::File::open(artifact).unwrap()) }.unwrap()
}

/// Builds a Go package, given relative to the guests' sources, as `driftwood build` would.
pub fn go(package: &str) -> Vec<u8> {
    let sdk = sources().join("../../../../sdk/go");
    // A tool cannot be run while another test is still writing it into Go's cache.
    let caching = lock("wasm-build");
    Command::new("go").current_dir(&sdk).args(["tool", "-n", "wasm-build"]).output().unwrap();
    drop(caching);

    let mut go = Command::new("go");
    go.current_dir(sdk);
    go_output(go.args(["tool", "wasm-build"]).arg(sources().join(package)), package)
}

/// Builds the tests of a package of Go's standard library, as it is installed.
pub fn go_tests(package: &str) -> Vec<u8> {
    let mut go = Command::new("go");
    go.current_dir(sources()).env("GOOS", "wasip1").env("GOARCH", "wasm");
    go_output(go.args(["test", "-c", "-buildvcs=false", package]), package)
}

fn go_output(go: &mut Command, package: &str) -> Vec<u8> {
    let name = format!("go-{}.wasm", package.replace(['/', '.'], ""));
    let (output, _lock) = (scratch().join(&name), lock(&name));
    run(go.arg("-o").arg(&output));
    fs::read(output).unwrap()
}

pub fn c(source: &str) -> Vec<u8> {
    let tools = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.deps/known-issues");
    assert!(tools.join(".complete").exists(), "run `make test-deps` first");
    let (cache, _lock) = (tools.join("zig-cache"), lock(source));
    let output = scratch().join(source).with_extension("wasm");
    let mut cc = Command::new(tools.join("bin/python"));
    cc.args(["-m", "ziglang", "cc", "--target=wasm32-wasi", "-O2", "-o"])
        .arg(&output)
        .arg(sources().join(source));
    run(cc.env("ZIG_GLOBAL_CACHE_DIR", &cache).env("ZIG_LOCAL_CACHE_DIR", &cache));
    fs::read(output).unwrap()
}

pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout.into_owned()
}

pub fn sources() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/guests")
}

fn scratch() -> PathBuf {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("runtime");
    fs::create_dir_all(&dir).unwrap();
    dir
}

fn lock(name: &str) -> File {
    let file = File::create(scratch().join(format!("{name}.lock"))).unwrap();
    file.lock().unwrap();
    file
}

/// `guest.py`, as componentize-py compiles it.
pub fn python() -> Vec<u8> {
    component("guest.py", |tools| {
        let mut command = Command::new("python3");
        command
            .arg(tools.join("python/bin/componentize-py"))
            .env("PYTHONPATH", tools.join("python"));
        command.args(["-d", "wit", "-w", "python", "componentize", "guest"]);
        command
    })
}

/// `guest.js`, as componentize-js compiles it.
pub fn javascript() -> Vec<u8> {
    component("guest.js", |tools| {
        let mut command = Command::new(tools.join("node_modules/.bin/componentize-js"));
        command.args(["--wit", "wit", "--world-name", "javascript", "guest.js"]);
        command
    })
}

/// No two builds are the same, so one is kept until its sources change, and its machine code with it.
fn component(source: &str, compiler: impl FnOnce(&Path) -> Command) -> Vec<u8> {
    let tools = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.deps/components");
    assert!(tools.join(".complete").exists(), "run `make componentizers` first");
    let (dir, _lock) = (scratch().join(source.replace('.', "-")), lock(source));
    let inputs = [
        (sources().join("components").join(source), dir.join(source)),
        (sources().join("components/world.wit"), dir.join("wit/world.wit")),
    ];
    let output = dir.join("guest.wasm");
    let modified = |path: &Path| fs::metadata(path).and_then(|file| file.modified()).ok();
    if inputs.iter().any(|(from, to)| fs::read(from).ok() != fs::read(to).ok())
        || modified(&output) < modified(&tools.join(".complete"))
    {
        _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(dir.join("wit")).unwrap();
        inputs.iter().for_each(|(from, to)| _ = fs::copy(from, to).unwrap());
        let wasi = tools.join("node_modules/@bytecodealliance/jco/lib/wit/builtin/0.2.12");
        run(Command::new("cp").arg("-R").arg(wasi).arg(dir.join("wit/deps")));
        run(compiler(&tools).arg("-o").arg(&output).current_dir(&dir));
    }
    fs::read(output).unwrap()
}
