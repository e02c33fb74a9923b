//! New code that runs with no anchors, so that nothing which it says leaves while it may yet refuse an upgrade.

use bytes::Bytes;
use driftwood_protocol::Offset;
use driftwood_runtime::{Fault, Program, Step, Takeover};

use super::Outbox;
use crate::{Activity, Event, Failure, FailureKind};

/// How much of its console is quoted when it fails. Nobody can read that later.
const LAST_WORDS_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Trial {
    /// How the last slice ended, if running the guest again would do nothing.
    resting: Option<Activity>,
    is_listening: bool,
    takeover: Option<Takeover>,
}

impl Trial {
    pub fn activity(&self) -> Activity {
        self.resting.unwrap_or(Activity::Busy)
    }

    pub fn wake(&mut self) {
        self.resting = None;
    }

    pub fn take_over(&mut self, program: &mut Program, legacy: &[Bytes]) -> Result<(), Failure> {
        let takeover = Takeover::begin(program, &legacy.concat());
        self.takeover = Some(takeover.map_err(|why| refusal(program, &why))?);
        self.wake();
        Ok(())
    }

    /// Runs a slice. Returns whether the guest has taken over, and waits for its users.
    pub fn run(&mut self, program: &mut Program, outbox: &mut Outbox) -> Result<bool, Failure> {
        if self.resting.is_some() {
            return Ok(false);
        }
        let step = program.run().map_err(|fault| match fault {
            Fault::Trap { .. } => refusal(program, &fault.to_string()),
            fault => fault.into(),
        })?;
        outbox.events.extend(program.take_chunk().map(|chunk| Event::Chunk(chunk.into())));
        match step {
            Step::Exited(code) => {
                return Err(refusal(program, &format!("it exited with code {code}")));
            }
            // It has no output that could leave too soon.
            Step::AwaitingSync => return Ok(false),
            Step::Yielded => {}
            Step::Blocked { until } => {
                self.resting = Some(Activity::Blocked { until });
                let is_ready = program.take_demands().users || Takeover::is_awaited_by(program);
                if is_ready && !self.is_listening {
                    self.is_listening = true;
                    outbox.events.push_back(Event::Listening);
                }
            }
        }
        let Some(takeover) = &mut self.takeover else { return Ok(false) };
        if takeover.is_done() {
            return Ok(self.resting.is_some());
        }
        takeover.advance(program).map_err(|why| refusal(program, &why))?;
        outbox.events.extend(takeover.take_survey().map(Event::Survey));
        if program.has_records() {
            self.wake();
        } else if self.resting == Some(Activity::Blocked { until: None }) {
            // Users are waiting, and nothing will ever wake it.
            return Err(refusal(
                program,
                "it waits for the network, which it gets only afterwards",
            ));
        }
        Ok(false)
    }
}

pub fn refusal(program: &Program, why: &str) -> Failure {
    let console = program.console(Offset(0)).bytes;
    let end = String::from_utf8_lossy(&console[console.len().saturating_sub(LAST_WORDS_BYTES)..]);
    let end = end.trim().replace(|it: char| it.is_control() && it != '\n', " ");
    let text =
        if end.is_empty() { why.to_owned() } else { format!("{why}\nits last output:\n{end}") };
    Failure { kind: FailureKind::Trap, text, position: None }
}
