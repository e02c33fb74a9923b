//! Nodes that send the leader more lists than it can read, and do nothing else.

use std::io;
use std::time::Duration;

use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::control::{Down, Greeting, Hello, Report, Role, Up};
use driftwood_protocol::{Boot, FormatRange};

use crate::world::net::Tcp;
use crate::world::{Host, chance, now, timeout};

/// A leader that reads one list in each tick takes longer to read one of each than an executor may go unheard.
const NODES: usize = 80;
const LISTS_EACH: usize = 250;

pub fn flood(leader: Host, until: Duration) {
    for index in 0..NODES {
        tokio::spawn(timeout(until.saturating_sub(now()), send_lists(leader, index)));
    }
}

async fn send_lists(leader: Host, index: usize) -> io::Result<()> {
    let socket = Tcp.connect(&format!("{leader}:1")).await?;
    let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await?;
    outbound.push(&Greeting::Node(Hello {
        cluster: None,
        name: format!("lister{index}"),
        rack: "elsewhere".into(),
        zone: None,
        machine: Default::default(),
        boot: Boot(chance::bits()),
        role: Role::Executor,
        formats: FormatRange::SUPPORTED,
    }));
    (0..LISTS_EACH).for_each(|_| outbound.push(&Up::Message(Report::Leftovers(Vec::new()))));
    outbound.flush().await?;
    loop {
        inbound.recv::<Down<driftwood_protocol::control::Order>>().await?;
    }
}
