//! Clients that come all at once, and clients that freeze in the middle of a request.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use bytes::BufMut;
use driftwood_lab::wait;

use crate::rig::{NODES, Rig, builder, key};

/// More than a node has room for, and far more than it has threads.
const CLIENTS: usize = 200;
const ENTRY_BYTES: u32 = 2 << 20;

/// A cluster in which every node has the one object, whose first entry is a full one.
fn rig_with_an_object() -> Result<(Rig, u64)> {
    let rig = Rig::up(builder().executors(1).anchors(1), "?copies=3")?;
    rig.put(0, 0)?;
    let file = rig.file_of(NODES[0], &key(0))?;
    Ok((rig, file.file_name().context("no name")?.to_string_lossy().parse()?))
}

/// A request for a ledger's first entry, in version 2 of BookKeeper's protocol.
fn read_request(ledger: u64) -> Vec<u8> {
    let mut request = vec![0, 0, 0, 40, 2, 7, 0, 0];
    [ledger, 0, 0].into_iter().for_each(|field| request.put_u64(field));
    request.put_u32(1);
    request.put_u64(ENTRY_BYTES.into());
    request
}

fn send(address: &str, bytes: &[u8]) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(wait::TIMEOUT))?;
    stream.write_all(bytes)?;
    Ok(stream)
}

/// Whether a whole entry came before the node hung up, as it may on a client that it finds slow.
fn is_served(address: &str, ledger: u64) -> Result<bool> {
    let mut stream = send(address, &read_request(ledger))?;
    match stream.read_exact(&mut vec![0; ENTRY_BYTES as usize]) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error).context("no answer"),
        outcome => Ok(outcome.is_ok()),
    }
}

fn peak_memory_mib(pid: impl std::fmt::Display) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}

#[test]
fn a_node_answers_every_one_of_a_burst_of_readers() -> Result<()> {
    let (rig, ledger) = rig_with_an_object()?;
    let address = rig.address(NODES[0])?;
    let read_often =
        || (0..3).try_for_each(|_| wait::until("an entry", || is_served(&address, ledger)));
    thread::scope(|scope| {
        let readers: Vec<_> = (0..CLIENTS).map(|_| scope.spawn(read_often)).collect();
        readers.into_iter().try_for_each(|reader| reader.join().expect("no panic"))
    })
}

#[test]
fn frozen_readers_and_writers_neither_hold_up_others_nor_fill_a_nodes_memory() -> Result<()> {
    let (rig, ledger) = rig_with_an_object()?;
    let (address, node) = (rig.address(NODES[0])?, rig.cluster.node(NODES[0])?);
    // Each asks for more than its socket holds. Together they ask for 20 GiB.
    let reads = read_request(ledger).repeat(50);
    let start_of_an_entry = [&ENTRY_BYTES.to_be_bytes()[..], &[2, 1, 0, 2]].concat();
    let frozen = (0..CLIENTS).flat_map(|_| [&reads, &start_of_an_entry]);
    let _frozen = frozen.map(|bytes| send(&address, bytes)).collect::<Result<Vec<_>>>()?;

    for _ in 0..5 {
        wait::until("an entry", || is_served(&address, ledger))?;
    }
    // Every node has to take a copy.
    rig.put(8, 0)?;
    let peak_mib = peak_memory_mib(node.pid)?;
    ensure!(node.is_alive() && peak_mib < 900, "the node took {peak_mib} MiB");
    Ok(())
}
