//! Measures how long programs have been idle, for their apps' `[lifetime]`.
//!
//! The leader removes only long sleepers, since no peer can reach one without its knowing. So a program
//! whose time is up is offered as one, however short its sleep has been.
//!
//! A use starts the count afresh. A wake for any other reason, such as an upgrade, only interrupts it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, millis};
use driftwood_protocol::long_sleep::{Disuse, STEP_HOLDS_FOR};

const OFFERS_PER_TICK: usize = 64;

/// Times are the executor's uptime.
#[derive(Default)]
pub struct IdleTimes {
    lifetimes_ms: BTreeMap<String, u64>,
    programs: BTreeMap<Incarnation, Program>,
    offers: BTreeSet<(Duration, Incarnation)>,
}

#[derive(Default)]
struct Program {
    app: Box<str>,
    idle_since: Option<Duration>,
    /// For how long it was idle between its last use and `idle_since`.
    earlier: Duration,
    /// Whether this incarnation has been used, and how much it had heard from peers at the last look.
    is_used: bool,
    heard: u64,
    offer_at: Option<Duration>,
}

impl IdleTimes {
    pub fn handle_lifetimes(&mut self, idle_ms: BTreeMap<String, u64>) {
        if self.lifetimes_ms != idle_ms {
            self.lifetimes_ms = idle_ms;
            let all = Vec::from_iter(self.programs.iter().map(|(id, it)| (*id, it.idle_since)));
            all.into_iter().for_each(|(id, since)| self.set_idle_since(id, since));
        }
    }

    pub fn handle_start(&mut self, id: Incarnation, app: &str) {
        self.programs.insert(id, Program { app: app.into(), ..Program::default() });
    }

    /// Its earlier incarnations were idle for this long.
    pub fn handle_inherited(&mut self, id: Incarnation, idle_ms: u64) {
        if let Some(program) = self.programs.get_mut(&id).filter(|it| !it.is_used) {
            program.earlier = program.earlier.max(Duration::from_millis(idle_ms));
            let since = program.idle_since;
            self.set_idle_since(id, since);
        }
    }

    /// Every kind of use comes here.
    pub fn handle_use(&mut self, now: Duration, id: Incarnation) {
        if let Some(program) = self.programs.get_mut(&id) {
            (program.is_used, program.earlier) = (true, Duration::ZERO);
            let since = program.idle_since.map(|_| now);
            self.set_idle_since(id, since);
        }
    }

    /// `heard` counts what its peers have sent it. Call this before `handle_idle` and `handle_status`.
    pub fn handle_heard(&mut self, now: Duration, id: Incarnation, heard: u64) {
        let before = self.programs.get_mut(&id).map(|it| std::mem::replace(&mut it.heard, heard));
        if before != Some(heard) {
            self.handle_use(now, id);
        }
    }

    /// It has fallen asleep with no stream.
    pub fn handle_idle(&mut self, now: Duration, id: Incarnation, has_timer: bool) {
        self.interrupt(now, id);
        if has_timer { self.handle_use(now, id) } else { self.set_idle_since(id, Some(now)) }
    }

    /// It has woken or ended.
    pub fn handle_status(&mut self, now: Duration, id: Incarnation) -> Option<Disuse> {
        self.interrupt(now, id);
        let program = self.programs.get(&id)?;
        Some(Disuse { idle_ms: millis(program.earlier), is_throughout: !program.is_used })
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

    fn interrupt(&mut self, now: Duration, id: Incarnation) {
        if let Some(Program { idle_since: Some(since), earlier, .. }) = self.programs.get_mut(&id) {
            *earlier += now.saturating_sub(*since);
            self.set_idle_since(id, None);
        }
    }

    fn set_idle_since(&mut self, id: Incarnation, since: Option<Duration>) {
        let Some(program) = self.programs.get_mut(&id) else { return };
        program.idle_since = since;
        let lifetime = self.lifetimes_ms.get(&*program.app).copied().map(Duration::from_millis);
        let left = lifetime.map(|it| it.saturating_sub(program.earlier));
        self.schedule(id, since.zip(left).map(|(since, it)| since.saturating_add(it)));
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
        assert_eq!(times.handle_status(secs(3), id(3)).unwrap().idle_ms, 2_000);
        assert_eq!(times.poll_offers(secs(10)), []);
        assert_eq!(times.poll_offers(secs(11)), [id(1)]);
        assert_eq!(times.poll_offers(secs(11) + STEP_HOLDS_FOR), [id(1)]);
        times.forget(id(1));
        assert_eq!(times.poll_offers(secs(99)), []);
    }

    #[test]
    fn idle_time_outlasts_a_move_and_a_wake_but_not_a_peer_a_copy_or_a_timer() {
        const ID: Incarnation = Incarnation { program: ProgramId(1), epoch: Epoch(2) };
        const WOKEN: Duration = Duration::from_secs(3);
        let secs = Duration::from_secs;
        let uses: [fn(&mut IdleTimes); 3] = [
            |times| times.handle_heard(WOKEN, ID, 1),
            |times| times.handle_use(WOKEN, ID),
            |times| times.handle_idle(WOKEN, ID, true),
        ];
        for using in uses.map(Some).into_iter().chain([None]) {
            let mut times = IdleTimes::default();
            times.handle_lifetimes([("app".into(), 10_000)].into());
            times.handle_start(ID, "app");
            times.handle_inherited(ID, 6_000);
            times.handle_idle(secs(1), ID, false);
            times.handle_status(WOKEN, ID);
            using.inspect(|it| it(&mut times));
            times.handle_idle(secs(5), ID, false);
            let (due_s, is_throughout) = if using.is_some() { (15, false) } else { (7, true) };
            assert_eq!(times.poll_offers(secs(due_s - 1)), []);
            assert_eq!(times.poll_offers(secs(due_s)), [ID]);
            let disuse = times.handle_status(secs(due_s), ID);
            assert_eq!(disuse, Some(Disuse { idle_ms: 10_000, is_throughout }));
        }
    }
}
