//! The headers of a message, kept in the order and case that they were written in.

use serde::{Deserialize, Serialize};

use crate::Malformed;

/// These describe one connection, so the anchor does not forward them.
const HOP_BY_HOP: [&str; 4] = ["connection", "keep-alive", "proxy-connection", "upgrade"];

/// Names are looked up whatever their case. What is added must already be valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headers(Vec<(String, Vec<u8>)>);

impl Headers {
    pub(crate) fn copy(parsed: &[httparse::Header<'_>]) -> Self {
        Self(parsed.iter().map(|header| (header.name.into(), header.value.into())).collect())
    }

    /// Every name and value.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_slice()))
    }

    /// The value of each header with this name.
    pub fn values(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.iter().filter(move |(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, it)| it)
    }

    /// Whether any header has this name.
    pub fn contains(&self, name: &str) -> bool {
        self.values(name).next().is_some()
    }

    /// Whether a comma-separated header names `token`.
    pub fn lists(&self, name: &str, token: &str) -> bool {
        self.tokens(name).any(|listed| listed.eq_ignore_ascii_case(token.as_bytes()))
    }

    /// Whether `Content-Type` names this, with or without parameters.
    pub fn has_media_type(&self, media_type: &str) -> bool {
        let mut parts = self.values("content-type").flat_map(|it| it.split(|byte| *byte == b';'));
        parts.any(|part| part.trim_ascii().eq_ignore_ascii_case(media_type.as_bytes()))
    }

    /// Adds a header at the end, beside any of the same name.
    pub fn add(&mut self, name: &str, value: impl Into<Vec<u8>>) {
        self.0.push((name.into(), value.into()));
    }

    /// Adds a header at the end, in place of all of the same name.
    pub fn set(&mut self, name: &str, value: impl Into<Vec<u8>>) {
        self.remove(name);
        self.add(name, value);
    }

    /// Removes every header with this name.
    pub fn remove(&mut self, name: &str) {
        self.retain(|known, _| !known.eq_ignore_ascii_case(name));
    }

    /// Keeps the headers whose name and value `keep` accepts.
    pub fn retain(&mut self, mut keep: impl FnMut(&str, &[u8]) -> bool) {
        self.0.retain(|(name, value)| keep(name, value));
    }

    /// Removes the headers that describe one connection, except those that frame the body.
    pub fn remove_hop_by_hop(&mut self) {
        HOP_BY_HOP.into_iter().for_each(|name| self.remove(name));
    }

    pub(crate) fn tokens(&self, name: &str) -> impl Iterator<Item = &[u8]> {
        self.values(name).flat_map(|list| list.split(|byte| *byte == b',')).map(<[u8]>::trim_ascii)
    }

    pub(crate) fn content_length(&self) -> Result<Option<u64>, Malformed> {
        let mut lengths = self.tokens("content-length");
        let Some(first) = lengths.next() else { return Ok(None) };
        let plain = first.iter().all(u8::is_ascii_digit) && lengths.all(|other| other == first);
        let length = str::from_utf8(first).ok().filter(|_| plain).and_then(|n| n.parse().ok());
        length.map(Some).ok_or(Malformed("Content-Length is not one number"))
    }

    pub(crate) fn encode_after(&self, first_line: String) -> Vec<u8> {
        let mut bytes = first_line.into_bytes();
        for (name, value) in &self.0 {
            for part in [b"\r\n", name.as_bytes(), b": ", value] {
                bytes.extend_from_slice(part);
            }
        }
        bytes.extend_from_slice(b"\r\n\r\n");
        bytes
    }
}
