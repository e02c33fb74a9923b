//! The guest's files: a read-only bundle at `/`, and `/tmp` and `/workspace`, which it can change.
//!
//! No host file is behind any of it, so paths need no confinement: `..` stops at the root.
//!
//! ```text
//!   WASI adapters ─▶ Operations ─┬─ paged: paths and Linux's errors ─▶ volume: the layout ─▶ a second memory
//!                                └─ level_1: what 0.3.0 had, for the programs that it started
//! ```

mod bundle;
mod level_1;
mod node;
mod paged;
mod volume;

use std::sync::Arc;

use driftwood_image::{Corrupt, Image, Mode};
use driftwood_protocol::FileLimits;
use driftwood_protocol::copy::Change;

pub(crate) use self::bundle::Bundle;
pub use self::bundle::Files;
pub(crate) use self::node::{Inode, Kind, Metadata};
pub(crate) use self::paged::Gathering;
use self::paged::Paged;
pub(crate) use self::volume::Pages;
use super::Error;
use crate::format::{self, Convert, Malformed, convert, require, stored};

/// The number of the files' memory in a program's layers. The heap's is 0.
pub const FILES_MEMORY: usize = 1;

/// The quota charged for each directory entry, which bounds the number of empty files and links.
const ENTRY_BYTES: usize = 1024;

/// It passes [`Operations`] on to the kind of storage that the program has.
pub(crate) struct FileSystem {
    storage: Storage,
    tracking: Mode,
}

/// A replay begins with level 1's, and the journal says when a program that has not run leaves that.
enum Storage {
    Level1(level_1::FileSystem),
    Paged(Box<Paged>),
}

/// One line of a directory's listing.
pub(crate) struct Listed<'a> {
    /// Resumes the listing after this line.
    pub cookie: u64,
    pub name: &'a str,
    pub inode: Inode,
    pub kind: Kind,
}

pub(crate) type Listing<'a> = Box<dyn Iterator<Item = Listed<'a>> + 'a>;

/// The cookie of `..`, which comes after `.` and before all names.
pub(crate) const AFTER_DOTS: u64 = 2;

/// How to open a path, as in `open(2)`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Open {
    pub follow: bool,
    pub create: bool,
    pub exclusive: bool,
    pub truncate: bool,
    pub directory: bool,
    pub write: bool,
}

/// Why a node got no new name. A checkpoint can hold an [`Error`], and never one of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NameError {
    Other(Error),
    /// The two places are not both in `/tmp`, or both in `/workspace`.
    CrossDevice,
    Busy,
}

/// Defines [`Operations`], and a method of [`FileSystem`] for each. `&` stands for `&self`.
macro_rules! operations {
    ($($(#[$doc:meta])* fn $name:ident(&$($mutable:ident)?, $($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        /// What a guest can do. One that fails has changed nothing. `now` is the wall clock, in nanoseconds.
        trait Operations {
            $($(#[$doc])* fn $name(&$($mutable)? self, $($argument: $type),*) $(-> $result)?;)*
        }

        impl FileSystem {$(
            $(#[$doc])*
            pub fn $name(&$($mutable)? self, $($argument: $type),*) $(-> $result)? {
                match &$($mutable)? self.storage {
                    Storage::Level1(old) => old.$name($($argument),*),
                    Storage::Paged(paged) => paged.$name($($argument),*),
                }
            }
        )*}
    };
}

operations! {
    fn lookup(&, from: Inode, path: &str, follow: bool) -> Result<Inode, Error>;
    fn metadata(&, inode: Inode) -> Result<Metadata, Error>;
    fn read_link(&, inode: Inode) -> Result<&str, Error>;
    /// The entries of `dir` after `cookie`, starting with `.` and `..` when that is zero.
    fn list(&, dir: Inode, cookie: u64) -> Result<Listing<'_>, Error>;
    fn read_at(&, inode: Inode, offset: u64, out: &mut [u8]) -> Result<usize, Error>;

    /// Writes all of `data`, or none.
    fn write_at(&mut, inode: Inode, offset: u64, data: &[u8], now: u64) -> Result<usize, Error>;
    fn set_len(&mut, inode: Inode, len: u64, now: u64) -> Result<(), Error>;
    fn set_times(&mut, inode: Inode, accessed: Option<u64>, modified: Option<u64>, now: u64) -> Result<(), Error>;
    fn set_mode(&mut, inode: Inode, mode: u16, now: u64) -> Result<(), Error>;
    /// Only with [details](FileSystem::keeps_details). An id of 2³² − 1 or more leaves that one as it is.
    fn set_owner(&mut, inode: Inode, user: u64, group: u64, now: u64) -> Result<(), Error>;

    /// Returns a handle, to be given to [`Self::close`].
    fn open(&mut, from: Inode, path: &str, how: Open, now: u64) -> Result<Inode, Error>;
    fn close(&mut, inode: Inode);

    fn create_directory(&mut, from: Inode, path: &str, now: u64) -> Result<(), Error>;
    fn symlink(&mut, target: &str, from: Inode, path: &str, now: u64) -> Result<(), Error>;
    fn link(&mut, inode: Inode, from: Inode, path: &str, now: u64) -> Result<(), NameError>;
    fn rename(&mut, old: (Inode, &str), new: (Inode, &str), now: u64) -> Result<(), NameError>;
    fn remove_file(&mut, from: Inode, path: &str, now: u64) -> Result<(), Error>;
    fn remove_directory(&mut, from: Inode, path: &str, now: u64) -> Result<(), Error>;

    /// Supplies the bundle, which a checkpoint leaves out.
    fn mount(&mut, bundle: Arc<Bundle>);
    /// Takes the next piece of an [export](FileSystem::export). With the last, that becomes `/tmp`,
    /// which must be empty.
    fn import(&mut, piece: &[u8], more: bool) -> Result<(), Malformed>;
}

impl FileSystem {
    pub fn new(bundle: Arc<Bundle>) -> Self {
        Self {
            storage: Storage::Level1(level_1::FileSystem::new(bundle)),
            tracking: Mode::default(),
        }
    }

    /// Says how its memory is to be tracked, and gives it what the checkpoint has of that.
    pub fn attach(&mut self, tracking: Mode, checkpoint: Option<&Image>) -> Result<(), Corrupt> {
        self.tracking = tracking;
        if let Storage::Paged(paged) = &mut self.storage {
            let image = checkpoint.and_then(|image| image.of_memory(FILES_MEMORY));
            paged.pages_mut().attach(image.as_ref(), tracking)?;
        }
        Ok(())
    }

    /// Gives code that has not run its predecessor's paged files, and none of the handles.
    pub fn inherit(&mut self, predecessor: Self) {
        if let (Storage::Level1(unused), Storage::Paged(mut paged)) =
            (&self.storage, predecessor.storage)
        {
            paged.mount(unused.bundle());
            paged.close_all();
            paged.root = Inode::ROOT;
            self.storage = Storage::Paged(paged);
        }
        self.tracking = predecessor.tracking;
    }

    /// Whether a record must give it `limits`. A guest that has seen level 1's files keeps those.
    pub fn lacks(&self, limits: FileLimits, has_run: bool) -> bool {
        match &self.storage {
            Storage::Level1(old) => !has_run && old.is_unused(),
            Storage::Paged(paged) => paged.limits != limits,
        }
    }

    pub(super) fn set_limits(&mut self, limits: FileLimits) -> Result<(), Malformed> {
        require(limits.are_possible(), "its files may be larger than any can be")?;
        match &mut self.storage {
            Storage::Level1(old) => {
                require(old.is_unused(), "/tmp is in use")?;
                self.storage =
                    Storage::Paged(Paged::new(old.bundle(), limits, self.tracking).into());
            }
            Storage::Paged(paged) => paged.limits = limits,
        }
        Ok(())
    }

    pub(super) fn keep_details(&mut self) -> Result<(), Malformed> {
        let Storage::Paged(paged) = &mut self.storage else {
            return Err(Malformed("level 1's /tmp has no details"));
        };
        paged.keep_details();
        Ok(())
    }

    /// Whether the journal has had the record `FileDetails`.
    pub fn keeps_details(&self) -> bool {
        self.paged().is_some_and(Paged::keeps_details)
    }

    /// Level 1's `/tmp`, encoded, unless it is empty. Paged files pass to new code in a checkpoint.
    pub fn export(&self) -> Vec<u8> {
        match &self.storage {
            Storage::Level1(old) => old.export(),
            Storage::Paged(_) => Vec::new(),
        }
    }

    /// Makes `/` a directory that shares `/tmp`'s quota, in place of the bundle's. TypeScript may write anywhere.
    pub fn enter_own_root(&mut self) {
        if let Storage::Paged(paged) = &mut self.storage {
            paged.root = Inode::OWN_ROOT;
        }
    }

    /// Whether the guest has changed its workspace since this was last asked.
    pub(super) fn take_workspace_change(&mut self) -> bool {
        if let Storage::Paged(paged) = &mut self.storage {
            paged.take_workspace_change()
        } else {
            false
        }
    }

    /// The same for `/tmp`.
    pub(super) fn take_tmp_change(&mut self) -> bool {
        if let Storage::Paged(paged) = &mut self.storage { paged.take_tmp_change() } else { false }
    }

    /// Whether its memory holds any file.
    pub fn has_paged_files(&self) -> bool {
        self.paged().is_some_and(|paged| !paged.is_empty())
    }

    /// How much of its memory is in use.
    pub fn paged_bytes(&self) -> usize {
        self.paged().map_or(0, Paged::allocated_bytes)
    }

    pub fn paged(&self) -> Option<&Paged> {
        if let Storage::Paged(paged) = &self.storage { Some(paged) } else { None }
    }

    /// Returns those that have put something in place.
    pub(super) fn copy_in<'a>(
        &mut self,
        id: u64,
        changes: &'a [(String, Change)],
        gathering: Gathering,
        now: u64,
    ) -> Result<Vec<&'a (String, Change)>, Malformed> {
        let Storage::Paged(paged) = &mut self.storage else {
            return Err(Malformed("nothing is copied into level 1's /tmp"));
        };
        Ok(paged.copy_in(id, changes, gathering, now))
    }

    pub(super) fn drop_partial_file(&mut self, version: u64) {
        if let Storage::Paged(paged) = &mut self.storage {
            paged.abandon_partial_file(version);
        }
    }

    pub(super) fn store_partial_files(&self) -> Vec<stored::PartialFile> {
        self.paged().map(|it| it.partial_files.store()).unwrap_or_default()
    }

    pub(super) fn load_partial_files(
        &mut self,
        files: Vec<stored::PartialFile>,
    ) -> Result<(), Malformed> {
        if let Storage::Paged(paged) = &mut self.storage {
            paged.partial_files = Convert::load(files)?;
        }
        Ok(())
    }

    pub fn pages(&mut self) -> Option<&mut Pages> {
        match &mut self.storage {
            Storage::Level1(_) => None,
            Storage::Paged(paged) => Some(paged.pages_mut()),
        }
    }
}

/// Those of a record of `cp`.
pub(crate) fn decode_changes(bytes: &[u8]) -> Result<Vec<(String, Change)>, Malformed> {
    Vec::load(format::decode_whole::<Vec<(String, stored::Change)>>(bytes)?)
}

impl From<Error> for NameError {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl NameError {
    /// The name of Linux's `errno`.
    pub fn errno(self) -> &'static str {
        match self {
            Self::CrossDevice => "EXDEV",
            Self::Busy => "EBUSY",
            Self::Other(Error::NoSpace) => "ENOSPC",
            Self::Other(Error::NotFound) => "ENOENT",
            Self::Other(Error::Exists) => "EEXIST",
            Self::Other(Error::NotDirectory) => "ENOTDIR",
            Self::Other(Error::IsDirectory) => "EISDIR",
            Self::Other(Error::NotEmpty) => "ENOTEMPTY",
            Self::Other(Error::NameTooLong) => "ENAMETOOLONG",
            Self::Other(Error::Loop) => "ELOOP",
            Self::Other(Error::ReadOnly) => "EROFS",
            Self::Other(Error::Forbidden) => "EPERM",
            Self::Other(_) => "EINVAL",
        }
    }
}

convert!(struct FileSystem as stored::WritableFiles { storage } without { tracking });

impl Convert<stored::Storage> for Storage {
    fn store(&self) -> stored::Storage {
        match self {
            Self::Level1(old) => stored::Storage::Level1(old.store()),
            Self::Paged(paged) if paged.keeps_details() => stored::Storage::Detailed(paged.store()),
            Self::Paged(paged) => stored::Storage::Paged(paged.store()),
        }
    }

    fn load(stored: stored::Storage) -> Result<Self, Malformed> {
        Ok(match stored {
            stored::Storage::Level1(old) => Self::Level1(Convert::load(old)?),
            stored::Storage::Paged(paged) => Self::Paged(Convert::load(paged)?),
            stored::Storage::Detailed(paged) => {
                let mut paged = Box::<Paged>::load(paged)?;
                paged.keep_details();
                Self::Paged(paged)
            }
        })
    }
}
