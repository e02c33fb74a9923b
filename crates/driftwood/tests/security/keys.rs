//! What a stolen key opens, and how it is taken back.

use anyhow::{Context, Result};
use driftwood::cluster_file::{ClusterFile, Role};
use driftwood::commands::block_on;
use driftwood::node::membership::marks;
use driftwood_lab::{Load, Workload};
use driftwood_net::{Encoding, MutualTls, Network, handshake};
use driftwood_protocol::control::{self, Greeting, Hello};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::{Boot, ClusterId, FormatRange};
use driftwood_tls::Credentials;
use serde_json::Value;

use crate::tls::{is_rejected, open_ports, read_from_bookie};
use crate::{cluster, file_of, restart_with};

#[test]
fn an_anchors_key_opens_no_store_and_no_key_passes_for_another_role() -> Result<()> {
    let cluster = cluster().replicated(true).tls(true).up()?;
    let file = file_of(&cluster)?;
    let key_of = |node: &str| Credentials::load(&cluster.dir().join("certs").join(node));
    let (anchor, executor) = (key_of("anchor-0")?, key_of("executor-0")?);
    let id = marks::read(&cluster.node("controller-0")?.dir)?[0];
    let formats = FormatRange::SUPPORTED;
    let hello = |role| {
        Greeting::Node(Hello {
            cluster: Some(id),
            name: "spy".into(),
            rack: "r".into(),
            zone: None,
            machine: Default::default(),
            boot: Boot(1),
            role,
            formats,
        })
    };
    let as_executor = hello(control::Role::Executor);
    let as_anchor =
        hello(control::Role::Anchor { link_address: "localhost:1".into(), url: "ws://h:2".into() });
    let as_controller = &Greeting::Follower(id, "spy".into(), "http://spy".into());
    let is_accepted = async |key: &Credentials, greeting: &Greeting| {
        let mut is_accepted = false;
        for controller in file.with_role(Role::Controller) {
            let socket = MutualTls(key.clone()).connect(&controller.address(1)).await?;
            let greeted = handshake(socket, Encoding::Json).await;
            let Ok((mut inbound, mut outbound)) = greeted else { continue };
            _ = outbound.send(greeting).await;
            is_accepted |= inbound.recv::<Value>().await.is_ok();
        }
        anyhow::Ok(is_accepted)
    };

    let may_send_drafts = async |key: &Credentials| {
        let standby = file.with_role(Role::Executor).next().context("no executor")?.address(0);
        let socket = MutualTls(key.clone()).connect(&standby).await?;
        let greeted = handshake(socket, Encoding::Compact).await;
        let Ok((mut inbound, _outbound)) = greeted else { return Ok(false) };
        anyhow::Ok(inbound.recv::<ClusterId>().await.is_ok())
    };

    block_on(async {
        assert!(may_send_drafts(&executor).await? && !may_send_drafts(&anchor).await?);
        assert!(
            is_accepted(&anchor, &as_anchor).await? && is_accepted(&executor, &as_executor).await?
        );
        assert!(
            !is_accepted(&anchor, &as_executor).await?
                && !is_accepted(&executor, &as_anchor).await?
        );
        assert!(!is_accepted(&anchor, as_controller).await?);
        assert!(!is_accepted(&executor, as_controller).await?);
        assert_stores_refuse(&file, &anchor).await?;

        let link = file.with_role(Role::Anchor).next().context("no anchor")?.address(1);
        let (mut inbound, mut outbound) =
            handshake(MutualTls(anchor.clone()).connect(&link).await?, Encoding::Compact).await?;
        _ = outbound.send(&ToAnchor::Hello { executor: Boot(1), anchor: Boot(2) }).await;
        assert!(inbound.recv::<()>().await.is_err());
        Ok(())
    })?;
    let log = std::fs::read_to_string(cluster.dir().join("logs/anchor-0.log"))?;
    assert!(log.contains("acts as executor: its certificate is for anchor"));
    Ok(())
}

mod long {
    use super::*;

    #[test]
    fn the_authority_is_replaced_under_load_and_a_key_that_was_left_behind_then_opens_nothing()
    -> Result<()> {
        let cluster = cluster().replicated(true).tls(true).executors(2).up()?;
        let (file, certs) = (file_of(&cluster)?, cluster.dir().join("certs"));
        let run =
            |args: &[&str]| cluster.cli(&[&["certs", &certs.to_string_lossy()], args].concat());
        run(&["stolen"])?;
        run(&["--new-authority"])?;
        restart_with(&cluster, &[])?;

        // Half of the nodes change their keys, and work with the half that have not yet.
        let load = Load::start(&cluster, Workload::light(2))?;
        run(&["localhost,127.0.0.1"])?;
        for node in &file.nodes {
            run(&[
                &format!("{},localhost,127.0.0.1", node.name),
                "--role",
                &node.role.to_string(),
            ])?;
        }
        for node in ["metadata-0", "journal-0", "store-0", "controller-0", "executor-0"] {
            cluster.kill(node)?;
            cluster.restart(node)?;
        }
        cluster.migrate(&load.program(0), None)?;
        load.wait_until_served()?;
        load.finish()?;

        assert_eq!(
            run(&["--revoke-old"])?.trim(),
            format!("{}/stolen is revoked", certs.display())
        );
        restart_with(&cluster, &[])?;
        let stolen = Credentials::load(&certs.join("stolen"))?;
        block_on(async {
            for controller in file.with_role(Role::Controller) {
                assert!(is_rejected(stolen.connector(), &controller.address(1)).await?);
            }
            assert_stores_refuse(&file, &stolen).await
        })
    }
}

async fn assert_stores_refuse(file: &ClusterFile, key: &Credentials) -> Result<()> {
    for (role, port, address) in open_ports(file).await {
        match (role, port) {
            (Role::Journal | Role::Store, 0) => {
                assert!(read_from_bookie(Some(key), &address).await.is_err())
            }
            (Role::Metadata, 0..3) => {
                assert!(is_rejected(key.connector(), &address).await?, "{role} {port}");
            }
            _ => {}
        }
    }
    Ok(())
}
