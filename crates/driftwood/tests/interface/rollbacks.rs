//! Rollouts that outlive their command, `driftwood rollback`, and canaries.

use anyhow::Result;
use driftwood_lab::{guest, wait};
use serde_json::json;

use crate::alarms::now_ms;
use crate::egress::{answer, request, server};
use crate::long_sleep;
use crate::rewinds::{json_of, visit};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

#[test]
fn a_busy_program_is_listed_and_takes_the_revision_after_the_command_has_returned() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("busy yes")?], ["1", ""]);
    deploy(&cluster, "env.CODE = 'new'")?;
    let report = json_of(&cluster, &["upgrade", "--app", "probe", "--wait", "1"])?;
    assert_eq!((&report["up_to_date"], &report["waiting"][0]["name"]), (&json!(0), &json!("a")));

    user.ask("busy no")?;
    wait::until("the new code", || Ok(user.ask("env CODE")? == "new"))?;
    assert_eq!(user.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_rollback_brings_back_programs_that_a_message_or_a_timer_has_killed_at_their_urls() -> Result<()>
{
    let cluster = cluster("")?;
    let programs = ["a", "b", "c"].map(|name| cluster.start("probe", name, &[]));
    let programs = programs.into_iter().collect::<Result<Vec<_>>>()?;
    deploy(&cluster, "env.CODE = 'bad'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    let mut users = Vec::new();
    for (program, last) in programs.iter().zip(["exit 3", "doom-soon", "env CODE"]) {
        let mut user = User::connect(program, "anchor-0")?;
        assert_eq!(user.ask("count")?, "1");
        user.send(last)?;
        users.push(user);
    }
    ["a", "b"].iter().try_for_each(|name| await_state(&cluster, name, "failed"))?;
    let counts = &json_of(&cluster, &["apps"])?[0]["revisions"];
    assert_eq!(*counts, json!([{"revision": 2, "programs": 3, "failed": 2}]));

    assert!(refusal(&cluster, &["rollback", "probe"]).contains("--keep-state"));
    let report = json_of(&cluster, &["rollback", "probe", "--keep-state"])?;
    assert_eq!([&report["up_to_date"], &report["rewound"]], [3, 2]);
    assert_eq!([users[2].receive()?, users[2].ask("env CODE")?], ["bad", ""]);
    for program in &programs {
        let mut user = User::connect(program, "anchor-0")?;
        assert_eq!([user.ask("count")?, user.ask("env CODE")?], ["2", ""]);
        assert_eq!(json_of(&cluster, &["inspect", &program.name])?["held"], false);
    }
    Ok(())
}

#[test]
fn code_that_a_rollback_removes_gets_neither_a_due_alarm_nor_a_user_who_keeps_trying() -> Result<()>
{
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    deploy(&cluster, "env.FATAL = 'yes'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    let due_ms = now_ms() + 2_000;
    _ = user.ask(&format!("alarms 1 {due_ms} 0")).and_then(|_| user.send("count"));
    await_state(&cluster, "a", "failed")?;
    // On a slow machine the alarm is what has killed it, and goes with that turn.
    let is_alarm_pending = !cluster.cli(&["logs", "a"])?.contains("rang");
    wait::until("the alarm to be due", || Ok(now_ms() > due_ms))?;

    let count = || Ok(User::connect(&program, "anchor-0").and_then(|mut it| it.ask("count")).ok());
    let report = std::thread::scope(|scope| {
        let retrying = scope.spawn(|| wait::for_value("an answer", wait::TIMEOUT, count));
        let report = json_of(&cluster, &["rollback", "probe", "--keep-state"]);
        retrying.join().expect("it does not panic").and(report)
    })?;
    assert_eq!([&report["up_to_date"], &report["rewound"]], [1, 1]);
    wait::until("the alarm", || {
        Ok(!is_alarm_pending || cluster.cli(&["logs", "a"])?.contains("rang"))
    })?;
    assert_eq!(count()?, Some((3 + u8::from(is_alarm_pending)).to_string()));
    Ok(())
}

#[test]
fn a_program_whose_state_the_old_code_refuses_turns_its_users_away_and_can_still_be_rewound()
-> Result<()> {
    let cluster = cluster("env.STATE = 'refuses'")?;
    cluster.start("probe", "a", &[])?;
    assert_eq!(visit(&cluster, "a")?.ask("count")?, "1");
    deploy(&cluster, "env.FATAL = 'yes'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    visit(&cluster, "a")?.send("count")?;
    await_state(&cluster, "a", "failed")?;

    assert!(refusal(&cluster, &["rollback", "probe", "--keep-state"]).contains("--rewind"));
    await_state(&cluster, "a", "failed")?;
    assert!(visit(&cluster, "a").is_err());
    cluster.cli(&["rollback", "probe", "--rewind"])?;
    assert_eq!(visit(&cluster, "a")?.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_call_that_new_code_makes_as_it_takes_over_does_not_pause_the_old_code() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    cluster.start("probe", "a", &[])?;
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    cluster.cli(&["upgrade", "a"])?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "a", "failed")?;
    cluster.cli(&["rollback", "probe", "--rewind"])?;
    assert_eq!(json_of(&cluster, &["inspect", "a"])?["held"], false);
    Ok(())
}

#[test]
fn a_rollback_that_has_kept_a_spoilt_state_can_be_followed_by_one_that_rewinds() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    cluster.start("probe", "a", &[])?;
    assert_eq!(visit(&cluster, "a")?.ask("count")?, "1");
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    cluster.cli(&["upgrade", "a"])?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "a", "failed")?;

    // The new code had spoilt its count as it took over.
    for (flag, count) in [("--keep-state", "0"), ("--rewind", "2")] {
        cluster.cli(&["rollback", "probe", flag])?;
        let mut user = visit(&cluster, "a")?;
        assert_eq!([user.ask("count")?, user.ask("env FAIL_AFTER")?], [count, ""]);
    }
    Ok(())
}

#[test]
fn a_rewinding_rollback_finds_the_moment_of_an_upgrade_that_recovery_no_longer_keeps() -> Result<()>
{
    let cluster = long_sleep::cluster("")?;
    for (name, command) in [("plain", "env CODE"), ("filed", "write-file /tmp/f old")] {
        let mut user = User::connect(&cluster.start("probe", name, &[])?, "anchor-0")?;
        assert_eq!([user.ask("count")?, user.ask(command)?], ["1", ""]);
    }
    deploy(&cluster, "env.CODE = 'bad'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    for name in ["plain", "filed"] {
        let mut user = visit(&cluster, name)?;
        assert_eq!([user.ask("count")?, user.ask("write-file /tmp/f spoilt")?], ["2", ""]);
    }
    for name in ["plain", "filed"] {
        long_sleep::await_long_sleep(&cluster, name)?;
        assert!(json_of(&cluster, &["inspect", name])?["history"]["refuge"].is_null());
    }

    let report = json_of(&cluster, &["rollback", "probe", "--rewind"])?;
    assert!(report["rewound"] == 2 && report["turns_left_behind"].as_u64() >= Some(4), "{report}");
    move_then_crash(&cluster, "filed")?;
    for name in ["plain", "filed"] {
        let mut user = visit(&cluster, name)?;
        assert_eq!([user.ask("count")?, user.ask("env CODE")?], ["2", ""]);
        assert_eq!(user.ask("read-file /tmp/f")? == "old", name == "filed");
    }
    assert_eq!(json_of(&cluster, &["rollback", "probe", "--rewind"])?["rewound"], 0);
    Ok(())
}

#[test]
fn programs_that_have_exited_since_their_upgrade_come_back_at_their_urls() -> Result<()> {
    let cluster = long_sleep::cluster("")?;
    let programs = ["early", "late", "named"].map(|name| cluster.start("probe", name, &[]));
    let programs = programs.into_iter().collect::<Result<Vec<_>>>()?;
    for program in &programs {
        assert_eq!(User::connect(program, "anchor-0")?.ask("count")?, "1");
    }
    deploy(&cluster, "env.CODE = 'bad'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    for program in &programs {
        if program.name != "early" {
            long_sleep::await_long_sleep(&cluster, &program.name)?;
        }
        let mut user = User::connect(program, "anchor-0")?;
        assert_eq!(user.ask("count")?, "2");
        user.send("exit 0")?;
        await_state(&cluster, &program.name, "exited")?;
        assert!(User::connect(program, "anchor-0").is_err());
    }

    let rewound = json_of(&cluster, &["rewind", "named"])?;
    let mut user = User::connect(&programs[2], "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("env CODE")?], ["3", "bad"], "{rewound}");
    let report = json_of(&cluster, &["rollback", "probe", "--rewind"])?;
    assert!(report["rewound"] == 3 && report["held"] == json!(["early", "late"]), "{report}");
    move_then_crash(&cluster, "late")?;
    for program in &programs {
        let mut user = User::connect(program, "anchor-0")?;
        assert_eq!([user.ask("count")?, user.ask("env CODE")?], ["2", ""]);
    }
    wait::until("a green status", || Ok(json_of(&cluster, &["status"])?["problems"] == json!([])))
}

#[test]
fn a_rollback_to_code_that_only_a_later_program_has_run_is_refused_and_can_name_another()
-> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    deploy(&cluster, "env.CODE = 'between'")?;
    cluster.start("probe", "later", &[])?;
    deploy(&cluster, "env.CODE = 'bad'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;

    let refused = refusal(&cluster, &["rollback", "probe", "--keep-state"]);
    assert!(refused.contains("from revision 1") && refused.contains("--to"), "{refused}");
    assert_eq!(user.ask("env CODE")?, "bad");
    let report = cluster.cli(&["rollback", "probe", "--keep-state", "--to", "1"])?;
    assert!(
        report.contains("revision 1 is current") && report.contains("2 up to date"),
        "{report}"
    );
    assert_eq!([user.ask("count")?, user.ask("env CODE")?], ["2", ""]);
    Ok(())
}

#[test]
fn a_canary_that_has_failed_is_promoted_only_by_force() -> Result<()> {
    let cluster = cluster("")?;
    let names = ["a", "b", "c", "d"];
    names.iter().try_for_each(|name| cluster.start("probe", name, &[]).map(drop))?;
    let (project, module) = (tempfile::tempdir()?, guest::build_wasm("crates/lab/probe")?);
    let manifest = format!("name = 'probe'\nmodule = {module:?}\nenv.CODE = 'new'");
    std::fs::write(project.path().join("driftwood.toml"), manifest)?;
    let path = project.path().to_string_lossy();
    assert!(refusal(&cluster, &["deploy", &path, "--canary", "0.5"]).contains("such as 5%"));
    assert!(cluster.cli(&["deploy", &path, "--canary", "50%"])?.contains("2 up to date"));

    let codes =
        || names.iter().map(|it| visit(&cluster, it)?.ask("env CODE")).collect::<Result<Vec<_>>>();
    let canary = names[codes()?.iter().position(|it| it == "new").expect("two have it")];
    visit(&cluster, canary)?.send("exit 3")?;
    await_state(&cluster, canary, "failed")?;
    assert!(refusal(&cluster, &["promote", "probe"]).contains("failed more often"));
    assert_eq!(json_of(&cluster, &["promote", "probe", "--force"])?["up_to_date"], 3);
    Ok(())
}
