//! How rare drafts may be, by what their heir could replay if it lost a rack. It has no clock of its own.
//!
//! ```text
//!   owner ── Ping: its rack, and the busy programs that this standby would take over ─▶ standby
//!         ◀─ Pong: how far apart their drafts may be ──────────────────────────────────
//! ```
//!
//! Four idle cores can do 600 ms of work in 150 ms. Loading ten programs takes half of that. If those use one core
//! and their drafts are 600 ms apart, the other half replays them, since each is half-way to its next on average.
//! See `journal/rarer-drafts.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::feed::Bequest;
use driftwood_protocol::timeouts::{DRAFT_AGE_MAX, REPLAY_BUDGET};

/// About what it takes of a core to start a worker, and to load the pages that a replay touches.
const LOADING: Duration = Duration::from_millis(30);
/// An owner's figures follow a rise at once, and most of a fall within this time. Agents rest between turns.
const FADES_IN: Duration = Duration::from_secs(5);

/// The standby's side.
#[derive(Default)]
pub struct Inheritance {
    /// Zero until its executor has measured them.
    idle_cores: f64,
    /// What each owner's connection said last, by that connection's number.
    bequests: BTreeMap<u64, Bequest>,
    connections: u64,
}

impl Inheritance {
    pub fn handle_idle_cores(&mut self, cores: f64) {
        self.idle_cores = cores;
    }

    /// Returns the connection's number.
    pub fn handle_connected(&mut self) -> u64 {
        self.connections += 1;
        self.connections
    }

    pub fn handle_disconnected(&mut self, connection: u64) {
        self.bequests.remove(&connection);
    }

    /// Returns how far apart the drafts of those programs may be.
    pub fn handle_bequest(&mut self, connection: u64, bequest: Bequest) -> Duration {
        let rack = bequest.rack.clone();
        self.bequests.insert(connection, bequest);
        let total = |of: fn(&Bequest) -> u64| {
            let of_rack = self.bequests.values().filter(|it| it.rack == rack);
            of_rack.map(|it| of(it) as f64).sum::<f64>()
        };
        let loading_s = total(|it| it.programs) * LOADING.as_secs_f64();
        let replaying_s = self.idle_cores * REPLAY_BUDGET.as_secs_f64() - loading_s;
        let age_s = 2.0 * replaying_s / (total(|it| it.millicores).max(1.0) / 1e3);
        Duration::try_from_secs_f64(age_s).unwrap_or_default().min(DRAFT_AGE_MAX)
    }
}

/// The owner's side: a figure that it tells one standby.
#[derive(Default)]
pub struct Peak(f64);

impl Peak {
    /// It has been `value` for the time that has `passed`. Returns what to tell.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the cast saturates"
    )]
    pub fn handle_sample(&mut self, value: u64, passed: Duration) -> u64 {
        let (value, kept) = (value as f64, (-passed.div_duration_f64(FADES_IN)).exp());
        self.0 = value.max(value + (self.0 - value) * kept);
        self.0.round() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To the nearest millisecond.
    fn allowed_ms(
        heir: &mut Inheritance,
        connection: u64,
        rack: &str,
        [programs, millicores]: [u64; 2],
    ) -> u128 {
        let allowed =
            heir.handle_bequest(connection, Bequest { rack: rack.into(), programs, millicores });
        (allowed.as_micros() + 500) / 1000
    }

    #[test]
    fn the_owners_of_one_rack_share_an_heirs_idle_cores_and_those_of_another_do_not() {
        let mut heir = Inheritance::default();
        heir.handle_idle_cores(4.0);
        let [a, b, c] = [(); 3].map(|()| heir.handle_connected());
        assert_eq!(allowed_ms(&mut heir, a, "left", [1, 10]), 7_000);
        assert_eq!(allowed_ms(&mut heir, a, "left", [5, 500]), 1_800);
        assert_eq!(allowed_ms(&mut heir, b, "left", [5, 500]), 600);
        assert_eq!(allowed_ms(&mut heir, c, "right", [5, 500]), 1_800);
        assert_eq!(allowed_ms(&mut heir, a, "left", [5, 500]), 600);
        heir.handle_disconnected(b);
        assert_eq!(allowed_ms(&mut heir, a, "left", [5, 500]), 1_800);
    }

    #[test]
    fn an_heir_allows_nothing_with_no_idle_core_or_with_more_programs_than_it_could_load_in_time() {
        let mut heir = Inheritance::default();
        assert_eq!([0, 1, u64::MAX].map(|it| allowed_ms(&mut heir, 1, "rack", [it, it])), [0; 3]);
        heir.handle_idle_cores(4.0);
        assert_eq!([45, u64::MAX].map(|it| allowed_ms(&mut heir, 1, "rack", [it, 10])), [0; 2]);
    }

    #[test]
    fn a_figure_rises_at_once_and_falls_slowly() {
        let mut peak = Peak::default();
        let told = [100, 2_000, 0, 0].map(|it| peak.handle_sample(it, Duration::from_secs(1)));
        assert_eq!(told, [100, 2_000, 1_637, 1_341]);
    }
}
