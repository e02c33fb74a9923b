//! The answers to effects.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Effect, v1};

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Idle,
    Awaited(Effect),
    Streaming(u64),
    Local(Bytes),
    Broken,
    Resumable(ResumableAnswer),
    Asked(Bytes),
}

impl From<v1::Answer> for Answer {
    fn from(old: v1::Answer) -> Self {
        match old {
            v1::Answer::Idle => Self::Idle,
            v1::Answer::Awaited(effect) => Self::Awaited(effect),
            v1::Answer::Streaming(stream) => Self::Streaming(stream),
            v1::Answer::Local(bytes) => Self::Local(bytes),
            v1::Answer::Broken => Self::Broken,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ResumableAnswer {
    pub effect: Effect,
    pub shown: Bytes,
    pub unfinished: Bytes,
    pub id: Option<String>,
    pub reached: Reached,
    pub is_disowned: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reached {
    Nothing,
    Cursor(String),
    NoCursor,
    End,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FollowUp {
    Resume { id: String, cursor: String },
    Cancel { id: String, cursor: Option<String> },
}
