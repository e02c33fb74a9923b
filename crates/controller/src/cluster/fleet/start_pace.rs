//! How fast an executor is given new programs, so that a storm of starts leaves its turns alone.
//!
//! The load shows a start's cost only a second later, and by then hundreds may have been granted.

use std::time::Duration;

use driftwood_protocol::pressure::{Load, SPARE_LOAD};

/// Of one core. A small Go program takes about a quarter of this, at a higher priority than guests that stream.
const PER_START: Duration = Duration::from_millis(40);
/// From this load on, starts slow down. Once no core is idle they have this share of their pace, since a user may
/// be waiting for one.
const SLOWING_LOAD: f64 = 0.5;
const PACE_MIN: f64 = 0.25;
/// So much of all its cores' time may be asked for at once.
const BURST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct StartPace {
    /// When the starts that it has been given will have had their time.
    busy_until: Duration,
}

impl StartPace {
    pub fn has_room(&self, now: Duration) -> bool {
        self.busy_until < now + BURST
    }

    /// An executor that has not counted its cores is not paced.
    pub fn handle_start(&mut self, load: Load, now: Duration) {
        let millicores = u32::try_from(load.supply_millicores).unwrap_or(u32::MAX);
        let time = (PER_START * 1_000).checked_div(millicores).unwrap_or_default();
        let pace = (SPARE_LOAD - load.ratio()) / (SPARE_LOAD - SLOWING_LOAD);
        self.busy_until = self.busy_until.max(now) + time.div_f64(pace.clamp(PACE_MIN, 1.0));
    }
}
