//! Finds where server-sent events end, and leaves their bytes as they are.

use std::borrow::Cow;
use std::time::Duration;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

const IDLE_BYTES_MAX: usize = 8 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Splitter {
    bytes: Vec<u8>,
    /// What lies before this has been taken.
    start: usize,
    /// No event ends between `start` and this.
    scanned: usize,
    /// Whether the line that `scanned` is in has begun.
    is_in_line: bool,
    /// Whether the start of the present event has been taken.
    is_in_event: bool,
}

impl Splitter {
    pub fn push(&mut self, bytes: &[u8]) {
        self.scanned -= self.start;
        self.bytes.drain(..std::mem::take(&mut self.start));
        if self.bytes.is_empty() {
            self.bytes.shrink_to(IDLE_BYTES_MAX);
        }
        self.bytes.extend_from_slice(bytes);
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.len() - self.start
    }

    /// An event up to and including its empty line, or the rest of one.
    pub fn poll_event(&mut self) -> Option<&[u8]> {
        loop {
            let rest = &self.bytes[self.scanned..];
            let text_bytes = memchr::memchr2(b'\r', b'\n', rest).unwrap_or(rest.len());
            self.scanned += text_bytes;
            self.is_in_line |= text_bytes > 0;
            self.scanned += match &self.bytes[self.scanned..] {
                [] => return None,
                // Its `\n` may be on its way, unless this server's lines end without one.
                [b'\r'] if !self.bytes.ends_with(b"\r\r") => return None,
                [b'\r', b'\n', ..] => 2,
                _ => 1,
            };
            if !std::mem::take(&mut self.is_in_line) {
                let start = std::mem::replace(&mut self.start, self.scanned);
                self.is_in_event = false;
                return Some(&self.bytes[start..self.start]);
            }
        }
    }

    /// The present event so far, unless its start has been taken.
    pub fn unfinished(&self) -> Option<&[u8]> {
        (!self.is_in_event).then(|| &self.bytes[self.start..])
    }

    /// Gives up waiting for the end of the present event.
    pub fn take_unfinished(&mut self) -> &[u8] {
        let start = std::mem::replace(&mut self.start, self.bytes.len());
        self.is_in_event |= start < self.start;
        self.scanned = self.start;
        &self.bytes[start..]
    }
}

pub fn without_byte_order_mark(event: &[u8]) -> &[u8] {
    event.strip_prefix("\u{feff}".as_bytes()).unwrap_or(event)
}

/// The values of an event's lines that have this name.
pub fn values<'a>(event: &'a [u8], name: &str) -> impl Iterator<Item = &'a [u8]> {
    without_byte_order_mark(event).split(|byte| matches!(byte, b'\r' | b'\n')).filter_map(|line| {
        match line.strip_prefix(name.as_bytes())? {
            [b':', b' ', value @ ..] | [b':', value @ ..] | value @ [] => Some(value),
            _ => None,
        }
    })
}

/// Whether it has a line that is no comment.
pub fn has_fields(event: &[u8]) -> bool {
    let mut lines = event.split(|byte| matches!(byte, b'\r' | b'\n'));
    lines.any(|line| !matches!(line.trim_ascii(), [] | [b':', ..]))
}

/// Whether an event that lacks its empty line is whole all the same: its last line has ended, or its data
/// shows its own end.
pub fn is_complete(event: &[u8]) -> bool {
    data(event).is_some_and(|data| {
        let is_json = || serde_json::from_slice::<IgnoredAny>(&data).is_ok();
        matches!(event, [.., b'\r' | b'\n'])
            || *data == *b"[DONE]"
            || matches!(*data, [b'{' | b'[' | b'"', ..]) && is_json()
    })
}

/// An unfinished event, ended in the way that its own lines end.
pub fn with_empty_line(event: &[u8]) -> Vec<u8> {
    let missing: &[u8] = match event {
        [.., b'\n', b'\r'] => b"\n",
        [.., b'\r'] => b"\n\r\n",
        [.., b'\r', b'\n'] => b"\r\n",
        [.., b'\n'] => b"\n",
        _ => b"\n\n",
    };
    [event, missing].concat()
}

/// How long the server wants its client to wait before connecting again.
pub fn retry(event: &[u8]) -> Option<Duration> {
    let ms = str::from_utf8(values(event, "retry").last()?).ok()?.parse().ok()?;
    Some(Duration::from_millis(ms))
}

pub fn data(event: &[u8]) -> Option<Cow<'_, [u8]>> {
    values(event, "data").map(Cow::Borrowed).reduce(|mut all, line| {
        all.to_mut().push(b'\n');
        all.to_mut().extend_from_slice(&line);
        all
    })
}
