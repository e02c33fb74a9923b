//! Whether the anchor itself is so far behind that it should take no new requests.
//!
//! Its tasks take turns, so a timer's task is as late as any user's token.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::hub::Hub;

const PROBE_EVERY: Duration = Duration::from_millis(250);
/// A token passes the anchor twice, so it is then later than the shipped alert allows.
const LATE_FROM: Duration = Duration::from_millis(125);
/// Fewer in a row may be one pause of the machine.
const LATE_PROBES_MIN: u32 = 4;
/// It is reported for so many probes after the last refusal, since refusals soon bring it back in time.
const REPORTED_PROBES: u32 = 20;

#[derive(Clone, Debug, Default)]
pub struct Overload {
    late_probes: u32,
    /// One request gets in for each probe, in case it is others who have the cores.
    has_spare_place: bool,
    reported_for: u32,
}

impl Overload {
    pub fn handle_probe(&mut self, late_by: Duration) {
        self.late_probes =
            if late_by >= LATE_FROM { self.late_probes.saturating_add(1) } else { 0 };
        self.has_spare_place = true;
        self.reported_for = self.reported_for.saturating_sub(1);
    }

    /// Returns whether a new request may come in.
    pub fn handle_request(&mut self) -> bool {
        let has_room =
            self.late_probes < LATE_PROBES_MIN || std::mem::take(&mut self.has_spare_place);
        if !has_room {
            self.reported_for = REPORTED_PROBES;
        }
        has_room
    }

    pub fn is_refusing(&self) -> bool {
        self.reported_for > 0
    }
}

pub async fn watch(hub: Arc<Hub>) {
    loop {
        let due = Instant::now() + PROBE_EVERY;
        sleep(PROBE_EVERY).await;
        hub.switchboard().overload.handle_probe(due.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_refuses_nobody_and_lasting_lateness_all_but_a_few() {
        let mut overload = Overload::default();
        let mut after = |lateness: &[Duration]| {
            lateness.iter().for_each(|it| overload.handle_probe(*it));
            ((0..9).filter(|_| overload.handle_request()).count(), overload.is_refusing())
        };
        assert_eq!(after(&[Duration::from_secs(9)]), (9, false));
        assert_eq!(after(&[LATE_FROM; 3]), (1, true));
        assert_eq!(after(&[Duration::ZERO]), (9, true));
        assert_eq!(after(&[Duration::ZERO; 20]), (9, false));
    }
}
