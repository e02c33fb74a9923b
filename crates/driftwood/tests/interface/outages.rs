//! What still works while a store or a controller is away.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use driftwood::cluster_file::ClusterFile;
use driftwood_controller::view::Inspection;
use driftwood_lab::wait;

use crate::egress::{answer, request, server};
use crate::rig::{User, cluster, cluster_on, deploy};

#[test]
fn a_standby_that_lacks_the_newest_checkpoint_does_not_wait_for_a_dead_store() -> Result<()> {
    let cluster = cluster_on(true, "")?;
    let program = cluster.start("probe", "a", &[])?;
    let owner = program.executor.as_deref().context("no owner")?;
    cluster.fill_disk(if owner == "executor-0" { "executor-1" } else { "executor-0" })?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    wait::until("a checkpoint", || {
        let it: Inspection = serde_json::from_str(&cluster.cli(&["inspect", "a", "--json"])?)?;
        Ok(!it.history.latest.checkpoint.layers.is_empty())
    })?;

    cluster.kill_all(&["store-0", "store-1", "store-2", owner])?;
    assert_eq!(user.ask("count")?, "2");

    // What it writes next builds on the older checkpoint, and must be as good.
    ["store-0", "store-1", "store-2"].iter().try_for_each(|node| cluster.restart(node))?;
    cluster.restart(owner)?;
    wait::until("it to sleep", || Ok(cluster.program("a")?.state == "sleeping"))?;
    cluster.kill(&cluster.executor_of("a")?)?;
    assert_eq!(user.ask("count")?, "3");
    Ok(())
}

#[test]
fn the_api_in_cluster_json_answers_every_call_while_either_controller_is_dead_or_paused()
-> Result<()> {
    let cluster = cluster_on(true, "")?;
    cluster.start("probe", "a", &[])?;
    let ClusterFile { api, token, .. } =
        ClusterFile::read(cluster.dir())?.context("no cluster.json")?;
    let is_listed_each_time = || {
        for _ in 0..20 {
            let mut socket = TcpStream::connect(api.trim_start_matches("http://"))?;
            socket.set_read_timeout(Some(wait::TIMEOUT))?;
            let request =
                format!("GET /v1/programs HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
            socket.write_all(request.as_bytes())?;
            let mut answer = String::new();
            socket.read_to_string(&mut answer)?;
            assert!(answer.contains(r#""name":"a""#), "{answer}");
        }
        anyhow::Ok(())
    };
    for controller in ["controller-0", "controller-1", "controller-0"] {
        cluster.pause(controller)?;
        is_listed_each_time()?;
        cluster.kill(controller)?;
        is_listed_each_time()?;
        cluster.restart(controller)?;
    }
    Ok(())
}

#[test]
fn with_no_controller_an_anchor_finds_a_program_that_it_has_never_met_and_learns_its_access()
-> Result<()> {
    let ((listener, address), cluster) = (server()?, cluster("")?);
    cluster.cli(&["secret", "set", "KEY", "shared"])?;
    deploy(
        &cluster,
        &format!("[[egress]]\nto = 'http://{address}'\nheaders.Key = '${{secret.KEY}}'"),
    )?;
    let old = cluster.start("probe", "a", &[])?;
    cluster.cli(&["secret", "set", "KEY", "its-own", "--program", "a"])?;
    cluster.cli(&["rotate-url", "a"])?;
    let (new, neighbour) = (cluster.program("a")?, cluster.start("probe", "b", &[])?);
    // Both anchors have their settings.
    for anchor in ["anchor-0", "anchor-1"] {
        User::connect(&neighbour, anchor)?;
    }
    cluster.kill("controller-0")?;

    let refusal = User::connect(&old, "anchor-0").err().context("the old URL works")?;
    assert!(refusal.to_string().contains("404"), "{refusal}");
    let mut user = User::connect(&new, "anchor-1")?;
    user.send(&format!("post http://{address}/"))?;
    let (socket, sent) = request(&listener)?;
    assert!(sent.contains("its-own"), "{sent}");
    answer(socket)?;
    assert_eq!(user.receive()?, "200 ok");
    cluster.restart("controller-0")
}
