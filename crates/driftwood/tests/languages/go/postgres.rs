//! A real Postgres server, which lives as long as a test.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use driftwood_lab::guest;
use tempfile::TempDir;

use crate::project::output;

const NOBODY: u32 = 65_534;
const PASSWORD: &str = "open-sesame";

pub struct Postgres {
    dir: TempDir,
    pub port: u16,
}

impl Postgres {
    pub fn start() -> Result<Self> {
        let installed = guest::repository().join(".deps/postgres");
        ensure!(installed.join(".complete").exists(), "run `make postgres` first");
        // Postgres refuses to run as root, and another user may be unable to enter the repository.
        let dir = tempfile::tempdir()?;
        output(Command::new("cp").arg("-a").arg(installed.join("server")).arg(dir.path()))?;
        fs::write(dir.path().join("password"), PASSWORD)?;
        if is_root() {
            output(Command::new("chown").args(["-R", &NOBODY.to_string()]).arg(dir.path()))?;
        }

        let mut server = Self { dir, port: 0 };
        server
            .run("initdb", "-U agent -A scram-sha-256 --pwfile password --no-sync --no-locale")?;
        server.port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
        let settings = "unix_socket_directories = ''\nlog_statement = all\nfsync = off";
        let settings = format!("{settings}\nport = {}", server.port);
        fs::write(server.dir.path().join("data/postgresql.auto.conf"), settings)?;
        server
            .run("pg_ctl", "start --log log")
            .with_context(|| server.log().unwrap_or_default())?;
        Ok(server)
    }

    pub fn url(&self) -> String {
        format!("postgres://agent:{PASSWORD}@localhost:{}/postgres", self.port)
    }

    /// Has a line for each statement that the server has run.
    pub fn log(&self) -> Result<String> {
        Ok(fs::read_to_string(self.dir.path().join("log"))?)
    }

    fn run(&self, tool: &str, args: &str) -> Result<()> {
        let mut command = Command::new(self.dir.path().join("server/bin").join(tool));
        command.args(args.split(' ')).current_dir(&self.dir).env_clear().env("PGDATA", "data");
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        output(&mut command).map(drop)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        _ = self.run("pg_ctl", "stop --mode immediate");
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}
