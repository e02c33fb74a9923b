//! How fast an executor sends bases, and how fast it takes them. It has no clock of its own.
//!
//! No user waits for a base, so bases get the cores that are spare by the executor's [load](crate::pressure). Their own
//! work counts in that load, so they slow down as they use those up. See `journal/newest-parts-first.md`.

use std::time::Duration;

use driftwood_protocol::pressure::{Load, SPARE_LOAD};
use tokio::time::Instant;

/// Each way, however busy the executor is. A standby with no base is no copy, so every base must arrive in the end.
/// It is 4 MB a second.
const FLOOR_CORES: f64 = 0.04;

/// What else has a say in the pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Other standbys cannot take over yet, and their newest parts need the link.
    Least,
    Usual,
    /// The store is down, so a standby with no base cannot take over either.
    Most,
}

/// One direction's.
#[derive(Default)]
pub struct Throttle {
    spare_cores: f64,
    /// Until when the pieces so far have used up the pace.
    busy_until: Option<Instant>,
}

impl Throttle {
    pub fn handle_load(&mut self, Load { demand_millicores, supply_millicores }: Load) {
        let spare = supply_millicores as f64 * SPARE_LOAD - demand_millicores as f64;
        self.spare_cores = spare.max(0.0) / 1e3;
    }

    /// Returns how long the sender is to wait for a piece that takes one core `core_time`.
    pub fn handle_piece(&mut self, now: Instant, core_time: Duration, need: Need) -> Duration {
        let cores = match need {
            Need::Least => FLOOR_CORES,
            Need::Usual => FLOOR_CORES + self.spare_cores,
            Need::Most => return Duration::ZERO,
        };
        let from = self.busy_until.map_or(now, |it| it.max(now));
        *self.busy_until.insert(from + core_time.div_f64(cores)) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: Duration = Duration::from_millis(10);

    /// The megabytes that so many senders get through in ten seconds, on eight cores.
    fn megabytes(senders: usize, demand_millicores: u64, need: Need) -> usize {
        let (mut throttle, began) = (Throttle::default(), Instant::now());
        throttle.handle_load(Load { demand_millicores, supply_millicores: 8_000 });
        let (mut due, mut pieces) = (vec![began; senders], 0);
        loop {
            let now = due.iter_mut().min().unwrap();
            *now += throttle.handle_piece(*now, MEGABYTE, need);
            if *now > began + Duration::from_millis(10_001) {
                return pieces;
            }
            pieces += 1;
        }
    }

    #[test]
    fn the_pace_falls_with_the_load_to_a_floor_however_many_senders_share_it() {
        for senders in [1, 12] {
            let all = [3_440, 5_440, 6_400, 20_000].map(|it| megabytes(senders, it, Need::Usual));
            assert_eq!(all, [3_000, 1_000, 40, 40]);
            assert_eq!(megabytes(senders, 0, Need::Least), 40);
        }
    }

    #[test]
    fn nothing_waits_while_the_store_is_down_and_no_debt_is_left_of_that() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        assert_eq!(throttle.handle_piece(now, 1_000 * MEGABYTE, Need::Most), Duration::ZERO);
        assert_eq!(throttle.handle_piece(now, 4 * MEGABYTE, Need::Usual), Duration::from_secs(1));
    }
}
