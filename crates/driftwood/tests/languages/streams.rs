//! The official SDKs, over TLS and with the key at the anchor, while executors come and go.

use std::fs;
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, Program, Provider, guest, wait};
use serde::Deserialize;
use tungstenite::stream::MaybeTlsStream;
use tungstenite::{Message, WebSocket};

use crate::DRIFTWOOD;
use crate::chat::post;
use crate::project::{APP, Project};
use crate::upgrades::upgrade_and_fork;

pub const PROGRAM: &str = "mine";

/// A stock WebSocket client.
pub struct User(pub WebSocket<MaybeTlsStream<TcpStream>>);

#[derive(Debug, Deserialize)]
pub struct Event {
    pub kind: String,
    #[serde(default)]
    pub text: String,
    #[serde(default)]
    pub messages: Vec<serde_json::Value>,
}

impl User {
    pub fn connect(program: &Program) -> Result<Self> {
        let (socket, _) = tungstenite::connect(program.urls.values().next().context("no URL")?)?;
        if let MaybeTlsStream::Plain(stream) = socket.get_ref() {
            stream.set_read_timeout(Some(wait::TIMEOUT))?;
        }
        Ok(Self(socket))
    }

    pub fn receive(&mut self) -> Result<Event> {
        loop {
            if let Message::Text(text) = self.0.read()? {
                return Ok(serde_json::from_str(&text)?);
            }
        }
    }
}

struct Reader<'a> {
    user: User,
    provider: &'a Provider,
    words: usize,
}

impl Reader<'_> {
    /// False at the end of the answer.
    fn receive_next_word(&mut self) -> Result<bool> {
        let event = self.user.receive()?;
        if event.kind == "done" {
            return Ok(false);
        }
        ensure!(event.text == Provider::word(self.words), "{event:?} came as word {}", self.words);
        self.words += 1;
        Ok(true)
    }

    /// Returns once it has received words that the model had not yet sent at the time of the call.
    fn catch_up(&mut self) -> Result<()> {
        let goal = self.provider.words() + 20;
        while self.words < goal {
            ensure!(self.receive_next_word()?, "the answer ended early");
        }
        Ok(())
    }
}

fn stream_through_faults(project: &Project, provider: &Provider) -> Result<(Cluster, User)> {
    project.build()?;
    let cluster = Cluster::builder(DRIFTWOOD).executors(3).trust(provider.certificate()).up()?;
    cluster.cli(&["secret", "set", "OPENAI_API_KEY", Provider::KEY])?;
    cluster.cli(&["secret", "set", "ANTHROPIC_API_KEY", Provider::KEY])?;
    cluster.cli(&["deploy", &project.path("driftwood.toml").to_string_lossy()])?;
    let url = provider.url();
    let env = [("OPENAI_BASE_URL", format!("{url}/v1")), ("ANTHROPIC_BASE_URL", url.into())];
    let mut user = User::connect(&cluster.start(APP, PROGRAM, &env)?)?;
    user.0.send("Count for me.".into())?;
    let mut reader = Reader { user, provider, words: 0 };
    reader.catch_up()?;

    let killed = cluster.executor_of(PROGRAM)?;
    cluster.kill(&killed)?;
    reader.catch_up()?;
    cluster.restart(&killed)?;

    let paused = cluster.executor_of(PROGRAM)?;
    cluster.pause(&paused)?;
    reader.catch_up()?;
    cluster.resume(&paused)?;
    reader.catch_up()?;

    let drained = cluster.executor_of(PROGRAM)?;
    cluster.drain(&drained)?;
    assert_ne!(cluster.executor_of(PROGRAM)?, drained);
    reader.catch_up()?;

    provider.finish();
    while reader.receive_next_word()? {}
    assert_eq!((reader.words, provider.requests()), (provider.words(), 1));
    assert_eq!(provider.last_call().as_deref(), Some("1.0"));
    Ok((cluster, reader.user))
}

fn reload_during_an_answer(
    cluster: &Cluster,
    provider: &Provider,
    other_tab: &mut User,
) -> Result<()> {
    let (program, first_word) = (cluster.program(PROGRAM)?, provider.words());
    provider.begin_again();
    let mut leaving = User::connect(&program)?;
    leaving.0.send("Count on.".into())?;
    assert_eq!([leaving.receive()?.kind, leaving.receive()?.kind], ["history", "text"]);
    drop(leaving);
    let later = provider.words() + 50;
    wait::until("the answer goes on without its user", || Ok(provider.words() > later))?;

    let mut back = User::connect(&program)?;
    let history = back.receive()?.messages;
    assert_eq!([&history[0]["content"], &history[2]["content"]], ["Count for me.", "Count on."]);
    assert_eq!(other_tab.receive()?.text, "Count on.");
    let start =
        history[3]["content"].as_str().context("no answer")?.to_owned() + &back.receive()?.text;
    provider.finish();
    for (tab, mut text) in [(&mut back, start), (other_tab, String::new())] {
        while let Some(event) = Some(tab.receive()?).filter(|it| it.kind != "done") {
            text += &event.text;
        }
        assert_eq!(text, String::from_iter((first_word..provider.words()).map(Provider::word)));
    }
    Ok(())
}

/// The template, with only the address in its manifest changed.
fn stream_from_openai(language: &str) -> Result<()> {
    let (project, provider) = (Project::new(language)?, Provider::start()?);
    let manifest = fs::read_to_string(project.path("driftwood.toml"))?;
    project.write("driftwood.toml", &manifest.replace("https://api.openai.com", provider.url()))?;
    let (cluster, mut user) = stream_through_faults(&project, &provider)?;
    reload_during_an_answer(&cluster, &provider, &mut user)?;
    if language == "python" {
        let answer = post(&cluster.program(PROGRAM)?.urls["anchor-0"], "order=7")?;
        assert!(answer.contains("</html>"), "a request with a body reached no handler: {answer}");
    }
    upgrade_and_fork(language, &project, &provider, &cluster, user)
}

fn stream_from_anthropic(language: &str, main: &str) -> Result<()> {
    let (project, provider) = (Project::new(language)?, Provider::start()?);
    fs::copy(guest::repository().join("examples/anthropic").join(main), project.path(main))?;
    if language == "go" {
        // Otherwise each run would take the latest.
        let pin = "require github.com/anthropics/anthropic-sdk-go v1.84.0\n";
        project.write("go.mod", &(fs::read_to_string(project.path("go.mod"))? + pin))?;
    }
    let manifest = fs::read_to_string(project.path("driftwood.toml"))?;
    let (url, headers) = (provider.url(), "{ x-api-key = '${secret.ANTHROPIC_API_KEY}' }");
    project.write(
        "driftwood.toml",
        &format!("{manifest}[[egress]]\nto = '{url}'\nheaders = {headers}"),
    )?;
    stream_through_faults(&project, &provider).map(drop)
}

#[test]
fn a_new_go_agent_streams_from_openai_through_faults_and_is_upgraded_and_forked() -> Result<()> {
    stream_from_openai("go")
}

#[test]
fn a_new_python_agent_streams_from_openai_through_faults_and_is_upgraded_and_forked() -> Result<()>
{
    stream_from_openai("python")
}

#[test]
fn a_new_typescript_agent_streams_from_openai_through_faults_and_is_upgraded_and_forked()
-> Result<()> {
    stream_from_openai("typescript")
}

#[test]
fn a_go_agent_streams_from_anthropic_through_a_kill_a_pause_and_a_drain() -> Result<()> {
    stream_from_anthropic("go", "main.go")
}

#[test]
fn a_python_agent_streams_from_anthropic_through_a_kill_a_pause_and_a_drain() -> Result<()> {
    stream_from_anthropic("python", "main.py")
}

#[test]
fn a_typescript_agent_streams_from_anthropic_through_a_kill_a_pause_and_a_drain() -> Result<()> {
    stream_from_anthropic("typescript", "main.ts")
}
