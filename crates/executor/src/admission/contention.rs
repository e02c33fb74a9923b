//! Which apps' guests go first when cores are short.
//!
//! The kernel shares the cores among guests that have work, so an app's claim is how many of those it has. What it
//! uses would not do: a quiet app that catches up would pass for a heavy one, and fall behind again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_worker::Precedence;

const WINDOW: Duration = Duration::from_millis(500);
/// A wake is restored at nine times a guest's weight, and no guest's time shows it.
const WAKE: Duration = Duration::from_millis(100);
/// An app with fewer busy guests than this does not contend.
const BUSY_MIN: f64 = 0.001;
/// In equal shares. Apps that are about alike must not keep changing places.
const YIELDS_ABOVE: f64 = 1.25;
const PREFERRED_BELOW: f64 = 0.75;
const SHORTAGE_LASTS: Duration = Duration::from_secs(2);

/// Times are the machine's uptime.
#[derive(Default)]
pub struct Contention {
    /// How many guests with work each app has lately had, and all of them.
    busy: BTreeMap<Arc<str>, f64>,
    all_busy: f64,
    short_until: Duration,
}

impl Contention {
    /// One of its guests has run, or waited to, for so long.
    pub fn handle_work(&mut self, app: Arc<str>, time: Duration) {
        *self.busy.entry(app).or_default() += time.div_duration_f64(WINDOW);
    }

    pub fn handle_wake(&mut self, app: Arc<str>) {
        self.handle_work(app, WAKE);
    }

    pub fn handle_sample(&mut self, now: Duration, passed: Duration, are_cores_short: bool) {
        let left = (-passed.div_duration_f64(WINDOW)).exp();
        self.busy.values_mut().for_each(|it| *it *= left);
        self.busy.retain(|_, it| *it >= BUSY_MIN);
        self.all_busy = self.busy.values().sum();
        if are_cores_short {
            self.short_until = now + SHORTAGE_LASTS;
        }
    }

    pub fn precedence(&self, now: Duration, app: &str) -> Precedence {
        let share = self.all_busy / self.busy.len() as f64;
        match self.busy.get(app) {
            _ if now >= self.short_until || self.busy.len() < 2 => Precedence::Even,
            Some(busy) if *busy > YIELDS_ABOVE * share => Precedence::Yielding,
            Some(busy) if *busy > PREFERRED_BELOW * share => Precedence::Even,
            _ => Precedence::Preferred,
        }
    }
}
