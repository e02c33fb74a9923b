//! What a certificate lets its holder act as.
//!
//! Roles are written as names in a domain that cannot exist, such as `anchor.driftwood.invalid`, so
//! checking one is checking a name. A certificate with none of them has every role.

use std::fmt;
use std::str::FromStr;

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Runs programs.
    Executor,
    /// Holds connections.
    Anchor,
    /// Places programs and serves the API.
    Controller,
    /// A BookKeeper server that keeps the journal.
    Journal,
    /// A ZooKeeper server.
    Metadata,
    /// A BookKeeper server that keeps checkpoints.
    Store,
}

impl Role {
    const ALL: [Self; 6] = [
        Self::Executor,
        Self::Anchor,
        Self::Controller,
        Self::Journal,
        Self::Metadata,
        Self::Store,
    ];

    fn word(self) -> &'static str {
        match self {
            Self::Executor => "executor",
            Self::Anchor => "anchor",
            Self::Controller => "controller",
            Self::Journal => "journal",
            Self::Metadata => "metadata",
            Self::Store => "store",
        }
    }

    pub(crate) fn dns_name(self) -> String {
        format!("{self}.driftwood.invalid")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.word())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|role| role.word() == word);
        found.ok_or_else(|| format!("`{word}` is none of {}", Roles::ALL))
    }
}

/// A set of roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Roles(u8);

impl Roles {
    /// Those of a certificate that names none, and of anybody where there is no TLS.
    pub const ALL: Self = Self((1 << Role::ALL.len()) - 1);
    /// Those of a caller who shows no certificate.
    pub const NONE: Self = Self(0);

    /// Whether `role` is among them.
    pub fn contains(self, role: Role) -> bool {
        self.0 & Self::from(role).0 != 0
    }

    /// Fails unless a server with these roles has one that its caller `expected`.
    pub fn check_server(self, expected: Self) -> Result<(), String> {
        if self.0 & expected.0 == 0 {
            return Err(format!("the server's certificate is for {self}, and not for {expected}"));
        }
        Ok(())
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Role> {
        Role::ALL.into_iter().filter(move |role| self.contains(*role))
    }

    /// What `certificate` says, whoever signed it.
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Self {
        let Ok(certificate) = ParsedCertificate::try_from(certificate) else { return Self::NONE };
        let is_named = |role: &Role| {
            ServerName::try_from(role.dns_name())
                .is_ok_and(|name| verify_server_name(&certificate, &name).is_ok())
        };
        match Role::ALL.into_iter().filter(is_named).collect() {
            Self::NONE => Self::ALL,
            named => named,
        }
    }
}

impl From<Role> for Roles {
    fn from(role: Role) -> Self {
        Self(1 << role as u8)
    }
}

impl FromIterator<Role> for Roles {
    fn from_iter<I: IntoIterator<Item = Role>>(roles: I) -> Self {
        Self(roles.into_iter().fold(0, |bits, role| bits | Self::from(role).0))
    }
}

impl fmt::Display for Roles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.iter().map(Role::word).collect::<Vec<_>>().join(", "))
    }
}
