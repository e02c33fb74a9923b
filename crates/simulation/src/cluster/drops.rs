//! The rule for every drop of a worker or a file: each saved history can still be rebuilt, or its program is
//! awake and can store it anew. So a breach shows at once, with no need for the fault that would make a loss of it.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::{History, Layer, Lineage, ProgramId};

use super::Cluster;
use super::chains::ends_of_chains;
use crate::world::moments::{self, Moment};
use crate::world::{Host, tally, timeout, violate};

/// A commit can drop a checkpoint too.
const RECORDS_JUDGED_EVERY: Duration = Duration::from_secs(1);

impl Cluster {
    pub(super) async fn judge_drops(self: Arc<Self>) {
        loop {
            timeout(RECORDS_JUDGED_EVERY, moments::next(Moment::DropsCopy)).await;
            self.objects.undo_due_damage();
            self.judge_saved_since();
            if self.objects.has_damage() {
                self.histories()
                    .iter()
                    .for_each(|(program, history)| self.judge(*program, history));
            }
        }
    }

    fn judge(&self, program: ProgramId, history: &History) {
        let can_rebuild = |lineage| self.can_rebuild(program, lineage);
        if self.is_awake(program) || history.lineages().all(can_rebuild) {
            return;
        }
        // A program that ends gives its memory up by itself, which matters only if nothing else had a copy.
        let subject = self.history().subject(program).clone();
        let has_ended = subject.may_trap || subject.may_exit || subject.may_stop;
        if has_ended && self.history().has_early_corruption {
            tally("ended programs found with no good copy of a checkpoint");
        } else if !history.lineages().any(can_rebuild) {
            violate(format!("lost program: the last good copy of {program} was dropped"));
        }
    }

    pub fn is_awake(&self, program: ProgramId) -> bool {
        self.all(Host::Executor).into_iter().any(|host| self.workers(host).run(program))
    }

    fn can_rebuild(&self, program: ProgramId, lineage: &Lineage) -> bool {
        match &lineage.parent {
            Some(parent) => {
                self.has_good_copy(parent.id, &parent.checkpoint.layers)
                    || !self.chains(program, |_| true).is_empty()
            }
            None => self.has_good_copy(program, &lineage.checkpoint.layers),
        }
    }

    /// Whether the store's sound layers and one executor's files add up to that checkpoint.
    fn has_good_copy(&self, program: ProgramId, layers: &[Layer]) -> bool {
        let age = |layer: &Layer| (layer.epoch.0, layer.serial);
        let below = std::iter::once(None).chain(layers.iter().map(age).map(Some));
        let sound =
            layers.iter().zip(below).filter(|(it, _)| self.objects.is_sound(&it.key(program)));
        let sound = Vec::from_iter(sound.map(|(layer, after)| (age(layer), after)));
        layers.last().is_none_or(|top| {
            self.all(Host::Executor).into_iter().any(|host| {
                ends_of_chains(&self.good_files(host, &program.prefix()), &sound)
                    .contains_key(&age(top))
            })
        })
    }
}
