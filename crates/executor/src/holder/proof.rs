//! The proof on which a copy of a program is given up: that the program can be rebuilt without that copy.
//!
//! Only a reading of every byte counts, and only one that is made after the decision to drop. What was read
//! earlier may have gone bad since, and drafts in memory go with their process.

use driftwood_protocol::audit::{Object, OwnCopy};
use driftwood_protocol::feed::Label;
use driftwood_protocol::holding::Moment;
use driftwood_protocol::keep::Reason::{Fallback, Latest, Pending, Reported};
use driftwood_protocol::{Layer, ProgramId};

use super::Holders;
use super::part::{self, Part};
use crate::layers::LayerError;

/// The copies that are to stay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RelyOn {
    Files,
    Store,
    /// On the store for whatever the files lack.
    Both,
}

/// The readings for one drop.
pub struct Proof<'a> {
    holders: &'a Holders,
    program: ProgramId,
    /// The files, and the stored layers, that have been found sound.
    read: Vec<(Label, Option<Layer>)>,
}

impl Holders {
    pub fn proof(&self, program: ProgramId) -> Proof<'_> {
        Proof { holders: self, program, read: Vec::new() }
    }

    /// Returns whether these files would outlast a power cut.
    pub(super) async fn sync_files(&self, program: ProgramId, files: &[Label]) -> bool {
        self.layers.cache.sync(&Vec::from_iter(files.iter().map(|it| part::key(program, it)))).await
    }

    /// Whether its files lead to a capture that `will_do`. Another copy may go on that word, so they are synced too.
    pub async fn own_copy(&self, program: ProgramId, will_do: impl Fn(Moment) -> bool) -> OwnCopy {
        let paths = self.look(program, |held| held.chain.lasting_paths(&[]));
        if let Some(top) = paths.moments().rfind(|it| will_do(*it))
            && self.proof(program).cover(top, &[], RelyOn::Files).await.is_ok()
            && self.sync_way_to(program, top).await
        {
            return OwnCopy::Verified;
        }
        match self.shared.book.lock().entries.get(&program) {
            Some(entry) if entry.is_out_of_room => OwnCopy::NoRoom,
            _ => OwnCopy::Unknown,
        }
    }

    async fn sync_way_to(&self, program: ProgramId, top: Moment) -> bool {
        let Some(path) = self.look(program, |held| held.chain.lasting_paths(&[])).to(top) else {
            return false;
        };
        self.sync_files(program, &Vec::from_iter(path.iter().map(|part| part.label))).await
    }
}

impl Proof<'_> {
    /// Reads all that is needed to rebuild the capture `top`, which is that of `stored` or builds on it.
    /// Damage in the store is reported, and a damaged file is forgotten.
    pub async fn cover(
        &mut self,
        top: Moment,
        stored: &[Layer],
        rely_on: RelyOn,
    ) -> Result<(), LayerError> {
        let (holders, program) = (self.holders, self.program);
        let stored = if rely_on == RelyOn::Files { &[] } else { stored };
        let unread = loop {
            let mut path = match rely_on {
                RelyOn::Store => Some(Vec::from_iter(Part::stored(stored)))
                    .filter(|_| stored.last().map(Layer::moment) == Some(top)),
                _ => holders.look(program, |held| held.chain.lasting_paths(stored)).to(top),
            }
            .ok_or(LayerError::NotHeld)?;
            path.retain(|part| !self.read.contains(&(part.label, part.stored_layer())));
            match holders.verify_parts(program, &path).await {
                Err(LayerError::Replaced) => {}
                verified => break verified.map(|()| path)?,
            }
        };
        for part in unread {
            if let Some(layer) = part.stored_layer() {
                holders.layers.auditor.check_stored(&Object::Layer(program, layer)).await?;
            }
            self.read.push((part.label, part.stored_layer()));
        }
        Ok(())
    }

    /// The same for a checkpoint. One with no layers is the module's initial state.
    pub async fn cover_checkpoint(
        &mut self,
        layers: &[Layer],
        rely_on: RelyOn,
    ) -> Result<(), LayerError> {
        match layers.last() {
            Some(top) => self.cover(top.moment(), layers, rely_on).await,
            None => Ok(()),
        }
    }

    /// Whether the next owner of a program that runs here could rebuild it. That one starts from the saved
    /// history, which may by then begin with any checkpoint that has been reported.
    pub async fn covers_saved_history(&mut self) -> bool {
        let list = self.holders.look(self.program, |held| held.chain.outline.keep.clone());
        let Some(list) = list else { return false };
        for kept in list.kept_for(&[Pending, Reported]) {
            if self.cover_checkpoint(&kept.layers, RelyOn::Both).await.is_err() {
                return false;
            }
        }
        for kept in list.kept_for(&[Latest, Fallback]) {
            if self.cover_checkpoint(&kept.layers, RelyOn::Both).await.is_ok() {
                return true;
            }
        }
        let paths = self.holders.look(self.program, |held| held.chain.lasting_paths(&[]));
        let Some(draft) = paths.moments().next_back().filter(|_| list.keeps_drafts()) else {
            return false;
        };
        self.cover(draft, &[], RelyOn::Files).await.is_ok()
    }
}
