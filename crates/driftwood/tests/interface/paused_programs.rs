//! Forks and rewound programs whose clocks stand still.

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::egress::{answer, request, server};
use crate::rewinds::{json_of, last_turn, visit};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash};

fn paused_fork(cluster: &Cluster, parent: &str, name: &str, more: &[&str]) -> Result<User> {
    let forked = cluster.cli(&[&["fork", parent, "--name", name], more].concat())?;
    assert!(forked.contains("It is paused"), "{forked}");
    visit(cluster, name)
}

#[test]
fn a_fork_of_a_program_that_a_timer_has_killed_is_paused_before_the_panic_and_takes_new_code()
-> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("count")?;
    user.ask("doom panic")?;
    await_state(&cluster, "a", "failed")?;
    let mut user = paused_fork(&cluster, "a", "b", &[])?;
    assert_eq!(user.ask("count")?, "2");
    deploy(&cluster, "env.MENDED = '1'")?;
    cluster.cli(&["upgrade", "b"])?;
    cluster.cli(&["release", "b"])?;
    assert_eq!(user.ask("count")?, "3");
    Ok(())
}

#[test]
fn a_timers_turn_that_a_rewind_leaves_behind_runs_again_only_after_a_release() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("poll http://{address}/pay"))?;
    request(&listener)?;
    let rewound = json_of(&cluster, &["rewind", "a", "--before", "3"])?;
    assert!(rewound["paused"] == true && rewound["effects"][0]["method"] == "POST", "{rewound}");
    assert_eq!(visit(&cluster, "a")?.ask("count")?, "1");
    let turn = last_turn(&cluster, "a")?;
    cluster.cli(&["release", "a"])?;
    wait::until("the timer's turn", || {
        Ok(json_of(&cluster, &["inspect", "a"])?["last_turn"]["turn"].as_u64() > Some(turn))
    })
}

#[test]
fn a_paused_fork_that_is_released_sends_its_own_calls_and_none_of_its_parents() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut first = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    first.send(&format!("post http://{address}/parents"))?;
    let _call = request(&listener)?;
    let mut user = paused_fork(&cluster, "a", "b", &["--paused"])?;
    user.send(&format!("count-after http://{address}/own"))?;
    wait::until("the call", || Ok(cluster.cli(&["inspect", "b"])?.contains("/own")))?;
    cluster.cli(&["release", "b"])?;
    let (socket, sent) = request(&listener)?;
    assert!(sent.contains("/own"), "{sent}");
    answer(socket)?;
    assert!(user.receive()? == "1" && user.ask("posted")?.starts_with("424"));
    Ok(())
}

/// `paused` has counted once, and fails as soon as it loses a user.
fn with_a_paused_fork() -> Result<(Cluster, User)> {
    with_a_paused_fork_after("", |_| Ok(()))
}

fn with_a_paused_fork_after(
    rules: &str,
    last_turn: impl FnOnce(&mut User) -> Result<()>,
) -> Result<(Cluster, User)> {
    let cluster = cluster(&format!("env.DEPARTURES = 'http://127.0.0.1:1/'\n{rules}"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask("count")?;
    last_turn(&mut user)?;
    let paused = paused_fork(&cluster, "a", "paused", &["--paused"])?;
    cluster.remove("a")?;
    Ok((cluster, paused))
}

#[test]
fn a_fork_of_a_paused_fork_is_paused() -> Result<()> {
    let (cluster, mut first) = with_a_paused_fork()?;
    await_state(&cluster, "paused", "sleeping")?;
    assert_eq!(first.ask("count")?, "2");
    let mut user = paused_fork(&cluster, "paused", "twin", &[])?;
    assert_eq!(user.ask("count")?, "3");
    cluster.cli(&["replay", "twin"])?;
    move_then_crash(&cluster, "twin")?;
    assert_eq!([user.ask("count")?, first.ask("count")?], ["4", "3"]);
    Ok(())
}

#[test]
fn a_paused_programs_wall_clock_stands_still_until_it_has_new_code() -> Result<()> {
    let (cluster, mut user) = with_a_paused_fork()?;
    let before: u64 = user.ask("wall")?.parse()?;
    await_state(&cluster, "paused", "sleeping")?;
    move_then_crash(&cluster, "paused")?;
    // Each reading adds a nanosecond.
    assert!(user.ask("wall")?.parse::<u64>()? <= before + 1);

    let real = std::time::UNIX_EPOCH.elapsed()?.as_millis();
    deploy(&cluster, "")?;
    cluster.cli(&["upgrade", "paused"])?;
    assert!(user.ask("wall")?.parse::<u128>()? >= real);
    Ok(())
}

#[test]
fn an_upgrade_that_leaves_a_program_paused_says_so() -> Result<()> {
    let (cluster, _user) = with_a_paused_fork()?;
    assert!(cluster.cli(&["upgrade", "paused"])?.contains("It is paused"));
    assert!(cluster.cli(&["upgrade", "--app", "probe"])?.contains("paused is still paused"));
    deploy(&cluster, "")?;
    assert!(!cluster.cli(&["upgrade", "paused"])?.contains("It is paused"));
    Ok(())
}

#[test]
fn a_paused_fork_whose_new_code_only_fails_can_go_back_to_its_pause() -> Result<()> {
    let (cluster, mut user) = with_a_paused_fork()?;
    assert_eq!(user.ask("count")?, "2");
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    cluster.cli(&["upgrade", "paused"])?;
    cluster.cli(&["release", "paused"])?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "paused", "failed")?;

    // The new code has spoilt the count.
    let mut user = paused_fork(&cluster, "paused", "back", &["--before", "upgrade"])?;
    assert_eq!([user.ask("count")?, user.ask("env FAIL_AFTER")?], ["3", ""]);
    deploy(&cluster, "")?;
    cluster.cli(&["upgrade", "back"])?;
    assert_eq!(user.ask("count")?, "4");
    Ok(())
}

#[test]
fn a_fork_that_is_paused_in_the_middle_of_a_turn_can_be_upgraded() -> Result<()> {
    let ((listener, address), mut call) = (server()?, None);
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let (cluster, mut user) = with_a_paused_fork_after(&rule, |user| {
        user.send(&format!("count-after http://{address}/"))?;
        request(&listener).map(|it| call = Some(it))
    })?;
    assert_eq!(user.ask("count")?, "2");
    cluster.cli(&["replay", "paused"])?;
    move_then_crash(&cluster, "paused")?;
    deploy(&cluster, &rule)?;
    cluster.cli(&["upgrade", "paused", "--wait", "30"])?;
    assert_eq!(user.ask("count")?, "3");
    Ok(())
}

#[test]
fn a_turn_that_waits_for_a_paused_programs_call_does_not_prevent_its_upgrade() -> Result<()> {
    let (_listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let (cluster, mut user) = with_a_paused_fork_after(&rule, |_| Ok(()))?;
    user.send(&format!("count-after http://{address}/pay"))?;
    wait::until("the call", || Ok(cluster.cli(&["inspect", "paused"])?.contains("/pay")))?;
    deploy(&cluster, &rule)?;
    cluster.cli(&["upgrade", "paused", "--wait", "30"])?;
    assert!(user.receive()?.starts_with("403"));
    assert_eq!(user.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_paused_fork_never_waits_for_room_on_its_parents_connections() -> Result<()> {
    let (_listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'tcp://{address}'");
    let dial = |user: &mut User| user.ask(&format!("dial {address}")).map(drop);
    let (cluster, mut user) = with_a_paused_fork_after(&rule, dial)?;
    for _ in 0..2 {
        for _ in 0..40 {
            assert_eq!(user.ask(&format!("write {}", "x".repeat(10_000)))?, "");
        }
        move_then_crash(&cluster, "paused")?;
    }
    Ok(())
}

#[test]
fn a_paused_fork_that_has_failed_is_no_obstacle_to_releasing_an_app() -> Result<()> {
    let (cluster, mut user) = with_a_paused_fork()?;
    user.send("exit 3")?;
    await_state(&cluster, "paused", "failed")?;
    cluster.cli(&["release", "--app", "probe"]).map(drop)
}

#[test]
fn a_busy_handler_is_told_that_its_program_is_paused_and_can_give_its_state_all_the_same()
-> Result<()> {
    let be_busy = |user: &mut User| user.ask("busy yes").map(drop);
    let (cluster, mut user) = with_a_paused_fork_after("env.STATE = 'heeds-pauses'", be_busy)?;
    deploy(&cluster, "")?;
    cluster.cli(&["upgrade", "paused", "--wait", "30"])?;
    assert_eq!(user.ask("count")?, "2");
    Ok(())
}
