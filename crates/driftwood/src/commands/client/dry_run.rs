//! `driftwood upgrade --dry-run`.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::ensure;
use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramQuery, ProgramView, Refusal, RefusalKind};
use driftwood_protocol::dry_run::{Findings, Section, Survey, Verdict};
use futures::{StreamExt, stream};
use serde::Serialize;

use crate::commands::print::{Format, spinner};

const NAMES_LISTED_MAX: usize = 5;

#[derive(Default, Serialize)]
struct Report {
    programs: Vec<Tried>,
    /// The `[upgrade]` that would serve them all, as text.
    section: Option<String>,
    /// The variables that it leaves for the author to keep in parts or to drop, and why.
    undecided: BTreeMap<String, String>,
    /// The functions that it leaves for the author to put in `restart`, with the locals that would be lost.
    undecided_functions: BTreeMap<String, Vec<String>>,
}

#[derive(Serialize)]
struct Tried {
    name: String,
    #[serde(flatten)]
    findings: Findings,
}

/// For one program, or else for all of an app's that still run. It fails if any would refuse.
pub async fn run(
    client: &Client,
    name: Option<&str>,
    app: Option<&str>,
    at_once: usize,
    format: &Format,
) -> anyhow::Result<()> {
    let progress = spinner("trying copies".to_owned());
    let programs = match name {
        Some(name) => {
            let program = client.inspect(name).await?.program;
            vec![Tried { findings: client.dry_run(&program).await?, name: program.name }]
        }
        None => {
            let app = app.unwrap_or_default();
            ensure!(
                client.apps().await?.iter().any(|it| it.name == app),
                "there is no app `{app}`"
            );
            let query = ProgramQuery { app: Some(app.to_owned()), ..ProgramQuery::default() };
            let programs = client.find_programs(query, |it| it.outcome.is_none()).await?;
            let tries = programs.iter().map(|it| try_unless_ended(client, it));
            let (mut tries, mut tried) =
                (stream::iter(tries).buffer_unordered(at_once), Vec::new());
            while let Some(outcome) = tries.next().await {
                tried.extend(outcome?);
                progress.set_message(format!(
                    "trying copies: {} of {}",
                    tried.len(),
                    programs.len()
                ));
            }
            tried.sort_by(|one: &Tried, other| one.name.cmp(&other.name));
            tried
        }
    };
    drop(progress);
    let report = Report::new(programs);
    format.print(&report, Report::text)?;
    let refused =
        report.programs.iter().filter(|it| it.findings.verdict == Verdict::Refused).count();
    ensure!(refused == 0, "{refused} of {} would refuse the upgrade", report.programs.len());
    Ok(())
}

async fn try_unless_ended(
    client: &Client,
    program: &ProgramView,
) -> Result<Option<Tried>, Refusal> {
    match client.dry_run(program).await {
        Ok(findings) => Ok(Some(Tried { name: program.name.clone(), findings })),
        Err(it) if matches!(it.kind, RefusalKind::NotFound | RefusalKind::Conflict) => Ok(None),
        Err(refusal) => Err(refusal),
    }
}

impl Report {
    fn new(programs: Vec<Tried>) -> Self {
        let sections = programs.iter().filter_map(|it| it.findings.section.clone());
        let merged = sections.reduce(|mut all: Section, next| {
            all.merge(next);
            all
        });
        let section = merged.as_ref().map(Section::to_string);
        let Section { undecided, undecided_functions, .. } = merged.unwrap_or_default();
        Self { programs, section, undecided, undecided_functions }
    }

    /// Each finding is told once, with the programs that have it, unless all do.
    fn text(&self) -> String {
        let mut lines = BTreeMap::<_, Vec<&str>>::new();
        for Tried { name, findings } in &self.programs {
            for line in lines_of(findings) {
                lines.entry(line).or_default().push(name);
            }
        }
        let mut text = String::new();
        for ((_, heading, line), names) in lines {
            let is_of_all = names.len() == self.programs.len();
            let whose = if is_of_all && !line.is_empty() { String::new() } else { listed(&names) };
            let gap = if line.is_empty() || whose.is_empty() { "" } else { "; in " };
            // The names come from programs.
            let line = driftwood_protocol::text::quotation(&line);
            _ = writeln!(text, "{heading:<12}  {line}{gap}{whose}");
        }
        let variables = self.undecided.iter().map(|(name, why)| {
            format!("`{name}` {why}. Put it in `drop` only if the new code can do without that.")
        });
        let functions = self.undecided_functions.iter().map(|(name, locals)| {
            let locals = locals.join(", ");
            format!(
                "`{name}` may have state in {locals}. Put it in `restart` only if that may be lost."
            )
        });
        for line in variables.chain(functions) {
            _ = writeln!(text, "{:<12}  {}", "you decide", line.replace(char::is_control, " "));
        }
        if let Some(section) = &self.section {
            _ = writeln!(text, "{:<12}  what libraries keep in their own globals", "not seen");
            let section = section.replace(|it: char| it.is_control() && it != '\n', " ");
            _ = write!(text, "\n# Check this, and put it in driftwood.toml:\n{section}");
        }
        if self.programs.is_empty() { "no program runs\n".into() } else { text }
    }
}

/// Each has its place in the order, and a heading.
fn lines_of(
    Findings { verdict, reasons, survey, section }: &Findings,
) -> Vec<(u8, &'static str, String)> {
    let Survey { carried, dropped, constants, fresh, refused, waiting, abandoned, .. } = survey;
    let heading = match verdict {
        Verdict::UpToDate => "up to date",
        Verdict::Ready => "would take",
        Verdict::Waits => "would wait",
        Verdict::Refused => "would refuse",
    };
    let mut lines = vec![(0, heading, String::new())];
    let has_handlers = section.is_none() && *verdict == Verdict::Ready;
    lines.extend(has_handlers.then(|| (1, "carried", "what its own handlers give".into())));
    let lists =
        [("carried", carried), ("new", fresh), ("dropped", dropped), ("constant", constants)];
    for (place, (heading, names)) in (1..).zip(lists) {
        lines.extend(names.iter().map(|it| (place, heading, it.clone())));
    }
    for (place, heading, functions) in [(5, "restarted", abandoned), (6, "waits for", waiting)] {
        lines.extend(functions.iter().map(|(name, locals)| match locals.is_empty() {
            true => (place, heading, name.clone()),
            false => (place, heading, format!("{name}, with the locals {}", locals.join(", "))),
        }));
    }
    lines.extend(refused.iter().map(|(name, why)| (7, "refused", format!("`{name}` {why}"))));
    lines.extend(reasons.iter().map(|why| (8, "because", why.clone())));
    lines
}

fn listed(names: &[&str]) -> String {
    let (shown, others) = names.split_at(names.len().min(NAMES_LISTED_MAX));
    match others.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
