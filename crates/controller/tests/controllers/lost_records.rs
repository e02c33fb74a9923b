//! A metadata server that shows fewer records than were written. In virtual time.

use std::time::Duration;

use driftwood_controller::view::Start;
use driftwood_controller::{App, Command, Controller, Leadership};
use driftwood_metadata::{Expect, Metadata, Op};
use driftwood_protocol::{Epoch, Layer, ModuleHash, ProgramId, Tag};
use tokio::time::sleep;

use crate::rig::{CLUSTER, Rig, until};

/// Starts a program with one layer, ends the leader, and takes the program's records away. Returns
/// the layer's key, and what puts the records back.
async fn lose_a_programs_records(rig: &Rig) -> (String, Vec<Op>) {
    let leader = rig.controller("c0", "").await;
    let handle = &leader.handle;
    until("the executor joins", async || handle.status().await.unwrap().executors_up == 1).await;
    let manifest = "name = 'chat'\nmodule = 'chat.wasm'".parse().unwrap();
    handle
        .command(Command::Deploy(App { manifest, module: ModuleHash("m".into()) }))
        .await
        .unwrap();
    let start = Start { app: "chat".into(), name: "a".into(), ..Start::default() };
    handle.command(Command::Start(start)).await.unwrap();
    leader.task.abort();
    leader.task.await.unwrap_err();

    let layer = Layer { epoch: Epoch(1), serial: 0, tag: Tag::NONE, bytes: 1 }.key(ProgramId(1));
    rig.store.put(&layer, "x".into()).await.unwrap();
    let mut puts = Vec::new();
    for key in ["programs/1", "specs/1"].map(String::from) {
        let found = rig.metadata.get(&key).await.unwrap().unwrap();
        let delete = Op::Delete { key: key.clone(), expect: Expect::Version(found.version) };
        rig.metadata.commit(vec![delete]).await.unwrap();
        puts.push(Op::Put { key, value: found.value, expect: Expect::Absent });
    }
    (layer, puts)
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_shown_too_few_records_deletes_nothing_and_leads_once_they_are_back() {
    let rig = Rig::new();
    let _executor = rig.executor(1);
    let (layer, puts) = lose_a_programs_records(&rig).await;
    let (controller, _) = rig.bind("c0", "").await;
    let handle = controller.handle();
    let _task = tokio::spawn(controller.run(CLUSTER));
    let leads = || matches!(*handle.leadership().borrow(), Leadership::Leading(_));
    // Time is virtual, and this is longer than any cleanup waits.
    sleep(Duration::from_secs(400)).await;
    assert!(rig.store.get(&layer).await.is_ok() && !leads());

    rig.metadata.commit(puts).await.unwrap();
    until("it leads", async || leads()).await;
    assert_eq!(handle.inspect("a").await.unwrap().program.id, ProgramId(1));
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_have_the_records_trusted_once_and_for_all() {
    let rig = Rig::new();
    let _executor = rig.executor(1);
    let (layer, _) = lose_a_programs_records(&rig).await;
    let mut config = rig.config("c0", "");
    config.policy.trust_metadata = true;
    let trusting = tokio::spawn(Controller::bind(config, rig.stores()).await.unwrap().run(CLUSTER));
    until("the layer is deleted", async || rig.store.get(&layer).await.is_err()).await;
    trusting.abort();
    trusting.await.unwrap_err();
    assert!(rig.controller("c0", "").await.leads());
}
