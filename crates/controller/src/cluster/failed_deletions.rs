//! Deletions that have failed, which are repeated until they succeed, and reported meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use super::jobs::Job;

/// No queue may grow during an outage. Scans of the stores find the rest.
const KEPT_MAX: usize = 64;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// One failure may be a store node's restart.
const REPORTED_FROM: u32 = 2;

/// What a deletion is of. A later deletion of the same does the work of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Program(ProgramId),
    Log(Boot),
    Generations,
}

impl Target {
    fn of(job: &Job) -> Option<Self> {
        match *job {
            Job::Collect(id, _) | Job::Purge(id) => Some(Self::Program(id)),
            Job::Trim(log, _) | Job::DeleteLog(log) => Some(Self::Log(log)),
            Job::DeleteGenerations(_) => Some(Self::Generations),
            _ => None,
        }
    }
}

struct Failed {
    job: Job,
    count: u32,
    why: String,
    retry_at: Duration,
}

#[derive(Default)]
pub struct FailedDeletions(BTreeMap<Target, Failed>);

impl FailedDeletions {
    /// Takes the end of any job, with the reason if it failed.
    pub fn handle_done(&mut self, now: Duration, job: &Job, failure: Option<&String>) {
        let Some(target) = Target::of(job) else { return };
        let count = self.0.remove(&target).map_or(1, |it| it.count.saturating_add(1));
        if let Some(why) = failure.filter(|_| self.0.len() < KEPT_MAX) {
            let (job, why) = (job.clone(), why.clone());
            self.0.insert(target, Failed { job, count, why, retry_at: now + RETRY_AFTER });
        }
    }

    /// A job to run again. Every job is harmless however late it runs.
    pub fn poll_retry(&mut self, now: Duration) -> Option<Job> {
        let failed = self.0.values_mut().find(|it| it.retry_at <= now)?;
        failed.retry_at = now + RETRY_AFTER;
        Some(failed.job.clone())
    }

    /// How many keep failing, of those that are kept.
    pub fn count(&self) -> usize {
        self.lasting().count()
    }

    pub fn problem(&self) -> Option<String> {
        Some(format!(
            "deletions keep failing, so the data of removed programs stays and the stores fill up: {}",
            self.lasting().next()?.why
        ))
    }

    fn lasting(&self) -> impl Iterator<Item = &Failed> {
        self.0.values().filter(|it| it.count >= REPORTED_FROM)
    }
}
