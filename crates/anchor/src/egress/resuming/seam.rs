//! Finds the events that a provider sends again, where their names have no documented order.
//!
//! A program keeps only the last name. But a replay of earlier events must come by that one, so the first
//! events of a new stream are withheld for a moment, to see whether it follows them.

use serde::{Deserialize, Serialize};

use super::{Break, Cursor, Stage};

/// Where a stream was asked to go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seam {
    pub cursor: Cursor,
    /// Why none of the events since has been passed on.
    pub doubt: Option<Doubt>,
    pub proof: Proof,
    pub priming: Priming,
    /// The name of the last event that was taken for priming, on this stream or else on an earlier one.
    pub left_out: Option<String>,
    /// That event itself, if it is this stream's latest.
    pub blank: Vec<u8>,
}

/// An MCP server begins each stream with a new id and no data. An event of the answer may look the same, but
/// has the same id whenever it is asked for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priming {
    Unknown,
    /// The same request has brought another id first.
    Expected,
    LeftOut,
}

/// Whether the server goes on with the same answer, where no event names that. One that does goes on with the
/// same event whenever it is asked. One that has forgotten the answer may begin a new one each time.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// With the event that the same request has just brought first, if it has been made before.
    Wanted(Option<String>),
    Given,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Their names say nothing. They count as new unless the cursor follows.
    Unordered,
    /// They are numbered like those that the program has had, and never count as new.
    Earlier,
    /// They have no names, and follow an answer that may be whole.
    Unnamed,
}

impl Seam {
    /// Takes the name of one of the stream's first events, and that of the answer's first.
    pub fn handle_first(&mut self, name: Option<&str>, first_name: &str) -> Result<(), Break> {
        self.doubt = self.doubt_about(name.unwrap_or_default(), first_name);
        let Proof::Wanted(offer) = &self.proof else { return Ok(()) };
        // After a close even the next number proves nothing: a server may count through all its answers.
        let is_after_close = self.cursor.stage != Stage::Running;
        let is_needed = is_after_close || self.doubt == Some(Doubt::Unordered);
        match name {
            None if is_after_close => self.doubt = Some(Doubt::Unnamed),
            None => {}
            Some(it)
                if is_needed && ![offer.as_deref(), self.left_out.as_deref()].contains(&name) =>
            {
                return Err(Break::Offer(it.into()));
            }
            Some(_) => self.proof = Proof::Given,
        }
        Ok(())
    }

    /// Whether a blank event that has proved nothing is to be left out.
    pub fn take_for_priming(&mut self, name: &str, event: &[u8]) -> bool {
        let is_priming = self.priming == Priming::Expected;
        if is_priming {
            (self.priming, self.doubt, self.left_out) = (Priming::LeftOut, None, Some(name.into()));
            self.blank = event.into();
        }
        is_priming
    }

    fn doubt_about(&self, name: &str, first_name: &str) -> Option<Doubt> {
        match [first_name, name, &self.cursor.event].map(split_number) {
            [_, Some((stem, number)), Some(last)] if (stem, number.wrapping_sub(1)) == last => None,
            [Some(first), Some(this), Some(last)]
                if first.0 == last.0 && (first..last).contains(&this) =>
            {
                Some(Doubt::Earlier)
            }
            _ => Some(Doubt::Unordered),
        }
    }
}

fn split_number(name: &str) -> Option<(&str, u64)> {
    let stem = name.trim_end_matches(|it: char| it.is_ascii_digit());
    Some((stem, name[stem.len()..].parse().ok()?))
}
