//! Rescues of programs that are bound to fail from every moment which has all that they confirmed.

use std::io::Write;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::egress::{answer, request, server};
use crate::forks::paused_rescue;
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

/// Dooms one program after another, until one has answered the `turn` in time. Returns its name.
fn failed_after(
    cluster: &Cluster,
    turn: impl Fn(&str, &mut User) -> Result<Option<String>>,
) -> Result<String> {
    let mut tries = 0;
    wait::until("a turn that is answered before the timer", || {
        tries += 1;
        let name = format!("a{tries}");
        let mut user = User::connect(&cluster.start("probe", &name, &[])?, "anchor-0")?;
        user.ask("count")?;
        let answer = turn(&name, &mut user)?;
        await_state(cluster, &name, "failed")?;
        Ok(answer.as_deref() == Some("2"))
    })?;
    Ok(format!("a{tries}"))
}

fn await_last_second(cluster: &Cluster, name: &str) -> Result<()> {
    wait::until("its last second", || Ok(cluster.cli(&["logs", name])?.contains("last second")))
}

#[test]
fn a_rescue_has_the_only_turn_that_came_just_before_a_fatal_timer() -> Result<()> {
    let cluster = cluster("")?;
    let name = failed_after(&cluster, |name, user| {
        user.ask("doom")?;
        await_last_second(&cluster, name)?;
        Ok(user.ask("count").ok())
    })?;
    let forked = cluster.cli(&["fork", &name, "--name", "b"])?;
    assert_eq!(User::connect(&cluster.program("b")?, "anchor-0")?.ask("count")?, "3", "{forked}");
    Ok(())
}

#[test]
fn a_rescue_has_a_long_turn_that_was_answered_just_before_a_fatal_timer() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let name = failed_after(&cluster, |name, user| {
        for command in ["doom".to_owned(), format!("count-after http://{address}/")] {
            user.0.write(tungstenite::Message::text(command))?;
        }
        user.0.flush()?;
        user.receive()?;
        let (call, _) = request(&listener)?;
        await_last_second(&cluster, name)?;
        Ok(answer(call).and_then(|()| user.receive()).ok())
    })?;
    let forked = cluster.cli(&["fork", &name, "--name", "b"])?;
    assert_eq!(User::connect(&cluster.program("b")?, "anchor-0")?.ask("count")?, "3", "{forked}");
    Ok(())
}

#[test]
fn a_paused_rescue_of_a_program_with_no_state_handler_does_not_begin_within_its_panic() -> Result<()>
{
    let cluster = cluster("env.STATE = 'unaware'")?;
    let name = failed_after(&cluster, |name, user| {
        user.ask("doom panic")?;
        await_last_second(&cluster, name)?;
        Ok(user.ask("count").ok())
    })?;
    assert_eq!(paused_rescue(&cluster, &name, "b")?.ask("count")?, "3");
    Ok(())
}

#[test]
fn a_rescue_has_a_turn_that_was_answered_after_a_fatal_timer_of_under_a_second_was_set()
-> Result<()> {
    let cluster = cluster("")?;
    let name = failed_after(&cluster, |_, user| {
        Ok(user.ask("doom-soon").and_then(|_| user.ask("count")).ok())
    })?;
    assert_eq!(paused_rescue(&cluster, &name, "b")?.ask("count")?, "3");
    Ok(())
}

#[test]
fn a_rescue_has_a_finished_message_that_came_in_one_piece_with_the_one_that_set_a_fatal_timer()
-> Result<()> {
    let cluster = cluster("")?;
    let name = failed_after(&cluster, |_, user| {
        for command in ["print first", "doom-soon", "count"] {
            user.0.write(tungstenite::Message::text(command))?;
        }
        user.0.flush()?;
        Ok((0..3).map(|_| user.receive().ok()).fold(None, |_, answer| answer))
    })?;
    assert_eq!(paused_rescue(&cluster, &name, "b")?.ask("count")?, "3");
    Ok(())
}

#[test]
fn a_paused_rescue_does_not_begin_within_a_panic_if_the_last_turn_waited_for_a_timer() -> Result<()>
{
    let cluster = cluster("")?;
    let name = failed_after(&cluster, |name, user| {
        user.ask("doom panic")?;
        await_last_second(&cluster, name)?;
        Ok(user.ask("count-slowly").ok())
    })?;
    let mut user = paused_rescue(&cluster, &name, "b")?;
    deploy(&cluster, "")?;
    cluster.cli(&["upgrade", "b"])?;
    assert_eq!(user.ask("count")?, "3");
    Ok(())
}

/// `paused` has counted once, and fails as soon as it loses a user.
fn with_a_paused_rescue() -> Result<(Cluster, User)> {
    with_a_paused_rescue_after("", |_| Ok(()))
}

fn with_a_paused_rescue_after(
    rules: &str,
    last_turn: impl FnOnce(&mut User) -> Result<()>,
) -> Result<(Cluster, User)> {
    let cluster = cluster(&format!("env.DEPARTURES = 'http://127.0.0.1:1/'\n{rules}"))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask("count")?;
    last_turn(&mut user)?;
    let mut other = User::connect(&program, "anchor-0")?;
    other.send("exit 3")?;
    await_state(&cluster, "a", "failed")?;
    let user = paused_rescue(&cluster, "a", "paused")?;
    Ok((cluster, user))
}

#[test]
fn a_fork_of_a_paused_rescue_is_paused() -> Result<()> {
    let (cluster, mut first) = with_a_paused_rescue()?;
    await_state(&cluster, "paused", "sleeping")?;
    assert_eq!(first.ask("count")?, "2");
    let mut user = paused_rescue(&cluster, "paused", "twin")?;
    assert_eq!(user.ask("count")?, "3");
    cluster.cli(&["replay", "twin"])?;
    move_then_crash(&cluster, "twin")?;
    assert_eq!([user.ask("count")?, first.ask("count")?], ["4", "3"]);
    Ok(())
}

#[test]
fn a_paused_programs_wall_clock_stands_still_until_it_has_new_code() -> Result<()> {
    let (cluster, mut user) = with_a_paused_rescue()?;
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
    let (cluster, _user) = with_a_paused_rescue()?;
    assert!(cluster.cli(&["upgrade", "paused"])?.contains("It is paused"));
    assert!(cluster.cli(&["upgrade", "--app", "probe"])?.contains("paused is still paused"));
    deploy(&cluster, "")?;
    assert!(!cluster.cli(&["upgrade", "paused"])?.contains("It is paused"));
    Ok(())
}

#[test]
fn a_paused_rescue_whose_new_code_only_fails_can_go_back_to_its_pause() -> Result<()> {
    let (cluster, mut user) = with_a_paused_rescue()?;
    assert_eq!(user.ask("count")?, "2");
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    cluster.cli(&["upgrade", "paused"])?;
    cluster.cli(&["release", "paused"])?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "paused", "failed")?;

    // The new code has spoilt the count.
    let mut user = paused_rescue(&cluster, "paused", "back")?;
    assert_eq!([user.ask("count")?, user.ask("env FAIL_AFTER")?], ["3", ""]);
    deploy(&cluster, "")?;
    cluster.cli(&["upgrade", "back"])?;
    assert_eq!(user.ask("count")?, "4");
    Ok(())
}

#[test]
fn a_rescue_that_would_fail_before_it_could_be_upgraded_is_paused() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    for command in ["doom", "count"] {
        user.0.write(tungstenite::Message::text(command))?;
    }
    user.0.flush()?;
    await_state(&cluster, "a", "failed")?;
    assert_eq!(paused_rescue(&cluster, "a", "b")?.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_rescue_that_is_paused_in_the_middle_of_a_turn_can_be_upgraded() -> Result<()> {
    let ((listener, address), mut call) = (server()?, None);
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let (cluster, mut user) = with_a_paused_rescue_after(&rule, |user| {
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
    let (cluster, mut user) = with_a_paused_rescue_after(&rule, |_| Ok(()))?;
    user.send(&format!("count-after http://{address}/pay"))?;
    wait::until("the call", || Ok(cluster.cli(&["inspect", "paused"])?.contains("/pay")))?;
    deploy(&cluster, &rule)?;
    cluster.cli(&["upgrade", "paused", "--wait", "30"])?;
    assert!(user.receive()?.starts_with("403"));
    assert_eq!(user.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_paused_rescue_never_waits_for_room_on_its_parents_connections() -> Result<()> {
    let (_listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'tcp://{address}'");
    let dial = |user: &mut User| user.ask(&format!("dial {address}")).map(drop);
    let (cluster, mut user) = with_a_paused_rescue_after(&rule, dial)?;
    for _ in 0..2 {
        for _ in 0..40 {
            assert_eq!(user.ask(&format!("write {}", "x".repeat(10_000)))?, "");
        }
        move_then_crash(&cluster, "paused")?;
    }
    Ok(())
}

#[test]
fn a_paused_rescue_that_has_failed_is_no_obstacle_to_releasing_an_app() -> Result<()> {
    let (cluster, mut user) = with_a_paused_rescue()?;
    user.send("exit 3")?;
    await_state(&cluster, "paused", "failed")?;
    cluster.cli(&["release", "--app", "probe"]).map(drop)
}

/// The bug is open: see `journal/bugs/state-that-no-fork-can-have.md`.
#[test]
fn expected_failure_a_program_that_confirms_its_fatal_message_is_rescued() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'tcp://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("dial {address}"))?;
    user.ask("consume")?;
    let (mut queue, _) = listener.accept()?;
    queue.write_all(b"last-word\n")?;
    await_state(&cluster, "a", "failed")?;
    let refusal = refusal(&cluster, &["fork", "a", "--name", "b"]);
    assert!(refusal.contains("lack inputs that were answered"), "{refusal}");
    Ok(())
}
