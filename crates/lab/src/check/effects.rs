//! An effect has one key, which is its alone, and the same content in every attempt.

use std::collections::{HashSet, VecDeque};

use xxhash_rust::xxh3::xxh3_128;

use super::{Message, Violation, require};
use crate::wire::Origin;

/// An attempt at an older effect than these is still caught, as a duplicate stamp.
const RECENT_EFFECTS: usize = 8;
const RECENT_VALUES: usize = 1 << 20;

/// A request that a server has read in full.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub origin: Origin,
    pub key: Option<String>,
    /// A hash of the method, target, headers and body.
    pub content: u64,
    pub body_crc: u32,
    /// The messages of a body that has no checksum.
    pub prompt: Vec<Message>,
}

/// The first attempts at one harness's latest effects on one server.
#[derive(Default)]
pub struct Effects {
    recent: VecDeque<Attempt>,
}

impl Effects {
    pub fn has_turn(&self, turn: u64) -> bool {
        self.recent.iter().any(|first| first.origin.turn == turn)
    }

    pub fn add(&mut self, attempt: &Attempt) -> Result<(), Violation> {
        let turn = attempt.origin.turn;
        require!(
            attempt.origin.body_crc.is_none_or(|crc| crc == attempt.body_crc),
            Corruption,
            "a request's body in turn {turn} does not match its checksum"
        );
        if let Some(first) = self.recent.iter().find(|first| first.origin.turn == turn) {
            require!(
                (&first.key, first.content) == (&attempt.key, attempt.content),
                ChangedEffect,
                "{first:?} was retried as {attempt:?}"
            );
            return Ok(());
        }
        if self.recent.len() == RECENT_EFFECTS {
            self.recent.pop_front();
        }
        self.recent.push_back(attempt.clone());
        Ok(())
    }
}

/// Notices a value that repeats, such as a key used by two harnesses, among the last million.
#[derive(Default)]
pub struct Uniqueness {
    seen: HashSet<u128>,
    order: VecDeque<u128>,
}

impl Uniqueness {
    pub fn is_new(&mut self, value: &str) -> bool {
        let hash = xxh3_128(value.as_bytes());
        if !self.seen.insert(hash) {
            return false;
        }
        self.order.push_back(hash);
        if self.order.len() > RECENT_VALUES {
            self.order.pop_front().map(|oldest| self.seen.remove(&oldest));
        }
        true
    }
}
