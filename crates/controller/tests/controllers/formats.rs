//! What a controller makes of metadata, and of nodes, of other versions. In virtual time.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_controller::view::{Drain, NodeState, ProgramState, Start};
use driftwood_controller::{App, Command, Handle};
use driftwood_metadata::{Expect, Metadata, Op, Versioned};
use driftwood_net::UplinkEvent;
use driftwood_protocol::control::Secret;
use driftwood_protocol::{Boot, Epoch, FormatLevel, FormatRange, ModuleHash, ProgramId, fixtures};

use crate::rig::{CLUSTER, Rig, until};

const DIRECTORIES: [&str; 10] = [
    "cluster",
    "boots",
    "apps",
    "reserved",
    "specs",
    "programs",
    "access",
    "damage",
    "logs",
    "deleted-logs",
];

async fn put(rig: &Rig, key: &str, value: impl Into<Bytes>) {
    let put = Op::Put { key: key.into(), value: value.into(), expect: Expect::Absent };
    rig.metadata.commit(vec![put]).await.unwrap();
}

async fn contents(rig: &Rig) -> BTreeMap<String, Versioned> {
    let mut contents = BTreeMap::new();
    for directory in DIRECTORIES {
        contents.extend(rig.metadata.list(directory).await.unwrap());
    }
    contents
}

async fn start(handle: &Handle, name: &str) {
    let env = [("USER".to_owned(), name.to_owned())].into();
    let start = Start { app: "chat".into(), name: name.into(), env, ..Start::default() };
    handle.command(Command::Start(start)).await.unwrap();
}

/// Each line is a key, and then its value: as it is, or in hexadecimal if it is not text.
async fn make_fixture() -> String {
    let rig = Rig::new();
    let handle = &rig.controller("c0", "").await.handle;
    let _executors = [1, 2, 3].map(|boot| rig.executor(boot));
    until("executors join", async || handle.status().await.unwrap().executors_up == 3).await;
    let manifest = "name = 'chat'\nmodule = 'chat.wasm'\nargs = ['--fast']".parse().unwrap();
    let app = App { manifest, module: ModuleHash("m".into()) };
    for command in [
        Command::SetSecret("KEY".into(), Secret("value".into()), Default::default()),
        Command::Deploy(app),
        Command::Drain("e3".into(), Drain::default()),
    ] {
        handle.command(command).await.unwrap();
    }
    for name in ["running", "stopped"] {
        start(handle, name).await;
    }
    handle.command(Command::Stop("stopped".into())).await.unwrap();

    let line = |(key, Versioned { value, .. })| match str::from_utf8(&value) {
        Ok(text) if !text.contains(char::is_control) => format!("{key} {text}\n"),
        _ => format!("{key} 0x{}\n", hex::encode(value)),
    };
    contents(&rig).await.into_iter().map(line).collect()
}

#[tokio::test(start_paused = true)]
async fn a_controller_carries_on_with_the_programs_in_the_fixtures_of_each_level() {
    if fixtures::is_writing() {
        fixtures::write("metadata", &make_fixture().await);
    }
    for fixture in fixtures::read_all("metadata") {
        let rig = Rig::new();
        // The fixture has no ledgers to go with its chains.
        drop(rig.journal.create(Boot(1)).await.unwrap());
        let records = fixture.lines().filter(|line| !line.starts_with("logs/"));
        for (key, value) in records.map(|line| line.split_once(' ').unwrap()) {
            let bytes = value.strip_prefix("0x").map(|digits| hex::decode(digits).unwrap());
            put(&rig, key, bytes.unwrap_or_else(|| value.into())).await;
        }
        // The owner of `running` does not come back.
        let _executors = [2, 3].map(|boot| rig.executor(boot));
        let handle = &rig.controller("c0", "").await.handle;
        let program = async |name| handle.inspect(name).await.unwrap().program;
        assert_eq!(program("running").await.executor.as_deref(), Some("e1"));
        until("it fails over", async || program("running").await.epoch == Epoch(2)).await;
        until("it runs", async || program("running").await.state == ProgramState::Running).await;

        assert_eq!(program("stopped").await.state, ProgramState::Exited);
        assert_eq!(handle.past("running").await.unwrap().spec.env["USER"], "running");
        assert_eq!(handle.secrets().await.unwrap()[0].name, "KEY");
        let nodes = handle.nodes().await.unwrap();
        let drained = nodes.iter().find(|node| node.state == NodeState::Drained);
        assert_eq!(drained.unwrap().boot, Some(Boot(3)));
        start(handle, "new").await;
        assert_eq!(program("new").await.id, ProgramId(3));
        assert_eq!(handle.past("new").await.unwrap().spec.args, ["--fast"]);
    }
}

#[tokio::test(start_paused = true)]
async fn older_and_newer_metadata_is_refused_and_left_as_it_was_even_without_a_lease() {
    let without_level = r#"{"term":1,"holder":{"name":"c0","control_address":"c0:1","api_url":""},"nonce":7,"serial":9}"#;
    let next = FormatLevel::CURRENT.0 + 1;
    for key in ["cluster/leader", "cluster/settings"] {
        for (value, complaint) in [
            (without_level.to_owned(), "unknown format".to_owned()),
            (format!("v{next} {without_level}"), format!("is at format level {next}")),
        ] {
            let rig = Rig::new();
            put(&rig, key, value).await;
            let before = contents(&rig).await;

            let refusal = rig.bind("c0", "").await.0.run(CLUSTER).await.unwrap_err().to_string();
            assert!(refusal.contains(&complaint) && refusal.contains("help:"), "{refusal}");
            assert_eq!(contents(&rig).await, before);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_takes_over_from_a_leader_of_level_1_only_if_that_has_stopped() {
    const KEY: &str = "cluster/leader";
    let lease = r#"v1 {"term":1,"holder":{"name":"old","control_address":"old:1","api_url":""},"nonce":7,"serial":9}"#;
    let rig = Rig::new();
    put(&rig, KEY, lease).await;
    let renew = async {
        loop {
            let expect = Some(rig.metadata.get(KEY).await.unwrap().unwrap().version).into();
            let put = Op::Put { key: KEY.into(), value: lease.into(), expect };
            rig.metadata.commit(vec![put]).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let refusal = tokio::select! {
        ended = rig.bind("c0", "").await.0.run(CLUSTER) => ended.unwrap_err().to_string(),
        () = renew => unreachable!(),
    };
    assert!(refusal.contains("old leads at format level 1"), "{refusal}");
    assert_eq!(contents(&rig).await[KEY].value, lease);

    let handle = &rig.controller("c1", "").await.handle;
    until("it leads", async || handle.status().await.is_ok()).await;
    assert_eq!(handle.status().await.unwrap().format.unwrap().level, FormatLevel::CURRENT);
    assert!(contents(&rig).await[KEY].value.starts_with(b"v4 "));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_the_clusters_level_is_told_so_and_does_not_join() {
    let rig = Rig::new();
    let controller = rig.controller("c0", "").await;
    for level in [FormatLevel::CURRENT.0 - 1, FormatLevel::CURRENT.0 + 1] {
        let (_reports, mut events, _uplink) =
            rig.uplink(CLUSTER, 1, FormatRange::only(FormatLevel(level)));
        let Some(UplinkEvent::Refused(why)) = events.recv().await else { panic!("it was let in") };
        assert_eq!(why.level, FormatLevel::CURRENT);
    }
    assert_eq!(controller.handle.nodes().await.unwrap().len(), 1);
}
