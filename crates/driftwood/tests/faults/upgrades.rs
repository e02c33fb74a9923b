//! A roll from the last release to this build, and from this build to one that is a format level ahead.
//!
//! That build has the `next-format` feature. At its new level it writes records, messages, log
//! entries and checkpoints that this build cannot read, so writing any of them early breaks a failover.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftwood_controller::view::{FormatView, StatusView};
use driftwood_lab::{Client, Cluster, Load, Options, Range, Workload, guest, wait};
use driftwood_protocol::FormatLevel;

use crate::{DRIFTWOOD, inspect};

const NEXT: FormatLevel = FormatLevel(FormatLevel::NEWEST.0 + 1);

/// As an example, it has a name of its own and shares its dependencies' builds with the tests.
fn build_next() -> Result<PathBuf> {
    let mut cargo = Command::new(env!("CARGO"));
    // Build scripts would take what Cargo has told this test for a change, and run again.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    cargo.args(["build", "--workspace", "--locked", "--example", "next-format"]);
    // Every crate of ours is compiled again, which takes far longer than they then run.
    for setting in ["opt-level=0", "debug=false", "incremental=false"] {
        cargo.arg(format!("--config=profile.dev.{setting}"));
    }
    let built = cargo
        .args(["--features", "driftwood/next-format"])
        .current_dir(guest::repository())
        .output()?;
    ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    let target = Path::new(DRIFTWOOD).ancestors().nth(2).context("no target folder")?;
    Ok(target.join("debug/examples/next-format"))
}

struct Roll {
    cluster: Cluster,
    old: Client,
    new: Client,
    talkers: Load,
    /// Their users send nothing until `finish`, which wakes each to have its heap verified.
    sleepers: Load,
}

impl Roll {
    fn begin(old: &Path, next: PathBuf) -> Result<Self> {
        let cluster = Cluster::builder(old).insecure(true);
        let cluster = cluster.replicated(true).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
        let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "400").up()?;
        let talkers = Load::start(&cluster, Workload::light(3))?;
        let idle = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(2) };
        let options = Options { app: "sleeper".into(), ..Options::default() };
        let sleepers = Load::start_with(&cluster, idle, &options)?;
        let (old, new) = (Client::clone(&cluster), cluster.with_binary(next));
        Ok(Self { cluster, old, new, talkers, sleepers })
    }

    fn status(&self) -> Result<StatusView> {
        Ok(serde_json::from_str(&self.cluster.cli(&["status", "--json"])?)?)
    }

    fn format(&self) -> Result<FormatView> {
        self.status()?.format.context("no controller leads")
    }

    fn kill(&self, node: &str) -> Result<()> {
        if node.starts_with("anchor") {
            self.talkers.expect_death_of(node, Duration::ZERO);
            self.sleepers.expect_death_of(node, Duration::ZERO);
        }
        self.cluster.kill(node)
    }

    fn restart(&self, node: &str, build: &Client) -> Result<()> {
        build.cli(&["up", "--detach", "--only", node])?;
        wait::until("a healthy cluster", || Ok(self.status()?.problems.is_empty()))?;
        self.talkers.wait_until_served()
    }

    fn replace(&self, node: &str, build: &Client) -> Result<()> {
        self.kill(node)?;
        self.restart(node, build)
    }

    /// Restarts a controller as `build`, once the other one has taken over from it.
    fn hand_over(&self, controller: &str, build: &Client) -> Result<()> {
        self.kill(controller)?;
        wait::until("the other controller to lead", || {
            Ok(self.status()?.leader.is_some_and(|leader| leader != controller))
        })?;
        self.restart(controller, build)
    }

    /// Kills one of the two executors, and waits until the other runs everything by itself.
    fn fail_over(&self, from: &str) -> Result<()> {
        self.wait_for_checkpoints()?;
        self.kill(from)?;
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

fn assert_refused(outcome: Result<String>, complaint: &str) {
    let refusal = outcome.expect_err("it was not refused").to_string();
    assert!(refusal.contains(complaint), "{refusal}");
}

#[test]
fn a_cluster_rolls_to_the_next_format_level_under_load_and_then_refuses_old_nodes() -> Result<()> {
    play(Roll::begin(DRIFTWOOD.as_ref(), build_next()?)?, FormatLevel::NEWEST, NEXT)
}

#[test]
#[ignore = "it needs a build of the last release; `make roll` runs it"]
fn a_cluster_rolls_from_the_last_release_under_load_and_then_refuses_its_nodes() -> Result<()> {
    let released = guest::repository().join(".deps/released/driftwood");
    play(Roll::begin(&released, DRIFTWOOD.into())?, FormatLevel::V2, FormatLevel::NEWEST)
}

fn play(roll: Roll, from: FormatLevel, to: FormatLevel) -> Result<()> {
    let Roll { cluster, old, new, .. } = &roll;

    // One node of each role is upgraded, and the new controller leads.
    for node in ["controller-1", "anchor-1", "executor-1"] {
        roll.replace(node, new)?;
    }
    roll.hand_over("controller-0", old)?;
    roll.fail_over("executor-0")?;
    let holders = ["controller-0", "anchor-0", "executor-0"];
    assert_eq!(roll.format()?.held_back_by, holders, "one of which is down");
    assert_refused(new.cli(&["raise-format"]), &holders.join(", "));
    roll.restart("executor-0", old)?;

    // The old controller and the old executor go on from what the new ones wrote.
    roll.hand_over("controller-1", new)?;
    roll.fail_over("executor-1")?;
    roll.restart("executor-1", new)?;
    old.cli(&["replay", &roll.talkers.program(0)])?;

    // In place, each build takes the other's connections, and the leader learns which one it is now.
    for (build, is_behind) in [(new, false), (old, true)] {
        build.cli(&["up", "--detach", "--replace", "anchor-0"])?;
        wait::until("the leader to know", || {
            Ok(roll.format()?.held_back_by.contains(&"anchor-0".into()) == is_behind)
        })?;
        roll.talkers.wait_until_served()?;
    }
    roll.replace("anchor-0", new)?;
    roll.hand_over("controller-0", new)?;
    roll.fail_over("executor-0")?;
    roll.restart("executor-0", new)?;
    // One sleeper will go through a failover after the raise, and the other will wake where it is.
    cluster.migrate(&roll.sleepers.program(0), Some("executor-0"))?;
    roll.wait_for_checkpoints()?;
    assert_eq!(roll.format()?.level, from);

    new.cli(&["raise-format"])?;
    assert_eq!(roll.format()?.level, to);
    let too_new = format!("format level {to}");
    roll.fail_over("executor-1")?;
    assert_refused(old.cli(&["replay", &roll.talkers.program(0)]), &too_new);

    assert_refused(old.cli(&["up", "--detach", "--replace", "anchor-0"]), &too_new);
    for node in ["executor-1", "controller-1", "anchor-1"] {
        if cluster.node(node)?.is_alive() {
            roll.kill(node)?;
        }
        assert_refused(old.cli(&["up", "--detach", "--only", node]), &too_new);
        roll.restart(node, new)?;
    }
    roll.sleepers.finish()?;
    roll.talkers.finish().map(drop)
}
