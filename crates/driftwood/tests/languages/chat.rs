//! The chat examples serve their page, call a tool and remember the conversation.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, Storyteller, guest};

use crate::DRIFTWOOD;
use crate::streams::User;

pub fn get(url: &str) -> Result<String> {
    ask("GET", url, "\r\n")
}

pub fn post(url: &str, body: &str) -> Result<String> {
    ask("POST", url, &format!("Content-Length: {}\r\n\r\n{body}", body.len()))
}

fn ask(method: &str, url: &str, rest: &str) -> Result<String> {
    let (host, path) = url.trim_start_matches("ws://").split_once('/').context("no path")?;
    let mut socket = TcpStream::connect(host)?;
    write!(socket, "{method} /{path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n{rest}")?;
    let mut response = String::new();
    socket.read_to_string(&mut response)?;
    Ok(response)
}

fn chat(example: &str) -> Result<()> {
    let (cluster, model) = (Cluster::builder(DRIFTWOOD).up()?, Storyteller::start()?);
    let (module, url) = (guest::build_project(&cluster, example)?, model.url());
    let manifest = format!("name = 'chat'\nmodule = {module:?}\n[[egress]]\nto = '{url}'");
    cluster.deploy(&manifest)?;
    let program = cluster.start("chat", "mine", &[("OPENAI_BASE_URL", format!("{url}/v1"))])?;
    let page = get(&program.urls["anchor-0"])?;
    assert!(page.contains("text/html") && page.contains("</html>"), "{page}");

    let mut user = User::connect(&program)?;
    for question in 1..=2 {
        user.0.send(r#"{"kind": "user", "text": "Tell me a story."}"#.into())?;
        assert_eq!(user.receive()?.kind, "user");
        let call = user.receive()?;
        let (_, roll) = call.text.split_once(" → ").with_context(|| format!("{call:?}"))?;
        cluster.migrate("mine", None)?;
        let mut story = String::new();
        while let event = user.receive()?
            && event.kind != "done"
        {
            story += &event.text;
        }
        assert_eq!(story, Storyteller::story(question, roll));
        cluster.deploy(&format!("env.VERSION = '{question}'\n{manifest}"))?;
        cluster.cli(&["upgrade", "mine"])?;
    }
    Ok(())
}

#[test]
fn the_go_example_holds_a_conversation_across_moves_and_upgrades() -> Result<()> {
    chat("examples/chat")
}

#[test]
fn the_python_example_holds_a_conversation_across_moves_and_upgrades() -> Result<()> {
    chat("examples/chat-python")
}

#[test]
fn the_typescript_example_holds_a_conversation_across_moves_and_upgrades() -> Result<()> {
    chat("examples/chat-typescript")
}
