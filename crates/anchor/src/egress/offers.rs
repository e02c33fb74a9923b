//! A call that its child has yet to take.
//!
//! A host turns away the calls that it has no room for. The guest has not seen them, so the anchor offers them again,
//! as the same attempt. A parent that awaits the answer is told in the end. One that has closed the call cannot be,
//! so that call is offered for as long as the child lives.

use std::time::Duration;

use bytes::Bytes;
use driftwood_http::{Notice, StatusCode};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::answer::RequestInfo;
use crate::hub::Port;
use crate::relay::ATTACH_TIMEOUT;
use crate::switchboard::Unseen;

/// How long a request that is awaited waits for a full child, or behind closed calls that do.
pub const FULL_FOR_MAX: Duration = PAUSE.saturating_mul(QUICK_OFFERS as u32);
pub const PAUSE: Duration = Duration::from_millis(500);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// So many offers come a `PAUSE` apart at most, and later ones a `LONG_PAUSE`.
const QUICK_OFFERS: u8 = 50;
const LONG_PAUSE: Duration = Duration::from_secs(4);
/// Each offer costs a connection and a record, so one program's are this far apart, however many calls wait.
const SPACING: Duration = Duration::from_millis(2);
/// A host says nothing of a call that it has taken until the guest reads or answers it.
const VERDICT_TIMEOUT: Duration = ATTACH_TIMEOUT.saturating_add(Duration::from_secs(10));

pub struct Offer {
    pub key: String,
    /// As the parent made it.
    pub request: Bytes,
    pub info: RequestInfo,
    /// Which of the call's offers this is, from 1.
    pub number: u8,
    pub verdict: watch::Receiver<Option<Unseen>>,
}

impl Offer {
    pub fn is_turned_away(&self) -> bool {
        self.verdict.borrow().is_some()
    }

    /// Waits to hear whether the child's host has taken it. Fails if it has not, and the call can wait no longer.
    pub async fn needs_another(&mut self, port: &Port) -> Result<bool, Notice> {
        let is_charged = port.charge(self.request.len());
        let wait = if is_charged { VERDICT_TIMEOUT } else { Duration::ZERO };
        let verdict = async { *self.verdict.wait_for(Option::is_some).await.ok()? };
        let Ok(Some(unseen)) = timeout(wait, verdict).await else { return Ok(false) };
        let is_awaited = !port.with(|stream| stream.is_closed_by_program());
        if is_awaited && unseen == Unseen::NotAttached {
            Ok(false)
        } else if is_awaited && self.number >= QUICK_OFFERS {
            Err(stays_full())
        } else if !is_charged || self.number == 1 && port.hub.upstreams.unsent.is_full(port) {
            let message = "the child is full, and too many of this program's requests wait";
            Err(Notice::new(StatusCode::SERVICE_UNAVAILABLE, message))
        } else {
            Ok(true)
        }
    }
}

pub fn stays_full() -> Notice {
    Notice::new(StatusCode::SERVICE_UNAVAILABLE, "the child has no room for another connection")
}

/// Waits until a call that has been turned away so many `times` may be offered again. Cancel safe.
pub async fn pause(port: &Port, times: u8) {
    let growing = FIRST_PAUSE.saturating_mul(u32::from(times).pow(2));
    sleep(growing.min(if times < QUICK_OFFERS { PAUSE } else { LONG_PAUSE })).await;
    let _turn = port.hub.upstreams.offering.acquire(port.with(|stream| stream.program())).await;
    sleep(SPACING).await;
}
