//! The embedded backend: one directory, shared by the processes of one machine, with no locks.
//!
//! A process may be frozen at any instruction, and one frozen with a lock would stop the cluster.
//! So the store is a sequence of immutable files, and the file system's atomic create-if-absent
//! decides who wrote each:
//!
//! ```text
//! commits/N      the Nth change; linked into place complete and synced
//! snapshots/N    the whole table after N commits
//! acknowledged/N empty; made and synced once commit N is durable, before anyone is told of that
//! scratch/       files being written
//! ```
//!
//! Deleting old commits frees their names, and a process that was paused meanwhile could take a
//! freed name for the end of the sequence. So commits are deleted only up to the *horizon*, which
//! the newest snapshot determines and which never moves back. Whoever has looked at a commit's name
//! checks afterwards that it is still above the horizon.
//!
//! A file that has been lost would look like the end of the sequence too. So a reader first notes how
//! many commits there are sure to be, and reports the one that keeps it from getting that far.

mod known_dir;
mod numbered_dir;

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use async_trait::async_trait;
use parking_lot::Mutex;

pub use self::known_dir::{KnownDir, directory_id};
use self::numbered_dir::{NumberedDir, Staged};
use crate::op::{validate_commit, validate_key};
use crate::table::Table;
use crate::{Error, Metadata, Op, Version, Versioned};

/// How many commits lie between snapshots, and between the newest snapshot and the horizon.
const SNAPSHOT_EVERY: u64 = 128;

/// A store in a local directory.
#[derive(Clone, Debug)]
pub struct Files {
    dir: Arc<KnownDir>,
    table: Arc<Mutex<Table>>,
    /// Callers queue here, so that a slow disk holds one blocking thread and not one each.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Files {
    /// Opens the store in `dir`, creating it if need be.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let known = KnownDir::new(dir.to_owned());
        create(dir).and_then(|()| known.enter(|_| Ok(()))).map_err(|error| {
            Error::Unavailable(format!("cannot open {}: {error}", dir.display()))
        })?;
        Ok(Self { dir: Arc::new(known), table: Arc::default(), turn: Arc::default() })
    }

    /// Reads the whole store, so that a node names a lost or corrupt file when it starts.
    pub(crate) fn verified(self) -> Result<Self, Error> {
        let read = self.enter(|replica| replica.catch_up().map(drop));
        read.map(|()| self).map_err(|error| Error::Unavailable(error.to_string()))
    }

    fn enter<T>(&self, work: impl FnOnce(&mut Replica) -> io::Result<T>) -> io::Result<T> {
        self.dir.enter(|dir| work(&mut Replica::new(dir, &mut self.table.lock())))
    }

    async fn with_replica<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replica) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let turn = self.turn.clone().lock_owned().await;
        let this = self.clone();
        let outcome = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            this.enter(work)
        });
        outcome
            .await
            .map_err(io::Error::other)
            .flatten()
            .map_err(|error| Error::Unavailable(error.to_string()))
    }
}

#[async_trait]
impl Metadata for Files {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        validate_key(key)?;
        let key = key.to_owned();
        self.with_replica(move |replica| Ok(replica.catch_up()?.get(&key))).await
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        validate_key(dir)?;
        let dir = dir.to_owned();
        self.with_replica(move |replica| Ok(replica.catch_up()?.list(&dir))).await
    }

    async fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Versioned>>, Error> {
        keys.iter().try_for_each(|key| validate_key(key))?;
        let keys = keys.to_vec();
        self.with_replica(move |replica| {
            let table = replica.catch_up()?;
            Ok(keys.iter().map(|key| table.get(key)).collect())
        })
        .await
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        validate_commit(&ops)?;
        self.with_replica(move |replica| replica.commit(&ops)).await?
    }
}

fn create(dir: &Path) -> io::Result<()> {
    for name in ["scratch", "commits", "snapshots", "acknowledged"] {
        fs::create_dir_all(dir.join(name))?;
    }
    // Any of the parent directories may be new, so sync them too. One that we cannot open is
    // not one that we created.
    let mut ancestors = dir.ancestors().filter_map(|it| fs::File::open(it).ok()).take(3);
    ancestors.try_for_each(|ancestor| ancestor.sync_all())
}

/// One process's copy of the table, and the files that it follows.
#[derive(Debug)]
struct Replica<'a> {
    commits: NumberedDir,
    snapshots: NumberedDir,
    acknowledged: NumberedDir,
    table: &'a mut Table,
}

impl<'a> Replica<'a> {
    fn new(dir: &Path, table: &'a mut Table) -> Self {
        let [commits, snapshots, acknowledged] = ["commits", "snapshots", "acknowledged"]
            .map(|name| NumberedDir::new(dir.join(name), dir.join("scratch")));
        Self { commits, snapshots, acknowledged, table }
    }

    /// The last commit that may have been deleted.
    fn horizon(&self) -> io::Result<u64> {
        Ok(horizon_of(self.snapshots.newest()?.unwrap_or(0)))
    }

    /// The table as of some moment during the call, and durable.
    fn catch_up(&mut self) -> io::Result<&Table> {
        // After any error the table is rebuilt, since it may hold commits that were never checked.
        let mut table = std::mem::take(self.table);
        let known = table.commits();
        let listed = if known == 0 { self.commits.newest()? } else { None };
        let at_least = self.acknowledged.newest()?.max(listed).unwrap_or(0);
        loop {
            let from = table.commits();
            while let Some(change) = self.commits.read(table.commits() + 1)? {
                table.apply(change);
            }
            let snapshot = self.snapshots.newest()?.unwrap_or(0);
            if from >= horizon_of(snapshot) && table.commits() >= snapshot {
                break;
            }
            table = self.snapshots.read_newest()?.unwrap_or_default();
        }
        if table.commits() < at_least {
            return Err(self.missing(table.commits() + 1, at_least));
        }
        if table.commits() != known {
            // The writer may not have got this far yet, and what is read must not be lost.
            self.acknowledge(table.commits())?;
        }
        *self.table = table;
        Ok(self.table)
    }

    /// Makes commit `number` durable, and then the fact that it is, so that its loss would be noticed.
    /// Unlike a number in a file, the newest name cannot be set back by a process that was paused.
    fn acknowledge(&self, number: u64) -> io::Result<()> {
        self.commits.sync()?;
        if self.acknowledged.newest()? >= Some(number) {
            return self.acknowledged.sync();
        }
        self.acknowledged.touch(number)?;
        self.acknowledged.sync()?;
        self.acknowledged.delete_through(number - 1)
    }

    fn missing(&self, number: u64, newest: u64) -> io::Error {
        let (commit, snapshot) = (self.commits.path(number), newest - newest % SNAPSHOT_EVERY);
        let what = match snapshot >= number {
            true => {
                format!("{} and {} are", self.snapshots.path(snapshot).display(), commit.display())
            }
            false => format!("{} is", commit.display()),
        };
        io::Error::other(format!(
            "{what} missing, though {newest} commits were made\n\
             help: put back what is missing, perhaps from lost+found; the store has no other copy"
        ))
    }

    fn commit(&mut self, ops: &[Op]) -> io::Result<Result<Vec<Version>, Error>> {
        let mut written: Option<Staged> = None;
        loop {
            let (change, versions) = match self.catch_up()?.plan(ops) {
                Ok(plan) => plan,
                Err(conflict) => return Ok(Err(conflict)),
            };
            // The change is the same whatever its number, so a lost race costs no second sync.
            let staged = match &written {
                Some(staged) => staged,
                None => written.insert(self.commits.stage(&change)?),
            };
            let number = self.table.commits() + 1;
            if !self.commits.publish(staged, number)? {
                continue;
            }
            if number <= self.horizon()? {
                return Err(io::Error::other(
                    "this process was paused for too long during a commit",
                ));
            }
            self.acknowledge(number)?;
            self.table.apply(change);
            if number.is_multiple_of(SNAPSHOT_EVERY) {
                self.compact()?;
            }
            return Ok(Ok(versions));
        }
    }

    /// Should this process die here, the next compaction does the work of both.
    fn compact(&self) -> io::Result<()> {
        let number = self.table.commits();
        self.snapshots.publish(&self.snapshots.stage(&self.table)?, number)?;
        self.snapshots.sync()?;
        self.snapshots.delete_through(number - 1)?;
        self.commits.delete_through(number - SNAPSHOT_EVERY)?;
        self.commits.sweep_scratch()
    }
}

fn horizon_of(newest_snapshot: u64) -> u64 {
    newest_snapshot.saturating_sub(SNAPSHOT_EVERY)
}
