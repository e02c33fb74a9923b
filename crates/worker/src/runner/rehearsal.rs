//! A copy of a program that gives its state in a dry run. It has no anchors, and its records are dropped.

use std::time::Duration;

use driftwood_protocol::plan::Plan;
use driftwood_runtime::{Fault, Handover, Program, Step, World};

use super::live::{send_files, send_legacy};
use super::{Job, Outbox};
use crate::{Activity, ClockReading, Event};

/// A copy gets no input, so it has only to finish what it is computing.
const WAIT: Duration = Duration::from_secs(10);

pub struct Rehearsal {
    /// Until it has ended.
    handover: Option<Handover>,
    /// The guest's timer, if running it again would do nothing.
    resting: Option<Option<Duration>>,
}

impl Rehearsal {
    pub fn new(plan: &Plan, world: &dyn World) -> Self {
        Self { handover: Some(Handover::dry_run(world.uptime() + WAIT, plan)), resting: None }
    }

    pub fn activity(&self) -> Activity {
        match (&self.handover, self.resting) {
            (None, _) => Activity::default(),
            (Some(_), None) => Activity::Busy,
            (Some(handover), Some(timer)) => {
                Activity::Blocked { until: timer.into_iter().chain([handover.deadline()]).min() }
            }
        }
    }

    pub fn wake(&mut self) {
        self.resting = None;
    }

    /// Runs a slice. The guest's files follow the last event, as a layer.
    pub fn run(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        let Some(handover) = &mut self.handover else { return Ok(()) };
        if self.resting.is_none() {
            let step = program.run()?;
            program.take_chunk();
            self.resting = if let Step::Blocked { until } = step { Some(until) } else { None };
        }
        let uptime = world.uptime();
        let Some(outcome) = handover.advance(program, self.resting.is_some(), uptime).transpose()
        else {
            self.resting.take_if(|_| program.has_records());
            return Ok(());
        };
        outbox.events.extend(handover.take_survey().map(Event::Survey));
        outbox.events.extend(handover.take_obstacle().map(Event::Obstacle));
        self.handover = None;
        if let Ok(legacy) = &outcome {
            send_files(program, outbox);
            send_legacy(legacy, outbox);
            let guest = program.clock_at(uptime);
            outbox.events.push_back(Event::Clock(ClockReading { guest, uptime }));
            if program.has_paged_files() {
                program.take_chunk();
                program.rebase();
                let snapshot = program.checkpoint()?.expect("the guest is at a host call");
                outbox.jobs.push_back(Job::Compress(Box::new(snapshot)));
            }
        }
        outbox.events.push_back(Event::HandedOver(outcome.map(drop)));
        Ok(())
    }
}
