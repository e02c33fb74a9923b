//! Floods of connections that send a few bytes and never authenticate.

use std::collections::VecDeque;
use std::fs;
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood::cluster_file::{Node, Role};
use driftwood_lab::{Load, Workload, wait};
use rustix::net::sockopt::set_socket_linger;

use crate::{cluster, file_of};

const CONNECTIONS: usize = 3000;
/// A full pre-auth queue, and the node's own files and connections.
const DESCRIPTORS_MAX: usize = 1024 + 200;
/// How long an unauthenticated connection may stay if nothing evicts it sooner.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);

/// It is reset when it is dropped. Else thousands of them would keep other tests from their ports for a minute.
fn connect(address: &str) -> Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    set_socket_linger(&socket, Some(Duration::ZERO))?;
    Ok(socket)
}

fn descriptors(node: &Node) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{}/fd", node.pid))?.count())
}

/// Fills each of `ports` in turn with connections that send `opening`.
fn flood(tls: bool, ports: &[(Role, usize)], opening: &[u8]) -> Result<()> {
    let cluster = cluster().as_shipped().tls(tls).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    let file = file_of(&cluster)?;
    for &(role, port) in ports {
        let node = file.with_role(role).next().expect("every cluster has one");
        let began = Instant::now();
        let (mut sockets, mut most) = (Vec::new(), 0);
        for count in 0..CONNECTIONS {
            let mut socket = connect(&node.address(port))?;
            _ = socket.write_all(opening);
            sockets.push(socket);
            if count % 100 == 99 {
                most = most.max(descriptors(node)?);
            }
        }
        // Clients with credentials still get through.
        cluster.ps()?;
        load.wait_until_served()?;
        most = most.max(descriptors(node)?);
        assert!(most <= DESCRIPTORS_MAX, "the {role} held {most} descriptors");
        assert!(
            most > 1000 || began.elapsed() > GREETING_TIMEOUT,
            "the connections were never accepted"
        );
        if (role, port) == ports[ports.len() - 1] {
            wait::until("the rest to be dropped", || Ok(descriptors(node)? < 200))?;
        }
        drop(sockets);
        wait::until("the connections to close", || Ok(descriptors(node)? < 200))?;
    }
    assert_eq!(cluster.program(&load.program(0))?.epoch, 1);
    load.finish().map(drop)
}

mod as_shipped {
    use super::*;

    #[test]
    fn requests_that_never_end_exhaust_neither_an_anchor_nor_the_api() -> Result<()> {
        flood(false, &[(Role::Anchor, 0), (Role::Controller, 0)], b"GET / HTTP/1.1\r\nHost: ")
    }

    #[test]
    fn handshakes_that_never_end_exhaust_neither_an_anchor_nor_a_controller() -> Result<()> {
        let ports = [(Role::Anchor, 1), (Role::Controller, 0), (Role::Controller, 1)];
        flood(true, &ports, &[0x16, 3, 1, 0x10, 0])
    }
}

#[test]
fn a_bookie_hangs_up_on_large_frames_from_strangers_and_on_the_oldest_of_too_many() -> Result<()> {
    let cluster = cluster().replicated(true).tls(true).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    let file = file_of(&cluster)?;
    let is_closed = |socket: &TcpStream| {
        socket.set_nonblocking(true)?;
        Ok(!socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock))
    };
    for role in [Role::Journal, Role::Store] {
        let address = file.with_role(role).next().expect("there are three").address(0);
        let start_frame = |sent_bytes| {
            let mut socket = connect(&address)?;
            _ = socket
                .write_all(&[&1_000_000_u32.to_be_bytes()[..], &vec![0; sent_bytes]].concat());
            anyhow::Ok(socket)
        };
        let greedy = start_frame(10_000)?;
        wait::until("the large frame to be refused", || is_closed(&greedy))?;
        let sockets = (0..CONNECTIONS).map(|_| start_frame(1)).collect::<Result<Vec<_>>>()?;
        wait::until("the oldest to be dropped", || is_closed(&sockets[0]))?;
        load.wait_until_served()?;
    }

    // ZooKeeper gives each handshake 10 s, so one that is dropped sooner was evicted.
    let address = file.with_role(Role::Metadata).next().expect("there are three").address(0);
    wait::until("a metadata node to make room", || {
        let began = std::time::Instant::now();
        let sockets = (0..1_100).map(|_| connect(&address));
        let sockets = sockets.collect::<Result<Vec<_>, _>>()?;
        wait::until("the oldest to be dropped", || is_closed(&sockets[0]))?;
        Ok(began.elapsed().as_secs() < 10)
    })?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn a_metadata_node_accepts_strangers_no_faster_than_it_drops_them() -> Result<()> {
    let cluster = cluster().replicated(true).executors(1).up()?;
    for node in file_of(&cluster)?.with_role(Role::Metadata) {
        let (mut sockets, mut most) = (VecDeque::new(), 0);
        for count in 0..3 * CONNECTIONS {
            let mut socket = connect(&node.address(0))?;
            _ = socket.write_all(&[0x16, 3, 1, 0x3f, 0]);
            sockets.push_front(socket);
            sockets.truncate(CONNECTIONS);
            if count % 100 == 99 {
                most = most.max(descriptors(node)?);
            }
        }
        // A JVM also has its jars open.
        assert!(most <= DESCRIPTORS_MAX + 300, "{} held {most} descriptors", node.name);
    }
    wait::until("a write", || Ok(cluster.cli(&["secret", "set", "KEY", "value"]).is_ok()))
}

/// Begins a TLS record of 16 KB, and sends it too slowly ever to finish. It calls again if it is cut off.
fn handshake_slowly(address: &str, stop: &mpsc::Receiver<()>) {
    let mut socket: Option<TcpStream> = None;
    while stop.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
        if socket.as_mut().is_none_or(|socket| socket.write_all(&[0]).is_err()) {
            let new = TcpStream::connect(address).ok();
            socket = new.filter(|mut socket| socket.write_all(&[0x16, 3, 1, 0x3f, 0]).is_ok());
        }
    }
}

#[test]
fn strangers_whose_handshakes_never_end_keep_no_metadata_node_from_rejoining() -> Result<()> {
    let cluster = cluster().replicated(true).executors(1).up()?;
    let file = file_of(&cluster)?;
    thread::scope(|scope| {
        let mut stops = Vec::new();
        // Their ports for followers and for elections.
        for (node, port) in file.with_role(Role::Metadata).flat_map(|it| [(it, 1), (it, 2)]) {
            let (stop, stopped) = mpsc::channel();
            scope.spawn(move || handshake_slowly(&node.address(port), &stopped));
            stops.push(stop);
        }
        // One of them leads. `restart` returns once a node leads or follows.
        for node in file.with_role(Role::Metadata) {
            cluster.kill(&node.name)?;
            cluster.restart(&node.name)?;
        }
        wait::until("a write", || Ok(cluster.cli(&["secret", "set", "KEY", "value"]).is_ok()))
    })
}
