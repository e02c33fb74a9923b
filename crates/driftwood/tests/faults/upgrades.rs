//! Builds of one format level replace each other node by node.

use std::time::Duration;

use anyhow::Result;
use driftwood_controller::view::StatusView;
use driftwood_lab::{Cluster, Load, Options, Range, Workload, wait};

use crate::{DRIFTWOOD, inspect};

struct Roll {
    cluster: Cluster,
    talkers: Load,
    /// Their users send nothing until `finish`, which wakes each to have its heap verified.
    sleepers: Load,
}

impl Roll {
    fn begin() -> Result<Self> {
        let cluster = Cluster::builder(DRIFTWOOD).insecure(true);
        let cluster = cluster.replicated(true).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
        let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "400").up()?;
        let talkers = Load::start(&cluster, Workload::light(3))?;
        let idle = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(2) };
        let options = Options { app: "sleeper".into(), ..Options::default() };
        let sleepers = Load::start_with(&cluster, idle, &options)?;
        Ok(Self { cluster, talkers, sleepers })
    }

    fn status(&self) -> Result<StatusView> {
        Ok(serde_json::from_str(&self.cluster.cli(&["status", "--json"])?)?)
    }

    fn restart(&self, node: &str) -> Result<()> {
        self.cluster.cli(&["up", "--detach", "--only", node])?;
        wait::until("a healthy cluster", || Ok(self.status()?.problems.is_empty()))?;
        self.talkers.wait_until_served()
    }

    /// Restarts a controller, once the other one has taken over from it.
    fn hand_over(&self, controller: &str) -> Result<()> {
        self.cluster.kill(controller)?;
        wait::until("the other controller to lead", || {
            Ok(self.status()?.leader.is_some_and(|leader| leader != controller))
        })?;
        self.restart(controller)
    }

    /// Only its own users and calls may notice.
    fn kill_anchor(&self, anchor: &str) -> Result<()> {
        self.talkers.expect_death_of(anchor, Duration::ZERO);
        self.sleepers.expect_death_of(anchor, Duration::ZERO);
        self.cluster.kill(anchor)
    }

    /// Kills one of the two executors, and waits until the other runs everything by itself.
    fn fail_over(&self, from: &str) -> Result<()> {
        self.wait_for_checkpoints()?;
        self.cluster.kill(from)?;
        wait::until("every program to be on the other executor", || {
            self.talkers.check()?;
            Ok(self.cluster.ps()?.iter().all(|program| {
                let is_live = matches!(&*program.state, "running" | "sleeping");
                is_live && program.executor.as_deref() != Some(from)
            }))
        })?;
        self.talkers.wait_until_served()
    }

    /// Waits until the sleepers sleep, and each talker has a checkpoint from after this call.
    fn wait_for_checkpoints(&self) -> Result<()> {
        for name in self.talkers.programs() {
            let chunks =
                || anyhow::Ok(inspect(&self.cluster, &name)?.history.latest.checkpoint.chunks);
            // The first may have been captured already.
            for _ in 0..2 {
                let before = chunks()?;
                wait::until("a checkpoint", || Ok(chunks()? > before))?;
            }
        }
        for name in self.sleepers.programs() {
            wait::until("a sleeper to sleep", || {
                Ok(self.cluster.program(&name)?.state == "sleeping")
            })?;
        }
        Ok(())
    }
}

#[test]
fn every_node_is_replaced_in_turn_under_load() -> Result<()> {
    let roll = Roll::begin()?;
    for controller in ["controller-0", "controller-1"] {
        roll.hand_over(controller)?;
    }
    for anchor in ["anchor-0", "anchor-1"] {
        roll.cluster.cli(&["up", "--detach", "--replace", anchor])?;
        roll.talkers.wait_until_served()?;
    }
    // An anchor whose machine is replaced has nobody to hand its connections to.
    for anchor in ["anchor-1", "anchor-0"] {
        roll.kill_anchor(anchor)?;
        roll.restart(anchor)?;
    }
    for executor in ["executor-0", "executor-1"] {
        roll.fail_over(executor)?;
        roll.restart(executor)?;
    }
    roll.sleepers.finish()?;
    roll.talkers.finish().map(drop)
}
