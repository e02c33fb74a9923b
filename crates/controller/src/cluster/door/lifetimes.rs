//! Removes the programs whose app's `[lifetime]` has run out.
//!
//! An idle program is removed only as a long sleeper. No peer reaches one but through the leader, so none can
//! be on its way in. Time is the cluster's clock, which may run late and never runs early.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{Incarnation, Outcome, millis};
use driftwood_protocol::long_sleep::Disuse;

use crate::cluster::Cluster;
use crate::cluster::fleet::Unused;

const REMOVED_PER_TICK: usize = 64;
/// Anchors have yet to tell a new leader which programs their users wait for.
const FIRST_REMOVAL_AFTER: Duration = Duration::from_secs(5);

impl Cluster {
    pub(in crate::cluster) fn handle_disuse(
        &mut self,
        owner: Boot,
        id: Incarnation,
        disuse: Disuse,
    ) {
        if self.fleet.is_current(owner, id) {
            self.fleet.change(id.program, |program| program.disuse = disuse);
        }
    }

    pub(super) fn remove_expired(&mut self) {
        let clock_ms = millis(self.settings.clock(self.now));
        let (mut expired, mut is_any_counting) = (Vec::new(), false);
        for (name, app) in self.apps.deployed() {
            let lifetime = app.manifest.lifetime;
            for (how, for_ms) in
                [(Unused::Idle, lifetime.idle_ms), (Unused::Ended, lifetime.ended_ms)]
            {
                let Some(for_ms) = for_ms else { continue };
                let mut unused = self.fleet.unused(name, how).peekable();
                is_any_counting |= unused.peek().is_some();
                let due = unused.take_while(|(since, _)| since.saturating_add(for_ms) <= clock_ms);
                expired.extend(due.take(REMOVED_PER_TICK - expired.len()).map(|(_, id)| (id, how)));
            }
        }
        if is_any_counting {
            self.settings.save_clock(self.now, &mut self.unsaved);
        }
        if self.since(self.elected_at) < FIRST_REMOVAL_AFTER {
            return;
        }
        for (id, how) in expired {
            match how {
                Unused::Idle if self.policies.wakes.is_queued(id) => continue,
                // In one commit with the removal, or a new leader could find the name taken for good.
                Unused::Idle => self.end_program(id, Outcome::Stopped),
                Unused::Ended => {}
            }
            self.delete_program(id);
        }
    }
}
