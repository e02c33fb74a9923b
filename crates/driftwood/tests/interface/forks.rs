//! `driftwood fork`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};

use anyhow::Result;
use driftwood_lab::{Cluster, Program, Role, wait};
use serde_json::Value;

use crate::egress::{answer, key_of, request, server};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

fn fork(cluster: &Cluster, parent: &str, name: &str) -> Result<Program> {
    Ok(serde_json::from_str(&cluster.cli(&[
        "fork",
        parent,
        "--name",
        name,
        "--release",
        "--json",
    ])?)?)
}

pub fn paused_rescue(cluster: &Cluster, parent: &str, name: &str) -> Result<User> {
    let forked = cluster.cli(&["fork", parent, "--name", name])?;
    assert!(forked.contains("It is paused"), "{forked}");
    User::connect(&cluster.program(name)?, "anchor-0")
}

#[test]
fn a_fork_has_its_parents_past_and_none_of_its_connections_effects_keys_or_draws() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let parent = cluster.start("probe", "parent", &[])?;
    let mut user = User::connect(&parent, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("hoard 20")?], ["1", "20"]);
    user.ask("draw")?;
    let post = format!("post http://{address}/");
    user.send(&post)?;
    let (socket, first) = request(&listener)?;

    let children = [fork(&cluster, "parent", "one")?, fork(&cluster, "parent", "two")?];
    assert!(refusal(&cluster, &["fork", "parent", "--name", "one"]).contains("already"));
    answer(socket)?;
    assert_eq!(user.receive()?, "200 ok");
    move_then_crash(&cluster, "one")?;

    let mut users = vec![user];
    for child in &children {
        assert_ne!(child.urls, parent.urls);
        let mut user = User::connect(child, "anchor-0")?;
        assert!(user.ask("posted")?.starts_with("424"), "the parent's effect has not failed here");
        users.push(user);
    }
    let (mut keys, mut draws) = (BTreeSet::from([key_of(&first).to_owned()]), BTreeSet::new());
    for user in &mut users {
        assert_eq!([user.ask("count")?, user.ask("hoard 0")?], ["2", "20"]);
        draws.extend(user.ask("draw")?.split(' ').map(str::to_owned));
        // Had a fork sent the first effect again, that would come here.
        user.send(&post)?;
        let (socket, request) = request(&listener)?;
        keys.insert(key_of(&request).to_owned());
        answer(socket)?;
        assert_eq!(user.receive()?, "200 ok");
    }
    assert_eq!((keys.len(), draws.len()), (4, 9));
    Ok(())
}

#[test]
fn removing_a_parent_or_a_fork_never_harms_the_other() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("count")?;
    await_state(&cluster, "a", "sleeping")?;
    fork(&cluster, "a", "b")?;
    cluster.remove("b")?;
    assert_eq!(user.ask("count")?, "2");

    fork(&cluster, "a", "c")?;
    cluster.remove("a")?;
    let grandchild = fork(&cluster, "c", "d")?;
    cluster.cli(&["replay", "d"])?;
    cluster.remove("c")?;
    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    executors
        .iter()
        .try_for_each(|name| cluster.wipe(name).and_then(|()| cluster.restart(name)))?;
    assert_eq!(User::connect(&grandchild, "anchor-0")?.ask("count")?, "3");
    wait::until("a green status", || {
        let status: Value = serde_json::from_str(&cluster.cli(&["status", "--json"])?)?;
        Ok(status["problems"] == Value::Array(Vec::new()))
    })
}

#[test]
fn a_failed_program_is_forked_from_its_last_wait_before_the_fatal_input() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("count")?;
    await_state(&cluster, "a", "sleeping")?;
    assert_eq!(user.ask("count")?, "2");
    // It spoils its state, makes an effect, and panics however that turns out.
    user.send(&format!("poison http://{address}/pay?secret"))?;
    let (socket, sent) = request(&listener)?;
    answer(socket)?;
    await_state(&cluster, "a", "failed")?;

    let forked = cluster.cli(&["fork", "a", "--name", "b", "--json"])?;
    assert_eq!(serde_json::from_str::<Value>(&forked)?["held"], false);
    let effects = &serde_json::from_str::<Value>(&forked)?["effects"];
    let url = format!("http://{address}/pay");
    assert_eq!(*effects, serde_json::json!([{"key": key_of(&sent), "method": "POST", "url": url}]));
    let mut user = User::connect(&serde_json::from_str(&forked)?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "3");
    assert_eq!(cluster.program("a")?.state, "failed");
    move_then_crash(&cluster, "b")?;
    assert_eq!(user.ask("count")?, "4");
    Ok(())
}

#[test]
fn a_rescue_keeps_every_finished_turn_or_is_refused() -> Result<()> {
    let ((_listener, address), (_queues, queue)) = (server()?, server()?);
    let rules = format!("[[egress]]\nto = 'http://{address}'\n[[egress]]\nto = 'tcp://{queue}'");
    let cluster = cluster(&rules)?;
    // A fork loses its user at once. Only one of these may then make the call that it must.
    for (name, to) in [("allowed", &*address), ("refused", "127.0.0.1:1")] {
        let program = cluster.start("probe", name, &[("DEPARTURES", format!("http://{to}/"))])?;
        let mut user = User::connect(&program, "anchor-0")?;
        assert_eq!([user.ask("count")?, user.ask("count")?], ["1", "2"]);
        user.send("exit 3")?;
        await_state(&cluster, name, "failed")?;
    }
    let forked = cluster.cli(&["fork", "allowed", "--name", "a"])?;
    assert_eq!(User::connect(&cluster.program("a")?, "anchor-0")?.ask("count")?, "3");
    assert!(forked.contains("It is a copy of allowed from before"), "{forked}");

    assert_eq!(paused_rescue(&cluster, "refused", "b")?.ask("count")?, "3");

    // No pause helps one that writes as it fails.
    let program =
        cluster.start("probe", "loud", &[("DEPARTURES", "http://127.0.0.1:1/".into())])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask(&format!("dial {queue}"))?;
    user.send("last-word")?;
    await_state(&cluster, "loud", "failed")?;
    let refusal = refusal(&cluster, &["fork", "loud", "--name", "c"]);
    assert!(refusal.contains("when its connections break"), "{refusal}");
    Ok(())
}

#[test]
fn a_rescue_begins_before_the_fatal_turn_however_long_that_computes_or_sleeps() -> Result<()> {
    let cluster = cluster("")?;
    for fatal in ["crunch", "fuse"] {
        let mut user = User::connect(&cluster.start("probe", fatal, &[])?, "anchor-0")?;
        user.ask("count")?;
        user.send(fatal)?;
        await_state(&cluster, fatal, "failed")?;
        let rescue = fork(&cluster, fatal, &format!("after-{fatal}"))?;
        assert_eq!(User::connect(&rescue, "anchor-0")?.ask("count")?, "2");
    }
    Ok(())
}

#[test]
fn a_rescue_has_the_messages_that_came_in_one_piece_with_the_fatal_one() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    // The second outlasts a time slice.
    for command in ["count", "hoard 20", "count", "exit 3", "count"] {
        user.0.write(tungstenite::Message::text(command))?;
    }
    user.0.flush()?;
    await_state(&cluster, "a", "failed")?;
    let mut user = User::connect(&fork(&cluster, "a", "b")?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "3");
    move_then_crash(&cluster, "b")?;
    assert_eq!(user.ask("count")?, "4");
    Ok(())
}

#[test]
fn a_rescue_has_every_message_that_was_confirmed_to_a_server_or_is_refused() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'tcp://{address}'"))?;
    for (name, last_piece) in [("apart", "fuse\n"), ("together", "count\nexit 3\n")] {
        let mut user = User::connect(&cluster.start("probe", name, &[])?, "anchor-0")?;
        user.ask(&format!("dial {address}"))?;
        user.ask("consume")?;
        let mut queue = BufReader::new(listener.accept()?.0);
        for _ in 0..3 {
            queue.get_mut().write_all(b"count\n")?;
            queue.read_line(&mut String::new())?;
        }
        queue.get_mut().write_all(format!("print dying\n{last_piece}").as_bytes())?;
        wait::until("its last words", || Ok(cluster.cli(&["logs", name])?.contains("dying")))?;
        // It may have failed already.
        queue.get_mut().write_all(b"count\n").ok();
        await_state(&cluster, name, "failed")?;
    }
    assert_eq!(User::connect(&fork(&cluster, "apart", "a")?, "anchor-0")?.ask("count")?, "4");
    assert_eq!(paused_rescue(&cluster, "together", "b")?.ask("count")?, "5");
    Ok(())
}

#[test]
fn a_rescue_has_the_turn_before_a_fatal_job_of_many_calls() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("job http://{address}/"))?;
    user.ask("count")?;
    (0..40).try_for_each(|_| answer(request(&listener)?.0))?;
    await_state(&cluster, "a", "failed")?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    assert_eq!(User::connect(&cluster.program("b")?, "anchor-0")?.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_rescue_goes_back_to_the_old_code_only_if_the_new_has_answered_nobody() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?.ask("count")?;
    let mut user = User::connect(&cluster.start("probe", "served", &[])?, "anchor-0")?;
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    let mut confirmed = 0;
    for name in ["a", "served"] {
        cluster.cli(&["upgrade", name])?;
        confirmed = user.ask("count")?.parse()?;
        answer(request(&listener)?.0)?;
        await_state(&cluster, name, "failed")?;
    }
    assert_eq!(paused_rescue(&cluster, "served", "c")?.ask("count")?, (confirmed + 1).to_string());

    let forked: Value =
        serde_json::from_str(&cluster.cli(&["fork", "a", "--name", "b", "--json"])?)?;
    assert!(forked["before_upgrade"] == true && forked["held"] == true, "{forked}");
    let mut user = User::connect(&cluster.program("b")?, "anchor-0")?;
    assert_eq!([user.ask("count")?, user.ask("env FAIL_AFTER")?], ["2", ""]);
    Ok(())
}

#[test]
fn a_rescue_that_goes_back_to_the_old_code_counts_what_the_new_has_confirmed_to_a_server()
-> Result<()> {
    let ((listener, address), (queues, queue)) = (server()?, server()?);
    let rules = format!("[[egress]]\nto = 'http://{address}'\n[[egress]]\nto = 'tcp://{queue}'");
    let cluster = cluster(&rules)?;
    cluster.start("probe", "a", &[])?;
    let env = format!("env.FAIL_AFTER = 'http://{address}/'\nenv.CONSUME_AFTER = '{queue}'");
    deploy(&cluster, &format!("{env}\n{rules}"))?;
    cluster.cli(&["upgrade", "a"])?;
    let mut queue = BufReader::new(queues.accept()?.0);
    for _ in 0..3 {
        // It gives no state, so a paused rescue is not preferred.
        queue.get_mut().write_all(b"busy yes\ncount\n")?;
        queue.read_line(&mut String::new())?;
    }
    answer(request(&listener)?.0)?;
    await_state(&cluster, "a", "failed")?;
    let forked: Value =
        serde_json::from_str(&cluster.cli(&["fork", "a", "--name", "b", "--json"])?)?;
    assert!(forked["before_upgrade"] == true && forked["inputs_left_out"] == 3, "{forked}");
    Ok(())
}

#[test]
fn a_rescue_is_refused_before_it_goes_back_behind_what_new_code_has_told_a_user() -> Result<()> {
    let ((_listener, address), (_queues, queue)) = (server()?, server()?);
    let rules = format!("[[egress]]\nto = 'http://{address}'\n[[egress]]\nto = 'tcp://{queue}'");
    let cluster = cluster(&rules)?;
    let program = cluster.start("probe", "a", &[])?;
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rules}"))?;
    cluster.cli(&["upgrade", "a"])?;
    let mut user = User::connect(&program, "anchor-0")?;
    user.ask(&format!("dial {queue}"))?;
    user.send("last-word")?;
    await_state(&cluster, "a", "failed")?;
    let refusal = refusal(&cluster, &["fork", "a", "--name", "b"]);
    assert!(refusal.contains("its new code has served users"), "{refusal}");
    Ok(())
}

#[test]
fn a_paused_rescue_keeps_what_failing_new_code_has_confirmed_and_hands_it_to_the_next() -> Result<()>
{
    let ((listener, address), (queues, queue)) = (server()?, server()?);
    let rules = format!("[[egress]]\nto = 'http://{address}'\n[[egress]]\nto = 'tcp://{queue}'");
    let cluster = cluster(&rules)?;
    cluster.start("probe", "a", &[])?;
    let env = format!("env.FAIL_AFTER = 'http://{address}/'\nenv.CONSUME_AFTER = '{queue}'");
    deploy(&cluster, &format!("{env}\n{rules}"))?;
    cluster.cli(&["upgrade", "a"])?;
    let mut queue = BufReader::new(queues.accept()?.0);
    let (fatal_call, mut last) = (request(&listener)?.0, String::new());
    for _ in 0..3 {
        queue.get_mut().write_all(b"count\n")?;
        last.clear();
        queue.read_line(&mut last)?;
    }
    let confirmed: i64 = last.trim().parse()?;
    answer(fatal_call)?;
    await_state(&cluster, "a", "failed")?;
    let mut user = paused_rescue(&cluster, "a", "b")?;
    assert_eq!(user.ask("count")?, (confirmed + 1).to_string());
    move_then_crash(&cluster, "b")?;
    assert!(refusal(&cluster, &["release", "b"]).contains("driftwood upgrade b"));

    deploy(&cluster, &rules)?;
    cluster.cli(&["upgrade", "b"])?;
    cluster.cli(&["release", "b"])?;
    assert_eq!(
        [user.ask("count")?, user.ask("env FAIL_AFTER")?],
        [&*(confirmed + 2).to_string(), ""]
    );
    user.send(&format!("post http://{address}/next"))?;
    assert!(request(&listener)?.1.contains("/next"));
    Ok(())
}

#[test]
fn a_rescue_that_would_repeat_a_call_and_give_it_up_is_held() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("poll http://{address}/pay"))?;
    // A call may have been given up before it is answered.
    std::thread::spawn(move || (0..30).for_each(|_| _ = request(&listener).map(|it| answer(it.0))));
    await_state(&cluster, "a", "failed")?;
    let forked = cluster.cli(&["fork", "a", "--name", "b"])?;
    assert!(forked.contains("/pay") && forked.contains("It is held"), "{forked}");
    Ok(())
}

#[test]
fn a_rescue_that_begins_before_a_release_is_held() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    let mut user = User::connect(&cluster.program("b")?, "anchor-0")?;
    user.send(&format!("poison http://{address}/pay"))?;
    wait::until("the effect to wait", || Ok(cluster.cli(&["inspect", "b"])?.contains("/pay")))?;
    cluster.cli(&["release", "b"])?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "b", "failed")?;
    assert!(cluster.cli(&["fork", "b", "--name", "c"])?.contains("It is held"));
    Ok(())
}

#[test]
fn a_fork_sends_neither_its_parents_own_secret_nor_the_clusters_in_its_place() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'\nheaders.Token = '${{secret.TOKEN}}'");
    let cluster = cluster(&rule)?;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["secret", "set", "TOKEN", "shared"])?;
    cluster.cli(&["secret", "set", "TOKEN", "hers", "--program", "a"])?;
    let mut user = User::connect(&fork(&cluster, "a", "b")?, "anchor-0")?;
    let post = format!("post http://{address}/");
    let refusal = user.ask(&post)?;
    assert!(refusal.starts_with("502") && refusal.contains("--program"), "{refusal}");

    cluster.cli(&["secret", "set", "TOKEN", "its own", "--program", "b"])?;
    user.send(&post)?;
    assert!(request(&listener)?.1.contains("Token: its own"));
    Ok(())
}
