//! No program is given up on the word of a store that may only stand in for the real one, as the
//! mount point of its disk does.

use std::time::Duration;

use driftwood_protocol::audit::Subject;

use crate::cluster::{Cluster, Confirmation, Output};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// What is known of the object that marks the store which last had everything.
#[derive(Default)]
pub struct Witness {
    /// When the question was asked that last found it.
    seen_at: Option<Duration>,
    pub is_missing: bool,
    next_question_at: Duration,
}

impl Cluster {
    /// Whether the store has shown, since `time`, that it is that one. If not, it is asked to.
    pub(super) fn has_witness_since(&mut self, time: Duration) -> bool {
        let has_it = self.audit.witness.seen_at >= Some(time);
        if !has_it && self.now >= self.audit.witness.next_question_at {
            self.audit.witness.next_question_at = self.now + ASK_EVERY;
            self.outputs.push_back(Output::CheckWitness { at: self.now, is_whole: false });
        }
        has_it
    }

    /// Whether the leader has found, since `time`, that the store with the witness lacks the damaged
    /// objects. If not, it looks. An executor cannot tell which store it has looked in.
    pub(super) fn is_confirmed_since(&mut self, subject: &Subject, time: Duration) -> bool {
        let (at, task) = (self.now, self.audit_task(subject));
        let is_confirmed = task.confirmed_at >= Some(time);
        if !is_confirmed && !task.is_confirming {
            task.is_confirming = true;
            let layers = task.states.damaged().cloned().collect();
            self.outputs.push_back(Output::ConfirmLoss { at, subject: subject.clone(), layers });
        }
        is_confirmed
    }

    pub(in crate::cluster) fn handle_confirmation(
        &mut self,
        asked_at: Duration,
        subject: Subject,
        found: Option<Confirmation>,
    ) {
        let Some(task) = self.audit.tasks.get_mut(&subject) else { return };
        task.is_confirming = false;
        match found {
            Some(Confirmation::Lost) => {
                self.audit.open(subject, self.now).confirmed_at = Some(asked_at);
            }
            Some(Confirmation::NoWitness) => self.handle_witness(asked_at, Some(false)),
            // The next round asks again.
            Some(Confirmation::Stored) | None => {}
        }
    }

    pub(in crate::cluster) fn handle_witness(
        &mut self,
        asked_at: Duration,
        is_there: Option<bool>,
    ) {
        // The next listing of everything asks again.
        let Some(is_there) = is_there else { return self.audit.schedule.handle_damage() };
        let witness = &mut self.audit.witness;
        let seen_before = witness.seen_at;
        witness.seen_at = witness.seen_at.max(Some(asked_at)).filter(|_| is_there);
        witness.is_missing = !is_there;
        let doomed = self.audit.tasks.iter().filter(|it| is_there && it.1.nowhere_since.is_some());
        for subject in Vec::from_iter(doomed.map(|(subject, _)| subject.clone())) {
            let task = self.audit.open(subject, self.now);
            // Those who have been asked so far may have looked in the other store.
            if task.nowhere_since > seen_before {
                task.states.end_round();
                task.confirmed_at = None;
                self.audit.witness.next_question_at = self.now;
            }
        }
    }
}
