//! Cuts a model's answer into [pieces](driftwood_protocol::answer_pieces) of whole events, and says after
//! each where the provider would go on.
//!
//! An answer that is taken up again must go on exactly there. What the provider sends is checked as far
//! as its format allows, and anything doubtful ends the answer with an error.

mod dialect;
mod inflater;
mod sse;
#[cfg(test)]
mod tests;

use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::{FollowUp, LABEL_BYTES_MAX, Piece};
use driftwood_protocol::sabotage::Safeguard;
use serde::{Deserialize, Serialize};

use self::dialect::{Meaning, Part, Succession};
pub use self::dialect::{asks_for_resumable, redirect};
pub use self::inflater::{Coding, Inflater};
use self::sse::Splitter;

/// A longer event is passed on as it comes, and the answer cannot be taken up until the next.
const EVENT_BYTES_MAX: usize = 4 << 20;
const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

/// One stream's share of an answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Events {
    dialect: Resume,
    splitter: Splitter,
    /// The answer's head, until there is an event to go with it.
    head: Option<Vec<u8>>,
    /// Whole events that have not been passed on.
    ready: Vec<u8>,
    id: Option<String>,
    is_id_told: bool,
    /// That of the last event that had one.
    cursor: Option<Cursor>,
    /// An event has followed which the provider may or may not send again.
    is_past_cursor: bool,
    /// Whether this stream has brought an event of the answer, and not only signs of life.
    has_advanced: bool,
    /// No event has shown yet that this stream goes on where the last one stopped.
    is_at_seam: bool,
}

/// The provider's name for an event, and how far the answer has come with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub stage: Stage,
    pub event: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Running,
    /// The model has finished, but `[DONE]` may follow.
    Finished,
    Done,
}

/// Why no more of an answer comes on this stream.
#[derive(Debug, PartialEq, Eq)]
pub enum Break {
    /// Another stream may get the rest.
    Cut,
    /// The provider has not gone on where the answer stopped.
    Splice,
}

/// Whether the provider has nothing more to send, or nothing to cancel.
pub fn is_needless(dialect: Option<Resume>, follow_up: &FollowUp) -> bool {
    let stage = |label| Cursor::parse(label).map_or(Stage::Running, |cursor| cursor.stage);
    match follow_up {
        FollowUp::Resume { cursor, .. } => stage(cursor) == Stage::Done,
        FollowUp::Cancel { .. } if dialect == Some(Resume::LastEventId) => true,
        FollowUp::Cancel { cursor, .. } => {
            cursor.as_ref().is_some_and(|it| stage(it) != Stage::Running)
        }
    }
}

/// The piece that ends an answer whose events have all come.
pub fn end_of_answer() -> Vec<u8> {
    let mut piece = Vec::new();
    Piece::Last(LAST_CHUNK).encode(&mut piece);
    piece
}

impl Cursor {
    const STAGES: [(Stage, char); 3] =
        [(Stage::Running, 'r'), (Stage::Finished, 'f'), (Stage::Done, 'd')];

    /// Reads a piece's label. Programs store those, so this must always read what it has once written.
    pub fn parse(label: &str) -> Option<Self> {
        Self::STAGES.into_iter().find_map(|(stage, letter)| {
            Some(Self { stage, event: label.strip_prefix(letter)?.into() })
        })
    }

    fn label(&self) -> String {
        let letters = Self::STAGES.into_iter().filter(|(stage, _)| *stage == self.stage);
        letters.map(|(_, letter)| letter).chain(self.event.chars()).collect()
    }
}

impl Events {
    /// For an answer that begins with `head`.
    pub fn begin(dialect: Resume, head: Vec<u8>) -> Self {
        Self {
            dialect,
            splitter: Splitter::default(),
            head: Some(head),
            ready: Vec::new(),
            id: None,
            is_id_told: false,
            cursor: None,
            is_past_cursor: false,
            has_advanced: false,
            is_at_seam: false,
        }
    }

    /// For the rest of one.
    pub fn resume(dialect: Resume, id: String, cursor: Cursor) -> Self {
        let (id, cursor) = (Some(id), Some(cursor));
        Self {
            head: None,
            id,
            is_id_told: true,
            cursor,
            is_at_seam: !Safeguard::SeamCheck.is_disabled(),
            ..Self::begin(dialect, Vec::new())
        }
    }

    pub fn has_advanced(&self) -> bool {
        self.has_advanced
    }

    pub fn held_bytes(&self) -> usize {
        self.ready.len() + self.splitter.held_bytes()
    }

    /// Takes the next bytes of the body.
    pub fn push(&mut self, content: &[u8]) {
        self.splitter.push(content);
    }

    /// Appends the pieces that are whole to `out`, also if it then fails. With `has_room` false it keeps
    /// nothing back.
    pub fn poll(
        &mut self,
        has_ended: bool,
        has_room: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), Break> {
        let mut splitter = std::mem::take(&mut self.splitter);
        while let Some(event) = splitter.poll_event() {
            let meaning = match event.is_whole {
                true => dialect::meaning(self.dialect, event.bytes),
                false => Meaning::Part(Part::default()),
            };
            self.handle_event(meaning, event.bytes)?;
        }
        let is_last = has_ended && !self.expects_more();
        let is_too_long = !has_room || self.ready.len() + splitter.held_bytes() > EVENT_BYTES_MAX;
        if is_too_long || is_last && splitter.held_bytes() > 0 {
            self.handle_event(Meaning::Part(Part::default()), splitter.take_unfinished())?;
        }
        self.splitter = splitter;
        if is_last || self.head.is_none() || self.has_advanced {
            self.write_piece(is_last, out);
        }
        if has_ended && !is_last { Err(Break::Cut) } else { Ok(()) }
    }

    /// A provider, or a proxy before it, may end a body cleanly in the middle of an answer. And a server
    /// that is asked to go on, and has nothing to say, may have forgotten it.
    fn expects_more(&self) -> bool {
        (dialect::marks_its_end(self.dialect) || !self.has_advanced)
            && !self.is_past_cursor
            && self.cursor.as_ref().is_some_and(|cursor| cursor.stage == Stage::Running)
    }

    fn handle_event(&mut self, meaning: Meaning, bytes: &[u8]) -> Result<(), Break> {
        match self.succession(&meaning) {
            Succession::Follows => self.is_at_seam = false,
            Succession::Unknown => {}
            Succession::Repeats if !self.is_past_cursor => return Ok(()),
            // If this is a repeat, so was the event without a name that came before it.
            Succession::Repeats | Succession::Strays => return Err(Break::Splice),
        }
        self.ready.extend_from_slice(bytes);
        self.has_advanced |= meaning != Meaning::SignOfLife;
        match meaning {
            Meaning::SignOfLife => {}
            Meaning::Done => self.cursor.iter_mut().for_each(|it| it.stage = Stage::Done),
            Meaning::Part(Part { name, answer, is_last, .. }) => {
                if self.id.is_none() {
                    self.id = answer.filter(|id| id.len() <= LABEL_BYTES_MAX);
                }
                self.is_past_cursor = name.as_ref().is_none_or(|name| {
                    let is_ambiguous = self.cursor.as_ref().is_some_and(|it| it.event == *name);
                    is_ambiguous || name.len() >= LABEL_BYTES_MAX
                });
                if let Some(event) = name {
                    let stage = if is_last { Stage::Finished } else { Stage::Running };
                    self.cursor = Some(Cursor { stage, event });
                }
            }
        }
        Ok(())
    }

    fn succession(&self, meaning: &Meaning) -> Succession {
        let seam = self.id.as_ref().zip(self.cursor.as_ref()).filter(|_| self.is_at_seam);
        let Some((id, cursor)) = seam else { return Succession::Follows };
        match meaning {
            Meaning::Part(part) => dialect::succession(self.dialect, id, &cursor.event, part),
            Meaning::Done if cursor.stage == Stage::Running && !self.is_past_cursor => {
                Succession::Strays
            }
            Meaning::Done => Succession::Follows,
            Meaning::SignOfLife => Succession::Unknown,
        }
    }

    fn write_piece(&mut self, is_last: bool, out: &mut Vec<u8>) {
        if let Some(id) = self.id.as_ref().filter(|_| !self.is_id_told) {
            Piece::Id(id).encode(out);
            self.is_id_told = true;
        }
        let mut content = self.head.take().unwrap_or_default();
        if !self.ready.is_empty() {
            content.extend(format!("{:x}\r\n", self.ready.len()).bytes());
            content.extend(std::mem::take(&mut self.ready));
            content.extend(b"\r\n");
        }
        if is_last {
            content.extend(LAST_CHUNK);
            Piece::Last(&content).encode(out);
        } else if !content.is_empty() {
            let cursor = self.cursor.as_ref().filter(|_| !self.is_past_cursor).map(Cursor::label);
            Piece::Events { cursor: cursor.as_deref(), content: &content }.encode(out);
        }
    }
}
