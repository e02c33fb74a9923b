//! What was done to each program, and which endings and revoked replays that explains.

use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Outcome, Status};
use driftwood_protocol::{Epoch, ProgramId};

use super::changes::Changes;
use super::{Cause, History, Needs};
use crate::guest::EXIT_CODE;
use crate::world::{now, tally, violate};

/// In the reason for a revocation, if the guest ran and did not do what it had done before.
const DIVERGED: &str = "replay diverged";
/// In it, if a stored object was found damaged or missing.
const DAMAGED: [&str; 2] = ["corrupt", "store has no"];
/// How the reason for a failure begins if a retry was taken back.
const TAKEN_BACK: &str = "it was retried, and no good copy can be found";

#[derive(Clone, Default)]
pub struct ProgramHistory {
    pub(super) identity: Option<u64>,
    pub(super) changes: Changes,
    pub clean_ends: u64,
    pub may_stop: bool,
    pub may_exit: bool,
    pub may_trap: bool,
    /// Some of what is stored of it has been damaged or deleted.
    pub is_damaged: bool,
    pub has_run_on_faulty_processor: bool,
    /// The incarnations that have handed their state to new code, and when.
    pub upgrades: Vec<(Epoch, Duration)>,
    /// The layers of its old code that were damaged while its holders had to keep them.
    pub damaged_in_refuge: Vec<String>,
    pub was_retried: bool,
    /// After that, the store lacked something of it while faults kept every good copy away.
    pub was_out_of_reach_since_retry: bool,
    /// The newest that has had a status.
    epoch: Option<Epoch>,
    /// When it was last released, and since when it has been live after that.
    released_at: Duration,
    live_since: Option<Duration>,
    /// When its replays diverged.
    revoked_at: Vec<Duration>,
    /// When a user first lost a connection that only the program's end could explain.
    presumed_ended_at: Option<Duration>,
}

impl ProgramHistory {
    pub fn may_have_ended(&self) -> bool {
        self.may_stop || self.may_exit || self.may_trap || !self.revoked_at.is_empty()
    }

    /// Whether it may have ended as `diverged`, and then been brought back.
    fn was_retried_after_divergence(&self) -> bool {
        self.was_retried && !self.revoked_at.is_empty()
    }
}

impl History {
    pub fn subject(&mut self, program: ProgramId) -> &mut ProgramHistory {
        self.programs.entry(program).or_default()
    }

    pub fn handle_status(&mut self, Incarnation { program, epoch }: Incarnation, status: &Status) {
        let subject = self.subject(program);
        subject.upgrades.extend(matches!(status, Status::Upgraded(..)).then(|| (epoch, now())));
        if Some(epoch) < subject.epoch {
            return;
        }
        subject.epoch = Some(epoch);
        match status {
            Status::Running(_) | Status::Sleeping => _ = subject.live_since.get_or_insert(now()),
            Status::Released(_)
            | Status::PutAway(..)
            | Status::Upgraded(..)
            | Status::Ended(..)
                if subject.live_since.is_some() =>
            {
                (subject.released_at, subject.live_since) = (now(), None);
            }
            _ => {}
        }
    }

    /// Whether nothing at all excuses a wait that `began` then.
    pub fn must_run_on(&self, program: ProgramId, needs: &Needs, began: Duration) -> bool {
        self.programs.get(&program).is_some_and(|it| {
            let absence = it.released_at..it.live_since.unwrap_or(Duration::MAX);
            let is_sound = !it.may_have_ended() && !it.is_damaged && !self.has_early_corruption;
            is_sound && self.impairments.must_run_on(needs, began, &absence)
        })
    }

    /// Damaged state must be noticed before it is run, so only a faulty processor explains a divergence,
    /// and only if that has run the program or replays it now. Nothing explains a hole in the journal, which never loses a second copy here.
    ///
    /// Damage always leaves a good copy, so it explains the revocation and nothing that follows.
    pub fn handle_revocation(&mut self, id: Incarnation, why: &str, is_on_faulty_processor: bool) {
        let (Incarnation { program, epoch }, has_early_corruption) =
            (id, self.has_early_corruption);
        let has_spoilt_any = self.programs.values().any(|it| it.has_run_on_faulty_processor);
        let subject = self.subject(program);
        // A fork replays its parent, which is not known here until the fork has answered.
        let may_replay_another = subject.identity.is_none() && has_spoilt_any;
        let has_faulty_processor =
            is_on_faulty_processor || subject.has_run_on_faulty_processor || may_replay_another;
        let cause = if why.contains(DIVERGED) {
            subject.revoked_at.push(now());
            has_faulty_processor.then_some(Cause::FaultyProcessor)
        } else {
            let is_damage = DAMAGED.iter().any(|word| why.contains(word));
            (is_damage && (subject.is_damaged || has_early_corruption)).then_some(Cause::Damage)
        };
        match cause {
            Some(cause) => cause.tally(),
            None => violate(format!("revoked replay: program {program} in epoch {epoch}: {why}")),
        }
    }

    pub fn handle_outcome(&mut self, program: ProgramId, outcome: &Outcome) {
        let subject = self.subject(program);
        let (is_explained, what) = match outcome {
            Outcome::Exited(code) => (subject.may_exit && *code == 0, "programs exited"),
            Outcome::Failed(why) if why.ends_with(&format!("exited with code {EXIT_CODE}")) => {
                (subject.may_trap, "programs exited with an error")
            }
            Outcome::Stopped => (subject.may_stop, "programs stopped"),
            Outcome::Failed(why) if why.contains("divide") => {
                (subject.may_trap, "programs trapped")
            }
            // It had ended before, and keeps its history. Whether a good copy is left is judged at every drop.
            Outcome::Failed(why) if why.starts_with(TAKEN_BACK) => {
                let had_failed = subject.may_trap || !subject.revoked_at.is_empty();
                (had_failed && subject.was_out_of_reach_since_retry, "retries taken back")
            }
            Outcome::Failed(_) => (false, "programs failed"),
            Outcome::Diverged(_) => (!subject.revoked_at.is_empty(), "programs diverged"),
        };
        tally(what);
        if !is_explained {
            violate(format!("lost program: {program} ended as {outcome:?}"));
        }
    }

    /// Why a user may have been closed with an error, or turned away for good.
    ///
    /// The order to end may have been lost on its way, and a revoked replay may have been followed
    /// by a good one. So the excuse is provisional: see [`Self::handle_served`].
    pub fn explain_ending(&mut self, program: ProgramId) -> Option<Cause> {
        let subject = self.subject(program);
        if subject.was_retried_after_divergence() {
            return Some(Cause::ReplayRevoked);
        }
        let was_told = subject.may_stop || subject.may_exit || subject.may_trap;
        let revoked = (!subject.revoked_at.is_empty()).then_some(Cause::ReplayRevoked);
        let cause = was_told.then_some(Cause::ProgramEnded).or(revoked)?;
        subject.presumed_ended_at.get_or_insert(now());
        Some(cause)
    }

    /// The program has served a user who connected at that time, so it had not ended by then.
    pub fn handle_served(&mut self, program: ProgramId, connected_at: Duration) {
        let subject = self.subject(program);
        let contradicted = subject.presumed_ended_at.filter(|at| *at < connected_at);
        if let Some(at) = contradicted.filter(|_| !subject.was_retried_after_divergence()) {
            violate(format!("needless reset: program {program} lost a user at {at:.3?} and lives"));
        }
    }

    pub(super) fn was_retried_after_divergence(&self, identity: u64) -> bool {
        self.with_identity(identity).is_some_and(ProgramHistory::was_retried_after_divergence)
    }

    /// An anchor resets a stream whose past a replay contradicts, whether or not the next succeeds.
    pub(super) fn was_revoked_during(&self, identity: u64, time: &Range<Duration>) -> bool {
        let revocations = self.with_identity(identity).map_or(&[][..], |it| &it.revoked_at);
        revocations.iter().any(|at| time.contains(at))
    }

    fn with_identity(&self, identity: u64) -> Option<&ProgramHistory> {
        self.programs.values().find(|it| it.identity == Some(identity))
    }
}
