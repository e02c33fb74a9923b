//! Connections whose guest waits, as on Linux, to hear whether they could be made. From level 3 on.
//!
//! Only those under a `tcp://` rule can. An anchor's TLS handshake may depend on the guest's first bytes.

use driftwood_protocol::stream::Opening;

use super::{Key, Streams};
use crate::host::Error;

impl Streams {
    pub(in crate::host::net) fn await_dial(&mut self, key: Key) {
        if let Some(stream) = self.all.get_mut(&key)
            && let Some(Opening::Raw(rule)) = stream.opening.as_deref()
        {
            stream.is_dialling = !rule.to.scheme.is_encrypted();
        }
    }

    pub(in crate::host::net) fn dial_outcome(&self, key: Key) -> Result<(), Error> {
        let stream = self.get(key);
        if stream.is_dialling { stream.readable().map(drop) } else { Ok(()) }
    }

    pub fn first_dialling(&self) -> Option<Key> {
        self.all.iter().find_map(|(key, stream)| stream.is_dialling.then_some(*key))
    }
}
