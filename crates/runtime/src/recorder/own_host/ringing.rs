//! Firing alarms, and passing them from old code to new.
//!
//! An alarm's request and its removal are in one chunk, so every lineage has both or neither.

use std::collections::VecDeque;

use driftwood_protocol::rewind::Firings;

use super::cron::next_time;
use crate::format::{self, Convert, Malformed, stored};
use crate::host::{Alarm, Arrival, Instant, hash_of_alarm};
use crate::record::Record;
use crate::recorder::live::WALL_JUMP_NS;
use crate::recorder::{Mode, Recorder, nanos};

/// New code fires no alarm. Its requests wait until it has all of the old code's, so it finds them set.
pub(in crate::recorder) enum Trial {
    AwaitingAlarms,
    /// With those that it has no record of yet.
    Inheriting(VecDeque<(String, Alarm)>),
}

/// Whether an alarm may begin a turn. One that would join a turn always fires.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ringing {
    Free,
    /// Only with leave, which none needs yet.
    Barred,
    /// One is due, and waits for leave.
    Waiting,
    /// It has leave, for one look at the alarms.
    Allowed,
}

impl Recorder {
    /// When to look at the next alarm. The guest's wall clock may be a little ahead of the real one.
    pub(in crate::recorder) fn alarm_deadline(&self) -> Option<Instant> {
        let (_, due_ms) = self.next_alarm().filter(|_| self.ringing != Ringing::Waiting)?;
        let wall_ns = due_ms.saturating_mul(1_000_000).saturating_add(WALL_JUMP_NS);
        Some(self.state.host.clock.instant_of_wall(wall_ns))
    }

    pub(super) fn fire_alarms(&mut self) {
        let has_leave = matches!(self.ringing, Ringing::Free | Ringing::Allowed);
        if self.ringing != Ringing::Free {
            self.ringing = Ringing::Barred;
        }
        let may_wait = |due_ms| due_ms > self.wall_ms() && !self.was_wall_set_forward();
        if self.next_alarm().is_none_or(|(_, due_ms)| may_wait(due_ms)) {
            return;
        }
        self.refresh_clock(true);
        let now_ms = self.wall_ms().min(self.state.host.clock.wall() / 1_000_000);
        while let Some((id, _)) = self.next_alarm().filter(|(_, due_ms)| *due_ms <= now_ms)
            && self.has_room()
        {
            if !has_leave && self.state.host.turns.under_way().is_none() {
                self.ringing = Ringing::Waiting;
                return;
            }
            let id = &id.clone();
            let alarm = self.state.host.alarms.get(id).expect("it is pending").clone();
            let request = format!(
                "POST {} HTTP/1.1\r\nHost: localhost\r\nDriftwood-Alarm: {id}\r\n\
                 Content-Length: 0\r\nConnection: close\r\n\r\n",
                alarm.path
            );
            self.admit_own(Record::Network(Arrival::Alarm(request.as_bytes())));
            match alarm.cron.as_ref().and_then(|cron| next_time(cron, now_ms).ok()) {
                Some(due_ms) => self.set_alarm(id, &Alarm { due_ms, ..alarm }),
                None => self.admit_own(Record::RemoveAlarm { id }),
            }
            self.note_firings(&Firings::of(hash_of_alarm(id), now_ms).store());
            self.admit_own(Record::AlarmOfCall(hash_of_alarm(id)));
            if let Some(limit) = self.state.host.alarm_limit_reached_by(id) {
                self.admit_own(Record::Log(&limit));
            }
        }
    }

    fn note_firings(&mut self, firings: &stored::Firings) {
        self.admit_own(Record::Fired(&format::encode(firings)));
    }

    /// Old code that is giving its state fires none, since that state would not know of it.
    fn next_alarm(&self) -> Option<(&String, u64)> {
        let host = &self.state.host;
        host.next_alarm()
            .filter(|_| !self.holds_alarms)
            .filter(|_| self.trial().is_none() && host.net.streams.open_calls().is_empty())
    }

    pub(super) fn set_alarm(&mut self, id: &str, Alarm { due_ms, path, cron }: &Alarm) {
        self.admit_own(Record::SetAlarm { id, due_ms: *due_ms, path, cron: cron.as_deref() });
    }

    /// The [deadline](Self::alarm_deadline) is then too late, until the guest's clock has been refreshed.
    fn was_wall_set_forward(&self) -> bool {
        let Mode::Live(live) = &self.mode else { return false };
        let (wall_ns, uptime_ns) = (nanos(live.world.wall()), nanos(live.world.uptime()));
        self.state.host.clock.wall_jump_ns(uptime_ns, wall_ns) > WALL_JUMP_NS.cast_signed()
    }

    pub(in crate::recorder) fn wall_ms(&self) -> u64 {
        let Mode::Live(live) = &self.mode else { unreachable!("a replay has no clock") };
        nanos(live.world.wall()) / 1_000_000
    }
}

/// Upgrades.
impl Recorder {
    pub fn carry_alarms(&self) -> Vec<u8> {
        let host = &self.state.host;
        let (pending, now_ms) =
            (host.alarms.pending().map(|it| it.0), host.clock.wall() / 1_000_000);
        format::encode::<(stored::Alarms, stored::Firings, stored::Watched)>(&(
            host.alarms.store(),
            host.firings.store(),
            host.watched.with(pending, &host.firings, now_ms).store(),
        ))
    }

    pub fn await_old_alarms(&mut self) {
        self.set_trial(Trial::AwaitingAlarms);
    }

    pub fn inherit_alarms(&mut self, carried: &[u8]) -> Result<(), Malformed> {
        let (stored::Alarms { all }, firings, watched) = format::decode_whole(carried)?;
        self.note_firings(&firings);
        self.admit_own(Record::Watched(&format::encode::<stored::Watched>(&watched)));
        self.set_trial(Trial::Inheriting(Convert::load(Vec::from_iter(all))?));
        Ok(())
    }

    pub fn awaits_old_alarms(&self) -> bool {
        matches!(self.trial(), Some(Trial::AwaitingAlarms))
    }

    pub fn is_inheriting_alarms(&self) -> bool {
        matches!(self.trial(), Some(Trial::Inheriting(rest)) if !rest.is_empty())
    }

    /// Afterwards none is left, or else the chunk is full.
    pub(super) fn admit_old_alarms(&mut self) {
        while self.has_room()
            && let Mode::Live(live) = &mut self.mode
            && let Some(Trial::Inheriting(rest)) = &mut live.trial
            && let Some((id, alarm)) = rest.pop_front()
        {
            self.set_alarm(&id, &alarm);
        }
    }

    pub(in crate::recorder) fn trial(&self) -> Option<&Trial> {
        if let Mode::Live(live) = &self.mode { live.trial.as_ref() } else { None }
    }

    fn set_trial(&mut self, trial: Trial) {
        let Mode::Live(live) = &mut self.mode else { unreachable!("a trial is live") };
        live.trial = Some(trial);
    }
}
