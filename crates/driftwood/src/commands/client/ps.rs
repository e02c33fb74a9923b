//! `driftwood ps`, which prints each page as it comes.

use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramQuery, ProgramView};
use futures::TryStreamExt;

use super::selector::Selector;
use crate::commands::print::{Columns, Format, emit, or_dash};
use crate::terminal::escape_json;

const HEADER: [&str; 6] = ["NAME", "APP", "STATE", "EXECUTOR", "EPOCH", "REVISION"];

/// List the programs, by name
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    selector: Selector,
    /// Only those whose names come after this
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
    /// At most so many
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { selector, after, limit, format } = self;
        let mut pages = client.programs(ProgramQuery {
            after,
            limit,
            urls: Some(format.is_json()),
            ..selector.query()
        });
        let (mut columns, mut is_first) = (Columns::default(), true);
        while let Some(page) = pages.try_next().await? {
            let text = match format.is_json() {
                true => json(&page, is_first)?,
                false => columns.lines(
                    is_first
                        .then(|| HEADER.map(String::from))
                        .into_iter()
                        .chain(page.iter().map(row)),
                ),
            };
            if !emit(text.as_bytes())? {
                return Ok(());
            }
            is_first = false;
        }
        emit(if format.is_json() { b"]\n" } else { b"" }).map(drop)
    }
}

/// A piece of one array.
fn json(page: &[ProgramView], is_first: bool) -> serde_json::Result<String> {
    let items: Vec<_> = page.iter().map(serde_json::to_string).collect::<Result<_, _>>()?;
    let before = if is_first {
        "["
    } else if page.is_empty() {
        ""
    } else {
        ","
    };
    Ok(before.to_owned() + &escape_json(&items.join(",")))
}

fn row(program: &ProgramView) -> [String; 6] {
    let ProgramView { name, app, state, stopping, held, executor, epoch, revision, .. } = program;
    let state = if *stopping {
        "stopping".into()
    } else if program.ending {
        "ending".into()
    } else {
        state.to_string()
    };
    let state = if *held { format!("{state},held") } else { state };
    [
        name.clone(),
        app.clone(),
        state,
        or_dash(executor.as_ref()),
        epoch.to_string(),
        or_dash(*revision),
    ]
}
