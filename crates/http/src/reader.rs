//! Reads a response's heads as their bytes arrive, in time that is proportional to those bytes.

use serde::{Deserialize, Serialize};

use crate::head::may_have_ended;
use crate::{Malformed, Response};

/// All the 1xx heads before one answer. A `102 Processing` each second takes ten hours to reach it.
pub const INTERIM_BYTES_MAX: usize = 1 << 20;

/// The bytes of a response whose final head has not been taken yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResponseReader {
    bytes: Vec<u8>,
    /// Where the next head begins.
    start: usize,
    /// How much of that head is known not to hold its end.
    seen_bytes: usize,
    interim_bytes: usize,
}

impl ResponseReader {
    /// Adds the bytes that have come next.
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.start));
        self.bytes.extend_from_slice(bytes);
    }

    /// Takes the next head, interim or final, once it is all there.
    pub fn poll_head(&mut self) -> Result<Option<Response>, Malformed> {
        let rest = &self.bytes[self.start..];
        let seen_bytes = std::mem::replace(&mut self.seen_bytes, rest.len());
        if !may_have_ended(rest, seen_bytes) {
            return Ok(None);
        }
        let Some((head, length)) = Response::parse(rest)? else { return Ok(None) };
        (self.start, self.seen_bytes) = (self.start + length, 0);
        if head.is_interim() {
            self.interim_bytes += length;
        }
        if self.interim_bytes > INTERIM_BYTES_MAX {
            return Err(Malformed("over 1 MiB of 1xx heads came before the answer"));
        }
        Ok(Some(head))
    }

    /// What follows the last head that was taken.
    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_long_head_that_comes_byte_by_byte_is_not_parsed_again_for_each() {
        let head = format!("{}HTTP/1.1 200 OK\r\n{}\r\n", "\n".repeat(9000), "a:\r\n".repeat(9000));
        let parses = (1..=head.len()).filter(|&n| may_have_ended(&head.as_bytes()[..n], n - 1));
        assert!(parses.count() < 2000);
    }

    proptest! {
        #[test]
        fn a_head_is_found_as_soon_as_it_is_whole_however_it_is_cut(
            head in "(\r?\n){0,3}HTTP/1\\.1 200( OK)?\r?\n(a: ?b{0,1500}\r?\n){0,3}\r?\n",
            cut in 1..9usize,
        ) {
            let (mut reader, mut found) = (ResponseReader::default(), Vec::new());
            for piece in head.as_bytes().chunks(cut) {
                reader.push(piece);
                found.push(reader.poll_head().unwrap().is_some());
            }
            prop_assert_eq!(found.iter().position(|it| *it), Some(found.len() - 1));
        }
    }
}
