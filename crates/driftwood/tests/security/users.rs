//! A cluster that is not root's, and what another user can do with a token or a planted file.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, lchown, symlink};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use driftwood::cluster_file::ClusterFile;
use driftwood_lab::{guest, wait};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde_json::Value;
use tempfile::TempDir;

use crate::{DRIFTWOOD, cluster, file_of};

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

/// An ordinary user's home, with a release unpacked in it, and only Java on the `PATH`.
struct Home {
    dir: TempDir,
    user: Option<u32>,
}

impl Home {
    fn new() -> Result<Self> {
        let (dir, user) = (tempfile::tempdir_in("/tmp")?, has_other_users()?.then_some(NOBODY));
        let install =
            r#"tar -xf "$("$0" "$1" .)" --strip-components 1 && ln -s "$(command -v java)" bin"#;
        let mut shell = Command::new("sh");
        shell.args(["-c", install]).arg(guest::repository().join("deploy/pack")).arg(DRIFTWOOD);
        ensure!(shell.current_dir(&dir).status()?.success());
        chown(&dir, user, user)?;
        Ok(Self { dir, user })
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.dir.path().join(name);
        fs::write(&path, contents)?;
        Ok(chown(path, self.user, self.user)?)
    }

    fn cli(&self, args: &str) -> Result<String> {
        let mut command = Command::new(self.dir.path().join("bin/driftwood"));
        command.args(args.split(' ')).current_dir(&self.dir).stdin(Stdio::null());
        command.env_clear().env("HOME", self.dir.path()).env("PATH", self.dir.path().join("bin"));
        command.env("DRIFTWOOD_EVICT_AFTER_MS", "5000");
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
    on_its_own_network("up --detach --executors 2 --anchors 1")
}

mod replicated {
    use super::*;

    #[test]
    fn an_ordinary_user_runs_a_replicated_cluster_from_the_tarball_with_only_java() -> Result<()> {
        on_its_own_network("up --detach --executors 2 --anchors 1 --replicated")
    }

    /// curl sends it to whoever has taken the API's port while the controllers are down.
    #[test]
    fn a_local_clusters_token_is_worth_nothing_to_another_user() -> Result<()> {
        if !has_other_users()? || driftwood_net::socket_owner::own_user().is_err() {
            return driftwood_lab::skip(
                "this needs root, to be another user, and a kernel that names callers",
            );
        }
        let cluster = cluster().replicated(true).executors(1).up()?;
        let file = file_of(&cluster)?;
        // The shared port, the leader's, and that of the controller which forwards to it.
        for api in file.apis.iter().chain([&file.api]) {
            wait::until("the owner's answer", || Ok(ps_as(0, api, &file.token)?.ends_with("[]")))?;
            let answer = ps_as(NOBODY, api, &file.token)?;
            assert!(answer.contains(" 401 ") && answer.contains("only user 0"), "{api}: {answer}");
        }
        Ok(())
    }
}

/// Each user has a registry of ports. So another user's cluster must not share a network with root's,
/// which other tests start and stop meanwhile.
fn on_its_own_network(up: &'static str) -> Result<()> {
    let test = move || {
        let loopback = ["ip", "link", "set", "lo", "up"];
        if Command::new("unshare")
            .arg("--net")
            .args(loopback)
            .output()
            .is_ok_and(|it| it.status.success())
        {
            // SAFETY: only this thread and its children get a new network. Descriptors stay shared.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            ensure!(Command::new(loopback[0]).args(&loopback[1..]).status()?.success());
        }
        checkpoint_move_and_fail_over(up)
    };
    std::thread::spawn(test).join().expect("the test has panicked")
}

fn checkpoint_move_and_fail_over(up: &str) -> Result<()> {
    let home = Home::new()?;
    if geteuid().is_root() && home.user.is_none() {
        return driftwood_lab::skip("root cannot become another user here");
    }
    home.write("counter.wasm", wat::parse_str(COUNTER)?)?;
    home.write("driftwood.toml", "name = 'counter'\nmodule = 'counter.wasm'")?;
    for args in [up, "deploy .", "start counter --name p"] {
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
        return driftwood_lab::skip("this needs root, to be another user");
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

#[test]
fn no_command_acts_on_a_cluster_that_another_user_has_planted() -> Result<()> {
    if !has_other_users()? {
        return driftwood_lab::skip("this needs root, to be another user");
    }
    let (planted, private) = (tempfile::tempdir()?, tempfile::NamedTempFile::new()?);
    fs::write(&private, "precious")?;
    let file = r#"{"api": "", "apis": ["http://127.0.0.1:1"], "token": "", "nodes": []}"#;
    fs::write(planted.path().join("cluster.json"), file)?;
    fs::create_dir(planted.path().join("run"))?;
    symlink(&private, planted.path().join("run/lock"))?;
    for name in [".", "cluster.json", "run", "run/lock"] {
        lchown(planted.path().join(name), Some(NOBODY), None)?;
    }
    for args in ["down", "secret set KEY value", "up -d --only a", "up -d --replace a"] {
        let mut command = Command::new(DRIFTWOOD);
        let output = command.arg("--dir").arg(planted.path()).args(args.split(' ')).output()?;
        assert_eq!(fs::read_to_string(&private)?, "precious", "{args}");
        let complaint = String::from_utf8(output.stderr)?;
        assert!(complaint.contains(&format!("belongs to user {NOBODY}")), "{args}: {complaint}");
    }
    Ok(())
}

#[test]
fn no_server_is_run_from_jars_that_another_user_has_planted_above_the_binary() -> Result<()> {
    if !has_other_users()? {
        return driftwood_lab::skip("this needs root, to be another user");
    }
    let public = tempfile::tempdir_in("/tmp")?;
    fs::set_permissions(&public, Permissions::from_mode(0o1777))?;
    ensure!(Command::new("install").arg(DRIFTWOOD).arg(public.path()).status()?.success());
    fs::create_dir_all(public.path().join(".deps/jars"))?;
    fs::write(public.path().join(".deps/jars/driftwood-plugins.jar"), "")?;
    chown(public.path().join(".deps"), Some(NOBODY), None)?;
    let mut up = Command::new(public.path().join("driftwood"));
    up.args(["up", "--detach", "--replicated", "--dir"]).arg(public.path().join("cluster"));
    let complaint = String::from_utf8(up.env_remove("DRIFTWOOD_DEPS").output()?.stderr)?;
    assert!(complaint.contains("are not installed"), "{complaint}");
    Ok(())
}

/// The answer to `GET /v1/programs`, on a connection that `user` makes.
fn ps_as(user: u32, api: &str, token: &str) -> Result<String> {
    let script = r#"exec 3<>"/dev/tcp/127.0.0.1/$0"
        printf 'GET /v1/programs HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n' "$1" >&3; cat <&3"#;
    let (port, mut bash) = (api.rsplit(':').next().context("no port")?, Command::new("/bin/bash"));
    bash.args(["-c", script, port, token]).current_dir("/").uid(user).gid(user);
    Ok(String::from_utf8(bash.output()?.stdout)?)
}
