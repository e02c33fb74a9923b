//! Lets a test mount file systems that nothing else sees.

use std::process::{Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;

const INSIDE: &str = "DRIFTWOOD_TEST_MAY_MOUNT";

/// Runs the current test again in namespaces in which it may mount, and `test` there.
pub fn with_own_mounts(test: fn() -> Result<()>) -> Result<()> {
    let user = geteuid().as_raw().to_string();
    if let Ok(outside) = env::var(INSIDE) {
        ensure!(user == outside, "as another user, it would take the ports of other tests");
        return test();
    }
    let unshare = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", "--map-current-user", "--keep-caps", "--mount"]);
        unshare
    };
    if !unshare().args(["mount", "-t", "tmpfs", "none", "/mnt"]).status()?.success() {
        return crate::skip("this machine allows no mounts in a user namespace");
    }
    let name = thread::current().name().context("the test has no name")?.to_owned();
    let mut again = unshare();
    again.arg(env::current_exe()?).args(["--exact", &name]).env(INSIDE, user);
    let output = again.stderr(Stdio::inherit()).output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success() && report.contains(" 1 passed"), "{report}");
    Ok(())
}
