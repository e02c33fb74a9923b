//! Sockets, streams and effects.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::EgressRule;

#[derive(Serialize, Deserialize)]
pub(crate) struct Net {
    pub streams: Streams,
    pub sockets: BTreeMap<u64, Socket>,
    pub last_socket: u64,
    pub keys: EffectKeys,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EffectKeys {
    pub uid: String,
    pub issued: u64,
    pub tries: Vec<Remembered>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Remembered {
    pub of: Try,
    pub fate: Fate,
    pub seen_at: Option<u64>,
    pub retry_after_s: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Try {
    pub call: u64,
    pub count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fate {
    Declined,
    Abandoned(Abandoned),
    Taken,
    Interrupted,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Abandoned {
    pub key: String,
    pub stream: u64,
    pub sends: u8,
    pub count: u32,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Streams {
    pub all: BTreeMap<u64, Stream>,
    pub last_key: u64,
    pub serials: BTreeMap<u64, Serials>,
    pub route: Option<u64>,
    pub backlog: Vec<u64>,
    pub refusing: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Serials {
    pub ingress: u64,
    pub egress: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stream {
    pub place: Place,
    pub opening: Option<Opening>,
    pub sender: Sender,
    pub receiver: Receiver,
    pub closed: bool,
    pub dialogue: Option<Dialogue>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Dialogue {
    Opening { request: Bytes, answer: Bytes },
    WebSocket { resumption: Bytes, input: Messages, output: Messages },
    Plain,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Messages {
    pub header: Bytes,
    pub payload_bytes: u64,
    pub is_fragmented: bool,
    pub is_closed: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Place {
    Unrouted { avoid: Option<u64> },
    At(StreamId),
    Dead { anchor: u64, failure: Failure },
    Local,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub anchor: u64,
    pub serial: Serial,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Serial {
    Ingress(u64),
    Egress(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Opening {
    Ingress,
    Raw(EgressRule),
    Effect { rule: EgressRule, key: String, attempt: u8 },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sender {
    pub acknowledged: Progress,
    pub kept: Bytes,
    pub end: Option<(u64, Ending)>,
    pub stopped: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiver {
    pub received: Progress,
    pub unread: Bytes,
    pub ending: Option<Ending>,
    pub stopped: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Progress {
    pub offset: u64,
    pub digest: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Ending {
    Clean,
    Broken(Failure),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Failure {
    Unreachable,
    PeerLost,
    Aborted,
    AnchorLost,
    Unknown,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lasts only while a checkpoint is coded")]
pub(crate) enum Socket {
    Stream(u64),
    Http(HttpConnection),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HttpConnection {
    pub rule: EgressRule,
    pub splitter: Splitter,
    pub waiting: Vec<Request>,
    pub answer: Answer,
    pub sdk_try: Option<Try>,
    pub gathered: Bytes,
    pub closing: bool,
    pub refusal: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Idle,
    Awaited(Effect),
    Streaming(u64),
    Local(Bytes),
    Broken,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Effect {
    pub request: Request,
    pub key: String,
    pub stream: u64,
    pub sends: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    pub bytes: Bytes,
    pub flags: RequestFlags,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestFlags {
    pub bodiless_answer: bool,
    pub last: bool,
    pub expects_continue: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Splitter {
    pub buffer: Bytes,
    pub cursor: u64,
    pub body: Option<Framing>,
    pub flags: RequestFlags,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Framing {
    Sized(u64),
    Chunked(Chunking),
    UntilClose,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Chunking {
    Size(Option<u64>),
    Padding(u64),
    Extension(u64),
    SizeLf(u64),
    Data(u64),
    DataCr,
    DataLf,
    TrailerStart,
    Trailer,
    TrailerLf,
    LastLf,
    Nothing,
}
