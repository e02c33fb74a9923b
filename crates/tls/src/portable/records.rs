//! A TLS connection after its handshake: data, alerts and key updates. No sockets.

use std::io;

use serde::{Deserialize, Serialize};

use super::invalid;
use super::keys::Keys;

pub const HEADER_BYTES: usize = 5;
const DATA_BYTES_MAX: usize = 16 << 10;
/// TLS 1.2 allows this much for a record's protection, and TLS 1.3 less.
const RECORD_BYTES_MAX: usize = DATA_BYTES_MAX + 2048;
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// Key updates, tickets, warnings and empty records, with no data either way between them. Other
/// libraries allow as many.
const IDLE_RECORDS_MAX: usize = 32;
/// A key update takes 27 bytes to send, and as long to handle as several kilobytes of data.
const RECORDS_PER_CALL: usize = 32;
/// A connection may be idle for days, and must not keep one long message's buffers all that time.
const IDLE_BUFFER_BYTES_MAX: usize = 512;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
pub const APPLICATION_DATA: u8 = 23;

const WARNING: u8 = 1;
const CLOSE_NOTIFY: u8 = 0;
const USER_CANCELED: u8 = 90;

const HELLO_REQUEST: u8 = 0;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// All that one end knows of a TLS connection. A copy must never be used beside its original.
#[derive(Clone, Serialize, Deserialize)]
pub struct Records {
    pub(super) sending: Keys,
    pub(super) receiving: Keys,
    is_client: bool,
    /// The start of a record, after any that are [waiting](Self::has_backlog).
    partial_record: Vec<u8>,
    /// The start of a handshake message, which may span records.
    partial_message: Vec<u8>,
    unread: Vec<u8>,
    /// What follows `unread`, once that is known. An error says what is wrong.
    ending: Option<Result<(), String>>,
    unsent: Vec<u8>,
    /// The peer has asked for a new key. One update answers any number of requests, and is due only
    /// before our next data, so a peer that asks and never reads makes nothing grow.
    owes_update: bool,
    is_closed: bool,
    #[serde(skip)]
    idle_records: usize,
}

impl Records {
    pub(super) fn new(sending: Keys, receiving: Keys, is_client: bool, received: &[u8]) -> Self {
        let [partial_record, partial_message, unread, unsent] = Default::default();
        let mut records = Self {
            sending,
            receiving,
            is_client,
            partial_record,
            partial_message,
            unread,
            ending: None,
            unsent,
            owes_update: false,
            is_closed: false,
            idle_records: 0,
        };
        records.handle_received(received);
        records
    }

    /// Takes bytes from the socket. The caller bounds them by reading all the data, and working
    /// off the [backlog](Self::has_backlog), first.
    pub fn handle_received(&mut self, bytes: &[u8]) {
        let (mut received, mut start) = (std::mem::take(&mut self.partial_record), 0);
        received.extend_from_slice(bytes);
        for _ in 0..RECORDS_PER_CALL {
            if self.ending.is_some() {
                break;
            }
            let handled = match whole_record(&received[start..]) {
                Ok(None) => break,
                Ok(Some(length)) => {
                    start += length;
                    self.handle_record(&mut received[start - length..start])
                }
                Err(problem) => Err(problem.into()),
            };
            if handled.is_err() {
                self.ending = Some(handled);
            }
        }
        discard(&mut received, start);
        self.partial_record = received;
    }

    /// Whether [`Self::handle_received`] has more to do, even without more bytes.
    pub fn has_backlog(&self) -> bool {
        self.ending.is_none() && whole_record(&self.partial_record) != Ok(None)
    }

    /// Whether all that has been received has been read, and more may come.
    pub fn is_drained(&self) -> bool {
        self.ending.is_none() && self.unread.is_empty() && !self.has_backlog()
    }

    /// Gives `take` up to `limit` bytes of data, or none at a clean end. Returns nothing if more
    /// must be received first.
    pub fn read(&mut self, limit: usize, take: impl FnOnce(&[u8])) -> Option<io::Result<()>> {
        if self.unread.is_empty() {
            return Some(self.ending.clone()?.map_err(invalid));
        }
        let count = self.unread.len().min(limit);
        take(&self.unread[..count]);
        discard(&mut self.unread, count);
        Some(Ok(()))
    }

    /// Adds `data` to what is [unsent](Self::unsent).
    pub fn write(&mut self, data: &[u8]) -> io::Result<()> {
        for data in data.chunks(DATA_BYTES_MAX) {
            if self.is_closed {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            if self.sending.is_worn_out() && !self.sending.is_tls_13() {
                // The socket is sound, so nothing else would tell a reader that all is over.
                let problem = "TLS 1.2 cannot replace a key that has been used up";
                self.ending.get_or_insert(Err(problem.into()));
                return Err(invalid(problem));
            }
            if std::mem::take(&mut self.owes_update) || self.sending.is_worn_out() {
                self.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0])?;
                self.sending.update().ok_or_else(|| invalid("cannot derive a key"))?;
            }
            self.seal(APPLICATION_DATA, data)?;
            self.idle_records = 0;
        }
        Ok(())
    }

    /// Tells the peer that it has had all the data.
    pub fn close(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_closed, true) {
            return Ok(());
        }
        self.seal(ALERT, &[WARNING, CLOSE_NOTIFY])
    }

    /// What to write to the socket.
    pub fn unsent(&self) -> &[u8] {
        &self.unsent
    }

    /// The socket has taken this many of the unsent bytes.
    pub fn handle_sent(&mut self, count: usize) {
        discard(&mut self.unsent, count);
    }

    fn seal(&mut self, kind: u8, data: &[u8]) -> io::Result<()> {
        self.sending.seal(kind, data, &mut self.unsent).ok_or_else(|| invalid("cannot encrypt"))
    }

    fn handle_record(&mut self, record: &mut [u8]) -> Result<(), String> {
        let (kind, data) = self.receiving.open(record).ok_or("cannot decrypt the peer's record")?;
        let has_data = kind == APPLICATION_DATA && !data.is_empty();
        self.idle_records = if has_data { 0 } else { self.idle_records + 1 };
        match (kind, data) {
            (ALERT, [_, CLOSE_NOTIFY]) if self.partial_message.is_empty() => {
                self.ending = Some(Ok(()));
            }
            _ if self.idle_records > IDLE_RECORDS_MAX => {
                return Err("too many TLS records in a row hold no data".into());
            }
            _ if data.len() > DATA_BYTES_MAX => return Err("a TLS record is too long".into()),
            (HANDSHAKE, [_, ..]) => return self.handle_messages(data),
            _ if !self.partial_message.is_empty() => return Err("a TLS message is cut".into()),
            (APPLICATION_DATA, _) => self.unread.extend_from_slice(data),
            (ALERT, [WARNING, USER_CANCELED]) => {}
            (ALERT, [WARNING, _]) if !self.receiving.is_tls_13() => {}
            (ALERT, &[_, code]) => {
                return Err(format!(
                    "received fatal alert: {:?}",
                    rustls::AlertDescription::from(code)
                ));
            }
            _ => return Err(format!("a TLS record of type {kind} is out of place")),
        }
        Ok(())
    }

    fn handle_messages(&mut self, data: &[u8]) -> Result<(), String> {
        let mut messages = std::mem::take(&mut self.partial_message);
        messages.extend_from_slice(data);
        let mut rest = &messages[..];
        while let Some((&[kind, high, middle, low], after)) = rest.split_first_chunk() {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > MESSAGE_BYTES_MAX {
                return Err("a TLS message is too long".into());
            }
            let Some((body, after)) = after.split_at_checked(length) else { break };
            match (kind, body, self.receiving.is_tls_13()) {
                // No session is resumed, and none is renegotiated.
                (NEW_SESSION_TICKET, _, true) | (HELLO_REQUEST, [], false) if self.is_client => {}
                // Whatever followed it in this record would have been under the old key.
                (KEY_UPDATE, &[is_asked @ (0 | 1)], true) if after.is_empty() => {
                    self.receiving.update().ok_or("cannot derive a key")?;
                    self.owes_update |= is_asked == 1;
                }
                _ => return Err(format!("a TLS message of type {kind} is out of place")),
            }
            rest = after;
        }
        let handled = messages.len() - rest.len();
        discard(&mut messages, handled);
        self.partial_message = messages;
        Ok(())
    }
}

/// The length of the record at the start of `bytes`, once it is all there.
pub fn whole_record(bytes: &[u8]) -> Result<Option<usize>, &'static str> {
    let Some(&[kind, major, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([high, low]));
    let is_known = (CHANGE_CIPHER_SPEC..=APPLICATION_DATA).contains(&kind) && major == 3;
    if !is_known || length > RECORD_BYTES_MAX {
        return Err("the peer does not speak TLS");
    }
    Ok(Some(HEADER_BYTES + length).filter(|whole| *whole <= bytes.len()))
}

fn discard(buffer: &mut Vec<u8>, count: usize) {
    buffer.drain(..count);
    if buffer.is_empty() && buffer.capacity() > IDLE_BUFFER_BYTES_MAX {
        *buffer = Vec::new();
    }
}
