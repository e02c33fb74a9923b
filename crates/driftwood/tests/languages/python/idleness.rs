//! A program whose threads only wait for input has no timer, so its lifetime can end.

use anyhow::Result;
use driftwood_runtime::Step;

use crate::in_process::compile;
use crate::project::Project;
use crate::rig::{FakeWorld, Rig, spec};

const SOURCE: &str = "
import socket, threading
threading.Thread(target=lambda: socket.socket().connect(('cache', 6379))).start()
socket.socket().connect(('cache', 6379))
";

#[test]
fn threads_that_wait_with_no_deadline_set_no_timer() -> Result<()> {
    let code = compile(&Project::bare("python", "main.py", SOURCE)?)?;
    let mut rig = Rig::new(&code, spec(), FakeWorld::running());
    assert_eq!(rig.run_until_idle(), Step::Blocked { until: None });
    Ok(())
}
