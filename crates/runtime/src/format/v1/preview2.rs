//! A component's resources.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Error, Framing};

#[derive(Serialize, Deserialize)]
pub(crate) struct Resources {
    pub handles: Handles,
    pub exchanges: Exchanges,
    pub tie: Option<Event>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Handles {
    pub slots: Vec<Option<Resource>>,
    pub free: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Resource {
    Token(()),
    Failure(Error),
    Pollable(Pollable),
    Input(Input),
    Output(Output),
    Descriptor(OpenNode),
    Listing(Listing),
    Lookup(Option<IpAddress>),
    Tcp(Tcp),
    Fields(Fields),
    Request(OutgoingRequest),
    Upload(Upload),
    Future(Future),
    Response(Response),
    Body(Body),
    Connection(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Pollable {
    At(u64),
    Of(u32),
    On(Event),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Acceptable,
    Readable(u32),
    Writable(u32),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Input {
    Stdin,
    Socket(u64),
    File { inode: u64, position: u64 },
    Body(u64),
    Closed,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Output {
    Stdout,
    Stderr,
    Socket(u64),
    File { inode: u64, position: Option<u64> },
    Upload(u64),
    Closed,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenNode {
    pub inode: u64,
    pub flags: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub directory: u64,
    pub cookie: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tcp {
    pub stage: TcpStage,
    pub local: SocketAddress,
    pub remote: SocketAddress,
    pub settings: [u64; 7],
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TcpStage {
    Fresh,
    Binding,
    Bound,
    StartingToListen,
    Listening,
    Connecting(u64),
    Connected(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SocketAddress {
    pub ip: IpAddress,
    pub port: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum IpAddress {
    V4([u8; 4]),
    V6([u8; 16]),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Fields {
    pub entries: Vec<(String, Bytes)>,
    pub frozen: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OutgoingRequest {
    pub exchange: u64,
    pub method: String,
    pub secure: Option<bool>,
    pub authority: Option<String>,
    pub path: Option<String>,
    pub headers: Fields,
    pub has_body: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Upload {
    pub exchange: u64,
    pub has_stream: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Future {
    Response(u64),
    Trailers(Option<Error>),
    Taken,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Response {
    pub status: u16,
    pub headers: Fields,
    pub body: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Body {
    pub exchange: u64,
    pub has_stream: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Exchanges {
    pub all: BTreeMap<u64, Exchange>,
    pub last: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Exchange {
    Writing(Outgoing),
    Awaiting { socket: u64, bodiless: bool },
    Reading { socket: u64, next: Framing },
    Done,
    Failed(Error),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outgoing {
    pub body: Bytes,
    pub promised_bytes: Option<u64>,
    pub finished: bool,
    pub submitted: Option<(u64, Head)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub lines: Bytes,
    pub awaits_body: bool,
    pub states_length: bool,
    pub bodiless_answer: bool,
}
