//! Programs by name: anchors' lookups, creation by a first request, tickets and lifetimes.

mod creators;
mod lifetimes;
mod lookups;
mod reservations;
mod tickets;

use std::collections::BTreeMap;

use driftwood_protocol::naming::JwtAuth;

pub use self::lookups::Asker;
use super::Cluster;

#[derive(Default)]
pub struct Door {
    pub reservations: reservations::Reservations,
    creators: creators::Creators,
    lookups: lookups::Waiting,
    stretch: lifetimes::Stretch,
}

impl Cluster {
    pub(super) fn tick_door(&mut self) {
        self.door.creators.handle_tick(self.now);
        if !self.unsaved.is_stuck(self.now) {
            self.door.reservations.handle_tick(&self.fleet.wall, self.now, &mut self.unsaved);
            self.remove_expired();
        }
    }

    /// What anchors must know of apps.
    pub(super) fn logins(&self) -> BTreeMap<String, JwtAuth> {
        let apps = self.apps.deployed().iter();
        apps.filter_map(|(name, app)| {
            app.manifest.ingress.auth.clone().map(|it| (name.clone(), it))
        })
        .collect()
    }

    /// What executors must.
    pub(super) fn idle_lifetimes_ms(&self) -> BTreeMap<String, u64> {
        let apps = self.apps.deployed().iter();
        apps.filter_map(|(name, app)| app.manifest.lifetime.idle_ms.map(|it| (name.clone(), it)))
            .collect()
    }
}
