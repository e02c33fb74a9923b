//! Keeps a request that the guest has closed from being sent after a later one has been answered.
//!
//! Each anchor keeps that order among its own requests. Only the host knows of those at two anchors.

use driftwood_protocol::stream::Opening;
use driftwood_protocol::{Frame, Target};

use super::{Arrival, Streams};
use crate::Input;
use crate::host::net::stream::{Place, Stream};

impl Streams {
    /// If `input` begins an effect's answer, calls off one earlier request to that server which the guest has
    /// closed, and which another anchor has yet to take.
    pub fn call_off_overtaken(&mut self, input: &Input) -> Option<Arrival<'static>> {
        let Input::Frame(id, Frame::Data { offset, .. }) = input else { return None };
        let answered = (offset.0 == 0).then(|| self.placed.get(id))??;
        let server = self.get(*answered).server()?;
        let overtaken = self.all.range(..answered).find_map(|(_, it)| match it.place {
            Place::At(at) if at.anchor != id.anchor && it.closed && it.server() == Some(server) => {
                Some(at)
            }
            _ => None,
        })?;
        self.abort(overtaken)
    }
}

impl Stream {
    /// Where it goes, if it is an effect that the guest has made.
    fn server(&self) -> Option<&Target> {
        match self.opening.as_deref()? {
            Opening::Effect { rule, follow_up: None, .. } => Some(&rule.to),
            _ => None,
        }
    }
}
