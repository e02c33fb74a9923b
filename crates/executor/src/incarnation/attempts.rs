//! The ways to rebuild a program, in the order that they are tried.
//!
//! ```text
//!   the latest checkpoint and drafts ─▶ the same without drafts ─▶ the fallback
//! ```
//!
//! The fallback goes first if the store is down, and only that is on this disk. A lineage that lacked a layer
//! is tried again if that is put back while the other waits for the store.
//!
//! A sleeper is taken over without being loaded, so its attempt is not over until it has been woken.

use std::collections::VecDeque;

use driftwood_protocol::control::Outcome;
use driftwood_protocol::{ClockShift, History, Lineage};

use super::action::{End, Source};
use crate::restore::RestoreError;

pub struct Attempts {
    /// The first is the one being tried.
    lineages: VecDeque<Lineage>,
    is_first: bool,
    use_drafts: bool,
    failures: Vec<String>,
    /// A lineage that failed for want of a layer, which an audit may yet find.
    damaged: Option<Lineage>,
    /// Set if the program has slept here.
    pub clock_shift: Option<ClockShift>,
}

impl Attempts {
    pub fn new(history: History) -> Self {
        Self {
            lineages: std::iter::once(history.latest).chain(history.fallback).collect(),
            is_first: true,
            use_drafts: true,
            failures: Vec::new(),
            damaged: None,
            clock_shift: None,
        }
    }

    /// Whether the latest lineage is being tried, and nothing has gone wrong.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// Forgets the spans that the controller is told to, because their logs may then be deleted.
    pub fn adopt(&mut self, shift: ClockShift) {
        let mut lineages = std::mem::take(&mut self.lineages).into_iter();
        let latest = lineages.next().expect("one is being tried");
        let mut history = History { latest, fallback: lineages.next(), ..History::default() };
        history.adopt(shift);
        self.lineages = Self::new(history).lineages;
    }

    pub fn source(&self) -> Source {
        let alternative = self.lineages.get(1).filter(|_| self.is_first);
        // What a fork lacks is its parent's, and no part of that checkpoint.
        let damaged = self.damaged.as_ref().filter(|lineage| lineage.parent.is_none());
        Source::Lineage {
            lineage: self.lineages[0].clone(),
            use_drafts: self.use_drafts,
            alternative: alternative.cloned().map(Box::new),
            damaged: damaged.map(|lineage| lineage.checkpoint.clone()),
        }
    }

    /// Moves on to the next way, or says how the incarnation ends if there is none.
    pub fn handle_failure(&mut self, error: RestoreError) -> Result<(), End> {
        self.is_first = false;
        match error {
            RestoreError::StoreDown => self.lineages.rotate_left(1),
            RestoreError::DraftLost => {}
            RestoreError::Repaired => {
                self.failures.pop();
                self.lineages.push_front(self.damaged.take().expect("it was looked out for"));
            }
            RestoreError::Diverged { with_drafts: true, .. } => self.use_drafts = false,
            RestoreError::Diverged { why, .. } | RestoreError::Missing(why) => {
                self.give_up_lineage(why)?
            }
            RestoreError::Damaged(why) => {
                self.damaged = self.lineages.front().cloned();
                self.give_up_lineage(why)?;
            }
            RestoreError::Unsupported(why) => return Err(End::Unreadable(why)),
            RestoreError::Trap(why) => return Err(End::Ended(Outcome::Failed(why))),
            RestoreError::NoRoom(bytes) => return Err(End::NoRoom(bytes)),
            RestoreError::Host(why)
            | RestoreError::WorkerLost(why)
            | RestoreError::PageLost(why) => {
                return Err(End::GivenUp(why));
            }
        }
        Ok(())
    }

    fn give_up_lineage(&mut self, why: String) -> Result<(), End> {
        self.failures.push(why);
        self.lineages.pop_front();
        if !self.lineages.is_empty() {
            return Ok(());
        }
        let why = self.failures.join("\nand from the checkpoint before: ");
        Err(match self.damaged.is_some() {
            true => End::Unrestorable(why),
            false => End::Ended(Outcome::Diverged(why)),
        })
    }
}
