//! Files that `driftwood cp` has sent only a part of. They have room, but no name, so the guest cannot see them.

use driftwood_protocol::copy::Piece;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::copy::{Failure, hidden_name};
use super::paths::Place;
use super::{Error, Inode, Kind, Operations, Paged};
use crate::format::{convert, stored};

/// Bounds the host's state. Each `cp` has one at a time.
const PARTIAL_FILES_MAX: usize = 1_024;
/// A file that has had no piece for so long gives way to one that needs its room.
const GIVES_WAY_AFTER_NS: u64 = 5_000_000_000;

pub(in crate::host::fs) struct PartialFile {
    version: u64,
    /// A hash of the directory and the name that it is to have.
    target: u64,
    inode: Inode,
    /// Where its next piece begins.
    filled: u64,
    /// When its last piece came, by the wall clock.
    heard_at: u64,
}

impl Paged {
    /// The version of the one that has waited longest for a piece, and since when.
    pub fn oldest_partial_file(&self) -> Option<(u64, u64)> {
        self.partial_files.first().map(|it| (it.version, it.heard_at))
    }

    pub fn abandon_partial_file(&mut self, version: u64) {
        self.drop_partial_files(|it| it.version == version);
        // It is none of the guest's doing.
        self.take_workspace_change();
        self.take_tmp_change();
    }

    /// Returns whether the file is now whole. It then has its [`hidden_name`] in that directory, to be renamed.
    pub(super) fn gather(
        &mut self,
        place: Place<'_>,
        piece: &Piece,
        now: u64,
    ) -> Result<bool, Failure> {
        let outcome = self.try_to_gather(place, piece, now);
        outcome.inspect_err(|_| self.drop_partial_files(|it| it.version == piece.version))
    }

    fn try_to_gather(
        &mut self,
        place: Place<'_>,
        piece: &Piece,
        now: u64,
    ) -> Result<bool, Failure> {
        let target = xxh3_64_with_seed(place.name.as_bytes(), place.dir.0);
        if piece.offset == 0 {
            self.begin_partial_file(place.dir, target, piece, now)?;
        }
        let is_next = |it: &PartialFile| {
            (it.version, it.target, it.filled) == (piece.version, target, piece.offset)
        };
        let index = self.partial_files.iter().position(is_next).ok_or(Failure::Interrupted)?;
        let inode = self.partial_files[index].inode;
        if self.writable(inode)?.size != piece.size {
            return Err(Failure::Interrupted);
        }
        self.write_at(inode, piece.offset, &piece.bytes, now)?;
        if let Some(filled) = piece.next() {
            let file = self.partial_files.remove(index);
            self.partial_files.push(PartialFile { filled, heard_at: now, ..file });
            return Ok(false);
        }
        let name = hidden_name(piece.version);
        let (dir, _) = self.vacancy(place.dir, &name, Kind::File)?;
        self.volume.insert(dir, name.as_bytes(), inode, now);
        self.partial_files.remove(index);
        Ok(true)
    }

    /// Takes room for all of it.
    fn begin_partial_file(
        &mut self,
        dir: Inode,
        target: u64,
        piece: &Piece,
        now: u64,
    ) -> Result<(), Error> {
        let (dir, version) = (self.writable(dir)?, piece.version);
        self.drop_partial_files(|it| it.version == version);
        let bytes = dir.area.charge_for(piece.size).saturating_add(super::NAME_CHARGE);
        let room = dir.area.of(&mut self.limits).saturating_sub(*dir.area.of(&mut self.used));
        if bytes > room || self.partial_files.len() >= PARTIAL_FILES_MAX {
            self.drop_partial_files(|it| {
                it.target == target || now.saturating_sub(it.heard_at) >= GIVES_WAY_AFTER_NS
            });
        }
        if self.partial_files.len() >= PARTIAL_FILES_MAX {
            return Err(Error::NoSpace);
        }
        let inode = self.create_unnamed(dir, Kind::File, &[], now)?.inode;
        self.partial_files.push(PartialFile { version, target, inode, filled: 0, heard_at: now });
        self.set_len(inode, piece.size, now)?;
        self.set_mode(inode, piece.mode, now)
    }

    fn drop_partial_files(&mut self, is_dropped: impl Fn(&PartialFile) -> bool) {
        for file in Vec::from_iter(self.partial_files.extract_if(.., |it| is_dropped(it))) {
            self.node(file.inode).into_iter().for_each(|node| self.free(node));
        }
    }
}

convert!(struct PartialFile as stored::PartialFile { version, target, inode, filled, heard_at });
