//! A program's whole life under the shipped detector, which evicts an executor that is held up for 250 ms.
//!
//! A busy machine may add evictions of its own, so nothing here says where a program is, or in which epoch.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood_lab::{Cluster, wait};

use crate::rig::{User, deploy};

const WORKSPACE: &str = "workspace.size = '8MiB'";
/// More on one executor than the rebalancer puts up with, beside an empty one.
const FORKS: usize = 5;
/// It waits for a minute. Each eviction begins that again, and an executor that lags is sent nothing, so no
/// move can be demanded.
const REBALANCER_WATCHED_FOR: Duration = Duration::from_secs(75);
/// So that programs fall asleep between turns.
const THINKING: Duration = Duration::from_secs(1);

fn cluster() -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(2).anchors(1);
    let cluster = cluster.as_shipped().set("DRIFTWOOD_SLEEP_AFTER_MS", "300");
    cluster.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300").up()
}

/// What a program must remember, in its heap and in its workspace.
#[derive(Clone)]
struct Agent {
    name: String,
    turns: u32,
}

impl Agent {
    fn connect(&self, cluster: &Cluster) -> Result<User> {
        User::connect(&cluster.program(&self.name)?, "anchor-0")
    }

    fn take_turn(&mut self, user: &mut User) -> Result<()> {
        assert_eq!(user.ask("read-file /workspace/turns")?, self.turns.to_string());
        self.turns += 1;
        assert_eq!(user.ask("count")?, self.turns.to_string());
        assert_eq!(user.ask(&format!("write-file /workspace/turns {}", self.turns))?, "");
        Ok(())
    }

    /// Only an eviction lets `work` end, unless the program has just left that executor anyway.
    fn while_owner_is_paused(
        &mut self,
        cluster: &Cluster,
        work: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let owner = || Ok(cluster.program(&self.name)?.executor);
        let owner = wait::for_value("an owner", wait::TIMEOUT, owner)?;
        cluster.pause(&owner)?;
        work(self)?;
        cluster.resume(&owner)
    }

    fn await_long_sleep(&self, cluster: &Cluster) -> Result<()> {
        wait::until("it to be put away", || {
            let program = cluster.program(&self.name)?;
            Ok(program.state == "sleeping" && program.executor.is_none())
        })
    }
}

#[test]
fn heaps_and_workspaces_outlive_upgrades_forks_long_sleeps_and_a_restore_among_evictions()
-> Result<()> {
    let (original, dir) = (cluster()?, tempfile::tempdir()?);
    let path = |name| dir.path().join(name).display().to_string();
    deploy(&original, WORKSPACE)?;
    let mut user = User::connect(&original.start("probe", "a", &[])?, "anchor-0")?;
    let mut agent = Agent { name: "a".into(), turns: 0 };
    fs::write(path("turns"), "0").and(fs::write(path("key"), [7; 32]))?;
    deploy(&original, &format!("{WORKSPACE}\nenv.VERSION = '2'"))?;
    for command in [&["cp", &path("turns"), "a:/workspace"][..], &["upgrade", "a"]] {
        agent.while_owner_is_paused(&original, |_| original.cli(command).map(drop))?;
        agent.while_owner_is_paused(&original, |it| it.take_turn(&mut user))?;
    }

    original.kill("executor-1")?;
    let (mut agents, mut users) = (Vec::new(), Vec::new());
    for index in 0..FORKS {
        agent.take_turn(&mut user)?;
        let fork = Agent { name: format!("fork-{index}"), turns: agent.turns };
        original.cli(&["fork", "a", "--name", &fork.name])?;
        users.push(fork.connect(&original)?);
        agents.push(fork);
    }
    agents.push(agent);
    users.push(user);
    original.restart("executor-1")?;
    let (began, mut has_moved) = (Instant::now(), false);
    wait::until("the rebalancer to have had its chance", || {
        has_moved = original.ps()?.iter().any(|it| it.executor.as_deref() == Some("executor-1"));
        agents.iter_mut().zip(&mut users).try_for_each(|(agent, user)| agent.take_turn(user))?;
        wait::sleep_until(Instant::now() + THINKING)?;
        Ok(has_moved || began.elapsed() > REBALANCER_WATCHED_FOR)
    })?;
    println!("has a program gone to the empty executor? {has_moved}");

    // The last is backed up with its user, and the others as long sleepers.
    users.drain(..FORKS);
    agents[..FORKS].iter().try_for_each(|it| it.await_long_sleep(&original))?;
    let (url, key) = (format!("file://{}", path("backups")), format!("--key-file={}", path("key")));
    let backup = |_: &mut Agent| original.cli(&["backup", "create", &url, &key]).map(drop);
    agents[FORKS].while_owner_is_paused(&original, backup)?;
    visit_all(&original, agents.clone())?;
    original.down();
    let copy = cluster()?;
    copy.cli(&["backup", "restore", &url, &key])?;
    visit_all(&copy, agents)
}

fn visit_all(cluster: &Cluster, agents: Vec<Agent>) -> Result<()> {
    for mut agent in agents {
        let mut user = agent.connect(cluster)?;
        assert_eq!(user.ask("env VERSION")?, "2");
        agent.while_owner_is_paused(cluster, |it| it.take_turn(&mut user))?;
    }
    Ok(())
}
