//! Where an answer would go on. The program keeps this as a piece's label, so it outlives any anchor.
//!
//! ```text
//!   [ retry in ms , events passed , their digest [ , c call ] { , d doubted id } ; ] stage's letter | event's id
//! ```
//!
//! Programs store labels, so [`Cursor::parse`] must always read what any release has written.

use std::time::Duration;

use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::LABEL_BYTES_MAX;
use serde::{Deserialize, Serialize};

use super::completion::Stage;

/// The oldest is kept, and the newest others. A replay from an answer's start comes by the oldest.
const DOUBTED_MAX: usize = 4;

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
    /// The digest of the JSON-RPC id of a call of MCP.
    pub call: Option<u32>,
    /// The digests of earlier cursors' ids, after which events were only [taken for new](super::seam::Doubt).
    /// If such an id comes again, they were a replay.
    pub doubted: Vec<u32>,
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
            for tagged in numbers {
                match tagged.split_at_checked(1)? {
                    ("c", digest) => cursor.call = Some(digest.parse().ok()?),
                    ("d", digest) => cursor.doubted.push(digest.parse().ok()?),
                    _ => return None,
                }
            }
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

    /// The events that followed `id` have been taken for new, with no proof.
    pub fn doubt(&mut self, id: &str) {
        if self.doubted.len() >= DOUBTED_MAX {
            self.doubted.remove(1);
        }
        self.doubted.push(crc32fast::hash(id.as_bytes()));
    }

    pub fn has_doubted(&self, id: &str) -> bool {
        !self.doubted.is_empty() && self.doubted.contains(&crc32fast::hash(id.as_bytes()))
    }

    /// Returns nothing if it does not fit in a label.
    pub fn label(&self) -> Option<String> {
        let (Passed { count, digest }, retry_ms) = (self.passed, self.retry.as_millis());
        let call = self.call.iter().map(|it| format!(",c{it}"));
        let tagged = String::from_iter(call.chain(self.doubted.iter().map(|it| format!(",d{it}"))));
        let mut label = match (retry_ms, count, &*tagged) {
            (0, 0, "") => String::new(),
            _ => format!("{retry_ms},{count},{digest}{tagged};"),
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
        for label in ["r7", "c1;r", "ta", "d", "2000,0,0;r5", "0,2,77;r", "0,0,0,c1,d2,d3;rx"] {
            assert_eq!(plain(label).label().unwrap(), label);
        }
        assert_eq!(plain("2000,0,0;r5").retry, Duration::from_secs(2));
        assert_eq!(plain("f7").stage, Stage::Closed);
        assert_eq!(Cursor::parse(Resume::OpenaiResponses, "f7").unwrap().stage, Stage::Finished);
    }
}
