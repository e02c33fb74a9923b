//! Objects that the index keeps in packs, as it does once a program has more than a few dozen.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use driftwood_checkpoint::Error;
use driftwood_lab::{Role, wait};
use zookeeper_client::{Client, Error as ZkError};

use crate::rig::{NODES, Rig, builder};

const GROUP: &str = "test/many/";
const OBJECTS: usize = 150;

fn key(n: usize) -> String {
    format!("{GROUP}{n:03}")
}

fn put(rig: &Rig, n: usize, version: u8) -> Result<()> {
    let put = || rig.runtime.block_on(rig.store.put(&key(n), format!("{n} {version}").into()));
    wait::until("a write", || Ok(put().is_ok()))
}

/// Waits out an outage, but not a wrong answer.
fn assert_holds(rig: &Rig, numbers: impl Iterator<Item = usize>, version: u8) -> Result<()> {
    let numbers = Vec::from_iter(numbers);
    for prefix in [GROUP, "test/"] {
        let list = || Ok(rig.runtime.block_on(rig.store.list(prefix)).ok());
        let listed = wait::for_value("a listing", wait::TIMEOUT, list)?;
        assert_eq!(listed, Vec::from_iter(numbers.iter().copied().map(key)));
    }
    for n in 0..OBJECTS {
        let get = || match rig.runtime.block_on(rig.store.get(&key(n))) {
            Err(Error::Unavailable(_)) => Ok(None),
            answer => Ok(Some(answer)),
        };
        let expected = numbers.contains(&n).then(|| format!("{n} {version}").into());
        let expected = expected.ok_or(Error::NotFound(key(n)));
        assert_eq!(wait::for_value("a read", wait::TIMEOUT, get)?, expected);
    }
    Ok(())
}

fn znodes(rig: &Rig) -> Result<usize> {
    let mut most = None;
    for node in rig.cluster.nodes()?.iter().filter(|node| node.role == Role::Metadata) {
        let (mut server, mut answer) =
            (TcpStream::connect(("127.0.0.1", node.ports[0]))?, String::new());
        server.write_all(b"srvr")?;
        server.read_to_string(&mut answer)?;
        most =
            most.max(answer.lines().find_map(|it| it.strip_prefix("Node count: ")?.parse().ok()));
    }
    most.context("no metadata node serves")
}

/// A store node of that level knows nothing of packs, and deletes nothing unless this succeeds.
fn begin_collection_of_level_4(rig: &Rig) -> Result<Result<(), ZkError>> {
    let nodes = rig.cluster.nodes()?.into_iter().filter(|node| node.role == Role::Metadata);
    let servers =
        Vec::from_iter(nodes.map(|node| format!("127.0.0.1:{}", node.ports[0]))).join(",");
    let write = async || {
        let client = Client::connect(&servers).await.ok()?;
        Some(client.set_data("/named/ids", &[], None).await.map(drop))
    };
    wait::for_value("an answer", wait::TIMEOUT, || {
        Ok(rig.runtime.block_on(write()).filter(|it| matches!(it, Ok(()) | Err(ZkError::NoAuth))))
    })
}

#[test]
fn packed_objects_take_no_znodes_and_are_replaced_deleted_and_never_taken_for_orphans() -> Result<()>
{
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_ORPHAN_GRACE_MS", "0");
    let rig = Rig::up(builder, "")?;
    let before = znodes(&rig)?;
    (0..OBJECTS).try_for_each(|n| put(&rig, n, 0))?;
    assert!(znodes(&rig)? < before + OBJECTS);
    assert_holds(&rig, 0..OBJECTS, 0)?;
    assert_eq!(begin_collection_of_level_4(&rig)?, Err(ZkError::NoAuth));

    let odd = Vec::from_iter((1..OBJECTS).step_by(2).map(key));
    wait::until("the deletion", || Ok(rig.runtime.block_on(rig.store.delete_all(&odd)).is_ok()))?;
    (0..OBJECTS).step_by(2).try_for_each(|n| put(&rig, n, 1))?;
    wait::until("only those to be left", || Ok(rig.copy_counts(&NODES)? == [2; OBJECTS / 2]))?;
    assert_holds(&rig, (0..OBJECTS).step_by(2), 1)
}

#[test]
fn packed_objects_are_repaired_and_hidden_while_they_are_lost() -> Result<()> {
    let rig = Rig::new()?;
    (0..OBJECTS).try_for_each(|n| put(&rig, n, 0))?;
    let is_spared = |&n: &usize| rig.file_of(NODES[2], &key(n)).is_ok_and(|file| file.exists());
    let spared = Vec::from_iter((0..OBJECTS).filter(is_spared));
    rig.cluster.kill_all(&NODES[..2])?;
    let disk = rig.cluster.snapshot(NODES[0])?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.wipe(node))?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.restart(node))?;
    rig.await_green()?;
    assert!(spared.len() < OBJECTS);
    assert_holds(&rig, spared.into_iter(), 0)?;
    assert_eq!(rig.runtime.block_on(rig.store.list_for_deletion(GROUP))?.len(), OBJECTS);

    rig.cluster.kill(NODES[0])?;
    rig.cluster.restore(NODES[0], &disk)?;
    rig.cluster.restart(NODES[0])?;
    rig.await_green()?;
    rig.cluster.kill(NODES[0])?;
    assert_holds(&rig, 0..OBJECTS, 0)
}
