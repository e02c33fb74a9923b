//! The cluster's secrets and logins, on their way to an anchor that may not hear from the leader.
//!
//! ```text
//!   controller ── settings, after their version ───────────────────────────▶ anchor
//!              └─ EncryptedCredentials ──▶ executor ── first on each link ──▶
//! ```
//!
//! An anchor serves nobody without a link to an executor, so it cannot miss what comes there. It keeps the
//! newest version, whoever brings it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::control::{BoundSecret, UrlKey};
use crate::naming::JwtAuth;
use crate::permit::{decrypt, encrypt};
use crate::{ProgramId, Term};

/// No program has this id, so nothing that is encrypted for one can pass for the cluster's.
const CLUSTER: ProgramId = ProgramId(0);

/// Orders the states of the [`Credentials`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CredentialsVersion {
    /// That of the leader who gave them out.
    pub term: Term,
    /// How often they had changed in that term.
    pub changes: u64,
}

/// The parts of an anchor's [settings](crate::control::AnchorSettings) that an operator may withdraw.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// By name.
    pub secrets: BTreeMap<String, BoundSecret>,
    /// By app.
    pub logins: BTreeMap<String, JwtAuth>,
}

/// [`Credentials`] as executors carry them, who can neither read them nor give them another version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedCredentials {
    /// Which state of them this is.
    pub version: CredentialsVersion,
    ciphertext: String,
}

impl EncryptedCredentials {
    /// Encrypts them with their version.
    pub fn new(key: &UrlKey, version: CredentialsVersion, credentials: &Credentials) -> Self {
        Self { version, ciphertext: encrypt(key, CLUSTER, &(version, credentials)) }
    }

    /// Nothing, unless they are what a controller encrypted under this version.
    pub fn open(&self, key: &UrlKey) -> Option<Credentials> {
        let (version, credentials): (CredentialsVersion, _) =
            decrypt(key, CLUSTER, &self.ciphertext)?;
        (version == self.version).then_some(credentials)
    }
}
