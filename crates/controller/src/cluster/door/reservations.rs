//! The names that have tickets, and no program yet.
//!
//! Such a ticket creates a program only while its reservation stands, and the name's next program uses that
//! up. So a ticket can never make a second one, and nothing need be kept of a program that has been removed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::naming::Tenure;
use driftwood_protocol::share::Places;
use driftwood_protocol::wall_clock::WallClock;

use crate::cluster::unsaved::Unsaved;
use crate::records::{Key, NameDigest, Reservation};
use crate::view::Refusal;
use crate::view::RefusalKind::Overloaded;

/// Each app has a share of the first, and at least the second.
const RESERVATIONS_MAX: usize = 1_000_000;
const GUARANTEED: usize = 1_000;
/// Anchors decide when a ticket has expired, and their clocks may be behind ours.
const GRACE: Duration = Duration::from_hours(1);
const EXPIRED_PER_TICK: usize = 64;

#[derive(Default)]
pub struct Reservations {
    all: BTreeMap<NameDigest, Reservation>,
    by_expiry: BTreeSet<(u64, NameDigest)>,
    by_app: Places<u128>,
}

impl Reservations {
    pub fn get(&self, name: NameDigest) -> Option<&Reservation> {
        self.all.get(&name)
    }

    pub fn tenure(&self, name: &str) -> Option<Tenure> {
        self.get(NameDigest::of(name)).map(|it| it.tenure)
    }

    /// Changes one without saving it, as a follower does.
    pub fn set(&mut self, name: NameDigest, reservation: Option<Reservation>) {
        if let Some(old) = self.all.remove(&name) {
            self.by_expiry.remove(&(old.until_ms, name));
            self.by_app.give_back(&name.app());
        }
        if let Some(new) = reservation {
            self.all.insert(name, new);
            self.by_expiry.insert((new.until_ms, name));
            self.by_app.take(name.app());
        }
    }

    /// Makes the reservation that is `wanted`, or prolongs the one that the name has.
    pub fn reserve(
        &mut self,
        name: &str,
        wanted: Reservation,
        unsaved: &mut Unsaved,
    ) -> Result<Tenure, Refusal> {
        let name = NameDigest::of(name);
        let held = self.by_app.held_by(&name.app());
        let has_room = held < GUARANTEED || self.by_app.has_room_for(&name.app(), RESERVATIONS_MAX);
        if !has_room && self.get(name).is_none() {
            return Err(Overloaded
                .because(format!("{held} of the app's names have tickets and no program"))
                .help("make tickets with a shorter `ttl`, or start their programs first"));
        }
        let Reservation { tenure, until_ms } = *self.get(name).unwrap_or(&wanted);
        self.set(name, Some(Reservation { tenure, until_ms: until_ms.max(wanted.until_ms) }));
        unsaved.urgently(Key::Reservation(name));
        Ok(tenure)
    }

    /// The name's program has been saved.
    pub fn handle_use(&mut self, name: &str, unsaved: &mut Unsaved) {
        self.delete(NameDigest::of(name), unsaved);
    }

    /// The name's program is about to be deleted, which must not be saved before this is.
    pub fn handle_removal(&mut self, name: &str, unsaved: &mut Unsaved) {
        let name = NameDigest::of(name);
        self.delete(name, unsaved);
        if unsaved.contains(&Key::Reservation(name)) {
            unsaved.urgently(Key::Reservation(name));
        }
    }

    /// The app is being removed. Returns whether it had any.
    pub fn remove_all_of(&mut self, app: &str, unsaved: &mut Unsaved) -> bool {
        let count = self.all.len();
        while let Some((&name, _)) = self.all.range(NameDigest::all_of(app)).next() {
            self.set(name, None);
            unsaved.urgently(Key::Reservation(name));
        }
        self.all.len() < count
    }

    pub fn handle_tick(&mut self, wall: &WallClock, now: Duration, unsaved: &mut Unsaved) {
        for _ in 0..EXPIRED_PER_TICK {
            match self.by_expiry.first() {
                Some(&(until_ms, name)) if wall.has_passed(GRACE, until_ms, now) => {
                    self.delete(name, unsaved);
                }
                _ => break,
            }
        }
    }

    fn delete(&mut self, name: NameDigest, unsaved: &mut Unsaved) {
        if self.all.contains_key(&name) {
            self.set(name, None);
            unsaved.routinely(Key::Reservation(name));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_app_with_many_tickets_leaves_room_for_anothers() {
        let (mut all, mut unsaved) =
            (Reservations::default(), Unsaved::new(Default::default(), Default::default()));
        let wanted = Reservation { tenure: Tenure(1), until_ms: 1 };
        let first = NameDigest::all_of("greedy").start().0;
        (0..749_999).for_each(|number| all.set(NameDigest(first + number), Some(wanted)));
        let names = ["greedy/a", "greedy/b", "greedy/a", "other/a"];
        let granted = names.map(|name| all.reserve(name, wanted, &mut unsaved).is_ok());
        assert_eq!(granted, [true, false, true, true]);
        all.set(NameDigest(first), None);
        all.handle_use("greedy/a", &mut unsaved);
        all.reserve("greedy/b", wanted, &mut unsaved).unwrap();
    }
}
