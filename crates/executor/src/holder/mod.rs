//! The chains that this executor holds, as a program's owner or as its standby.
//!
//! ```text
//!   worker ─ captures ─▶ owner ─┬─ base, drafts ────────▶ each standby
//!                               └─ a checkpoint, seldom ▶ store ─▶ whoever no holder answers
//! ```
//!
//! A draft joins a chain only once the records that led to it are durable, so it is a moment of the
//! program's true past whatever becomes of its owner. No lineage names a holder's parts, and losing them
//! costs time. But they may be the last good copy of a checkpoint. So every holder has the program's
//! [list of what to keep](driftwood_protocol::keep), and a file goes only on [proof](spare) that the list can do without it.

mod chain;
mod feed;
mod giving_way;
mod held;
mod inheritance;
mod lack;
mod lending;
mod listener;
mod ownership;
mod part;
mod peer;
mod proof;
mod reading;
mod scrub;
mod sending;
mod spare;
mod throttle;
mod upkeep;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_net::watch;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::{Incarnation, LIST_ITEMS_MAX, Report};
use driftwood_protocol::feed::ToOwner;
use driftwood_protocol::holding::{Holding, Leftover, Moment, Supply};
use driftwood_protocol::keep::KeepList;
use driftwood_protocol::pressure::Load;
use driftwood_protocol::{History, ProgramId};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::chain::IN_MEMORY_BYTES_MAX;
use self::chain::Job;
use self::held::{Duty, Held, Owner, Room};
use self::inheritance::Inheritance;
pub use self::listener::Calls;
pub use self::ownership::{Backlog, Ownership, Standing};
pub use self::part::{Part, Place, Point};
pub use self::peer::{Peers, dial};
pub use self::proof::RelyOn;
pub use self::reading::Opened;
pub use self::spare::Spare;
use self::throttle::Throttle;
use crate::layers::Layers;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// Reports that come this close together share a message.
const REPORT_GAP: Duration = Duration::from_millis(20);
/// Drafts outlast a duty by this much, since one is often followed by another.
const DRAFTS_LINGER: Duration = Duration::from_secs(5);
/// Bases wait this long for a failover, and then go on for at least as long.
const HUSH: Duration = Duration::from_millis(500);
/// A restore from the store and the journal can make them wait this long.
const HUSH_MAX: Duration = Duration::from_secs(4);
const WRITES_MAX: usize = 4;
/// So many of a former holder's chains are reported.
const ENDS_MAX: usize = 2;

/// One boot's. Clones share everything.
#[derive(Clone)]
pub struct Holders {
    layers: Layers,
    shared: Arc<Shared>,
}

struct Shared {
    book: Mutex<Book>,
    has_reports: Notify,
    has_jobs: Notify,
    has_unneeded_files: Notify,
    /// Each is held until its write has ended, so a disk that hangs keeps only so many in memory.
    writes: Arc<Semaphore>,
    /// For each lane. A feed has a clone while it is its program's first to be sent bulk there.
    first_feeds: [Arc<()>; 2],
    /// Whether owners can call this executor.
    listens: bool,
}

#[derive(Default)]
struct Book {
    entries: BTreeMap<ProgramId, Box<Entry>>,
    /// Those that are to be reviewed as time passes.
    restless: BTreeSet<ProgramId>,
    reports: BTreeMap<ProgramId, Holding>,
    jobs: Vec<(ProgramId, Job)>,
    with_unneeded_files: BTreeSet<ProgramId>,
    /// What standbys have in memory, or are being sent.
    standby_bytes: u64,
    /// How much of that is heaps that are on their way.
    arriving_heap_bytes: u64,
    hush: Option<Range<Instant>>,
    inheritance: Inheritance,
    sent_bases: Throttle,
    received_bases: Throttle,
}

#[derive(Default)]
struct Entry {
    held: Held,
    upkeep: Upkeep,
    reported: Option<Holding>,
    duty_seen_at: Option<Instant>,
    /// It lives while a replica is being built here.
    replica: Weak<()>,
    standby_bytes: u64,
    arriving_heap_bytes: u64,
    /// Its files failed to give way, and are not tried again before this.
    gives_way_from: Option<Instant>,
    is_out_of_room: bool,
    /// What it reports as a [`Leftover`], until its chain changes.
    ends: Option<Vec<Moment>>,
    /// Tells an owner's incarnation and its feeds of each change.
    watchers: Option<watch::Sender<Backlog>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Upkeep {
    #[default]
    Idle,
    Running,
    /// The last job could not read its parts. There is no other until this time.
    Failed(Instant),
    /// The disk did not take the last part, and counts as full until this time.
    Refused(Instant),
}

impl Holders {
    /// Begins with the files that earlier boots have left.
    pub fn new(layers: Layers, listens: bool) -> Self {
        let mut book = Book::default();
        for (key, bytes) in layers.cache.sizes() {
            if let Some(Subject::Program(program)) = Subject::of_key(&key) {
                let held = &mut book.entries.entry(program).or_default().held;
                match part::parse_key(&key, bytes) {
                    Some(label) => held.chain.add(Part { label, place: Place::Disk }),
                    None => held.copies.extend(key.contains("/layer-").then_some(key)),
                }
            }
        }
        let (has_reports, has_jobs, has_unneeded_files) = Default::default();
        let writes = Arc::new(Semaphore::new(WRITES_MAX));
        let shared = Shared {
            book: Mutex::new(book),
            has_reports,
            has_jobs,
            has_unneeded_files,
            writes,
            first_feeds: Default::default(),
            listens,
        };
        Self { layers, shared: Arc::new(shared) }
    }

    /// Looks after the chains, and reports on them.
    pub async fn run(&self) -> Infallible {
        let review = async {
            loop {
                sleep(REVIEW_EVERY).await;
                let restless = self.shared.book.lock().restless.clone();
                restless.into_iter().for_each(|program| self.change(program, |_| ()));
            }
        };
        let report = async {
            loop {
                self.shared.has_reports.notified().await;
                self.send_reports();
                sleep(REPORT_GAP).await;
            }
        };
        tokio::join!(
            review,
            report,
            self.run_jobs(),
            self.drop_replaced_files(),
            self.tend_disk(),
            self.scrub()
        )
        .0
    }

    /// Is the program's standby. See `Order::Hold`.
    pub fn hold(&self, program: ProgramId, list: KeepList) {
        self.change(program, |entry| {
            entry.held.handle_hold(Instant::now(), list, self.shared.listens);
            entry.reported = None;
        });
    }

    pub fn stand_down(&self, program: ProgramId) {
        self.change(program, |Entry { held, .. }| {
            held.line().into_iter().for_each(|line| _ = line.send(ToOwner::Changed(program)));
            if let Duty::Standby(_) = held.duty {
                held.duty = Duty::None;
            }
        });
    }

    /// Is the owner of a program that was assigned with `history`. What to keep is said next.
    pub fn own(&self, Incarnation { program, epoch }: Incarnation, history: &History) {
        self.change(program, |Entry { held, .. }| {
            if !matches!(&held.duty, Duty::Owner(owner) if owner.epoch == epoch) {
                let outline = &mut held.chain.outline;
                (outline.keep, outline.storing) = (None, None);
                outline.stored.clone_from(&history.latest.checkpoint.layers);
                let unreadable = Default::default();
                held.duty = Duty::Owner(Owner { epoch, is_restored: false, unreadable });
            }
        });
    }

    /// Is no longer the program's owner.
    pub fn release(&self, program: ProgramId) {
        self.change(program, |entry| (entry.held.duty, entry.watchers) = (Duty::None, None));
    }

    /// Deletes a program's files, unless it has come to need them again.
    pub fn discard(&self, program: ProgramId) {
        if let Some(spare) = Spare::discarded(self, program) {
            spare.delete();
        }
    }

    /// The executor's idle cores decide how rare its owners' drafts may be.
    pub fn handle_idle_cores(&self, cores: f64) {
        self.shared.book.lock().inheritance.handle_idle_cores(cores);
    }

    /// The executor's load sets the pace of bases.
    pub fn handle_load(&self, load: Load) {
        let book = &mut *self.shared.book.lock();
        book.sent_bases.handle_load(load);
        book.received_bases.handle_load(load);
    }

    /// A program is being taken over here, and needs the link and the cores more than seeding does.
    pub fn hush(&self) {
        let (book, now) = (&mut *self.shared.book.lock(), Instant::now());
        if book.hush.as_ref().is_none_or(|hush| now >= hush.end + HUSH) {
            book.hush = Some(now..now + HUSH);
        }
    }

    /// Dozens of restores at once need the cores for longer. One that no holder can help needs the link
    /// for a heap and minutes of a log.
    pub async fn prolong_hush(&self) -> Infallible {
        loop {
            sleep(HUSH / 4).await;
            if let Some(hush) = &mut self.shared.book.lock().hush {
                hush.end = (Instant::now() + HUSH / 2).clamp(hush.end, hush.start + HUSH_MAX);
            }
        }
    }

    async fn until_unhushed(&self) {
        let end = || self.shared.book.lock().hush.as_ref().map(|hush| hush.end);
        while let Some(end) = end().filter(|end| *end > Instant::now()) {
            sleep_until(end).await;
        }
    }

    /// Tells a new leader of all that it holds.
    pub fn report_all(&self) {
        let programs = Vec::from_iter(self.shared.book.lock().entries.keys().copied());
        self.report(programs);
        self.report_leftovers();
    }

    /// Tells it of these, whether or not anything has changed.
    pub fn report(&self, programs: impl IntoIterator<Item = ProgramId>) {
        programs.into_iter().for_each(|program| self.change(program, |it| it.reported = None));
        self.send_reports();
    }

    /// The programs that it has files of and no duty to. It says so even if there are none.
    fn report_leftovers(&self) {
        let mut book = self.shared.book.lock();
        let idle = book.entries.iter_mut().filter(|(_, it)| matches!(it.held.duty, Duty::None));
        let programs = Vec::from_iter(idle.map(|(&program, entry)| {
            let ends = || entry.held.chain.lasting_paths(&[]).ends().take(ENDS_MAX).collect();
            Leftover { program, ends: entry.ends.get_or_insert_with(ends).clone() }
        }));
        for page in programs.chunks(LIST_ITEMS_MAX).chain(programs.is_empty().then_some(&[][..])) {
            self.layers.auditor.outbox.report(Report::Leftovers(page.to_vec()));
        }
    }

    fn send_reports(&self) {
        let reports = Vec::from_iter(std::mem::take(&mut self.shared.book.lock().reports));
        for page in reports.chunks(LIST_ITEMS_MAX) {
            self.layers.auditor.outbox.report(Report::Holding(page.to_vec()));
        }
    }

    fn look<T>(&self, program: ProgramId, look: impl FnOnce(&Held) -> T) -> T {
        let book = self.shared.book.lock();
        look(book.entries.get(&program).map_or(&Held::default(), |entry| &entry.held))
    }

    /// Every change goes through here, and so does all that follows from one.
    fn change<T>(&self, program: ProgramId, change: impl FnOnce(&mut Entry) -> T) -> T {
        let (book, cache, now) =
            (&mut *self.shared.book.lock(), &self.layers.cache, Instant::now());
        let entry = book.entries.entry(program).or_default();
        let had_duty = !matches!(entry.held.duty, Duty::None);
        let result = change(entry);
        if had_duty || entry.replica.strong_count() > 0 {
            entry.duty_seen_at = Some(now);
        }
        entry.ends = None;
        if matches!(entry.upkeep, Upkeep::Failed(until) | Upkeep::Refused(until) if until <= now) {
            entry.upkeep = Upkeep::Idle;
        }
        let room = match entry.upkeep {
            _ if !cache.keeps_copies() => Room::NoCache,
            Upkeep::Refused(_) => Room::Bytes(0),
            _ => Room::Bytes(if cache.hangs() { 0 } else { cache.free_bytes() }),
        };
        let review = entry.held.review(now, room);
        book.standby_bytes -= std::mem::take(&mut entry.standby_bytes);
        book.arriving_heap_bytes -= std::mem::take(&mut entry.arriving_heap_bytes);
        let Some(review) = review else {
            entry.reported = None;
            if entry.duty_seen_at.is_some_and(|at| now < at + DRAFTS_LINGER) {
                book.restless.insert(program);
            } else {
                entry.held.chain.leave_memory();
                if entry.upkeep != Upkeep::Running && !cache.has_any(&program.prefix()) {
                    book.entries.remove(&program);
                }
                book.restless.remove(&program);
            }
            book.reports.remove(&program);
            return result;
        };

        if review.has_unneeded_files {
            book.with_unneeded_files.insert(program);
            self.shared.has_unneeded_files.notify_one();
        }
        let Backlog { bytes, is_out_of_room, .. } = review.backlog;
        if let Duty::Standby(standby) = &entry.held.duty {
            let arriving = || standby.partials.iter().flatten().map(|it| it.0.bytes);
            entry.standby_bytes = bytes + arriving().sum::<u64>();
            entry.arriving_heap_bytes =
                arriving().filter(|bytes| *bytes > crate::scheduler::LARGE_BYTES).sum();
            book.arriving_heap_bytes += entry.arriving_heap_bytes;
            book.standby_bytes += entry.standby_bytes;
        }
        if std::mem::replace(&mut entry.is_out_of_room, is_out_of_room) && !is_out_of_room {
            entry.held.line().into_iter().for_each(|line| _ = line.send(ToOwner::Changed(program)));
        }
        if let Some(watchers) = &entry.watchers {
            watchers.send_replace(review.backlog);
        }
        match review.is_at_rest && review.job.is_none() && !review.has_unneeded_files {
            true => book.restless.remove(&program),
            false => book.restless.insert(program),
        };
        if let (Some(job), Upkeep::Idle) | (Some(job @ Job::Shrink(_)), Upkeep::Refused(_)) =
            (review.job, entry.upkeep)
        {
            entry.upkeep = Upkeep::Running;
            book.jobs.push((program, job));
            self.shared.has_jobs.notify_one();
        }
        if entry.reported.is_none_or(|reported| is_news(reported, review.holding)) {
            entry.reported = Some(review.holding);
            book.reports.insert(program, review.holding);
            self.shared.has_reports.notify_one();
        }
        result
    }
}

fn is_news(old: Holding, new: Holding) -> bool {
    old.supply != new.supply
        || old.on_disk.is_some() != new.on_disk.is_some()
        || new.supply == Supply::Unfed && old != new
}

#[cfg(test)]
mod tests;
