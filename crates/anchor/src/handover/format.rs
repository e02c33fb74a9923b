//! What one anchor's process tells the next, in postcard. Both are of one format level.

use std::io;

use driftwood_protocol::EgressRule;
use driftwood_protocol::control::AnchorSettings;
use driftwood_tls::Records;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::door::SavedKeySet;
use crate::switchboard::{SavedSwitchboard, Slot};
use crate::{egress, relay};

#[derive(Serialize, Deserialize)]
pub struct State {
    pub settings: Option<AnchorSettings>,
    pub key_sets: Vec<SavedKeySet>,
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

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(io::Error::other("the old anchor's state cannot be read")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_of_another_length_is_refused() {
        let bytes = encode(&Visitor { tls: None, received: b"GET".into() });
        assert!(decode::<Visitor>(&bytes).is_ok());
        for bad in [&bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[]] {
            assert!(decode::<Visitor>(bad).is_err());
        }
    }
}
