//! Programs that no executor has: what wakes them, what commands do to them, and what may die meanwhile.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use driftwood_controller::view::{Inspection, KeyState, KeysView, StatusView};
use driftwood_lab::{Cluster, Program, Role, guest, wait};
use driftwood_protocol::stop_point::StopPoint;
use serde::de::DeserializeOwned;

use crate::endings::files_under;
use crate::rig::{User, deploy};
use crate::status::assert_green;

const CONTROLLER: &str = "controller-0";

pub fn cluster(manifest: &str) -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(2);
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "300");
    let cluster = cluster.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300").up()?;
    deploy(&cluster, manifest)?;
    Ok(cluster)
}

fn json<T: DeserializeOwned>(cluster: &Cluster, command: &[&str]) -> Result<T> {
    Ok(serde_json::from_str(&cluster.cli(&[command, &["--json"]].concat())?)?)
}

pub fn await_long_sleep(cluster: &Cluster, name: &str) -> Result<Program> {
    wait::for_value(&format!("{name} to be put away"), wait::TIMEOUT, || {
        let program = cluster.program(name)?;
        Ok((program.state == "sleeping" && program.executor.is_none()).then_some(program))
    })
}

fn is_any_program_on_disk(cluster: &Cluster) -> Result<bool> {
    let executors = cluster.nodes()?.into_iter().filter(|node| node.role == Role::Executor);
    let mut files = executors.flat_map(|node| files_under(&node.dir.join("cache")));
    Ok(files.any(|file| file.to_string_lossy().contains("cache/programs")))
}

/// Leaves the store with the only copies.
fn empty_disks(cluster: &Cluster) -> Result<()> {
    for node in cluster.nodes()?.into_iter().filter(|node| node.role == Role::Executor) {
        cluster.kill(&node.name)?;
        fs::remove_dir_all(node.dir.join("cache"))?;
        cluster.restart(&node.name)?;
    }
    wait::until("the cluster to be well", || {
        Ok(json::<StatusView>(cluster, &["status"])?.is_settled())
    })
}

fn visit(program: &Program, command: &str) -> Result<String> {
    User::connect(program, "anchor-0")?.ask(command)
}

#[test]
fn a_long_sleeper_is_on_no_executor_and_goes_on_after_every_node_has_been_replaced() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    wait::until("its holders to have files", || is_any_program_on_disk(&cluster))?;
    drop(user);
    let asleep = await_long_sleep(&cluster, "a")?;
    empty_disks(&cluster)?;
    assert_green(&cluster)?;

    for node in cluster.nodes()? {
        cluster.kill(&node.name)?;
        cluster.restart(&node.name)?;
    }
    assert_eq!(await_long_sleep(&cluster, "a")?.epoch, asleep.epoch);
    assert_eq!(visit(&asleep, "count")?, "2");
    Ok(())
}

#[test]
fn commands_work_on_a_long_sleeper_and_most_leave_it_asleep() -> Result<()> {
    let cluster = cluster("env.VERSION = '1'")?;
    let program = cluster.start("probe", "a", &[])?;
    assert_eq!([visit(&program, "count")?, visit(&program, "print good night")?], ["1", ""]);
    let epoch = await_long_sleep(&cluster, "a")?.epoch;
    empty_disks(&cluster)?;

    assert!(cluster.cli(&["logs", "a"])?.contains("good night\n"));
    assert!(cluster.cli(&["inspect", "a"])?.contains("sleeping"));
    cluster.cli(&["replay", "a"])?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    await_long_sleep(&cluster, "b")?;
    cluster.cli(&["release", "b"])?;
    assert_eq!(visit(&cluster.program("b")?, "count")?, "2");
    deploy(&cluster, "env.VERSION = '1'\nmemory = '900MiB'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    cluster.cli(&["rotate-url", "a"])?;
    assert!(visit(&program, "count").is_err());
    let program = cluster.program("a")?;
    assert_eq!(program.epoch, epoch);

    deploy(&cluster, "env.VERSION = '2'")?;
    cluster.cli(&["upgrade", "--app", "probe"])?;
    assert_eq!([visit(&program, "env VERSION")?, visit(&program, "count")?], ["2", "2"]);
    await_long_sleep(&cluster, "a")?;
    cluster.migrate("a", Some("executor-1"))?;

    await_long_sleep(&cluster, "a")?;
    cluster.cli(&["stop", "a"])?;
    assert!(cluster.cli(&["logs", "a"])?.contains("good night\n"));
    cluster.cli(&["rm", "a"])?;
    let objects = cluster.dir().join("embedded/store/programs/1");
    wait::until("its objects to be deleted", || Ok(files_under(&objects).is_empty()))
}

#[test]
fn a_parents_call_wakes_its_child() -> Result<()> {
    const KID: &str = "http://helper.app.driftwood/kid";
    let cluster = cluster("[[egress]]\nto = 'http://helper.app.driftwood'")?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'helper'\nmodule = {module:?}"))?;
    let parent = cluster.start("probe", "a", &[])?;
    assert_eq!(visit(&parent, &format!("send PUT {KID} {{}}"))?, "204 ");
    for (command, status) in
        [(format!("post {KID}/show"), "200"), (format!("send DELETE {KID}"), "204")]
    {
        await_long_sleep(&cluster, "a")?;
        await_long_sleep(&cluster, "a.kid")?;
        assert!(visit(&parent, &command)?.starts_with(status));
    }
    assert_eq!(cluster.ps()?.len(), 1);
    Ok(())
}

#[test]
fn nothing_is_put_away_without_a_controller() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let user = User::connect(&program, "anchor-0")?;
    let owner = cluster.executor_of("a")?;
    cluster.kill(CONTROLLER)?;
    drop(user);
    // The offer comes again only if the first has been left unanswered.
    for _ in 0..2 {
        cluster.stop_at(&owner, StopPoint::Storable)?.wait()?;
        cluster.resume(&owner)?;
    }
    assert_eq!(visit(&program, "count")?, "1");
    cluster.restart(CONTROLLER)
}

#[test]
fn a_checkpoint_that_has_gone_bad_is_written_again_before_its_program_is_put_away() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    assert_eq!(user.ask("count")?, "1");
    let owner = cluster.executor_of("a")?;
    let stop = cluster.stop_at(&owner, StopPoint::Storable)?;
    // The pause is not to look like its death.
    cluster.kill(CONTROLLER)?;
    drop(user);
    stop.wait()?;
    for object in files_under(&cluster.dir().join("embedded/store/programs")) {
        fs::write(&object, &fs::read(&object)?[1..])?;
    }
    cluster.resume(&owner)?;
    cluster.restart(CONTROLLER)?;
    await_long_sleep(&cluster, "a")?;
    empty_disks(&cluster)?;
    assert_eq!(visit(&program, "count")?, "2");
    Ok(())
}

/// A user comes while the node is stopped at the point, and it is then killed.
fn kill_at(points: &[StopPoint], victim: impl Fn(&Cluster) -> Result<String>) -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    for (count, &point) in (1..).zip(points) {
        assert_eq!(user.ask("count")?, count.to_string());
        let victim = victim(&cluster)?;
        let is_of_wake =
            matches!(point, StopPoint::Waking | StopPoint::Assigned | StopPoint::Replayed);
        let stop = if is_of_wake {
            // The user's leaving wakes the program too, if that has fallen asleep by then.
            drop(user);
            await_long_sleep(&cluster, "a")?;
            Some(cluster.stop_at(&victim, point)?)
        } else {
            let stop = cluster.stop_at(&victim, point)?;
            drop(user);
            stop.wait().map(|_| None)?
        };
        user = thread::scope(|scope| {
            let user = scope.spawn(|| User::connect(&program, "anchor-1"));
            stop.map(|stop| stop.wait()).transpose()?;
            cluster.kill(&victim)?;
            cluster.restart(&victim)?;
            user.join().expect("it does not panic")
        })?;
    }
    assert_eq!(user.ask("count")?, (points.len() + 1).to_string());
    Ok(())
}

#[test]
fn a_user_loses_nothing_if_the_leader_dies_at_any_step() -> Result<()> {
    let points = [StopPoint::Storable, StopPoint::PutAway, StopPoint::Waking];
    kill_at(&points, |_| Ok(CONTROLLER.into()))
}

#[test]
fn a_user_loses_nothing_if_the_executor_dies_at_any_step() -> Result<()> {
    let points =
        [StopPoint::Storable, StopPoint::PutAway, StopPoint::Assigned, StopPoint::Replayed];
    kill_at(&points, |cluster| cluster.drain("executor-1").map(|()| "executor-0".into()))
}

#[test]
fn users_who_come_at_any_moment_of_the_putting_away_are_each_served_once() -> Result<()> {
    let cluster = cluster("")?;
    wait::for_all(&[0, 1, 2, 3], 4, |index| {
        let name = format!("p{index}");
        let program = cluster.start("probe", &name, &[])?;
        visit(&program, "count")?;
        let left_at = Instant::now();
        await_long_sleep(&cluster, &name)?;
        let took = left_at.elapsed().min(Duration::from_secs(3));
        for count in 2..12 {
            thread::sleep(took * (4 * count + index) / 40);
            assert_eq!(visit(&program, "count")?, count.to_string());
        }
        Ok(())
    })
    .map(drop)
}

mod long {
    use super::*;

    #[test]
    fn a_long_sleeper_gets_off_an_old_key_and_is_named_if_its_checkpoint_goes_bad() -> Result<()> {
        let cluster = cluster("")?;
        assert_eq!(visit(&cluster.start("probe", "dormouse", &[])?, "count")?, "1");
        let program = await_long_sleep(&cluster, "dormouse")?;
        empty_disks(&cluster)?;
        cluster.cli(&["key", "rotate"])?;
        wait::for_value("no object to be under the first key", 3 * wait::TIMEOUT, || {
            let keys = json::<KeysView>(&cluster, &["key", "list"])?.keys;
            Ok((keys[0].objects == Some(0)).then_some(()))
        })?;
        // An idle executor's log would keep the old key for six minutes. The simulation waits for that.
        for executor in cluster.names(Role::Executor)? {
            cluster.kill(&executor)?;
            cluster.restart(&executor)?;
        }
        wait::for_value("the first key to be unneeded", 3 * wait::TIMEOUT, || {
            let keys = json::<KeysView>(&cluster, &["key", "list"])?.keys;
            Ok((keys[0].state == KeyState::Unneeded).then_some(()))
        })?;
        cluster.cli(&["key", "retire"])?;

        let Inspection { history, program: view, .. } = json(&cluster, &["inspect", "dormouse"])?;
        assert_eq!(view.epoch.0, program.epoch);
        let object = cluster
            .dir()
            .join("embedded/store")
            .join(history.latest.checkpoint.layers[0].key(view.id));
        let backup = fs::read(&object)?;
        fs::write(&object, &backup[1..])?;
        wait::for_value("`status` to name it", 3 * wait::TIMEOUT, || {
            let problems = json::<StatusView>(&cluster, &["status"])?.problems;
            Ok(problems.into_iter().find(|problem| problem.contains("dormouse")))
        })?;
        fs::write(&object, &backup)?;
        assert_eq!(visit(&program, "count")?, "2");
        Ok(())
    }
}

#[test]
fn executors_unload_a_module_that_only_long_sleepers_use_and_keep_a_copy_that_mends_the_stores()
-> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    assert_eq!(visit(&program, "count")?, "1");
    let module = json::<Inspection>(&cluster, &["inspect", "a"])?.module;
    let copies = |folder: &str| -> Result<usize> {
        let executors = cluster.nodes()?.into_iter().filter(|node| node.role == Role::Executor);
        let files = executors.flat_map(|node| files_under(&node.dir.join(folder)));
        Ok(files.filter(|file| file.to_string_lossy().contains(&module.0)).count())
    };
    // An empty custom section makes it another module.
    let other = cluster.dir().join("other.wasm");
    fs::write(
        &other,
        [fs::read(guest::build_wasm("crates/lab/probe")?)?, vec![0, 2, 1, b'x']].concat(),
    )?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {other:?}"))?;

    let stored = cluster.dir().join("embedded/store").join(module.key());
    for (is_lost, count) in [(true, "2"), (false, "3")] {
        await_long_sleep(&cluster, "a")?;
        wait::until("both executors to have the module", || Ok(copies("cache")? == 2))?;
        // A new leader unloads it at once.
        cluster.kill(CONTROLLER)?;
        if is_lost {
            fs::remove_file(&stored)?;
        }
        cluster.restart(CONTROLLER)?;
        match is_lost {
            true => wait::until("the module to be put back", || Ok(stored.exists()))?,
            false => wait::until("executors to drop its machine code", || Ok(copies("")? == 2))?,
        }
        assert_eq!(visit(&program, "count")?, count);
    }
    Ok(())
}
