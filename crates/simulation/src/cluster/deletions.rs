//! The rule for every file that an executor gives up: each checkpoint that the file led to, and that a record names
//! then or later, is left with a proved copy. That is a chain on some disk in which synced files take its place, or
//! the store's copy, if that has just been read.
//!
//! It goes by files' names, the disks' syncs, the store's reads and the saved records. It knows nothing of an
//! executor's list, and needs no damage to find a breach.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::audit::Subject;
use driftwood_protocol::{History, Layer, Lineage, ProgramId};

use super::Cluster;
use super::chains::{Age, age_of_key, ages_of_part, ends_of_chains};
use crate::world::{Host, now, tally, violate};

/// A reading of the store passes for a proof for this long, which lets its result reach a former holder.
const READING_COUNTS_FOR: Duration = Duration::from_secs(5);

/// The captures that a deletion has left with no proved copy, and that no record named then. Each has that deletion.
pub type Unproved = BTreeMap<(ProgramId, Age), Arc<str>>;

impl Cluster {
    pub(super) fn judge_deletions(self: &Arc<Self>) {
        for host in self.all(Host::Executor) {
            let cluster = Arc::downgrade(self);
            self.cache_disk(host).judge_deletions(move |keys| {
                cluster.upgrade().inspect(|it| it.judge_deletion(host, keys));
            });
        }
    }

    /// The `keys` are all of one program, or of modules.
    fn judge_deletion(&self, host: Host, keys: &[String]) {
        let Some(Subject::Program(program)) = Subject::of_key(&keys[0]) else { return };
        tally("deletions judged");
        let (mut led_to, left) =
            (self.captures_beyond(host, program, keys), self.captures_left(program, keys));
        led_to.retain(|age| !left.contains(age));
        if led_to.is_empty() {
            return;
        }
        let since = now().saturating_sub(READING_COUNTS_FOR);
        let read = self.objects.seen_sound_since(&program.prefix(), since);
        let needed = self.needed_checkpoints(program);
        // Whatever is stored after a reading has its writer's read-back. What was stored before has none.
        if let Some(newest_read) = read.iter().filter_map(|key| age_of_key(key)).max() {
            let was_stored_before = |age: &Age| {
                let top = needed.iter().find(|it| age_of(it) == *age).and_then(|it| it.last());
                let written_at = top.and_then(|it| self.objects.last_written_at(&it.key(program)));
                written_at.is_some_and(|at| at < since)
            };
            led_to.retain(|age| *age <= newest_read || was_stored_before(age));
        }
        let deletion =
            Arc::<str>::from(format!("{host} gave up with `{}` at {:.3?}", keys[0], now()));
        for layers in needed {
            let top = age_of(&layers);
            if led_to.remove(&top) && !self.has_been_read(program, &layers) {
                violate(format!(
                    "deletion without proof: the saved {top:?} needed what {deletion}"
                ));
            }
        }
        self.unproved.lock().extend(led_to.into_iter().map(|it| ((program, it), deletion.clone())));
    }

    /// A leader may save a checkpoint long after it was reported.
    pub(super) fn judge_saved_since(&self) {
        if self.unproved.lock().is_empty() {
            return;
        }
        for (program, history) in self.histories_that_need_layers() {
            let layers = &history.latest.checkpoint.layers;
            let top = age_of(layers);
            let Some(deletion) = self.unproved.lock().remove(&(program, top)) else { continue };
            if self.chains(program, |end| end == top).is_empty()
                && !self.has_been_read(program, layers)
            {
                violate(format!(
                    "deletion without proof: {top:?} was then saved, and needed what {deletion}"
                ));
            }
        }
    }

    /// The captures to which those files led, together with the other sound files on their disk.
    fn captures_beyond(&self, host: Host, program: ProgramId, keys: &[String]) -> BTreeSet<Age> {
        let mut files =
            files_of(program, self.cache_disk(host).kept_keys().into_iter().chain(keys.to_vec()));
        let whole = ends_of_chains(&files, &[]);
        let parts = keys.iter().filter_map(|key| ages_of_part(key));
        let parts = parts.filter(|(_, after)| after.is_none_or(|it| whole.contains_key(&it)));
        files.retain(|(key, _)| ages_of_part(key).is_some_and(|(_, after)| after.is_some()));
        ends_of_chains(&files, &Vec::from_iter(parts.map(|(top, _)| (top, None))))
            .into_keys()
            .collect()
    }

    /// The captures to which some disk's files lead, if one that holds any of the same captures as `keys` counts
    /// only once it is synced.
    fn captures_left(&self, program: ProgramId, keys: &[String]) -> BTreeSet<Age> {
        let gone = Vec::from_iter(keys.iter().filter_map(|key| ages_of_part(key)));
        let overlaps = |key: &str| {
            let is_apart = |(top, after): (Age, Option<Age>)| {
                gone.iter()
                    .all(|&(its_top, its_after)| Some(top) <= its_after || Some(its_top) <= after)
            };
            !ages_of_part(key).is_some_and(is_apart)
        };
        let left_on = |host| {
            let files = self.cache_disk(host).presumed_files().into_iter();
            let files = files.filter(|(key, is_synced)| *is_synced || !overlaps(key));
            ends_of_chains(&files_of(program, files.map(|it| it.0)), &[]).into_keys()
        };
        self.all(Host::Executor).into_iter().flat_map(left_on).collect()
    }

    /// Its latest, and those that its forks begin with. A program can do without its fallback.
    fn needed_checkpoints(&self, program: ProgramId) -> Vec<Vec<Layer>> {
        let needed =
            self.histories_that_need_layers().into_iter().filter_map(|(id, history)| match history
                .latest
                .parent
            {
                Some(parent) => (parent.id == program).then_some(parent.checkpoint.layers),
                None => (id == program).then_some(history.latest.checkpoint.layers),
            });
        needed.collect()
    }

    /// Until its second checkpoint, a program can be rebuilt from the journal alone.
    fn histories_that_need_layers(&self) -> Vec<(ProgramId, History)> {
        let needs_layers = |it: &Lineage| !it.checkpoint.layers.is_empty() || it.parent.is_some();
        let mut all = self.histories();
        all.retain(|(_, history)| history.lineages().all(needs_layers));
        all
    }

    /// By anybody but their writer's read-back.
    fn has_been_read(&self, program: ProgramId, layers: &[Layer]) -> bool {
        layers.iter().all(|it| self.objects.seen_sound_at(&it.key(program)) > Duration::ZERO)
    }
}

fn age_of(layers: &[Layer]) -> Age {
    layers.last().map(|top| (top.epoch.0, top.serial)).unwrap_or_default()
}

fn files_of(program: ProgramId, keys: impl IntoIterator<Item = String>) -> Vec<(String, Duration)> {
    let prefix = program.prefix();
    keys.into_iter().filter(|it| it.starts_with(&prefix)).map(|it| (it, Duration::ZERO)).collect()
}
