//! Finds owners for programs that have none.
//!
//! ```text
//!   no owner ──▶ due ──▶ a standby or any other executor has room ──▶ Assign ──▶ live, which makes room
//!                 └────▶ the line, those with users first ──▶ whoever has room next ──▶ ┘
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::control::{Outcome, Role};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Activity, Program};
use super::placer::WhyNot;
use super::policies::recovery;

/// This bounds one step's work. Their commit brings on the next.
const SERVED_AT_ONCE_MAX: usize = 256;
/// An anchor asks in every inquiry period while it has peers, so after this long they have gone.
const ASKING_LASTS: Duration = Duration::from_secs(10);

impl Cluster {
    /// Finds an owner for a program that has none, now or as soon as there is one.
    pub(super) fn reassign(&mut self, id: ProgramId, avoid: Option<Boot>) {
        let may_go_ahead = self.fleet.line().is_empty()
            || self.fleet.program(id).is_some_and(recovery::may_skip_line);
        if self.may_be_placed(id) && !(may_go_ahead && self.assign(id, avoid)) {
            self.join_line(id);
        }
    }

    /// Call it in every tick.
    pub(super) fn reassign_those_due(&mut self) {
        let known = || {
            let hellos = self.membership.boots().values().filter_map(|it| it.hello.as_ref());
            BTreeSet::from_iter(hellos.filter(|it| it.role == Role::Executor).map(|it| &it.name))
                .len()
        };
        let share = self.policies.recovery.handle_tick(&self.fleet, known, self.now);
        self.fleet.executors_mut().for_each(|it| it.review_restore_pace(share, self.now));
        if self.awaits_arrivals() {
            return;
        }
        for id in recovery::due(&self.fleet, self.now) {
            match self.fleet.program(id) {
                Some(it) if recovery::may_skip_line(it) => self.reassign(id, it.failed_on()),
                _ => _ = self.may_be_placed(id).then(|| self.join_line(id)),
            }
        }
        self.serve_line();
    }

    /// Call it whenever an executor may have room for another restore.
    pub(super) fn serve_line(&mut self) {
        for _ in 0..SERVED_AT_ONCE_MAX {
            let next = self.policies.recovery.next_in_line(&self.fleet, self.now);
            let Some(id) = next.filter(|_| !self.awaits_arrivals()) else { return };
            let asked_for_at = self.fleet.program(id).and_then(|it| it.waiting.asked_for_at);
            if asked_for_at.is_some_and(|at| self.since(at) >= ASKING_LASTS) {
                self.fleet.change(id, |it| it.waiting.asked_for_at = None);
                continue;
            }
            let avoid = self.fleet.program(id).and_then(Program::failed_on);
            if self.may_be_placed(id) && !self.assign(id, avoid) {
                self.policies.recovery.handle_passed_over();
                self.fleet.change(id, |it| it.waiting.handle_passed_over(self.now));
                self.reassign_after(id, recovery::PASSED_OVER_FOR);
            }
        }
    }

    /// Peers wait for the program.
    pub(super) fn move_up_in_line(&mut self, id: ProgramId) {
        let is_news = |it: &Program| {
            let is_stale = |at| self.since(at) >= ASKING_LASTS / 2;
            it.needs_owner_at.is_some() && it.waiting.asked_for_at.is_none_or(is_stale)
        };
        if self.fleet.programs().get(&id).is_some_and(is_news) {
            self.fleet.change(id, |it| it.waiting.asked_for_at = Some(self.now));
        }
    }

    fn join_line(&mut self, id: ProgramId) {
        self.fleet
            .change(id, |it| (it.needs_owner_at, it.waiting.is_in_line) = (Some(self.now), true));
        self.progressed = true;
    }

    /// Ends the program if it needs no owner any more, and puts it off if it is to get none yet.
    fn may_be_placed(&mut self, id: ProgramId) -> bool {
        if self.stop_if_condemned(id) {
            return false;
        }
        let Some(program) = self.fleet.program(id) else { return false };
        if program.record.stopping && !self.must_deliver(program) {
            self.end_program(id, Outcome::Stopped);
            return false;
        }
        let wait = program.next_try_at(&self.fleet.wall, self.now).saturating_sub(self.now);
        let is_due = wait.is_zero() && !self.awaits_arrivals() && !self.rewinds.is_halted(id);
        if !is_due {
            self.reassign_after(id, wait);
        }
        is_due
    }

    /// Returns whether some executor could take it.
    fn assign(&mut self, id: ProgramId, avoid: Option<Boot>) -> bool {
        let owner = self.fleet.program(id).map(|it| self.place(&recovery::owner(it, avoid)));
        owner.and_then(Result::ok).map(|owner| self.begin_incarnation(id, owner)).is_some()
    }

    /// `host` has just been given the program, or a replica of it.
    pub(super) fn note_restore(&mut self, id: ProgramId, host: Boot) {
        if let Some(host) = self.fleet.executor_mut(host).filter(|it| it.restores().contains(&id)) {
            host.handle_restore_given(self.now);
        }
    }

    /// `owner` says that the program is live. Call it before that is noted.
    pub(super) fn end_restore(&mut self, owner: Boot, id: ProgramId, activity: Activity) {
        let Some(program) = self.fleet.program(id).filter(|it| !it.is_live()) else { return };
        let runs = program.is_being_restored() && activity == Activity::Running;
        let bytes = runs.then(|| program.reserved_bytes());
        // Many restores read a log in the time that one does.
        let shared = Duration::from_micros(program.recovery.map_or(0, |it| it.read_us));
        let took = self.since(program.assigned_at).saturating_sub(shared);
        if let Some(owner) = self.fleet.executor_mut(owner) {
            bytes.into_iter().for_each(|bytes| owner.expect_restored(bytes, self.now));
            if owner.restores().contains(&id) {
                owner.handle_restore_finished(took, self.now);
            }
        }
    }

    /// Why no executor can take a program that waits for one, if none can.
    pub(super) fn why_unassigned(&self, program: &Program) -> Option<WhyNot> {
        program.needs_owner_at?;
        self.place(&recovery::owner(program, None)).err()
    }

    pub(super) fn reassign_after(&mut self, id: ProgramId, delay: Duration) {
        self.fleet.change(id, |it| {
            (it.needs_owner_at, it.waiting.is_in_line) = (Some(self.now + delay), false);
        });
    }

    /// Whether executors are still arriving, so that the first would get more than its share, or a backup's
    /// programs are.
    pub(super) fn awaits_arrivals(&self) -> bool {
        self.policies.recovery.awaits_executors(self.now)
            || !self.knows_executors()
            || self.settings.restoring().is_some()
    }
}
