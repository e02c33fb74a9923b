//! `driftwood secret`.

use std::io::{self, IsTerminal};

use anyhow::Context;
use driftwood_controller::api::Client;

use crate::commands::print::Format;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Set a secret. Effects that are sent from then on carry the new value
    Set {
        /// Its name
        name: String,
        /// Its value [default: from stdin, which keeps it out of your shell's history]
        value: Option<String>,
    },
    /// List the secrets' names. Their values cannot be read back
    List(Format),
    /// Delete a secret
    Rm {
        /// Its name
        name: String,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Set { name, value } => {
                let value =
                    value.map_or_else(|| ask(&name), Ok).context("cannot read the value")?;
                anyhow::ensure!(!value.is_empty(), "the value is empty");
                Ok(client.set_secret(&name, Some(value)).await?)
            }
            Self::List(format) => format.print(&client.secrets().await?, |names| {
                names.iter().map(|name| format!("{name}\n")).collect()
            }),
            Self::Rm { name } => Ok(client.set_secret(&name, None).await?),
        }
    }
}

fn ask(name: &str) -> io::Result<String> {
    if io::stdin().is_terminal() {
        return rpassword::prompt_password(format!("{name}: "));
    }
    Ok(io::read_to_string(io::stdin())?.trim_end_matches(['\r', '\n']).to_owned())
}
