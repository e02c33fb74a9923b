//! `driftwood promote` and `rollback`, and the report of any rollout. The leader does the work, and these only watch.

use std::time::Duration;

use anstream::eprintln;
use anyhow::{bail, ensure};
use driftwood_controller::Steer;
use driftwood_controller::api::Client;
use driftwood_controller::view::{self, Hitch, RolloutKind, RolloutView, Stop, Straggler};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::commands::print::{Format, spinner};

/// Once only programs that wait for their turn to end are left, the command lists them after so long.
const WAIT_DEFAULT: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Give all of an app's programs its canary's revision
#[derive(Debug, clap::Args)]
pub struct Promote {
    /// The app
    app: String,
    /// Do so even if the canary has failed more often than the rest
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    format: Format,
}

impl Promote {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let promote = Steer::Promote(view::Promote { force: self.force, revision: None });
        steer(client, &self.app, &promote, None, self.format).await
    }
}

/// Take an app and its programs back to the revision before, and bring back those that have failed
#[derive(Debug, clap::Args)]
pub struct Rollback {
    /// The app
    app: String,
    /// Take each program back to the moment of its upgrade, and leave its later turns behind
    #[arg(long)]
    rewind: bool,
    /// Give the old code's handlers the state that the new code's have written
    #[arg(long, conflicts_with = "rewind")]
    keep_state: bool,
    /// Go to this revision of `driftwood history`, instead of the one before
    #[arg(long, value_name = "REVISION")]
    to: Option<u64>,
    #[command(flatten)]
    format: Format,
}

impl Rollback {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self { app, rewind, keep_state, to, format } = self;
        steer(
            client,
            &app,
            &Steer::Rollback(view::Rollback { rewind, keep_state, to, revision: None }),
            None,
            format,
        )
        .await
    }
}

pub async fn steer(
    client: &Client,
    app: &str,
    steer: &Steer,
    wait: Option<Duration>,
    format: Format,
) -> anyhow::Result<()> {
    let report = follow(client, app, client.steer(app, steer).await?, wait).await?;
    format.print(&report, Report::text)?;
    report.verdict(app)
}

fn is_rollback(rollout: &RolloutView) -> bool {
    matches!(rollout.kind, RolloutKind::Rollback { .. })
}

/// Returns once every program has the revision, or can be listed.
pub async fn follow(
    client: &Client,
    app: &str,
    mut seen: RolloutView,
    wait: Option<Duration>,
) -> anyhow::Result<Report> {
    let (mut settled_at, mut shown_at) = (None, Instant::now());
    let verb = if is_rollback(&seen) { "rolling back" } else { "upgrading" };
    let progress = spinner(format!("{verb} {app}"));
    loop {
        let waited = seen.is_settled.then(|| settled_at.get_or_insert_with(Instant::now).elapsed());
        let is_patient = seen.waiting > 0 && seen.stopped.is_none();
        let is_over = waited.is_some_and(|it| !is_patient || it >= wait.unwrap_or(WAIT_DEFAULT));
        let stragglers = if is_over { Some(client.stragglers(app).await?) } else { None };
        if !is_over {
            sleep(LOOK_EVERY).await;
        }
        let next = client.rollout(app).await?;
        ensure!(
            is_rollback(&next) == is_rollback(&seen),
            "a later command has given `{app}` revision {} instead",
            next.revision
        );
        // A new leader has another list, and so has a rollout that has moved on.
        if let Some(stragglers) =
            stragglers.filter(|_| next.is_settled && next.waiting == seen.waiting)
        {
            return Ok(Report::new(&next, stragglers));
        }
        seen = next;
        let all = seen.up_to_date + seen.under_way + seen.waiting + seen.not_tried;
        let text = format!("{verb} {app}: {} of {all}", seen.up_to_date);
        if progress.is_hidden() && shown_at.elapsed() >= PROGRESS_EVERY {
            eprintln!("{text}");
            shown_at = Instant::now();
        }
        progress.set_message(text);
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    revision: u64,
    #[serde(skip)]
    kind: Option<RolloutKind>,
    up_to_date: usize,
    /// Those that take the revision when their turn ends.
    waiting: Vec<Waiter>,
    /// Those that have no handler for their state.
    left_alone: Vec<String>,
    /// Those that had failed before, and have got only the limits and rules.
    had_failed: Vec<String>,
    /// Paused programs that are up to date, and so have got no new code.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    still_paused: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    held: Vec<String>,
    /// Those that have come from a backup, and take the revision once they are released.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    from_backup: Vec<String>,
    failed: Vec<Failure>,
    /// Only the leader under which a program failed has its name.
    unlisted_failures: u64,
    not_tried: usize,
    stopped: Option<Stop>,
    rewound: u64,
    turns_left_behind: u64,
}

#[derive(Debug, Serialize)]
struct Waiter {
    name: String,
    why: String,
}

#[derive(Debug, Serialize)]
struct Failure {
    name: String,
    error: String,
}

impl Report {
    fn new(rollout: &RolloutView, stragglers: Vec<Straggler>) -> Self {
        let &RolloutView {
            revision,
            up_to_date,
            not_tried,
            stopped,
            rewound,
            turns_left_behind,
            ..
        } = rollout;
        let mut report = Self {
            revision,
            kind: Some(rollout.kind),
            up_to_date,
            not_tried,
            stopped,
            rewound,
            turns_left_behind,
            ..Self::default()
        };
        for Straggler { name, hitch, why, .. } in stragglers {
            match hitch {
                Hitch::Waiting => report.waiting.push(Waiter { name, why }),
                Hitch::NoHandler => report.left_alone.push(name),
                Hitch::HadFailed => report.had_failed.push(name),
                Hitch::Paused => report.still_paused.push(name),
                Hitch::Held => report.held.push(name),
                Hitch::FromBackup => report.from_backup.push(name),
                Hitch::Failed => report.failed.push(Failure { name, error: why }),
            }
        }
        report.unlisted_failures = rollout.failures.new.saturating_sub(report.failed.len() as u64);
        report
    }

    pub fn text(&self) -> String {
        let each = |names: &[String], what: &str| {
            Vec::from_iter(names.iter().map(|name| format!("{name} {what}")))
        };
        let Self { rewound, turns_left_behind, unlisted_failures, .. } = self;
        let waiting = match self.stopped {
            None => "takes it when its turn ends",
            Some(_) => "was busy",
        };
        let lines = [
            Vec::from_iter(matches!(self.kind, Some(RolloutKind::Rollback { .. })).then(|| {
                format!(
                    "rolled back: revision {} is current, and `--to` can go further",
                    self.revision
                )
            })),
            vec![format!("{} up to date", self.up_to_date)],
            Vec::from_iter((*rewound > 0).then(|| {
                format!(
                    "{rewound} rewound, which has left {turns_left_behind} turns behind; \
                     the stopped forks NAME-left-N keep those"
                )
            })),
            each(&self.left_alone, "was left alone: it has no state handler"),
            each(&self.had_failed, "had failed, so it has only the new limits and rules"),
            each(&self.still_paused, "is still paused: `driftwood release` lets it go on"),
            each(&self.held, "is held: it might repeat a call that it has left behind"),
            each(&self.from_backup, "has come from a backup, and takes it once it is released"),
            Vec::from_iter(self.failed.iter().map(|it| it.error.clone())),
            Vec::from_iter((*unlisted_failures > 0).then(|| {
                format!("{unlisted_failures} more have failed; see `driftwood ps --state failed`")
            })),
            Vec::from_iter(
                self.waiting.iter().map(|it| format!("{} {waiting}: {}", it.name, it.why)),
            ),
        ];
        lines.concat().into_iter().map(|line| line + "\n").collect()
    }

    pub fn verdict(&self, app: &str) -> anyhow::Result<()> {
        let left = self.not_tried + self.waiting.len();
        if let Some(why) = self.stopped.filter(|_| left > 0) {
            bail!(
                "stopped {why}, with {left} programs not tried\n\
                 help: `driftwood rollback {app}` undoes it; or fix the code, deploy it, and run this again"
            );
        }
        let failed = self.failed.len() as u64 + self.unlisted_failures;
        let left_alone = self.left_alone.len();
        let help = match self.kind {
            Some(RolloutKind::Rollback { rewinds: false, .. }) => format!(
                "\nhelp: `driftwood rollback {app} --rewind` takes them back to the moment of their upgrade, \
                 with the state that they had then"
            ),
            _ => String::new(),
        };
        ensure!(
            failed == 0 && left_alone == 0,
            "{failed} programs failed to take revision {}, and {left_alone} have no state handler{help}",
            self.revision
        );
        Ok(())
    }
}
