//! Which of a node's reads of objects may be under way. The rest wait here, where no time limit runs,
//! and not in the store's queues or on a full link, where they would delay those that users wait for.

use std::sync::Arc;

use tokio::sync::{Mutex, Notify};

const USER_READS_MAX: usize = 32;
const BULK_READS_MAX: usize = 6;
/// So many go on even while users wait, since some user may always be waiting.
const BULK_READS_MIN: usize = 2;

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A program that cannot run without it.
    User,
    /// Nobody in particular.
    Bulk,
}

#[derive(Debug, Default)]
pub(crate) struct Lanes {
    /// For each urgency, the queue, and how many are under way.
    queues: [Mutex<()>; 2],
    running: parking_lot::Mutex<[usize; 2]>,
    one_ended: [Notify; 2],
}

/// The right to have one read under way.
pub struct Turn(Arc<Lanes>, pub(crate) Urgency);

impl Lanes {
    pub async fn admit(self: &Arc<Self>, urgency: Urgency) -> Turn {
        let _first = self.queues[urgency as usize].lock().await;
        let has_room = |&[users, bulk]: &[usize; 2]| match urgency {
            Urgency::User => users < USER_READS_MAX,
            Urgency::Bulk => bulk < if users == 0 { BULK_READS_MAX } else { BULK_READS_MIN },
        };
        while !has_room(&self.running.lock()) {
            self.one_ended[urgency as usize].notified().await;
        }
        self.running.lock()[urgency as usize] += 1;
        Turn(self.clone(), urgency)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.running.lock()[self.1 as usize] -= 1;
        self.0.one_ended.iter().for_each(Notify::notify_one);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn users_never_wait_for_bulk_reads_which_give_way_but_do_not_starve() {
        let lanes = Arc::<Lanes>::default();
        let all =
            |urgency| Vec::from_iter(std::iter::from_fn(|| lanes.admit(urgency).now_or_never()));
        let (bulk, users) = (all(Urgency::Bulk), all(Urgency::User));
        assert_eq!((bulk.len(), users.len()), (BULK_READS_MAX, USER_READS_MAX));
        drop(bulk);
        assert_eq!(all(Urgency::Bulk).len(), BULK_READS_MIN);
    }
}
