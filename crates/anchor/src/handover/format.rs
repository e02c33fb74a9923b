//! What one anchor's process tells the next, which may be of another release.
//!
//! ```text
//! ┌──────────────┬───────────────────────────────────┐
//! │ format level │ a State or a Visitor, in postcard │
//! │ u8           │                                   │
//! └──────────────┴───────────────────────────────────┘
//! ```
//!
//! From level 3 on, a `State` is followed by the version of its secrets and logins, and by those logins' keys.
//!
//! As with messages, these types are the format, with all that they contain, and the fixtures notice
//! any change to them. It is written at the newest level that both processes know.

use std::io;

use driftwood_protocol::control::AnchorSettings;
use driftwood_protocol::credentials::CredentialsVersion;
use driftwood_protocol::{EgressRule, FormatLevel};
use driftwood_tls::Records;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::door::SavedKeySet;
use crate::switchboard::{SavedSwitchboard, Slot};
use crate::{egress, relay};

#[derive(Serialize, Deserialize)]
pub struct State {
    pub settings: Option<AnchorSettings>,
    pub switchboard: SavedSwitchboard,
    pub connections: Vec<Connection>,
}

#[derive(Serialize, Deserialize)]
pub struct Connection {
    pub slot: Slot,
    pub has_socket: bool,
    pub tls: Option<Box<Records>>,
    pub task: Task,
}

/// What the owner of a stream is doing. Its timers begin afresh when it goes on.
#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    Relay(Box<relay::State>),
    Dial(Box<EgressRule>),
    Effect(Box<egress::Effect>),
}

impl Task {
    pub fn needs_socket(&self) -> bool {
        match self {
            Self::Relay(_) => true,
            Self::Dial(_) => false,
            Self::Effect(effect) => effect.needs_socket(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Visitor {
    pub tls: Option<Box<Records>>,
    pub received: Vec<u8>,
}

/// What follows a `State` from level 3 on.
pub type Supplement = (CredentialsVersion, Vec<SavedKeySet>);

pub fn encode_state(level: FormatLevel, state: &State, more: &Supplement) -> Vec<u8> {
    if level >= FormatLevel::V3 { encode(level, &(state, more)) } else { encode(level, state) }
}

pub fn decode_state(bytes: &[u8]) -> io::Result<(State, Supplement)> {
    match bytes.first() >= Some(&FormatLevel::V3.0) {
        true => decode(bytes),
        false => Ok((decode(bytes)?, Supplement::default())),
    }
}

pub fn encode(level: FormatLevel, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![level.0]).expect("it is plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let unreadable = || io::Error::other("the old anchor's state cannot be read");
    let (&level, bytes) = bytes.split_first().ok_or_else(unreadable)?;
    FormatLevel(level).check().map_err(io::Error::other)?;
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(unreadable()),
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::fixtures::check_compact;

    use super::*;

    #[test]
    fn what_is_handed_over_matches_its_fixtures() {
        check_compact::<State>("handover-state");
        check_compact::<Visitor>("handover-visitor");
    }

    #[test]
    fn a_state_from_a_later_level_or_of_another_length_is_refused() {
        let bytes = encode(FormatLevel::NEWEST, &Visitor { tls: None, received: b"GET".into() });
        assert!(decode::<Visitor>(&bytes).is_ok());
        let later = [&[FormatLevel::NEWEST.0 + 1], &bytes[1..]].concat();
        for bad in [&later[..], &bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[]] {
            assert!(decode::<Visitor>(bad).is_err());
        }
    }
}
