//! Alarms on a cluster: through kills, upgrades, forks and long sleep.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use driftwood_lab::{Cluster, Program, wait};

use crate::rig::{User, cluster, deploy, move_then_crash};

pub const ALARMS: &str = "http://self.driftwood/alarms";

pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis().try_into().unwrap()
}

fn visit(program: &Program, command: &str) -> Result<String> {
    User::connect(program, "anchor-0")?.ask(command)
}

pub fn put(id: u64, at_ms: u64) -> String {
    let at = humantime::format_rfc3339(SystemTime::UNIX_EPOCH + Duration::from_millis(at_ms));
    format!(r#"send PUT {ALARMS}/{id} {{"at": "{at}", "path": "/ring"}}"#)
}

/// Each alarm's id, and when it fired.
pub fn await_rings(cluster: &Cluster, count: usize) -> Result<Vec<(u64, u64)>> {
    wait::for_value("the alarms to fire", wait::TIMEOUT, || {
        let logs = cluster.cli(&["logs", "a"]).unwrap_or_default();
        let rings = logs.lines().filter_map(|line| line.strip_prefix("rang ")?.split_once(' '));
        let rings =
            Vec::from_iter(rings.map(|(id, at)| (id.parse().unwrap(), at.parse().unwrap())));
        Ok((rings.len() >= count).then_some(rings))
    })
}

#[test]
fn each_alarm_fires_once_and_never_early_through_a_kill_a_move_and_upgrades() -> Result<()> {
    let first =
        |year| format!(r#"env.ALARM = '{{"at": "{year}-01-01T00:00:00Z", "path": "/ring"}}'"#);
    let cluster = cluster(&first(2200))?;
    let program = cluster.start("probe", "a", &[])?;
    let mut user = User::connect(&program, "anchor-0")?;
    let mut due = Vec::new();
    let mut set_more = || -> Result<()> {
        for after_ms in (0..40).map(|step| 50 * step) {
            let at_ms = now_ms() + after_ms;
            assert!(user.ask(&put(due.len() as u64, at_ms))?.starts_with("200"));
            due.push(at_ms);
        }
        Ok(())
    };
    set_more()?;
    move_then_crash(&cluster, "a")?;
    deploy(&cluster, "env.STATE = 'refuses'")?;
    set_more()?;
    assert!(cluster.cli(&["upgrade", "a"]).is_err());
    deploy(&cluster, &first(2201))?;
    set_more()?;
    cluster.cli(&["upgrade", "a"])?;

    let mut rings = await_rings(&cluster, due.len())?;
    rings.sort_unstable();
    assert_eq!(Vec::from_iter(rings.iter().map(|it| it.0)), Vec::from_iter(0..120));
    assert!(rings.iter().zip(&due).all(|((_, at), due)| at >= due), "{rings:?} {due:?}");
    assert_eq!(user.ask("count")?, "121", "the state knows of each");
    let left = r#"200 [{"at":"2200-01-01T00:00:00Z","id":"first","path":"/ring"}]"#;
    let json = |text: &str| serde_json::from_str::<serde_json::Value>(&text[4..]);
    assert_eq!(json(&user.ask(&format!("send GET {ALARMS}"))?)?, json(left)?);
    cluster.cli(&["fork", "a", "--name", "b"])?;
    assert_eq!(visit(&cluster.program("b")?, &format!("send GET {ALARMS}"))?, "200 []");
    Ok(())
}

#[test]
fn an_alarm_wakes_a_long_sleeper() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(2);
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "300");
    let cluster = cluster.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300").up()?;
    deploy(&cluster, "")?;
    let program = cluster.start("probe", "a", &[])?;
    // A slow machine needs a later alarm to put the program away in time.
    for (rings, after_ms) in (1..).zip([4_000, 12_000, 36_000, 100_000]) {
        let at_ms = now_ms() + after_ms;
        visit(&program, &put(7, at_ms))?;
        let mut epoch = None;
        wait::until("it to be put away", || {
            let program = cluster.program("a")?;
            let is_late = now_ms() >= at_ms;
            epoch = (program.executor.is_none() && !is_late).then_some(program.epoch);
            Ok(epoch.is_some() || is_late)
        })?;
        let all = await_rings(&cluster, rings)?;
        assert!(all.len() == rings && all[rings - 1].1 >= at_ms, "{all:?} {at_ms}");
        if let Some(epoch) = epoch {
            assert!(cluster.program("a")?.epoch > epoch);
            return Ok(());
        }
    }
    anyhow::bail!("it was never put away before its alarm")
}
