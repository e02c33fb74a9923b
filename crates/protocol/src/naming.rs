//! How an anchor finds the program that has a name.
//!
//! ```text
//!   anchor ── Lookup ──▶ leader, which may create the program ── Holder ──▶ anchor
//! ```
//!
//! An anchor that gets no answer [asks every executor](crate::link::FromAnchor::SeekName), and has one of them
//! pass the question on.

use std::cmp::Ordering;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use crate::control::UrlId;

/// The longest `NAME` in `APP/NAME`.
pub const NAME_BYTES_MAX: usize = 200;
/// The host under a wildcard domain at which programs are reached by name. It is no program's own.
pub const SHARED_LABEL: &str = "apps";

/// Whether `text` may be the `NAME` in `APP/NAME`. It goes into an environment, logs and tables.
pub fn is_name_in_app(text: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
}

/// `text` as one segment of a path, or as a value in a query.
pub fn escape(text: &str) -> PercentEncode<'_> {
    const RESERVED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    utf8_percent_encode(text, RESERVED)
}

/// Where anchors serve the program with this name. No slash follows.
pub fn path_of(name: &str) -> String {
    match name.split_once('/') {
        Some((app, name)) => format!("/apps/{}/{}", escape(app), escape(name)),
        None => format!("/programs/{}", escape(name)),
    }
}

/// Tells apart the programs that have one name in turn. A later one's is higher.
///
/// It is the first unused program id at the moment when the name was taken, by the program itself or
/// by a ticket that was made for it in advance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Tenure(pub u64);

/// A program that has had a name. It may have been removed since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The program, and its newest URL that is known of.
    pub url: UrlId,
    /// Its turn with the name.
    pub tenure: Tenure,
}

/// What a user has proved to an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// A ticket for this one of the name's programs, from when its URL had been rotated so often.
    Ticket(Tenure, u32),
    /// A JWT for the name, whichever program has it. This is a digest of whom it was given to.
    Login(u64),
}

/// What a [`Proof`] is worth at a [`Holder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Match {
    /// As much as this URL.
    Opens(UrlId),
    /// Nothing, now or later.
    Revoked,
    /// It is for a later program, so this holder has been removed.
    Outdated,
}

impl Holder {
    /// Tenures and generations only rise, so no answer is made wrong by old news of a holder.
    pub fn check(self, proof: Proof) -> Match {
        let Proof::Ticket(tenure, generation) = proof else { return Match::Opens(self.url) };
        match tenure.cmp(&self.tenure) {
            Ordering::Greater => Match::Outdated,
            Ordering::Equal if generation >= self.url.generation => {
                Match::Opens(UrlId { generation, ..self.url })
            }
            _ => Match::Revoked,
        }
    }
}

/// An anchor's question on behalf of a user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    /// The whole name, as commands take it.
    pub name: String,
    /// What the user has shown.
    pub proof: Proof,
    /// False for a user who only takes up a connection again.
    pub may_create: bool,
}

/// The leader's answer to a [`Lookup`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookedUp {
    /// What the anchor called the question.
    pub number: u64,
    /// The question itself. A process that replaces an anchor in place numbers its own afresh, and may be
    /// sent the answers to its predecessor's.
    pub lookup: Lookup,
    /// Which program has the name.
    pub found: Result<Holder, Denial>,
}

/// Why the leader turns a request down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Denial {
    /// For the HTTP answer.
    pub status: u16,
    /// Why.
    pub message: String,
}

impl Denial {
    /// For a ticket that is genuine, and no longer counts.
    pub fn revoked() -> Self {
        let message = "the ticket has been revoked: its program was removed or given a new URL";
        Self { status: 401, message: message.into() }
    }
}

/// Which JWTs open an app's programs. It is part of a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JwtAuth {
    /// The URL of the public keys that may sign them.
    pub jwks: String,
    /// Their `iss`.
    pub issuer: String,
    /// Their `aud`, or one of those.
    pub audience: String,
    /// The claim that holds the one name that a token opens.
    pub name_claim: String,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ProgramId;

    #[test]
    fn a_ticket_opens_only_its_own_tenure_and_no_later_url() {
        let url = |generation| UrlId { program: ProgramId(9), generation };
        let holder = Holder { url: url(1), tenure: Tenure(7) };
        for (tenure, generation, worth) in [
            (7, 1, Match::Opens(url(1))),
            (7, 2, Match::Opens(url(2))),
            (7, 0, Match::Revoked),
            (6, 5, Match::Revoked),
            (10, 0, Match::Outdated),
        ] {
            assert_eq!(holder.check(Proof::Ticket(Tenure(tenure), generation)), worth);
        }
    }
}
