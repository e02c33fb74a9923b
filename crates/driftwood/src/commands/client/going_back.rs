//! `driftwood fork` and `rewind`.

use std::time::Duration;

use driftwood_controller::api::Client;
use driftwood_controller::view::{self, Forked, ProgramState, ProgramView, Rewound};
use driftwood_protocol::fork::SentEffect;
use driftwood_protocol::rewind::Before;

use super::programs::{Named, sentence_and_urls};
use crate::commands::print::{self, Format, spinner};

/// A program that was failing already fails again as soon as it finds its connections broken.
const WATCHED_FOR: Duration = Duration::from_secs(1);

/// Start a new program from a copy of another's memory. A failed one is copied from before its last turn
#[derive(Debug, clap::Args)]
pub struct Fork {
    /// The program to copy
    #[arg(value_name = "NAME")]
    parent: String,
    /// What to call the new one
    #[arg(long, value_name = "NEW")]
    name: String,
    /// Copy it as it was just before this turn, or before its last `upgrade`
    #[arg(long, value_name = "TURN")]
    before: Option<Before>,
    /// Stop its clock too, until it is released or upgraded
    #[arg(long, conflicts_with = "release")]
    paused: bool,
    /// Let its effects go at once. Otherwise they wait for `release`, unless it replaces a failed program
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    format: Format,
}

impl Fork {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { parent, name, before, paused, release, format } = self;
        let progress = spinner(format!("forking {parent}"));
        let forked =
            client.fork(&parent, view::Fork { name, release, before, paused, request: None }).await;
        drop(progress);
        format.print(&forked?, |forked: &Forked| {
            let mut text = sentence_and_urls(&forked.program);
            if forked.before_upgrade {
                text += &format!("It runs the code that {parent} had before its upgrade.\n");
            }
            match forked.turns {
                Some(turns) => text += &format!("It is a copy of {parent} without {turns}.\n"),
                None if forked.inputs_left_out > 0 => {
                    text += &format!("It is a copy of {parent} from before its failure.\n");
                }
                None => {}
            }
            let heading = format!("It knows nothing of these calls, which {parent} may have sent:");
            text + &calls(&heading, &forked.effects, forked.unlisted_effects)
        })
    }
}

/// Take a failed, hung or well program back to just before a turn, at its own URLs
#[derive(Debug, clap::Args)]
pub struct Rewind {
    #[command(flatten)]
    program: Named,
    /// The first turn to leave behind, or `upgrade` for all since the last one [default: a last, unfinished turn]
    #[arg(long, value_name = "TURN")]
    before: Option<Before>,
    /// Stop its clock, until it is released or upgraded. That is the default if it leaves a timer's turn behind
    #[arg(long)]
    paused: bool,
}

impl Rewind {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { program: Named { name, format }, before, paused } = self;
        let progress = spinner(format!("rewinding {name}"));
        let mut rewound =
            client.rewind(&name, view::Rewind { before, paused, request: None }).await?;
        if before.is_none() && !rewound.program.paused && rewound.program.outcome.is_none() {
            tokio::time::sleep(WATCHED_FOR).await;
            let later = client.inspect(&name).await.ok().map(|it| it.program);
            let has_failed = |it: &ProgramView| it.id == rewound.program.id && it.outcome.is_some();
            rewound.program = later.filter(has_failed).unwrap_or(rewound.program);
        }
        drop(progress);
        format.print(&rewound, |rewound: &Rewound| {
            let Rewound { program, turns, effects, unlisted_effects, children, fork, .. } = rewound;
            let mut text = sentence_and_urls(program);
            if rewound.before_upgrade {
                text += "It runs the code that it had before its upgrade.\n";
            }
            let left = turns.map_or("its end".to_owned(), |it| it.to_string());
            text += &format!("It has left {left} behind, which the paused fork {fork} keeps until you remove either.\n");
            text += &calls("These calls may have been carried out:", effects, *unlisted_effects);
            text += &files(&rewound.files, rewound.unlisted_files);
            if let count @ 1.. = rewound.alarms_in_doubt {
                text += &format!("Alarms that count as fired, since nothing that is kept says whether they have: {count}\n");
            }
            if program.state == ProgramState::Failed {
                text += "It has failed again. Name an earlier turn with `--before`, or pass `--paused`.\n";
            }
            if !children.is_empty() {
                text += &format!("Its children are not rewound: {}\n", children.join(", "));
            }
            text
        })
    }
}

fn files(paths: &[String], unlisted: u64) -> String {
    let named = paths.iter().map(|it| format!("  {}\n", it.escape_debug()));
    let more = (unlisted > 0).then(|| format!("  {unlisted} that are not listed\n"));
    match String::from_iter(named.chain(more)) {
        lines if lines.is_empty() => lines,
        lines => format!("It has lost these files, which `cp` wrote since then:\n{lines}"),
    }
}

fn calls(heading: &str, effects: &[SentEffect], unlisted: u64) -> String {
    if effects.is_empty() && unlisted == 0 {
        return String::new();
    }
    let row = |it: &SentEffect| {
        [format!("  {}", it.method), it.url.clone(), it.key.escape_debug().to_string()]
    };
    let more = (unlisted > 0).then(|| format!("  {unlisted} that are not listed\n"));
    format!("{heading}\n{}{}", print::columns(effects.iter().map(row)), more.unwrap_or_default())
}
