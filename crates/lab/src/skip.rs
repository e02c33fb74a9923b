//! Tests that need more of the machine than it allows.

use std::io::{Write, stderr};
use std::thread;

use anyhow::Result;

/// Says that the calling test is skipped. Unlike `eprintln!`, this is shown for a test that passes.
pub fn skip(why: &str) -> Result<()> {
    Ok(writeln!(stderr(), "SKIPPED {}: {why}", thread::current().name().unwrap_or("a test"))?)
}
