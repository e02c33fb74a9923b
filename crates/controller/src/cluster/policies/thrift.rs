//! Empties the dearest executor, while cheaper ones have room.

use std::time::Duration;

use super::Proposal;
use super::rebalancing::is_free_to_move;
use crate::cluster::fleet::{Executor, Fitness, Fleet, ROOMY_PERCENT};
use crate::cluster::placer::{Needs, Room, Wish};
use crate::view::Ending;

const EVERY: Duration = Duration::from_millis(250);
/// Each goes to another executor.
const MOVES_AT_ONCE: usize = 8;
/// A smaller saving is not worth users' stalls.
const SAVING_PERCENT_MIN: u64 = 10;

#[derive(Default)]
pub struct Thrift {
    next_at: Duration,
}

impl Thrift {
    pub fn poll(&mut self, fleet: &Fleet, now: Duration) -> Option<Proposal> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + EVERY;
        let free =
            |it| fleet.each(Executor::owned(it)).filter(|it| is_free_to_move(it, fleet, now));
        let priced = fleet.executors().values().filter(|it| it.price() > 0 && it.is_eligible());
        // Only an empty machine can be given back, so among equals the emptiest goes first.
        let source = priced
            .filter(|it| free(it).next().is_some())
            .min_by_key(|it| (u64::MAX - it.price(), it.owned().len()))?;
        let bytes = source.vitals.memory.used_bytes / source.vitals.programs.max(1) as u64;
        let needs = || Needs {
            price_max: Some(source.price() / 100 * (100 - SAVING_PERCENT_MIN)),
            room: Some(Room::new(bytes, ROOMY_PERCENT)),
            spare_cpu: true,
            ..Needs::at_worst(Fitness::Good)
        };
        let wishes = free(source).map(|it| Wish::to_move(it, Ending::Rebalanced, needs()));
        Some(Proposal::some_of(wishes.take(MOVES_AT_ONCE), MOVES_AT_ONCE))
    }
}
