//! The connections on which alarms reach the guest's listener.

use std::collections::BTreeMap;

use super::{InvalidArrival, Key, Streams};
use crate::format::Malformed;
use crate::host::net::dialogue::Dialogue;
use crate::host::net::stream::{Place, Stream};

impl Streams {
    /// Users may hold every stream for as long as they like, so a call needs no room among those. It buffers
    /// nothing but its request.
    pub fn takes_alarm(&self) -> bool {
        !self.refusing
    }

    /// For each call that is open, the hash of its alarm's id. Before level 5, no journal said that.
    pub fn alarm_calls(&self) -> impl Iterator<Item = Option<u64>> {
        self.all.values().filter(|it| matches!(it.place, Place::Alarm)).map(|it| it.alarm)
    }

    pub fn owes_answer_to_alarm(&self) -> bool {
        self.all.values().any(|it| matches!(it.place, Place::Alarm) && it.is_unanswered())
    }

    /// The newest stream is this alarm's call.
    pub(in crate::host) fn name_alarm_call(&mut self, alarm: u64) {
        self.all.get_mut(&self.last_key).into_iter().for_each(|it| it.alarm = Some(alarm));
    }

    pub(in crate::host) fn store_alarm_calls(&self) -> BTreeMap<u64, u64> {
        self.all.iter().filter_map(|(key, it)| Some((key.0, it.alarm?))).collect()
    }

    pub(in crate::host) fn load_alarm_calls(
        &mut self,
        calls: BTreeMap<u64, u64>,
    ) -> Result<(), Malformed> {
        for (key, alarm) in calls {
            let stream = self.all.get_mut(&Key(key)).ok_or(Malformed("an alarm has no stream"))?;
            stream.alarm = Some(alarm);
        }
        Ok(())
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
