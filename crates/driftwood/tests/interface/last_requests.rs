//! A long request that a program has written and closed before it is stopped.

use std::io::Read;
use std::time::Duration;

use anyhow::Result;
use driftwood_lab::wait;

use crate::egress::server;
use crate::rig::{User, cluster};

#[test]
fn a_long_request_outlives_a_stop_though_its_anchor_takes_nothing_for_some_seconds() -> Result<()> {
    let (listener, address) = server()?;
    let cluster = cluster(&format!("[[egress]]\nto = 'http://{address}'"))?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    user.ask(&format!("push {address}"))?;
    cluster.pause("anchor-0")?;
    wait::until("the request", || Ok(cluster.cli(&["logs", "a"])?.contains("pushed")))?;
    std::thread::scope(|scope| {
        let stop = scope.spawn(|| cluster.cli(&["stop", "a"]));
        std::thread::sleep(Duration::from_secs(6));
        cluster.resume("anchor-0")?;
        stop.join().expect("it does not panic")
    })?;
    listener.set_nonblocking(true)?;
    let (mut socket, _) = wait::for_value("a call", wait::TIMEOUT, || Ok(listener.accept().ok()))?;
    Ok(socket.read_exact(&mut vec![0; 3 << 20])?)
}
