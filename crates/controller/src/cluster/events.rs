//! Recent events, for operators. They are kept in the leader's memory and written to its log.

use std::collections::VecDeque;

use driftwood_protocol::{Boot, ProgramId};

use super::fleet::Departure;
use super::{Cluster, millis};
use crate::view::{Cause, Event, Failover, Recovered};

const EVENTS_MAX: usize = 2_048;
const TEXT_BYTES_MAX: usize = 1_024;

#[derive(Default)]
pub struct Events {
    ring: VecDeque<Event>,
    last_serial: u64,
}

impl Cluster {
    /// The events after the one numbered `serial`.
    pub fn events_after(&self, serial: u64) -> Vec<Event> {
        self.events.ring.iter().filter(|event| event.serial > serial).cloned().collect()
    }

    pub(super) fn record_event(&mut self, subject: String, text: impl Into<String>) {
        self.push_event(subject, text.into(), None);
    }

    pub(super) fn record_event_of(&mut self, id: ProgramId, text: String) {
        let name = self.fleet.program(id).map(|program| program.spec.name.clone());
        self.record_event(name.unwrap_or_else(|| id.to_string()), text);
    }

    fn push_event(&mut self, subject: String, mut text: String, failover: Option<Failover>) -> u64 {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX));
        tracing::info!("{subject} {text}");
        let (serial, at_ms) = (self.events.last_serial + 1, self.now_ms());
        if self.events.ring.len() == EVENTS_MAX {
            self.events.ring.pop_front();
        }
        self.events.ring.push_back(Event { serial, at_ms, subject, text, failover });
        self.events.last_serial = serial;
        serial
    }

    pub(super) fn record_eviction(&mut self, boot: Boot, cause: Cause) -> u64 {
        let executor = &self.fleet.executors()[&boot];
        if executor.departure == Departure::Dismissed {
            return self.push_event(executor.name.clone(), "has shut down".to_owned(), None);
        }
        let heard_at = self.detector.heard_at(boot);
        let failover = Failover {
            last_heard_at_ms: millis(heard_at),
            detected_ms: millis(self.since(heard_at)),
            sealed_ms: None,
            committed_ms: None,
            programs: executor.owned().len(),
            recovered: Vec::new(),
        };
        self.push_event(executor.name.clone(), format!("was evicted: {cause}"), Some(failover))
    }

    /// The timeline in the event numbered `serial`, and how far into it we are.
    fn timeline(&mut self, serial: u64) -> Option<(&mut Failover, u64)> {
        let now_ms = self.now_ms();
        let index = serial.checked_sub(self.events.ring.front()?.serial)?;
        let failover = self.events.ring.get_mut(usize::try_from(index).ok()?)?.failover.as_mut()?;
        let elapsed_ms = now_ms.saturating_sub(failover.last_heard_at_ms);
        Some((failover, elapsed_ms))
    }

    pub(super) fn record_sealed(&mut self, serial: u64) {
        if let Some((failover, elapsed_ms)) = self.timeline(serial) {
            failover.sealed_ms = Some(elapsed_ms);
        }
    }

    pub(super) fn record_committed(&mut self, id: ProgramId) {
        let serial = self.fleet.programs()[&id].failover;
        if let Some((failover, elapsed_ms)) = serial.and_then(|serial| self.timeline(serial)) {
            failover.committed_ms = Some(elapsed_ms);
        }
    }

    pub(super) fn record_recovered(&mut self, owner: Boot, id: ProgramId) {
        let executor = self.fleet.executors()[&owner].name.clone();
        let failover = self.program(id).failover.take();
        let program = &self.fleet.programs()[&id];
        let (name, recovery) = (program.spec.name.clone(), program.recovery.unwrap_or_default());
        match (failover, program.record.past.last()) {
            (Some(serial), _) => {
                if let Some((failover, running_ms)) = self.timeline(serial) {
                    failover.recovered.push(Recovered { name, executor, running_ms, recovery });
                }
            }
            (None, Some(last)) => {
                let text = format!("runs on {executor}, was on {}: {}", last.executor, last.ending);
                self.record_event(name, text);
            }
            (None, None) => self.record_event(name, format!("started on {executor}")),
        }
    }
}
