//! `driftwood fork`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};

use anyhow::Result;
use driftwood_lab::{Cluster, Program, Role, wait};
use serde_json::Value;

use crate::egress::{answer, key_of, request, server};
use crate::rewinds::visit;
use crate::rig::{User, await_state, cluster, move_then_crash, refusal};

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

/// The choices with which a fork of a failed program is refused, oldest first.
fn choices(cluster: &Cluster, parent: &str) -> Vec<String> {
    let refusal = refusal(cluster, &["fork", parent, "--name", "refused"]);
    let turns = refusal.split("--before ").skip(1).filter_map(|it| it.split(' ').next());
    turns.map(str::to_owned).collect()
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
fn a_failed_program_is_forked_from_before_its_last_turn_however_long_that_computes() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask("count")?;
    user.send("crunch")?;
    await_state(&cluster, "a", "failed")?;
    let forked = cluster.cli(&["fork", "a", "--name", "b"])?;
    assert!(forked.contains("It is a copy of a without turn"), "{forked}");
    assert_eq!(visit(&cluster, "b")?.ask("count")?, "2");
    Ok(())
}

#[test]
fn a_fork_that_would_lack_an_answered_input_is_refused_with_choices() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    for name in ["together", "meanwhile"] {
        let program = cluster.start("probe", name, &[])?;
        let mut user = User::connect(&program, "anchor-0")?;
        user.ask("count")?;
        if name == "together" {
            ["count", "exit 3"].into_iter().try_for_each(|it| user.0.write(it.into()))?;
            user.0.flush()?;
        } else {
            user.send(&format!("poison http://{address}/"))?;
            let (call, _) = request(&listener)?;
            User::connect(&program, "anchor-0")?.ask("count")?;
            answer(call)?;
        }
        await_state(&cluster, name, "failed")?;
        let (last, new) = (choices(&cluster, name).pop().unwrap(), format!("{name}-2"));
        cluster.cli(&["fork", name, "--name", &new, "--before", &last])?;
        assert_eq!(visit(&cluster, &new)?.ask("count")?, "2");
    }
    Ok(())
}

#[test]
fn a_fork_has_each_message_that_was_confirmed_to_a_server_before_the_fatal_one() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'tcp://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("dial {address}"))?;
    user.ask("consume")?;
    let mut queue = BufReader::new(listener.accept()?.0);
    for _ in 0..3 {
        queue.get_mut().write_all(b"count\n")?;
        queue.read_line(&mut String::new())?;
    }
    queue.get_mut().write_all(b"last-word\n")?;
    await_state(&cluster, "a", "failed")?;
    assert_eq!(User::connect(&fork(&cluster, "a", "b")?, "anchor-0")?.ask("count")?, "4");
    Ok(())
}

#[test]
fn a_fork_of_a_held_program_that_has_failed_is_held() -> Result<()> {
    let cluster = cluster("")?;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    visit(&cluster, "b")?.send("exit 3")?;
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
