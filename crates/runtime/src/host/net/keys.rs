//! The idempotency keys of a program's effects.
//!
//! A key is `UID-TAG-N`. The uid tells programs and their versions apart, and `N` counts up. A restored
//! backup has both as they were, so the tag is entropy that each incarnation journals before it runs.

use std::collections::VecDeque;

use driftwood_http::Doubt;
use driftwood_protocol::FormatLevel;
use driftwood_protocol::fork::SentEffect;

use super::repeats::Repeats;
use crate::format::{convert, stored};

const GIVEN_UP_MAX: usize = 256;

/// Hands out keys.
pub(super) struct EffectKeys {
    uid: String,
    /// Nothing, while a journal of level 1 is replayed.
    pub tag: Option<u64>,
    pub issued: u64,
    /// Tells which requests must not get a new key.
    pub repeats: Repeats,
    /// That of the program's module.
    pub interface: FormatLevel,
    /// The effects that have been given one since somebody began to watch.
    pub watched: Option<Vec<SentEffect>>,
    /// The keys and contents of the last effects that were given up while they were held. A refusal may
    /// still name one. This is not stored, so only a live recorder may read it.
    pub given_up: VecDeque<(String, u64)>,
}

impl EffectKeys {
    pub fn new(uid: &str, interface: FormatLevel) -> Self {
        let (uid, repeats) = (uid.to_owned(), Repeats::default());
        Self {
            uid,
            tag: None,
            issued: 0,
            repeats,
            interface,
            watched: None,
            given_up: VecDeque::new(),
        }
    }

    pub fn issue(&mut self) -> String {
        self.issued += 1;
        let Self { uid, issued, .. } = self;
        match self.tag {
            Some(tag) => format!("{uid}-{tag:016x}-{issued}"),
            None => format!("{uid}-{issued}"),
        }
    }

    pub fn note_given_up(&mut self, key: String, content: u64) {
        self.given_up.truncate(GIVEN_UP_MAX - 1);
        self.given_up.push_front((key, content));
    }

    pub fn fork(&mut self, uid: &str) {
        (self.uid, self.issued, self.watched) = (uid.to_owned(), 0, None);
        self.repeats.fork();
    }
}

/// How a guest whose module has this `interface` is told that an effect is in doubt.
pub(super) fn doubt(interface: FormatLevel) -> Doubt {
    if interface < FormatLevel::V2 { Doubt::BadGateway } else { Doubt::FailedDependency }
}

convert!(struct EffectKeys as stored::EffectKeys {
    uid, tag, issued, repeats,
} without { interface, watched, given_up });
