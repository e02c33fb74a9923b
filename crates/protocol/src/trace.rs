//! What can be asked of a program's [past](crate::past): which turns it has had, and what was said in one.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Boot;
use crate::copy::Encoded;
use crate::past::Place;
use crate::turn::{Cause, TurnNumber};

/// The most turns in one [`Listing`].
pub const TURNS_MAX: usize = 20_000;
/// The most calls that it has of one turn.
pub const CALLS_MAX: usize = 1_000;
/// A [`Listing`] takes in no further turn once it has about so many bytes.
pub const LISTING_BYTES_MAX: usize = 8 << 20;
/// How much of a call's method, URL and key a [`Note`] has.
pub const NOTED_CHARS_MAX: usize = 512;
/// The most that a [`Transcript`] holds of what has passed.
pub const TRANSCRIPT_BYTES_MAX: usize = 16 << 20;

/// What a journal says of turns and calls, so that they can be listed without a replay.
///
/// Chunks and segments store this, so it may only gain variants at its end. Times are milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Entry` and `Call`")]
pub enum Note {
    /// A turn begins.
    Began { number: TurnNumber, cause: Cause, at_ms: u64 },
    /// It is finished.
    Finished { took_ms: u64 },
    /// The guest woke for it so many chunks before this one, or at a moment that its host does not know.
    Woke(Option<u32>),
    /// So many requests, messages or alarms have joined it.
    Joined(u32),
    /// The program makes an effect.
    Called { call: u64, key: String, method: String, url: String, at_ms: u64 },
    /// Its answer begins.
    Answered { call: u64, status: u16 },
    /// One of its streams ends.
    Ended { call: u64, at_ms: u64 },
}

/// Which turns to list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// Only those with these numbers.
    pub numbers: Range<u64>,
    /// Only those that began at this date or later.
    pub since_ms: u64,
    /// At most so many.
    pub limit: usize,
    /// Whether it is the newest that count towards the limit, and not the oldest.
    pub prefers_newest: bool,
    /// Whether it is calls that are left out past [`LISTING_BYTES_MAX`], and not turns.
    pub wants_every_turn: bool,
}

impl Selection {
    /// This turn and the later ones.
    pub fn from_turn(TurnNumber(first): TurnNumber) -> Self {
        let all = Self::newest(TURNS_MAX);
        Self { numbers: first..u64::MAX, prefers_newest: false, wants_every_turn: true, ..all }
    }

    /// The last so many.
    pub fn newest(limit: usize) -> Self {
        Self {
            numbers: 0..u64::MAX,
            since_ms: 0,
            limit,
            prefers_newest: true,
            wants_every_turn: false,
        }
    }
}

/// The turns that are kept of a [`Selection`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Oldest first.
    pub turns: Vec<Entry>,
    /// Likewise, those before, among and after them that are not kept.
    pub gaps: Vec<Gap>,
    /// Whether the limit has left any out.
    pub has_more: bool,
}

/// One turn of a [`Listing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its number.
    pub number: TurnNumber,
    /// What began it.
    pub cause: Cause,
    /// When, in milliseconds since 1970.
    pub at_ms: u64,
    /// How long it took, if it is known to have been finished.
    pub took_ms: Option<u64>,
    /// How many requests, messages, calls and alarms it was given.
    pub inputs: u32,
    /// Its first effects.
    pub calls: Vec<Call>,
    /// How many more it made.
    pub unlisted_calls: u64,
    /// The revision that ran it, if that is known.
    pub revision: Option<u64>,
    /// From the spec that ran it.
    pub uid: String,
    /// Its chunks, as far as they are kept.
    pub chunks: Range<u64>,
    /// Whether the first of those follows the moment just before its cause.
    pub has_exact_start: bool,
    /// Whether its later records are missing, so that it may have done more than this says.
    pub is_cut_short: bool,
    /// Whether a rewind has left it behind.
    pub is_left_behind: bool,
}

impl Entry {
    /// The moment just before its cause. That is unknown if the program was restored between a timer and the call
    /// which made a turn of it.
    pub fn before(&self) -> Option<Place> {
        self.has_exact_start.then(|| Place { uid: self.uid.clone(), chunks: self.chunks.start })
    }
}

/// One effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// Counts the effects of one `uid`.
    pub call: u64,
    /// Its `Idempotency-Key`.
    pub key: String,
    /// Its method.
    pub method: String,
    /// Where it went. A long one is cut short.
    pub url: String,
    /// When it began, in milliseconds since 1970.
    pub at_ms: u64,
    /// Its answer's, if one came.
    pub status: Option<u16>,
    /// How long it took, if it has ended.
    pub took_ms: Option<u64>,
}

/// The reason for a [`Gap`] of which no record names anything. Any other is that something could not be read.
pub const NOT_KEPT: &str = "the records are no longer kept";

/// Turns that are not kept, or cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The first.
    pub first: TurnNumber,
    /// The last, if that is known. If not, there may be none.
    pub last: Option<TurnNumber>,
    /// Why.
    pub why: Unread,
}

/// What a replay of one turn has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transcript {
    /// What users, the parent, alarms and raw connections brought and were sent, in order.
    pub messages: Vec<Message>,
    /// The effects, in order.
    pub exchanges: Vec<Exchange>,
    /// Its stdout and stderr.
    pub logs: Vec<u8>,
    /// Whether it has run out of room or of time, so that anything in it may lack its end.
    pub is_cut: bool,
    /// Whether some answer in it has more, which comes in a later turn or cannot be decoded.
    pub goes_on: bool,
}

/// A request, an answer, a WebSocket's message, or what a raw connection carried in a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Whether the program received it.
    pub is_input: bool,
    /// The program's own number for the connection.
    pub connection: u64,
    /// How to take its content.
    pub kind: MessageKind,
    /// What it says.
    pub content: Content,
}

/// What a [`Message`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MessageKind {
    /// A request or an answer. One that began in an earlier turn has no head.
    Http,
    /// A WebSocket's message.
    Websocket,
    /// The same, in a compressed form that cannot be read without earlier ones.
    Compressed,
    /// Bytes of a `tcp://` or `tls://` connection.
    Raw,
}

/// An effect's request and answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// As in its [`Call`].
    pub call: u64,
    /// As the guest wrote it, without the headers that anchors add.
    pub request: Content,
    /// As much as arrived.
    pub response: Content,
}

/// What a message says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// That of HTTP, if it has one.
    pub head: Vec<u8>,
    /// The bytes that follow, without their framing and their compression.
    pub body: Vec<u8>,
    /// Which ends of those are missing.
    pub cut: Cut,
    /// Whether they are left out, since their compression cannot be undone.
    pub is_withheld: bool,
}

/// Where some bytes are known to have had more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// They are the rest of an answer that began in an earlier turn, and still have their framing.
    pub at_start: bool,
    /// The rest has not come, or is left out.
    pub at_end: bool,
}

impl Cut {
    /// Only the end is missing.
    pub const END: Self = Self { at_start: false, at_end: true };
}

/// What an operator wants to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Answered by [`Findings::Turns`].
    Turns(Selection),
    /// Answered by [`Findings::Turn`].
    Turn(TurnNumber),
}

/// Asks an executor a [`Question`], or for more of its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// Random. The first poll that has it begins the work, and the others join that.
    pub reading: u64,
    /// The same in each of those.
    pub question: Question,
    /// How many bytes of the answer have been fetched.
    pub offset: usize,
}

/// Which executor a [`Poll`] is for.
/// The default is the best for the program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reader {
    /// The one that has begun the reading, while that is up.
    pub begun_on: Option<Boot>,
    /// The one whose replay has diverged. It is asked again only if there is no other.
    pub diverged_on: Option<Boot>,
}

/// The bits of a reading's number that tell its tries apart.
const TRIES: u64 = u32::MAX as u64;

/// The asker's side of one question. It holds nothing that its `poll` and its `reader` do not, until the answer comes.
pub struct Reading {
    /// What to send next. The lower half of its number tells what the last try has missed, and is odd once one has
    /// diverged.
    pub poll: Poll,
    /// And to whom.
    pub reader: Reader,
    answer: Vec<u8>,
}

impl Reading {
    /// `random` becomes its number.
    pub fn new(question: Question, random: u64) -> Self {
        let poll = Poll { reading: random & !TRIES, question, offset: 0 };
        Self { poll, reader: Reader::default(), answer: Vec::new() }
    }

    /// Returns the answer, once that is whole. A replay that diverges is tried on one more executor.
    ///
    /// One that misses an object begins again too, until it misses the same twice. A running program's segments are
    /// merged and its checkpoints dropped while it is read, and each try has the names of what has taken their place.
    pub fn handle_reply(&mut self, from: Boot, reply: Polled) -> Option<Result<Findings, Unread>> {
        self.reader.begun_on = Some(from);
        match reply {
            Polled::Working { .. } => return None,
            Polled::Unknown | Polled::Refused => self.reader.begun_on = None,
            Polled::Piece { piece, bytes_left } => {
                self.answer.extend(piece.0);
                self.poll.offset = self.answer.len();
                let malformed = || Err(Unread::Unavailable("the answer is malformed".into()));
                match (bytes_left == 0)
                    .then(|| Findings::decode(&self.answer).unwrap_or_else(malformed))?
                {
                    Err(Unread::Diverged(_)) if self.poll.reading & 1 == 0 => {
                        self.reader = Reader { begun_on: None, diverged_on: Some(from) };
                        self.poll.reading |= 1;
                    }
                    answer => match missed_by(&answer) {
                        Some(missed) if missed != self.poll.reading & TRIES & !1 => {
                            self.poll.reading = self.poll.reading & (!TRIES | 1) | missed;
                        }
                        _ => return Some(answer),
                    },
                }
            }
        }
        (self.poll.offset, self.answer) = (0, Vec::new());
        None
    }
}

/// A hash of the words that name what was not found, if anything was not.
fn missed_by(answer: &Result<Findings, Unread>) -> Option<u64> {
    let reasons = match answer {
        Ok(Findings::Turns(listing)) => Vec::from_iter(listing.gaps.iter().map(|it| &it.why)),
        _ => Vec::from_iter(answer.as_ref().err()),
    };
    let words = String::from_iter(reasons.into_iter().filter_map(|it| match it {
        Unread::Lost(why) if why != NOT_KEPT => Some(why.as_str()),
        _ => None,
    }));
    (!words.is_empty()).then(|| u64::from(crc32fast::hash(words.as_bytes())) & !1 | 2)
}

/// The reply to a [`Poll`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Polled {
    /// This much of the replay is done.
    Working { percent: u8 },
    /// The next bytes of the [encoded](Findings::encode) answer.
    Piece { piece: Encoded, bytes_left: usize },
    /// It has forgotten the reading.
    Unknown,
    /// The app has as many readings under way there as it may.
    Refused,
}

/// The answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Findings {
    /// The turns that were selected.
    Turns(Listing),
    /// The turn, and what was said in it.
    Turn(Entry, Transcript),
}

impl Findings {
    /// An answer, or why there is none, as it travels.
    pub fn encode(answer: &Result<Self, Unread>) -> Bytes {
        Encoded::new(answer).0
    }

    /// Nothing, if it is malformed.
    pub fn decode(bytes: &[u8]) -> Option<Result<Self, Unread>> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Why part of a past cannot be had.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Unread {
    /// The program has had no such turn.
    #[error("it has had no such turn")]
    NotYet,
    /// It is gone.
    #[error("{0}")]
    Lost(String),
    /// Its replay has not done what the journal says. A faulty processor may be to blame.
    #[error("{0}")]
    Diverged(String),
    /// It may be read later.
    #[error("{0}")]
    Unavailable(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_begins_again_from_the_present_past_until_it_misses_the_same_object_twice() {
        let lost = |serial| Unread::Lost(format!("the checkpoint store has no segment {serial}"));
        let listed = |why| {
            let gaps = vec![Gap { first: TurnNumber(1), last: None, why }];
            Ok(Findings::Turns(Listing { gaps, ..Listing::default() }))
        };
        let reply = |it: &_| Polled::Piece { piece: Encoded(Findings::encode(it)), bytes_left: 0 };
        for answer in [Err, listed] {
            let mut reading = Reading::new(Question::Turn(TurnNumber(1)), 7);
            for serial in 0..5 {
                let before = reading.poll.reading;
                assert_eq!(reading.handle_reply(Boot(1), reply(&answer(lost(serial)))), None);
                assert_eq!((reading.reader.begun_on, reading.poll.offset), (Some(Boot(1)), 0));
                assert_ne!(reading.poll.reading, before, "its executor would repeat its answer");
            }
            let last = answer(lost(4));
            assert_eq!(reading.handle_reply(Boot(1), reply(&last)), Some(last));
        }
    }

    #[test]
    fn a_reading_that_diverges_is_tried_on_one_other_executor() {
        let diverged = Err(Unread::Diverged("a bit flipped".into()));
        let reply = Polled::Piece { piece: Encoded(Findings::encode(&diverged)), bytes_left: 0 };
        let mut reading = Reading::new(Question::Turn(TurnNumber(1)), 7);
        assert_eq!(reading.handle_reply(Boot(1), reply.clone()), None);
        let another = Reader { begun_on: None, diverged_on: Some(Boot(1)) };
        assert_eq!((reading.reader, reading.poll.offset), (another, 0));
        assert_eq!(reading.handle_reply(Boot(2), Polled::Unknown), None);
        assert_eq!(reading.reader, another, "a new beginning must not lead back to the first");
        assert_eq!(reading.handle_reply(Boot(2), reply), Some(diverged));
    }
}
