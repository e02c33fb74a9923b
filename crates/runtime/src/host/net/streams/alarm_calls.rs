//! The connections on which alarms reach the guest's listener.

use super::{InvalidArrival, Streams};
use crate::host::net::dialogue::Dialogue;
use crate::host::net::stream::{Place, Stream};

/// Later alarms wait, so that many at one instant leave room for users, and for their own effects.
const CALLS_MAX: usize = 64;

impl Streams {
    /// Users may hold every stream for as long as they like, so a call needs no room among those. It buffers
    /// nothing but its request.
    pub fn takes_alarm(&self) -> bool {
        let calls = self.all.values().filter(|it| matches!(it.place, Place::Alarm));
        !self.refusing && calls.count() < CALLS_MAX
    }

    /// The input is left open, since many servers cancel a request whose client has finished.
    pub(super) fn admit_alarm(&mut self, request: &[u8]) -> Result<(), InvalidArrival> {
        let mut stream = Stream::new(Place::Alarm, None);
        stream.dialogue = Some(Box::new(Dialogue::Plain));
        stream.receiver.handle_data(Default::default(), request).map_err(|_| InvalidArrival)?;
        let key = self.insert(stream);
        self.backlog.push_back(key);
        Ok(())
    }
}
