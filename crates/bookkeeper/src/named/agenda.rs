//! What one bookie's repairer has left to do, and when.
//!
//! Every change to any bookie brings a new count of the copies in doubt. Deadlines outlive counts,
//! or a bookie that keeps restarting would put off all repair for as long as it did.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tokio::time::Instant;

use super::duties::{Duty, Urgency, duties, is_reserve};
use super::progress::fingerprint;
use super::repair::Outcome;
use crate::proto::ledger::{CopyState, Ledger};
use crate::repair::members_in_doubt;
use crate::{Address, Bookie, LedgerId};

/// How long a bookie may be out of service, or fail a repair, before the others do without it. A
/// restart or a ZooKeeper election should not set a whole disk moving.
const GRACE: Duration = Duration::from_secs(20);
/// The same for a copy that is another bookie's duty.
const RESERVE_GRACE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub type Task = (LedgerId, Duty);
/// The copies on one bookie that were last known to be good during one of its boots.
type Copies = (Address, CopyState);

/// The copies that are in doubt, as found by reading every ledger's metadata.
pub struct Count<'a> {
    address: &'a str,
    bookie_list: &'a [Bookie],
    began_at: Instant,
    /// Whoever's duty they are, since any may become ours.
    doubted_since: BTreeMap<Copies, Instant>,
    tasks: Vec<Found>,
}

struct Found {
    task: Task,
    bytes: u64,
    /// The copies to which it belongs, if it is about one on a bookie that is out of service.
    absent: Option<Copies>,
    is_in_reserve: bool,
}

impl<'a> Count<'a> {
    pub fn new(address: &'a str, bookie_list: &'a [Bookie], now: Instant) -> Self {
        let (doubted_since, tasks) = Default::default();
        Self { address, bookie_list, began_at: now, doubted_since, tasks }
    }

    pub fn add(&mut self, id: LedgerId, ledger: &Ledger) {
        let (members, states) =
            (ledger.last_ensemble().1, ledger.copy_states().unwrap_or_default());
        let doubted = members_in_doubt(ledger, self.bookie_list).into_iter();
        let doubted: Vec<_> = doubted.map(|it| (members[it].clone(), states[it])).collect();
        let is_in_service = |member: &str| {
            self.bookie_list.iter().any(|it| it.address == member && it.is_in_service())
        };
        let bytes = ledger.length();
        let mut duties = duties(self.address, id, ledger, self.bookie_list);
        for copies in doubted.iter().filter(|(member, _)| !is_in_service(member)) {
            let duty = Duty::Restore(copies.0.clone());
            let is_in_reserve = duties.extract_if(.., |it| *it == duty).count() == 0;
            if !is_in_reserve || is_reserve(self.address, id, ledger, self.bookie_list) {
                self.tasks.push(Found {
                    task: (id, duty),
                    bytes,
                    absent: Some(copies.clone()),
                    is_in_reserve,
                });
            }
        }
        let found = |duty| Found { task: (id, duty), bytes, absent: None, is_in_reserve: false };
        self.tasks.extend(duties.into_iter().map(found));
        self.doubted_since.extend(doubted.into_iter().map(|copies| (copies, self.began_at)));
    }
}

#[derive(Default)]
pub struct Agenda {
    /// Of the bookies as they were for the last count.
    fingerprint: Option<u64>,
    counts: u64,
    doubted_since: BTreeMap<Copies, Instant>,
    tasks: BTreeMap<Task, Schedule>,
}

struct Schedule {
    /// The ledger's length, if it is known.
    bytes: Option<u64>,
    due_at: Instant,
    /// When its bookie went out of service, or it first failed.
    in_vain_since: Option<Instant>,
    /// It is another bookie's duty, and in that one's report.
    is_in_reserve: bool,
}

/// One try at a task.
pub struct Attempt {
    pub task: Task,
    pub urgency: Urgency,
    pub bytes: Option<u64>,
    counts: u64,
}

impl Agenda {
    pub fn handle_count(&mut self, mut count: Count<'_>) {
        for (copies, since) in &mut count.doubted_since {
            *since = self.doubted_since.get(copies).copied().unwrap_or(*since);
        }
        let earlier = mem::take(&mut self.tasks);
        for Found { task, bytes, absent, is_in_reserve } in count.tasks {
            let absent_since = absent.map(|copies| count.doubted_since[&copies]);
            let failing_since = earlier.get(&task).and_then(|it| it.in_vain_since);
            let grace = if is_in_reserve { RESERVE_GRACE } else { GRACE };
            let due_at = absent_since.map_or(count.began_at, |since| since + grace);
            let in_vain_since = absent_since.or(failing_since);
            self.tasks.insert(
                task,
                Schedule { bytes: Some(bytes), due_at, in_vain_since, is_in_reserve },
            );
        }
        self.doubted_since = count.doubted_since;
        self.fingerprint = Some(fingerprint(count.bookie_list));
        self.counts += 1;
    }

    /// Adds a task that came up with no change to any bookie.
    pub fn handle_damage(&mut self, task: Task, now: Instant) {
        self.tasks.entry(task).or_insert(Schedule {
            bytes: None,
            due_at: now,
            in_vain_since: None,
            is_in_reserve: false,
        });
    }

    pub fn due(&self, now: Instant) -> Vec<Attempt> {
        let attempt = |(task, schedule): (&Task, &Schedule)| {
            let is_overdue = schedule.in_vain_since.is_some_and(|since| now >= since + GRACE);
            let urgency = if is_overdue { Urgency::Overdue } else { Urgency::Recent };
            Attempt { task: task.clone(), urgency, bytes: schedule.bytes, counts: self.counts }
        };
        self.tasks.iter().filter(|(_, it)| it.due_at <= now).map(attempt).collect()
    }

    pub fn next_due_at(&self) -> Option<Instant> {
        self.tasks.values().map(|it| it.due_at).min()
    }

    /// Whether there has been no count since `attempt` was handed out.
    pub fn is_current(&self, attempt: &Attempt) -> bool {
        attempt.counts == self.counts
    }

    pub fn handle_outcome(&mut self, attempt: &Attempt, outcome: Outcome, now: Instant) {
        match (outcome, self.is_current(attempt), self.tasks.get_mut(&attempt.task)) {
            (Outcome::Failed, _, Some(schedule)) => {
                schedule.due_at = schedule.due_at.max(now + RETRY_PAUSE);
                schedule.in_vain_since.get_or_insert(now);
            }
            // A later count may have found the copy in doubt again.
            (Outcome::Done | Outcome::Marked, true, _) => _ = self.tasks.remove(&attempt.task),
            _ => {}
        }
    }

    /// The fingerprint that the last count was made for, and how many tasks are left.
    pub fn progress(&self) -> Option<(u64, usize)> {
        Some((self.fingerprint?, self.tasks.values().filter(|it| !it.is_in_reserve).count()))
    }
}
