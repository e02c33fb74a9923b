//! Timers that programs set as their users leave. Each must ring once, and neither early nor for ever late.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;

use super::History;
use crate::guest::{CLOCK_GRAIN, NAP, Record};
use crate::world::{now, tally, violate};

/// By the program's identity, and the deadline on its own clock. Either end may be seen first.
pub type Alarms = BTreeMap<(u64, u64), Alarm>;

#[derive(Default)]
pub struct Alarm {
    /// Whose it is, and when the user asked for it.
    asked: Option<(ProgramId, Duration)>,
    rang_at: Option<Duration>,
}

impl Alarm {
    fn check(&self) {
        let Some(((program, asked_at), rang_at)) = self.asked.zip(self.rang_at) else { return };
        tally("alarms");
        if rang_at + CLOCK_GRAIN < asked_at + NAP {
            violate(format!("early timer: program {program} slept for {:?}", rang_at - asked_at));
        }
    }
}

impl History {
    pub fn handle_alarm_set(&mut self, program: ProgramId, record: Record, asked_at: Duration) {
        let alarm = self.alarms.entry((record.identity, record.detail)).or_default();
        alarm.asked = Some((program, asked_at));
        alarm.check();
    }

    pub(super) fn handle_alarm_rung(&mut self, record: Record) {
        let alarm = self.alarms.entry((record.identity, record.detail)).or_default();
        if alarm.rang_at.replace(now()).is_some() {
            violate(format!("doubled timer: {record:?}"));
        }
        alarm.check();
    }

    /// A program whose alarm has yet to be heard, though nothing has kept it from that.
    pub fn silent_alarm(&self) -> Option<ProgramId> {
        let silent =
            self.alarms.values().filter_map(|it| it.asked.filter(|_| it.rang_at.is_none()));
        let mut unexcused = silent.filter(|(program, asked_at)| {
            !self.programs[program].may_have_ended()
                && self.model_down_for(*asked_at..now()).is_zero()
        });
        unexcused.next().map(|(program, _)| program)
    }
}
