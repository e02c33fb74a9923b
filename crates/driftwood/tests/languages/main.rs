//! Harnesses in Go, Python and TypeScript, from `driftwood new` to a stream that outlives faults.

mod ageing;
mod calls;
mod chat;
mod closed_port;
mod closed_requests;
mod coding_agent;
mod dev;
mod endings;
mod fetch;
mod files;
mod go;
mod in_process;
mod manual;
mod project;
mod python;
mod refusals;
#[allow(dead_code, reason = "shared with the runtime's tests")]
#[path = "../../../runtime/tests/runtime/rig.rs"]
mod rig;
mod scripts;
mod streams;
mod turn;
mod turns;
mod typescript;
mod upgrades;
mod wildcards;
mod workloads;

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");
