//! `connect` waits for the anchor's word, wherever the program is meanwhile.

use std::time::Duration;

use anyhow::Result;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{Frame, Offset};
use driftwood_runtime::{Input, Takeover};

use crate::in_process::compile;
use crate::project::Project;
use crate::rig::{ANCHOR, FakeWorld, Rig, egress, spec};

const SOURCE: &str = "
import errno, socket, threading
def check():
    print(errno.errorcode.get(socket.socket().connect_ex(('cache', 6379))), flush=True)
threading.Thread(target=check).start()
threading.Thread(target=check).start()
";

#[test]
fn connect_waits_through_a_failover_but_not_on_trial() -> Result<()> {
    let code = compile(&Project::bare("python", "main.py", SOURCE)?)?;
    let start = |is_on_trial| {
        let world = FakeWorld::running();
        let mut rig = Rig::new(&code, spec(), world);
        if is_on_trial {
            Takeover::prepare(&mut rig.program);
        }
        rig.run_until_idle();
        rig
    };
    assert_eq!(start(true).stdout, b"None\nNone\n");

    let (mut rig, made) = (start(false), Frame::Ack(Offset(0)));
    assert!(rig.sleeper().unwrap().is_news(egress(ANCHOR, 2), &made));
    assert!(rig.checkpoint());
    rig.crash(Duration::from_secs(1));
    rig.run_until_idle();
    assert_eq!(rig.stdout, b"");
    rig.program.deliver(Input::Frame(egress(ANCHOR, 2), made));
    rig.run_until_idle();
    rig.crash(Duration::from_secs(1));
    rig.peer(egress(ANCHOR, 1)).sender.end(Ending::Broken(Failure::Unreachable));
    rig.run_until_idle();
    assert_eq!(String::from_utf8(rig.stdout)?, "None\nECONNREFUSED\n");
    Ok(())
}
