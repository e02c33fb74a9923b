//! Replays that the cluster revoked, and whether damage done on purpose explains them.
//!
//! Users see nothing of a revoked replay if the next try succeeds. But with sound disks there is
//! never a reason for one, so it shows a bug that will lose a program once there is no next try.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::client::Client;

/// What executors log, and the controller's event says, between the program's name and the epoch.
const PHRASE: &str = " had a replay revoked in epoch ";
/// In the reason, if the guest ran and did not do what it had done before.
const DIVERGED: &str = "replay diverged";

/// Stored state that is about to be damaged or deleted on purpose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The copies on this executor's disk, which explains revocations on no other executor.
    DiskOf(String),
    /// The only copy of some of this program's checkpoints or journal.
    StateOf(String),
    /// Objects in the checkpoint store, which may be any program's.
    Store,
}

/// One revoked replay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, thiserror::Error)]
#[error("a replay of {program} was revoked in epoch {epoch} on {executor}: {reason}")]
pub struct Revocation {
    program: String,
    epoch: u64,
    executor: String,
    reason: String,
}

impl Revocation {
    /// Reads a line of the log of `node`. A controller's line names the executor itself.
    fn parse(line: &str, node: &str) -> Option<Self> {
        let (before, after) = line.split_once(PHRASE)?;
        let (place, reason) = after.split_once(": ")?;
        let (epoch, executor) = place.split_once(" on ").unwrap_or((place, node));
        Some(Self {
            program: before.rsplit([' ', '"']).next()?.to_owned(),
            epoch: epoch.parse().ok()?,
            executor: executor.to_owned(),
            reason: reason.trim_end().to_owned(),
        })
    }

    /// No damage explains a divergence, as damaged state must be noticed before it is run.
    fn is_explained_by(&self, damage: &Damage) -> bool {
        let is_touched = match damage {
            Damage::DiskOf(executor) => *executor == self.executor,
            Damage::StateOf(program) => *program == self.program,
            Damage::Store => true,
        };
        is_touched && !self.reason.contains(DIVERGED)
    }
}

/// Follows the logs of a local cluster. Both the executor and the controller log each revocation,
/// and both are read, since either may have a full disk.
#[derive(Default)]
pub struct Revocations {
    /// How much of each node's log has been judged.
    read_bytes: BTreeMap<String, u64>,
    damage: Vec<Damage>,
    unexplained: BTreeSet<Revocation>,
}

impl Revocations {
    /// Judges the whole lines that are new in a log, by the damage that has been done so far.
    pub fn read_log(&mut self, node: &str, log: &Path) -> std::io::Result<()> {
        let read_bytes = self.read_bytes.entry(node.to_owned()).or_default();
        let (mut log, mut line) = (BufReader::new(File::open(log)?), Vec::new());
        log.seek(SeekFrom::Start(*read_bytes))?;
        while log.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            *read_bytes += line.len() as u64;
            let found = Revocation::parse(&String::from_utf8_lossy(&line), node);
            let is_explained =
                |it: &Revocation| self.damage.iter().any(|by| it.is_explained_by(by));
            self.unexplained.extend(found.filter(|it| !is_explained(it)));
            line.clear();
        }
        Ok(())
    }

    pub fn handle_damage(&mut self, damage: Damage) {
        self.damage.push(damage);
    }

    pub fn take_unexplained(&mut self) -> BTreeSet<Revocation> {
        std::mem::take(&mut self.unexplained)
    }
}

/// The revocations of `programs` since `began_unix_s` that the leading controller still remembers.
/// This is all that can be known of a cluster whose logs are on other machines.
pub fn remembered(
    client: &Client,
    programs: &[String],
    began_unix_s: f64,
) -> Result<Vec<Revocation>> {
    #[derive(Deserialize)]
    struct Event {
        at_ms: u64,
        subject: String,
        text: String,
    }
    let events: Vec<Event> = serde_json::from_str(&client.cli(&["events", "--json"])?)
        .context("cannot read the output of `events`")?;
    let recent = events.iter().filter(|event| event.at_ms as f64 / 1000.0 >= began_unix_s);
    let all = recent.filter_map(|it| Revocation::parse(&format!("{} {}", it.subject, it.text), ""));
    Ok(all.filter(|revocation| programs.contains(&revocation.program)).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const CORRUPT: &str = "the checkpoint is corrupt: a bad checksum";

    /// How many revocations are unexplained if `node` logs `line`, before and after `damage`.
    fn unexplained(node: &str, line: &str, damage: Damage) -> [usize; 2] {
        let mut log = tempfile::NamedTempFile::new().unwrap();
        let mut revocations = Revocations::default();
        [(); 2].map(|()| {
            writeln!(log, "2027-01-01T00:00:00Z ERROR driftwood: {line}").unwrap();
            revocations.read_log(node, log.path()).unwrap();
            revocations.handle_damage(damage.clone());
            revocations.take_unexplained().len()
        })
    }

    #[test]
    fn damage_explains_only_later_revocations_of_what_it_touched() {
        let executors = format!("a{PHRASE}2: {CORRUPT}");
        let controllers = format!("a{PHRASE}2 on executor-0: {CORRUPT}");
        for (node, line) in [("executor-0", &executors), ("controller-0", &controllers)] {
            assert_eq!(unexplained(node, line, Damage::DiskOf("executor-0".into())), [1, 0]);
            assert_eq!(unexplained(node, line, Damage::DiskOf("executor-1".into())), [1, 1]);
            assert_eq!(unexplained(node, line, Damage::StateOf("a".into())), [1, 0]);
            assert_eq!(unexplained(node, line, Damage::StateOf("b".into())), [1, 1]);
        }
    }

    #[test]
    fn no_damage_explains_a_divergence() {
        let line = format!("a{PHRASE}2: position 7: replay diverged at host call 9");
        assert_eq!(unexplained("executor-0", &line, Damage::Store), [1, 1]);
    }
}
