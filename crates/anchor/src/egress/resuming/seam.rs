//! Checks that a stream goes on where the last one stopped, if its events' ids have no documented order.
//!
//! A server may send events again. A program keeps only the last id, but a replay must come by that one, so
//! a stream's first events are withheld for a moment, to see whether it follows them.
//!
//! A server of plain events that has forgotten an answer may begin a new one, and one of MCP may open its
//! session's own stream. One that knows the answer goes on with the same event whenever it is asked, so it is
//! asked twice.

use serde::{Deserialize, Serialize};

use super::completion::{Protocol, Stage};
use super::cursor::Passed;
use super::{Break, Cursor};

/// Where a stream was asked to go on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Seam {
    pub cursor: Cursor,
    /// Why none of the events since has been passed on.
    pub doubt: Option<Doubt>,
    /// The ids with which earlier requests began, for as long as this one must begin with one of them.
    pub expected: Option<Vec<String>>,
    /// The id and the bytes of an event with no data, with which servers of MCP begin each stream.
    pub left_out: Option<(String, Vec<u8>)>,
    /// Those of the cursor's [passed events](Passed) that have come again.
    pub replayed: Passed,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Their ids say nothing. They count as new unless the cursor follows.
    Unordered,
    /// They are numbered like those that the program has had, and never count as new.
    Earlier,
}

impl Seam {
    pub fn new(cursor: Cursor, protocol: Protocol, first_ids: Vec<String>) -> Self {
        let expected = (protocol != Protocol::Model).then_some(first_ids);
        Self { cursor, doubt: None, expected, left_out: None, replayed: Passed::default() }
    }

    /// Takes the id of one of the stream's first events, and that of the answer's first. `blank` is the event
    /// if it has no data. Returns whether it is part of the answer.
    pub fn admit(
        &mut self,
        name: Option<&str>,
        first_name: &str,
        blank: Option<&[u8]>,
        protocol: Protocol,
    ) -> Result<bool, Break> {
        let doubt = self.doubt_about(name.unwrap_or_default(), first_name);
        if let Some(name) = name {
            // After a close even the next number proves nothing: a server may count through all its answers.
            let is_unproven = self.cursor.stage == Stage::Closed || doubt == Some(Doubt::Unordered);
            let unmet = self
                .expected
                .as_ref()
                .filter(|ids| is_unproven && !ids.iter().any(|it| it == name));
            let is_priming = match protocol {
                Protocol::McpCall => is_unproven,
                _ => unmet.is_some_and(|ids| !ids.is_empty()),
            };
            if let Some(blank) = blank.filter(|_| is_priming) {
                self.left_out = Some((name.into(), blank.into()));
                return Ok(false);
            }
            if unmet.is_some() {
                return Err(Break::Offer { name: name.into(), is_blank: blank.is_some() });
            }
            self.expected = None;
        }
        self.doubt = doubt;
        Ok(true)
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
