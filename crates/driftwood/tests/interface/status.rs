//! What `status` says, and the instructions of docs/operations/runbook.md that rest on it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use driftwood_controller::view::StatusView;
use driftwood_lab::{Cluster, Role, wait};

use crate::rig::{User, await_state, cluster, cluster_on, deploy};

fn problems(cluster: &Cluster) -> Result<Vec<String>> {
    Ok(serde_json::from_str::<StatusView>(&cluster.cli(&["status", "--json"])?)?.problems)
}

/// A busy machine may overload or hold up a node at any moment, so that may show now. But it must pass.
pub fn assert_green(cluster: &Cluster) -> Result<()> {
    let mut problems = problems(cluster)?;
    let of_load = [" overloaded: ", " suspect: ", " losing CPU time "];
    problems.retain(|problem| !of_load.iter().any(|it| problem.contains(it)));
    ensure!(problems.is_empty(), "the status is not green: {problems:?}");
    await_green(cluster)
}

fn has_problem(cluster: &Cluster, start: &str) -> Result<bool> {
    Ok(problems(cluster)?.iter().any(|problem| problem.starts_with(start)))
}

fn await_problem(cluster: &Cluster, start: &str) -> Result<()> {
    wait::until(&format!("`{start}`"), || has_problem(cluster, start))
}

fn await_green(cluster: &Cluster) -> Result<()> {
    let green = wait::until("a green status", || Ok(problems(cluster)?.is_empty()));
    green.map_err(|error| error.context(format!("{:?}", problems(cluster))))
}

#[test]
fn a_failed_program_is_a_problem_until_it_is_removed_and_one_that_ended_well_is_none() -> Result<()>
{
    let cluster = cluster("")?;
    for (name, command, state) in [("good", "exit 0", "exited"), ("bad", "exit 1", "failed")] {
        await_green(&cluster)?;
        User::connect(&cluster.start("probe", name, &[])?, "anchor-0")?.send(command)?;
        await_state(&cluster, name, state)?;
    }
    assert!(has_problem(&cluster, "program bad is failed")?);
    cluster.cli(&["down"])?;
    assert!(cluster.cli(&["up", "--detach"])?.contains("program bad is failed"));
    cluster.remove("bad")?;
    await_green(&cluster)
}

#[test]
fn up_does_not_return_in_silence_while_a_node_is_silent() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).up()?;
    cluster.kill("executor-0")?;
    cluster.pause("anchor-0")?;
    await_problem(&cluster, "anchor-0 is suspect")?;
    let began = Instant::now();
    let said = cluster.cli(&["up", "--detach"])?;
    let names_it = |line: &str| line.starts_with("problem: ") && line.contains("anchor-0");
    assert!(said.lines().any(names_it), "{said}");
    assert!(began.elapsed() >= Duration::from_secs(30), "it did not wait for that to pass");
    cluster.resume("anchor-0")
}

/// A leader that was itself held up cannot tell that they are dead, and may evict neither.
#[test]
fn executors_that_all_die_while_the_leader_is_paused_are_named_and_any_one_can_take_over()
-> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    let (owner, executors) = (cluster.executor_of("a")?, cluster.names(Role::Executor)?);
    cluster.pause("controller-0")?;
    cluster.kill_all(&executors)?;
    // This is the length of the fault, and no wait for anything.
    wait::sleep_until(Instant::now() + Duration::from_secs(1))?;
    cluster.resume("controller-0")?;
    user.send("count")?;
    wait::until("`status` to name every executor", || {
        let problems = problems(&cluster)?.concat();
        Ok(executors.iter().all(|it| problems.contains(it)))
    })?;
    let heir = executors.iter().find(|it| **it != owner).context("there is only one")?;
    cluster.restart(heir)?;
    assert_eq!(user.receive()?, "2");
    cluster.restart(&owner)?;
    await_green(&cluster)
}

#[test]
fn status_names_any_node_that_is_down_and_is_green_again_once_it_has_caught_up() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).replicated(true).up()?;
    assert_green(&cluster).context("`up` returned too soon")?;
    // Its module may be placed without the store node that came last, and is then moved.
    deploy(&cluster, "")?;
    await_green(&cluster)?;
    cluster.start("probe", "a", &[])?;
    for node in ["journal-1", "metadata-0", "metadata-1", "metadata-2", "store-0"] {
        cluster.kill(node)?;
        assert!(has_problem(&cluster, &format!("{node} is down"))?, "{:?}", problems(&cluster));
        cluster.restart(node)?;
        await_green(&cluster)?;
    }
    for node in ["controller-0", "controller-1", "anchor-0", "executor-0"] {
        cluster.kill(node)?;
        await_problem(&cluster, &format!("{node} is down"))?;
        cluster.restart(node)?;
        await_green(&cluster)?;
    }

    // A bookie that has come back empty cannot catch up while the other two are paused.
    cluster.kill("journal-0")?;
    cluster.wipe("journal-0")?;
    let others = ["journal-1", "journal-2"];
    others.iter().try_for_each(|node| cluster.pause(node))?;
    cluster.restart("journal-0")?;
    await_problem(&cluster, "journal-0 is catching up")?;
    assert!(has_problem(&cluster, "journal-2 is down")?);
    others.iter().try_for_each(|node| cluster.resume(node))?;
    await_green(&cluster)
}

#[test]
fn whoever_waits_for_a_green_status_can_empty_every_journal_nodes_disk_in_turn() -> Result<()> {
    let cluster = cluster_on(true, "")?;
    let program = cluster.start("probe", "a", &[])?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "1");
    // A failed program is never checkpointed again, so all its output is in the journal alone.
    User::connect(&program, "anchor-0")?.send("panic for the record")?;
    await_state(&cluster, "a", "failed")?;
    for node in cluster.names(Role::Journal)? {
        cluster.kill(&node)?;
        cluster.wipe(&node)?;
        cluster.restart(&node)?;
        wait::until("no problem but the program's", || Ok(problems(&cluster)?.len() == 1))?;
    }
    assert!(cluster.cli(&["replay", "a"]).is_ok());
    Ok(())
}

#[test]
fn after_a_power_cut_status_names_each_node_that_the_cluster_still_waits_for() -> Result<()> {
    let cluster = cluster_on(true, "")?;
    let program = cluster.start("probe", "a", &[])?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "1");
    cluster.kill_all(&Vec::from_iter(cluster.nodes()?.into_iter().map(|node| node.name)))?;
    // The machines reboot, so no metadata node's disk fingerprint matches. And two disks are lost.
    for node in cluster.names(Role::Metadata)? {
        std::fs::remove_file(cluster.dir().join(format!("run/{node}.fingerprint")))?;
    }
    cluster.wipe("metadata-2")?;
    cluster.wipe("journal-2")?;
    let complaint = cluster.cli(&["status"]).expect_err("no controller is up").to_string();
    assert!(complaint.contains("controller-0"), "{complaint}");

    let first = ["executor-1", "anchor-0", "controller-1", "journal-0", "journal-1"];
    let stores = ["store-0", "store-1", "metadata-0", "metadata-1"];
    first.iter().chain(&stores).try_for_each(|node| cluster.restart(node))?;
    assert!(has_problem(&cluster, "no controller leads")?);
    assert!(has_problem(&cluster, "metadata-2 is down")?);

    cluster.restart("metadata-2")?;
    await_problem(&cluster, "1 program waits for the journal to seal")?;
    await_problem(&cluster, "journal-2 is down")?;

    cluster.restart("journal-2")?;
    await_state(&cluster, "a", "running")?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "2");
    cluster.cli(&["up", "--detach"])?;
    assert_green(&cluster)
}
