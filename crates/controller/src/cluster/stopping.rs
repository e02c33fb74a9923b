//! Stops a program. Only an executor that has rebuilt it can send what it has written and its anchors lack,
//! so a stop follows the program through failovers and moves, and waits for as long as that takes unless it is forced.

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Order, Outcome};

use super::Cluster;
use super::fleet::{Program, Purpose};
use crate::records::Key;
use crate::view::Refusal;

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
        } else if program.record.outcome.is_none() {
            let needs_owner = program.needs_owner_at.is_some();
            if (needs_owner || program.record.long_sleep.is_none()) && self.must_deliver(program) {
                self.fleet.change(id, |program| program.record.stopping = true);
                self.unsaved.urgently(Key::Program(id));
            } else {
                self.end_program(id, Outcome::Stopped);
            }
        }
        Ok(id)
    }

    /// Gives up on its last output. That is not saved: a caller who has had no answer asks the next leader.
    pub(super) fn force_stop(&mut self, name: &str) -> Result<ProgramId, Refusal> {
        let id = self.program_named(name)?;
        self.fleet.change(id, |it| it.is_stop_forced = it.record.outcome.is_none());
        self.stop(name)?;
        self.order_forced_stop(id);
        Ok(id)
    }

    /// It must follow the order to stop, which is given once that is saved.
    pub(super) fn order_forced_stop(&mut self, id: ProgramId) {
        let forced = self.fleet.program(id).filter(|it| it.is_stop_forced);
        let saved = forced.and_then(|it| it.saved.as_ref()).filter(|it| it.stopping);
        if let Some((owner, it)) = saved.and_then(|it| Some((it.owner()?, it.incarnation(id)))) {
            self.order(owner, Order::ForceStop(it));
        }
    }

    /// Whether a stop of a program that has no owner must wait for one, since a living anchor may lack its output.
    pub(super) fn must_deliver(&self, program: &Program) -> bool {
        let mut anchors = self.witnesses.of(program.id(), self.anchors.possible_witnesses());
        anchors.extend(self.askers.of(program.id()));
        anchors.iter().any(|it| self.anchors.all().contains_key(it))
            && !program.is_stop_forced
            && self.settings.restoring().is_none()
    }
}
