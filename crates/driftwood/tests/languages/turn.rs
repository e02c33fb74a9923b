//! The trial that every agent framework is put to, in any language: one streamed turn with a call
//! to a tool, through a move and a kill, with exact text and each request made once.
//!
//! The agent takes a question as a WebSocket message, and sends `{"kind": …, "text": …}`: `text`
//! for each piece of the answer, `interrupt` to ask for approval, and `done`. It finds the
//! [`Forecaster`] through `OPENAI_BASE_URL` and `MCP_URL`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use driftwood_lab::{Cluster, Forecaster, wait};

use crate::DRIFTWOOD;
use crate::streams::User;

const APP: &str = "framework";

/// Where the agent's `get_weather(city)` is, which returns `sunny in {city}`.
#[derive(Clone, Copy, PartialEq)]
pub enum Tool {
    /// In the agent.
    Local,
    /// In the agent, which first sends an `interrupt`, and goes on when the user says `yes`.
    Approved,
    /// On the MCP server.
    Mcp,
}

/// A cluster with one module deployed, whose programs may be different agents.
pub struct Deployment {
    cluster: Cluster,
    /// For a test to look at what else the agent has sent, such as traces.
    pub forecaster: Forecaster,
}

impl Deployment {
    pub fn new(module: &Path) -> Result<Self> {
        let forecaster = Forecaster::start()?;
        let cluster = Cluster::builder(DRIFTWOOD).executors(2).up()?;
        let url = forecaster.url();
        cluster.deploy(&format!(
            "name = '{APP}'\nmodule = {module:?}\n[[egress]]\nto = '{url}'\n\
             [env]\nOPENAI_API_KEY = 'unused'\nOPENAI_BASE_URL = '{url}/v1'\nMCP_URL = '{url}/mcp'"
        ))?;
        Ok(Self { cluster, forecaster })
    }

    /// Starts a program with `AGENT` set to its name, and holds it to one turn. Others may follow.
    pub fn take_turn(&self, agent: &str, tool: Tool) -> Result<()> {
        self.forecaster.reset();
        let program = self.cluster.start(APP, agent, &[("AGENT", agent.into())])?;
        let outcome = User::connect(&program).and_then(|user| self.converse(user, agent, tool));
        outcome.with_context(|| self.cluster.cli(&["logs", agent]).unwrap_or_default())
    }

    fn converse(&self, mut user: User, agent: &str, tool: Tool) -> Result<()> {
        let Self { cluster, forecaster } = self;
        user.0.send("What is the weather in Lisbon?".into())?;
        match tool {
            Tool::Local => {}
            Tool::Approved => {
                let event = user.receive()?;
                ensure!(event.kind == "interrupt", "{event:?} came in place of an interrupt");
                cluster.migrate(agent, None)?;
                user.0.send("yes".into())?;
            }
            Tool::Mcp => {
                wait::until("the tool's call", || {
                    Ok(!forecaster.requests("tools/call").is_empty())
                })?;
                cluster.migrate(agent, None)?;
                forecaster.release_tool();
            }
        }

        let mut text = String::new();
        self.catch_up(&mut user, &mut text)?;
        cluster.migrate(agent, None)?;
        self.catch_up(&mut user, &mut text)?;
        let killed = cluster.executor_of(agent)?;
        cluster.kill(&killed)?;
        self.catch_up(&mut user, &mut text)?;
        forecaster.finish();
        while receive(&mut user, &mut text)? {}

        assert_eq!(text, forecaster.answer());
        assert_eq!(forecaster.requests("model").len(), 2);
        assert_eq!(forecaster.requests("tools/call").len(), usize::from(tool == Tool::Mcp));
        cluster.restart(&killed)
    }

    /// Returns once the user has text that the model has yet to send.
    fn catch_up(&self, user: &mut User, text: &mut String) -> Result<()> {
        let goal = self.forecaster.answer().len() + 50;
        while text.len() < goal {
            ensure!(receive(user, text)?, "the answer ended early: {text}");
        }
        Ok(())
    }
}

/// Appends the next piece of the answer, or returns false at its end.
fn receive(user: &mut User, text: &mut String) -> Result<bool> {
    let event = user.receive()?;
    match event.kind.as_str() {
        "text" => *text += &event.text,
        "done" => return Ok(false),
        _ => bail!("{event:?} came after {text:?}"),
    }
    Ok(true)
}
