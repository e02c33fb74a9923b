//! No program is given up on the word of a store that may only stand in for the real one, as the
//! mount point of its disk does.

use std::time::Duration;

use crate::cluster::{Cluster, Output};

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
                task.nowhere_again_at = None;
                self.audit.witness.next_question_at = self.now;
            }
        }
    }
}
