//! Holds anchors' probes until the guest has read the input that each follows.
//!
//! A stream's window has room for thousands of tokens, so a guest can be many seconds behind input that its
//! host took in at once. A guest that waits while input is unread does not want that yet, which is no delay of
//! ours, so such input is not timed.

use crate::Probe;

/// More are not answered. A full window of tokens has about 200.
const PROBES_MAX: usize = 512;

#[derive(Default)]
pub struct Probes(Vec<Probe>);

impl Probes {
    pub fn push(&mut self, probe: Probe) {
        if self.0.len() < PROBES_MAX {
            self.0.push(probe);
        }
    }

    /// A time slice has ended. Returns the probes to answer.
    pub fn handle_slice(
        &mut self,
        is_waiting: bool,
        has_read: impl Fn(&Probe) -> bool,
    ) -> Vec<Probe> {
        let read = self.0.extract_if(.., |probe| has_read(probe)).collect();
        if is_waiting {
            self.0.clear();
        }
        read
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftwood_protocol::{Boot, Offset, Serial, StreamId};

    use super::*;

    #[test]
    fn input_is_timed_until_it_is_read_unless_the_guest_has_waited_without_reading_it() {
        let stream = StreamId { anchor: Boot(1), serial: Serial::Egress(1) };
        let mut probes = Probes::default();
        for end in [10, 20, 30] {
            probes.push(Probe { stream, end: Offset(end), at: Duration::ZERO });
        }
        let mut slice = |is_waiting, read| {
            let answered = probes.handle_slice(is_waiting, |it| it.end <= Offset(read));
            Vec::from_iter(answered.iter().map(|it| it.end.0))
        };
        assert!(slice(false, 9).is_empty());
        assert_eq!(slice(false, 15), [10]);
        assert_eq!(slice(true, 20), [20]);
        assert!(slice(false, 30).is_empty());
    }
}
