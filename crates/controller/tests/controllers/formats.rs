//! What a controller makes of metadata, and of nodes, of other versions. In virtual time.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_controller::view::{Drain, NodeState, ProgramState, Start};
use driftwood_controller::{App, Command, Handle};
use driftwood_metadata::{Expect, Metadata, Op, Versioned};
use driftwood_net::{Network, UplinkEvent};
use driftwood_protocol::control::Secret;
use driftwood_protocol::timeouts::{LEASE_CONFIRM_EVERY, LEASE_POLL_EVERY, LEASE_RENEW_EVERY};
use driftwood_protocol::{Boot, Epoch, FormatLevel, ModuleHash, ProgramId, fixtures};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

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
async fn a_controller_takes_over_from_an_older_leader_only_if_that_has_stopped() {
    const KEY: &str = "cluster/leader";
    let holder = r#"{"name":"old","control_address":"old:1","api_url":""}"#;
    for (level, period) in [(1, LEASE_RENEW_EVERY), (3, LEASE_CONFIRM_EVERY)] {
        let lease = format!(r#"v{level} {{"term":1,"holder":{holder},"nonce":7,"serial":9}}"#);
        let rig = Rig::new();
        put(&rig, KEY, lease.clone()).await;
        let renew = async {
            loop {
                let expect = Some(rig.metadata.get(KEY).await.unwrap().unwrap().version).into();
                let put = Op::Put { key: KEY.into(), value: lease.clone().into(), expect };
                rig.metadata.commit(vec![put]).await.unwrap();
                sleep(period).await;
            }
        };
        // An older node exits once any controller has named a newer level.
        let call_as_an_old_node = async {
            loop {
                let mut socket = rig.network.connect("c0:1").await.unwrap();
                assert!(socket.reader.read_u8().await.is_err(), "it was greeted");
                sleep(LEASE_POLL_EVERY).await;
            }
        };
        let controller = rig.bind("c0", "").await.0;
        let refusal = tokio::select! {
            biased;
            () = renew => unreachable!(),
            ended = controller.run(CLUSTER) => ended.unwrap_err().to_string(),
            () = call_as_an_old_node => unreachable!(),
        };
        assert!(refusal.contains(&format!("leads at format level {level}")), "{refusal}");
        let stored = contents(&rig).await;
        assert!(stored.len() == 1 && stored[KEY].value == lease);

        let handle = &rig.controller("c1", "").await.handle;
        until("it leads", async || handle.status().await.is_ok()).await;
        let raised = format!("v{} ", FormatLevel::CURRENT);
        assert!(contents(&rig).await[KEY].value.starts_with(raised.as_bytes()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_meets_a_controller_of_another_level_says_nothing_and_gives_up() {
    for level in [FormatLevel::CURRENT.0 - 1, FormatLevel::CURRENT.0 + 1] {
        let rig = Rig::new();
        let mut controller = rig.network.listen("c0:1").await.unwrap();
        let (_reports, mut events, _uplink) = rig.uplink(CLUSTER, 1);
        let (mut socket, mut said) = (controller.accept().await.unwrap(), Vec::new());
        socket.writer.write_all(&[&b"DRFT"[..], &[level; 2]].concat()).await.unwrap();
        let Some(UplinkEvent::Refused(why)) = events.recv().await else { panic!("it went on") };
        assert_eq!(why.level.0, level);
        socket.reader.read_to_end(&mut said).await.unwrap();
        assert_eq!(said, [&b"DRFT"[..], &[FormatLevel::CURRENT.0; 2]].concat());
    }
}
