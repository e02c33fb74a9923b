//! What an anchor keeps of one program, from its first peer or `Attach` until it may be forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::link::Serials;
use driftwood_protocol::permit::EncryptedAccess;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Epoch, Serial};
use serde::{Deserialize, Serialize};

use super::{LinkId, Slot};

/// It is the fence against older incarnations, the floor of serials, and the evidence that a replay is
/// checked against.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Program {
    /// The newest incarnation that is known of.
    pub epoch: Epoch,
    pub standing: Standing,
    /// From its latest `Attach`.
    pub app: String,
    /// How long an answer's events may gather, from the same.
    pub period: Duration,
    pub resume_ms: u64,
    /// The newest that the controller or an executor has named, or that a user has shown.
    pub url_generation: u32,
    pub access: EncryptedAccess,
    /// How often it has ended. It may have been retried since.
    pub endings: u64,
    /// The last incarnation that takes no more users, though its effects go on.
    pub dismissed: Option<Epoch>,
    pub last_ingress: u64,
    /// The last streams of which it has sent a frame. No egress serial up to that is dialled again.
    pub used: Serials,
    /// The last incarnation that has sent a frame. Each is reported, since the leader forgets a long
    /// sleeper's witnesses before they forget it.
    pub last_heard: Epoch,
    #[serde(skip)]
    pub streams: BTreeMap<Serial, Slot>,
    /// Those of them that wait for a turn. After a handover, the next `Attach` finds them again.
    #[serde(skip)]
    pub waiting: BTreeSet<Serial>,
    /// These two include the streams that only their sockets still hold.
    #[serde(skip)]
    pub users: usize,
    #[serde(skip)]
    pub dials: usize,
    #[serde(skip)]
    pub refusals: u64,
    /// Every resuming user's connection that it had taken by then is over.
    #[serde(skip)]
    pub had_no_resumables_at: Option<tokio::time::Instant>,
    /// When the first input after its last frame arrived.
    #[serde(skip)]
    pub unanswered_since: Option<std::time::Instant>,
}

/// What has become of the incarnation with a record's epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has not attached yet, has left, or has lost its link.
    #[default]
    Unknown,
    Attached(LinkId),
    /// It is being woken or rebuilt, and will attach again.
    Absent(LinkId),
    /// It has ended. Another may follow, with the streams that it had.
    Ended,
    /// It has left the program in the store, with no streams.
    Stored,
    /// It was the last.
    Gone,
}

impl Program {
    pub fn link(&self) -> Option<LinkId> {
        match self.standing {
            Standing::Attached(link) | Standing::Absent(link) => Some(link),
            _ => None,
        }
    }

    /// Once an incarnation that has dismissed its users has gone, a retry or a rewind may follow it.
    pub fn takes_no_users(&self) -> bool {
        self.standing == Standing::Gone
            || self.link().is_some() && self.dismissed == Some(self.epoch)
    }

    pub fn fences(&self, epoch: Epoch) -> bool {
        match self.standing {
            Standing::Unknown | Standing::Attached(_) | Standing::Absent(_) => epoch < self.epoch,
            Standing::Ended | Standing::Stored => epoch <= self.epoch,
            Standing::Gone => true,
        }
    }

    /// Whether an incarnation that is not fenced may rely on this record, or have to be checked against it.
    pub fn has_future(&self) -> bool {
        match self.standing {
            Standing::Attached(_) | Standing::Absent(_) => true,
            Standing::Ended if Safeguard::RetryFloor.is_disabled() => false,
            Standing::Unknown | Standing::Ended => self.used != Serials::default(),
            Standing::Stored | Standing::Gone => false,
        }
    }

    pub fn stream_count(&mut self, serial: Serial) -> &mut usize {
        match serial {
            Serial::Ingress(_) => &mut self.users,
            Serial::Egress(_) => &mut self.dials,
        }
    }
}
