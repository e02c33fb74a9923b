//! A program's state at format level 2, which Driftwood 0.4.0 writes.
//!
//! It is laid out as [level 1](super::v1) is. A type that differs is defined here, and so hides the
//! one of level 1. Its `From` says what a program that was stored at level 1 becomes.
//!
//! Chunks of both levels are read as `Record`s of this one. So level 1's variants keep their places
//! and their contents, the types inside their bytes included, and new ones go at the end.

mod answers;
mod chunk;
mod effects;
mod files;
mod host;
mod net;
mod spec;

use serde::{Deserialize, Serialize};

pub(crate) use self::answers::{Answer, FollowUp, Reached, ResumableAnswer};
pub(crate) use self::chunk::Record;
pub(crate) use self::effects::{
    Abandoned, CallName, EffectKeys, Fate, HttpConnection, NamedCalls, NamedTry, Remembered,
    Repeats, SdkTry,
};
pub(crate) use self::files::{
    Change, FileLimits, FilePiece, Paged, Pages, Storage, VolumeHeader, WritableFiles,
};
pub(crate) use self::host::{Alarm, Alarms, Console, Host};
pub(crate) use self::net::{
    Claim, ClosedRequest, ClosedRequests, EndedCalls, EndedName, KeptAnswer, Net, OpenCall,
    Opening, OutgoingStreams, ParentsCalls, Pings, Place, ResumableUser, Resumables, Socket,
    Stream, Streams,
};
pub(crate) use self::spec::{EgressRule, Grants, Resume, Retry, RuleWithoutResume, Spec};
use super::v1;
pub(crate) use super::v1::*;

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub owner: Owner,
    pub guest: Guest,
    pub state: State,
    pub idle: Option<Idle>,
}

impl From<v1::Checkpoint> for Checkpoint {
    fn from(v1::Checkpoint { owner, guest, state, idle }: v1::Checkpoint) -> Self {
        Self { owner, guest, state: state.into(), idle }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    pub host: Host,
    pub preview1: Vec<Option<Descriptor>>,
    pub preview2: Option<Resources>,
    pub calls: u64,
    pub steps: u64,
    pub boundary: Boundary,
}

impl From<v1::State> for State {
    fn from(v1::State { host, preview1, preview2, calls, steps, boundary }: v1::State) -> Self {
        Self { host: host.into(), preview1, preview2, calls, steps, boundary }
    }
}
