//! `driftwood upgrade`.
//!
//! A roll keeps no state of its own. Upgrading a program that is up to date does nothing, so running
//! the command again goes on where it stopped.
//!
//! New code has no network on its trial, so it most likely fails just after it has taken over. Each program is
//! therefore on probation for a while, and no more are on probation than have passed it, or than may fail.
//! A held program gets no answers, and so shows little. Those go last, once the others have passed.

use std::collections::BTreeSet;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{bail, ensure};
use driftwood_controller::api::Client;
use driftwood_controller::view::{
    ProgramQuery, ProgramState, ProgramView, Refusal, RefusalKind, Upgrade,
};
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Outcome, millis};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::programs::sentence;
use crate::commands::print::{Format, spinner};

/// A roll stops after this many programs in a row have failed.
const FAILURES_IN_A_ROW_MAX: usize = 3;
/// Probation lasts for this many looks after the last that found the new code's first calls unanswered...
const CALM_LOOKS: u32 = 2;
/// ...but not for more than this many in all.
const LOOKS_MAX: u32 = 60;
/// A program that has made no call lets no other be risked until the new code has run for this long somewhere.
const FIRST_CALL_WITHIN: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each look is a command at the leader, which has room for 1,024.
const UNSETTLED_MAX: usize = 512;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Bring a program, or all of an app's, up to the app's latest deployment. Users stay connected
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// The program
    #[arg(group = "which")]
    name: Option<String>,
    /// Upgrade all of this app's programs
    #[arg(long, group = "which")]
    app: Option<String>,
    /// How many of them to upgrade at a time
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    at_once: u16,
    /// How many seconds to wait for a program to be between turns
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=240))]
    wait: u64,
    /// Apply only the limits and egress rules, which asks nothing of the program
    #[arg(long)]
    keep_code: bool,
    /// Give new code even to a TypeScript program that 0.3.0 built, which then loses its /tmp
    #[arg(long, conflicts_with = "keep_code")]
    drop_files: bool,
    /// Try the new code on copies, change nothing, and list what would be carried, dropped or refused
    #[arg(long, conflicts_with_all = ["keep_code", "drop_files"])]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

/// How far a roll has got.
#[derive(Debug, Default, Serialize)]
struct Roll {
    up_to_date: usize,
    /// Those that have no handler for their state.
    left_alone: Vec<String>,
    /// Those that had failed before, and have got only the limits and rules.
    had_failed: Vec<String>,
    /// Paused programs that are up to date, and so have got no new code.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    still_paused: Vec<String>,
    failed: Vec<Failure>,
    not_tried: usize,
    #[serde(skip)]
    failures_in_a_row: usize,
    /// How many have come through their probation.
    #[serde(skip)]
    passed: usize,
    /// Whether any has ended after its upgrade.
    #[serde(skip)]
    has_lost_one: bool,
    #[serde(skip)]
    has_reached_held: bool,
    /// Those that are counted as up to date.
    #[serde(skip)]
    upgraded: BTreeSet<ProgramId>,
}

#[derive(Debug, Serialize)]
struct Failure {
    name: String,
    error: String,
}

impl Failure {
    fn of(program: &ProgramView) -> Option<Self> {
        let (Outcome::Failed(why) | Outcome::Diverged(why)) = program.outcome.as_ref()? else {
            return None;
        };
        let ProgramView { name, state, .. } = program;
        Some(Self { name: name.clone(), error: format!("`{name}` has {state}: {why}") })
    }
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        if self.dry_run {
            let (name, app) = (self.name.as_deref(), self.app.as_deref());
            return super::dry_run::run(client, name, app, self.at_once.into(), &self.format).await;
        }
        let upgrade = Upgrade {
            wait_ms: Some(millis(Duration::from_secs(self.wait))),
            keep_code: self.keep_code,
            drop_files: self.drop_files,
        };
        match (&self.name, &self.app) {
            (Some(name), _) => {
                let progress = spinner(format!("upgrading {name}"));
                let before = client.inspect(name).await?.program;
                let after = client.upgrade(&before, &upgrade).await?;
                drop(progress);
                if let (None, Some(failure)) = (&before.outcome, Failure::of(&after)) {
                    bail!(failure.error);
                }
                self.format.print(&after, sentence)
            }
            (None, app) => self.roll(client, app.as_deref().unwrap_or_default(), &upgrade).await,
        }
    }

    async fn roll(&self, client: &Client, app: &str, upgrade: &Upgrade) -> anyhow::Result<()> {
        let is_deployed = client.apps().await?.iter().any(|it| it.name == app);
        ensure!(is_deployed, "there is no app `{app}`");
        let query = ProgramQuery { app: Some(app.to_owned()), ..ProgramQuery::default() };
        let mut programs = client.find_programs(query, |it| !has_ended_well(it)).await?;
        // Sleepers go last, so that none is woken for code that fails.
        programs.sort_by_key(|program| (program.held, program.state == ProgramState::Sleeping));

        let mut roll = Roll { not_tried: programs.len(), ..Roll::default() };
        let (mut waiting, mut under_way) = (programs.iter().peekable(), FuturesUnordered::new());
        let (progress, mut shown_at) = (spinner(format!("upgrading {app}")), Instant::now());
        let (mut on_probation, mut first_upgrade_at) = (FuturesUnordered::new(), None);
        loop {
            let room = usize::from(self.at_once) - under_way.len();
            let unsettled = (under_way.len() + on_probation.len()..).take(room);
            let next =
                unsettled.map_while(|count| waiting.next_if(|it| roll.admit(it.held, count)));
            under_way.extend(next.map(async |it| (it, upgrade_in_roll(client, it, upgrade).await)));
            tokio::select! {
                biased;
                Some(program) = on_probation.next() => roll.handle_probation(&program),
                Some((before, outcome)) = under_way.next() => {
                    if let Some(changed) = roll.record(before, outcome) {
                        let since = *first_upgrade_at.get_or_insert_with(Instant::now);
                        let first_call_by = waiting.peek().map(|_| since + FIRST_CALL_WITHIN);
                        let calm = Calm { first_call_by, ..Calm::default() };
                        on_probation.push(probation(client, changed, calm));
                    }
                }
                else => break,
            }
            let text = format!(
                "upgrading {app}: {} of {}",
                programs.len() - roll.not_tried,
                programs.len()
            );
            if shown_at.elapsed() >= PROGRESS_EVERY {
                if progress.is_hidden() {
                    eprintln!("{text}");
                }
                // If this gets no answer, the next look will see as much.
                roll.review(&failed_programs(client, app).await.unwrap_or_default());
                shown_at = Instant::now();
            }
            progress.set_message(text);
        }
        let last_look = failed_programs(client, app).await.map(|programs| roll.review(&programs));
        drop(progress);
        self.format.print(&roll, Roll::text)?;
        roll.verdict()?;
        Ok(last_look?)
    }
}

fn has_ended_well(program: &ProgramView) -> bool {
    matches!(program.outcome, Some(Outcome::Exited(_) | Outcome::Stopped))
}

/// One that has failed gets the limits and rules, in case it is retried. One that has ended well is not found.
async fn upgrade_in_roll(
    client: &Client,
    program: &ProgramView,
    upgrade: &Upgrade,
) -> Result<ProgramView, Refusal> {
    let keep_code = upgrade.keep_code || program.outcome.is_some();
    match client.upgrade(program, &Upgrade { keep_code, ..*upgrade }).await {
        Err(refusal) if refusal.kind == RefusalKind::Conflict => {
            let seen = client.inspect(&program.name).await.map(|it| it.program);
            // With another revision, it is the new code that has exited.
            let is_gone = match seen {
                Ok(it) => has_ended_well(&it) && it.revision == program.revision,
                Err(refusal) => refusal.kind == RefusalKind::NotFound,
            };
            Err(if is_gone { RefusalKind::NotFound.because(refusal.error) } else { refusal })
        }
        outcome => outcome,
    }
}

/// Counts the looks at a program since its new code's first calls were answered.
#[derive(Default)]
struct Calm {
    first_calls: BTreeSet<String>,
    /// Until when to wait for those, if other programs' fate depends on it.
    first_call_by: Option<Instant>,
    looks: u32,
}

impl Calm {
    fn is_enough(&self, now: Instant) -> bool {
        let may_yet_call =
            self.first_calls.is_empty() && self.first_call_by.is_some_and(|at| now < at);
        self.looks >= CALM_LOOKS && !may_yet_call
    }

    fn handle_look(&mut self, calls: &BTreeSet<String>) {
        if self.first_calls.is_empty() {
            self.first_calls.clone_from(calls);
        }
        self.looks = if calls.is_disjoint(&self.first_calls) { self.looks + 1 } else { 0 };
    }
}

/// Watches a program that has just been upgraded, and returns the last that was seen of it.
async fn probation(client: &Client, mut program: ProgramView, mut calm: Calm) -> ProgramView {
    for _ in 0..LOOKS_MAX {
        if program.outcome.is_some() || calm.is_enough(Instant::now()) {
            break;
        }
        sleep(LOOK_EVERY).await;
        let streams = client.streams(&program.name).await;
        let seen = match client.inspect(&program.name).await {
            Ok(seen) if seen.program.id == program.id => seen,
            Err(refusal) if refusal.kind != RefusalKind::NotFound => continue,
            _ => return ProgramView { outcome: Some(Outcome::Stopped), ..program },
        };
        program = seen.program;
        let Ok(streams) = streams else { continue };
        let calls =
            BTreeSet::from_iter(streams.into_iter().filter(|it| !it.held).filter_map(|it| it.key));
        calm.handle_look(&calls);
    }
    program
}

async fn failed_programs(client: &Client, app: &str) -> Result<Vec<ProgramView>, Refusal> {
    let mut failed = Vec::new();
    for state in [ProgramState::Failed, ProgramState::Diverged] {
        let query = ProgramQuery {
            app: Some(app.to_owned()),
            state: Some(state),
            ..ProgramQuery::default()
        };
        failed.extend(client.find_programs(query, |_| true).await?);
    }
    Ok(failed)
}

impl Roll {
    fn has_stopped(&self) -> bool {
        self.failures_in_a_row >= FAILURES_IN_A_ROW_MAX
    }

    /// How many programs may be in an upgrade or on probation.
    fn may_risk(&self) -> usize {
        let most = self.passed.clamp(FAILURES_IN_A_ROW_MAX, UNSETTLED_MAX);
        if self.has_stopped() { 0 } else { most - self.failures_in_a_row }
    }

    /// Returns whether the next program may begin, while so many are in an upgrade or on probation.
    fn admit(&mut self, is_held: bool, unsettled: usize) -> bool {
        self.has_reached_held |=
            is_held && unsettled == 0 && (self.passed > 0 || !self.has_lost_one);
        unsettled < self.may_risk() && is_held == self.has_reached_held
    }

    /// Returns the program if it is now on probation. One that has not run anew proves nothing.
    fn record(
        &mut self,
        before: &ProgramView,
        outcome: Result<ProgramView, Refusal>,
    ) -> Option<ProgramView> {
        self.not_tried -= 1;
        let name = before.name.clone();
        match outcome {
            Ok(_) if before.outcome.is_some() => self.had_failed.push(name),
            Ok(after) if after.epoch != before.epoch => return Some(after),
            Ok(after) => self.count_as_up_to_date(&after),
            Err(refusal) if refusal.kind == RefusalKind::NotFound => {}
            Err(refusal) if refusal.kind == RefusalKind::NoHandler => self.left_alone.push(name),
            Err(refusal) => self.fail(Failure { name, error: refusal.error }),
        }
        None
    }

    fn handle_probation(&mut self, program: &ProgramView) {
        if let Some(Outcome::Exited(_)) = program.outcome {
            let name = program.name.clone();
            let error = format!(
                "`{name}` has exited just after its upgrade; `driftwood fork` can rescue it for a day"
            );
            self.has_lost_one = true;
            return self.fail(Failure { name, error });
        }
        if program.outcome.is_none() && !self.has_stopped() {
            (self.passed, self.failures_in_a_row) = (self.passed + 1, 0);
        }
        self.count_as_up_to_date(program);
    }

    fn count_as_up_to_date(&mut self, program: &ProgramView) {
        self.up_to_date += 1;
        self.still_paused.extend(program.paused.then(|| program.name.clone()));
        self.upgraded.insert(program.id);
        self.review(std::slice::from_ref(program));
    }

    fn fail(&mut self, failure: Failure) {
        self.failures_in_a_row += 1;
        self.failed.push(failure);
    }

    /// New code can take over, and fail a moment later.
    fn review(&mut self, programs: &[ProgramView]) {
        for program in programs {
            if let Some(failure) = Failure::of(program)
                && self.upgraded.remove(&program.id)
            {
                (self.up_to_date, self.has_lost_one) = (self.up_to_date - 1, true);
                self.fail(failure);
            }
        }
    }

    fn text(&self) -> String {
        let mut text = format!("{} up to date\n", self.up_to_date);
        text.extend(
            self.left_alone
                .iter()
                .map(|name| format!("{name} was left alone: it has no state handler\n")),
        );
        let had_failed = self.had_failed.iter();
        text.extend(
            had_failed.map(|name| {
                format!("{name} had failed, so it has only the new limits and rules\n")
            }),
        );
        let still_paused = self.still_paused.iter();
        text.extend(
            still_paused.map(|name| format!("{name} is still paused: it got no new code\n")),
        );
        text.extend(self.failed.iter().map(|failure| format!("{}\n", failure.error)));
        text
    }

    fn verdict(&self) -> anyhow::Result<()> {
        let (left_alone, failed) = (self.left_alone.len(), self.failed.len());
        if self.not_tried > 0 {
            bail!(
                "stopped after {} failures in a row, with {} programs not tried\n\
                 help: fix the code, deploy it, and run this again",
                self.failures_in_a_row.min(FAILURES_IN_A_ROW_MAX),
                self.not_tried
            );
        }
        ensure!(
            left_alone + failed == 0,
            "{failed} programs failed to upgrade, and {left_alone} have no state handler"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probation_waits_for_a_first_call_that_begins_after_the_first_look() {
        let mut calm = Calm::default();
        let looks = [None, Some("first"), Some("first"), Some("second"), None].map(|call| {
            calm.handle_look(&call.map(str::to_owned).into_iter().collect());
            calm.looks
        });
        assert_eq!(looks, [1, 0, 0, 1, 2]);
    }

    #[test]
    fn a_program_that_has_made_no_call_passes_only_once_the_new_code_has_had_time_for_one() {
        let now = Instant::now();
        let mut calm = Calm { first_call_by: Some(now + FIRST_CALL_WITHIN), ..Calm::default() };
        let verdicts = [None, None, None, Some("first"), None, None].map(|call| {
            calm.handle_look(&call.map(str::to_owned).into_iter().collect());
            (calm.is_enough(now), calm.is_enough(now + FIRST_CALL_WITHIN))
        });
        assert_eq!(verdicts[2..], [(false, true), (false, false), (false, false), (true, true)]);
    }

    #[test]
    fn held_programs_wait_for_the_others_and_get_no_code_that_has_only_failed() {
        let mut roll = Roll::default();
        assert!(roll.admit(false, 1) && !roll.admit(true, 2));
        roll.has_lost_one = true;
        assert!(!roll.admit(true, 0));
        roll.passed = 1;
        assert!(roll.admit(true, 0) && roll.admit(true, 2) && !roll.admit(true, 3));
    }
}
