//! Idle connections to upstream servers, each kept for the program that last used it.
//!
//! A connection is never passed to another program. Whatever one program left on it, an unread
//! body or a login, would apply to the next one's request and to the credentials in that.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::{ProgramId, Target};
use tokio::time::Instant;

/// Outlasts most pauses between an agent's calls, but not the minute that load balancers allow.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
const IDLE_PER_PROGRAM_MAX: usize = 16;

/// Rises with each connection that is kept.
type Sequence = u64;

pub struct Pool<C> {
    /// Bounds descriptors and memory however many programs there are. The oldest makes room.
    limit: usize,
    idle: BTreeMap<(ProgramId, Sequence), (Target, C)>,
    by_age: BTreeMap<Sequence, (ProgramId, Instant)>,
    last_sequence: Sequence,
}

impl<C> Pool<C> {
    pub fn new(limit: usize) -> Self {
        Self { limit, idle: BTreeMap::new(), by_age: BTreeMap::new(), last_sequence: 0 }
    }

    /// The newest, which the server is least likely to have closed.
    pub fn take(&mut self, program: ProgramId, to: &Target) -> Option<C> {
        let (sequence, _) = self.of(program).rfind(|(_, target)| *target == to)?;
        self.remove(sequence)
    }

    /// Returns the connection that had to make room, if any.
    pub fn keep(&mut self, program: ProgramId, to: Target, idle: C, now: Instant) -> Option<C> {
        self.last_sequence += 1;
        self.idle.insert((program, self.last_sequence), (to, idle));
        self.by_age.insert(self.last_sequence, (program, now));
        let own = self.of(program).nth_back(IDLE_PER_PROGRAM_MAX).map(|(sequence, _)| sequence);
        let anyones = self.by_age.keys().next().filter(|_| self.by_age.len() > self.limit);
        self.remove(own.or(anyones.copied())?)
    }

    /// A connection that has been idle for too long.
    pub fn poll_expired(&mut self, now: Instant) -> Option<C> {
        let oldest = self.by_age.first_key_value();
        let (&sequence, _) = oldest.filter(|(_, (_, since))| now >= *since + IDLE_TIMEOUT)?;
        self.remove(sequence)
    }

    pub fn take_all(&mut self) -> Vec<C> {
        self.by_age.clear();
        std::mem::take(&mut self.idle).into_values().map(|(_, connection)| connection).collect()
    }

    fn of(&self, program: ProgramId) -> impl DoubleEndedIterator<Item = (Sequence, &Target)> {
        let own = self.idle.range((program, 0)..=(program, Sequence::MAX));
        own.map(|((_, sequence), (to, _))| (*sequence, to))
    }

    fn remove(&mut self, sequence: Sequence) -> Option<C> {
        let (program, _) = self.by_age.remove(&sequence)?;
        self.idle.remove(&(program, sequence)).map(|(_, connection)| connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_TOTAL_MAX: usize = 8192;

    fn target(host: &str) -> Target {
        format!("https://{host}").parse().unwrap()
    }

    #[test]
    fn a_connection_goes_back_only_to_its_own_program_and_target() {
        let (mut pool, [a, b]) = (Pool::new(IDLE_TOTAL_MAX), [1, 2].map(ProgramId));
        for name in ["old", "new"] {
            pool.keep(a, target("model"), name, Instant::now());
        }
        assert_eq!([pool.take(b, &target("model")), pool.take(a, &target("tool"))], [None, None]);
        assert_eq!(
            [(); 3].map(|()| pool.take(a, &target("model"))),
            [Some("new"), Some("old"), None]
        );
    }

    #[test]
    fn a_busy_program_displaces_only_its_own_connections() {
        let (mut pool, now) = (Pool::new(IDLE_TOTAL_MAX), Instant::now());
        pool.keep(ProgramId(1), target("model"), 0, now);
        let displaced =
            (1..=10_000).filter_map(|n| pool.keep(ProgramId(2), target("model"), n, now));
        assert!(displaced.eq(1..=10_000 - IDLE_PER_PROGRAM_MAX));
    }

    #[test]
    fn forty_thousand_programs_keep_a_bounded_number_for_a_bounded_time() {
        let (mut pool, now) = (Pool::new(IDLE_TOTAL_MAX), Instant::now());
        let first_kept = 40_000 - IDLE_TOTAL_MAX as u64;
        let displaced =
            (0..40_000).filter_map(|n| pool.keep(ProgramId(n), target("model"), n, now));
        assert!(displaced.eq(0..first_kept));
        assert_eq!(pool.poll_expired(now + IDLE_TIMEOUT / 2), None);
        assert!(
            std::iter::from_fn(|| pool.poll_expired(now + IDLE_TIMEOUT)).eq(first_kept..40_000)
        );
        assert!(pool.idle.is_empty());
    }
}
