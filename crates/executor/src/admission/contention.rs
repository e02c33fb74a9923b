//! Which apps' guests go first when cores are short.
//!
//! The kernel shares the cores among guests that have work, so an app's claim is how many of those it has. What it
//! uses would not do: a quiet app that catches up would pass for a heavy one, and fall behind again.
//!
//! A guest that has fallen behind always has work, so a neighbour's burst swells its app's claim too. An app with
//! fewer busy guests than most therefore claims no more than it usually has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_worker::Precedence;

const WINDOW: Duration = Duration::from_millis(500);
const USUAL_WINDOW: Duration = Duration::from_secs(10);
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
    apps: BTreeMap<Arc<str>, Busy>,
    /// Of the apps that contend, at the last sample: the means of their busy guests and of their claims, and their count.
    mean_busy: f64,
    share: f64,
    contenders: usize,
    short_until: Duration,
}

/// How many guests with work an app has had.
#[derive(Default)]
struct Busy {
    lately: f64,
    usually: f64,
    /// How much of that window it has been known for.
    known: f64,
}

impl Busy {
    fn claim(&self, mean_busy: f64) -> f64 {
        let is_modest = self.lately < mean_busy && self.known > 0.0;
        if is_modest { self.lately.min(self.usually / self.known) } else { self.lately }
    }
}

impl Contention {
    /// One of its guests has run, or waited to, for so long.
    pub fn handle_work(&mut self, app: Arc<str>, time: Duration) {
        let busy = self.apps.entry(app).or_default();
        busy.lately += time.div_duration_f64(WINDOW);
        busy.usually += time.div_duration_f64(USUAL_WINDOW);
    }

    pub fn handle_wake(&mut self, app: Arc<str>) {
        self.handle_work(app, WAKE);
    }

    pub fn handle_sample(&mut self, now: Duration, passed: Duration, are_cores_short: bool) {
        let left = |window| (-passed.div_duration_f64(window)).exp();
        self.apps.retain(|_, it| {
            it.lately *= left(WINDOW);
            it.usually *= left(USUAL_WINDOW);
            it.known = 1.0 - (1.0 - it.known) * left(USUAL_WINDOW);
            it.lately.max(it.usually) >= BUSY_MIN
        });
        let contenders = self.apps.values().filter(|it| it.lately >= BUSY_MIN);
        self.contenders = contenders.clone().count();
        let count = self.contenders.max(1) as f64;
        self.mean_busy = contenders.clone().map(|it| it.lately).sum::<f64>() / count;
        self.share = contenders.map(|it| it.claim(self.mean_busy)).sum::<f64>() / count;
        if are_cores_short {
            self.short_until = now + SHORTAGE_LASTS;
        }
    }

    pub fn precedence(&self, now: Duration, app: &str) -> Precedence {
        match self.apps.get(app).map(|it| it.claim(self.mean_busy)) {
            _ if now >= self.short_until || self.contenders < 2 => Precedence::Even,
            Some(claim) if claim > YIELDS_ABOVE * self.share => Precedence::Yielding,
            Some(claim) if claim > PREFERRED_BELOW * self.share => Precedence::Even,
            _ => Precedence::Preferred,
        }
    }
}
