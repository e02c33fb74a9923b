//! Limits apps' turns to the [places](driftwood_protocol::turn_quota) that the leader has given this executor.

use std::time::Duration;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::turn_quota::{TurnShares, TurnUse};

use super::Admission;

impl Admission {
    /// Returns the apps that have gained a limit or lost theirs, with which of the two.
    pub fn handle_shares(&mut self, now: Duration, shares: TurnShares) -> Vec<(String, bool)> {
        let mut changed = Vec::new();
        for (app, limit) in self.quota_places.handle_shares(shares) {
            if self.has_limit(&app) != limit.is_some() {
                changed.push((app.clone(), limit.is_some()));
            }
            self.set_limit(now, &app, limit);
        }
        changed
    }

    /// The program is leaving in the middle of a turn. Call it before the program becomes idle, or another
    /// would take its place.
    pub fn handle_departure(&mut self, now: Duration, app: &str, incarnation: Incarnation) {
        if let Some(limit) = self.quota_places.handle_departure(app, incarnation) {
            self.set_limit(now, app, Some(limit));
        }
    }

    pub fn poll_turn_use(&mut self) -> Option<TurnUse> {
        let mut places = std::mem::take(&mut self.quota_places);
        let report = places.poll_report(|app| self.counts(app));
        self.quota_places = places;
        report
    }
}
