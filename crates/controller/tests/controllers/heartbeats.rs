//! Heartbeats over real sockets.

use std::sync::Arc;

use driftwood_controller::{Config, Controller, Leadership};
use driftwood_net::{Encoding, Network, SharedKey, handshake};
use driftwood_protocol::control::{Down, Greeting, Hello, Order, Report, Role, Secret, Up, Vitals};
use driftwood_protocol::heartbeat::{Heartbeat, LogProgress};
use driftwood_protocol::{Boot, FormatRange};

use crate::rig::{CLUSTER, Rig, until};

#[tokio::test]
async fn a_heartbeat_reaches_the_leader_on_its_control_port_whatever_else_is_sent_there() {
    let (rig, network) = (Rig::new(), Arc::new(SharedKey::new(Secret("node key".into()))));
    let config = Config {
        control_listen: "127.0.0.1:0".into(),
        advertise: "127.0.0.1".into(),
        network: network.clone(),
        ..rig.config("c0", "")
    };
    let controller = Controller::bind(config, rig.stores()).await.unwrap();
    let (address, handle) = (controller.control_address(), controller.handle());
    tokio::spawn(controller.run(CLUSTER));
    until("it leads", async || matches!(*handle.leadership().borrow(), Leadership::Leading(_)))
        .await;

    let (boot, formats) = (Boot(1), FormatRange::SUPPORTED);
    let _log = rig.journal.create(boot).await.unwrap();
    let socket = network.connect(&address).await.unwrap();
    let sender = network.datagram_sender(&socket.peer.unwrap().to_string()).unwrap();
    let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await.unwrap();
    let hello = Hello {
        cluster: Some(CLUSTER),
        name: "e0".into(),
        rack: "r0".into(),
        zone: None,
        machine: Default::default(),
        boot,
        role: Role::Executor,
        formats,
    };
    outbound.push(&Greeting::Node(hello));
    for _ in 0..600 {
        outbound.send(&Up::Message(Report::Vitals(Vitals::default()))).await.unwrap();
        let Down::<Order>::Heartbeats(path) = inbound.recv().await.unwrap() else { continue };
        if path.are_arriving {
            return;
        }
        [0, 1, Heartbeat::BYTES, 9_000].into_iter().for_each(|size| sender.send(&vec![1; size]));
        sender.send(Heartbeat::sign(&path.key, boot, 1, LogProgress::default()).as_bytes());
    }
    panic!("the leader has not seen it");
}
