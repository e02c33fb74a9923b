//! A cluster under TLS serves as any other does, and accepts nobody from outside.

use std::io::{self, ErrorKind};

use anyhow::{Context, Result};
use driftwood::cluster_file::{ClusterFile, Role};
use driftwood::commands::block_on;
use driftwood::probe;
use driftwood_bookkeeper::transport;
use driftwood_lab::{Client, Cluster, Load, Workload, guest, wait};
use driftwood_net::{MutualTls, Network, Tcp};
use driftwood_tls::{Authority, Connector, Credentials, Roles};
use rustls::{ClientConnection, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tungstenite::{ClientRequestBuilder, Message};

use crate::forwarder::{Forwarder, PLAIN_REQUEST, server};
use crate::{DRIFTWOOD, cluster, file_of, restart_with};

const TLS_ALERT: u8 = 0x15;
/// BookKeeper's "unauthorised".
pub const EUA: i32 = 102;

mod replicated {
    use super::*;

    #[test]
    fn a_replicated_cluster_under_tls_keeps_its_promises_through_a_death_in_every_role()
    -> Result<()> {
        let cluster = cluster().replicated(true).tls(true).up()?;
        let load = Load::start(&cluster, Workload::light(3))?;
        cluster.migrate(&load.program(1), None)?;
        let executor = cluster.executor_of(&load.program(0))?;
        for node in [&executor, "journal-0", "metadata-0", "controller-0", "store-0"] {
            cluster.kill(node)?;
            load.wait_until_served()?;
            cluster.wipe(node)?;
            cluster.restart(node)?;
        }
        cluster.migrate(&load.program(2), None)?;
        load.wait_until_served()?;
        load.finish().map(drop)
    }

    #[test]
    fn every_port_refuses_plaintext_and_certificates_from_another_authority() -> Result<()> {
        let cluster = cluster().replicated(true).tls(true).up()?;
        let (file, member) = (file_of(&cluster)?, credentials(&cluster)?);
        let foreign = tempfile::tempdir()?;
        let forged = foreign.path().join("node");
        Authority::open(foreign.path())?.issue(&["127.0.0.1"], Roles::ALL, &forged)?;
        // It believes the cluster, so that any refusal is the cluster's.
        std::fs::copy(member.authority_file(), forged.join("ca.pem"))?;
        let impostor = Credentials::load(&forged)?;
        let anonymous = Connector::trusting(&forged, Roles::ALL)?;

        block_on(async {
            let mut tried = 0;
            for (role, port, address) in open_ports(&file).await {
                tried += 1;
                if matches!((role, port), (Role::Journal | Role::Store, 0)) {
                    assert!(read_from_bookie(Some(&member), &address).await? != EUA);
                    assert_eq!(read_from_bookie(None, &address).await?, EUA);
                    assert!(read_from_bookie(Some(&impostor), &address).await.is_err());
                    continue;
                }
                MutualTls(member.clone())
                    .connect(&address)
                    .await
                    .with_context(|| address.clone())?;
                assert!(ignores_plaintext(&address).await?, "{role} {port}");
                assert!(is_rejected(impostor.connector(), &address).await?, "{role} {port}");
                // The API asks for a token instead, and metrics are for anybody.
                let is_metrics =
                    file.nodes.iter().any(|it| it.metrics == Some(format!("https://{address}")));
                if (role, port) != (Role::Controller, 0) && !is_metrics {
                    assert!(is_rejected(&anonymous, &address).await?, "{role} {port}");
                }
            }
            // All but the users' port, and two of the three on which ZooKeeper's leader takes followers.
            assert_eq!(tried, file.nodes.iter().map(|node| node.ports.len()).sum::<usize>() - 3);
            Ok(())
        })?;

        // An operator needs ca.pem and the token, and either controller will do.
        std::fs::remove_file(impostor.identity_file())?;
        for api in &file.apis {
            let list = |certs: &_, token: &str| {
                let mut command = Client::remote(DRIFTWOOD, api).command();
                command.env("DRIFTWOOD_CERTS", certs).env("DRIFTWOOD_TOKEN", token).arg("nodes");
                command.output().map(|output| output.status.success())
            };
            assert!(list(forged.as_path(), &file.token)?);
            assert!(!list(&forged, "guess")? && !list(foreign.path(), &file.token)?);
        }
        Ok(())
    }
}

#[test]
fn an_anchor_with_a_certificate_serves_users_over_tls_only() -> Result<()> {
    let cluster = cluster().tls(true).up()?;
    let member = credentials(&cluster)?;
    let pem = member.identity_file().display().to_string();
    restart_with(&cluster, &[("DRIFTWOOD_USER_CERT", &pem), ("DRIFTWOOD_USER_KEY", &pem)])?;
    let (address, _heads) = server("HTTP/1.1 204 No Content\r\n\r\n".into())?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let forwarder = Forwarder::start(&cluster, PLAIN_REQUEST, &rule)?;
    assert!(forwarder.url.starts_with("wss://"), "{}", forwarder.url);
    assert!(forwarder.send_over(&MutualTls(member), &address)?.starts_with("HTTP/1.1 204"));
    assert!(!forwarder.send_to(&address)?.contains("HTTP"));
    Ok(())
}

#[test]
fn a_websocket_over_tls_outlives_a_move_and_its_executor() -> Result<()> {
    let cluster = cluster().tls(true).up()?;
    let member = credentials(&cluster)?;
    let pem = member.identity_file().display().to_string();
    restart_with(&cluster, &[("DRIFTWOOD_USER_CERT", &pem), ("DRIFTWOOD_USER_KEY", &pem)])?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    let url = &cluster.start("probe", "a", &[])?.urls["anchor-0"];

    let address = url.strip_prefix("wss://").and_then(|rest| rest.split('/').next());
    let stream = std::net::TcpStream::connect(address.context("it is not wss://")?)?;
    stream.set_read_timeout(Some(wait::TIMEOUT))?;
    let user = Connector::trusting(member.dir(), Roles::ALL)?.config();
    let stream = StreamOwned::new(ClientConnection::new(user, "127.0.0.1".try_into()?)?, stream);
    let upgrade = ClientRequestBuilder::new(url.parse()?).with_sub_protocol("obey");
    let (mut socket, _) = tungstenite::client(upgrade, stream)?;
    let mut count = || {
        socket.send(Message::text("count"))?;
        anyhow::Ok(socket.read()?.into_text()?.to_string())
    };
    assert_eq!(count()?, "1");
    cluster.migrate("a", None)?;
    assert_eq!(count()?, "2");
    cluster.kill(&cluster.executor_of("a")?)?;
    assert_eq!(count()?, "3");

    // The end of the anchor must not look like the end of the conversation.
    cluster.kill("anchor-0")?;
    assert!(!matches!(socket.read(), Ok(_) | Err(tungstenite::Error::ConnectionClosed)));
    Ok(())
}

fn credentials(cluster: &Cluster) -> Result<Credentials> {
    let certs = file_of(cluster)?.certs(cluster.dir()).context("the cluster has no TLS")?;
    Ok(Credentials::load(&certs)?)
}

/// All but the one for users.
pub async fn open_ports(file: &ClusterFile) -> Vec<(Role, usize, String)> {
    let mut open = Vec::new();
    for node in &file.nodes {
        for port in usize::from(node.role == Role::Anchor)..node.ports.len() {
            if probe::is_open(&node.address(port)).await {
                open.push((node.role, port, node.address(port)));
            }
        }
    }
    open
}

/// Whether it hangs up with no more than an alert, on a question for ZooKeeper and on one in HTTP.
pub async fn ignores_plaintext(address: &str) -> Result<bool> {
    for question in ["srvr and more", PLAIN_REQUEST] {
        let mut socket = Tcp.connect(address).await?;
        socket.writer.write_all(question.as_bytes()).await?;
        let first = timeout(wait::TIMEOUT, socket.reader.read_u8()).await?;
        if first.is_ok_and(|byte| byte != TLS_ALERT) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether the server answers the handshake with an alert, or a reset that overtakes one. A server
/// that merely times out a silent member closes in an orderly way.
pub async fn is_rejected(connector: &Connector, address: &str) -> Result<bool> {
    let mut stream = connector.secure(address, TcpStream::connect(address).await?).await?;
    let outcome = timeout(wait::TIMEOUT, stream.read_u8()).await?.map_err(|error| error.kind());
    Ok(matches!(outcome, Err(ErrorKind::InvalidData | ErrorKind::ConnectionReset)))
}

/// The status with which a bookie answers a read of entry 0 of ledger 0.
pub async fn read_from_bookie(tls: Option<&Credentials>, address: &str) -> io::Result<i32> {
    let mut stream = transport(tls).connect(address).await?;
    stream.write_all(&[&[0, 0, 0, 20, 2, 2, 0, 0][..], &[0; 16]].concat()).await?;
    stream.flush().await?;
    let _length_and_header = stream.read_u64().await?;
    stream.read_i32().await
}
