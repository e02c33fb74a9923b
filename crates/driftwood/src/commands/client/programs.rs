//! `driftwood start` and `migrate`.

use driftwood_controller::api::Client;
use driftwood_controller::view::{self, ProgramState, ProgramView};
use driftwood_protocol::control::Outcome;

use crate::commands::assignment;
use crate::commands::print::{self, Format, spinner};

#[derive(Debug, clap::Args)]
pub struct Named {
    /// The program
    pub name: String,
    #[command(flatten)]
    pub format: Format,
}

/// Start a program, and print the URLs that reach it
#[derive(Debug, clap::Args)]
pub struct Start {
    /// An app that has been deployed
    app: String,
    /// What to call the program
    #[arg(long)]
    name: String,
    /// Set a variable, over those in the manifest
    #[arg(long, value_name = "KEY=VALUE", value_parser = assignment)]
    env: Vec<(String, String)>,
    /// Give it a label, which its forks and children get too
    #[arg(long, short, value_name = "KEY=VALUE", value_parser = assignment)]
    label: Vec<(String, String)>,
    #[command(flatten)]
    format: Format,
}

impl Start {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { app, name, env, label, format } = self;
        let start = view::Start {
            app,
            name,
            env: env.into_iter().collect(),
            labels: label.into_iter().collect(),
            ..view::Start::default()
        };
        let progress = spinner(format!("starting {}", start.name));
        let program = client.start(start).await;
        drop(progress);
        format.print(&program?, sentence_and_urls)
    }
}

/// Move a running program to another executor, with its memory and connections
#[derive(Debug, clap::Args)]
pub struct Migrate {
    #[command(flatten)]
    program: Named,
    /// The executor to move it to [default: any other]
    #[arg(long, value_name = "NODE")]
    to: Option<String>,
}

impl Migrate {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let progress = spinner(format!("moving {}", self.program.name));
        let program = client.migrate(&self.program.name, self.to).await;
        drop(progress);
        self.program.format.print(&program?, sentence)
    }
}

pub fn sentence(program: &ProgramView) -> String {
    let ProgramView { name, state, epoch, .. } = program;
    let mut text = match (&program.outcome, &program.executor) {
        (Some(Outcome::Exited(code)), _) => format!("{name} exited with code {code}\n"),
        (Some(Outcome::Stopped), _) => format!("{name} was stopped\n"),
        (Some(Outcome::Failed(why) | Outcome::Diverged(why)), _) => {
            format!("{name} {state}: {why}\n")
        }
        (None, Some(executor)) => format!("{name} is {state} on {executor}, in epoch {epoch}\n"),
        (None, None) if program.state == ProgramState::Sleeping => {
            format!("{name} is sleeping in the store, on no executor\n")
        }
        (None, None) => format!("{name} is waiting for an executor\n"),
    };
    if program.stopping {
        text += &format!(
            "It is stopping, and ends once its anchors have what it wrote. \
             `driftwood stop --force {name}` gives that up.\n"
        );
    }
    if program.ending {
        text += "It has exited or trapped, and ends once its anchors have what it wrote.\n";
    }
    if program.held && program.outcome.is_none() {
        text += &format!(
            "It is held: its effects and outgoing connections wait for `driftwood release {name}`.\n"
        );
    }
    if program.paused && program.outcome.is_none() {
        text += &format!(
            "It is paused: it answers users, but no timer fires and nothing is sent.\n\
             `driftwood upgrade {name}` gives it new code, and `driftwood release {name}` lets it go on.\n"
        );
    }
    text
}

pub fn sentence_and_urls(program: &ProgramView) -> String {
    let urls = program.urls.iter().filter(|_| program.outcome.is_none());
    let urls = urls.map(|(anchor, url)| [format!("  {anchor}"), url.clone()]);
    sentence(program) + &print::columns(urls)
}
