//! What an anchor and the leading controller tell each other.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::binding::BoundSecret;
use crate::credentials::CredentialsVersion;
use crate::former_secrets::FormerSecrets;
use crate::inquiry::{Fate, Inquiry};
use crate::naming::{Denial, JwtAuth, LookedUp, Lookup};
use crate::permit::{AccessVersion, EncryptedAccess};
use crate::secret::UrlKey;
use crate::ticket::{IssuedTicket, Terms};
use crate::{Boot, ProgramId};

/// From the controller to an anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnchorOrder {
    /// Sent first, and whenever they change.
    Settings(AnchorSettings),
    /// A program's access has changed. Its executor says so too, but may be slow or cut off.
    Access(ProgramId, EncryptedAccess),
    /// The answer to `Inquire`. Also sent when a program fails, or when one ends that was just asked about.
    Fates(Vec<(ProgramId, Fate)>),
    /// The answer to the [`ChildRequest`] with this id.
    Child(u64, ChildAnswer),
    /// The answer to `LookUp`.
    LookedUp(LookedUp),
    /// The answer to `Ticket`.
    Ticket(u64, Result<IssuedTicket, Denial>),
    /// It was declared dead, so it must reset its peers and exit.
    Evicted,
}

/// What an anchor needs to know about the rest of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnchorSettings {
    /// Checks the credentials in programs' URLs.
    pub url_key: UrlKey,
    /// Values for `${secret.NAME}`, by name.
    pub secrets: BTreeMap<String, BoundSecret>,
    /// Every executor boot that is not sealed. Links from others are closed and refused.
    pub executors: Vec<Boot>,
    /// While draining: how many more milliseconds its connections may last.
    pub drain_within_ms: Option<u64>,
    /// The cluster's own ports, which no program may reach: `host:port` or `*:port`.
    pub reserved: Vec<String>,
    /// The apps that accept JWTs.
    pub logins: BTreeMap<String, JwtAuth>,
    /// That of `secrets` and `logins`.
    pub credentials_version: CredentialsVersion,
}

/// What an anchor needs to know about one program, if it is not the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// How often its URL has been rotated. Earlier ones open nothing.
    pub url_generation: u32,
    /// Values for `${secret.NAME}` that only it may use. They go before the cluster's.
    pub secrets: BTreeMap<String, BoundSecret>,
    /// Those of them that it has from its parent.
    #[serde(default)]
    pub inherited: BTreeSet<String>,
    /// How often they have changed.
    #[serde(default)]
    pub secrets_version: u64,
    /// Those that it has had, and those of the program that it is a fork of and of former descendants. No anchor is told. From level 5 on.
    #[serde(default, skip_serializing_if = "FormerSecrets::is_empty")]
    pub former: FormerSecrets,
    /// The other apps of descendants that it no longer has, whose secrets may be in its past too. Likewise.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_apps: BTreeSet<String>,
}

impl Access {
    /// Names this state of it.
    pub fn version(&self) -> AccessVersion {
        AccessVersion { url_generation: self.url_generation, secrets: self.secrets_version }
    }
}

/// From an anchor to the controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnchorReport {
    /// Sent every [`ANCHOR_VITALS_EVERY`](crate::timeouts::ANCHOR_VITALS_EVERY).
    Vitals {
        /// How many users' connections, raw connections and effects it holds.
        connections: u64,
        /// Whether it knows that it is draining, so that the count can only fall.
        draining: bool,
    },
    /// These programs are not attached. Answered by `Fates`.
    Inquire(Vec<Inquiry>),
    /// It has had output of these programs. Said at the first frame, and to each new leader a page at a time.
    ///
    /// An empty list says that all from before this connection have been named.
    Witness(Vec<ProgramId>),
    /// These programs have no room for more users, and have turned some away. Sent in each
    /// [`INQUIRY_PERIOD`](crate::timeouts::INQUIRY_PERIOD) while there are any.
    TurningAway(Vec<ProgramId>),
    /// It refuses new requests for want of cores, or else of descriptors. Sent as often, while it does.
    Overloaded {
        /// Which of the two.
        lacks_cores: bool,
    },
    /// Repeated until it is answered.
    Child(ChildRequest),
    /// Likewise, with a number for the answer to carry.
    LookUp(u64, Lookup),
    /// Likewise: this program wants a ticket for itself.
    Ticket(u64, ProgramId, Terms),
}

/// What a program wants of a program of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildRequest {
    /// Chosen by the anchor.
    pub id: u64,
    /// Who asks.
    pub parent: ProgramId,
    /// The child's app, as the parent's egress rule names it.
    pub app: String,
    /// What the parent calls the child.
    pub name: String,
    /// The key that the host gave the effect. It tells a late copy of an old request from a new one.
    pub key: String,
    /// What is to be done.
    pub action: ChildAction,
}

/// See [`ChildRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildAction {
    /// Say which program it is.
    Find,
    /// The same, having started it with these variables if there is none.
    Start(BTreeMap<String, String>),
    /// Stop it and remove it, if there is one.
    Remove,
}

/// See [`ChildRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildAnswer {
    /// It is this program, which is in the metadata store.
    Is(ProgramId),
    /// There is none any more.
    Removed,
    /// Nothing was done.
    Refused {
        /// For the parent's HTTP answer.
        status: u16,
        /// Why.
        message: String,
    },
}
