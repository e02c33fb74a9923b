//! Whether an executor has room for one more turn.
//!
//! The [load](crate::pressure) says so, but late: a turn shows there only once it has run for a while, and a
//! model may take a second to begin. So each new turn is charged what its app's turns have lately used, until the
//! load has caught up with it. `journal/admitting-turns.md` has the sweeps.

use std::time::Duration;

use driftwood_protocol::pressure::{FULL_LOAD, Load, Shortage};

use super::journal_limit::{Commits, JournalLimit};

/// The time constant of the load that is passed in, and of every average of use here.
pub const WINDOW: Duration = Duration::from_millis(100);
/// A turn holds a place until it has used no core for this long. It then waits for a slow tool or a child.
pub const QUIET_AFTER: Duration = Duration::from_secs(1);
/// What a turn is taken to need, until one of its app's has been measured.
const UNKNOWN_CORES: f64 = 0.05;
/// An app's turns are judged by about so many of its last.
const REMEMBERED_TURNS: f64 = 16.0;
/// A turn that has run in so many samples shows in the load.
const PROVEN_AFTER: u8 = 3;
/// A turn that has computed for this long may never end, and must not keep all others out.
const ENDLESS_AFTER: Duration = Duration::from_secs(10);
/// An app's next turns may cost far more than its last. So a burst begins with this many for each core
/// and window, and grows from there.
const BURST_PER_CORE: f64 = 4.0;
const BURST_MEMORY: Duration = Duration::from_millis(500);
/// What a wake counts for in its app's share, since no guest's CPU time has it. The load sees it by the waits.
const WAKE: Duration = Duration::from_millis(20);
/// An app that would still use less than this part of an equal share need not wait for the others.
const MODEST_SHARE: f64 = 0.9;

/// What an executor has measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub load: Load,
    /// The cores that its own process and its guests use.
    pub used_cores: f64,
    pub commits: Commits,
    pub is_short_of_memory: bool,
}

/// A turn that uses cores, or is about to.
#[derive(Default)]
pub struct Place {
    began_at: Duration,
    ran_at: Duration,
    runs: u8,
    cpu: Duration,
    unsampled: Duration,
    /// What it has lately used, and what it is charged on top of that.
    cores: f64,
    charge: f64,
    is_past_burst: bool,
    /// Whether its program was asleep, and has yet to run.
    is_waking: bool,
}

/// What one app's turns use.
#[derive(Default)]
pub struct Appetite {
    /// What all its programs have lately used, in or out of turns.
    cores: f64,
    unsampled: Duration,
    /// What that does not show yet. It is negative while that still shows turns that have ended.
    charge: f64,
    renewed_charge: f64,
    /// What its wakes have lately taken.
    waking: f64,
    places: u32,
    unproven: u32,
    wakes_under_way: usize,
    /// What each of its turns used in the last sample, and the sum and count for the next. A turn's first
    /// sample is left out, since that has the cost of its prompt.
    present_cores: f64,
    present: (f64, u32),
    /// Sums over its last turns, in which each counts for less than the next.
    past_turns: f64,
    past_cpu_s: f64,
    past_cores: f64,
}

/// The executor's side.
#[derive(Default)]
pub struct Room {
    cores: usize,
    conditions: Conditions,
    sampled_at: Duration,
    journal: JournalLimit,
    /// How many apps have places, and sums over all.
    apps: u32,
    guests_cores: f64,
    charge: f64,
    places: usize,
    endless: usize,
    /// How many places are younger than the window, and how many usually are.
    young: u32,
    usual_young: f64,
}

/// How much of an average is left after `passed`.
fn kept(passed: Duration, window: Duration) -> f64 {
    (-passed.div_duration_f64(window)).exp()
}

impl Place {
    pub fn is_quiet(&self, now: Duration) -> bool {
        now >= self.ran_at + QUIET_AFTER
    }

    pub fn handle_use(&mut self, now: Duration, cpu: Duration) {
        self.unsampled += cpu;
        self.ran_at = now;
    }
}

impl Appetite {
    pub fn handle_use(&mut self, cpu: Duration) {
        self.unsampled += cpu;
    }

    /// The turn in that place begins with a wake.
    pub fn handle_wake(&mut self, place: &mut Place) {
        (place.is_waking, self.wakes_under_way) = (true, self.wakes_under_way + 1);
        self.waking += WAKE.div_duration_f64(WINDOW);
    }

    /// What it uses, with the turns that it has just been given.
    pub fn cores(&self) -> f64 {
        (self.cores + self.charge).max(0.0) + self.waking
    }

    fn cores_per_turn(&self) -> f64 {
        if self.past_turns > 0.0 { self.past_cores / self.past_turns } else { UNKNOWN_CORES }
    }

    fn cpu_s_per_turn(&self) -> f64 {
        if self.past_turns > 0.0 { self.past_cpu_s / self.past_turns } else { UNKNOWN_CORES }
    }

    /// What its turns are still to use, as a rule, once their models have begun. Among many turns, those
    /// that are about to end make up for that.
    fn unmet_charge(&self) -> f64 {
        let usual = self.cores_per_turn();
        let lacking = f64::from(self.places) * usual - self.cores;
        self.charge.max(lacking.min(f64::from(self.unproven) * usual))
    }
}

impl Room {
    pub fn new(cores: usize) -> Self {
        Self { cores: cores.max(1), ..Self::default() }
    }

    /// What keeps a turn of `app` from beginning. Waking its program would take memory.
    /// One that `is_preferred` gets the cores first, so the load is no measure of what is left for it.
    pub fn lack(&self, app: &Appetite, is_asleep: bool, is_preferred: bool) -> Option<Shortage> {
        let burst = BURST_PER_CORE * self.cores as f64 + 2.0 * self.usual_young;
        let is_modest = app.cores() + app.cores_per_turn() <= MODEST_SHARE * self.share(app);
        match () {
            // Whatever is short, something gets done, and shows when it no longer is.
            () if self.places - self.endless < self.cores => None,
            () if !self.journal.has_room(self.sampled_at, self.places) => Some(Shortage::Journal),
            () if self.conditions.is_short_of_memory && is_asleep => Some(Shortage::Memory),
            () if is_modest => None,
            () => (f64::from(self.young) >= burst || !is_preferred && self.load() >= FULL_LOAD)
                .then_some(Shortage::Cores),
        }
    }

    /// A worker is restored at the weight of a preferred guest, so an app that yields may wake only one for each core.
    pub fn has_few_wakes(&self, app: &Appetite) -> bool {
        app.wakes_under_way < self.cores
    }

    /// An equal part of the cores that guests use. What others use may lie outside of turns, so there are two at least.
    fn share(&self, app: &Appetite) -> f64 {
        self.guests_cores / f64::from((self.apps + u32::from(app.places == 0)).max(2))
    }

    /// What the load is about to be.
    pub fn load(&self) -> f64 {
        match self.conditions.load {
            Load { supply_millicores: 0, .. } => 0.0,
            load => {
                load.ratio() + 1e3 * self.charge * self.overhead() / load.supply_millicores as f64
            }
        }
    }

    /// The CPU time of one of `app`'s turns, with the executor's part.
    pub fn cpu_s_per_turn(&self, app: &Appetite) -> f64 {
        app.cpu_s_per_turn() * self.overhead()
    }

    /// By how much the executor's own work multiplies a guest's. An idle one's says little of that.
    fn overhead(&self) -> f64 {
        (self.conditions.used_cores / self.guests_cores.max(f64::EPSILON)).clamp(1.0, 1.5)
    }

    pub fn take_place(&mut self, now: Duration, app: &mut Appetite) -> Place {
        let charge = app.cores_per_turn().max(app.present_cores).min(1.0);
        self.apps += u32::from(app.places == 0);
        (app.places, app.unproven, app.charge) =
            (app.places + 1, app.unproven + 1, app.charge + charge);
        (self.places, self.young, self.charge) =
            (self.places + 1, self.young + 1, self.charge + charge);
        Place { began_at: now, ran_at: now, charge, ..Place::default() }
    }

    pub fn give_up(&mut self, now: Duration, place: &Place, app: &mut Appetite) {
        let freed = place.cores + place.charge;
        (app.places, app.charge) = (app.places - 1, app.charge - freed);
        (self.places, self.charge) = (self.places - 1, self.charge - freed);
        app.unproven -= u32::from(place.runs < PROVEN_AFTER);
        app.wakes_under_way -= usize::from(place.is_waking);
        self.apps -= u32::from(app.places == 0);
        self.young -= u32::from(!place.is_past_burst);
        self.endless -= usize::from(place.cpu >= ENDLESS_AFTER);
        // One that ends between two samples has not been measured.
        if place.runs > 0 {
            let old = 1.0 - 1.0 / REMEMBERED_TURNS;
            let took = (place.ran_at.min(now) - place.began_at).max(WINDOW);
            app.past_turns = app.past_turns * old + 1.0;
            app.past_cpu_s = app.past_cpu_s * old + place.cpu.as_secs_f64();
            // Each turn counts the same, or one long computation would outweigh hundreds of short turns.
            app.past_cores = app.past_cores * old + place.cpu.div_duration_f64(took);
        }
    }

    /// A sample goes through every place, and then ends with [`Self::handle_sample`].
    pub fn sample_place(
        &mut self,
        now: Duration,
        passed: Duration,
        place: &mut Place,
        app: &mut Appetite,
    ) {
        let (cpu, left) = (std::mem::take(&mut place.unsampled), kept(passed, WINDOW));
        place.cores = place.cores * left + cpu.div_duration_f64(passed) * (1.0 - left);
        // Its app's charge fades for the whole time, though this one may have begun only just now.
        let charge = place.charge * kept(passed.min(now - place.began_at), WINDOW);
        app.renewed_charge += charge - place.charge * left;
        place.charge = charge;
        self.endless += usize::from(place.cpu < ENDLESS_AFTER && place.cpu + cpu >= ENDLESS_AFTER);
        place.cpu += cpu;
        if place.runs > 0 {
            app.present = (app.present.0 + cpu.div_duration_f64(passed), app.present.1 + 1);
        }
        if !cpu.is_zero() && place.runs < PROVEN_AFTER {
            place.runs += 1;
            app.wakes_under_way -= usize::from(std::mem::take(&mut place.is_waking));
            app.unproven -= u32::from(place.runs == PROVEN_AFTER);
        }
        if !place.is_past_burst && now >= place.began_at + WINDOW {
            place.is_past_burst = true;
            self.young -= 1;
        }
    }

    pub fn handle_sample<'a>(
        &mut self,
        passed: Duration,
        conditions: Conditions,
        apps: impl Iterator<Item = &'a mut Appetite>,
    ) {
        (self.conditions, self.guests_cores, self.charge) = (conditions, 0.0, 0.0);
        self.sampled_at += passed;
        self.journal.handle_sample(self.sampled_at, conditions.commits, self.places);
        let left = kept(passed, WINDOW);
        for app in apps {
            let cpu = std::mem::take(&mut app.unsampled);
            app.cores = app.cores * left + cpu.div_duration_f64(passed) * (1.0 - left);
            app.charge = app.charge * left + std::mem::take(&mut app.renewed_charge);
            let (sum, count) = std::mem::take(&mut app.present);
            app.present_cores = sum / f64::from(count.max(1));
            app.waking *= left;
            self.guests_cores += app.cores + app.waking;
            self.charge += app.unmet_charge();
        }
        let left = kept(passed, BURST_MEMORY);
        self.usual_young = self.usual_young * left + f64::from(self.young) * (1.0 - left);
    }
}
