//! Measures how long programs have been idle, for their apps' `[lifetime]`.
//!
//! The leader removes only long sleepers, since no peer can reach one without its knowing. So a program
//! whose time is up is offered as one, however short its sleep has been.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, millis};
use driftwood_protocol::long_sleep::STEP_HOLDS_FOR;

const OFFERS_PER_TICK: usize = 64;

/// Times are the executor's uptime.
#[derive(Default)]
pub struct IdleTimes {
    lifetimes_ms: BTreeMap<String, u64>,
    programs: BTreeMap<Incarnation, Program>,
    offers: BTreeSet<(Duration, Incarnation)>,
}

struct Program {
    app: Box<str>,
    idle_since: Option<Duration>,
    offer_at: Option<Duration>,
}

impl IdleTimes {
    pub fn handle_lifetimes(&mut self, idle_ms: BTreeMap<String, u64>) {
        if self.lifetimes_ms != idle_ms {
            self.lifetimes_ms = idle_ms;
            let all = Vec::from_iter(self.programs.iter().map(|(id, it)| (*id, it.idle_since)));
            all.into_iter().for_each(|(id, since)| _ = self.set_idle_since(id, since));
        }
    }

    pub fn handle_start(&mut self, id: Incarnation, app: &str) {
        self.programs.insert(id, Program { app: app.into(), idle_since: None, offer_at: None });
    }

    /// It has fallen asleep with no stream.
    pub fn handle_idle(&mut self, now: Duration, id: Incarnation, has_timer: bool) {
        self.set_idle_since(id, (!has_timer).then_some(now));
    }

    /// It has woken or ended. Returns for how many milliseconds it was idle.
    pub fn handle_status(&mut self, now: Duration, id: Incarnation) -> u64 {
        self.set_idle_since(id, None).map_or(0, |since| millis(now.saturating_sub(since)))
    }

    pub fn forget(&mut self, id: Incarnation) {
        self.schedule(id, None);
        self.programs.remove(&id);
    }

    pub fn poll_offers(&mut self, now: Duration) -> Vec<Incarnation> {
        let due = self.offers.iter().take_while(|(at, _)| *at <= now).take(OFFERS_PER_TICK);
        let due = Vec::from_iter(due.map(|(_, id)| *id));
        due.iter().for_each(|id| self.schedule(*id, Some(now + STEP_HOLDS_FOR)));
        due
    }

    fn set_idle_since(&mut self, id: Incarnation, since: Option<Duration>) -> Option<Duration> {
        let program = self.programs.get_mut(&id)?;
        let before = std::mem::replace(&mut program.idle_since, since);
        let lifetime = self.lifetimes_ms.get(&*program.app).copied().map(Duration::from_millis);
        self.schedule(id, since.zip(lifetime).map(|(since, it)| since.saturating_add(it)));
        before
    }

    fn schedule(&mut self, id: Incarnation, at: Option<Duration>) {
        let Some(program) = self.programs.get_mut(&id) else { return };
        if let Some(earlier) = std::mem::replace(&mut program.offer_at, at) {
            self.offers.remove(&(earlier, id));
        }
        self.offers.extend(at.map(|at| (at, id)));
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Epoch, ProgramId};

    use super::*;

    #[test]
    fn only_a_program_that_has_been_idle_for_its_apps_lifetime_is_offered_until_it_is_taken() {
        let (mut times, secs) = (IdleTimes::default(), Duration::from_secs);
        let id = |program| Incarnation { program: ProgramId(program), epoch: Epoch(1) };
        for (program, app) in [(1, "brief"), (2, "brief"), (3, "brief"), (4, "lasting")] {
            times.handle_start(id(program), app);
            times.handle_idle(secs(1), id(program), program == 2);
        }
        times.handle_lifetimes([("brief".into(), 10_000)].into());
        assert_eq!(times.handle_status(secs(3), id(3)), 2_000);
        assert_eq!(times.poll_offers(secs(10)), []);
        assert_eq!(times.poll_offers(secs(11)), [id(1)]);
        assert_eq!(times.poll_offers(secs(11) + STEP_HOLDS_FOR), [id(1)]);
        times.forget(id(1));
        assert_eq!(times.poll_offers(secs(99)), []);
    }
}
