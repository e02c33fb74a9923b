//! Finds the servers that are not ours: BookKeeper and ZooKeeper.
//!
//! A release has them in `lib/driftwood`, and `make deps` puts them in `.deps`. Both are looked for beside
//! this binary and in each directory above it, unless `DRIFTWOOD_DEPS` names the place.

use std::env;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use driftwood_tls::Credentials;
use rustix::process::{Signal, geteuid, set_parent_process_death_signal};

use crate::report::failure;
use crate::security::Security;

const OLDEST_JAVA: u32 = 17;

/// A JVM with BookKeeper and ZooKeeper on its class path, ready for more options and a main class.
pub fn java() -> anyhow::Result<Command> {
    let mut java = Command::new(find_java()?);
    // Java encodes the names of files as the locale says, and without one turns all but ASCII into `?`.
    java.env("LC_ALL", "C.UTF-8");
    // Our jar replaces a class of ZooKeeper's, and `*` lists jars in no particular order.
    let plugins = find("jars/driftwood-plugins.jar")?;
    let class_path = env::join_paths([&plugins, &plugins.with_file_name("*")])
        .with_context(|| format!("{} cannot be on Java's class path", plugins.display()))?;
    java.arg("-cp").arg(class_path).args([
        // A server that limps on without memory is worse than a dead one.
        "-XX:+ExitOnOutOfMemoryError",
        // These counters live in a mapped file, and a busy disk would stall every collection.
        "-XX:-UsePerfData",
        "-Dorg.slf4j.simpleLogger.showDateTime=true",
        "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
        "-Dorg.slf4j.simpleLogger.showShortLogName=true",
    ]);
    Ok(java)
}

/// The `ssl.` settings that ZooKeeper's server and its Java client share.
pub fn zookeeper_tls(tls: &Credentials) -> [(&'static str, String); 8] {
    [
        ("keyStore.location", tls.identity_file().display().to_string()),
        ("keyStore.type", "PEM".into()),
        ("trustStore.location", tls.authority_file().display().to_string()),
        ("trustStore.type", "PEM".into()),
        ("enabledProtocols", "TLSv1.3".into()),
        // Java's own handshakes take so much CPU that clients who redial in an election prolong it.
        ("sslProvider", "OPENSSL".into()),
        ("clientAuth", "need".into()),
        // It would look a client's address up in reverse, which says nothing about membership.
        ("clientHostnameVerification", "false".into()),
    ]
}

/// Turns this process into `server`, so that its pid is the worker's. Returns only on failure.
pub fn exec(mut server: Command) -> anyhow::Result<()> {
    Err(server.exec()).with_context(|| format!("cannot run {}", server.get_program().display()))
}

/// `driftwood node SUBCOMMAND`, to run beside the server that this process is about to become.
pub fn companion(subcommand: &str, security: &Security) -> anyhow::Result<Command> {
    let mut companion = Command::new(env::current_exe().context("cannot find this binary")?);
    companion.args(["node", subcommand, &format!("--server-pid={}", std::process::id())]);
    if let Some(tls) = security.tls() {
        companion.arg("--certs").arg(tls.dir());
        companion.args(security.own_tls().is_none().then_some("--tls-for-stores-only"));
    }
    Ok(companion)
}

/// The flag that every [`companion`] is given.
#[derive(Debug, clap::Args)]
pub struct Companion {
    #[arg(long)]
    server_pid: u32,
}

impl Companion {
    /// Has this process killed when the thread that spawned it ends, and returns the server's pid.
    pub fn follow_server(&self) -> anyhow::Result<u32> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(parent_id() == self.server_pid, "the server has ended already");
        Ok(self.server_pid)
    }
}

fn find(file: &str) -> anyhow::Result<PathBuf> {
    let exe = env::current_exe().context("cannot tell where this binary is")?;
    let places: Vec<PathBuf> = match env::var_os("DRIFTWOOD_DEPS") {
        Some(deps) => vec![std::path::absolute(deps)?],
        None => exe.ancestors().skip(1).flat_map(trusted_places).collect(),
    };
    places.iter().map(|deps| deps.join(file)).find(|path| path.exists()).ok_or_else(|| {
        failure(
            format!("the replicated stores' servers are not installed: {file} was not found"),
            "use the binary in a release's tarball, or run `make deps` in Driftwood's source tree \
             and name its .deps with DRIFTWOOD_DEPS",
        )
    })
}

fn trusted_places(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let installed = trusted(dir, "lib").and_then(|lib| trusted(&lib, "driftwood"));
    trusted(dir, ".deps").into_iter().chain(installed)
}

/// `name` in `dir`, unless another user has left it where anybody may write, as in /tmp.
fn trusted(dir: &Path, name: &str) -> Option<PathBuf> {
    let deps = dir.join(name);
    let (is_public, owner) =
        (dir.metadata().ok()?.mode() & 0o002 != 0, deps.symlink_metadata().ok()?.uid());
    (!is_public || [0, geteuid().as_raw()].contains(&owner)).then_some(deps)
}

fn find_java() -> anyhow::Result<PathBuf> {
    let java = match env::var_os("JAVA_HOME").filter(|home| !home.is_empty()) {
        Some(home) => PathBuf::from(home).join("bin/java"),
        None => "java".into(),
    };
    let problem = match Command::new(&java).arg("-fullversion").output() {
        Err(error) => format!("cannot be run: {error}"),
        Ok(output) => match major_version(&String::from_utf8_lossy(&output.stderr)) {
            Some(major) if major < OLDEST_JAVA => "is too old".to_owned(),
            _ => return Ok(java),
        },
    };
    Err(failure(
        format!("BookKeeper and ZooKeeper need Java, and `{}` {problem}", java.display()),
        format!(
            "install a JDK of version {OLDEST_JAVA} or later, on the PATH or in JAVA_HOME; a \
             cluster on one machine can do without, if started without --replicated"
        ),
    ))
}

/// Reads `openjdk full version "17.0.15+6"`.
fn major_version(banner: &str) -> Option<u32> {
    banner.split('"').nth(1)?.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
}
