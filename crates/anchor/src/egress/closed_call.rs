//! A call to a child that its parent has closed, and so will make no other attempt at.
//!
//! Calls that have waited for a controller all reach the child together, and its host turns away those that it has
//! no room for. The guest has not seen them, so the anchor offers them again, as the same attempt.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::timeout;

use super::answer::RequestInfo;
use crate::hub::Port;

pub const OFFER_PAUSE: Duration = Duration::from_millis(500);
/// The parent's later calls to that child wait for these.
const OFFERS_MAX: u8 = 50;
/// A host says nothing of a call that it has taken until the guest reads or answers it.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct ClosedCall {
    pub key: String,
    /// As the parent made it.
    pub request: Bytes,
    pub info: RequestInfo,
    pub offers: u8,
    pub turned_away: watch::Receiver<bool>,
}

impl ClosedCall {
    pub fn is_turned_away(&self) -> bool {
        *self.turned_away.borrow()
    }

    /// Waits to hear whether the child's host has taken it.
    pub async fn needs_another_offer(&mut self, port: &Port) -> bool {
        let verdict = async { self.turned_away.wait_for(|it| *it).await.is_ok() };
        self.offers < OFFERS_MAX
            && port.charge(self.request.len())
            && timeout(VERDICT_TIMEOUT, verdict).await == Ok(true)
            && !port.hub.upstreams.unsent.is_full(port)
    }
}
