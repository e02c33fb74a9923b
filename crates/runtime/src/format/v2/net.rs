//! Sockets and streams.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Dialogue, EffectKeys, EgressRule, Failure, FollowUp, HttpConnection, Progress, Receiver,
    RuleWithoutResume, Sender, Serials, StreamId, v1,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct Net {
    pub streams: Streams,
    pub sockets: BTreeMap<u64, Socket>,
    pub last_socket: u64,
    pub keys: EffectKeys,
}

impl From<v1::Net> for Net {
    fn from(v1::Net { streams, sockets, last_socket, keys }: v1::Net) -> Self {
        let sockets = sockets.into_iter().map(|(id, socket)| match socket {
            v1::Socket::Stream(key) => (id, Socket::Stream(key)),
            v1::Socket::Http(connection) => (id, Socket::Http(connection.into())),
        });
        Self { streams: streams.into(), sockets: sockets.collect(), last_socket, keys: keys.into() }
    }
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lasts only while a checkpoint is coded")]
pub(crate) enum Socket {
    Stream(u64),
    Http(HttpConnection),
    /// From level 3 on: a stream whose guest waits to hear that it is connected.
    Dialling(u64),
    /// From level 4 on: a connection whose guest has not waited for an answer since its last request.
    Unawaited(HttpConnection),
    /// From level 5 on: a new connection that waits for room among the closed requests.
    Queued {
        connection: HttpConnection,
        awaits_dial: bool,
        until: Option<u64>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Streams {
    pub all: BTreeMap<u64, Stream>,
    pub last_key: u64,
    pub serials: BTreeMap<u64, Serials>,
    pub route: OutgoingStreams,
    pub backlog: Vec<u64>,
    pub refusing: bool,
    pub is_held: bool,
    pub parents_calls: ParentsCalls,
    pub resumables: Resumables,
}

/// The first two variants are the bytes of level 2's `Option<u64>`.
#[derive(Serialize, Deserialize)]
pub(crate) enum OutgoingStreams {
    Unrouted,
    Routed(u64),
    /// From level 3 on, after the record `OutgoingApart`.
    Apart {
        route: Option<u64>,
        childrens_anchor: Option<u64>,
    },
    /// The same, if a closed call may wait at the children's anchor.
    WithClosedCalls {
        route: Option<u64>,
        anchor: u64,
    },
    /// From level 4 on, after the record `KeepClosedRequests`.
    Keeping {
        route: Option<u64>,
        closed: ClosedRequests,
    },
    /// From level 5 on, after the record `AccountForRequests`.
    Accounting {
        route: Option<u64>,
        closed: ClosedRequests,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClosedRequests {
    pub all: BTreeMap<u64, ClosedRequest>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClosedRequest {
    pub request: Bytes,
    pub is_given_up: bool,
    pub is_final: bool,
    pub newest_behind: u64,
}

impl From<v1::Streams> for Streams {
    fn from(old: v1::Streams) -> Self {
        Self {
            all: old.all.into_iter().map(|(key, stream)| (key, stream.into())).collect(),
            last_key: old.last_key,
            serials: old.serials,
            route: old.route.map_or(OutgoingStreams::Unrouted, OutgoingStreams::Routed),
            backlog: old.backlog,
            refusing: old.refusing,
            is_held: false,
            parents_calls: ParentsCalls::default(),
            resumables: Resumables::default(),
        }
    }
}

/// Those inside level 1's `Inherit` records are read as this type. None of them is an effect.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stream {
    pub place: Place,
    pub opening: Option<Opening>,
    pub sender: Sender,
    pub receiver: Receiver,
    pub closed: bool,
    pub dialogue: Option<Dialogue>,
}

impl From<v1::Stream> for Stream {
    fn from(v1::Stream { place, opening, sender, receiver, closed, dialogue }: v1::Stream) -> Self {
        let place = match place {
            v1::Place::Unrouted { avoid } => Place::Unrouted { avoid },
            v1::Place::At(id) => Place::At(id),
            v1::Place::Dead { anchor, failure } => Place::Dead { anchor, failure },
            v1::Place::Local => Place::Local,
        };
        let opening = opening.map(|opening| match opening {
            v1::Opening::Ingress => Opening::Ingress,
            v1::Opening::Raw(rule) => Opening::Raw(rule.into()),
            v1::Opening::Effect { rule, key, attempt } => Opening::Effect {
                rule: rule.into(),
                key,
                attempt,
                is_only_attempt: false,
                interface: 1,
                follow_up: None,
            },
        });
        Self { place, opening, sender, receiver, closed, dialogue }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Place {
    Unrouted { avoid: Option<u64> },
    At(StreamId),
    Dead { anchor: u64, failure: Failure },
    Local,
    Parked,
    Absent,
    Alarm,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Opening {
    Ingress,
    Raw(RuleWithoutResume),
    Effect {
        rule: EgressRule,
        key: String,
        attempt: u8,
        is_only_attempt: bool,
        interface: u8,
        follow_up: Option<FollowUp>,
    },
    FromParent {
        key: String,
        attempt: u8,
        interface: u8,
    },
    Resumable {
        claim: Claim,
        request: Bytes,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub name: [u8; 16],
    pub attempt: u32,
    pub is_new: bool,
    pub input_from: u64,
    pub output_from: u64,
    pub window_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Resumables {
    pub open: BTreeMap<u64, ResumableUser>,
    pub ended: Vec<EndedName>,
}

/// In an `Inherit` record, it follows its stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct ResumableUser {
    pub claim: Claim,
    pub head: Bytes,
    pub has_whole_head: bool,
    pub input_bytes: u64,
    pub repeated_bytes: u64,
    pub absent_since: Option<u64>,
    pub pings: Pings,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pings {
    pub payload: Option<Bytes>,
    pub missing_bytes: u8,
    pub unread_pong_bytes: u64,
}

/// From level 3 on, a list of these may go on with batches of 1,024 fingerprints:
///
/// ```text
///                       name              window_ms    ended_at
///   one row             zeros             DIVIDER_MS   until when any name may have been forgotten
///   256 for each batch  4 fingerprints    0            in the first, until when the batch is kept
/// ```
#[derive(Serialize, Deserialize)]
pub(crate) struct EndedName {
    pub name: [u8; 16],
    pub window_ms: u64,
    pub ended_at: Option<u64>,
}

impl EndedName {
    pub const DIVIDER_MS: u64 = u64::MAX - 1;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ParentsCalls {
    pub open: BTreeMap<u64, OpenCall>,
    pub ended: Vec<String>,
    pub answers: Vec<KeptAnswer>,
    pub forgotten: Option<String>,
    pub answered: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenCall {
    pub key: String,
    pub attempt: u8,
    pub answer: Option<Bytes>,
    pub was_cut: bool,
    pub skip_bytes: u64,
    pub earlier: Progress,
    pub parked_at: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct KeptAnswer {
    pub key: String,
    pub bytes: Bytes,
    pub ended_at: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EndedCalls {
    pub keys: Vec<String>,
    pub forgotten: Option<String>,
    /// Of resuming users' connections.
    pub names: Vec<EndedName>,
}
