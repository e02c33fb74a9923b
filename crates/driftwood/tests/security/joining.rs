//! Executors that enrol with a token, and leave without a trace.

use std::fs;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use driftwood_controller::view::{Capacity, NodeState, NodeView, StatusView};
use driftwood_lab::{Cluster, Load, Workload, wait};
use driftwood_tls::{Credentials, Role};
use rustix::process::{Pid, Signal, kill_process};

use crate::{DRIFTWOOD, cluster, file_of};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and(self.0.wait());
    }
}

/// It is given nothing of the cluster's certificates but `ca.pem`.
fn newcomer(cluster: &Cluster, token: Option<&str>) -> Result<Command> {
    let (file, dir) = (file_of(cluster)?, cluster.dir());
    fs::create_dir_all(dir.join("public"))?;
    fs::copy(dir.join("certs/ca.pem"), dir.join("public/ca.pem"))?;
    let controllers = Vec::from_iter(file.with_role(Role::Controller).map(|it| it.address(1)));
    let mut command = Command::new(DRIFTWOOD);
    command.args("node executor --name spot --listen 127.0.0.1:0 --ephemeral".split(' '));
    command.args(["--label", "pool=spot", "--cost", "0.31"]);
    command.args(token.into_iter().flat_map(|it| ["--join", it.trim()]));
    command.env("DRIFTWOOD_API", file.apis.join(","));
    command.args(["--controllers", &controllers.join(",")]);
    command.arg("--certs").arg(dir.join("public")).arg("--dir").arg(dir.join("spot"));
    for store in ["metadata", "journal", "store"] {
        command.arg(format!("--{store}=file://{}/embedded/{store}", dir.display()));
    }
    Ok(command)
}

#[test]
fn an_executor_joins_with_a_token_takes_programs_and_is_forgotten_once_it_has_left() -> Result<()> {
    let cluster = cluster().executors(2).tls(true).up()?;
    let load = Load::start(&cluster, Workload::light(2))?;
    let token_for = |role| cluster.cli(&["token", "create", "--role", role]);
    let token = token_for("join")?;
    for (token, host, complaint) in [
        (&token_for("deploy")?, "127.0.0.1", "takes the role `join`"),
        (&token, "Controller.driftwood.invalid", "neither a host name"),
    ] {
        let output = newcomer(&cluster, Some(token))?.args(["--advertise", host]).output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(complaint), "{stderr}");
    }

    let spot = || -> Result<Option<NodeView>> {
        let nodes: Vec<NodeView> = serde_json::from_str(&cluster.cli(&["nodes", "--json"])?)?;
        Ok(nodes.into_iter().find(|it| it.name == "spot"))
    };
    let mut process = Running(newcomer(&cluster, Some(&token))?.stdout(Stdio::null()).spawn()?);
    wait::until("it joins", || Ok(spot()?.is_some_and(|it| it.state == NodeState::Up)))?;
    let credentials = Credentials::load(&cluster.dir().join("spot/certs"))?;
    assert_eq!(credentials.roles(), Role::Executor.into());
    assert!(cluster.cli(&["audit"])?.contains("POST /v1/certificates/127"));
    cluster.migrate(&load.program(0), Some("spot"))?;
    assert_eq!(cluster.cli(&["cordon", "-l", "pool=spot"])?.trim(), "spot is cordoned");
    assert!(spot()?.is_some_and(|it| it.is_cordoned));
    let capacity: Capacity = serde_json::from_str(&cluster.cli(&["capacity", "--json"])?)?;
    assert!(capacity.cost_micros == 310_000 && capacity.headroom_bytes > 0, "{capacity:?}");

    kill_process(Pid::from_child(&process.0), Signal::TERM)?;
    assert!(process.0.wait()?.success());
    wait::until("it is forgotten, and nothing is wrong", || {
        let status: StatusView = serde_json::from_str(&cluster.cli(&["status", "--json"])?)?;
        Ok(spot()?.is_none() && status.problems.is_empty())
    })?;
    let _again = Running(newcomer(&cluster, None)?.stdout(Stdio::null()).spawn()?);
    wait::until("it is back, with no token", || Ok(spot()?.is_some()))?;
    load.wait_until_served()?;
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}
