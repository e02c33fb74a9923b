//! The flags that choose programs.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use driftwood_controller::view::{ProgramQuery, ProgramState};

const STATES: [&str; 8] =
    ["starting", "running", "sleeping", "moving", "recovering", "exited", "failed", "diverged"];

#[derive(Debug, clap::Args)]
pub struct Selector {
    /// Only the programs with this label. May be repeated
    #[arg(long, short, value_name = "KEY=VALUE")]
    label: Vec<String>,
    /// Only those of this app
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    app: Option<String>,
    /// Only those in this state
    #[arg(long, value_parser = PossibleValuesParser::new(STATES).try_map(parse_state))]
    state: Option<ProgramState>,
}

fn parse_state(text: String) -> serde_json::Result<ProgramState> {
    serde_json::from_value(text.into())
}

impl Selector {
    pub fn query(self) -> ProgramQuery {
        let Self { label, app, state } = self;
        ProgramQuery { app, state, label, ..ProgramQuery::default() }
    }
}
