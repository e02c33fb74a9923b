//! The turns of each template, with a tool, pings and a few routes added.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::turn::Cause::{self, *};
use driftwood_protocol::{FormatLevel, StreamId};
use driftwood_runtime::Step;

use crate::in_process::InProcess;
use crate::project::Project;
use crate::rig::ANCHOR;

const UNDER_WAY: bool = true;
const FINISHED: bool = false;
const WEBSOCKET: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
const QUESTION: &[u8] = b"\x81\x81\0\0\0\0?";
const PING: &[u8] = b"\x89\x84\0\0\0\0ping";

/// The template, with the file `more` beside its main one, and these `edits` to that.
fn template(language: &str, suffix: &str, more: &str, edits: &[(&str, &str)]) -> Result<Agent> {
    let (project, main) = (Project::new(language)?, format!("main.{suffix}"));
    let mut source = fs::read_to_string(project.path(&main))?;
    for (old, new) in edits {
        ensure!(source.contains(old), "the template no longer has {old}");
        source = source.replacen(old, &new.replace("@", old), 1);
    }
    project.write(&main, &source)?;
    project.write(&format!("more.{suffix}"), more)?;
    InProcess::start(&project, &[("OPENAI_BASE_URL", "http://model/v1")]).map(Agent)
}

struct Agent(InProcess);

impl Agent {
    /// Also after a move, which must change nothing.
    #[track_caller]
    fn assert_turn(&mut self, number: u64, cause: Cause, is_under_way: bool) {
        let rig = &mut self.0.rig;
        for _ in 0..2 {
            let turn = rig.program.last_turn().map(|it| (it.number.0, it.cause, it.is_under_way()));
            let said = String::from_utf8_lossy(&rig.stderr);
            assert_eq!(turn, Some((number, cause, is_under_way)), "it said: {said}");
            assert!(rig.checkpoint());
            rig.crash(Duration::ZERO);
            rig.run_until_idle();
        }
        // `InProcess` forgets the journal, so the next checkpoint must not count on it.
        rig.covered = 0;
    }

    fn ask(&mut self, opening: Opening, path: &str, headers: &str) -> StreamId {
        let user = self.0.rig.connect_as(ANCHOR, opening);
        self.0
            .send(user, format!("GET {path} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n").as_bytes());
        user
    }

    /// Hangs up once the answer has ended, as an anchor does.
    fn get(&mut self, path: &str) -> String {
        let user = self.ask(Opening::Ingress, path, "Connection: close");
        let answer = self.0.rig.peers.get_mut(&user).map(|it| it.read());
        self.0.end(user, b"", Ending::Clean);
        answer.unwrap_or_default()
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.0.rig.world.advance(Duration::from_secs(1));
            self.0.rig.run_until_idle();
        }
    }

    fn answer_model(&mut self, user: StreamId, number: u64) -> Result<()> {
        let (model, request) = self.0.next_request()?;
        ensure!(request.starts_with("POST /v1/chat/completions"), "{request}");
        let event = r#"data: {"choices": [{"index": 0, "delta": {"content": "sunny"}, "finish_reason": "stop"}]}"#;
        let head =
            "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked";
        let chunk = |text: &str| format!("{:x}\r\n{text}\n\n\r\n", text.len() + 2);
        self.0.send(model, format!("{head}\r\n\r\n{}", chunk(event)).as_bytes());
        ensure!(self.0.read(user).contains("sunny"));
        self.assert_turn(number, Message, UNDER_WAY);
        self.0.end(model, (chunk("data: [DONE]") + "0\r\n\r\n").as_bytes(), Ending::Clean);
        self.assert_turn(number, Message, UNDER_WAY);
        self.answer_tool()
    }

    fn answer_tool(&mut self) -> Result<()> {
        let (tool, request) = self.0.next_request()?;
        ensure!(request.starts_with("POST /tool"), "{request}");
        self.0.end(tool, b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", Ending::Clean);
        Ok(())
    }
}

fn takes_turns(mut agent: Agent) -> Result<()> {
    assert_eq!(agent.0.rig.program.last_turn(), None, "its start is no turn");
    agent.get("/");
    agent.assert_turn(1, Request, FINISHED);
    let user = agent.ask(Opening::Ingress, "/", WEBSOCKET);
    agent.assert_turn(2, Request, FINISHED);

    agent.0.send(user, QUESTION);
    agent.answer_model(user, 3)?;
    assert!(agent.0.read(user).contains("done"));
    agent.assert_turn(3, Message, FINISHED);

    // A second question and a request come during a turn.
    agent.0.send(user, QUESTION);
    agent.0.send(user, QUESTION);
    agent.get("/");
    agent.answer_model(user, 4)?;
    agent.answer_model(user, 4)?;
    agent.assert_turn(4, Message, FINISHED);

    let events = agent.ask(Opening::Ingress, "/events", "Connection: close");
    agent.assert_turn(5, Request, FINISHED);
    agent.wait(21);
    agent.0.send(user, PING);
    assert_eq!(agent.0.read(events).matches(": keepalive").count(), 5);
    assert!(agent.0.read(user).contains("ping"), "it sent no pong");
    agent.assert_turn(5, Request, FINISHED);

    let (key, interface) = ("parent-0123456789abcdef-1".into(), FormatLevel::CURRENT);
    agent.ask(Opening::FromParent { key, attempt: 1, interface }, "/tool", "Connection: close");
    agent.assert_turn(6, Parent, UNDER_WAY);
    agent.answer_tool()?;
    agent.assert_turn(6, Parent, FINISHED);

    agent.get("/later");
    agent.assert_turn(7, Request, FINISHED);
    for (seconds, number, cause) in [(61, 8, Timer), (3600, 9, Alarm)] {
        agent.wait(seconds);
        agent.assert_turn(number, cause, UNDER_WAY);
        agent.answer_tool()?;
        agent.assert_turn(number, cause, FINISHED);
    }

    // Go sleeps within its panic, and that must not split the fatal turn.
    agent.get("/panic");
    let rig = &mut agent.0.rig;
    let mut waits = Vec::new();
    while let Ok(step @ (Step::Yielded | Step::Blocked { .. })) = rig.step() {
        if step != Step::Yielded {
            waits.push((rig.program.calls(), rig.stderr.len()));
            rig.world.advance(Duration::from_millis(300));
        }
    }
    let turn = rig.program.last_turn().expect("it has had turns");
    assert_eq!((turn.number.0, turn.cause, turn.is_under_way()), (11, Timer, UNDER_WAY));
    assert_eq!(turn.calls, waits[3].0, "its waits were {waits:?}");
    Ok(())
}

#[test]
fn a_go_agent_has_a_turn_for_each_cause_and_none_for_pings() -> Result<()> {
    let edits = [
        (r#"locked(func() { say("done""#, "callTool()\n@"),
        ("defer socket.CloseNow()", "@\ngo keepPinging(socket)"),
    ];
    takes_turns(template("go", "go", include_str!("more.go"), &edits)?)
}

#[test]
fn a_python_agent_has_a_turn_for_each_cause_and_none_for_pings() -> Result<()> {
    let edits = [
        ("import os", "@, more"),
        (r#"say("done")"#, "more.call_tool(); @"),
        ("def serve_page", "async @"),
        (r#"    if "Upgrade" in"#, "    await more.route(connection, request.path)\n@"),
        ("ping_interval=None", "ping_interval=5, ping_timeout=None, open_timeout=None"),
    ];
    takes_turns(template("python", "py", include_str!("more.py"), &edits)?)
}

#[test]
fn a_typescript_agent_has_a_turn_for_each_cause_and_none_for_pings() -> Result<()> {
    let edits = [
        ("import page", "import { callTool, route } from \"./more\";\n@"),
        (r#"say("done")"#, "await callTool(); @"),
        ("fetch: () =>", "fetch: async (request) => (await route(request)) ??"),
    ];
    takes_turns(template("typescript", "ts", include_str!("more.ts"), &edits)?)
}
