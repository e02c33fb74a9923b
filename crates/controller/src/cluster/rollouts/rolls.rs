//! The leader's [`Roll`] for each rollout that is in force and has been saved.

use std::collections::BTreeMap;

use super::roll::Roll;

/// Names one of an app's rollouts.
#[derive(Clone, Copy)]
pub struct RollId<'a> {
    pub app: &'a str,
    pub serial: u64,
}

#[derive(Default)]
pub struct Rolls(BTreeMap<String, BTreeMap<u64, Roll>>);

impl Rolls {
    pub fn get(&self, RollId { app, serial }: RollId) -> Option<&Roll> {
        self.0.get(app)?.get(&serial)
    }

    pub fn get_mut(&mut self, RollId { app, serial }: RollId) -> Option<&mut Roll> {
        self.0.get_mut(app)?.get_mut(&serial)
    }

    /// Newest first.
    pub fn serials(&self, app: &str) -> Vec<u64> {
        self.0.get(app).into_iter().flat_map(|it| it.keys().rev().copied()).collect()
    }

    pub fn of_app(&mut self, app: &str) -> impl Iterator<Item = &mut Roll> {
        self.0.get_mut(app).into_iter().flat_map(BTreeMap::values_mut)
    }

    pub fn insert(&mut self, RollId { app, serial }: RollId, roll: Roll) {
        self.0.entry(app.to_owned()).or_default().insert(serial, roll);
    }

    pub fn remove(&mut self, RollId { app, serial }: RollId) {
        if self.0.get_mut(app).is_some_and(|it| it.remove(&serial).is_some() && it.is_empty()) {
            self.0.remove(app);
        }
    }
}
