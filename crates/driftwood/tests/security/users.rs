//! A cluster that is not root's, and a directory that is not its user's.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use driftwood::cluster_file::ClusterFile;
use driftwood_lab::wait;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::DRIFTWOOD;

const NOBODY: u32 = 65_534;

/// Prints 0123456789012…, a digit every 20 ms, from a count that it keeps in memory.
const COUNTER: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 16) "\01")
    (data (i32.const 256) "\08\01\00\00\01\00\00\00" "0")
    (func (export "_start")
        (i64.store (i32.const 24) (i64.const 20_000_000))
        (loop
            (drop (call $write (i32.const 1) (i32.const 256) (i32.const 1) (i32.const 128)))
            (i32.store8 (i32.const 264) (i32.add (i32.const 48)
                (i32.rem_u (i32.sub (i32.load8_u (i32.const 264)) (i32.const 47)) (i32.const 10))))
            (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 128)))
            (br 0))))"#;

/// Whether this process can act as, and give files to, another user.
fn has_other_users() -> Result<bool> {
    Ok(geteuid().is_root() && chown(tempfile::tempdir()?, Some(NOBODY), Some(NOBODY)).is_ok())
}

/// An ordinary user's home, with a copy of the binary, since the source tree may be closed to it.
struct Home {
    dir: TempDir,
    user: Option<u32>,
}

impl Home {
    fn new() -> Result<Self> {
        let (dir, user) = (tempfile::tempdir_in("/tmp")?, has_other_users()?.then_some(NOBODY));
        // In a process of its own: a file that any process has open for writing cannot be run.
        ensure!(Command::new("install").arg(DRIFTWOOD).arg(dir.path()).status()?.success());
        chown(&dir, user, user)?;
        Ok(Self { dir, user })
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.dir.path().join(name);
        fs::write(&path, contents)?;
        Ok(chown(path, self.user, self.user)?)
    }

    fn cli(&self, args: &str) -> Result<String> {
        let mut command = Command::new(self.dir.path().join("driftwood"));
        command.args(args.split(' ')).current_dir(&self.dir).stdin(Stdio::null());
        command.env_clear().env("HOME", self.dir.path());
        command.env("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
        if let Some(user) = self.user {
            command.uid(user).gid(user);
        }
        let output = command.output()?;
        ensure!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        _ = self.cli("down");
    }
}

#[test]
fn an_ordinary_users_cluster_checkpoints_moves_and_fails_over() -> Result<()> {
    let home = Home::new()?;
    if geteuid().is_root() && home.user.is_none() {
        eprintln!("skipped: root cannot become another user here");
        return Ok(());
    }
    home.write("counter.wasm", wat::parse_str(COUNTER)?)?;
    home.write("driftwood.toml", "name = 'counter'\nmodule = 'counter.wasm'")?;
    for args in ["up --detach --executors 2 --anchors 1", "deploy .", "start counter --name p"] {
        home.cli(args)?;
    }
    let inspect = || anyhow::Ok(serde_json::from_str::<Value>(&home.cli("inspect p --json")?)?);
    let counts_on = || {
        let before = home.cli("logs p")?.len();
        wait::until("more digits", || Ok(home.cli("logs p")?.len() > before + 10))
    };
    wait::until("a checkpoint", || {
        Ok(!inspect()?["history"]["latest"]["checkpoint"]["layers"][0].is_null())
    })?;
    home.cli("migrate p")?;
    counts_on()?;

    let before = inspect()?;
    let file = ClusterFile::read(&home.dir.path().join(".driftwood"))?.context("no cluster")?;
    let owner = file.nodes.iter().find(|it| before["executor"] == it.name).context("no owner")?;
    kill_process(Pid::from_raw(owner.pid.cast_signed()).context("no pid")?, Signal::KILL)?;
    wait::until("a failover", || {
        let now = inspect()?;
        Ok(now["state"] == "running" && now["executor"] != before["executor"])
    })?;
    counts_on()?;
    let digits = home.cli("logs p")?;
    assert!(digits.bytes().eq((b'0'..=b'9').cycle().take(digits.len())), "{digits}");
    Ok(())
}

#[test]
fn up_refuses_a_directory_or_a_key_that_another_user_has_planted() -> Result<()> {
    if !has_other_users()? {
        eprintln!("skipped: this needs root, to be another user");
        return Ok(());
    }
    for planted in [".", "secrets.key", "executor-0"] {
        let dir = tempfile::tempdir()?;
        fs::set_permissions(&dir, Permissions::from_mode(0o1777))?;
        fs::write(dir.path().join("secrets.key"), [0; 32])?;
        fs::create_dir(dir.path().join("executor-0"))?;
        chown(dir.path().join(planted), Some(NOBODY), None)?;
        let run = |args: &[&str]| {
            Command::new(DRIFTWOOD).arg("--dir").arg(dir.path()).args(args).output()
        };
        let (up, _down) = (run(&["up", "--detach"])?, run(&["down"])?);
        let complaint = String::from_utf8(up.stderr)?;
        assert!(complaint.contains(&format!("belongs to user {NOBODY}")), "{planted}: {complaint}");
    }
    Ok(())
}
