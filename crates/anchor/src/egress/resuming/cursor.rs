//! Where an answer would go on. The program keeps this as a piece's label, so it outlives any anchor.
//!
//! ```text
//!   [ retry in ms , events passed , their digest ; ] stage's letter | event's id
//! ```
//!
//! Programs store labels, so [`Cursor::parse`] must always read what any release has written.

use std::time::Duration;

use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::LABEL_BYTES_MAX;
use serde::{Deserialize, Serialize};

use super::completion::Stage;

const STAGES: [(Stage, char); 5] = [
    (Stage::Running, 'r'),
    (Stage::Closed, 'c'),
    (Stage::Torn, 't'),
    (Stage::Finished, 'f'),
    (Stage::Done, 'd'),
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub stage: Stage,
    /// The id of the last event that had one, or nothing if none has.
    pub event: String,
    pub passed: Passed,
    /// How long the server wants to be left alone after a break. It holds until the server names another time.
    pub retry: Duration,
}

/// The events since that one, after which a provider cannot be asked to go on: OpenAI's keepalives, and
/// Gemini's events without ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passed {
    pub count: u64,
    digest: u32,
}

impl Passed {
    pub fn push(&mut self, data: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.digest);
        hasher.update(data);
        *self = Self { count: self.count.saturating_add(1), digest: hasher.finalize() };
    }
}

impl Cursor {
    pub fn parse(dialect: Resume, label: &str) -> Option<Self> {
        let mut cursor = Self::default();
        let mut rest = label;
        if label.starts_with(|it: char| it.is_ascii_digit()) {
            let numbers;
            (numbers, rest) = label.split_once(';')?;
            let mut numbers = numbers.split(',');
            cursor.retry = Duration::from_millis(numbers.next()?.parse().ok()?);
            cursor.passed.count = numbers.next()?.parse().ok()?;
            cursor.passed.digest = numbers.next()?.parse().ok()?;
        }
        let (stage, event) =
            STAGES.into_iter().find_map(|(stage, it)| Some((stage, rest.strip_prefix(it)?)))?;
        // Up to format level 3, a close had the letter of a model's last event.
        let is_close = stage == Stage::Finished && dialect == Resume::LastEventId;
        Some(Self {
            stage: if is_close { Stage::Closed } else { stage },
            event: event.into(),
            ..cursor
        })
    }

    /// Returns nothing if it does not fit in a label.
    pub fn label(&self) -> Option<String> {
        let (Passed { count, digest }, retry_ms) = (self.passed, self.retry.as_millis());
        let mut label = match (retry_ms, count) {
            (0, 0) => String::new(),
            _ => format!("{retry_ms},{count},{digest};"),
        };
        label.extend(STAGES.into_iter().filter(|it| it.0 == self.stage).map(|it| it.1));
        label += &self.event;
        Some(label).filter(|it| it.len() <= LABEL_BYTES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_keep_their_meaning() {
        let plain = |label| Cursor::parse(Resume::LastEventId, label).unwrap();
        for label in ["r7", "c1;r", "ta", "d", "2000,0,0;r5", "0,2,77;r"] {
            assert_eq!(plain(label).label().unwrap(), label);
        }
        assert_eq!(plain("2000,0,0;r5").retry, Duration::from_secs(2));
        assert_eq!(plain("f7").stage, Stage::Closed);
        assert_eq!(Cursor::parse(Resume::OpenaiResponses, "f7").unwrap().stage, Stage::Finished);
    }
}
