//! A call that its child has yet to take.
//!
//! A host turns away the calls that it has no room for. The guest has not seen them, so the anchor offers them again,
//! as the same attempt. A parent that awaits the answer is told in the end. One that has closed the call cannot be,
//! so that call is offered for as long as the child lives.

use std::time::Duration;

use bytes::Bytes;
use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::{ProgramId, Serial};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::answer::RequestInfo;
use crate::hub::{Hub, Port};
use crate::relay::ATTACH_TIMEOUT;
use crate::switchboard::{Stream, Unseen};

/// How long a request that is awaited waits for a full child, or behind closed calls that do.
pub const FULL_FOR_MAX: Duration = PAUSE.saturating_mul(QUICK_OFFERS as u32);
pub const PAUSE: Duration = Duration::from_millis(500);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// So many offers come a `PAUSE` apart at most, and later ones a `LONG_PAUSE`.
const QUICK_OFFERS: u8 = 50;
const LONG_PAUSE: Duration = Duration::from_secs(4);
/// Each offer costs a connection and a record, so one program's are this far apart, however many calls wait.
const SPACING: Duration = Duration::from_millis(2);
/// A host says nothing of a call that it has taken until the guest reads or answers it. Only time for which
/// the child is attached counts.
const VERDICT_TIMEOUT: Duration = ATTACH_TIMEOUT.saturating_add(Duration::from_secs(10));

/// What an effect knows of its call to a child.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Offers {
    /// The latest, unless it is known to be taken.
    pub open: Option<Box<Offer>>,
    /// The guest may have had an earlier one, so the others must not pass for a first attempt.
    pub are_repeats: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub key: String,
    /// As the parent made it.
    pub request: Bytes,
    pub info: RequestInfo,
    /// Which of the call's offers this is, from 1.
    pub number: u8,
    pub at_child: AtChild,
}

/// The child's end of an offer.
#[derive(Clone, Serialize, Deserialize)]
pub struct AtChild {
    stream: (ProgramId, Serial),
    verdict: Verdict,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Option<Unseen>", into = "Option<Unseen>")]
struct Verdict(watch::Receiver<Option<Unseen>>);

impl From<Option<Unseen>> for Verdict {
    fn from(so_far: Option<Unseen>) -> Self {
        Self(watch::channel(so_far).1)
    }
}

impl From<Verdict> for Option<Unseen> {
    fn from(verdict: Verdict) -> Self {
        *verdict.0.borrow()
    }
}

impl AtChild {
    pub fn watch(stream: &mut Stream) -> Self {
        let verdict = Verdict(stream.watch_admission());
        Self { stream: (stream.program(), stream.serial()), verdict }
    }

    /// For one that another process has handed over.
    pub fn watch_again(&mut self, hub: &Hub) {
        hub.switchboard().with_serial(self.stream, |stream| *self = Self::watch(stream));
    }

    /// The parent has closed the call, and so cannot be told that the child is away.
    pub fn be_patient(&self, hub: &Hub) {
        hub.switchboard().with_serial(self.stream, |stream| stream.is_patient = true);
    }

    /// Nothing once the host has taken it, or has ended. Cancel safe.
    pub async fn verdict(&mut self) -> Option<Unseen> {
        *self.verdict.0.wait_for(Option::is_some).await.ok()?
    }

    async fn verdict_in_time(&mut self, hub: &Hub) -> Option<Unseen> {
        let (child, _) = self.stream;
        loop {
            let was_attached = hub.switchboard().is_attached(child);
            match timeout(VERDICT_TIMEOUT, self.verdict()).await {
                Ok(verdict) => return verdict,
                Err(_) if was_attached && hub.switchboard().is_attached(child) => return None,
                Err(_) => {}
            }
        }
    }
}

impl Offer {
    pub fn unseen(&self) -> Option<Unseen> {
        *self.at_child.verdict.0.borrow()
    }

    /// Waits to hear whether the child's host has taken it. Fails if it has not, and the call can wait no longer.
    pub async fn needs_another(&mut self, port: &Port, may_repeat: bool) -> Result<bool, Notice> {
        let is_charged = port.charge(self.request.len());
        let verdict =
            if is_charged { self.at_child.verdict_in_time(&port.hub).await } else { self.unseen() };
        let Some(unseen) = verdict else { return Ok(false) };
        let is_awaited = !port.with(|stream| stream.is_closed_by_program());
        if is_awaited && unseen != Unseen::NoRoom || unseen == Unseen::Forgotten && !may_repeat {
            Ok(false)
        } else if is_awaited && self.number >= QUICK_OFFERS {
            Err(stays_full())
        } else if !is_charged || self.number == 1 && port.hub.upstreams.unsent.is_full(port) {
            Err(too_many_wait())
        } else {
            Ok(true)
        }
    }
}

pub fn too_many_wait() -> Notice {
    let message = "the child is full, and too many of this program's requests wait";
    Notice::new(StatusCode::SERVICE_UNAVAILABLE, message)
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
