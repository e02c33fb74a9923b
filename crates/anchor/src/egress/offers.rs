//! A call that its child has yet to take.
//!
//! A host turns away the calls that it has no room for. The guest has not seen them, so the anchor offers them again,
//! as the same attempt. Whatever else goes wrong is for the parent's host to repeat.

use std::future::pending;
use std::time::Duration;

use bytes::Bytes;
use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::{Offset, ProgramId, Serial};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::answer::RequestInfo;
use super::children::Callee;
use crate::hub::Hub;
use crate::switchboard::{Admission, Stream};

/// A call that is awaited is offered so often, which takes about [`FULL_FOR_MAX`].
pub const OFFERS_MAX: u8 = 50;
pub const FULL_FOR_MAX: Duration = PAUSE_MAX.saturating_mul(OFFERS_MAX as u32);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
pub const PAUSE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub key: String,
    /// As the parent made it. It is dropped once the child has all of it.
    pub request: Bytes,
    pub info: RequestInfo,
    /// Which of the call's offers this is, from 1.
    pub number: u8,
    pub at_child: AtChild,
    pub callee: Callee,
}

/// The child's end of an offer.
#[derive(Clone, Serialize, Deserialize)]
pub struct AtChild {
    stream: (ProgramId, Serial),
    /// Where the request ends on that stream.
    end: Offset,
    admission: Watched,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Admission", into = "Admission")]
struct Watched(watch::Receiver<Admission>);

impl From<Admission> for Watched {
    fn from(so_far: Admission) -> Self {
        Self(watch::channel(so_far).1)
    }
}

impl From<Watched> for Admission {
    fn from(watched: Watched) -> Self {
        *watched.0.borrow()
    }
}

impl AtChild {
    pub fn watch(stream: &mut Stream, request_bytes: usize) -> Self {
        let admission = Watched(stream.watch_admission(Admission::Journaled(Offset(0))));
        let end = Offset(0).after(request_bytes);
        Self { stream: (stream.program(), stream.serial()), end, admission }
    }

    /// For one that another process has handed over.
    pub fn watch_again(&mut self, hub: &Hub) {
        let so_far = *self.admission.0.borrow();
        let again = hub.switchboard().with_serial(self.stream, |it| it.watch_admission(so_far));
        again.into_iter().for_each(|it| self.admission.0 = it);
    }

    pub fn child(&self) -> ProgramId {
        self.stream.0
    }

    pub fn is_turned_away(&self) -> bool {
        *self.admission.0.borrow() == Admission::TurnedAway
    }

    /// Whether the child has the whole request, whatever becomes of this anchor or of its executor.
    pub fn is_journaled(&self) -> bool {
        matches!(*self.admission.0.borrow(), Admission::Journaled(upto) if upto >= self.end)
    }

    /// Cancel safe.
    pub async fn until_journaled(&mut self) {
        while !self.is_journaled() {
            if self.admission.0.changed().await.is_err() && !self.is_journaled() {
                pending().await
            }
        }
    }
}

pub fn stays_full() -> Notice {
    Notice::new(StatusCode::SERVICE_UNAVAILABLE, "the child has no room for another connection")
}

/// How long a call waits once it has been turned away so many `times`.
pub fn pause(times: u8) -> Duration {
    FIRST_PAUSE.saturating_mul(u32::from(times).pow(2)).min(PAUSE_MAX)
}
