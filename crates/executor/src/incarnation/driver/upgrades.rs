//! Runs new code beside an incarnation's old code, and leaves it for the next incarnation.

use std::sync::Arc;

use driftwood_protocol::control;
use driftwood_protocol::upgrade::NotUpgraded;
use futures::FutureExt;

use super::Ports;
use super::jobs::{Done, Jobs};
use crate::holder::RelyOn;
use crate::incarnation::action::{Input, SuccessorAction};
use crate::restore::{Bequest, Candidate, Replica};

/// What a job has done with the new code.
pub enum Step {
    Tried(Box<Candidate>),
    Journaled(Box<Replica>),
}

pub struct Upgrades {
    /// The incarnation of the old code.
    id: control::Incarnation,
    ports: Arc<Ports>,
    /// New code, while no job has it, and where to leave it in the end.
    successor: Option<Box<Candidate>>,
    bequest: Option<Bequest>,
    has_journaled: bool,
}

impl Upgrades {
    pub fn new(id: control::Incarnation, ports: Arc<Ports>) -> Self {
        Self { id, ports, successor: None, bequest: None, has_journaled: false }
    }

    /// Whether new code may have records under the next epoch.
    pub fn has_journaled(&self) -> bool {
        self.has_journaled
    }

    pub fn set_bequest(&mut self, bequest: Option<Bequest>) {
        self.bequest = bequest;
    }

    pub fn perform(&mut self, action: SuccessorAction, jobs: &mut Jobs) {
        let ports = self.ports.clone();
        let tried = |candidate| Done::Upgrade(Step::Tried(candidate));
        match (action, self.successor.take()) {
            (SuccessorAction::Start(start), earlier) => jobs.spawn(async move {
                // The old code's memory is about to go. The new code pages its files in only as it needs
                // them, and the old history counts until the new one is saved.
                let mut proof = ports.restorer.holders.proof(start.spec.id);
                if proof.cover_checkpoint(&start.layers, RelyOn::Both).await.is_err()
                    || earlier.is_none() && !proof.covers_saved_history().await
                {
                    let why = "its memory may be its last good copy just now".to_owned();
                    return Done::Input(Input::Successor(Err(NotUpgraded::Interrupted(why))));
                }
                tried(ports.restorer.start_successor(*start, earlier, ports.clock.clone()).await)
            }),
            (SuccessorAction::TakeOver(legacy), Some(candidate)) => {
                jobs.spawn(candidate.take_over(legacy).map(tried));
            }
            (SuccessorAction::Journal, Some(candidate)) => {
                let trial = candidate.trial.expect("it has taken over");
                self.has_journaled = true;
                let id = control::Incarnation { epoch: self.id.epoch.next(), ..self.id };
                jobs.spawn(async move {
                    Done::Upgrade(Step::Journaled(Box::new(trial.journal(&ports.log, id).await)))
                });
            }
            (SuccessorAction::Drop, _) => self.bequest = None,
            (action, None) => unreachable!("{action:?} came out of turn"),
        }
    }

    pub fn handle_step(&mut self, step: Step) -> Input {
        let outcome = match step {
            Step::Tried(candidate) => {
                self.successor.insert(candidate).trial.as_ref().map(drop).map_err(Clone::clone)
            }
            Step::Journaled(replica) => {
                if let Some(bequest) = self.bequest.take() {
                    bequest.leave(*replica);
                }
                Ok(())
            }
        };
        Input::Successor(outcome.map(|()| self.ports.log.next()))
    }
}
