//! Limits on text that a guest or a worker has a say in.
//!
//! A function's name, a panic's message or the last words on a console may have any length, and any
//! characters. They end up in messages, records and logs, which other programs depend on.

use std::fmt::{self, Display, Write};

/// For an explanation, which may hold a backtrace. As JSON it is at most twice as long.
pub const TEXT_BYTES_MAX: usize = 16 << 10;
/// For a name, a key or an address, of which one message may list hundreds.
pub const LABEL_BYTES_MAX: usize = 512;

const ELLIPSIS: &str = "…";
const QUOTE: &str = "  | ";

/// Keeps the start of what is written to it, and then fails, which ends the formatting.
///
/// Control characters other than line breaks and tabs are replaced. JSON spends six bytes on each,
/// and a terminal would obey them.
pub struct Excerpt {
    text: String,
    bytes_max: usize,
    is_cut: bool,
}

impl Excerpt {
    /// One of at most `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        Self { text: String::new(), bytes_max, is_cut: false }
    }

    /// Whether something has been left out.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// The text, which ends in an ellipsis if something has been left out.
    pub fn finish(mut self) -> String {
        if self.is_cut {
            let room = self.bytes_max.saturating_sub(ELLIPSIS.len());
            self.text.truncate(self.text.floor_char_boundary(room));
            self.text.push_str(ELLIPSIS);
        }
        self.text
    }
}

impl Write for Excerpt {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for character in text.chars() {
            let is_harmless = !character.is_control() || matches!(character, '\n' | '\t');
            let character = if is_harmless { character } else { char::REPLACEMENT_CHARACTER };
            self.is_cut |= self.text.len() + character.len_utf8() > self.bytes_max;
            if self.is_cut {
                return Err(fmt::Error);
            }
            self.text.push(character);
        }
        Ok(())
    }
}

/// The [`Excerpt`] of an explanation.
pub fn excerpt(text: impl Display) -> String {
    excerpt_of(text, TEXT_BYTES_MAX)
}

/// The [`Excerpt`] of a name, on one line.
pub fn label(text: impl Display) -> String {
    excerpt_of(text, LABEL_BYTES_MAX).replace('\n', " ")
}

/// The [`excerpt`] of a guest's own words. Each line after the first is marked, so that none passes for one of ours.
pub fn quotation(text: &str) -> String {
    let mut lines = text.lines();
    let mut quoted = Excerpt::new(TEXT_BYTES_MAX);
    _ = quoted.write_str(lines.next().unwrap_or_default());
    _ = lines
        .try_for_each(|it| write!(quoted, "\n{QUOTE}{}", it.strip_prefix(QUOTE).unwrap_or(it)));
    quoted.finish()
}

fn excerpt_of(text: impl Display, bytes_max: usize) -> String {
    let mut excerpt = Excerpt::new(bytes_max);
    _ = write!(excerpt, "{text}");
    excerpt.finish()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_short_text_is_kept_but_for_its_control_characters() {
        assert_eq!(excerpt("é\n\t\x1b[2J"), "é\n\t\u{fffd}[2J");
    }

    proptest! {
        #[test]
        fn an_excerpt_is_within_its_limit_and_is_its_own_excerpt(
            text: Vec<char>,
            bytes_max in ELLIPSIS.len()..40,
        ) {
            let once = excerpt_of(String::from_iter(text), bytes_max);
            prop_assert!(once.len() <= bytes_max);
            prop_assert_eq!(excerpt_of(&once, bytes_max), once);
        }
    }
}
