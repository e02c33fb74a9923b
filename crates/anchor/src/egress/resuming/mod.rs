//! Cuts a model's answer into [pieces](driftwood_protocol::answer_pieces) of whole events, and says after
//! each where the provider would go on.
//!
//! An answer that is taken up again must go on exactly there. What the provider sends is checked as far
//! as its format allows, and anything doubtful ends the answer with an error.

mod dialect;
mod inflater;
pub mod inquiries;
mod seam;
mod sse;
#[cfg(test)]
mod tests;
mod verdict;

use std::time::Duration;

use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::{FollowUp, LABEL_BYTES_MAX, Piece};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::WINDOW_BYTES_MIN;
use serde::{Deserialize, Serialize};

use self::dialect::{Meaning, Part, Succession};
pub use self::dialect::{asks_for_resumable, is_mcp_call, marks_its_end, narrow_codings, redirect};
pub use self::inflater::{Coding, Inflater};
use self::seam::{Doubt, Priming, Proof, Seam};
use self::sse::Splitter;
pub use self::verdict::{ASKED_PAUSE_MAX, Evidence, Setback, Verdict};

/// A longer event is passed on as it comes, and the answer cannot be taken up until the next.
const EVENT_BYTES_MAX: usize = 4 << 20;
/// No less of an event is passed on, so that its start shows what it is.
const START_BYTES_MIN: usize = 4 << 10;
const _: () = assert!(START_BYTES_MIN <= WINDOW_BYTES_MIN, "any stream may hold that much");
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
    #[serde(skip)]
    pub known: Known,
}

/// What else is known of an answer. It is handed over apart: an anchor of level 2 could not read it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Known {
    /// Each stream reads this off the request. That the call has had its response is in the [cursor](Stage::Done).
    pub is_mcp_call: bool,
    /// The latest event is one that its protocol sends last, though it is a plain one, or has come only in part.
    /// In a call of MCP it may be any so far.
    seems_last: bool,
    seam: Option<Seam>,
    retry: Duration,
    has_shown_life: bool,
    is_over: bool,
}

impl Known {
    /// Before the answer has begun.
    pub fn of_request(is_mcp_call: bool) -> Self {
        Self { is_mcp_call, ..Self::default() }
    }
}

/// How a body has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Where its length, its chunks or its compression said.
    Framed,
    /// With its connection, as it also would if the server died.
    Closed,
}

/// What a stream is waited for, and not for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The head is withheld until an event comes. But the guest may need it to cause one.
    FirstEvent,
    /// Events are withheld that may turn out to be [repeats](seam).
    Repeats,
    /// The provider has agreed to go on, and has sent nothing new.
    Progress,
    /// An event has ended the answer, and only `[DONE]` can follow.
    Remainder,
}

impl Wait {
    /// For a stream that is to go on at `stage`. A subscription may be silent for any time.
    pub fn after(dialect: Resume, stage: Stage) -> Option<Self> {
        match (stage, dialect::marks_its_end(dialect)) {
            (Stage::Running, false) => None,
            (Stage::Running, true) | (_, false) => Some(Self::Progress),
            (_, true) => Some(Self::Remainder),
        }
    }

    pub fn limit(self) -> Duration {
        match self {
            Self::FirstEvent | Self::Repeats => Duration::from_millis(500),
            Self::Progress => Duration::from_secs(30),
            Self::Remainder => Duration::from_secs(5),
        }
    }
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
    /// The model has finished, but `[DONE]` may follow. Where no event says so, the server has
    /// [closed](End::Closed) after this one.
    Finished,
    /// `[DONE]` has passed, or the response to a call of MCP. Nothing more is asked for.
    Done,
}

/// Why no more of an answer comes on this stream.
#[derive(Debug, PartialEq, Eq)]
pub enum Break {
    /// Another stream may get the rest.
    Cut,
    /// The provider has not gone on where the answer stopped.
    Splice,
    /// It has gone on with the event of this name, and has yet to [prove](Proof) that it is of this answer.
    Offer(String),
    /// The same, with an event that may only be [priming](Priming).
    BlankOffer(String),
    /// After a close it has closed again, with nothing but what was taken for priming.
    LoneBlank,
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
            known: Known::default(),
        }
    }

    pub fn with_mcp(self, is_mcp_call: bool) -> Self {
        let is_mcp_call = is_mcp_call && self.dialect == Resume::LastEventId;
        Self { known: Known { is_mcp_call, ..self.known }, ..self }
    }

    /// For the rest of one. `evidence` has what the same request has [just brought](Break::Offer).
    pub fn resume(dialect: Resume, id: String, cursor: Cursor, evidence: &Evidence) -> Self {
        let proof = if dialect == Resume::LastEventId {
            Proof::Wanted(evidence.offer())
        } else {
            Proof::Given
        };
        let is_at_seam = !Safeguard::SeamCheck.is_disabled();
        let seam = (is_at_seam && dialect != Resume::OpenaiResponses).then(|| Seam {
            cursor: cursor.clone(),
            doubt: None,
            proof,
            priming: if evidence.expects_priming() { Priming::Expected } else { Priming::Unknown },
            left_out: evidence.left_out(),
            blank: Vec::new(),
        });
        let (id, cursor) = (Some(id), Some(cursor));
        Self {
            head: None,
            id,
            is_id_told: true,
            cursor,
            is_at_seam,
            known: Known { seam, ..Known::default() },
            ..Self::begin(dialect, Vec::new())
        }
    }

    pub fn has_advanced(&self) -> bool {
        self.has_advanced
    }

    /// The name of the event with which this stream began, if that was [left out](Priming).
    pub fn left_out(&self) -> Option<&str> {
        self.known.seam.as_ref().filter(|it| it.priming == Priming::LeftOut)?.left_out.as_deref()
    }

    /// Whether the last piece is out. The body may go on.
    pub fn is_over(&self) -> bool {
        self.known.is_over
    }

    pub fn has_shown_life(&self) -> bool {
        self.known.has_shown_life
    }

    /// How long the server has asked to be left alone if this stream breaks.
    pub fn retry(&self) -> Duration {
        if self.stage() == Stage::Running { self.known.retry } else { Duration::ZERO }
    }

    pub fn wait(&self) -> Option<Wait> {
        match self.doubt() {
            Some(Doubt::Unordered) => Some(Wait::Repeats),
            Some(Doubt::Earlier | Doubt::Unnamed) => Some(Wait::Progress),
            None if self.is_at_seam && !self.has_advanced => {
                Wait::after(self.dialect, self.stage())
            }
            None => (self.head.is_some() && self.dialect == Resume::LastEventId)
                .then_some(Wait::FirstEvent),
        }
    }

    /// Appends all whole events to `out`, and the head even if there are none.
    pub fn release(&mut self, out: &mut Vec<u8>) {
        if self.settle_doubt().is_ok() {
            self.write_piece(false, out);
        }
    }

    pub fn held_bytes(&self) -> usize {
        let blank_bytes = self.known.seam.as_ref().map_or(0, |it| it.blank.len());
        self.ready.len() + self.splitter.held_bytes() + blank_bytes
    }

    /// Takes the next bytes of the body.
    pub fn push(&mut self, content: &[u8]) {
        self.splitter.push(content);
    }

    /// Appends the pieces that are whole to `out`, also if it then fails. With `has_room` false it keeps
    /// back no more than the first bytes of an event.
    pub fn poll(
        &mut self,
        end: Option<End>,
        has_room: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), Break> {
        let mut splitter = std::mem::take(&mut self.splitter);
        while let Some(event) = splitter.poll_event() {
            let meaning = match event.is_whole {
                true => dialect::meaning(self.dialect, event.bytes),
                false => Meaning::Part(Part {
                    is_last: self.known.seems_last && dialect::marks_its_end(self.dialect),
                    ..Part::default()
                }),
            };
            if self.dialect == Resume::LastEventId && event.is_whole {
                self.known.retry = sse::retry(event.bytes).unwrap_or(self.known.retry);
                if let Some(data) = sse::data(event.bytes) {
                    self.known.seems_last = self.known.is_mcp_call && self.known.seems_last
                        || dialect::is_last_word(&data, self.known.is_mcp_call);
                }
            }
            self.handle_event(meaning, event.bytes)?;
            if self.known.is_mcp_call && self.known.seems_last && self.has_advanced {
                self.cursor = Some(Cursor { stage: Stage::Done, event: String::new() });
                self.is_past_cursor = false;
                if self.is_rest_of_mcp_call() {
                    self.settle_doubt()?;
                    self.write_piece(true, out);
                    return Ok(());
                }
            }
        }
        if let Some(end) = end {
            return self.handle_end(end, splitter, out);
        }
        if !has_room || self.ready.len() + splitter.held_bytes() > EVENT_BYTES_MAX {
            let is_short = splitter.unfinished().is_some_and(|it| it.len() < START_BYTES_MIN);
            if !is_short || self.head.is_some() && !self.has_advanced {
                splitter.unfinished().into_iter().for_each(|start| self.handle_start(start));
                self.handle_event(Meaning::Part(Part::default()), splitter.take_unfinished())?;
            }
            self.settle_doubt()?;
        }
        self.splitter = splitter;
        if self.doubt().is_none() && (self.head.is_none() || self.has_advanced) {
            self.write_piece(false, out);
        }
        Ok(())
    }

    /// An event is about to be passed on before it is whole.
    fn handle_start(&mut self, start: &[u8]) {
        let meaning = dialect::meaning_of_start(self.dialect, start);
        self.known.seems_last = match self.known.is_mcp_call {
            true => self.known.seems_last || dialect::begins_response(start),
            false => matches!(meaning, Meaning::Part(Part { is_last: true, .. })),
        };
        self.is_at_seam &= !matches!(self.succession(&meaning), Succession::Follows);
    }

    /// A provider, or a proxy before it, may end a body cleanly in the middle of an answer.
    fn handle_end(&mut self, end: End, mut rest: Splitter, out: &mut Vec<u8>) -> Result<(), Break> {
        let is_whole = if dialect::marks_its_end(self.dialect) {
            // The mark counts even if it lacks its empty line.
            if let Some(mark @ (Meaning::Done | Meaning::Part(Part { is_last: true, .. }))) =
                rest.unfinished().map(|it| dialect::meaning(self.dialect, it))
            {
                self.handle_event(mark, rest.take_unfinished())?;
            }
            self.stage() != Stage::Running
        } else {
            rest.unfinished().is_some_and(|rest| self.may_end_with(rest, end))
        };
        if !is_whole {
            self.release(out);
            return Err(Break::Cut);
        }
        self.settle_doubt()?;
        let has_tail = rest.unfinished().is_some_and(sse::has_fields);
        if self.is_after_close() && !has_tail {
            return Err(match self.left_out() {
                None => Break::Splice,
                Some(_) if self.known.retry.is_zero() => Break::LoneBlank,
                // A fresh id with a time to come back is how a server says that there is more to come.
                Some(_) => Break::Cut,
            });
        }
        let may_be_cut = end == End::Closed || self.is_rest_of_mcp_call();
        let can_ask = self.cursor.is_some() && !self.is_past_cursor && !has_tail;
        if self.known.is_mcp_call {
            let tail = rest.unfinished().and_then(sse::data);
            let has_response = self.stage() == Stage::Done
                || tail.is_some_and(|it| dialect::is_last_word(&it, true));
            if may_be_cut && !has_response {
                self.write_piece(false, out);
                return Err(Break::Cut);
            }
        } else if may_be_cut && self.stage() == Stage::Running && can_ask && !self.known.seems_last
        {
            self.write_piece(false, out);
            self.reach(Stage::Finished);
            let cursor = self.cursor.as_ref().map(Cursor::label);
            Piece::Events { cursor: cursor.as_deref(), content: &[] }.encode(out);
            return Err(Break::Cut);
        }
        self.ready.extend_from_slice(rest.take_unfinished());
        self.write_piece(true, out);
        Ok(())
    }

    /// Whether an answer that has no last event may be over, with `rest` after its whole events.
    fn may_end_with(&self, rest: &[u8], end: End) -> bool {
        if !sse::has_fields(rest) {
            // A server that is asked to go on, and has nothing to say, may have forgotten the answer.
            return self.has_advanced || self.cursor.is_none() || self.stage() != Stage::Running;
        }
        // Some servers leave the last empty line out. After a close, that is believed only where asking
        // again cannot help.
        let has_no_ids = self.cursor.is_none() && sse::values(rest, "id").next().is_none();
        let is_done = sse::data(rest).is_some_and(|it| *it == *b"[DONE]");
        match end {
            End::Framed => has_no_ids || sse::is_complete(rest),
            End::Closed => {
                sse::is_complete(rest) && (is_done || !self.has_advanced || self.is_past_cursor)
            }
        }
    }

    /// That ends with its response. Its server may hold the stream open after that, or end it after the events so far.
    fn is_rest_of_mcp_call(&self) -> bool {
        self.known.is_mcp_call && self.known.seam.is_some()
    }

    /// Whether the server has closed the answer between two events, and has added none with a name since.
    fn is_after_close(&self) -> bool {
        !dialect::marks_its_end(self.dialect) && self.is_at_seam && self.stage() != Stage::Running
    }

    fn stage(&self) -> Stage {
        self.cursor.as_ref().map_or(Stage::Running, |cursor| cursor.stage)
    }

    fn reach(&mut self, stage: Stage) {
        self.is_past_cursor |= self.cursor.is_none();
        self.cursor.get_or_insert(Cursor { stage, event: String::new() }).stage = stage;
    }

    fn doubt(&self) -> Option<Doubt> {
        self.known.seam.as_ref()?.doubt
    }

    /// Takes the events that are withheld for new ones, if they can be.
    fn settle_doubt(&mut self) -> Result<(), Break> {
        match &mut self.known.seam {
            Some(Seam { doubt: Some(Doubt::Earlier | Doubt::Unnamed), .. }) => {
                return Err(Break::Splice);
            }
            // Another request would bring them again.
            Some(Seam { doubt: doubt @ Some(_), proof, .. }) => {
                (*doubt, *proof) = (None, Proof::Given)
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_event(&mut self, meaning: Meaning, bytes: &[u8]) -> Result<(), Break> {
        let name = if let Meaning::Part(part) = &meaning { part.name.as_deref() } else { None };
        let was_at_seam = self.is_at_seam;
        if let Some(seam) = &mut self.known.seam
            && !was_at_seam
            && name == Some(&seam.cursor.event)
        {
            // All of this stream so far was a replay.
            seam.doubt.take().ok_or(Break::Splice)?;
            (self.ready, self.cursor) = (Vec::new(), Some(seam.cursor.clone()));
            (self.is_at_seam, self.has_advanced, self.is_past_cursor) = (true, false, false);
            return Ok(());
        }
        match self.succession(&meaning) {
            Succession::Follows => self.is_at_seam = false,
            Succession::Unknown => {}
            Succession::Repeats if !self.is_past_cursor => return Ok(()),
            // If this is a repeat, so was the event without a name that came before it.
            Succession::Repeats => return Err(Break::Splice),
            // Whatever is withheld is of another answer too.
            Succession::Strays => {
                self.has_advanced &= self.doubt().is_none();
                return Err(Break::Splice);
            }
        }
        if let Some((seam, id)) = self.known.seam.as_mut().zip(self.id.as_ref())
            && was_at_seam
            && meaning != Meaning::SignOfLife
        {
            match seam.handle_first(name, id) {
                Err(Break::Offer(name)) if dialect::is_blank(bytes) => {
                    if !seam.take_for_priming(&name, bytes) {
                        return Err(Break::BlankOffer(name));
                    }
                    self.is_at_seam = true;
                    return Ok(());
                }
                outcome => outcome?,
            }
            let blank = std::mem::take(&mut seam.blank);
            // Another request would show whether that was priming, but might not bring this event again.
            if name.is_none() && !self.known.is_mcp_call {
                self.ready.extend(blank);
            }
        }
        self.ready.extend_from_slice(bytes);
        self.has_advanced |= meaning != Meaning::SignOfLife;
        match meaning {
            Meaning::SignOfLife => self.known.has_shown_life = true,
            Meaning::Done => self.reach(Stage::Done),
            Meaning::Part(Part { name, answer, is_last, .. }) => {
                if self.id.is_none() {
                    self.id = answer.filter(|id| id.len() <= LABEL_BYTES_MAX);
                }
                self.is_past_cursor = name.as_ref().is_none_or(|name| {
                    let is_ambiguous = self.cursor.as_ref().is_some_and(|it| it.event == *name);
                    is_ambiguous || name.len() >= LABEL_BYTES_MAX
                });
                if let Some(event) = name {
                    self.cursor = Some(Cursor { stage: Stage::Running, event });
                }
                if is_last {
                    self.reach(Stage::Finished);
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
            self.known.is_over = true;
            content.extend(LAST_CHUNK);
            Piece::Last(&content).encode(out);
        } else if !content.is_empty() {
            let cursor = self.cursor.as_ref().filter(|_| !self.is_past_cursor).map(Cursor::label);
            Piece::Events { cursor: cursor.as_deref(), content: &content }.encode(out);
        }
    }
}
