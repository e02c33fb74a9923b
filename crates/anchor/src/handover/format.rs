//! What one anchor's process tells the next, which may be of another release.
//!
//! ```text
//! ┌──────────────┬───────────────────────────────────┐
//! │ format level │ a State or a Visitor, in postcard │
//! │ u8           │                                   │
//! └──────────────┴───────────────────────────────────┘
//! ```
//!
//! From level 3 on, a `State` is followed by the version of its secrets and logins, by those logins' keys,
//! by how much each TLS key has been used, by whether each session takes chunks apart, and by each effect's offers to a child
//! and what it knows of its answer.
//!
//! As with messages, both processes are of one format level.

use std::io;

use driftwood_protocol::control::AnchorSettings;
use driftwood_protocol::credentials::CredentialsVersion;
use driftwood_protocol::{EgressRule, FormatLevel};
use driftwood_tls::Records;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::door::SavedKeySet;
use crate::session::Session;
use crate::switchboard::{SavedSwitchboard, Slot};
use crate::{egress, relay};

#[derive(Serialize, Deserialize)]
pub struct State {
    pub settings: Option<AnchorSettings>,
    pub switchboard: SavedSwitchboard,
    pub connections: Vec<Connection>,
}

impl State {
    fn sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        self.connections.iter_mut().filter_map(|it| match &mut it.task {
            Task::Relay(relay) => Some(&mut relay.session),
            Task::Dial(_) | Task::Effect(_) => None,
        })
    }

    fn offers(&mut self) -> impl Iterator<Item = &mut egress::Offers> {
        self.connections.iter_mut().filter_map(|it| it.task.offers())
    }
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
    pub fn offers(&mut self) -> Option<&mut egress::Offers> {
        match self {
            Self::Effect(effect) => Some(&mut effect.offers),
            Self::Relay(_) | Self::Dial(_) => None,
        }
    }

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

/// What level 2 lacks of the connections, each list in their order.
#[derive(Default, Serialize, Deserialize)]
struct Details {
    key_uses: Vec<u64>,
    unchunking: Vec<bool>,
    offers: Vec<egress::Offers>,
}

pub fn encode_state(level: FormatLevel, state: &mut State, more: &Supplement) -> Vec<u8> {
    if level >= FormatLevel::V3 {
        let all = state.connections.iter().filter_map(|it| it.tls.as_ref());
        let details = Details {
            key_uses: all.map(|it| it.key_use()).collect(),
            unchunking: state.sessions().map(|it| it.unchunks).collect(),
            offers: state.offers().map(|it| it.clone()).collect(),
        };
        encode(level, &(state, more, details))
    } else {
        state.sessions().for_each(Session::give_up_unchunking);
        encode(level, state)
    }
}

pub fn decode_state(bytes: &[u8]) -> io::Result<(State, Supplement)> {
    let (mut state, more, details): (State, _, Details) = match is_from_level_3_on(bytes) {
        true => decode(bytes)?,
        false => (decode(bytes)?, Default::default(), Details::default()),
    };
    let all = state.connections.iter_mut().filter_map(|it| it.tls.as_mut());
    all.enumerate().for_each(|(index, it)| it.set_key_use(details.key_uses.get(index).copied()));
    state.sessions().zip(details.unchunking).for_each(|(it, unchunks)| it.unchunks = unchunks);
    state.offers().zip(details.offers).for_each(|(it, offers)| *it = offers);
    Ok((state, more))
}

pub fn encode_visitor(level: FormatLevel, visitor: &Visitor) -> Vec<u8> {
    let key_use = visitor.tls.as_ref().map(|it| it.key_use());
    if level >= FormatLevel::V3 {
        encode(level, &(visitor, key_use))
    } else {
        encode(level, visitor)
    }
}

pub fn decode_visitor(bytes: &[u8]) -> io::Result<Visitor> {
    let (mut visitor, key_use): (Visitor, _) =
        if is_from_level_3_on(bytes) { decode(bytes)? } else { (decode(bytes)?, None) };
    visitor.tls.iter_mut().for_each(|it| it.set_key_use(key_use));
    Ok(visitor)
}

/// Both then end with how much each TLS key has been used.
fn is_from_level_3_on(bytes: &[u8]) -> bool {
    bytes.first() >= Some(&FormatLevel::V3.0)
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
    use driftwood_http::Body;

    use super::*;
    use crate::session::Shutdown;

    #[test]
    fn a_tls_key_is_as_worn_after_a_handover_as_before() {
        // A key's cipher, bytes, IV, number of records and secret.
        let keys = (0u8, [0u8; 16].to_vec(), [0u8; 12], 5u64, None::<u8>);
        let records = postcard::to_extend(&(&keys, &keys, [0u8; 8]), Vec::new()).unwrap();
        let mut records: Box<Records> = postcard::from_bytes(&records).unwrap();
        records.set_key_use(Some(77));
        let visitor = Visitor { tls: Some(records.clone()), received: Vec::new() };
        let task = Task::Dial(EgressRule::new("http://a.example".parse().unwrap()).into());
        let slot = postcard::from_bytes(&[0]).unwrap();
        let connections = vec![Connection { slot, has_socket: true, tls: Some(records), task }];
        let switchboard = crate::switchboard::Switchboard::default().save();
        let mut state = State { settings: None, switchboard, connections };
        for (level, blocks) in [(FormatLevel::V2, 5 << 10), (FormatLevel::V3, 77)] {
            let visitor = decode_visitor(&encode_visitor(level, &visitor)).unwrap();
            let (state, _) =
                decode_state(&encode_state(level, &mut state, &Default::default())).unwrap();
            for tls in [&visitor.tls, &state.connections[0].tls] {
                assert_eq!(tls.as_ref().unwrap().key_use(), blocks);
            }
        }
    }

    #[test]
    fn an_answer_in_http_1_0_goes_on_without_chunks_or_else_is_reset() {
        // A relay that is answering, with an empty outbox.
        let relay = (2u8, Body::Sized(0), Body::chunked(), [0u8; 7]);
        let relay = postcard::to_extend(&relay, Vec::new()).unwrap();
        let mut relay: Box<relay::State> = postcard::from_bytes(&relay).unwrap();
        relay.session.unchunks = true;
        let (slot, task) = (postcard::from_bytes(&[0]).unwrap(), Task::Relay(relay));
        let connections = vec![Connection { slot, has_socket: true, tls: None, task }];
        let switchboard = crate::switchboard::Switchboard::default().save();
        let mut state = State { settings: None, switchboard, connections };
        for (level, end) in [(FormatLevel::V3, None), (FormatLevel::V2, Some(Shutdown::Reset))] {
            let bytes = encode_state(level, &mut state, &Default::default());
            let (mut state, _) = decode_state(&bytes).unwrap();
            let session = state.sessions().next().unwrap();
            assert_eq!((session.unchunks, session.shutdown()), (end.is_none(), end));
        }
    }

    #[test]
    fn a_state_from_a_later_level_or_of_another_length_is_refused() {
        let bytes = encode(FormatLevel::CURRENT, &Visitor { tls: None, received: b"GET".into() });
        assert!(decode::<Visitor>(&bytes).is_ok());
        let later = [&[FormatLevel::CURRENT.0 + 1], &bytes[1..]].concat();
        for bad in [&later[..], &bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[]] {
            assert!(decode::<Visitor>(bad).is_err());
        }
    }
}
