//! A fork has only its parent's checkpoint and journal. If those are damaged, the parent mends itself from its
//! memory, and the fork cannot. So a fork waits for the same [proof](super::pending_release) as a release.

use driftwood_protocol::audit::Findings;
use driftwood_protocol::control::{Incarnation, Order};

use super::Cluster;
use super::pending_release::{PendingRelease, Step};
use crate::view::RefusalKind::{Pending, Unavailable};

/// One reading serves all the forks that are asked for meanwhile, and so outlasts a command that asks again.
pub struct ForkProof {
    search: PendingRelease,
    /// The search's time limit bounds them.
    questions: Vec<u64>,
}

impl Cluster {
    /// Asks the parent's owner where its past ends, once that past is known to be readable.
    pub(super) fn locate_once_proved(&mut self, parent: Incarnation, question: u64) {
        let Some(program) = self.fleet.program(parent.program) else { return };
        let proof = self.fork_proofs.entry(parent).or_insert_with(|| ForkProof {
            // It takes nothing from the parent, so it waits for no commit, and reads no journal.
            search: PendingRelease::new(program, &self.fleet, 0, false, self.now),
            questions: Vec::new(),
        });
        proof.questions.push(question);
        self.advance_fork_proof(parent, false);
    }

    pub(super) fn advance_fork_proofs(&mut self) {
        for parent in Vec::from_iter(self.fork_proofs.keys().copied()) {
            self.advance_fork_proof(parent, true);
        }
    }

    pub(super) fn handle_findings_for_fork(&mut self, findings: &Findings) {
        let mut proofs = self.fork_proofs.iter_mut();
        if let Some((&parent, proof)) = proofs.find(|(_, it)| it.search.has_asked(findings.ticket))
        {
            proof.search.handle_findings(findings);
            self.note_damage_in(findings);
            self.advance_fork_proof(parent, true);
        }
    }

    /// A command can be refused only once it waits.
    fn advance_fork_proof(&mut self, parent: Incarnation, may_refuse: bool) {
        let Some(mut proof) = self.fork_proofs.remove(&parent) else { return };
        let program = self.fleet.program(parent.program).filter(|it| it.incarnation() == parent);
        let Some((program, owner)) = program.and_then(|it| Some((it, it.record.owner()?))) else {
            return;
        };
        match proof.search.poll(program, &self.fleet, &mut self.audit, self.now) {
            Step::Proved => {
                return proof.questions.iter().for_each(|it| self.order(owner, Order::Locate(*it)));
            }
            Step::Refuse(why) if may_refuse => {
                // Damage is mended soon or never, so its caller should not ask again for long.
                let checkpoint = &program.record.history.latest.checkpoint;
                let is_damaged = self.audit.is_damaged(parent.program, checkpoint);
                let refusal = if is_damaged { Unavailable } else { Pending }
                    .because(format!("`{}` cannot be forked yet: {why}", program.spec.name));
                for question in proof.questions {
                    self.answer_fork(question, |_, _| Err(refusal.clone()));
                }
                return;
            }
            Step::Ask(executor, check) => self.order(executor, Order::Check(check)),
            Step::Wait | Step::Refuse(_) => {}
        }
        self.fork_proofs.insert(parent, proof);
    }
}
