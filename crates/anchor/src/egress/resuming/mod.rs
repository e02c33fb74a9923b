//! Cuts a model's answer into [pieces](driftwood_protocol::answer_pieces) of whole events, and says after
//! each where the provider would go on.
//!
//! An answer that is taken up again must go on exactly there. What the provider sends is checked as far
//! as its format allows, and anything doubtful ends the answer with an error. Only [`completion`] says
//! that an answer is whole.

mod completion;
mod cursor;
mod dialect;
mod inflater;
mod retries;
mod seam;
mod sse;
#[cfg(test)]
mod tests;

use std::time::Duration;

use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::{FollowUp, Piece};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::WINDOW_BYTES_MIN;
use serde::{Deserialize, Serialize};

pub use self::completion::Protocol;
use self::completion::{Sign, Stage};
pub use self::cursor::Cursor;
pub use self::dialect::{Includes, asks_for_resumable, narrow_codings, protocol_of, redirect};
use self::dialect::{Meaning, Part, Succession};
pub use self::inflater::{Coding, Inflater};
pub use self::retries::{ASKED_PAUSE_MAX, Next, Retries, Setback};
use self::seam::{Doubt, Seam};
use self::sse::Splitter;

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
    protocol: Protocol,
    splitter: Splitter,
    /// The answer's head, until there is an event to go with it.
    head: Option<Vec<u8>>,
    /// Whole events that have not been passed on.
    ready: Vec<u8>,
    id: Option<String>,
    /// They go to the program with the id, and are gone once that has.
    includes: Option<Includes>,
    cursor: Cursor,
    /// An event has followed which the provider may or may not send again.
    is_past_cursor: bool,
    /// The latest `retry:`. The cursor takes it only with an event, since a new cursor counts as progress.
    retry: Duration,
    /// Whether this stream has brought an event of the answer, and not only signs of life.
    has_advanced: bool,
    /// No event has shown yet that this stream goes on where the last one stopped.
    is_at_seam: bool,
    /// Nothing of this stream has been taken, and the program has read an earlier one. A byte order mark
    /// would reach it in the middle of a body, where it spoils the name of a field.
    is_at_start_of_rest: bool,
    seam: Option<Seam>,
    /// `Some` while an event is being passed on in parts, with whether it is the answer's last.
    long_event: Option<bool>,
    is_over: bool,
}

/// How a body has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Where its length or its chunks said.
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
    /// For a stream that is to go on at `cursor`. A subscription or a tool may be silent for any time.
    pub fn after(protocol: Protocol, cursor: &Cursor) -> Option<Self> {
        match (protocol, cursor.stage) {
            (_, Stage::Finished | Stage::Done) => Some(Self::Remainder),
            (Protocol::Model, _) | (Protocol::Plain, Stage::Closed) => Some(Self::Progress),
            _ => None,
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

/// Why no more of an answer comes on this stream.
#[derive(Debug, PartialEq, Eq)]
pub enum Break {
    /// Another stream may get the rest.
    Cut,
    /// The provider has not gone on where the answer stopped.
    Splice,
    /// It has gone on with this event, and has yet to [show](seam) that it is of this answer.
    Offer { name: String, is_blank: bool },
}

/// Whether the provider has nothing more to send, or nothing to cancel.
pub fn is_needless(dialect: Resume, follow_up: &FollowUp) -> bool {
    let stage = |label| Cursor::parse(dialect, label).unwrap_or_default().stage;
    match follow_up {
        FollowUp::Resume { cursor, .. } => stage(cursor) == Stage::Done,
        FollowUp::Cancel { .. } if dialect == Resume::LastEventId => true,
        FollowUp::Cancel { cursor, .. } => cursor.as_ref().is_some_and(|it| stage(it).is_whole()),
    }
}

/// The piece that ends an answer whose events have all come.
pub fn end_of_answer() -> Vec<u8> {
    let mut piece = Vec::new();
    Piece::Last(LAST_CHUNK).encode(&mut piece);
    piece
}

impl Events {
    /// For an answer that begins with `head`.
    pub fn begin(dialect: Resume, protocol: Protocol, includes: Includes, head: Vec<u8>) -> Self {
        Self {
            dialect,
            protocol,
            splitter: Splitter::default(),
            head: Some(head),
            ready: Vec::new(),
            id: None,
            cursor: Cursor { call: includes.call, ..Cursor::default() },
            includes: Some(includes),
            // Only Gemini can be asked for an answer from its start.
            is_past_cursor: dialect != Resume::GeminiInteractions,
            retry: Duration::ZERO,
            has_advanced: false,
            is_at_seam: false,
            is_at_start_of_rest: false,
            seam: None,
            long_event: None,
            is_over: false,
        }
    }

    /// For the rest of the answer whose id has this label.
    pub fn resume(
        dialect: Resume,
        protocol: Protocol,
        label: &str,
        cursor: Cursor,
        retries: &Retries,
    ) -> Self {
        let is_at_seam = !Safeguard::SeamCheck.is_disabled();
        let has_seam = is_at_seam && dialect != Resume::OpenaiResponses;
        Self {
            head: None,
            id: Some(Includes::split(dialect, label).0.into()),
            includes: None,
            seam: has_seam.then(|| Seam::new(cursor.clone(), protocol, retries.first_ids())),
            retry: cursor.retry,
            cursor,
            is_past_cursor: false,
            is_at_seam,
            is_at_start_of_rest: true,
            ..Self::begin(dialect, protocol, Includes::default(), Vec::new())
        }
    }

    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    pub fn has_advanced(&self) -> bool {
        self.has_advanced
    }

    /// Whether a cut here would change where the answer stands, which the program must then remember.
    pub fn has_news(&self) -> bool {
        let stage = self.cursor.stage;
        let is_news = self.is_torn() && stage.after(Sign::Tear, self.protocol) != stage;
        self.has_advanced || self.seam.is_some() && is_news
    }

    fn is_torn(&self) -> bool {
        self.splitter.unfinished().is_some_and(sse::has_fields)
    }

    /// The id of the event with which this stream began, if that was [left out](Seam::left_out).
    pub fn left_out(&self) -> Option<&str> {
        Some(&self.seam.as_ref()?.left_out.as_ref()?.0)
    }

    /// Whether the last piece is out. The body may go on.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// How long the server has asked to be left alone if this stream breaks.
    pub fn retry(&self) -> Duration {
        self.retry
    }

    pub fn wait(&self) -> Option<Wait> {
        match self.doubt() {
            Some(Doubt::Unordered) => Some(Wait::Repeats),
            Some(Doubt::Earlier) => Some(Wait::Progress),
            None if (self.is_at_seam || self.seam.is_some()) && !self.has_advanced => {
                Wait::after(self.protocol, &self.cursor)
            }
            None => (self.head.is_some() && self.dialect == Resume::LastEventId)
                .then_some(Wait::FirstEvent),
        }
    }

    /// Appends all whole events to `out`, and the head even if there are none.
    pub fn release(&mut self, out: &mut Vec<u8>) {
        if self.settle_doubt().is_ok() {
            self.write_piece(out);
        }
    }

    pub fn held_bytes(&self) -> usize {
        let left_out = self.seam.as_ref().and_then(|it| it.left_out.as_ref());
        self.ready.len() + self.splitter.held_bytes() + left_out.map_or(0, |it| it.1.len())
    }

    /// Takes the next bytes of the body.
    pub fn push(&mut self, content: &[u8]) {
        self.splitter.push(content);
    }

    /// Appends the pieces that are whole to `out`, also if it then fails. With `has_room` false it keeps back no more than the
    /// first bytes of an event.
    pub fn poll(
        &mut self,
        end: Option<End>,
        has_room: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), Break> {
        let mut splitter = std::mem::take(&mut self.splitter);
        let taken = self.take_events(&mut splitter, end, has_room);
        self.splitter = splitter;
        // The events before a stray one are sound, unless they are in doubt.
        if self.doubt().is_none() && (self.head.is_none() || self.has_advanced || self.is_over) {
            self.write_piece(out);
        }
        taken
    }

    /// The stream has been [cut](Break::Cut) with [news](Self::has_news). Appends what is left for the program: the
    /// answer's end if it is whole, and otherwise where it would go on.
    pub fn handle_cut(&mut self, out: &mut Vec<u8>) {
        if self.settle_doubt().is_err() {
            return;
        }
        if self.is_torn() {
            self.handle_sign(Sign::Tear);
        }
        self.is_over = self.position().is_some_and(|it| it.stage == Stage::Done);
        self.write_piece(out);
        if matches!(self.cursor.stage, Stage::Closed | Stage::Torn) {
            Piece::Events { cursor: self.label().as_deref(), content: &[] }.encode(out);
        }
    }

    fn take_events(
        &mut self,
        splitter: &mut Splitter,
        end: Option<End>,
        has_room: bool,
    ) -> Result<(), Break> {
        while let Some(event) = splitter.poll_event() {
            let meaning = match self.long_event.take() {
                Some(is_last) => Meaning::Part(Part { is_last, ..Part::default() }),
                None => {
                    if self.dialect == Resume::LastEventId {
                        self.retry = sse::retry(event).unwrap_or(self.retry);
                    }
                    dialect::meaning(self.dialect, self.protocol, event)
                }
            };
            self.handle_event(meaning, event)?;
            // A server of MCP may hold a resumed stream open after the response.
            let is_resumed_call = self.protocol == Protocol::McpCall && self.seam.is_some();
            if is_resumed_call && self.cursor.stage.is_whole() {
                return self.finish();
            }
        }
        if let Some(end) = end {
            return self.handle_end(end, splitter);
        }
        if !has_room || self.ready.len() + splitter.held_bytes() > EVENT_BYTES_MAX {
            let is_short = splitter.unfinished().is_some_and(|it| it.len() < START_BYTES_MIN);
            if !is_short || self.head.is_some() && !self.has_advanced {
                splitter.unfinished().into_iter().try_for_each(|start| self.handle_start(start))?;
                self.handle_event(Meaning::Part(Part::default()), splitter.take_unfinished())?;
            }
            self.settle_doubt()?;
        }
        Ok(())
    }

    /// An event is about to be passed on before it is whole.
    fn handle_start(&mut self, start: &[u8]) -> Result<(), Break> {
        let meaning = dialect::meaning_of_start(self.dialect, self.protocol, start);
        if let Meaning::Part(part) = &meaning {
            self.check_call(part)?;
        }
        let is_last = matches!(meaning, Meaning::Part(Part { is_last: true, .. }));
        self.long_event = (!start.is_empty()).then_some(is_last);
        self.is_past_cursor = true;
        if let Meaning::Part(part) = meaning {
            self.is_at_seam &= !matches!(self.succession(&part), Succession::Follows);
        }
        Ok(())
    }

    /// A stream that was asked for the rest of one call, and has the response to another, is not that rest.
    fn check_call(&mut self, part: &Part) -> Result<(), Break> {
        let calls = part.call.zip(self.cursor.call).filter(|_| self.seam.is_some());
        if calls.is_some_and(|(answered, asked)| answered != asked) { self.stray() } else { Ok(()) }
    }

    /// Whatever is withheld is of another answer too.
    fn stray<T>(&mut self) -> Result<T, Break> {
        self.has_advanced &= self.doubt().is_none();
        Err(Break::Splice)
    }

    /// A provider, or a proxy before it, may end a body cleanly in the middle of an answer.
    fn handle_end(&mut self, end: End, splitter: &mut Splitter) -> Result<(), Break> {
        let tail = splitter.unfinished().ok_or(Break::Cut)?;
        if sse::has_fields(tail) {
            self.take_unfinished_end(end, splitter)?;
        }
        // A body that has not shown itself to be the rest of this answer cannot end it.
        if !self.is_at_seam {
            self.handle_sign(if end == End::Framed { Sign::FramedEnd } else { Sign::Close });
        }
        if !self.cursor.stage.is_whole() {
            return Err(Break::Cut);
        }
        self.ready.extend_from_slice(splitter.take_unfinished());
        self.finish()
    }

    /// Some servers leave out their last empty line, and a client discards an event that lacks one. So an
    /// event that is taken for whole is given its line.
    fn take_unfinished_end(&mut self, end: End, splitter: &mut Splitter) -> Result<(), Break> {
        let tail = splitter.unfinished().ok_or(Break::Cut)?;
        let meaning = dialect::meaning(self.dialect, self.protocol, tail);
        let is_last =
            matches!(meaning, Meaning::Trailer | Meaning::Part(Part { is_last: true, .. }));
        let is_framed = end == End::Framed && self.protocol == Protocol::Plain;
        let has_no_ids = self.cursor.event.is_empty() && sse::values(tail, "id").count() == 0;
        let was_asked_again = self.seam.as_ref().is_some_and(|it| it.cursor.stage == Stage::Torn);
        if is_last {
            self.handle_event(meaning, &sse::with_empty_line(splitter.take_unfinished()))
        } else if is_framed && was_asked_again && sse::is_complete(tail) {
            self.handle_event(meaning, &sse::with_empty_line(splitter.take_unfinished()))?;
            // That is the event which the server owed, though it may have no id to show it by.
            if self.has_advanced {
                self.is_at_seam = false;
                self.handle_sign(Sign::Event);
            }
            Ok(())
        } else if is_framed && has_no_ids {
            // It cannot be asked for again, and may be no stream of events at all.
            self.handle_event(meaning, splitter.take_unfinished())
        } else {
            Err(Break::Cut)
        }
    }

    fn finish(&mut self) -> Result<(), Break> {
        self.settle_doubt()?;
        self.is_over = true;
        Ok(())
    }

    fn handle_sign(&mut self, sign: Sign) {
        self.cursor.stage = self.cursor.stage.after(sign, self.protocol);
    }

    fn doubt(&self) -> Option<Doubt> {
        self.seam.as_ref()?.doubt
    }

    /// Takes the events that are withheld for new ones, if they can be.
    fn settle_doubt(&mut self) -> Result<(), Break> {
        match &mut self.seam {
            Some(Seam { doubt: Some(Doubt::Earlier), .. }) => return Err(Break::Splice),
            // Another request would bring them again.
            Some(Seam { doubt: doubt @ Some(_), expected, cursor, .. }) => {
                (*doubt, *expected) = (None, None);
                self.cursor.doubt(&cursor.event);
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_event(&mut self, meaning: Meaning, mut bytes: &[u8]) -> Result<(), Break> {
        if std::mem::take(&mut self.is_at_start_of_rest) {
            bytes = sse::without_byte_order_mark(bytes);
        }
        match meaning {
            Meaning::SignOfLife => {}
            Meaning::Keepalive(number) => {
                let last = self.cursor.event.parse::<u64>().ok();
                let last = last.map(|it| it.saturating_add(self.cursor.passed.count));
                match last.map(|last| number.checked_sub(last)) {
                    Some(None | Some(0)) if self.is_at_seam => return Ok(()),
                    Some(Some(1)) => {
                        self.cursor.passed.push(&[]);
                        self.has_advanced = true;
                    }
                    _ => {}
                }
            }
            // The program's library would take it for the answer's end.
            Meaning::Trailer if !self.cursor.stage.is_whole() => return Err(Break::Cut),
            Meaning::Trailer => {
                self.handle_sign(Sign::Trailer);
                self.has_advanced = true;
            }
            Meaning::Part(part) => {
                if !self.is_new(&part, bytes)? {
                    return Ok(());
                }
                self.advance(part, bytes);
            }
        }
        self.ready.extend_from_slice(bytes);
        Ok(())
    }

    /// Whether the program has yet to be given this event. It fails if that cannot be known.
    fn is_new(&mut self, part: &Part, bytes: &[u8]) -> Result<bool, Break> {
        let (name, was_at_seam) = (part.name.as_deref(), self.is_at_seam);
        self.check_call(part)?;
        if let Some(seam) = &mut self.seam {
            // A session's own stream carries no response.
            seam.expected.take_if(|_| self.protocol == Protocol::McpCall && part.is_last);
            let is_cursor = name == Some(&seam.cursor.event);
            if seam.replayed != seam.cursor.passed && !is_cursor {
                seam.replayed.push(&sse::data(bytes).unwrap_or_default());
                self.is_at_seam = seam.replayed != seam.cursor.passed;
                let differs = self.is_at_seam && seam.replayed.count >= seam.cursor.passed.count;
                return if differs { Err(Break::Splice) } else { Ok(false) };
            }
            if is_cursor && (!was_at_seam || self.has_advanced) {
                // All of this stream so far was a replay. If that had no ids, nothing says where it began.
                seam.doubt.take_if(|_| !was_at_seam).ok_or(Break::Splice)?;
                (self.ready, self.cursor) = (Vec::new(), seam.cursor.clone());
                (self.is_at_seam, self.has_advanced, self.is_past_cursor) = (true, false, false);
                return Ok(false);
            }
        }
        let asked_at = self.seam.as_ref().map(|it| &it.cursor);
        let is_doubted =
            name.zip(asked_at).is_some_and(|(id, it)| id != it.event && it.has_doubted(id));
        match self.succession(part) {
            // This stream is a replay. If it has passed its own cursor, so was an earlier one.
            Succession::Follows if is_doubted => {
                let seam = self.seam.as_mut().filter(|it| it.doubt.is_some() || was_at_seam);
                seam.ok_or(Break::Splice)?.doubt = Some(Doubt::Earlier);
                self.is_at_seam = false;
                return Ok(true);
            }
            Succession::Follows => {}
            Succession::Unknown => return self.admit(None, bytes),
            Succession::Repeats => return Ok(false),
            Succession::Strays => return self.stray(),
        }
        self.is_at_seam = was_at_seam && !self.admit(name, bytes)?;
        Ok(!self.is_at_seam)
    }

    /// Shows the seam one of the stream's first events.
    fn admit(&mut self, name: Option<&str>, bytes: &[u8]) -> Result<bool, Break> {
        let Some((seam, id)) = self.seam.as_mut().zip(self.id.as_ref()) else { return Ok(true) };
        let blank = dialect::is_blank(bytes).then_some(bytes);
        let is_admitted = seam.admit(name, id, blank, self.protocol)?;
        // Only an event with an id could show that the blank one was no part of the answer.
        if name.is_none() && self.protocol == Protocol::Plain {
            self.ready.extend(seam.left_out.take().unwrap_or_default().1);
        }
        Ok(is_admitted)
    }

    fn advance(&mut self, Part { name, answer, is_last, .. }: Part, bytes: &[u8]) {
        self.has_advanced = true;
        self.id = self.id.take().or(answer);
        match name {
            Some(event) => {
                self.is_past_cursor = event == self.cursor.event;
                (self.cursor.event, self.cursor.passed) = (event, Default::default());
                self.handle_sign(Sign::Event);
            }
            None if self.dialect == Resume::GeminiInteractions => {
                self.cursor.passed.push(&sse::data(bytes).unwrap_or_default());
            }
            None => {
                self.is_past_cursor = true;
                self.handle_sign(Sign::UnnamedEvent);
            }
        }
        if is_last {
            self.handle_sign(Sign::LastEvent);
        }
    }

    fn succession(&self, part: &Part) -> Succession {
        match &self.id {
            Some(id) if self.is_at_seam => {
                dialect::succession(self.dialect, id, &self.cursor, part)
            }
            _ => Succession::Follows,
        }
    }

    /// Where the answer would go on after the events so far, if it could.
    fn position(&self) -> Option<Cursor> {
        match self.cursor.stage {
            _ if self.long_event.is_some() => None,
            Stage::Finished if !self.is_past_cursor => Some(self.cursor.clone()),
            stage if stage.is_whole() => Some(Cursor { stage: Stage::Done, ..Cursor::default() }),
            _ => (!self.is_past_cursor).then(|| self.cursor.clone()),
        }
    }

    fn label(&self) -> Option<String> {
        self.position()?.label()
    }

    fn write_piece(&mut self, out: &mut Vec<u8>) {
        if let Some(id) = &self.id
            && let Some(label) = self.includes.take().and_then(|it| it.label(id))
        {
            Piece::Id(&label).encode(out);
        }
        if self.has_advanced {
            self.cursor.retry = self.retry.min(ASKED_PAUSE_MAX);
        }
        let mut content = self.head.take().unwrap_or_default();
        if !self.ready.is_empty() {
            content.extend(format!("{:x}\r\n", self.ready.len()).bytes());
            content.extend(std::mem::take(&mut self.ready));
            content.extend(b"\r\n");
        }
        if self.is_over {
            content.extend(LAST_CHUNK);
            Piece::Last(&content).encode(out);
        } else if !content.is_empty() {
            Piece::Events { cursor: self.label().as_deref(), content: &content }.encode(out);
        }
    }
}
