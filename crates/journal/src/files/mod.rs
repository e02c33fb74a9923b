//! Ledgers in a directory that processes on one machine share.
//!
//! ```text
//!   <log>-<index>/entries       the records (see `record`), then zeros up to a multiple of 256 KiB
//!                 acknowledged  how many are durable, and a copy of the first (see `acknowledged`)
//!                 offsets       where each durable record starts; never synced, so only a hint
//!                 open          empty; exists until the ledger is fenced
//!                 length        the number of entries, in decimal; exists once that is settled
//! ```
//!
//! There are no locks, because a stopped process would hold one for ever. Order does the work:
//!
//! ```text
//!   writer:  write ─▶ sync ─▶ `open` still there? ─▶ sync `acknowledged` ─▶ acknowledge
//!   fencer:  remove `open` ─▶ count the records ─▶ sync ─▶ publish `length`, unless it exists
//! ```
//!
//! If the writer saw `open`, its write came before the fencer's count. A deleted ledger has no
//! `open` either, so a fence is never forgotten. Without the second sync, damage to the last records
//! could not be told from a write that a power cut tore.
//!
//! Every step goes through a handle to the directory that has been seen to be the journal's. While
//! its disk is not mounted, the journal is unavailable, and nothing is put in the mount point.

mod acknowledged;
mod reader;
mod record;
mod writer;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_metadata::KnownDir;
use tempfile::NamedTempFile;

use self::reader::Reader;
use self::writer::Writer;
use crate::{Error, LedgerId, LedgerWriter, Ledgers};

const ENTRIES: &str = "entries";
const ACKNOWLEDGED: &str = "acknowledged";
const OFFSETS: &str = "offsets";
const OPEN: &str = "open";
const LENGTH: &str = "length";
/// The size of `entries` is set, which is atomic, before it is written to, and is a multiple of this.
/// So a file that has been cut short can be told from one that a power cut tore.
const SIZE_STEP_BYTES: u64 = 256 << 10;

/// Ledgers on the local disk: one copy, synced before it is acknowledged.
pub struct Files {
    root: Arc<KnownDir>,
}

impl Files {
    /// Uses the directory `root`, creating it if need be.
    pub fn open(root: impl Into<PathBuf>) -> Result<Self, Error> {
        let root = root.into();
        let root = std::path::absolute(&root).map_err(|error| describe("find", &root, &error))?;
        create_dir_durably(&root).map_err(|error| describe("create", &root, &error))?;
        Ok(Self { root: Arc::new(KnownDir::new(root)) })
    }

    fn path(&self, id: LedgerId) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    /// Runs `work` on the ledger's directory, on a thread that may block.
    async fn in_dir<T: Send + 'static>(
        &self,
        id: LedgerId,
        verb: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (root, dir) = (self.root.clone(), self.path(id));
        let task = tokio::task::spawn_blocking(move || {
            root.enter(|root| work(&root.join(id.to_string())))
        });
        task.await.map_err(io::Error::other).flatten().map_err(|e| describe(verb, &dir, &e))
    }
}

#[async_trait]
impl Ledgers for Files {
    async fn create(&self, id: LedgerId) -> Result<Box<dyn LedgerWriter>, Error> {
        let root = self.root.clone();
        let is_open = move || root.enter(|root| root.join(id.to_string()).join(OPEN).try_exists());
        Ok(Box::new(self.in_dir(id, "create", move |dir| Writer::create(dir, id, is_open)).await?))
    }

    fn require_marker(&self, name: &str) {
        self.root.require_marker(name);
    }

    async fn fence(&self, id: LedgerId) -> Result<u64, Error> {
        self.in_dir(id, "fence", fence).await
    }

    async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let read = |dir: &Path| match if_exists(Reader::open(dir))? {
            Some(reader) => reader.read(entries),
            None => Ok(Vec::new()),
        };
        self.in_dir(id, "read", read).await
    }

    async fn delete(&self, id: LedgerId) -> Result<(), Error> {
        self.in_dir(id, "delete", |dir| if_exists(fs::remove_dir_all(dir)).map(drop)).await
    }
}

fn fence(dir: &Path) -> io::Result<u64> {
    if_exists(fs::remove_file(dir.join(OPEN)))?;
    let path = dir.join(LENGTH);
    if !path.try_exists()? {
        let length = Reader::open(dir)?.count_and_sync()?;
        let mut staged = NamedTempFile::new_in(dir)?;
        write!(staged, "{length}")?;
        staged.as_file().sync_data()?;
        // The writer may squeeze in a record between two fencers' counts. The first to get here wins.
        match staged.persist_noclobber(&path) {
            Err(lost) if lost.error.kind() != ErrorKind::AlreadyExists => return Err(lost.error),
            _ => {}
        }
    }
    sync_dir(dir)?;
    fs::read_to_string(path)?.parse().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

fn create_dir_durably(dir: &Path) -> io::Result<()> {
    let Some(parent) = dir.parent() else { return Ok(()) };
    if !parent.try_exists()? {
        create_dir_durably(parent)?;
    }
    fs::create_dir_all(dir)?;
    sync_dir(parent)
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

fn if_exists<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn describe(verb: &str, path: &Path, error: &io::Error) -> Error {
    let message = format!("cannot {verb} {}: {error}", path.display());
    match error.kind() {
        ErrorKind::InvalidData => Error::Corrupt(message),
        _ => Error::Unavailable(message),
    }
}
