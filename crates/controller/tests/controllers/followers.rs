//! What a controller knows, and how soon it acts, when its turn comes. In virtual time.

use std::time::Duration;

use driftwood_bookkeeper::simulated::Simulated;
use driftwood_checkpoint::Store;
use driftwood_controller::{Command, Config, Controller, Stores, Vault};
use driftwood_journal::{BookKeeper, Journal};
use driftwood_metadata::{Expect, Metadata, Op, Version};
use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::control::{Down, Secret};
use driftwood_protocol::timeouts::{
    FOLLOWER_PING_EVERY, LEASE_EXPIRES_AFTER, LEASE_POLL_EVERY, SILENT_LEASE_EXPIRES_AFTER,
};
use driftwood_protocol::{FormatLevel, Term};
use tokio::time::{Instant, sleep};

use crate::fakes::{Fault, FaultyMetadata};
use crate::leadership::{prepare, start};
use crate::rig::{CLUSTER, Rig, Running, until};

async fn replace(leader: &Running, follower: &Running) {
    leader.task.abort();
    *follower.metadata.fault.lock() = Fault::None;
    until("the follower leads", async || follower.leads()).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_takes_over_reads_only_the_latest_changes() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let _executor = rig.executor(1);
    prepare(&first.handle, 1).await;
    for index in 0..200 {
        first.handle.command(start(&format!("p{index}"))).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    second.metadata.reads.lock().clear();
    first.handle.command(start("last")).await.unwrap();

    replace(&first, &second).await;
    let reads = second.metadata.reads.lock().clone();
    assert!(reads.iter().filter(|it| it.starts_with("programs")).eq(["programs/201"]), "{reads:?}");
    for name in ["p0", "last"] {
        second.handle.command(Command::Stop(name.into())).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_missed_more_changes_than_are_kept_still_knows_every_record() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let _executor = rig.executor(1);
    prepare(&first.handle, 1).await;
    *second.metadata.fault.lock() = Fault::Unreachable;
    first.handle.command(start("missed")).await.unwrap();
    for index in 0..4_200 {
        let set = Command::SetSecret("KEY".into(), Secret(index.to_string()), Default::default());
        first.handle.command(set).await.unwrap();
    }
    assert_eq!(rig.metadata.list("changes").await.unwrap().len(), 4_096);

    replace(&first, &second).await;
    second.handle.command(Command::Stop("missed".into())).await.unwrap();
    assert_eq!(second.handle.status().await.unwrap().term, Term(2));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_was_not_told_of_a_change_finds_that_out_before_it_leads() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let _executor = rig.executor(1);
    prepare(&first.handle, 1).await;
    *second.metadata.fault.lock() = Fault::Unreachable;
    first.handle.command(start("hidden")).await.unwrap();
    for key in rig.metadata.list_keys("changes").await.unwrap() {
        let number = key.strip_prefix("changes/").unwrap();
        let value = format!(r#"v2 {{"number":{number},"paths":[]}}"#).into();
        let expect = Expect::Version(Version::GUARDED);
        rig.metadata.commit(vec![Op::PutGuarded { key, value, expect }]).await.unwrap();
    }

    replace(&first, &second).await;
    second.handle.command(Command::Stop("hidden".into())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_says_nothing_is_replaced_sooner_than_one_that_is_only_stuck() {
    for (goes_on_speaking, expected) in
        [(false, SILENT_LEASE_EXPIRES_AFTER), (true, LEASE_EXPIRES_AFTER)]
    {
        let rig = Rig::new();
        let lease = r#"{"term":1,"holder":{"name":"c0","control_address":"c0:1","api_url":""},"nonce":7,"serial":9}"#;
        let value = format!("v{} {lease}", FormatLevel::CURRENT).into();
        rig.metadata
            .commit(vec![Op::Put { key: "cluster/leader".into(), value, expect: Expect::Absent }])
            .await
            .unwrap();
        let mut port = rig.network.listen("c0:1").await.unwrap();
        let follower = rig.controller("c1", "").await;
        let socket = port.accept().await.unwrap();
        let (_inbound, mut outbound) = handshake(socket, Encoding::Json).await.unwrap();
        outbound.push(&Down::<u64>::Cluster(CLUSTER));
        for _ in 0..50 {
            sleep(FOLLOWER_PING_EVERY).await;
            outbound.push(&Down::<u64>::Leading(Term(1)));
            outbound.send(&Down::Message(serde_json::json!({"Reassurance": 0}))).await.unwrap();
        }

        let reassured_at = Instant::now();
        while follower.follows() {
            sleep(FOLLOWER_PING_EVERY).await;
            if goes_on_speaking {
                _ = outbound.send(&Down::<u64>::Leading(Term(1))).await;
            }
        }
        let waited = reassured_at.elapsed();
        assert!((expected..=expected + LEASE_POLL_EVERY).contains(&waited), "{waited:?}");
    }
}

async fn controller_with(rig: &Rig, name: &str, key: &[u8], store: &Store) -> Running {
    let config = Config { vault: Vault::new(key), ..rig.config(name, "") };
    let metadata = FaultyMetadata::new(rig.metadata.clone());
    let stores = Stores { metadata: metadata.clone(), store: store.clone(), ..rig.stores() };
    Running::start(Controller::bind(config, stores).await.unwrap(), metadata).await
}

async fn problems(leader: &Running) -> String {
    leader.handle.status().await.unwrap().problems.concat()
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_a_problem_while_it_lacks_the_metadata_store_or_the_key() {
    let rig = Rig::new();
    let (first, second) = (rig.controller("c0", "").await, rig.controller("c1", "").await);
    let is_named = async || problems(&first).await.contains("c1 is not ready to take over");
    for _ in 0..300 {
        assert_eq!(problems(&first).await, "");
        sleep(FOLLOWER_PING_EVERY).await;
    }
    *second.metadata.fault.lock() = Fault::Unreachable;
    until("the follower is named", is_named).await;
    *second.metadata.fault.lock() = Fault::None;
    until("all is well", async || problems(&first).await.is_empty()).await;

    second.task.abort();
    let _second = controller_with(&rig, "c1", b"another", &rig.store).await;
    sleep(Duration::from_secs(30)).await;
    assert!(is_named().await);
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_a_problem_while_it_lacks_the_journal() {
    let (rig, nodes) = (Rig::new(), Simulated::new(3, 0));
    let first = rig.controller("c0", "").await;
    let ledgers = std::sync::Arc::new(BookKeeper::new(nodes.client()));
    let journal = Journal::new(ledgers, rig.stores().metadata, rig.store.keys().clone());
    let second = Controller::bind(rig.config("c1", ""), Stores { journal, ..rig.stores() }).await;
    let _second = Running::start(second.unwrap(), FaultyMetadata::new(rig.metadata.clone())).await;
    for silent in [0, 1, 2, 3, 1, 0] {
        nodes.bookies().iter().enumerate().for_each(|(index, it)| it.set_paused(index < silent));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(problems(&first).await.contains("c1 is not ready"), silent > 0, "{silent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_the_store_makes_way_only_for_a_follower_that_can_write_to_it() {
    let (rig, links) = (Rig::new(), [Store::memory(), Store::memory()]);
    let first = controller_with(&rig, "c0", b"key", &links[0]).await;
    let second = controller_with(&rig, "c1", b"key", &links[1]).await;
    let _executor = rig.executor(1);
    let cut_for_minutes = async |cuts: [bool; 2]| {
        links.iter().zip(cuts).for_each(|(link, is_cut)| link.bar(is_cut.then(|| "cut".into())));
        sleep(Duration::from_mins(2)).await;
    };
    for cuts in [[true, true], [false, false], [false, true]] {
        cut_for_minutes(cuts).await;
        assert_eq!(first.handle.status().await.unwrap().term, Term(1));
        assert_eq!(problems(&first).await.contains("cannot write to the checkpoint"), cuts[0]);
    }
    cut_for_minutes([true, false]).await;
    assert_eq!(second.handle.status().await.unwrap().term, Term(2));
}
