//! A wait for a signal, which never comes.

use anyhow::Result;
use driftwood_runtime::Step;

use crate::in_process::InProcess;
use crate::project::Project;

const SOURCE: &str = r#"package main

import ("net"; "os"; "os/signal")

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt)
	listener, _ := net.Listen("tcp", ":8080")
	listener.Accept()
	println("only a signal is left")
	<-signals
}
"#;

#[test]
fn a_wait_for_a_signal_is_neither_a_timer_nor_a_deadlock() -> Result<()> {
    let mut rig = InProcess::start(&Project::bare("go", "main.go", SOURCE)?, &[])?.rig;
    assert_eq!(rig.run_until_idle(), Step::Blocked { until: None });
    rig.connect_user();
    let step = rig.run_until_idle();
    assert_eq!(String::from_utf8_lossy(&rig.stderr), "only a signal is left\n");
    assert!(matches!(step, Step::Blocked { .. }), "{step:?}");
    Ok(())
}
