//! Certificates are renewed with `SIGHUP`, and no node restarts.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::Result;
use driftwood_lab::certificate::Certificate;
use driftwood_lab::{Cluster, Load, Node, Options, Role, Workload, wait};
use driftwood_tls::{Authority, Credentials, Roles};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Signal, kill_process};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection};

use crate::cluster;

fn hang_up(node: &Node) -> Result<()> {
    Ok(kill_process(Pid::from_raw(node.pid).expect("it is a process"), Signal::HUP)?)
}

fn shown_at(port: u16, client: Arc<ClientConfig>) -> Result<CertificateDer<'static>> {
    shown_on(TcpStream::connect(("127.0.0.1", port))?, client)
}

fn shown_by_bookie(port: u16, client: Arc<ClientConfig>) -> Result<CertificateDer<'static>> {
    const START_TLS: [u8; 15] = [0, 0, 0, 11, 0x0a, 6, 0x08, 3, 0x10, 9, 0x18, 0, 0xd2, 0x06, 0];
    let (mut stream, mut length) = (TcpStream::connect(("127.0.0.1", port))?, [0; 4]);
    stream.write_all(&START_TLS)?;
    stream.read_exact(&mut length)?;
    stream.read_exact(&mut vec![0; u32::from_be_bytes(length) as usize])?;
    shown_on(stream, client)
}

fn shown_on(mut stream: TcpStream, client: Arc<ClientConfig>) -> Result<CertificateDer<'static>> {
    let mut tls = ClientConnection::new(client, "127.0.0.1".try_into()?)?;
    tls.complete_io(&mut stream)?;
    Ok(tls.peer_certificates().unwrap_or_default()[0].clone())
}

fn await_log(cluster: &Cluster, node: &str, text: &str) -> Result<()> {
    let log = cluster.dir().join(format!("logs/{node}.log"));
    wait::until(text, || Ok(std::fs::read_to_string(&log)?.contains(text)))
}

#[test]
fn users_are_shown_a_renewed_certificate_but_never_a_broken_one_and_nobody_is_dropped() -> Result<()>
{
    let cluster = cluster().outside_tls(true).up()?;
    let options = Options { outside_tls: true, ..Options::default() };
    let load = Load::start_with(&cluster, Workload::light(2), &options)?;
    let (anchor, file) = (cluster.node("anchor-0")?, cluster.dir().join("outside.pem"));
    let (old, renewed) = (std::fs::read_to_string(&file)?, Certificate::new()?);

    std::fs::write(&file, "half a file")?;
    hang_up(&anchor)?;
    await_log(&cluster, "anchor-0", "keeping the old certificates")?;
    shown_at(anchor.ports[0], driftwood_lab::certificate::CERTIFICATE.client.clone())?;

    // The lab's servers still show the old one, so it stays among those that are trusted.
    std::fs::write(&file, renewed.pem.clone() + &old)?;
    hang_up(&anchor)?;
    await_log(&cluster, "anchor-0", "reloaded certificates")?;
    shown_at(anchor.ports[0], renewed.client)?;
    load.wait_until_served()?;
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}

/// As a mounted secret is renewed, which tells nobody who watches the old files.
#[test]
fn a_metadata_node_shows_the_certificate_of_a_folder_that_was_replaced_whole() -> Result<()> {
    let cluster = cluster().replicated(true).tls(true).up()?;
    let (certs, node) = (cluster.dir().join("certs"), cluster.node("metadata-0")?);
    let (dir, next) = (certs.join(&node.name), certs.join("next"));
    Authority::open(&certs)?.issue(&["localhost", "127.0.0.1"], Roles::ALL, &next)?;
    renameat_with(CWD, &next, CWD, &dir, RenameFlags::EXCHANGE)?;
    let renewed = CertificateDer::from_pem_file(dir.join("node.pem"))?;
    let member = Credentials::load(&dir)?;
    let shows_it = |port| {
        wait::until(&format!("it to show on port {port}"), || {
            let shown = shown_at(port, member.connector().config());
            Ok(shown.is_ok_and(|shown| shown == renewed))
        })
    };
    shows_it(node.ports[0])?;
    shows_it(node.ports[2])?;

    // Its peers must still be able to hold an election.
    std::fs::write(dir.join("node.pem"), "half a file")?;
    shows_it(node.ports[2])
}

#[test]
fn every_role_shows_its_renewed_certificate_without_a_restart() -> Result<()> {
    let cluster = cluster().replicated(true).tls(true).up()?;
    let (certs, nodes) = (cluster.dir().join("certs"), cluster.nodes()?);
    for node in &nodes {
        let (dir, names) = (certs.join(&node.name), ["localhost", "127.0.0.1"]);
        Authority::open(&certs)?.issue(&names, Roles::ALL, &dir)?;
        hang_up(node)?;
    }
    for node in &nodes {
        let dir = certs.join(&node.name);
        let renewed = CertificateDer::from_pem_file(dir.join("node.pem"))?;
        // Anew each time, since a resumed session shows no certificate.
        let member = || anyhow::Ok(Credentials::load(&dir)?.connector().config());
        // A bookie starts TLS only when it is asked to in its own protocol.
        let skipped = matches!(node.role, Role::Anchor | Role::Journal | Role::Store);
        let ports = node.ports.iter().skip(skipped.into());
        for (index, &port) in ports.enumerate() {
            // Only the leading metadata node listens on its second port.
            if (node.role, index) != (Role::Metadata, 1) {
                wait::until(&format!("{} to show it on port {port}", node.name), || {
                    Ok(shown_at(port, member()?).is_ok_and(|shown| shown == renewed))
                })?;
            }
        }
        if matches!(node.role, Role::Journal | Role::Store) {
            wait::until(&format!("{} to show it", node.name), || {
                Ok(shown_by_bookie(node.ports[0], member()?)? == renewed)
            })?;
        }
        assert!(node.is_alive(), "{} has ended", node.name);
    }
    Load::start(&cluster, Workload::light(2))?.finish().map(drop)
}
