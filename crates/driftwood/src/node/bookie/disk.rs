//! A bookie's directory.
//!
//! ```text
//!   journal/current/   the write-ahead log, synced before an entry is acknowledged
//!   ledgers/current/   entry logs and their index, synced before the write-ahead log is cut
//!   ledgers/boots      on a journal node: the boots that this disk has served
//!   ledgers/count      on a store node: a count that it keeps raising in the metadata
//!   scratch/           native libraries that Java unpacks at every start
//!   set-aside/N/       `journal` and `ledgers`, as they were found damaged; only an operator deletes them
//! ```
//!
//! A store node has `ledgers/current/files/` instead of entry logs, with one file for each object.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_bookkeeper::ServedBoots;
use driftwood_tls::Role;
use tempfile::NamedTempFile;

use crate::node::membership::Claim;
use crate::node::set_aside;
use crate::report::failure;

pub(super) const JOURNAL: &str = "journal";
pub(super) const LEDGERS: &str = "ledgers";
pub(super) const SCRATCH: &str = "scratch";
const COOKIE: &str = "VERSION";
const BOOTS: &str = "boots";
const CLUSTER_FIELD: &str = "instanceId: ";

pub struct Disk(PathBuf);

impl Disk {
    pub fn new(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    /// Refuses the disk of the other kind of bookie, which has the same cookie. A store node would
    /// discard a journal node's write-ahead log. Each kind's storage makes its directory before it
    /// takes an entry.
    pub fn check_role(&self, ours: Role) -> anyhow::Result<()> {
        let kinds = [
            (Role::Journal, self.0.join(LEDGERS).join("current/locations")),
            (Role::Store, self.ledger_files()),
        ];
        match kinds.iter().find(|(role, dir)| *role != ours && dir.exists()) {
            None => Ok(()),
            Some((theirs, _)) => Err(failure(
                format!(
                    "--dir {} is the disk of a {theirs} node, not a {ours} node",
                    self.0.display()
                ),
                "nothing has been changed: check the path, and which disk is mounted there",
            )),
        }
    }

    /// The clusters that its cookies name.
    pub(in crate::node) fn claims(&self) -> Vec<Claim> {
        let claim = |part| {
            let cookie = fs::read_to_string(self.0.join(part).join("current").join(COOKIE)).ok()?;
            let cluster = cookie.lines().find_map(|line| line.strip_prefix(CLUSTER_FIELD))?;
            let place = format!("--dir {}", self.0.display());
            Some(Claim { place, cluster: cluster.trim_matches('"').parse().ok()? })
        };
        [JOURNAL, LEDGERS].into_iter().filter_map(claim).collect()
    }

    /// Marks the disk as that of the bookie at `address` in `cluster`, and returns the mark.
    ///
    /// BookKeeper writes this cookie itself at a first start, and thereafter refuses a disk without
    /// it until an operator steps in. That guards against empty disks, which boot counts do better.
    pub fn claim(&self, address: &str, cluster: &str) -> anyhow::Result<String> {
        let cluster_line = format!("{CLUSTER_FIELD}\"{cluster}\"");
        let cookie = format!(
            "5\nbookieHost: \"{address}\"\njournalDir: \"{JOURNAL}\"\n\
             ledgerDirs: \"1\\t{LEDGERS}\"\n{cluster_line}\n"
        );
        for part in [JOURNAL, LEDGERS] {
            let dir = self.0.join(part).join("current");
            let found = fs::read_to_string(dir.join(COOKIE)).unwrap_or_default();
            if found != cookie {
                stamp(&dir, COOKIE, &cookie)
                    .with_context(|| format!("cannot write {}", dir.display()))?;
            }
        }
        // A killed JVM leaves its unpacked libraries behind.
        let scratch = self.0.join(SCRATCH);
        fs::remove_dir_all(&scratch).ok();
        fs::create_dir(&scratch).with_context(|| format!("cannot create {}", scratch.display()))?;
        Ok(cookie)
    }

    /// Leaves the disk empty, and returns where its files went.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let aside = set_aside::new_dir(&self.0)?;
        // The boots that it has served go with the entries, in one step.
        for part in [LEDGERS, JOURNAL] {
            fs::rename(self.0.join(part), aside.join(part))?;
            aside.ancestors().take(3).try_for_each(|dir| File::open(dir)?.sync_all())?;
        }
        Ok(aside)
    }

    pub fn served_boots(&self) -> io::Result<ServedBoots> {
        match fs::read(self.0.join(LEDGERS).join(BOOTS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(ServedBoots::default()),
            text => Ok(ServedBoots::parse(&text?)),
        }
    }

    pub fn set_served_boots(&self, served: &ServedBoots) -> io::Result<()> {
        stamp(&self.0.join(LEDGERS), BOOTS, &served.to_string())
    }

    /// The cluster that the disk was claimed for.
    pub fn cluster(&self) -> io::Result<String> {
        let cookie = fs::read_to_string(self.0.join(LEDGERS).join("current").join(COOKIE))?;
        let cluster = cookie.lines().find_map(|line| line.strip_prefix(CLUSTER_FIELD));
        Ok(cluster.ok_or(io::ErrorKind::InvalidData)?.trim_matches('"').to_owned())
    }

    /// Where a store node has a file for each ledger, named by its id.
    pub fn ledger_files(&self) -> PathBuf {
        self.0.join(LEDGERS).join("current/files")
    }

    /// Where a store node keeps the count that it has last raised in the metadata.
    pub fn count_file(&self) -> PathBuf {
        self.0.join(LEDGERS).join("count")
    }

    /// Deletes the write-ahead log's files, and resets the mark of how far they have been applied.
    pub fn discard_write_ahead_log(&self) -> io::Result<()> {
        for file in fs::read_dir(self.0.join(JOURNAL).join("current"))? {
            let path = file?.path();
            if path.extension() == Some("txn".as_ref()) {
                fs::remove_file(path)?;
            }
        }
        fs::write(self.0.join(LEDGERS).join("current/lastMark"), [0; 16])
    }
}

fn stamp(dir: &Path, name: &str, text: &str) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let mut staged = NamedTempFile::new_in(dir)?;
    staged.write_all(text.as_bytes())?;
    staged.as_file().sync_data()?;
    staged.persist(dir.join(name))?;
    // Up to the parent of the node's directory, since all of them may be new.
    dir.ancestors().take(4).try_for_each(|dir| File::open(dir)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_may_change_its_address_and_still_names_its_cluster() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path());
        assert!(disk.claims().is_empty());
        let ours = driftwood_protocol::ClusterId(7);
        disk.claim("a:1", &ours.to_string()).unwrap();
        assert!(disk.claim("b:1", &ours.to_string()).unwrap().contains("b:1"));
        assert_eq!(Vec::from_iter(disk.claims().iter().map(|it| it.cluster)), [ours; 2]);
    }
}
