//! In virtual time.

use std::time::Duration;

use driftwood_controller::view::{ProgramState, RefusalKind, Start};
use driftwood_controller::{App, Command, Handle};
use driftwood_metadata::Metadata;
use driftwood_protocol::control::Secret;
use driftwood_protocol::{Boot, Epoch, ModuleHash, Term};
use tokio::time::{Instant, sleep};

use crate::fakes::Fault;
use crate::rig::{Rig, until};

pub fn start(name: &str) -> Command {
    Command::Start(Start { app: "chat".into(), name: name.into(), ..Start::default() })
}

fn deploy(module: &str) -> Command {
    let manifest = "name = 'chat'\nmodule = 'chat.wasm'".parse().unwrap();
    Command::Deploy(App { manifest, module: ModuleHash(module.into()) })
}

pub async fn prepare(handle: &Handle, executors: usize) {
    until("executors join", async || handle.status().await.unwrap().executors_up == executors)
        .await;
    handle.command(deploy("m")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_follower_takes_over_from_a_killed_leader_without_waiting_for_its_lease() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let (victim, _survivor) = (rig.executor(1), rig.executor(2));
    prepare(&first.handle, 2).await;
    first.handle.command(start("p")).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(second.follows());

    first.task.abort();
    let killed_at = Instant::now();
    until("the follower leads", async || second.leads()).await;
    assert!(killed_at.elapsed() < Duration::from_millis(200));

    victim.abort();
    let has_moved = async || second.handle.inspect("p").await.unwrap().program.epoch == Epoch(2);
    until("the program fails over", has_moved).await;
    assert!(rig.journal.create(Boot(1)).await.is_err(), "the old log is sealed");
}

#[tokio::test(start_paused = true)]
async fn a_leader_cut_off_from_metadata_is_replaced_and_its_decisions_are_void() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let _executor = rig.executor(1);
    prepare(&first.handle, 1).await;

    *first.metadata.fault.lock() = Fault::Unreachable;
    let refusal = first.handle.command(start("lost")).await.unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unavailable);
    until("the follower leads", async || second.leads()).await;
    second.handle.command(start("kept")).await.unwrap();

    *first.metadata.fault.lock() = Fault::None;
    until("the old leader follows", async || first.follows()).await;
    let programs = second.handle.programs(Default::default()).await.unwrap();
    assert_eq!(Vec::from_iter(programs.iter().map(|it| &it.name)), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn controllers_that_hear_each_other_leave_the_lease_nearly_alone() {
    let rig = Rig::new();
    let (_first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    sleep(Duration::from_secs(5)).await;
    let mut versions = Vec::new();
    for _ in 0..300 {
        versions.push(rig.metadata.get("cluster/leader").await.unwrap().unwrap().version);
        sleep(Duration::from_millis(100)).await;
    }
    versions.dedup();
    assert!(versions.len() <= 7 && second.follows(), "{} renewals in 30 s", versions.len());
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_that_nobody_told_cannot_write() {
    let rig = Rig::new();
    let old = rig.controller("c0", "").await;
    *old.metadata.fault.lock() = Fault::Unreachable;
    // A controller takes its own name's lease at once, and warns nobody.
    let new = rig.controller("c0", "").await;
    assert!(old.leads() && new.leads());

    *old.metadata.fault.lock() = Fault::None;
    let before = rig.metadata.get("cluster/secrets").await.unwrap();
    let set = Command::SetSecret("KEY".into(), Secret("value".into()), Default::default());
    old.handle.command(set).await.unwrap_err();
    assert_eq!(rig.metadata.get("cluster/secrets").await.unwrap(), before);
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_does_not_call_a_command_done_because_it_has_nothing_to_change() {
    let rig = Rig::new();
    let old = rig.controller("c0", "").await;
    let _executor = rig.executor(1);
    prepare(&old.handle, 1).await;
    *old.metadata.fault.lock() = Fault::Unreachable;
    let new = rig.controller("c0", "").await;
    new.handle.command(deploy("newer")).await.unwrap();
    assert!(old.leads());

    old.handle.command(deploy("m")).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_answers_nothing_from_its_memory_and_its_status_is_not_green() {
    let rig = Rig::new();
    let old = rig.controller("c0", "").await;
    let _executor = rig.executor(1);
    prepare(&old.handle, 1).await;
    old.handle.command(start("p")).await.unwrap();
    *old.metadata.fault.lock() = Fault::Unreachable;
    let new = rig.controller("c0", "").await;
    new.handle.command(deploy("newer")).await.unwrap();
    assert!(old.leads());

    let old = &old.handle;
    let stop = old.command(Command::Stop("one-that-only-the-new-leader-knows".into()));
    let (stop, inspect, apps, status) =
        tokio::join!(stop, old.inspect("p"), old.apps(), old.status());
    let refusals = [stop.err(), inspect.err(), apps.err()].map(|it| it.map(|refusal| refusal.kind));
    assert_eq!(refusals, [Some(RefusalKind::Unavailable); 3]);
    assert!(status.unwrap().problems.iter().any(|problem| problem.contains("metadata store")));
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_metadata_store_deposes_nobody() {
    let rig = Rig::new();
    let both = [rig.controller("c0", "").await, rig.controller("c1", "").await];
    let _executor = rig.executor(1);
    prepare(&both[0].handle, 1).await;

    both.iter().for_each(|it| *it.metadata.fault.lock() = Fault::Unreachable);
    sleep(Duration::from_secs(30)).await;
    let status = both[0].handle.status().await.unwrap();
    assert!(status.executors_up == 1 && status.problems[0].contains("metadata store"));

    both.iter().for_each(|it| *it.metadata.fault.lock() = Fault::None);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(both[0].handle.status().await.unwrap().term, Term(1));
}

#[tokio::test(start_paused = true)]
async fn commits_whose_answers_are_lost_are_applied_once_and_cost_no_election() {
    for fault in [Fault::LosesAnswers, Fault::AppliesLate] {
        let rig = Rig::new();
        let controller = rig.controller("c0", "").await;
        *controller.metadata.fault.lock() = fault;
        let (handle, _executor) = (&controller.handle, rig.executor(1));
        prepare(handle, 1).await;
        let (stop, remove) = (Command::Stop("p".into()), Command::Remove("p".into()));
        for command in [start("p"), stop, remove, start("p")] {
            handle.command(command).await.unwrap();
        }
        assert_eq!(handle.inspect("p").await.unwrap().program.state, ProgramState::Running);
        assert_eq!(handle.status().await.unwrap().term, Term(1));
        assert_eq!(rig.metadata.list("specs").await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_executor_with_over_64_mib_of_specs_obeys_the_next_leader() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let _executor = rig.executor(1);
    prepare(&first.handle, 1).await;
    for index in 0..600 {
        let env = [("PROMPT".to_owned(), "x".repeat(120_000))].into();
        let start =
            Start { app: "chat".into(), name: format!("p{index}"), env, ..Start::default() };
        first.handle.command(Command::Start(start)).await.unwrap();
    }

    first.task.abort();
    until("the follower leads", async || second.leads()).await;
    second.handle.command(Command::Stop("p0".into())).await.unwrap();
    second.handle.command(start("new")).await.unwrap();
    assert_eq!(second.handle.inspect("p599").await.unwrap().program.epoch, Epoch(1));
}
