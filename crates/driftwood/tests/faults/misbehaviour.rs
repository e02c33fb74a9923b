//! Peers and neighbours that misbehave.

use std::process::Command;

use anyhow::Result;
use driftwood_lab::{Hostiles, Load, Options, Workload, guest, wait};

use crate::{cluster, deploy_wasm, inspect};

/// Also holds the record and its audit to each other: as it is it passes, and with a line cut it fails.
#[test]
fn models_that_break_off_and_users_who_stop_reading_or_vanish_break_no_promise() -> Result<()> {
    let record = tempfile::NamedTempFile::new()?;
    let cluster = cluster().up()?;
    let workload = Workload {
        model_cut_share: 0.3,
        vanish_share: 0.3,
        slow_reader_share: 0.5,
        slow_reader_pause_ms: 1000,
        ..Workload::light(4)
    };
    let options = Options { record: Some(record.path().into()), ..Options::default() };
    let load = Load::start_with(&cluster, workload, &options)?;
    for (round, executor) in [(1, "executor-0"), (2, "executor-1")] {
        load.wait_until("broken answers and lost users", |counts| {
            counts.failed_turns >= 4 * round && counts.guest_errors >= 4 * round
        })?;
        cluster.kill(executor)?;
        load.wait_until_served()?;
        cluster.restart(executor)?;
    }
    load.finish()?;

    let script = guest::repository().join("crates/lab/audit.py");
    let audit = || Command::new("python3").arg(&script).arg(record.path()).output();
    let verdict = audit()?;
    assert!(verdict.status.success(), "{verdict:?}");
    let text = std::fs::read_to_string(&record)?;
    let event = text.lines().find(|line| line.contains(r#"{\"delta\""#)).expect("an event");
    std::fs::write(&record, text.replacen(&format!("{event}\n"), "", 1))?;
    assert!(String::from_utf8(audit()?.stdout)?.contains("in order: messages from"));
    Ok(())
}

mod as_shipped {
    use super::*;

    #[test]
    fn hostile_guests_harm_no_neighbour_through_a_failover_and_a_drain_and_can_be_stopped()
    -> Result<()> {
        let cluster = cluster().as_shipped().up()?;
        let load = Load::start(&cluster, Workload::light(2))?;
        let hostiles = Hostiles::start(&cluster)?;
        load.wait_until("a few turns", |counts| counts.turns >= 8)?;
        assert!(
            load.programs().iter().all(|name| cluster.program(name).is_ok_and(|it| it.epoch == 1))
        );
        cluster.kill("executor-0")?;
        load.wait_until_served()?;
        cluster.restart("executor-0")?;
        cluster.drain("executor-1")?;
        load.wait_until_served()?;
        hostiles.finish()?;
        load.finish().map(drop)
    }
}

/// The first backtrace would be too long for the connection to the controller, once it was JSON, and
/// the second for the worker's own channel.
#[test]
fn a_guest_that_traps_in_functions_with_huge_names_fails_at_once_and_alone() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    for (app, function) in [("escapes", r"\01".repeat(190_000)), ("long", "f".repeat(300_000))] {
        let module = format!(
            r#"(module (memory (export "memory") 1)
                (func $down (@name "{function}") (param i32)
                    (if (local.get 0) (then (call $down (i32.sub (local.get 0) (i32.const 1)))))
                    unreachable)
                (func (export "_start") (call $down (i32.const 60))))"#
        );
        deploy_wasm(&cluster, app, &wat::parse_str(module)?, "")?;
        // It may have failed before this returns.
        _ = cluster.command().args(["start", app, "--name", app]).output()?;
        wait::until("a verdict or a second try", || {
            let program = cluster.program(app)?;
            Ok(program.state == "failed" || program.epoch > 1)
        })?;
        let program = cluster.program(app)?;
        assert_eq!((&*program.state, program.epoch), ("failed", 1));
        let outcome = serde_json::to_string(&inspect(&cluster, app)?.program.outcome)?;
        assert!(outcome.contains("unreachable") && outcome.contains("  19: "), "{outcome:.999}");
    }
    Ok(())
}
