//! Which programs may be in an executor's memory.
//!
//! ```text
//!            a claim           room            loaded, and measured           memory is short
//!   asleep ──────────▶ waiting ─────▶ reserved ────────────────────▶ measured ───────────────▶ leaving ──▶ asleep
//!   a start or restore ─▶ ┘              a replica ─▶ ┘                        and it is idle
//! ```
//!
//! A guest loads its pages as it touches them, so the kernel's count shows a wake late. Until it does, the guest's
//! whole memory is reserved. A replica is reserved for too, but stands in no line.
//! `journal/reserving-memory.md` has the reasons for each figure.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Memory, MemoryClaims};
use driftwood_protocol::sabotage::Safeguard;

/// Idle programs sleep early until memory is no fuller than this, with all that is reserved or waited for.
const IDLE_PERCENT: u64 = 70;
/// Wakes may fill this much. The leader takes an executor that is fuller for overloaded.
const CROWD_PERCENT: u64 = 80;
/// They may fill this much if they are of an app that has less than its share, or are few.
const FEW_PERCENT: u64 = 90;
/// Few are one, or those that together take this much.
const FEW_TAKE_PERCENT: u64 = 5;
/// A guest that is still in its first turn has by then touched most of what it will.
const LOADED_WITHIN: Duration = Duration::from_secs(2);
/// A program is idle once it has been unused for as long as it was in use, within these bounds.
const IDLE_AFTER_MIN: Duration = Duration::from_millis(500);
const IDLE_AFTER_MAX: Duration = Duration::from_secs(2);
/// One whose timer is nearer would only be woken again.
const SLEEP_MIN: Duration = Duration::from_secs(5);
/// One that has not fallen asleep by then may never, so others are asked too.
const LEAVES_WITHIN: Duration = Duration::from_secs(3);
/// A claim that does not fit keeps smaller ones from taking the room for so long. They then pass it for a while.
const BLOCKS_FOR: Duration = Duration::from_secs(1);
const PASSED_FOR: Duration = Duration::from_secs(5);
/// Those that no user waits for get one grant in so many.
const OLDEST_ONE_IN: u32 = 10;
/// As many as the leader moves off an executor at a time.
const CROWDED_OUT_MAX: usize = 16;

/// The kernel's count.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measurement {
    pub memory: Memory,
    /// The uptime at which the counting began.
    pub at: Duration,
}

/// A guest that waits outside a turn, with nothing to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rest {
    pub since: Duration,
    /// When its timer is due.
    pub until: Duration,
}

/// A program that has a live worker.
pub struct Resident {
    pub program: ProgramId,
    pub app: Arc<str>,
    pub bytes: u64,
    pub rest: Option<Rest>,
}

/// Who waits for a wake. Less goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claimant {
    /// Input that has been accepted, and so cannot be refused.
    Peer,
    /// A turn that has yet to begin.
    Turn,
    /// A timer, an alarm, an upgrade or a repair.
    Nobody,
}

type Ticket = (Claimant, Duration, ProgramId);

struct Sleeper {
    app: Arc<str>,
    bytes: u64,
    claim: Option<Ticket>,
    /// Whether its wake has begun, and so is not called off with its turn.
    is_waking: bool,
    /// Whether it has no checkpoint, so that its size is that of its app's last start.
    is_new: bool,
}

struct Lodger {
    app: Arc<str>,
    bytes: u64,
    is_new: bool,
    is_waking: bool,
    live_since: Option<Duration>,
    /// It is reserved for until a measurement has begun after this.
    loaded_at: Option<Duration>,
    rest: Option<Rest>,
    /// When it was asked to sleep, in its present rest.
    asked_at: Option<Duration>,
}

/// Times are the machine's uptime.
#[derive(Default)]
pub struct Lodging {
    measured: Measurement,
    sleepers: BTreeMap<ProgramId, Sleeper>,
    sleepers_bytes: u64,
    line: BTreeSet<Ticket>,
    line_began_at: Duration,
    lodgers: BTreeMap<ProgramId, Lodger>,
    /// Workers that are not live: by when each has loaded, and its size.
    expected: BTreeMap<ProgramId, (Duration, u64)>,
    /// How large each app's last new program was once it had started, or else its first program here.
    start_bytes: BTreeMap<Arc<str>, u64>,
    /// What has been given up since the measurement, and when.
    freed: Vec<(Duration, u64)>,
    /// These three are added up in each sample, and follow the grants in between.
    reserved_bytes: u64,
    leaving_bytes: u64,
    bytes_by_app: BTreeMap<Arc<str>, u64>,
    /// Since when a claim has kept others waiting.
    blocked_since: Option<Duration>,
    /// Claims of this size or more keep nobody waiting until then.
    passed: Option<(u64, Duration)>,
    grants: u32,
    granted: VecDeque<ProgramId>,
    to_sleep: VecDeque<(ProgramId, Rest)>,
}

impl Lodger {
    fn new(app: Arc<str>, bytes: u64, is_waking: bool) -> Self {
        let (live_since, loaded_at, rest, asked_at) = Default::default();
        Self { app, bytes, is_new: false, is_waking, live_since, loaded_at, rest, asked_at }
    }

    fn is_reserved(&self, measured_at: Duration) -> bool {
        self.loaded_at.is_none_or(|at| measured_at <= at)
    }

    fn is_leaving(&self, now: Duration) -> bool {
        self.asked_at.is_some_and(|at| now < at + LEAVES_WITHIN)
    }

    /// Since when it has been idle, if it is, and has not been asked to sleep.
    fn idle_since(&self, now: Duration) -> Option<Duration> {
        let rest = self.rest.filter(|it| self.asked_at.is_none() && it.until >= now + SLEEP_MIN)?;
        let used_for = rest.since.saturating_sub(self.live_since?);
        Some(rest.since + used_for.clamp(IDLE_AFTER_MIN, IDLE_AFTER_MAX)).filter(|at| *at <= now)
    }
}

impl Lodging {
    /// The program has no worker, and its guest has so many `bytes`.
    pub fn handle_asleep(&mut self, now: Duration, program: ProgramId, app: Arc<str>, bytes: u64) {
        self.handle_gone(now, program);
        self.sleepers_bytes = self.sleepers_bytes.saturating_add(bytes);
        let sleeper = Sleeper { app, bytes, claim: None, is_waking: false, is_new: false };
        self.sleepers.insert(program, sleeper);
    }

    /// The program is being started or restored, from a checkpoint of a guest of so many `bytes` if it has one.
    /// It claims its memory as a sleeper does.
    pub fn handle_arriving(
        &mut self,
        now: Duration,
        program: ProgramId,
        app: Arc<str>,
        bytes: Option<u64>,
    ) {
        if !self.lodgers.contains_key(&program) {
            let usual = self.usual_bytes(&app);
            self.expected.remove(&program);
            self.handle_asleep(now, program, app, bytes.unwrap_or(usual));
            self.sleepers.entry(program).and_modify(|it| it.is_new = bytes.is_none());
        }
    }

    /// The size of a guest that has no checkpoint to tell it.
    pub fn usual_bytes(&self, app: &str) -> u64 {
        self.start_bytes.get(app).copied().unwrap_or(0)
    }

    /// A worker that is not live is about to take so much: the program's replica, or its new code.
    pub fn expect(&mut self, now: Duration, program: ProgramId, bytes: u64) {
        let before = self.expected.insert(program, (now + LOADED_WITHIN, bytes));
        self.reserved_bytes += self.capped(bytes.saturating_sub(before.map_or(0, |it| it.1)));
    }

    /// The leader has chosen this executor, by a report that may be older than many wakes.
    pub fn has_room_for_move(&self, bytes: u64) -> bool {
        self.percent_with(self.capped(bytes)) < FEW_PERCENT || self.is_empty()
    }

    /// The app has had no turn here for long.
    pub fn forget_app(&mut self, app: &str) {
        self.start_bytes.remove(app);
    }

    pub fn handle_gone(&mut self, now: Duration, program: ProgramId) {
        self.take_sleeper(program);
        let lodger = self.lodgers.remove(&program).filter(|it| it.live_since.is_some());
        self.freed.extend(lodger.map(|it| (now, it.bytes)));
    }

    /// Returns whether the program has its memory. Otherwise [`Self::poll_granted`] says when it does.
    pub fn claim(&mut self, now: Duration, program: ProgramId, claimant: Claimant) -> bool {
        let is_waking = claimant != Claimant::Turn;
        let Some(sleeper) = self.sleepers.get_mut(&program) else {
            self.lodgers.entry(program).and_modify(|it| it.is_waking |= is_waking);
            return true;
        };
        sleeper.is_waking |= is_waking;
        let (before, since, _) = sleeper.claim.unwrap_or((claimant, now, program));
        let has_waited = self.line.remove(&(before, since, program));
        let ticket = *sleeper.claim.insert((before.min(claimant), since, program));
        let sleeper = &self.sleepers[&program];
        let may_pass = self.line.is_empty() || self.is_modest(&sleeper.app, sleeper.bytes);
        if may_pass && self.fits(sleeper) {
            self.reserve(program);
            self.granted.extend(has_waited.then_some(program));
            return true;
        }
        self.bytes_by_app.entry(sleeper.app.clone()).or_default();
        if self.line.is_empty() && !has_waited {
            self.line_began_at = now;
        }
        self.line.insert(ticket);
        false
    }

    /// Nobody waits for the program's next turn any more.
    pub fn handle_turn_gone(&mut self, now: Duration, program: ProgramId) {
        if let Some(sleeper) = self.sleepers.get_mut(&program) {
            if let Some(ticket @ (Claimant::Turn, since, _)) = sleeper.claim {
                self.line.remove(&ticket);
                sleeper.claim = sleeper.is_waking.then_some((Claimant::Nobody, since, program));
                self.line.extend(sleeper.claim);
            }
        } else if let Some(it) = self.lodgers.get(&program).filter(|it| !it.is_waking) {
            self.handle_asleep(now, program, it.app.clone(), it.bytes);
        }
    }

    /// `is_full` may be the doing of other processes on the machine.
    pub fn handle_sample(
        &mut self,
        now: Duration,
        measured: Measurement,
        is_full: bool,
        residents: impl IntoIterator<Item = Resident>,
    ) {
        self.measured = measured;
        let mut gone = BTreeSet::from_iter(self.live_lodgers());
        for resident in residents {
            gone.remove(&resident.program);
            self.handle_resident(now, resident);
        }
        gone.into_iter().for_each(|program| self.handle_gone(now, program));
        self.freed.retain(|(at, _)| measured.at <= *at);
        self.expected.retain(|_, (at, _)| measured.at <= *at);
        self.passed.take_if(|(_, until)| *until <= now);
        self.add_up(now);
        self.grant(now);
        self.make_room(now, is_full);
    }

    pub fn poll_granted(&mut self) -> Option<ProgramId> {
        self.granted.pop_front()
    }

    /// A program that is to sleep at once, if it is still in that rest.
    pub fn poll_to_sleep(&mut self) -> Option<(ProgramId, Rest)> {
        self.to_sleep.pop_front()
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// Whether claims have waited without a break for longer than idle programs take to make room.
    pub fn is_short(&self, now: Duration) -> bool {
        self.has_line() && now >= self.line_began_at + BLOCKS_FOR
    }

    /// Since when each claim has waited.
    pub fn waits(&self) -> impl Iterator<Item = Duration> {
        self.line.iter().map(|(_, since, _)| *since)
    }

    /// Whether a wake would have to wait, if all sleepers were needed at once.
    pub fn may_run_short(&self) -> bool {
        !self.sleepers.is_empty() && self.percent_with(self.sleepers_bytes) >= CROWD_PERCENT
    }

    pub fn is_leaving(&self, now: Duration, program: ProgramId) -> bool {
        self.lodgers.get(&program).is_some_and(|it| it.is_leaving(now))
    }

    /// What the leader must know beside the measurement.
    pub fn claims(&self) -> MemoryClaims {
        MemoryClaims {
            waking_bytes: self.sum(|it| it.is_waking && it.live_since.is_none()),
            leaving_bytes: self.leaving_bytes,
        }
    }

    /// The sleepers that would be better off on an executor with room, and their sizes.
    pub fn crowded_out(&self, now: Duration) -> Vec<(ProgramId, u64)> {
        let line = self.line.iter().take(if self.is_short(now) { CROWDED_OUT_MAX } else { 0 });
        line.map(|(.., program)| (*program, self.capped(self.sleepers[program].bytes))).collect()
    }

    fn live_lodgers(&self) -> impl Iterator<Item = ProgramId> {
        self.lodgers.iter().filter(|(_, it)| it.live_since.is_some()).map(|(program, _)| *program)
    }

    fn handle_resident(&mut self, now: Duration, Resident { program, app, bytes, rest }: Resident) {
        // It has fallen asleep since its gauges were read.
        if self.sleepers.contains_key(&program) {
            return;
        }
        let it = self.lodgers.entry(program).or_insert_with(|| {
            self.expected.remove(&program);
            Lodger::new(app, bytes, true)
        });
        let live_since = *it.live_since.get_or_insert(now);
        // A woken guest may rest for a moment before its input has come again.
        let has_run = rest.is_some_and(|it| now >= it.since + IDLE_AFTER_MIN / 5);
        if it.loaded_at.is_none() && (has_run || now >= live_since + LOADED_WITHIN) {
            it.loaded_at = Some(now);
        }
        it.asked_at = it.asked_at.filter(|_| it.rest == rest);
        // A new guest grows to its size, and is reserved for meanwhile.
        let is_starting = it.is_new && it.loaded_at.is_none() && rest.is_none();
        (it.bytes, it.rest) = (if is_starting { bytes.max(it.bytes) } else { bytes }, rest);
        if it.is_new && !is_starting {
            it.is_new = false;
            self.start_bytes.insert(it.app.clone(), bytes);
        }
        self.start_bytes.entry(it.app.clone()).or_insert(bytes);
    }

    fn add_up(&mut self, now: Duration) {
        let expected = self.expected.values().map(|(_, bytes)| self.capped(*bytes)).sum::<u64>();
        self.reserved_bytes = self.sum(|it| it.is_reserved(self.measured.at)) + expected;
        let freed = self.freed.iter().map(|(_, bytes)| self.capped(*bytes)).sum::<u64>();
        self.leaving_bytes = self.sum(|it| it.is_leaving(now)) + freed;
        let mut by_app = BTreeMap::<Arc<str>, u64>::new();
        for it in self.lodgers.values() {
            *by_app.entry(it.app.clone()).or_default() += self.capped(it.bytes);
        }
        for (.., program) in &self.line {
            by_app.entry(self.sleepers[program].app.clone()).or_default();
        }
        self.bytes_by_app = by_app;
    }

    /// The app that has least goes first.
    fn grant(&mut self, now: Duration) {
        let mut lines = BTreeMap::<Arc<str>, VecDeque<Ticket>>::new();
        for ticket in &self.line {
            lines.entry(self.sleepers[&ticket.2].app.clone()).or_default().push_back(*ticket);
        }
        let blocked_since = self.blocked_since.take();
        let mut has_granted = false;
        while let Some((_, line)) = lines
            .iter_mut()
            .filter(|(_, line)| !line.is_empty())
            .min_by_key(|(app, _)| self.bytes_by_app[*app])
        {
            let unawaited = line.partition_point(|it| it.0 < Claimant::Nobody);
            let is_theirs = (self.grants + 1).is_multiple_of(OLDEST_ONE_IN);
            let index = if is_theirs && unawaited < line.len() { unawaited } else { 0 };
            let (.., program) = line.remove(index).expect("the line is not empty");
            let sleeper = &self.sleepers[&program];
            if self.fits(sleeper) {
                self.reserve(program);
                self.granted.push_back(program);
                (self.grants, has_granted) = (self.grants.wrapping_add(1), true);
            } else if self.passed.is_none_or(|(bytes, _)| self.capped(sleeper.bytes) < bytes) {
                let since = blocked_since.filter(|_| !has_granted).unwrap_or(now);
                match now < since + BLOCKS_FOR {
                    true => self.blocked_since = Some(since),
                    false => self.passed = Some((self.capped(sleeper.bytes), now + PASSED_FOR)),
                }
                return;
            }
        }
    }

    /// While memory changes hands anyway, an app that has less than its share keeps what it has.
    fn make_room(&mut self, now: Duration, is_full: bool) {
        let Memory { capacity_bytes, used_bytes } = self.measured.memory;
        let claimed = self.line.iter().map(|it| self.capped(self.sleepers[&it.2].bytes));
        let wanted = used_bytes + self.reserved_bytes + claimed.sum::<u64>();
        let mut excess = match capacity_bytes {
            0 => 0,
            _ if is_full => u64::MAX,
            _ => wanted.saturating_sub(capacity_bytes / 100 * IDLE_PERCENT + self.leaving_bytes),
        };
        if excess == 0 {
            return;
        }
        let mut idle = Vec::from_iter(self.lodgers.iter().filter_map(|(program, it)| {
            Some((self.is_modest(&it.app, 0), it.idle_since(now)?, *program))
        }));
        idle.sort_unstable();
        let may_spare = self.reserved_bytes + self.leaving_bytes > 0
            || idle.first().is_some_and(|(is_modest, ..)| !is_modest);
        let spares = may_spare && self.measured.memory.percent_with(0) < FEW_PERCENT;
        for (is_modest, _, program) in idle {
            if excess == 0 || is_modest && spares {
                break;
            }
            let bytes = self.capped(self.lodgers[&program].bytes);
            let it = self.lodgers.get_mut(&program).expect("it has just been listed");
            it.asked_at = Some(now);
            self.to_sleep.extend(it.rest.map(|rest| (program, rest)));
            self.leaving_bytes += bytes;
            excess = excess.saturating_sub(bytes);
        }
    }

    fn fits(&self, Sleeper { app, bytes, .. }: &Sleeper) -> bool {
        let (bytes, changing) = (self.capped(*bytes), self.reserved_bytes + self.leaving_bytes);
        let few_bytes = self.measured.memory.capacity_bytes / 100 * FEW_TAKE_PERCENT;
        let is_few = changing == 0 || changing + bytes <= few_bytes;
        let most = if is_few || self.is_modest(app, bytes) { FEW_PERCENT } else { CROWD_PERCENT };
        self.percent_with(bytes) < most
            || self.is_empty()
            || Safeguard::MemoryReservation.is_disabled()
    }

    /// No wait would help an executor that is full with no program at all.
    fn is_empty(&self) -> bool {
        self.lodgers.is_empty() && self.expected.is_empty() && self.freed.is_empty()
    }

    /// Whether it would have less than an equal share with so many more bytes, as one of two apps at least.
    fn is_modest(&self, app: &str, bytes: u64) -> bool {
        let own = self.bytes_by_app.get(app);
        let apps = (self.bytes_by_app.len() + usize::from(own.is_none())).max(2) as u64;
        let share = self.measured.memory.capacity_bytes / 100 * IDLE_PERCENT / apps;
        own.unwrap_or(&0) + self.capped(bytes) <= share
    }

    fn reserve(&mut self, program: ProgramId) {
        let Some(Sleeper { app, bytes, is_waking, is_new, .. }) = self.take_sleeper(program) else {
            return;
        };
        self.reserved_bytes += self.capped(bytes);
        *self.bytes_by_app.entry(app.clone()).or_default() += self.capped(bytes);
        self.lodgers.insert(program, Lodger { is_new, ..Lodger::new(app, bytes, is_waking) });
    }

    fn take_sleeper(&mut self, program: ProgramId) -> Option<Sleeper> {
        let sleeper = self.sleepers.remove(&program)?;
        self.sleepers_bytes = self.sleepers_bytes.saturating_sub(sleeper.bytes);
        sleeper.claim.inspect(|ticket| _ = self.line.remove(ticket));
        Some(sleeper)
    }

    fn sum(&self, counts: impl Fn(&Lodger) -> bool) -> u64 {
        self.lodgers.values().filter(|it| counts(it)).map(|it| self.capped(it.bytes)).sum()
    }

    /// A live guest's size is its worker's word, and has its files in it, of which a turn seldom reads many.
    fn capped(&self, bytes: u64) -> u64 {
        bytes.min(self.measured.memory.room_bytes())
    }

    fn percent_with(&self, bytes: u64) -> u64 {
        self.measured.memory.percent_with(self.reserved_bytes.saturating_add(bytes))
    }
}
