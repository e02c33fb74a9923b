//! `driftwood key`.

use driftwood_controller::api::Client;
use driftwood_controller::view::{KeyView, KeysView};

use crate::commands::print::{Format, or_dash, table};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start encrypting with a new key. What the old ones encrypted stays readable
    Rotate(Format),
    /// List the keys. If there are several, read the stores to see which are still needed
    List(Format),
    /// Delete the keys that nothing stored needs. Older backups of the stores may still need them
    Retire(Format),
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Rotate(format) => format.print(&client.rotate_key().await?, |key| {
                format!("checkpoints and journal entries are now encrypted with key {}\n", key.id)
            }),
            Self::List(format) => format.print(&client.keys().await?, text),
            Self::Retire(format) => format.print(&client.retire_keys().await?, text),
        }
    }
}

fn text(KeysView { keys, damaged_objects, renewing }: &KeysView) -> String {
    let row = |key: &KeyView| {
        [key.id.to_string(), key.state.to_string(), or_dash(key.objects), or_dash(key.logs)]
    };
    let mut table = table(["KEY", "STATE", "OBJECTS", "LOGS"], keys.iter().map(row));
    if !renewing.is_empty() {
        table = format!("{table}old keys are kept for the files on {}\n", renewing.join(", "));
    }
    match damaged_objects {
        0 => table,
        count => format!(
            "{table}every key is kept while objects are lost or corrupt ({count}); \
             see `driftwood status`\n"
        ),
    }
}
