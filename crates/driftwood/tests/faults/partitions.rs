//! An executor that the network cuts off from one kind of store, and from nothing else.
//!
//! Each test runs itself again in namespaces of its own, which takes no privilege on most systems.
//! There the executor gets a second network namespace, joined to the cluster's by a virtual cable.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use driftwood_controller::view::{Cause, Ending, StatusView};
use driftwood_lab::{Cluster, Load, Role, Workload, wait};
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::{cluster, inspect};

const IS_INSIDE: &str = "DRIFTWOOD_TEST_IN_NAMESPACE";
const ISLAND: &str = "island";
const ISLAND_ADDRESS: &str = "10.0.0.2";
/// The cluster listens on loopback, so both ends must let such packets through the cable.
const ROUTE_LOOPBACK: &str = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet";

fn shell(script: &str) -> Result<()> {
    let status = Command::new("sh").args(["-ec", script]).status()?;
    ensure!(status.success(), "`{script}` failed");
    Ok(())
}

fn in_own_network(test: fn() -> Result<()>) -> Result<()> {
    if env::var_os(IS_INSIDE).is_some() {
        shell(&format!("ip link set lo up; {ROUTE_LOOPBACK}"))?;
        return test();
    }
    let cable = "unshare -Urn sh -ec 'ip link add name a type veth peer name b; ip rule add sport 1 blackhole'";
    if shell(cable).is_err() {
        return driftwood_lab::skip(
            "this needs `ip`, and a kernel that lets users make network namespaces",
        );
    }
    let name = std::thread::current().name().context("a test's thread has its name")?.to_owned();
    let mut again = Command::new("unshare");
    again.arg("-Urn").arg(env::current_exe()?).args(["--exact", &name, "--nocapture"]);
    let output = again.env(IS_INSIDE, "1").output()?;
    let text = [output.stdout, output.stderr].map(|it| String::from_utf8_lossy(&it).into_owned());
    println!("{}", text.concat());
    ensure!(output.status.success() && text[0].contains("1 passed"), "it failed in its namespace");
    Ok(())
}

/// The executor behind the cable.
struct Island(Child);

impl Island {
    fn join(cluster: &Cluster) -> Result<Self> {
        let model = cluster.node("executor-0")?.pid;
        let read = |file| fs::read_to_string(format!("/proc/{model}/{file}"));
        let (arguments, environment) = (read("cmdline")?, read("environ")?);
        let arguments: Vec<_> = arguments.split('\0').collect();
        let is_shared = |pair: &&[&str]| {
            ["--controllers", "--metadata", "--journal", "--store"].contains(&pair[0])
        };
        let script = format!(
            "read plugged_in; {ROUTE_LOOPBACK}; ip address add {ISLAND_ADDRESS}/24 dev far
             ip link set far up; ip route add default via 10.0.0.1; exec \"$@\""
        );
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-ec", &script, "sh", crate::DRIFTWOOD, "node", "executor"]);
        command.args(["--name", ISLAND, "--rack", ISLAND, "--dir"]).arg(cluster.dir().join(ISLAND));
        command.args(arguments.windows(2).filter(is_shared).flatten());
        command.envs(environment.split('\0').filter_map(|it| it.split_once('=')));
        // SAFETY: between fork and exec, the closure makes only a plain system call.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut island = Self(command.stdin(Stdio::piped()).spawn()?);

        let pid = island.0.id();
        let namespace = |process: &str| fs::read_link(format!("/proc/{process}/ns/net"));
        wait::until("its namespace", || Ok(namespace(&pid.to_string())? != namespace("self")?))?;
        shell(&format!(
            "ip link add name near type veth peer name far netns {pid}
             ip address add 10.0.0.1/24 dev near; ip link set near up"
        ))?;
        std::io::Write::write_all(&mut island.0.stdin.take().expect("it is piped"), b"\n")?;
        wait::until("it to join", || Ok(status(cluster)?.executors_up == 3))?;
        Ok(island)
    }

    /// From now on, all that these nodes send it is dropped without a word.
    fn cut_from(&self, cluster: &Cluster, role: Role) -> Result<()> {
        let mut rules = String::new();
        for name in cluster.names(role)? {
            let port = cluster.node(&name)?.ports[0];
            rules += &format!("ip rule add to {ISLAND_ADDRESS} sport {port} blackhole;");
        }
        shell(&rules)
    }
}

impl Drop for Island {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn status(cluster: &Cluster) -> Result<StatusView> {
    Ok(serde_json::from_str(&cluster.cli(&["status", "--json"])?)?)
}

fn loaded() -> Result<(Cluster, Island, Load)> {
    let cluster = cluster().as_shipped().replicated(true).up()?;
    let load = Load::start(&cluster, Workload::light(2))?;
    load.wait_until_served()?;
    let island = Island::join(&cluster)?;
    Ok((cluster, island, load))
}

/// The longest that some user now goes without being served.
fn stall(load: &Load) -> Result<Duration> {
    let began = Instant::now();
    load.wait_until_served()?;
    Ok(began.elapsed())
}

#[test]
fn an_executor_that_is_cut_off_from_the_bookies_is_evicted_though_the_leader_dies_meanwhile()
-> Result<()> {
    in_own_network(|| {
        let (cluster, island, load) = loaded()?;
        let (name, leader) = (load.program(0), status(&cluster)?.leader.context("no leader")?);
        cluster.cli(&["migrate", &name, "--to", ISLAND])?;
        load.wait_until_served()?;
        island.cut_from(&cluster, Role::Journal)?;
        cluster.kill(&leader)?;
        println!("users were served again after {:.2?}", stall(&load)?);
        let ending = inspect(&cluster, &name)?.past.pop().map(|it| it.ending);
        assert_eq!(ending, Some(Ending::Lost(Cause::CutOff)));
        load.finish().map(drop)
    })
}

#[test]
fn a_program_that_fails_over_to_an_executor_without_the_metadata_store_goes_on_elsewhere()
-> Result<()> {
    in_own_network(|| {
        let (cluster, island, load) = loaded()?;
        let (name, executors) = (load.program(0), cluster.names(Role::Executor)?);
        island.cut_from(&cluster, Role::Metadata)?;
        cluster.kill_all(&executors)?;
        wait::until("it to go there", || {
            Ok(cluster.program(&name)?.executor.as_deref() == Some(ISLAND))
        })?;
        cluster.restart(&executors[0])?;
        println!("users were served again after {:.2?}", stall(&load)?);
        // A race can be won before the island's first request has timed out.
        wait::until("`status` to name the cut", || {
            Ok(status(&cluster)?.problems.iter().any(|it| it.contains("reach the metadata store")))
        })?;
        load.finish().map(drop)
    })
}
