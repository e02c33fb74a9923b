//! Finds the events that a provider sends again, where their names have no documented order.
//!
//! A program keeps only the last name. But a replay of earlier events must come by that one, so the first
//! events of a new stream are withheld for a moment, to see whether it follows them.

use super::Cursor;

/// Where a stream was asked to go on.
#[derive(Clone)]
pub struct Seam {
    pub cursor: Cursor,
    /// Why none of the events since has been passed on.
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Their names say nothing. They count as new unless the cursor follows.
    Unordered,
    /// They are numbered like those that the program has had, and never count as new.
    Earlier,
}

impl Seam {
    /// Takes the name of the stream's first event, and that of the answer's.
    pub fn handle_first(&mut self, name: &str, first_name: &str) {
        self.doubt = match [first_name, name, &self.cursor.event].map(split_number) {
            [_, Some((stem, number)), Some(last)] if (stem, number.wrapping_sub(1)) == last => None,
            [Some(first), Some(this), Some(last)]
                if first.0 == last.0 && (first..last).contains(&this) =>
            {
                Some(Doubt::Earlier)
            }
            _ => Some(Doubt::Unordered),
        };
    }
}

fn split_number(name: &str) -> Option<(&str, u64)> {
    let stem = name.trim_end_matches(|it: char| it.is_ascii_digit());
    Some((stem, name[stem.len()..].parse().ok()?))
}
