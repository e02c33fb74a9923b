//! Connections whose guest waits, as on Linux, to hear whether they could be made. From level 3 on.
//!
//! Under a `tls://` rule they do from level 5 on. The wait leaves out the handshake, which may depend on the guest's first bytes.

use driftwood_protocol::stream::Opening;

use super::{Key, Streams};
use crate::host::Error;

impl Streams {
    pub(in crate::host::net) fn await_dial(&mut self, key: Key) {
        // The journal shows level 5 by that record.
        let may_await_tls = self.accounts_for_requests();
        if let Some(stream) = self.all.get_mut(&key)
            && let Some(Opening::Raw(rule)) = stream.opening.as_deref()
        {
            stream.is_dialling = may_await_tls || !rule.to.scheme.is_encrypted();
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

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Boot, EgressRule, Frame, Offset, Serial, StreamId};

    use super::super::Arrival;
    use super::*;

    #[test]
    fn a_journal_from_before_level_5_replays_with_no_wait_under_tls() {
        let rule = EgressRule::new("tls://cache:6379".parse().unwrap());
        let mut streams = Streams::default();
        for outcome in [Ok(()), Err(Error::WouldBlock)] {
            let key = streams.open(Opening::Raw(rule.clone()), None);
            streams.await_dial(key);
            assert_eq!(streams.dial_outcome(key), outcome);
            streams.account_for_requests();
        }
    }

    #[test]
    fn a_connection_that_is_closed_while_it_dials_is_forgotten_at_the_one_receipt_for_both() {
        let (mut streams, anchor) = (Streams::default(), Boot(1));
        streams.apply(Arrival::Route(Some(anchor))).unwrap();
        let rule = EgressRule::new("tcp://cache:6379".parse().unwrap());
        let key = streams.open(Opening::Raw(rule), None);
        streams.await_dial(key);
        assert_eq!(streams.first_dialling(), Some(key));
        streams.close(key);

        let id = StreamId { anchor, serial: Serial::Egress(1) };
        let receipt = streams.deduplicate(id, &Frame::Ack(Offset(1))).unwrap();
        streams.apply(receipt.unwrap()).unwrap();
        assert!(streams.all.is_empty());
    }
}
