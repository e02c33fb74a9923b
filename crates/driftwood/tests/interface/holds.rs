//! Held forks, and `driftwood release`.

use std::io::ErrorKind;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use serde_json::{Value, json};

use crate::egress::{answer, key_of, request, server};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

fn json(cluster: &Cluster, args: &[&str]) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.cli(&[args, &["--json"]].concat())?)?)
}

/// The request and the key of each effect that `inspect` lists as held, once there are so many.
fn waiting(cluster: &Cluster, name: &str, count: usize) -> Result<Vec<[String; 2]>> {
    let mut held = Vec::new();
    wait::until("effects to wait", || {
        let streams = json(cluster, &["inspect", name])?["streams"].take();
        let streams = streams.as_array().into_iter().flatten().filter(|it| it["held"] == true);
        let texts = |it: &Value| ["request", "key"].map(|field| it[field].as_str().unwrap().into());
        held = streams.map(texts).collect();
        Ok(held.len() == count)
    })?;
    Ok(held)
}

#[test]
fn a_forks_effects_wait_through_every_fault_until_they_are_released_or_refused() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'\nretry = 'never'");
    let cluster = cluster(&rule)?;
    User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?.ask("count")?;
    assert!(cluster.cli(&["fork", "a", "--name", "b"])?.contains("`driftwood release b`"));
    deploy(&cluster, &format!("env.VERSION = '2'\n{rule}"))?;
    cluster.cli(&["upgrade", "b"])?;

    let fork = cluster.program("b")?;
    let (mut payer, mut reader) =
        (User::connect(&fork, "anchor-0")?, User::connect(&fork, "anchor-1")?);
    payer.send(&format!("post http://{address}/pay"))?;
    waiting(&cluster, "b", 1)?;
    assert_eq!(reader.ask("count")?, "2");
    reader.send(&format!("post http://{address}/read"))?;
    let effects = waiting(&cluster, "b", 2)?;
    let [[pay, pay_key], [read, read_key]] = &effects[..] else { unreachable!() };
    assert_eq!([pay, read], ["POST /pay", "POST /read"]);

    cluster.kill("controller-0")?;
    cluster.restart("controller-0")?;
    move_then_crash(&cluster, "b")?;
    await_state(&cluster, "b", "sleeping")?;
    assert_eq!(waiting(&cluster, "b", 2)?, effects);
    assert!(cluster.cli(&["ps"])?.contains("sleeping,held"));
    let page = json(&cluster, &["ps", "--state", "sleeping", "--after", "a", "--limit", "1"])?;
    assert_eq!((&page[0]["name"], page.get(1)), (&json!("b"), None));
    assert_eq!(json(&cluster, &["ps", "--app", "none"])?, json!([]));
    wait::until("a green status", || Ok(json(&cluster, &["status"])?["problems"] == json!([])))?;
    assert!(refusal(&cluster, &["release", "b", "--refuse", "typo"]).contains("stays held"));

    cluster.cli(&["release", "b", "--refuse", pay_key])?;
    let refused = payer.receive()?;
    assert!(refused.starts_with("403") && refused.contains("was not sent"), "{refused}");
    let (socket, sent) = request(&listener)?;
    assert_eq!(key_of(&sent), read_key);
    answer(socket)?;
    assert_eq!(reader.receive()?, "200 ok");
    listener.set_nonblocking(true)?;
    assert_eq!(listener.accept().map(drop).map_err(|it| it.kind()), Err(ErrorKind::WouldBlock));

    for (name, which) in [("c", &["--app", "probe"][..]), ("d", &["--all"])] {
        assert_eq!(json(&cluster, &["fork", "a", "--name", name])?["held"], true);
        let released = json(&cluster, &[&["release"], which].concat())?;
        assert_eq!((&released[0]["name"], &released[0]["held"]), (&json!(name), &json!(false)));
        assert_eq!(released[1], Value::Null);
    }
    Ok(())
}

#[test]
fn a_sleepers_effect_is_not_released_to_an_anchor_that_has_died_meanwhile() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'\nretry = 'never'"))?;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    // The effect outlasts its user, so the sleeper has no stream that the anchor's death would break.
    let mut user = User::connect(&cluster.program("b")?, "anchor-0")?;
    user.send(&format!("later http://{address}/pay"))?;
    user.receive()?;
    drop(user);
    waiting(&cluster, "b", 1)?;
    await_state(&cluster, "b", "sleeping")?;
    cluster.kill("anchor-0")?;
    cluster.restart("anchor-0")?;

    cluster.cli(&["release", "b"])?;
    assert!(request(&listener)?.1.starts_with("POST /pay"));
    Ok(())
}
