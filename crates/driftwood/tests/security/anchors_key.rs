//! The holder of one anchor's key tries to harm the other nodes.

use std::time::Instant;

use anyhow::{Context, Result};
use driftwood::cluster_file::Role;
use driftwood::commands::block_on;
use driftwood_lab::{Cluster, wait};
use driftwood_net::{Encoding, Inbound, MutualTls, Network, Outbound, handshake};
use driftwood_protocol::control::{self, AnchorOrder, AnchorReport, Down, Greeting, Hello, Up};
use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::{Boot, FormatRange, ProgramId};
use driftwood_tls::{Authority, Credentials};
use tokio::runtime::Runtime;

use crate::{cluster, file_of};

const VITALS: Up<AnchorReport> =
    Up::Message(AnchorReport::Vitals { connections: 0, draining: false });

/// Has the key of an anchor on the machine `stolen.invalid`.
struct Thief {
    network: MutualTls,
    leader: String,
}

impl Thief {
    fn of(cluster: &Cluster) -> Result<Self> {
        let (certs, file) = (cluster.dir().join("certs"), file_of(cluster)?);
        let dir = certs.join("stolen");
        Authority::open(&certs)?.issue(&["stolen.invalid"], Role::Anchor.into(), &dir)?;
        let leader = file.with_role(Role::Controller).next().context("no controller")?.address(1);
        Ok(Self { network: MutualTls(Credentials::load(&dir)?), leader })
    }

    /// `None` if the leader hangs up.
    async fn greet(&self, greeting: Greeting) -> Option<(Inbound, Outbound)> {
        let socket = self.network.connect(&self.leader).await.ok()?;
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await.ok()?;
        outbound.send(&greeting).await.ok()?;
        inbound.recv::<Down<AnchorOrder>>().await.ok().map(|_| (inbound, outbound))
    }

    async fn call_as(&self, name: &str, link_address: &str) -> Option<(Inbound, Outbound)> {
        let role =
            control::Role::Anchor { link_address: link_address.into(), url: "ws://x".into() };
        let (boot, formats) = (Boot(rand::random()), FormatRange::SUPPORTED);
        let (name, rack) = (name.into(), "r".into());
        self.greet(Greeting::Node(Hello {
            cluster: None,
            name,
            rack,
            zone: None,
            machine: Default::default(),
            boot,
            role,
            formats,
        }))
        .await
    }

    /// The ports that it is told to keep programs from, if it is admitted within some heartbeats.
    async fn join_as(
        &self,
        name: &str,
        link_address: &str,
        heartbeats: usize,
    ) -> Option<Vec<String>> {
        let (mut inbound, mut outbound) = self.call_as(name, link_address).await?;
        for _ in 0..heartbeats {
            outbound.send(&VITALS).await.ok()?;
            if let Down::Message(AnchorOrder::Settings(settings)) = inbound.recv().await.ok()? {
                return Some(settings.reserved);
            }
        }
        None
    }
}

#[test]
fn it_takes_no_other_machines_name_and_reserves_no_other_machines_port() -> Result<()> {
    let cluster = cluster().tls(true).executors(1).up()?;
    let (thief, runtime) = (Thief::of(&cluster)?, Runtime::new()?);
    let join =
        |name, address, heartbeats| runtime.block_on(thief.join_as(name, address, heartbeats));

    let ports = ["api.example.com:443", "*:443", "stolen.invalid:7"].map(String::from);
    runtime.block_on(thief.greet(Greeting::Ports(ports.to_vec()))).context("no answer")?;
    let reserved = wait::for_value("its own port to be reserved", wait::TIMEOUT, || {
        Ok(join("own", "stolen.invalid:1", 10).filter(|it| it.contains(&ports[2])))
    })?;
    assert!(!reserved.iter().any(|it| it.ends_with(":443")), "{reserved:?}");

    let address = format!("127.0.0.1:{}", cluster.node("anchor-0")?.ports[1]);
    cluster.kill("anchor-0")?;
    wait::until("the verdict on anchor-0", || {
        assert_eq!(join("anchor-0", &address, 10), None);
        Ok(cluster
            .cli(&["events"])?
            .lines()
            .any(|it| it.contains("anchor-0") && it.contains("dead")))
    })?;
    assert_eq!(join("anchor-0", "stolen.invalid:1", 10), None);
    cluster.restart("anchor-0")?;

    // The operator can give the name to another machine.
    cluster.kill("anchor-0")?;
    wait::until("anchor-0 to be forgotten", || Ok(cluster.cli(&["forget", "anchor-0"]).is_ok()))?;
    wait::until("the name to be free", || Ok(join("anchor-0", "stolen.invalid:1", 10).is_some()))
}

#[test]
fn it_gets_few_of_the_leaders_connections_and_few_names() -> Result<()> {
    let cluster = cluster().tls(true).executors(1).up()?;
    let thief = Thief::of(&cluster)?;
    block_on(async {
        let mut held = Vec::new();
        for _ in 0..200 {
            held.extend(thief.call_as("own", "stolen.invalid:1").await);
        }
        assert!((1..=64).contains(&held.len()), "it has {} connections", held.len());
        cluster.kill("executor-0")?;
        cluster.restart("executor-0")
    })?;

    let (runtime, mut names) = (Runtime::new()?, 0);
    wait::until("a name to be refused", || {
        let name = format!("own-{names}");
        names += usize::from(runtime.block_on(thief.call_as(&name, "stolen.invalid:1")).is_some());
        assert!(names < 16, "it has {names} more names");
        let log = std::fs::read_to_string(cluster.dir().join("logs/controller-0.log"))?;
        Ok(log.contains("has been used under 16 other names"))
    })
}

#[test]
fn its_questions_are_read_at_no_more_than_10_mb_a_second() -> Result<()> {
    let cluster = cluster().tls(true).executors(1).up()?;
    let thief = Thief::of(&cluster)?;
    // Each has 0.8 MB.
    let inquiry =
        Inquiry { program: ProgramId(0), url_generation: 0, has_peers: true, last_user: 1 };
    let question = Up::Message(AnchorReport::Inquire(vec![inquiry; 12_500]));
    block_on(async {
        let (mut inbound, mut outbound) =
            thief.call_as("own", "stolen.invalid:1").await.context("no answer")?;
        let began = Instant::now();
        for _ in 0..50 {
            outbound.send(&question).await?;
            while !matches!(inbound.recv().await?, Down::Message(AnchorOrder::Fates(_))) {}
        }
        // It may spend one second's worth at once.
        assert!(began.elapsed().as_secs() >= 3, "{:?}", began.elapsed());
        Ok(())
    })
}
