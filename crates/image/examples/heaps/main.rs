//! Measures capturing and restoring large heaps. Use `taskset` to choose the cores.
//!
//! ```text
//! cargo run --release -p driftwood-image --example heaps -- capture
//! cargo run --release -p driftwood-image --example heaps -- restore --programs 133
//! cargo run --release -p driftwood-image --example heaps -- restore --programs 1 --cold
//! ```

mod capture;
mod harness;
#[path = "../../tests/image/memory.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod memory;
mod restore;

use std::time::Duration;

use clap::{Parser, Subcommand};
use driftwood_image::Mode;

#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Subcommand)]
enum Command {
    /// One program, checkpointed again and again.
    Capture(capture::Args),
    /// Many programs, restored at once from a local cache.
    Restore(restore::Args),
}

#[derive(clap::Args, Clone, Copy)]
struct Shape {
    #[arg(long, global = true, default_value_t = 200)]
    memory_mb: usize,
    /// How many neighbouring pages are touched together.
    #[arg(long, global = true, default_value_t = 4)]
    run_pages: usize,
    /// `fastest`, `eager` or `portable`.
    #[arg(long, global = true, default_value = "fastest", value_parser = mode)]
    mode: Mode,
}

fn mode(name: &str) -> Result<Mode, &'static str> {
    match name {
        "fastest" => Ok(Mode::Fastest),
        "eager" => Ok(Mode::Eager),
        "portable" => Ok(Mode::Portable),
        _ => Err("no such mode"),
    }
}

fn cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec.try_into().unwrap(), time.tv_nsec.try_into().unwrap())
}

/// A line of `/proc/self/status`.
fn status(field: &str) -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find(|line| line.starts_with(field)).unwrap().to_owned()
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    format!("p50 {:.1?}, p99 {:.1?}, max {:.1?}", at(50), at(99), at(100))
}

fn main() {
    let Args { command, shape } = Args::parse();
    match command {
        Command::Capture(args) => capture::run(&args, shape),
        Command::Restore(args) => restore::run(&args, shape),
    }
}
