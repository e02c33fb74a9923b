//! What an operator sees of programs and their users: metrics by app, problems' kinds, `top` and logs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use driftwood::cluster_file::ClusterFile;
use driftwood_lab::{Cluster, wait};
use serde_json::Value;

use crate::rig::{User, await_state, cluster};

/// Zero if it is not there.
fn metric(cluster: &Cluster, node: &str, name: &str) -> Result<f64> {
    let nodes = ClusterFile::read(cluster.dir())?.context("no cluster.json")?.nodes;
    let url = nodes.into_iter().find(|it| it.name == node).and_then(|it| it.metrics);
    let mut socket = TcpStream::connect(url.context("no URL")?.trim_start_matches("http://"))?;
    let (mut page, start) = (String::new(), format!("driftwood_{name} "));
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut page)?;
    Ok(page.lines().find_map(|line| line.strip_prefix(&start)).unwrap_or("0").parse()?)
}

fn json(cluster: &Cluster, command: &[&str]) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.cli(&[command, &["--json"]].concat())?)?)
}

#[test]
fn metrics_show_each_apps_delays_stalls_effects_and_resets() -> Result<()> {
    let cluster = cluster("[[egress]]\nto = 'http://127.0.0.1:1'\nallow = ['GET /']")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let anchors = |name: &str| metric(&cluster, "anchor-0", &format!("anchor_{name}"));
    let of_app = |name| anchors(&format!("{name}{{app=\"probe\"}}"));
    let leaders = |name| metric(&cluster, "controller-0", name);
    wait::until("some delays to be sampled", || {
        Ok(user.ask("count").and_then(|_| of_app("added_delay_seconds_count"))? >= 3.0)
    })?;
    assert!(of_app("added_delay_seconds_sum")? > 0.0);
    assert!(user.ask("post http://127.0.0.1:1")?.starts_with("403"));
    let not_sent = anchors(r#"failed_effects_total{app="probe",outcome="not-sent"}"#)?;
    assert_eq!([of_app("effects_total")?, not_sent], [1.0; 2]);

    // Without a controller nothing is failed over, so the stall is as long as we like.
    wait::until("green", || Ok(json(&cluster, &["status"])?["problems"][0].is_null()))?;
    let (owner, before) = (cluster.executor_of("a")?, of_app("stall_seconds_sum")?);
    cluster.kill("controller-0")?;
    cluster.kill(&owner)?;
    user.send("count")?;
    wait::until("the user to have waited", || Ok(anchors("longest_wait_seconds")? >= 0.5))?;
    cluster.restart("controller-0")?;
    user.receive()?;
    assert!(of_app("stall_seconds_sum")? >= before + 0.5);
    assert!(leaders(r#"failovers_total{app="probe"}"#)? >= 1.0);
    assert_eq!(of_app("resets_total")?, 0.0);

    user.send("panic now")?;
    await_state(&cluster, "a", "failed")?;
    assert_eq!(user.close_code()?, 1011);
    drop(user);
    wait::until("its user's reset", || Ok(of_app("resets_total")? == 1.0))?;
    assert_eq!(leaders(r#"failures_total{app="probe"}"#)?, 1.0);
    assert_eq!(leaders(r#"problems{kind="program",severity="warning"}"#)?, 1.0);
    let status = json(&cluster, &["status"])?;
    let details = status["problem_details"].as_array().context("no details")?;
    assert!(details.iter().map(|it| &it["text"]).eq(status["problems"].as_array().unwrap()));
    assert!(details.iter().any(|it| it["kind"] == "node_down"), "{status}");
    Ok(())
}

#[test]
fn the_delay_includes_the_time_that_input_waits_for_a_guest_which_is_behind() -> Result<()> {
    const MESSAGES: usize = 60;
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let samples_within = |seconds: &str| {
        let name = format!("anchor_added_delay_seconds_bucket{{app=\"probe\",le=\"{seconds}\"}}");
        metric(&cluster, "anchor-0", &name)
    };
    // Each message is too long for the guest to read the next ahead, and all fit the stream's window.
    let message = format!("spin 50 {}", "x".repeat(8 << 10));
    wait::until("most samples to show the backlog", || {
        (0..MESSAGES).try_for_each(|_| user.send(&message))?;
        (0..MESSAGES).try_for_each(|_| user.receive().map(drop))?;
        let (prompt, all) = (samples_within("0.25")?, samples_within("+Inf")?);
        Ok(all > 2.0 * prompt)
    })
}

#[test]
fn a_guest_that_computes_shows_in_the_load_of_its_executor_and_of_the_cluster() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let owner = cluster.executor_of("a")?;
    wait::until("its demand to show", || {
        user.ask("spin 500")?;
        let nodes = json(&cluster, &["nodes"])?;
        let mut nodes = nodes.as_array().context("no nodes")?.iter();
        let node = nodes.find(|it| it["name"] == *owner).context("no owner")?;
        let demand = |of: &Value| of["demand_millicores"].as_u64().unwrap_or(0);
        let (own, all) = (&node["vitals"]["pressure"]["load"], json(&cluster, &["capacity"])?);
        let loads = [metric(&cluster, &owner, "load")?, metric(&cluster, "controller-0", "load")?];
        Ok(demand(own).min(demand(&all)) >= 100 && loads.iter().all(|it| *it > 0.0))
    })
}

#[test]
fn top_names_the_program_that_takes_the_most() -> Result<()> {
    let cluster = cluster("")?;
    cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&cluster.start("probe", "hog", &[])?, "anchor-0")?;
    user.ask("hoard 16")?;
    let mebibytes = |line: &Value, name| line[name].as_u64().unwrap_or(0) >> 20;
    for by in ["program", "app"] {
        wait::until("its CPU and memory to show", || {
            user.ask("fill")?;
            let first = &json(&cluster, &["top", "--by", by])?[0];
            let is_large = first["name"] != "a" && mebibytes(first, "memory_bytes") >= 16;
            Ok(is_large && first["cpu_millicores"].as_u64() > Some(0))
        })?;
    }
    cluster.migrate("hog", None)?;
    wait::until("the app's storage to be that of its programs", || {
        let programs = json(&cluster, &["top", "--by", "program", "--sort", "storage"])?;
        let bytes = |line: &Value| line["storage_bytes"].as_u64().unwrap_or(0);
        let (sum, app) = (bytes(&programs[0]) + bytes(&programs[1]), &json(&cluster, &["top"])?[0]);
        Ok(sum > 0 && bytes(app) == sum && app["programs"] == 2)
    })
}

#[test]
fn a_line_of_a_log_keeps_its_time_through_a_move_and_the_programs_end() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let (before, slack) = (SystemTime::now(), Duration::from_millis(100));
    user.ask("print hello")?;
    let (after, logs) = (SystemTime::now(), cluster.cli(&["logs", "a", "--timestamps"])?);
    let time = logs.lines().find_map(|it| it.strip_suffix(" hello")).context(logs.clone())?;
    assert!((before - slack..after + slack).contains(&humantime::parse_rfc3339(time)?), "{logs}");
    for command in ["migrate", "stop"] {
        cluster.cli(&[command, "a"])?;
        assert_eq!(cluster.cli(&["logs", "a", "-t"])?, logs);
    }
    assert!(cluster.cli(&["logs", "a"])?.ends_with("\nhello\n"));
    Ok(())
}
