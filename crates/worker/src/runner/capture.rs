//! One capture, from the command to the snapshot.
//!
//! ```text
//!   reach a host call ─▶ precopy, beside the guest ─▶ reach a host call ─▶ snapshot
//!                          ▲                             │ if the guest ran for long
//!                          └─────────────────────────────┘
//! ```
//!
//! A stack can be saved only at a host call. Changed pages are copied while the guest runs, so that
//! it pauses only for those that it changes meanwhile.

use std::time::Duration;

use driftwood_runtime::{Fault, Program, World};

use super::{Job, Outbox};
use crate::Event;

/// A guest that has run for longer than this since a precopy may have written much.
const PRECOPY_LASTS: Duration = Duration::from_millis(4);
const PRECOPIES_MAX: u32 = 3;
/// A guest that has computed for this long may not make another host call soon, and nobody will
/// notice a longer pause. It is captured at its first call, with no precopy.
const DEFER_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Capture {
    step: Step,
    precopies: u32,
    /// How long the guest has run since the last precopy.
    ran: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    Due,
    /// The guest will pause at its next host call. It has been computing since this uptime.
    Approaching(Duration),
    /// The same, for so long that the executor has been told.
    Deferred,
    Precopying,
}

impl Capture {
    pub fn handle_run(&mut self, took: Duration) {
        self.ran += took;
    }

    pub fn handle_precopied(&mut self) {
        (self.step, self.precopies, self.ran) = (Step::Due, self.precopies + 1, Duration::ZERO);
    }

    /// Whether the executor counts on there being no chunk until this capture is over.
    pub fn is_deferred(&self) -> bool {
        self.step == Step::Deferred
    }

    /// Takes the next step, if it can. Returns whether the capture is over.
    pub fn advance(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<bool, Fault> {
        if self.step == Step::Precopying {
            return Ok(false);
        }
        let now = world.uptime();
        if !program.prepare_checkpoint() {
            match self.step {
                Step::Due => self.step = Step::Approaching(now),
                Step::Approaching(since) if now >= since + DEFER_AFTER => {
                    self.step = Step::Deferred;
                    outbox.events.push_back(Event::CaptureDeferred);
                }
                _ => {}
            }
            return Ok(false);
        }
        let precopy = program.precopy();
        if !precopy.is_empty() && self.wants_precopy() {
            self.step = Step::Precopying;
            outbox.jobs.push_back(Job::Precopy(precopy));
            return Ok(false);
        }
        let snapshot = program.checkpoint()?.expect("the guest is at a host call");
        outbox.events.push_back(Event::Captured { pause: world.uptime() - now });
        outbox.jobs.push_back(Job::Compress(Box::new(snapshot)));
        Ok(true)
    }

    fn wants_precopy(&self) -> bool {
        let is_stale = self.precopies == 0 || self.ran >= PRECOPY_LASTS;
        is_stale && self.precopies < PRECOPIES_MAX && !self.is_deferred()
    }
}
