//! A program that a rollback has rewound [only to give its state](driftwood_protocol::permit::Hold::HandingBack)
//! serves nobody. Once no rollback is going to take that state, it is failed again, so that its users do not wait for
//! ever. Its history then ends just before the turn that killed it.

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Outcome;

use super::due::{Due, next_step};
use crate::cluster::Cluster;
use crate::cluster::fleet::Health;
use crate::view::Ending;

impl Cluster {
    pub(super) fn call_off_hand_backs(&mut self, app: &str) {
        let Ok(revisions) = self.apps.revisions(app) else { return };
        let all = self.fleet.cohorts(app).flat_map(|it| it.those(Health::HandingBack));
        let unwanted = self.fleet.each(all).filter(|it| {
            !matches!(next_step(revisions, it), Some((_, Due::Upgrade | Due::RewindUpgrade)))
        });
        for id in Vec::from_iter(unwanted.map(|it| it.id())) {
            let Some(program) = self.fleet.program(id) else { continue };
            if program.long_sleep().is_some() {
                _ = self.wake(id, None);
            } else if program.may_move(self.now) && program.is_left_alone() {
                self.order_release(id, Ending::Failed);
            }
        }
    }

    /// Its owner has released it for that.
    pub(in crate::cluster) fn fail_again(&mut self, id: ProgramId) {
        let why = "a rollback has taken it back to just before its failure, and has not replaced its code";
        self.end_program(id, Outcome::Failed(why.into()));
    }
}
