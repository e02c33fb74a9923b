//! The command line: commands for people and scripts, and an entry point for each role of node.
//!
//! This crate owns flags, processes and what gets printed. It makes no decision about programs.

// The standard `println!` panics if its reader has left, as `head` does. `anstream`'s does not.
#![cfg_attr(not(test), warn(clippy::print_stdout, clippy::print_stderr))]

pub mod cache;
pub mod cluster_file;
pub mod commands;
pub mod discovery;
pub mod disk_space;
pub mod local;
pub mod logging;
pub mod metrics;
pub mod node;
pub mod ports;
pub mod probe;
pub mod project;
#[cfg(test)]
mod reference;
mod replacement;
pub mod report;
pub mod security;
pub mod servers;
pub mod solo;
mod terminal;
