//! `net.connect` says whether the connection could be made.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{Frame, Offset};
use driftwood_runtime::{Input, Takeover};

use crate::closed_port;
use crate::in_process::compile;
use crate::project::{Project, output};
use crate::rig::{ANCHOR, FakeWorld, Rig, egress, spec};

#[test]
fn connections_to_an_open_and_a_closed_port_go_as_in_node() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let open = listener.local_addr()?;
    let refusing = closed_port::hold()?;
    let closed = refusing.local_addr()?;
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            thread::spawn(move || {
                let mut request = Vec::new();
                socket.read_to_end(&mut request).and_then(|_| socket.write_all(&request))
            });
        }
    });

    let source = include_str!("dials.js");
    let project = Project::bare("typescript", "main.ts", source)?;
    let [open_port, closed_port] = [open, closed].map(|it| it.port().to_string());
    let manifest = format!(
        "name = 'agent'\nmodule = 'agent.wasm'\n\
         egress = [{{ to = 'tcp://{open}' }}, {{ to = 'tcp://{closed}' }}]\n\
         env = {{ OPEN = '{open_port}', CLOSED = '{closed_port}' }}"
    );
    project.write("driftwood.toml", &manifest)?;
    let mut node = Command::new("node");
    node.args(["--input-type=module", "--eval", source]);
    let expected = output(node.env("OPEN", open_port).env("CLOSED", closed_port))?;
    let (printed, complaints) = super::run(&project)?;
    assert!(printed == expected, "{printed}{complaints}\nand in Node.js:\n{expected}");
    Ok(())
}

#[test]
fn a_socket_waits_for_its_peer_through_a_failover_but_not_on_trial() -> Result<()> {
    let source = "import net from 'node:net';
        for (const text of ['first', 'second']) {
          const socket = net.connect(6379, 'cache', () => console.log('connected'));
          socket.on('error', (error) => console.log(error.code)).write(text);
        }";
    let code = compile(&Project::bare("typescript", "main.ts", source)?)?;
    let settle = |rig: &mut Rig| {
        rig.run_until_idle();
        rig.world.advance(Duration::from_millis(2));
        rig.run_until_idle();
    };
    let start = |is_on_trial| {
        let world = FakeWorld::running();
        let mut rig = Rig::new(&code, spec(), world);
        if is_on_trial {
            Takeover::prepare(&mut rig.program);
        }
        settle(&mut rig);
        rig
    };
    assert_eq!(start(true).stdout, b"connected\nconnected\n");

    let mut rig = start(false);
    assert!(rig.checkpoint());
    rig.crash(Duration::from_secs(1));
    settle(&mut rig);
    assert_eq!(rig.stdout, b"");
    rig.program.deliver(Input::Frame(egress(ANCHOR, 2), Frame::Ack(Offset(0))));
    settle(&mut rig);
    assert_eq!(rig.peer(egress(ANCHOR, 2)).read(), "second");
    rig.crash(Duration::from_secs(1));
    rig.peer(egress(ANCHOR, 1)).sender.end(Ending::Broken(Failure::Unreachable));
    settle(&mut rig);
    assert_eq!(String::from_utf8(rig.stdout)?, "connected\nECONNREFUSED\n");
    Ok(())
}
