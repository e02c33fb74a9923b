//! The text messages on a socket.

use serde::{Deserialize, Serialize};

/// The WebSocket subprotocol that marks a socket.
pub const SUBPROTOCOL: &str = "driftwood.resume.1";
/// The longest message that a client may send.
pub const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// How far a client may run ahead of the last `Ack`. So an anchor can always read on to the next `Confirm`.
pub const INPUT_WINDOW_BYTES: usize = 256 << 10;
/// The same after `Leaving`, since a page that is being unloaded cannot wait for an `Ack`.
pub const LEAVING_WINDOW_BYTES: usize = 64 << 20;
/// A client confirms at least this often.
pub const CONFIRM_BYTES: u64 = 32 << 10;
/// The longest binary message that we send. A browser shows nothing of one until it is whole, so even on a slow line
/// it must arrive before the socket is taken for lost.
pub const PIECE_BYTES: usize = 4 << 10;
/// The close code that confirms a `Bye`.
pub const NORMAL_CLOSURE: u16 = 1000;

/// A header's value as the Fetch standard has it: one character for each byte.
pub fn header_text(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// The reverse of [`header_text`]. Text that is beyond Latin-1 can only be meant as UTF-8.
pub fn header_bytes(text: &str) -> Vec<u8> {
    text.chars().map(u8::try_from).collect::<Result<_, _>>().unwrap_or_else(|_| text.into())
}

/// From a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum FromClient {
    /// The first message on each socket.
    Open(Open),
    /// It will never ask for the program's bytes before this offset again.
    Confirm {
        /// The offset.
        received: u64,
    },
    /// Answered by `Pong`.
    Ping,
    /// Its bytes end here. A Close with [`NORMAL_CLOSURE`] confirms that.
    Bye,
    /// It has been told to move, and asks to take back a request that no program has heard of.
    Withdraw,
    /// Its page is being unloaded, so the end of this socket stands for `Bye`.
    Leaving {
        /// The offset after its last whole frame.
        sent: u64,
    },
    /// From a later version.
    #[serde(other)]
    Unknown,
}

/// Begins a connection, or takes it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// Names the connection, and is its only credential beside the URL.
    pub secret: String,
    /// Higher each time.
    pub attempt: u32,
    /// Whether the client has never been accepted.
    pub is_new: bool,
    /// How long ago the client sent its first `Open`.
    #[serde(default)]
    pub age_ms: u64,
    /// The offset of the client's first byte on this socket.
    pub sent: u64,
    /// The offset of the program's.
    pub received: u64,
    /// The same each time.
    #[serde(flatten)]
    pub request: Request,
}

impl Open {
    /// Whether no other socket can have carried the request.
    pub fn is_first(&self) -> bool {
        self.is_new && self.age_ms == 0 && self.attempt <= 1
    }
}

/// What a client asks of the program. The path is that of the socket's URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs, reason = "they are an HTTP request's")]
pub struct Request {
    pub method: String,
    pub headers: Vec<(String, String)>,
    pub body_bytes: u64,
    pub websocket: bool,
}

impl Default for Request {
    fn default() -> Self {
        Self { method: "GET".into(), headers: Vec::new(), body_bytes: 0, websocket: false }
    }
}

/// To a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ToClient {
    /// The connection is on this socket now, and will wait so long for the next.
    /// After `Leaving`, the client may run `leaving_bytes` ahead of the last `Ack`.
    Accepted {
        window_ms: u64,
        #[serde(default)]
        leaving_bytes: usize,
    },
    /// The answer's head, on every socket.
    Head { status: u16, reason: String, headers: Vec<(String, String)> },
    /// The client's bytes before this offset are in the journal.
    Ack { sent: u64 },
    /// All the program's bytes have been sent. If it still reads the request's body, this comes again once it stops.
    End {
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_reading: bool,
    },
    /// The connection is over, with this HTTP status or WebSocket close code.
    Error {
        status: u16,
        code: u16,
        message: String,
        /// The status that the 502 stands in for, because the program may have had the request.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cause: Option<u16>,
    },
    /// The anchor is draining.
    Move,
    /// The `Open` on this socket has reached no program, and never will.
    Withdrawn,
    /// The answer to `Ping`.
    Pong,
    /// From a later version.
    #[serde(other)]
    Unknown,
}
