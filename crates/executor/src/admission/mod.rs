//! Decides when new turns begin, so that those under way stay on time.
//!
//! ```text
//!            a user or an alarm          room, and its place in line
//!     Idle ───────────────────▶ Waiting ─────────────────────────────▶ UnderWay ──▶ Idle
//!       └────────────────────────────────────────────────────────────────▲
//!                a timer, a parent's call, or a turn that has moved here
//! ```
//!
//! Each incarnation states where it stands. A request waits at its anchor, which refuses it after a while. A
//! message or an alarm waits in its worker, or for a sleeper at its anchor, for as long as it takes.
//! A sleeper's turn that has got its place then waits in the same way for [memory](lodging), as every other wake does.
//! The app that uses least goes first. It has no clock, and never refuses anything itself.

mod contention;
mod journal_limit;
mod line;
mod lodging;
mod quotas;
mod room;
mod shared;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::millis;
use driftwood_protocol::pressure::{Queue, SPARE_LOAD, Shortage};
use driftwood_protocol::timeouts::{ADMISSION_WAIT_MAX, RETRY_AFTER};
use driftwood_protocol::turn_quota::TurnPlaces;
use driftwood_worker::Precedence;

use self::contention::Contention;
pub use self::journal_limit::Commits;
use self::line::{Line, Ticket};
use self::lodging::Lodging;
pub use self::lodging::{Claimant, Measurement, Resident, Rest};
use self::room::{Appetite, Place, Room};
pub use self::room::{Conditions, QUIET_AFTER, WINDOW};
pub use self::shared::{SharedAdmission, counted_metrics};

/// From this load on anchors ask before they announce a request, so that a burst finds them doing so.
const ASKING_LOAD: f64 = 0.5;
/// They go on with that for so long, since it costs only a round trip.
const ASKING_LASTS: Duration = Duration::from_secs(10);
/// Under lasting overload a request is refused this soon. A turn that began later would be late for its user,
/// and retries that wait long keep an executor full long after a spike.
const CROWDED_WAIT: Duration = Duration::from_millis(1_500);
/// A user who comes back this soon after a refusal keeps its age. As the newest, retries would take the
/// places of turns that can still be on time.
const RETRY_WITHIN: Duration = RETRY_AFTER.saturating_mul(2);
/// Turns that have waited for longer than a request may count as work to be done within this time.
const BACKLOG_HORIZON: Duration = Duration::from_secs(60);
/// A shortage is named for so long after it last held a turn back.
const SHORTAGE_LASTS: Duration = Duration::from_secs(5);
/// What is known of an app's turns outlasts its last one by so long.
const APP_KEPT_FOR: Duration = Duration::from_mins(10);

/// Where a program stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Idle,
    Waiting {
        is_asleep: bool,
        /// Whether a request waits that its anchor has announced, and so cannot refuse.
        is_announced: bool,
    },
    /// Its turn has begun, or has been allowed to.
    UnderWay,
}

/// A turn that may begin.
#[derive(Debug, PartialEq, Eq)]
pub struct Admitted {
    pub program: ProgramId,
    pub app: Arc<str>,
    pub waited: Duration,
}

struct Seat {
    app: Arc<str>,
    stage: Stage,
    /// When it began to wait, and its age in the line.
    asked_at: Duration,
    since: Duration,
}

#[derive(Default)]
struct App {
    line: Line,
    under_way: u32,
    limit: Option<u32>,
    appetite: Appetite,
    seen_at: Duration,
}

/// Times are the machine's uptime.
pub struct Admission {
    /// The programs that are not idle.
    seats: BTreeMap<ProgramId, Seat>,
    places: BTreeMap<ProgramId, Place>,
    apps: BTreeMap<Arc<str>, App>,
    /// Those whose lines are not empty.
    waiting_apps: BTreeSet<Arc<str>>,
    /// The programs that have just stopped waiting with no turn: their age, and until when they keep it.
    refused: BTreeMap<ProgramId, (Duration, Duration)>,
    room: Room,
    contention: Contention,
    sampled_at: Duration,
    asks_until: Duration,
    /// Since when some turn or other has been waiting for room.
    line_since: Option<Duration>,
    /// The last shortage other than of cores that has held a turn back, and when.
    shortage: Option<(Shortage, Duration)>,
    admitted: VecDeque<Admitted>,
    pub lodging: Lodging,
    /// The turns that have their places and wait for memory, and since when they have waited at all.
    unlodged: BTreeMap<ProgramId, Duration>,
    quota_places: TurnPlaces,
}

impl App {
    fn is_at_limit(&self) -> bool {
        self.limit.is_some_and(|limit| self.under_way >= limit)
    }
}

impl Admission {
    pub fn new(cores: usize) -> Self {
        let (seats, places, apps, waiting_apps, refused, admitted) = Default::default();
        let (sampled_at, asks_until, shortage, room) =
            (Duration::ZERO, Duration::ZERO, None, Room::new(cores));
        Self {
            seats,
            places,
            apps,
            waiting_apps,
            refused,
            room,
            contention: Contention::default(),
            sampled_at,
            asks_until,
            line_since: None,
            shortage,
            admitted,
            lodging: Lodging::default(),
            unlodged: BTreeMap::new(),
            quota_places: TurnPlaces::default(),
        }
    }

    /// A program that leaves the executor is idle.
    pub fn handle_stage(&mut self, now: Duration, program: ProgramId, app: &str, stage: Stage) {
        if self.seats.get(&program).map(|it| it.stage).unwrap_or_default() == stage {
            return;
        }
        let is_unlodged = self.unlodged.remove(&program).is_some();
        let before =
            self.vacate(now, program).filter(|it| it.stage != Stage::UnderWay || is_unlodged);
        if stage == Stage::Idle {
            self.lodging.handle_turn_gone(now, program);
        }
        let earlier = self.refused.remove(&program).filter(|(_, until)| now < *until);
        let (asked_at, since) = match &before {
            Some(seat) => (seat.asked_at, seat.since),
            None => (now, earlier.map_or(now, |(since, _)| since)),
        };
        match stage {
            Stage::Idle if before.is_some() => {
                _ = self.refused.insert(program, (since, now + RETRY_WITHIN))
            }
            Stage::Idle => {}
            _ => {
                let app = self.app(now, app);
                self.occupy(now, program, Seat { app, stage, asked_at, since });
            }
        }
        self.admit(now);
    }

    /// The program has no worker, and its guest has so many `bytes`.
    pub fn handle_asleep(&mut self, now: Duration, program: ProgramId, app: &str, bytes: u64) {
        let app = self.app(now, app);
        self.lodging.handle_asleep(now, program, app, bytes);
    }

    /// See [`Lodging::handle_arriving`].
    pub fn handle_arriving(
        &mut self,
        now: Duration,
        program: ProgramId,
        app: &str,
        bytes: Option<u64>,
    ) {
        let app = self.app(now, app);
        self.lodging.handle_arriving(now, program, app, bytes);
    }

    /// A program that waited for memory has it. So may its turn begin, if that waited too.
    pub fn poll_lodged(&mut self, now: Duration) -> Option<ProgramId> {
        let program = self.lodging.poll_granted()?;
        if let Some(asked_at) = self.unlodged.remove(&program) {
            let (app, waited) = (self.seats[&program].app.clone(), now.saturating_sub(asked_at));
            self.admitted.push_back(Admitted { program, app, waited });
        }
        Some(program)
    }

    /// At most so many of the app's programs get a turn, with those that have one already.
    pub fn set_limit(&mut self, now: Duration, app: &str, limit: Option<u32>) {
        let app = self.app(now, app);
        self.apps.entry(app).or_default().limit = limit;
        self.asks_until = now + ASKING_LASTS;
        self.admit(now);
    }

    pub fn has_limit(&self, app: &str) -> bool {
        self.apps.get(app).is_some_and(|it| it.limit.is_some())
    }

    /// How many of the app's programs have a turn under way, and how many wait for one.
    pub fn counts(&self, app: &str) -> (u32, u32) {
        let count = |it: &App| (it.under_way, it.line.len().try_into().unwrap_or(u32::MAX));
        self.apps.get(app).map(count).unwrap_or_default()
    }

    /// The program's guest has computed for so long since the last sample.
    pub fn handle_use(&mut self, now: Duration, program: ProgramId, app: &str, cpu: Duration) {
        let name = self.app(now, app);
        let appetite = &mut self.apps.entry(name).or_default().appetite;
        appetite.handle_use(cpu);
        if self.seats.get(&program).is_some_and(|it| it.stage == Stage::UnderWay) {
            let place =
                self.places.entry(program).or_insert_with(|| self.room.take_place(now, appetite));
            place.handle_use(now, cpu);
        }
    }

    pub fn handle_sample(&mut self, now: Duration, conditions: Conditions) {
        let passed = now.saturating_sub(self.sampled_at);
        if passed.is_zero() {
            return;
        }
        self.sampled_at = now;
        self.places.retain(|program, place| {
            let app = self.apps.get_mut(&self.seats[program].app).expect("it has a seat");
            self.room.sample_place(now, passed, place, &mut app.appetite);
            if place.is_quiet(now) {
                self.room.give_up(now, place, &mut app.appetite);
            }
            !place.is_quiet(now)
        });
        self.apps.retain(|name, it| {
            let is_kept = it.limit.is_some()
                || it.under_way > 0
                || !it.line.is_empty()
                || now < it.seen_at + APP_KEPT_FOR;
            if !is_kept {
                self.lodging.forget_app(name);
            }
            is_kept
        });
        self.refused.retain(|_, (_, until)| now < *until);
        self.room.handle_sample(
            passed,
            conditions,
            self.apps.values_mut().map(|it| &mut it.appetite),
        );
        let is_tight = self.room.load() >= ASKING_LOAD
            || conditions.commits != Commits::Quick
            || conditions.is_short_of_memory
            || self.lodging.may_run_short();
        if is_tight || self.apps.values().any(|it| it.limit.is_some()) {
            self.asks_until = now + ASKING_LASTS;
        }
        self.admit(now);
        self.contention.handle_sample(now, passed, self.room.load() >= SPARE_LOAD);
    }

    /// One of the app's guests has had work for so long since the last sample, whether or not it had a core.
    pub fn handle_work(&mut self, now: Duration, app: &str, time: Duration) {
        let app = self.app(now, app);
        self.contention.handle_work(app, time);
    }

    pub fn precedence(&self, now: Duration, app: &str) -> Precedence {
        self.contention.precedence(now, app)
    }

    pub fn poll_admitted(&mut self) -> Option<Admitted> {
        self.admitted.pop_front()
    }

    /// How long a request may wait, if anchors must ask before they announce it. A burst gets all the time
    /// that there is. A line that outlasts that is no burst.
    pub fn patience(&self, now: Duration) -> Option<Duration> {
        let is_crowded = self.line_since.is_some_and(|since| now >= since + ADMISSION_WAIT_MAX);
        (now < self.asks_until).then_some(if is_crowded {
            CROWDED_WAIT
        } else {
            ADMISSION_WAIT_MAX
        })
    }

    /// Whether it needs samples more often than once in a [`WINDOW`].
    pub fn is_busy(&self) -> bool {
        !self.places.is_empty() || !self.waiting_apps.is_empty() || self.lodging.has_line()
    }

    /// The lines that wait for room, and not for their apps' quotas.
    fn lines(&self) -> impl Iterator<Item = &App> {
        self.waiting_apps.iter().map(|name| &self.apps[name]).filter(|it| !it.is_at_limit())
    }

    pub fn queue(&self, now: Duration) -> Queue {
        let tickets = self.lines().flat_map(|it| it.line.tickets());
        let waits = tickets.map(|(_, program)| now.saturating_sub(self.seats[program].asked_at));
        let waits = waits.chain(self.lodging.waits().map(|since| now.saturating_sub(since)));
        waits.fold(Queue::default(), |sum, wait| Queue {
            turns: sum.turns + 1,
            longest_wait_ms: sum.longest_wait_ms.max(millis(wait)),
        })
    }

    /// What has lately held turns back, unless that is the cores.
    pub fn shortage(&self, now: Duration) -> Option<Shortage> {
        self.shortage.filter(|(_, at)| now < *at + SHORTAGE_LASTS).map(|(shortage, _)| shortage)
    }

    /// The cores that the turns which wait for them would take. Those of the last seconds show how fast
    /// they come.
    pub fn unmet_cores(&self, now: Duration) -> f64 {
        let horizon = |(_, program): &Ticket| {
            let is_recent = now < self.seats[program].asked_at + ADMISSION_WAIT_MAX;
            if is_recent { ADMISSION_WAIT_MAX } else { BACKLOG_HORIZON }
        };
        let per_second =
            |app: &App| app.line.tickets().map(|it| horizon(it).as_secs_f64().recip()).sum::<f64>();
        let lines = self.lines().filter(|_| self.shortage(now).is_none());
        lines.map(|app| per_second(app) * self.room.cpu_s_per_turn(&app.appetite)).sum()
    }

    fn admit(&mut self, now: Duration) {
        while let Some(program) = self.next(now) {
            let seat = self.vacate(now, program).expect("it has a ticket");
            let (name, stage) = (seat.app.clone(), seat.stage);
            let waited = now.saturating_sub(seat.asked_at);
            if self.lodging.claim(now, program, Claimant::Turn) {
                self.admitted.push_back(Admitted { program, app: name.clone(), waited });
            } else {
                self.unlodged.insert(program, seat.asked_at);
            }
            self.occupy(now, program, Seat { stage: Stage::UnderWay, ..seat });
            let app = self.apps.entry(name.clone()).or_default();
            app.line.handle_served();
            if let Stage::Waiting { is_asleep: true, .. } = stage {
                app.appetite
                    .handle_wake(self.places.get_mut(&program).expect("it has just got one"));
                self.contention.handle_wake(name);
            }
        }
        let first = self.lines().next().map(|it| self.room.lack(&it.appetite, true, false));
        let has_line = first.is_some() || self.lodging.has_line();
        self.line_since = has_line.then(|| self.line_since.unwrap_or(now));
        let first = self.lodging.is_short(now).then_some(Some(Shortage::Memory)).or(first);
        if let Some(lack) = first {
            self.asks_until = now + ASKING_LASTS;
            self.shortage =
                lack.filter(|it| *it != Shortage::Cores).map(|it| (it, now)).or(self.shortage);
        }
    }

    fn next(&self, now: Duration) -> Option<ProgramId> {
        let tickets = self.waiting_apps.iter().filter_map(|name| {
            let app = &self.apps[name];
            let is_preferred = self.precedence(now, name) == Precedence::Preferred;
            if app.is_at_limit() || self.room.lack(&app.appetite, false, is_preferred).is_some() {
                return None;
            }
            let may_wake = self.room.lack(&app.appetite, true, is_preferred).is_none()
                && (self.room.has_few_wakes(&app.appetite)
                    || self.precedence(now, name) != Precedence::Yielding);
            let is_awake =
                |it| matches!(self.seats[&it].stage, Stage::Waiting { is_asleep: false, .. });
            Some((app.appetite.cores(), app.line.next(now, |it| may_wake || is_awake(it))?))
        });
        tickets
            .min_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)))
            .map(|(_, it)| it.1)
    }

    fn app(&mut self, now: Duration, name: &str) -> Arc<str> {
        let name = self.apps.get_key_value(name).map_or_else(|| name.into(), |(it, _)| it.clone());
        self.apps.entry(name.clone()).or_default().seen_at = now;
        name
    }

    fn occupy(&mut self, now: Duration, program: ProgramId, seat: Seat) {
        let app = self.apps.entry(seat.app.clone()).or_default();
        if let Stage::Waiting { is_announced, .. } = seat.stage {
            app.line.push((seat.since, program), is_announced);
            self.waiting_apps.insert(seat.app.clone());
        } else {
            app.under_way += 1;
            self.places.insert(program, self.room.take_place(now, &mut app.appetite));
        }
        self.seats.insert(program, seat);
    }

    fn vacate(&mut self, now: Duration, program: ProgramId) -> Option<Seat> {
        let seat = self.seats.remove(&program)?;
        let app = self.apps.entry(seat.app.clone()).or_default();
        if seat.stage == Stage::UnderWay {
            app.under_way -= 1;
            self.places
                .remove(&program)
                .iter()
                .for_each(|it| self.room.give_up(now, it, &mut app.appetite));
        } else {
            app.line.remove(&(seat.since, program));
            if app.line.is_empty() {
                self.waiting_apps.remove(&seat.app);
            }
        }
        Some(seat)
    }
}
