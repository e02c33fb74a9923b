//! What the harness and the lab say to each other. A harness in any language speaks this.
//!
//! The harness reads `HARNESS` (its index), `HEAP_KB`, `CHURN_KB`, `MODEL_URL` and `TOOL_URL` from
//! its environment. Over the WebSocket it receives [`Request`]s and sends [`Reply`]s, as JSON.
//! Its HTTP requests carry an [`Origin`] in the `Lab-Origin` header.

use std::str::FromStr;

use anyhow::{Context, Error, Result, bail};
use serde::{Deserialize, Deserializer, Serialize, de};

#[derive(Debug, Serialize)]
pub struct Request {
    /// Counts from 0 on each connection.
    pub n: u64,
    pub body: RequestBody,
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum RequestBody {
    /// Makes this connection the one that the harness talks to.
    Join {},
    /// Turns count from 1.
    #[serde(rename = "ask")]
    Turn { turn: u64, prompt_bytes: u32 },
    /// A turn of an agent that keeps a conversation.
    #[serde(rename = "ask")]
    Question {
        turn: u64,
        #[serde(flatten)]
        question: Question,
    },
    /// To be echoed in an ack.
    Note { text: String },
    /// Has the harness verify its whole heap.
    Audit {},
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Question {
    pub text: &'static str,
    /// The agent is to forget all that was said before.
    pub opens: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Reply {
    /// Counts from 0 on each connection.
    pub n: u64,
    pub stamp: Stamp,
    pub body: ReplyBody,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplyBody {
    Hello(Hello),
    Delta(Delta),
    Done(Done),
    Ack {
        text: String,
    },
    /// An earlier connection has ended, with an error or cleanly.
    Lost {
        clean: bool,
    },
    Audited {},
    /// The harness saw a promise broken from the inside.
    Alarm(String),
}

/// Where the conversation stands when a user joins.
#[derive(Clone, Debug, Deserialize)]
pub struct Hello {
    /// Drawn from entropy when the harness started.
    pub instance: String,
    /// The last turn that it began.
    pub turn: u64,
    pub busy: bool,
    /// How many events of that turn it has relayed.
    pub events: u32,
}

/// One event of the model's answer, relayed.
#[derive(Clone, Debug, Deserialize)]
pub struct Delta {
    pub answer: String,
    pub index: u32,
    pub text: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Done {
    pub turn: u64,
    /// What the tool server answered.
    pub result: Option<String>,
    pub error: Option<String>,
}

/// An output's place in the harness's history, written in hex as `output:previous:hash`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp {
    /// Counts outputs to the user, the model and tools together, from 0.
    pub output: u64,
    /// The `hash` of the output before.
    pub previous: u64,
    /// Covers all that the harness has observed.
    pub hash: u64,
}

impl FromStr for Stamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = text.splitn(3, ':');
        let mut next = || {
            let field = fields.next().context("a stamp has three fields")?;
            anyhow::Ok(u64::from_str_radix(field, 16)?)
        };
        Ok(Self { output: next()?, previous: next()?, hash: next()? })
    }
}

impl<'de> Deserialize<'de> for Stamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// Who sent an HTTP request, written as `harness turn body_crc stamp`.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub harness: usize,
    pub turn: u64,
    /// Written as `-` where an SDK makes the body. The checker then knows what that must say.
    pub body_crc: Option<u32>,
    pub stamp: Stamp,
}

impl FromStr for Origin {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let [harness, turn, body_crc, stamp] = text.split(' ').collect::<Vec<_>>()[..] else {
            bail!("an origin has four fields");
        };
        Ok(Self {
            harness: harness.parse()?,
            turn: turn.parse()?,
            body_crc: (body_crc != "-").then(|| body_crc.parse()).transpose()?,
            stamp: stamp.parse()?,
        })
    }
}
