//! Journals [notes](Note) of calls and inputs, from which a program's turns are listed without a replay.
//!
//! Nothing that the guest sees depends on them, and a replay passes over them.

use driftwood_protocol::trace::Note;
use driftwood_protocol::turn::Turn;

use super::Recorder;
use crate::chunk::records_in;
use crate::format::{decode_whole, encode};
use crate::host::Mark;
use crate::record::Record;

impl Recorder {
    /// This record is about to be admitted, and has yet to begin a turn.
    pub(super) fn note_inputs(&mut self, record: Record<'_>) {
        let Record::Network(arrival) = record else { return };
        let host = &mut self.state.host;
        let begins = u32::from(host.turns.under_way().is_none());
        if let joined @ 1.. = host.net.streams.inputs_in(arrival).saturating_sub(begins) {
            host.net.streams.note(Note::Joined(joined));
        }
    }

    /// A slice has ended. Until its marks were made, this was the `last` turn.
    pub fn journal_notes(&mut self, last: Option<Turn>) {
        if !self.is_live() {
            return;
        }
        let number = |turn: Option<Turn>| turn.map(|it| it.number);
        let turns = &self.state.host.turns;
        if number(last) != number(turns.last) && turns.chunks_since_rest > 0 {
            self.journal_note(&Note::Woke(turns.chunks_since_rest.try_into().ok()));
        }
        while self.has_room()
            && let Some(mut note) = self.state.host.net.streams.poll_note()
        {
            if let Note::Called { at_ms, .. } | Note::Ended { at_ms, .. } = &mut note {
                *at_ms = self.wall_ms();
            }
            self.journal_note(&note);
        }
    }

    fn journal_note(&mut self, note: &Note) {
        self.journal(Record::Note(&encode(note))).expect("it fits any state");
    }
}

/// What `chunk` says of turns and calls. Bytes that are no chunk say nothing.
pub fn notes_in(chunk: &[u8]) -> impl Iterator<Item = Note> {
    records_in(chunk).filter_map(|record| match record {
        // One that is finished only tells new code from which number to go on.
        Record::Turn(Mark::Turn(Turn { number, cause, at_ms, took_ms: None, .. })) => {
            Some(Note::Began { number, cause, at_ms })
        }
        Record::Turn(Mark::Finish { took_ms, .. }) => Some(Note::Finished { took_ms }),
        Record::Note(bytes) => decode_whole(bytes).ok(),
        _ => None,
    })
}
