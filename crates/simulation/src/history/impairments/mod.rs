//! What each fault did to which machine and when, and what follows about who could reach whom.

mod stalls;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

pub use self::stalls::Needs;
use super::STALL_MAX;
use crate::cluster::rack;
use crate::world::{Host, now};

/// How long after a fault has ended the nodes may take to elect a leader and find it.
const RECONNECTED_WITHIN: Duration = Duration::from_secs(5);
/// A gap between two faults may pass unused if it is shorter than a node's attempt to dial.
const GAP_MIN: Duration = Duration::from_millis(2_500);
/// Effects may leave a living anchor once it has been out of reach for this long without such a gap.
const ABSENCE_MAX: Duration = Duration::from_secs(15);
/// What cannot leave it may be broken after this long.
const OVERDUE_MIN: Duration = Duration::from_secs(23);
/// An anchor may be declared dead only after a whole stall, and must be within this much more.
const VERDICT_WITHIN: Duration = Duration::from_secs(10);

/// What a fault does to one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// Its process has ended, and another will start.
    Dead,
    /// Besides that, its machine answers nothing.
    Unpowered,
    /// It does nothing for a while, and then goes on.
    Paused,
    /// Packets between it and this machine are held up, in one direction or both.
    CutOffFrom(Host),
    /// All its packets within the cluster are late.
    Slow,
    /// It fails some of what it is asked to do.
    Unreliable,
}

struct Entry {
    host: Host,
    impairment: Impairment,
    time: Range<Duration>,
}

impl Entry {
    fn is_down(&self) -> bool {
        matches!(self.impairment, Impairment::Dead | Impairment::Paused)
    }

    /// Whether it keeps `a` from talking to `b`.
    fn separates(&self, a: Host, b: Host) -> bool {
        match self.impairment {
            Impairment::Dead | Impairment::Paused | Impairment::Slow => {
                self.host == a || self.host == b
            }
            Impairment::CutOffFrom(other) => [(a, b), (b, a)].contains(&(self.host, other)),
            Impairment::Unpowered | Impairment::Unreliable => false,
        }
    }
}

pub struct Impairments {
    hosts: Vec<Host>,
    /// In the order in which they began.
    entries: Vec<Entry>,
    /// When the last fault ended that may cost a program its executor, though it impairs no machine.
    pub unsettled_until: Option<Duration>,
    /// Whether a bookie that has just restarted counts towards a quorum, as promise 8 would have it.
    pub counts_restarted_bookies: bool,
}

impl Impairments {
    pub fn new(hosts: Vec<Host>) -> Self {
        Self { hosts, entries: Vec::new(), unsettled_until: None, counts_restarted_bookies: false }
    }

    /// Notes one that begins now. A fault that is over at once, such as a reset, ends now too.
    pub fn add(&mut self, host: Host, impairment: Impairment, until: Duration) {
        self.entries.push(Entry { host, impairment, time: now()..until });
    }

    /// When `host` last stopped being dead or paused, or will.
    pub fn down_until(&self, host: Host) -> Duration {
        let down = self.entries.iter().filter(|it| it.host == host && it.is_down());
        down.map(|it| it.time.end).max().unwrap_or_default()
    }

    /// A command may need any node and either store, so its wait counts from the last fault anywhere.
    pub fn commands_count_from(&self) -> Duration {
        let last_fault = self.entries.last().map(|it| it.time.start).unwrap_or_default();
        let is_out = |time| !self.has_quorum(time) || !self.is_sound(Host::Store, time);
        last_fault.max(self.last_stretch(is_out).end)
    }

    /// The last time that `anchor` was out of every sound executor's reach.
    pub fn unreachable_until(&self, anchor: Host) -> Duration {
        self.last_stretch(|time| !self.is_reachable(anchor, time)).end
    }

    /// The last time that no sound executor reached `anchor`, though some other node did, which
    /// keeps it from being declared dead. No stream can be served through it or taken from it
    /// meanwhile.
    pub fn last_cut_from_executors(&self, anchor: Host) -> Range<Duration> {
        self.last_stretch(|time| {
            let mut nodes = self.all(is_executor).chain(self.all(is_controller));
            let is_connected = nodes.any(|node| !self.is_separated(anchor, node, time));
            is_connected && !self.is_reachable(anchor, time)
        })
    }

    /// The last time that nobody reached `anchor`, up to `VERDICT_WITHIN` after `last_fault`. No stream
    /// can be taken from it until it has been silent for longer than a stall may last. One that was
    /// killed is not silent, since its machine refuses connections.
    pub fn last_wait_for_verdict(&self, anchor: Host, last_fault: Duration) -> Range<Duration> {
        let is_killed = |time| {
            let own = || self.in_force(time).filter(|it| it.host == anchor);
            own().next().is_some() && own().all(|it| it.impairment == Impairment::Dead)
        };
        // The old process is silent too if the new one, which keeps the port open, cannot register.
        let is_cut = |time| self.all(is_controller).any(|it| self.is_separated(anchor, it, time));
        let is_unregistered = |time| {
            let deaths = self.entries.iter().filter(|it| it.impairment == Impairment::Dead);
            let mut restarts = deaths.filter(|it| it.host == anchor).map(|it| it.time.end);
            is_cut(time) && restarts.any(|at| at <= time && is_cut(at))
        };
        let silence = self.last_stretch(|time| {
            !is_killed(time) && (!self.is_reachable(anchor, time) || is_unregistered(time))
        });
        silence.start..silence.end.min(last_fault + VERDICT_WITHIN)
    }

    /// When `anchor` must have learnt what the leader knew at `time`. That is `time` itself, unless
    /// a fault was in the way.
    pub fn informed_by(&self, anchor: Host, time: Duration) -> Duration {
        let is_in_the_way =
            |it: &Entry| it.host == anchor || it.host == Host::Metadata || is_controller(it.host);
        let mut outages = self.stretches(is_in_the_way, RECONNECTED_WITHIN).into_iter();
        outages.find(|outage| outage.contains(&time)).map_or(time, |outage| outage.end)
    }

    /// Whether at some point in `time` an executor had missed `anchor` for long enough to take its
    /// repeatable effects elsewhere.
    pub fn was_missed_by_an_executor(&self, anchor: Host, time: &Range<Duration>) -> bool {
        self.all(is_executor)
            .any(|executor| self.was_absent(anchor, &[executor], ABSENCE_MAX, time))
    }

    /// The same for long enough to break the rest, so that other anchors' users have their errors in time.
    pub fn was_overdue_at_an_executor(&self, anchor: Host, time: &Range<Duration>) -> bool {
        self.all(is_executor)
            .any(|executor| self.was_absent(anchor, &[executor], OVERDUE_MIN, time))
    }

    /// Whether at some point in `time` `anchor` had been silent for long enough to be declared dead.
    pub fn was_missed_by_all(&self, anchor: Host, time: &Range<Duration>) -> bool {
        let observers = [is_controller, is_executor].map(|role| Vec::from_iter(self.all(role)));
        observers.iter().all(|observers| self.was_absent(anchor, observers, STALL_MAX, time))
    }

    fn was_absent(
        &self,
        anchor: Host,
        observers: &[Host],
        length: Duration,
        time: &Range<Duration>,
    ) -> bool {
        // An observer that is down cannot notice that the anchor is silent.
        let hides_anchor = |it: &Entry| {
            (it.host == anchor || !it.is_down())
                && observers.iter().any(|&observer| it.separates(anchor, observer))
        };
        let absences = self.stretches(hides_anchor, GAP_MIN).into_iter();
        absences.map(|it| it.start + length..it.end).any(|overdue| overlap(&overdue, time))
    }

    /// Whether the machines that are at worst slow are enough to run every program.
    fn has_quorum(&self, time: Duration) -> bool {
        let is_sound = |host| {
            self.in_force(time).all(|it| it.host != host || it.impairment == Impairment::Slow)
        };
        is_sound(Host::Metadata)
            && self.journal_has_quorum(time)
            && self.all(is_controller).any(is_sound)
            && self.all(is_executor).any(is_sound)
    }

    /// The journal bears the loss of one rack. A bookie that has restarted may have forgotten entries,
    /// so it cannot stand in for another until the ledgers that were open have been closed, and that
    /// takes a while with every bookie there.
    fn journal_has_quorum(&self, time: Duration) -> bool {
        let is_of_bookie = |it: &Entry| matches!(it.host, Host::Bookie(_));
        let lost = || self.in_force(time).filter(|it| is_of_bookie(it));
        let troubles = self.stretches(is_of_bookie, RECONNECTED_WITHIN);
        let trouble = troubles.iter().find(|it| it.contains(&time));
        let Some(trouble) = trouble.filter(|_| lost().next().is_some()) else { return true };
        let restarted = self.entries.iter().filter(|it| {
            let is_recent = (trouble.start..=time).contains(&it.time.start);
            let is_doubted = is_recent && !self.counts_restarted_bookies;
            is_of_bookie(it) && it.impairment == Impairment::Dead && is_doubted
        });
        lost().chain(restarted).map(|it| rack(it.host)).collect::<BTreeSet<_>>().len() == 1
    }

    fn is_reachable(&self, anchor: Host, time: Duration) -> bool {
        let mut sound = self.all(is_executor).filter(|&it| self.is_sound(it, time));
        sound.any(|executor| !self.is_separated(anchor, executor, time))
    }

    pub fn is_sound(&self, host: Host, time: Duration) -> bool {
        !self.in_force(time).any(|it| it.host == host)
    }

    fn is_separated(&self, a: Host, b: Host, time: Duration) -> bool {
        self.in_force(time).any(|it| it.separates(a, b))
    }

    fn in_force(&self, time: Duration) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |it| it.time.contains(&time))
    }

    fn all(&self, has_role: fn(Host) -> bool) -> impl Iterator<Item = Host> {
        self.hosts.iter().copied().filter(move |&host| has_role(host))
    }

    /// The last stretch of time up to now in which something held. It ends at zero if there is none.
    fn last_stretch(&self, holds: impl Fn(Duration) -> bool) -> Range<Duration> {
        let changes = self.entries.iter().flat_map(|it| [it.time.start, it.time.end]);
        let (mut stretch, mut has_held) = (Range::default(), false);
        for &time in BTreeSet::from_iter(changes).range(..=now()) {
            match (std::mem::replace(&mut has_held, holds(time)), has_held) {
                (false, true) => stretch = time..now(),
                (true, false) => stretch.end = time,
                _ => {}
            }
        }
        stretch
    }

    /// When some entries were in force, each made longer by `margin` and merged where they then meet.
    fn stretches(&self, which: impl Fn(&Entry) -> bool, margin: Duration) -> Vec<Range<Duration>> {
        let mut stretches = Vec::<Range<Duration>>::new();
        for Entry { time, .. } in self.entries.iter().filter(|it| which(it)) {
            match stretches.last_mut().filter(|last| time.start <= last.end) {
                Some(last) => last.end = last.end.max(time.end + margin),
                None => stretches.push(time.start..time.end + margin),
            }
        }
        stretches
    }
}

pub fn overlap(a: &Range<Duration>, b: &Range<Duration>) -> bool {
    a.start.max(b.start) <= a.end.min(b.end)
}

fn is_executor(host: Host) -> bool {
    matches!(host, Host::Executor(_))
}

fn is_controller(host: Host) -> bool {
    matches!(host, Host::Controller(_))
}
