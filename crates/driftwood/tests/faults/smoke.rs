//! `workloads/smoke.json`: a kill, some moves and a pause, on both kinds of store.

use anyhow::Result;
use driftwood_lab::{Options, Target, Workload, guest};

use crate::cluster;

fn play_smoke(replicated: bool) -> Result<()> {
    let workload = Workload::read(guest::repository().join("workloads/smoke.json"))?;
    let target = Target::Local(cluster().as_shipped().replicated(replicated).insecure(false));
    let report = driftwood_lab::run(workload, target, &Options::default())?;
    assert!(report.passed, "{report}");
    assert!(report.checked.tool_drops > 0 && report.checked.acks > 0, "{report}");
    Ok(())
}

mod as_shipped {
    use super::*;

    #[test]
    fn the_smoke_workload_breaks_no_promise_on_embedded_stores() -> Result<()> {
        play_smoke(false)
    }

    #[test]
    fn the_smoke_workload_breaks_no_promise_on_replicated_stores() -> Result<()> {
        play_smoke(true)
    }
}

#[test]
fn a_fault_on_one_worker_has_one_victim_and_the_run_settles() -> Result<()> {
    let mut workload = Workload { duration_s: 8.0, ..Workload::light(4) };
    workload.faults = serde_json::from_str(
        r#"[{"at_s": 1, "do": "kill", "role": "worker", "count": 1, "for_s": 6}]"#,
    )?;
    let target = Target::Local(cluster().set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500"));
    let report = driftwood_lab::run(workload, target, &Options::default())?;
    assert!(report.passed, "{report}");
    let json = serde_json::to_value(&report)?;
    assert_eq!(json["faults"][0]["victims"], 1, "{report}");
    assert!(json["settled"]["roles"]["executor"]["cpu_s"].as_f64() > Some(0.0), "{report}");
    Ok(())
}
