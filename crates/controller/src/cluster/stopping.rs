//! Stops a program. Only an executor that has rebuilt it can send what it has written and its anchors lack,
//! so a stop follows the program through failovers and moves.

use driftwood_protocol::control::Outcome;
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Program, Purpose};
use super::policies::recovery;
use crate::records::Key;
use crate::view::{Ending, Refusal};

impl Cluster {
    pub(super) fn stop(&mut self, name: &str) -> Result<ProgramId, Refusal> {
        let program = self.named_program(name)?;
        let id = program.id();
        if program.record.owner().is_some() {
            let needs_replica = program.record.stopping
                || program.releasing.is_some()
                || program.replica.as_ref().is_some_and(|it| it.purpose == Purpose::Suspicion);
            self.fleet.change(id, |program| program.record.stopping = true);
            if !needs_replica {
                self.abandon_replica(id);
            }
            self.unsaved.urgently(Key::Program(id));
        } else if program.needs_owner_at.is_some() {
            self.stop_unassigned(id, None);
        } else if program.record.outcome.is_none() {
            self.end_program(id, Outcome::Stopped);
        }
        Ok(id)
    }

    /// It ends at once if it owes nothing, or if no executor can take it now.
    pub(super) fn stop_unassigned(&mut self, id: ProgramId, avoid: Option<Boot>) {
        let program = self.fleet.program(id).filter(|it| self.is_worth_a_last_incarnation(it));
        match program.and_then(|it| self.place(&recovery::owner(it, avoid)).ok()) {
            Some(owner) => {
                self.fleet.change(id, |program| program.record.stopping = true);
                self.begin_incarnation(id, owner);
            }
            None => self.end_program(id, Outcome::Stopped),
        }
    }

    /// A stop is also the way to give up on a program that no executor can run.
    fn is_worth_a_last_incarnation(&self, program: &Program) -> bool {
        let endings = program.record.past.iter().rev().map(|it| it.ending);
        let mut anchors = self.witnesses.of(program.id(), self.anchors.possible_witnesses());
        anchors.extend(self.askers.of(program.id()));
        anchors.iter().any(|it| self.anchors.all().contains_key(it))
            && endings.take_while(|it| *it == Ending::GivenUp).count() < 2
            && self.settings.restoring().is_none()
    }
}
