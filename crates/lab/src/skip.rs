//! Tests that need more of the machine than it allows.

use std::io::{Write, stderr};
use std::{env, thread};

use anyhow::{Result, ensure};

/// Says that the calling test is skipped. Unlike `eprintln!`, this is shown for a test that passes.
///
/// It fails instead where `.ci/run` has found that the machine allows everything.
pub fn skip(why: &str) -> Result<()> {
    ensure!(env::var_os("DRIFTWOOD_TEST_NO_SKIPS").is_none(), "it would be skipped: {why}");
    Ok(writeln!(stderr(), "SKIPPED {}: {why}", thread::current().name().unwrap_or("a test"))?)
}
