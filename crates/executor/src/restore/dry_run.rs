//! Tries an upgrade on a copy of a program. The program itself has no part in it, and is not woken.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_image::Layer;
use driftwood_protocol::dry_run::{
    ANSWER_WITHIN, DryRun, Findings, SURVEY_BYTES_MAX, Steps, Survey, Verdict,
};
use driftwood_protocol::plan::Plan;
use driftwood_protocol::upgrade::{LEGACY_BYTES_MAX, NotUpgraded};
use driftwood_protocol::{Checkpoint, Position, Watermarks};
use driftwood_worker::{Command, Event, Inheritance};
use tokio::time::timeout;

use super::trial::{Trial, in_time};
use super::{Replica, Restorer};
use crate::platform::Clock;
use crate::scheduler::Work;

const STEP_WITHIN: Duration = Duration::from_secs(60);

/// What a copy has handed over.
#[derive(Default)]
struct Given {
    legacy: Vec<Bytes>,
    inheritance: Inheritance,
    /// A capture that has its files.
    layer: Option<driftwood_image::Source>,
}

impl Restorer {
    /// `durable` is how far this executor's log is. An error says why it is worth another try.
    ///
    /// What an order names may have been deleted since, if it `is_stale`.
    pub async fn dry_run(
        &self,
        mut order: DryRun,
        durable: Position,
        clock: Arc<Clock>,
        is_stale: bool,
    ) -> Result<Box<Findings>, String> {
        order.history.close(Position(0)..durable, Watermarks::default());
        let mut steps = Steps::default();
        let tried = self.try_copies(&order, clock, is_stale, &mut steps);
        match timeout(ANSWER_WITHIN, tried).await.map_err(|_| "it took too long")? {
            Err(NotUpgraded::Interrupted(why)) => return Err(why),
            outcome => steps.obstacles.extend(outcome.err()),
        }
        let mut findings = steps.conclude(order.plan.as_ref());
        if order.successor.code() == order.spec.code() {
            findings.verdict = Verdict::UpToDate;
        }
        Ok(Box::new(findings))
    }

    async fn try_copies(
        &self,
        DryRun { spec, history, is_paused, successor, plan }: &DryRun,
        clock: Arc<Clock>,
        is_stale: bool,
        steps: &mut Steps,
    ) -> Result<(), NotUpgraded> {
        let plan = plan.clone().unwrap_or_default();
        let copy = self.rebuild_parent(spec, &history.latest).await;
        let copy = copy.map_err(|failed| match is_stale || failed.error.may_pass() {
            true => NotUpgraded::Interrupted(failed.error.to_string()),
            false => NotUpgraded::Refused(format!("no copy of it can be made: {}", failed.error)),
        })?;
        let mut old = Trial::of(copy, clock.clone());
        let given = ask(&mut old, plan.clone(), *is_paused, &mut steps.obstacles).await;
        steps.old = read(old.survey.take())?;
        let Given { legacy, inheritance, layer } = given?;
        drop(old);

        let mut replica = Replica::new(successor, Checkpoint::default(), None);
        if let Some(source) = layer {
            let layer = self.scheduler.run(Work::Restore, || Layer::open(source)).await;
            replica
                .chain
                .layers
                .push(layer.map_err(|it| NotUpgraded::Interrupted(it.to_string()))?);
        }
        let replica = in_time(STEP_WITHIN, self.load(replica)).await?;
        let new = Trial::begin(replica, inheritance, clock, STEP_WITHIN).await?;
        let mut new = new.take_over(legacy).await?;
        steps.taken = read(new.survey.take())?;

        if steps.old.is_some() {
            // Only the proposal depends on this.
            _ = ask(&mut new, Plan { keep: Vec::new(), ..plan }, false, &mut Vec::new()).await;
            steps.new = read(new.survey.take())?;
        }
        Ok(())
    }
}

async fn ask(
    trial: &mut Trial,
    plan: Plan,
    is_paused: bool,
    obstacles: &mut Vec<NotUpgraded>,
) -> Result<Given, NotUpgraded> {
    trial.worker().send(Command::Rehearse { plan: Box::new(plan), is_paused });
    let (mut given, mut has_files, mut has_ended, mut bytes) = (Given::default(), false, false, 0);
    while !has_ended || has_files && given.layer.is_none() {
        let event = trial.next_event_or_trap().await?;
        if let Event::Legacy(piece) | Event::Files(piece) = &event {
            bytes += piece.len();
        }
        match event {
            _ if bytes > 2 * LEGACY_BYTES_MAX => {
                return Err(NotUpgraded::Refused("its worker hands over too much".into()));
            }
            Event::Legacy(piece) => given.legacy.push(piece),
            Event::Files(piece) => given.inheritance.files.push(piece),
            Event::Clock(clock) => given.inheritance.clock = clock,
            Event::PagedFiles => has_files = true,
            Event::Layer(source) => given.layer = Some(source),
            Event::Obstacle(why) if obstacles.is_empty() => obstacles.push(NotUpgraded::Busy(why)),
            Event::HandedOver(outcome) => has_ended = outcome.map(|()| true)?,
            Event::Failed(why) => {
                return Err(NotUpgraded::Refused(format!(
                    "a copy of the old code has failed: {why}"
                )));
            }
            _ => {}
        }
    }
    Ok(given)
}

fn read(survey: Option<Bytes>) -> Result<Option<Survey>, NotUpgraded> {
    let Some(survey) = survey else { return Ok(None) };
    let read = serde_json::from_slice(&survey).ok().filter(|_| survey.len() <= SURVEY_BYTES_MAX);
    let why = || format!("its list of variables is malformed, or over {SURVEY_BYTES_MAX} bytes");
    read.map(Some).ok_or_else(|| NotUpgraded::Refused(why()))
}
