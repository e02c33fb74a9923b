//! Lets work wait for its share of so many bytes of memory.
//!
//! Work cannot be stopped once it has begun, so each owner leaves room for those who come later. It may hold half of
//! what the others have left, and [three quarters](share_of) with urgent work. Whoever holds least goes first, and
//! equals take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use driftwood_protocol::share::share_of;
use tokio::sync::watch;

/// Urgent work is brief, so this many times as much of it may be under way.
const URGENT_PER_PLACE: usize = 4;

/// Clones share it.
#[derive(Clone)]
pub struct FairQueue(Arc<Mutex<Line>>);

/// A place in the line, and then the right to the bytes. Dropping it gives up either.
pub struct Claim {
    queue: FairQueue,
    owner: String,
    rank: Rank,
    bytes: usize,
    is_granted: watch::Receiver<bool>,
}

/// Whether it can wait, and when it came.
type Rank = (bool, u64);

struct Line {
    capacity_bytes: usize,
    places: usize,
    held_bytes: usize,
    counter: u64,
    /// Those that hold anything, or wait.
    owners: BTreeMap<String, Owner>,
}

struct Owner {
    held_bytes: usize,
    /// When it came, or was last served.
    since: u64,
    waiting: BTreeMap<Rank, (usize, watch::Sender<bool>)>,
}

impl FairQueue {
    /// Work that needs over three quarters of `capacity_bytes` counts as that much, so only one such runs at a time.
    /// Small work counts as one of so many `places`.
    pub fn new(capacity_bytes: usize, places: usize) -> Self {
        let line =
            Line { capacity_bytes, places, held_bytes: 0, counter: 0, owners: BTreeMap::new() };
        Self(Arc::new(Mutex::new(line)))
    }

    /// Stands in line. Nothing is refused, so the caller bounds how many claims there are.
    pub fn claim(&self, owner: &str, bytes: usize, is_urgent: bool) -> Claim {
        let (mut line, (grant, is_granted)) = (self.line(), watch::channel(false));
        let least =
            line.capacity_bytes / line.places / if is_urgent { URGENT_PER_PLACE } else { 1 };
        let bytes = bytes.clamp(least, share_of(line.capacity_bytes, 0));
        line.counter += 1;
        let rank = (!is_urgent, line.counter);
        let new = || Owner { held_bytes: 0, since: rank.1, waiting: BTreeMap::new() };
        line.owners
            .entry(owner.to_owned())
            .or_insert_with(new)
            .waiting
            .insert(rank, (bytes, grant));
        line.serve();
        Claim { queue: self.clone(), owner: owner.to_owned(), rank, bytes, is_granted }
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Line {
    fn serve(&mut self) {
        while let Some(next) = self.next()
            && let Some(owner) = self.owners.get_mut(&next)
            && let Some((_, (bytes, grant))) = owner.waiting.pop_first()
        {
            self.counter += 1;
            self.held_bytes += bytes;
            (owner.held_bytes, owner.since) = (owner.held_bytes + bytes, self.counter);
            grant.send_replace(true);
        }
    }

    /// Whose first claim may be granted now. While one waits who holds nothing, those who hold anything get no more.
    fn next(&self) -> Option<String> {
        let firsts = self.owners.iter().filter_map(|(name, owner)| {
            let (&(can_wait, _), &(bytes, _)) = owner.waiting.first_key_value()?;
            let others = self.held_bytes - owner.held_bytes;
            let share = match can_wait {
                _ if owner.held_bytes == 0 => self.capacity_bytes - others,
                true => (self.capacity_bytes - others) / 2,
                false => share_of(self.capacity_bytes, others),
            };
            Some((owner.held_bytes, owner.since, name, owner.held_bytes + bytes <= share))
        });
        let has_newcomer = firsts.clone().any(|(held, ..)| held == 0);
        let ready = firsts.filter(|&(held, .., fits)| fits && (held == 0 || !has_newcomer));
        ready.min().map(|(_, _, name, _)| name.clone())
    }
}

impl Claim {
    /// Waits until the work may begin. Cancel safe.
    pub async fn granted(&mut self) {
        _ = self.is_granted.wait_for(|it| *it).await;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let line = &mut *self.queue.line();
        let owner = line.owners.get_mut(&self.owner).expect("it has this claim");
        if owner.waiting.remove(&self.rank).is_none() {
            owner.held_bytes -= self.bytes;
            line.held_bytes -= self.bytes;
        }
        if owner.held_bytes == 0 && owner.waiting.is_empty() {
            line.owners.remove(&self.owner);
        }
        line.serve();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claims(queue: &FairQueue, owner: &str, count: usize, bytes: usize) -> Vec<Claim> {
        (0..count).map(|_| queue.claim(owner, bytes, false)).collect()
    }

    fn granted(claims: &[Claim]) -> usize {
        claims.iter().filter(|it| *it.is_granted.borrow()).count()
    }

    #[test]
    fn each_owner_leaves_room_for_the_next_and_for_its_own_urgent_work() {
        let queue = FairQueue::new(3_200, 8);
        let first = claims(&queue, "first", 100, 1);
        let urgent = Vec::from_iter((0..100).map(|_| queue.claim("first", 1, true)));
        let second = claims(&queue, "second", 100, 1);
        assert_eq!([&first, &urgent, &second].map(|it| granted(it)), [4, 8, 1]);
        drop((first, urgent));
        assert_eq!(granted(&second), 4);
    }

    #[test]
    fn a_newcomer_waits_for_one_turn_of_each_owner_however_long_their_lines_are() {
        let queue = FairQueue::new(800, 8);
        let mut lines = Vec::from_iter((0..8).map(|it| claims(&queue, &it.to_string(), 50, 1)));
        let newcomer = claims(&queue, "newcomer", 1, 1);
        for line in &mut lines {
            line.retain(|it| !*it.is_granted.borrow());
        }
        assert_eq!(granted(&newcomer), 1);
    }

    #[test]
    fn large_work_is_not_starved_by_small_and_runs_beside_no_other_that_is_large() {
        let queue = FairQueue::new(800, 8);
        let (mut small, large) =
            (claims(&queue, "small", 50, 1), claims(&queue, "large", 2, 9_999));
        assert_eq!(granted(&large), 0);
        small.drain(..2);
        assert_eq!((granted(&large), granted(&small)), (1, 2));
        drop((small, large));
        assert!(queue.line().owners.is_empty() && queue.line().held_bytes == 0);
    }
}
