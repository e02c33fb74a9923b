//! One incarnation's figures, where the supervisor can read them.

use parking_lot::Mutex;

use super::machine::Usage;

#[derive(Default)]
pub struct Gauges(Mutex<Usage>);

impl Gauges {
    pub fn set(&self, usage: Usage) {
        *self.0.lock() = usage;
    }

    pub fn get(&self) -> Usage {
        *self.0.lock()
    }
}
