//! The one deleter of an executor's good files, and the proofs that it takes.
//!
//! Only the functions here can make a [`Spare`]. Each first does the slow part, which is a sync or a reading, and
//! then looks at the chain again. Its caller deletes without waiting in between.

use std::collections::BTreeSet;

use driftwood_checkpoint::Cache;
use driftwood_protocol::audit::Object;
use driftwood_protocol::feed::Label;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Layer, ModuleHash, ProgramId};

use super::held::{Duty, Held};
use super::{Entry, Holders, RelyOn, part};
use crate::layers::{LayerError, Layers};

/// Proof that nothing which is to be kept needs these files.
#[must_use]
pub struct Spare<'a> {
    cache: &'a Cache,
    keys: Vec<String>,
}

impl<'a> Spare<'a> {
    pub fn delete(self) {
        #[expect(clippy::disallowed_methods, reason = "this is the one deleter")]
        self.cache.discard(self.keys);
    }

    /// The files that a chain does not need, once those that it does need would outlast a power cut.
    pub(super) async fn replaced(holders: &'a Holders, program: ProgramId) -> Option<Self> {
        let (cache, key) = (&holders.layers.cache, |label| part::key(program, label));
        let (before, copies) = {
            let mut book = holders.shared.book.lock();
            let held = &mut book.entries.get_mut(&program)?.held;
            (held.files()?, unneeded_copies(program, held))
        };
        if before.unneeded.is_empty() && copies.is_empty() {
            return None;
        }
        if !Safeguard::SyncBeforeDrop.is_disabled() {
            holders.sync_files(program, &before.needed).await.then_some(())?;
        }
        holders.change(program, |entry| {
            let (now, held) = (entry.held.files()?, &mut entry.held);
            let remains = |it: &Label| now.needed.contains(it) || now.unneeded.contains(it);
            before.needed.iter().all(remains).then_some(())?;
            let files =
                Vec::from_iter(before.unneeded.iter().filter(|it| now.unneeded.contains(it)));
            let mut keys = unneeded_copies(program, held);
            keys.retain(|it| copies.contains(it));
            held.copies.retain(|it| !keys.contains(it));
            files.iter().for_each(|label| held.chain.remove_file(label));
            keys.extend(files.into_iter().map(key));
            Some(Self { cache, keys })
        })
    }

    /// The files up to the stored checkpoint, once every byte has been read in the store of each checkpoint that
    /// they may be needed for. Nothing if there are none, or if the store cannot stand in for them.
    pub(super) async fn stored(
        holders: &'a Holders,
        program: ProgramId,
    ) -> Result<Option<Self>, LayerError> {
        let (stand_ins, top, files, has_copies) = holders.look(program, |held| {
            let top = held.chain.stored_top();
            let files = held.chain.parts().iter().filter(|part| part.is_on_disk());
            let files = files.map(|part| part.label).filter(|it| Some(it.top) <= top);
            (stand_ins(held), top, Vec::from_iter(files), !held.copies.is_empty())
        });
        let Some(read) = stand_ins.filter(|_| top.is_some() && (has_copies || !files.is_empty()))
        else {
            return Ok(None);
        };
        let mut proof = holders.proof(program);
        for layers in &read {
            proof.cover_checkpoint(layers, RelyOn::Store).await?;
        }
        // A checkpoint that has been stored meanwhile builds on those, and its writer has read it back.
        let is_covered = |it: &Vec<Layer>| read.contains(it) || it.last().map(Layer::moment) > top;
        let copies = holders.change(program, |entry| {
            let all = self::stand_ins(&entry.held)?;
            all.iter().all(is_covered).then(|| std::mem::take(&mut entry.held.copies))
        });
        Ok(copies.map(|mut keys| {
            files.iter().for_each(|label| holders.forget_file(program, label));
            keys.extend(files.iter().map(|label| part::key(program, label)));
            Self { cache: &holders.layers.cache, keys }
        }))
    }

    /// All files of a program that it has no duty to. The proof is the leader's, whose audit has had the other
    /// copies read before it sent `Order::Discard`.
    pub(super) fn discarded(holders: &'a Holders, program: ProgramId) -> Option<Self> {
        let (mut book, cache) = (holders.shared.book.lock(), &holders.layers.cache);
        // A replica is no duty, and may take minutes to get what it would lose.
        let is_used =
            |it: &Entry| !matches!(it.held.duty, Duty::None) || it.replica.strong_count() > 0;
        if book.entries.get(&program).is_some_and(|it| is_used(it)) {
            return None;
        }
        book.entries.remove(&program);
        Some(Self { cache, keys: cache.keys_under(&program.prefix()) })
    }

    /// The modules that a leader's whole list lacks, if that leader has custody of the store.
    pub fn unlisted_modules<'m>(
        Layers { cache, .. }: &'a Layers,
        listed: impl Iterator<Item = &'m ModuleHash>,
    ) -> Option<Self> {
        let (listed, mut keys) =
            (BTreeSet::from_iter(listed.map(ModuleHash::key)), cache.keys_under("modules/"));
        keys.retain(|key| !listed.contains(key));
        cache.store().has_custody().then_some(Self { cache, keys })
    }

    /// A module, once every byte of the store's copy has been read.
    pub async fn stored_module(
        Layers { cache, auditor, .. }: &'a Layers,
        module: &ModuleHash,
    ) -> Option<Self> {
        let object = Object::Module(module.clone());
        let read = auditor.read_stored(&object).await;
        let (key, _) = read.inspect_err(|error| auditor.report_if_damaged(&object, error)).ok()?;
        // One under an old key is about to be overwritten, which needs another copy.
        (!cache.store().keys().is_old(key)).then(|| Self { cache, keys: vec![module.key()] })
    }
}

/// The checkpoints that the store must have before files go.
fn stand_ins(Held { chain, duty, .. }: &Held) -> Option<BTreeSet<Vec<Layer>>> {
    // The list of a former holder is no longer kept up, so the controller decides.
    let list = chain.outline.keep.as_ref().filter(|_| !matches!(duty, Duty::None));
    let required = list.filter(|it| !it.keeps_drafts())?.required().map(|it| &it.layers);
    Some(required.chain([&chain.outline.stored]).cloned().collect())
}

/// The copies of stored layers that no checkpoint needs, since it lacks them or parts have replaced them.
fn unneeded_copies(program: ProgramId, Held { chain, copies, .. }: &Held) -> Vec<String> {
    let paths = chain.lasting_paths(&[]);
    let checkpoints = chain.kept().map(|it| &it.layers).chain([&chain.outline.stored]);
    let unheld =
        checkpoints.filter(|it| it.last().is_some_and(|top| !paths.contains(top.moment())));
    let needed = BTreeSet::from_iter(unheld.flatten().map(|layer| layer.key(program)));
    copies.iter().filter(|key| !needed.contains(*key)).cloned().collect()
}
