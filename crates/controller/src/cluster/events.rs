//! Recent events, for operators. They are kept in the leader's memory and written to its log.

use std::collections::VecDeque;
use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::wall_clock::WallClock;

use super::fleet::{Departure, Executor, Program};
use crate::detector::Detector;
use crate::view::{Cause, Ending, Event, Failover, Recovered};

const EVENTS_MAX: usize = 2_048;
const TEXT_BYTES_MAX: usize = 1_024;

#[derive(Default)]
pub struct Events {
    /// Their times are by the steady clock.
    ring: VecDeque<Event>,
    last_serial: u64,
}

impl Events {
    /// The events after the one numbered `serial`.
    pub fn after(&self, serial: u64, wall: &WallClock) -> Vec<Event> {
        let mut events = Vec::from_iter(self.ring.iter().filter(|it| it.serial > serial).cloned());
        for Event { at_ms, failover, .. } in &mut events {
            for ms in failover.iter_mut().map(|it| &mut it.last_heard_at_ms).chain([at_ms]) {
                *ms = wall.date_ms(Duration::from_millis(*ms));
            }
        }
        events
    }

    pub fn record(&mut self, subject: String, text: String, now: Duration) {
        self.push(subject, text, None, now);
    }

    fn push(
        &mut self,
        subject: String,
        mut text: String,
        failover: Option<Failover>,
        now: Duration,
    ) -> u64 {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
        tracing::info!("{subject} {text}");
        if self.ring.len() == EVENTS_MAX {
            self.ring.pop_front();
        }
        self.last_serial += 1;
        self.ring.push_back(Event {
            serial: self.last_serial,
            at_ms: millis(now),
            subject,
            text,
            failover,
        });
        self.last_serial
    }

    /// Returns the number of the event, in which the failover's later steps are recorded too.
    pub fn handle_eviction(
        &mut self,
        executor: &Executor,
        ending: Ending,
        detector: &Detector,
        now: Duration,
    ) -> u64 {
        if executor.departure == Departure::Dismissed {
            return self.push(executor.name.clone(), "has shut down".to_owned(), None, now);
        }
        crate::metrics::EVICTIONS.inc();
        let alive_at = detector.alive_at(executor.boot);
        let heard_at = alive_at.unwrap_or_else(|| detector.heard_at(executor.boot));
        let failover = Failover {
            began_earlier: alive_at.is_none(),
            last_heard_at_ms: millis(heard_at),
            detected_ms: millis(now.saturating_sub(heard_at)),
            sealed_ms: None,
            committed_ms: None,
            programs: executor.owned().len(),
            recovered: Vec::new(),
        };
        let text = match ending {
            Ending::Lost(Cause::Silent) if detector.is_mute(executor.boot) => {
                "was evicted: its connection fell silent, though its heartbeats arrived".into()
            }
            Ending::Lost(cause) => format!("was evicted: {cause}"),
            _ => "was evicted: its machine gave it too little CPU time".into(),
        };
        self.push(executor.name.clone(), text, Some(failover), now)
    }

    /// The timeline in the event numbered `serial`, and how far into it we are.
    fn timeline(&mut self, serial: u64, now: Duration) -> Option<(&mut Failover, u64)> {
        let index = serial.checked_sub(self.ring.front()?.serial)?;
        let failover = self.ring.get_mut(usize::try_from(index).ok()?)?.failover.as_mut()?;
        let elapsed_ms = millis(now).saturating_sub(failover.last_heard_at_ms);
        Some((failover, elapsed_ms))
    }

    pub fn handle_sealed(&mut self, serial: u64, now: Duration) {
        if let Some((failover, elapsed_ms)) = self.timeline(serial, now) {
            failover.sealed_ms = Some(elapsed_ms);
        }
    }

    /// The program's new owner has been saved.
    pub fn handle_committed(&mut self, program: &Program, now: Duration) {
        if let Some((failover, elapsed_ms)) = program.failover.and_then(|it| self.timeline(it, now))
        {
            failover.committed_ms = Some(elapsed_ms);
        }
    }

    /// The program has gone live on `executor`, in the failover with this number if any.
    pub fn handle_live(
        &mut self,
        program: &Program,
        executor: String,
        failover: Option<u64>,
        now: Duration,
    ) {
        let (name, recovery) = (program.spec.name.clone(), program.recovery.unwrap_or_default());
        match (failover, program.record.past.last()) {
            (Some(serial), _) => {
                if let Some((failover, running_ms)) = self.timeline(serial, now) {
                    failover.recovered.push(Recovered { name, executor, running_ms, recovery });
                }
            }
            // Sleeping and waking are routine, and would crowd all else out.
            (None, Some(last)) if last.ending == Ending::PutAway => {}
            (None, Some(last)) => {
                let text = format!("runs on {executor}, was on {}: {}", last.executor, last.ending);
                self.record(name, text, now);
            }
            (None, None) => self.record(name, format!("started on {executor}"), now),
        }
    }
}
