//! `driftwood secret`.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};

use anyhow::Context;
use driftwood_controller::api::Client;
use driftwood_controller::view::SecretView;
use driftwood_protocol::control::{Binding, HostPattern};

use crate::commands::print::{Format, table};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Set a secret. Effects that are sent from then on carry the new value
    Set {
        /// Its name
        name: String,
        /// Its value [default: from stdin, which keeps it out of your shell's history]
        value: Option<String>,
        /// An app that may use it [default: as before, or the first that is deployed with it]
        #[arg(long, value_name = "APP")]
        app: Vec<String>,
        /// Set it for this program alone, such as its user's token. It is deleted with the program
        #[arg(long, value_name = "NAME", conflicts_with = "app")]
        program: Option<String>,
        /// Where it may be sent: HOST, HOST:PORT or SCHEME://HOST[:PORT] [default: as before, or
        /// wherever the first app that is deployed with it sends it]
        #[arg(long, value_name = "HOST")]
        host: Vec<HostPattern>,
    },
    /// List the secrets, and who may use them. Their values cannot be read back
    List(Format),
    /// Delete a secret
    Rm {
        /// Its name
        name: String,
        /// The program whose own it is
        #[arg(long, value_name = "NAME")]
        program: Option<String>,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Set { name, value, app, program, host } => {
                let value =
                    value.map_or_else(|| ask(&name), Ok).context("cannot read the value")?;
                anyhow::ensure!(!value.is_empty(), "the value is empty");
                let binding =
                    Binding { apps: app.into_iter().collect(), hosts: host.into_iter().collect() };
                Ok(client.set_secret_of(program.as_deref(), &name, value, &binding).await?)
            }
            Self::List(format) => format.print(&client.secrets().await?, |secrets| {
                table(["NAME", "APPS", "HOSTS"], secrets.iter().map(row))
            }),
            Self::Rm { name, program: Some(program) } => {
                Ok(client.remove_secret_of(&program, &name).await?)
            }
            Self::Rm { name, program: None } => Ok(client.remove_secret(&name).await?),
        }
    }
}

fn row(SecretView { name, program, binding }: &SecretView) -> [String; 3] {
    let only = program.as_ref().map(|program| format!("(program {program})"));
    [name.clone(), only.unwrap_or_else(|| listed(&binding.apps)), listed(&binding.hosts)]
}

fn listed(items: &BTreeSet<impl ToString>) -> String {
    let items: Vec<_> = items.iter().map(ToString::to_string).collect();
    if items.is_empty() { "(not bound yet)".into() } else { items.join(",") }
}

fn ask(name: &str) -> io::Result<String> {
    if io::stdin().is_terminal() {
        return rpassword::prompt_password(format!("{name}: "));
    }
    // Some editors begin a file with a byte order mark.
    let text = io::read_to_string(io::stdin())?;
    Ok(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned())
}
