//! Requests that each language's own libraries close or give up, sent to servers that close idle connections.
//!
//! A guest writes and closes twelve requests to each server, some just as an idle connection times out. It then lets
//! a request time out while its server is down, has that server started, and calls it again.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, guest};
use tokio::net::TcpSocket;

use crate::project::{APP, Project, output};
use crate::{DRIFTWOOD, closed_port};

const HERE: &str = "crates/driftwood/tests/languages/closed_requests";
const REQUESTS: usize = 12;

/// It prints its port, and then each `POST`'s path behind a number that gives the order of arrival. It ends with its input.
struct Server {
    process: Child,
    lines: std::io::Lines<BufReader<ChildStdout>>,
    port: String,
}

impl Server {
    fn start(command: &mut Command) -> Result<Self> {
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
        Ok(Self { port: lines.next().context("no port")??, process, lines })
    }

    fn paths(mut self) -> Result<Vec<String>> {
        self.process.wait()?;
        let parse = |line: String| {
            line.split_once(' ').and_then(|(at, path)| Some((at.parse().ok()?, path.to_owned())))
        };
        let mut all: Vec<(u32, _)> = self.lines.map_while(Result::ok).filter_map(parse).collect();
        all.sort();
        Ok(all.into_iter().map(|(_, path)| path).collect())
    }
}

/// Answers one request, and returns its first line.
fn answer_one(listener: &TcpListener, before: impl FnOnce()) -> String {
    let (mut socket, _) = listener.accept().unwrap();
    let lines = BufReader::new(&socket).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    before();
    socket.write_all(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n").unwrap();
    head[0].clone()
}

/// Has `down` listen once `switch` is called. Gives the first request that it then gets.
fn start_when_called(switch: TcpListener, down: TcpSocket) -> mpsc::Receiver<String> {
    let (first, receiver) = mpsc::channel();
    thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let (_context, mut up) = (runtime.enter(), None);
        answer_one(&switch, || up = down.listen(8).unwrap().into_std().ok());
        let up = up.unwrap();
        up.set_nonblocking(false).unwrap();
        while first.send(answer_one(&up, || {})).is_ok() {}
    });
    receiver
}

fn check(language: &str, main: &str, source: &str) -> Result<()> {
    let (project, here) = (Project::bare(language, main, source)?, guest::repository().join(HERE));
    project.build()?;
    let go_server = project.path("server");
    output(
        Command::new("go").arg("build").arg("-o").arg(&go_server).arg(here.join("server/main.go")),
    )?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).up()?;
    for name in ["idle", "busy"] {
        let servers = [
            Server::start(&mut Command::new(&go_server))?,
            Server::start(Command::new("node").arg(here.join("server.mjs")))?,
            Server::start(Command::new("python3").arg(here.join("server.py")))?,
        ];
        let (switch, down) = (TcpListener::bind("127.0.0.1:0")?, closed_port::hold()?);
        let others = [switch.local_addr()?, down.local_addr()?].map(|it| it.port().to_string());
        let ports = Vec::from_iter(servers.iter().map(|it| it.port.clone()).chain(others));
        let first = start_when_called(switch, down);

        let rules = ports.iter().map(|it| format!("[[egress]]\nto = 'http://127.0.0.1:{it}'\n"));
        let (module, rules) = (project.path(&format!("{APP}.wasm")), String::from_iter(rules));
        cluster.deploy(&format!("name = '{name}'\nmodule = {module:?}\n{rules}"))?;
        cluster.start(name, name, &[("PORTS", ports.join(" ")), ("MODE", name.into())])?;
        let log = cluster.cli(&["logs", "--follow", name])?;
        assert!(log.ends_with("done\n") && log.contains("POST /late"), "{name}: {log}");
        assert_eq!(first.recv()?, "GET /after HTTP/1.1", "{name}: {log}");

        for server in servers {
            let (port, arrived) = (server.port.clone(), server.paths()?);
            let is_logged = |path| log.contains(&format!("{path} to http://127.0.0.1:{port},"));
            let all = (0..REQUESTS).map(|number| format!("/{number}"));
            let due = all.filter(|it| arrived.contains(it) || !is_logged(it.clone()));
            assert_eq!(arrived, Vec::from_iter(due), "{name}, at {port}: {log}");
        }
    }
    Ok(())
}

#[test]
fn in_go_each_arrives_or_is_logged_and_none_is_sent_after_its_timeout() -> Result<()> {
    check("go", "main.go", include_str!("guest/main.go"))
}

#[test]
fn in_python_each_arrives_or_is_logged_and_none_is_sent_after_its_timeout() -> Result<()> {
    check("python", "main.py", include_str!("guest.py"))
}

#[test]
fn in_typescript_each_arrives_or_is_logged_and_none_is_sent_after_its_timeout() -> Result<()> {
    check("typescript", "main.ts", include_str!("guest.js"))
}
