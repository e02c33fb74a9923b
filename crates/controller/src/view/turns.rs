//! A program's turns, as `GET /v1/programs/NAME/turns` and `/turns/N` give them.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use driftwood_protocol::trace::MessageKind;
use driftwood_protocol::turn::{Cause, TurnNumber};
use serde::{Deserialize, Serialize};

/// Which turns to list. The newest that fit the limit are listed, unless `after` is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnQuery {
    /// Only those of this last stretch of time, such as `1h`.
    pub since: Option<String>,
    /// Only those with higher numbers.
    pub after: Option<u64>,
    /// Only those with lower numbers.
    pub before: Option<u64>,
    /// At most so many.
    pub limit: Option<usize>,
}

/// Some of a program's turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnList {
    /// Oldest first.
    pub turns: Vec<TracedTurn>,
    /// Likewise, those before, among and after them that cannot be listed.
    pub missing: Vec<MissingTurns>,
    /// Whether the limit has left any out.
    pub more: bool,
}

/// Turns that are not kept, or cannot be read just now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingTurns {
    /// The first.
    pub first: TurnNumber,
    /// The last, if that is known. If not, there may be none.
    pub last: Option<TurnNumber>,
    /// Why.
    pub why: String,
}

/// One turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedTurn {
    /// Its number, for life.
    pub turn: TurnNumber,
    /// When it began, in RFC 3339.
    pub at: String,
    /// What began it.
    pub cause: Cause,
    /// How long it took. One that is under way has none, and nor has one that its program never finished.
    pub ms: Option<u64>,
    /// The revision that ran it, if that is known.
    pub revision: Option<u64>,
    /// The turns just before it that are missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_before: Option<MissingTurns>,
    /// Whether it has done more than is shown, because records are missing or it is too long.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
    /// Whether a rewind has left it behind.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub left_behind: bool,
    /// What was said in it, if it has been replayed.
    #[serde(flatten)]
    pub said: Option<Said>,
    /// Its effects, in order.
    pub calls: Vec<CallView>,
}

/// What a replay shows of a turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Said {
    /// All that it was sent, joined: messages, and requests' bodies. A request without one has its first line.
    pub input: Text,
    /// Likewise, its messages and the bodies of its answers.
    pub output: Text,
    /// Its stdout and stderr.
    pub logs: Text,
    /// Input and output one by one, in order, and what raw connections carried.
    pub messages: Vec<MessageView>,
}

/// A request, an answer, a WebSocket's message, or what a raw connection carried in a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageView {
    /// Whether the program received it.
    pub incoming: bool,
    /// The program's own number for the connection.
    pub connection: u64,
    /// How to take its body.
    pub kind: MessageKind,
    /// That of a request or an answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub head: Option<Text>,
    /// Without its framing.
    pub body: Text,
}

/// One effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallView {
    /// Its method.
    pub method: String,
    /// Where it went.
    pub url: String,
    /// Its `Idempotency-Key`.
    pub key: String,
    /// Its answer's, if one came.
    pub status: Option<u16>,
    /// How long after the start of its turn it began.
    pub start_ms: u64,
    /// How long it took, if it has ended.
    pub ms: Option<u64>,
    /// What was said in it, if its turn has been replayed.
    #[serde(flatten)]
    pub bodies: Option<Bodies>,
}

/// What a replay shows of an effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bodies {
    /// As the program wrote it, without the headers that anchors add.
    pub request_head: Text,
    /// The request's body.
    pub request: Text,
    /// The answer's head.
    pub response_head: Text,
    /// As much of its body as arrived.
    pub response: Text,
}

/// A string if the bytes are UTF-8, and otherwise `{"base64": "…"}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the type says it")]
pub enum Text {
    Utf8(String),
    Binary { base64: String },
}

impl From<Vec<u8>> for Text {
    fn from(bytes: Vec<u8>) -> Self {
        String::from_utf8(bytes).map_or_else(
            |it| Self::Binary { base64: BASE64_STANDARD.encode(it.as_bytes()) },
            Self::Utf8,
        )
    }
}

impl Text {
    /// What it stands for.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Utf8(text) => text.clone().into_bytes(),
            Self::Binary { base64 } => BASE64_STANDARD.decode(base64).unwrap_or_default(),
        }
    }
}

/// The body of a 202, which a caller that has asked for `progress` gets while a turn is being replayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaying {
    /// How much is done.
    pub percent: u8,
    /// Ask again within a few seconds with this as `reading`, and the replay goes on.
    pub reading: String,
}
