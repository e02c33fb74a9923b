//! What nodes take for granted: processes, time, the network and chance.
//!
//! A thread holds one world at a time, so its parts are reached through plain functions.

pub mod chance;
pub mod datagrams;
mod kernel;
pub mod moments;
pub mod net;
mod pipe;
mod verdict;

pub use kernel::{
    Host, Pid, allow_time, at, current, now, pause, schedule_turn, sleep, spawn, spawn_in, timeout,
};
pub use verdict::{Timeline, tally, tally_many, violate};

use crate::Report;

/// Runs `main` as the process [`Pid::OUTSIDE`], until it ends or a promise is broken.
pub fn run(seed: u64, main: impl Future<Output = ()> + Send + 'static) -> Report {
    chance::reset(seed);
    verdict::open();
    net::reset();
    datagrams::reset();
    let elapsed = kernel::run(main);
    moments::clear_waiters();
    Report { elapsed, ..verdict::close() }
}

/// Ends a process as `kill -9` does: its peers are told.
pub fn kill(pid: Pid) {
    net::close_all(pid);
    kernel::kill(pid);
}

/// Ends a process along with its machine, which sends no packet before `until`.
pub fn cut_power(pid: Pid, until: std::time::Duration) {
    net::vanish(pid, until);
    kernel::kill(pid);
}
