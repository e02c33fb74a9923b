//! Lets a test mount file systems that nothing else sees.

use std::process::{Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};

const INSIDE: &str = "DRIFTWOOD_TEST_MAY_MOUNT";

/// Runs the current test again in namespaces in which it may mount, and `test` there.
pub fn with_own_mounts(test: fn() -> Result<()>) -> Result<()> {
    if env::var_os(INSIDE).is_some() {
        return test();
    }
    let unshare = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", "--map-root-user", "--mount"]);
        unshare
    };
    if !unshare().args(["mount", "-t", "tmpfs", "none", "/mnt"]).status()?.success() {
        return crate::skip("this machine allows no mounts in a user namespace");
    }
    let name = thread::current().name().context("the test has no name")?.to_owned();
    let mut again = unshare();
    again.arg(env::current_exe()?).args(["--exact", &name]).env(INSIDE, "");
    let output = again.stderr(Stdio::inherit()).output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    ensure!(output.status.success() && report.contains(" 1 passed"), "{report}");
    Ok(())
}
