//! Neither a program's memory nor what the host keeps for it grows with the requests that it has made.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftwood_protocol::stream::Ending;

use crate::in_process::InProcess;
use crate::project::Project;

/// Set it to 100000 for a run of a few minutes.
const TURNS_VARIABLE: &str = "DRIFTWOOD_AGEING_TURNS";

pub const UPGRADE: &[u8] =
    b"GET / HTTP/1.1\r\nHost: agent\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

/// WebSocket frames, masked with zeros.
pub const QUESTION: &[u8] = b"\x81\x84\0\0\0\0Why?";
const CLOSE_FRAME: &[u8] = b"\x88\x82\0\0\0\0\x03\xe8";

const EVENT: &str = r#"data: {"id":"a","choices":[{"index":0,"delta":{"content":"Because."}}]}"#;
pub const LAST_EVENT: &str =
    r#"data: {"id":"a","choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}"#;

/// A user connects and asks, the model streams its answer, and the user leaves.
fn take_turn(agent: &mut InProcess) -> Result<()> {
    let user = agent.rig.connect_user();
    agent.send(user, UPGRADE);
    agent.send(user, QUESTION);
    let (model, _) = agent.next_request().with_context(|| agent.read(user))?;
    let headers = String::from_iter((0..20).map(|index| format!("x-header-{index}: value\r\n")));
    let head = format!("HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n{headers}");
    agent.send(model, format!("{head}transfer-encoding: chunked\r\n\r\n").as_bytes());
    for event in [EVENT, EVENT, LAST_EVENT, "data: [DONE]"] {
        agent.send(model, format!("{:x}\r\n{event}\n\n\r\n", event.len() + 2).as_bytes());
    }
    agent.end(model, b"0\r\n\r\n", Ending::Clean);
    let received = agent.read(user);
    ensure!(received.matches("Because.").count() == 2 && received.contains("done"), "{received}");
    agent.send(user, CLOSE_FRAME);
    agent.read(user);
    agent.end(user, b"", Ending::Clean);
    Ok(())
}

/// Takes `turns` to reach a steady state, and then twice as many, which may add `slack_bytes` of state.
pub fn assert_flat(
    agent: &mut InProcess,
    turns: usize,
    slack_bytes: usize,
    take_turn: impl Fn(&mut InProcess) -> Result<()>,
) -> Result<()> {
    let turns = std::env::var(TURNS_VARIABLE).map_or(Ok(turns), |text| text.parse())?;
    let mut sizes = Vec::new();
    for round in 1..=3 {
        (0..turns).try_for_each(|_| take_turn(agent))?;
        let (memory, state) = agent.sizes();
        println!("after {} turns: {memory} bytes of memory, {state} of state", round * turns);
        sizes.push((memory, state));
    }
    let (young, old) = (sizes[0], sizes[2]);
    // A heap grows by whole chunks.
    ensure!(old.0 <= young.0 + (2 << 20), "its memory grows: {sizes:?}");
    ensure!(old.1 <= young.1 + slack_bytes, "its checkpoint's state grows: {sizes:?}");
    Ok(())
}

/// The user is told to go on, or gets the answer at once.
fn ask_before_sending_a_body(agent: &mut InProcess) -> Result<()> {
    let user = agent.rig.connect_user();
    let head = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n";
    agent.send(user, head);
    let early = agent.read(user);
    agent.send(user, b"a");
    let whole = format!("{early}{}", agent.read(user));
    let answer = whole.trim_start_matches("HTTP/1.1 100 Continue\r\n\r\n");
    ensure!(!early.is_empty() && answer.starts_with("HTTP/1.1 "), "{early:?} of {whole:?}");
    agent.end(user, b"", Ending::Clean);
    Ok(())
}

/// The template, changed to forget its conversation after each answer.
fn age_template(language: &str, main: &str, last_step: &str, forget: &str) -> Result<()> {
    let project = Project::new(language)?;
    let source = fs::read_to_string(project.path(main))?;
    ensure!(source.contains(last_step), "the template has changed");
    project.write(main, &source.replace(last_step, forget))?;
    let mut agent = InProcess::start(&project, &[("OPENAI_BASE_URL", "http://model/v1")])?;
    // It shares this build, which takes longer than all the rest.
    crate::calls::check_template(&mut agent)?;
    ask_before_sending_a_body(&mut agent)?;
    // The host remembers the latest 512 calls of an SDK, so the steady state comes after those. Dates are
    // stored as varints, which gain a byte at 34 s and at 73 minutes, and then not for six days.
    agent.rig.world.advance(Duration::from_hours(2));
    assert_flat(&mut agent, 600, 64, take_turn)
}

#[test]
fn a_go_agent_does_not_grow_with_age() -> Result<()> {
    age_template("go", "main.go", r#"say("done""#, r#"conversation = nil; say("done""#)
}

#[test]
fn a_python_agent_does_not_grow_with_age() -> Result<()> {
    age_template("python", "main.py", r#"say("done")"#, r#"say("done"); conversation.clear()"#)
}

#[test]
fn a_typescript_agent_does_not_grow_with_age() -> Result<()> {
    age_template(
        "typescript",
        "main.ts",
        r#"say("done")"#,
        r#"say((conversation.splice(0), "done"))"#,
    )
}
