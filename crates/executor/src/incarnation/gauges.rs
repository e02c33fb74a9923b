//! One incarnation's figures, where the supervisor can read them.
//!
//! It reads only those that may have changed, so a sleeper costs it nothing.

use std::sync::Arc;

use driftwood_protocol::ProgramId;
use parking_lot::Mutex;

use super::machine::Usage;

/// The programs whose figures have changed since the supervisor stopped reading them.
pub type Stirred = Arc<Mutex<Vec<ProgramId>>>;

pub struct Gauges {
    program: ProgramId,
    stirred: Stirred,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    usage: Usage,
    is_being_read: bool,
}

impl Gauges {
    pub fn new(program: ProgramId, stirred: Stirred) -> Self {
        Self { program, stirred, state: Mutex::default() }
    }

    pub fn set(&self, usage: Usage) {
        let mut state = self.state.lock();
        if !state.is_being_read && state.usage != usage {
            state.is_being_read = true;
            self.stirred.lock().push(self.program);
        }
        state.usage = usage;
    }

    pub fn get(&self) -> Usage {
        self.state.lock().usage
    }

    /// Returns false if the figures are no longer those that were `seen`. Otherwise their next change is announced.
    pub fn stop_reading(&self, seen: Usage) -> bool {
        let mut state = self.state.lock();
        state.is_being_read = state.usage != seen;
        !state.is_being_read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_is_missed_by_a_reader_that_stops() {
        let stirred = Stirred::default();
        let gauges = Gauges::new(ProgramId(1), stirred.clone());
        let [one, two, three] = [1, 2, 3].map(|chunks| Usage { chunks, ..Usage::default() });
        let is_announced = |usage| {
            gauges.set(usage);
            stirred.lock().pop().is_some()
        };
        assert!(is_announced(one) && !is_announced(two));
        assert!(!gauges.stop_reading(one) && gauges.stop_reading(two));
        assert!(!is_announced(two) && is_announced(three));
    }
}
