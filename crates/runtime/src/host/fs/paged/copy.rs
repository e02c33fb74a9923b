//! The host's end of `driftwood cp`.

use driftwood_protocol::copy::{BATCH_BYTES, Change, Found, ITEM_BYTES, MODE_COOKIE, Piece};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{AFTER_DOTS, Error, Kind, NameError, Open, Operations, Paged};

/// A write is repeated within seconds, and each `cp` has one under way.
const WRITES_REMEMBERED: usize = 256;

/// Where a file's pieces are until the last has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gathering {
    /// In an ordinary file beside its path. Only journals of levels 2 to 4 have that.
    UnderHiddenName,
    /// In a [partial file](super::partial).
    Unnamed,
}

/// Why a change was not made.
pub(super) enum Failure {
    Files(NameError),
    /// The pieces before this one are not there.
    Interrupted,
}

impl<E: Into<NameError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Files(error.into())
    }
}

impl Paged {
    /// What is at the first of `wanted`, and at as many more as fit in a reply.
    pub fn copy_out(&self, wanted: &[(String, u64)]) -> Result<Vec<Found>, String> {
        let (mut found, mut room) = (Vec::new(), BATCH_BYTES);
        for (path, from) in wanted {
            let Some(rest @ 1..) = room.checked_sub(ITEM_BYTES) else { break };
            room = rest;
            found.push(
                self.find(path, *from, &mut room).map_err(|why| complaint(path, why.into()))?,
            );
        }
        Ok(found)
    }

    /// Makes the changes of the request `id`, and remembers how that went. Returns whether any has put something
    /// in place.
    pub fn copy_in<'a>(
        &mut self,
        id: u64,
        changes: &'a [(String, Change)],
        gathering: Gathering,
        now: u64,
    ) -> Vec<&'a (String, Change)> {
        let mut placed = Vec::new();
        let failure = changes.iter().find_map(|one @ (path, change)| {
            let made = self.make_change(path, change, gathering, now);
            made.map(|is_placed| placed.extend(is_placed.then_some(one)))
                .err()
                .map(|why| complaint(path, why))
        });
        // It is none of the guest's doing.
        self.take_workspace_change();
        self.copies.push_front((id, failure));
        self.copies.truncate(WRITES_REMEMBERED);
        placed
    }

    /// How the request `id` went, if it has been carried out.
    pub fn copied_in(&self, id: u64) -> Option<Result<(), String>> {
        let (_, failure) = self.copies.iter().find(|(own, _)| *own == id)?;
        Some(failure.clone().map_or(Ok(()), Err))
    }

    /// The id of the last write, or 0.
    pub fn last_copy(&self) -> u64 {
        self.copies.front().map_or(0, |(id, _)| *id)
    }

    /// Whether there may have been writes that [`Self::copied_in`] does not know of.
    pub fn has_forgotten_copies(&self) -> bool {
        self.copies.len() >= WRITES_REMEMBERED
    }

    fn find(&self, path: &str, from: u64, room: &mut usize) -> Result<Found, Error> {
        let found = match self.walk().resolve(self.root, path, false) {
            Err(Error::NotFound | Error::NotDirectory) => return Ok(Found::Nothing),
            found => found?,
        };
        let (inode, size, mode) = (found.inode, found.size, found.mode);
        Ok(match found.kind {
            Kind::Symlink => {
                let target = self.read_link(inode)?;
                *room = room.saturating_sub(target.len());
                Found::Symlink(target.to_owned())
            }
            Kind::Directory if from == MODE_COOKIE && self.keeps_details() => Found::Mode(mode),
            Kind::Directory => {
                let mut names = Vec::new();
                for line in self.list(inode, from.max(AFTER_DOTS))? {
                    names.push(line.name.to_owned());
                    *room = room.saturating_sub(line.name.len() + size_of::<u16>());
                    if *room == 0 {
                        return Ok(Found::Directory(names, Some(line.cookie)));
                    }
                }
                Found::Directory(names, None)
            }
            Kind::File | Kind::Null => {
                let rest = usize::try_from(size.saturating_sub(from)).unwrap_or(usize::MAX);
                let mut bytes = vec![0; rest.min(*room)];
                *room -= self.read_at(inode, from, &mut bytes)?;
                let writes = self.node(inode).map_or(0, |node| node.version);
                let version = xxh3_64_with_seed(&writes.to_le_bytes(), inode.0);
                Found::File(Piece { version, size, mode, offset: from, bytes: bytes.into() })
            }
        })
    }

    /// Returns whether that is in place now.
    fn make_change(
        &mut self,
        path: &str,
        change: &Change,
        gathering: Gathering,
        now: u64,
    ) -> Result<bool, Failure> {
        let root = self.root;
        let place = self.walk().place(root, path)?;
        let dir = place.dir;
        let (name, is_whole) = match change {
            Change::Directory | Change::DirectoryWithMode(_) => {
                let exists = self
                    .walk()
                    .resolve(root, path, true)
                    .is_ok_and(|it| it.kind == Kind::Directory);
                if !exists {
                    self.create_directory(root, path, now)?;
                    if let Change::DirectoryWithMode(mode) = *change {
                        self.set_mode(self.lookup(root, path, false)?, mode, now)?;
                    }
                }
                return Ok(!exists);
            }
            Change::Symlink(target) => {
                (hidden_name(now), self.symlink(target, dir, &hidden_name(now), now).map(|()| true))
            }
            Change::Piece(piece) => {
                let name = hidden_name(piece.version);
                let is_whole = match gathering {
                    Gathering::UnderHiddenName => self.add_piece(dir, &name, piece, now),
                    Gathering::Unnamed => Ok(self.gather(place, piece, now)?),
                };
                (name, is_whole)
            }
        };
        let outcome = match is_whole {
            Ok(false) => return Ok(false),
            Ok(true) => self.rename((dir, &name), (root, path), now),
            Err(error) => Err(error.into()),
        };
        outcome.inspect_err(|_| _ = self.remove_file(dir, &name, now))?;
        Ok(true)
    }

    /// Returns whether the file is now whole. Its first piece takes room for all of it.
    fn add_piece(
        &mut self,
        dir: super::Inode,
        name: &str,
        piece: &Piece,
        now: u64,
    ) -> Result<bool, Error> {
        let how = Open { create: piece.offset == 0, write: true, ..Open::default() };
        let file = self.open(dir, name, how, now)?;
        self.close(file);
        self.set_len(file, piece.size, now)?;
        self.set_mode(file, piece.mode, now)?;
        self.write_at(file, piece.offset, &piece.bytes, now)?;
        Ok(piece.next().is_none())
    }
}

pub(super) fn hidden_name(version: u64) -> String {
    format!(".driftwood-cp-{version:016x}")
}

fn complaint(path: &str, failure: Failure) -> String {
    let Failure::Files(error) = failure else {
        return format!(
            "{path:.300}: its first part was dropped, after a long pause or for another copy; copy it again"
        );
    };
    let why = match error {
        NameError::Other(Error::NoSpace) => {
            "there is no room for it; `[workspace]` in driftwood.toml has the limits"
        }
        NameError::Other(Error::ReadOnly) => {
            "only /tmp and /workspace can be written to; a workspace needs `[workspace]` in driftwood.toml"
        }
        NameError::Other(Error::NotFound) => {
            "its directory does not exist; a workspace needs `[workspace]` in driftwood.toml"
        }
        NameError::Other(Error::Exists | Error::NotDirectory) => {
            "a file is where a directory should be"
        }
        NameError::Other(Error::IsDirectory) => "it is a directory",
        other => other.errno(),
    };
    format!("{path:.300}: {why}")
}
