//! The harness, the servers and the checker agree with each other when nothing is in between.

use driftwood_lab::{Language, Load, Workload};

#[test]
fn native_harnesses_break_no_promise_with_bursts_and_slow_readers() -> anyhow::Result<()> {
    let workload = Workload {
        burst: 3,
        slow_reader_share: 0.5,
        slow_reader_pause_ms: 200,
        ..Workload::light(4)
    };
    let load = Load::start_natively(workload, Language::Go, None)?;
    load.wait_until("a bit of everything", |counts| {
        counts.turns >= 20 && counts.tool_attempts > 0 && counts.acks > 0 && counts.pongs > 0
    })?;
    load.finish().map(drop)
}
