//! Keeps a task from overlapping the one that it replaces.
//!
//! Aborting a task does not stop a poll that another thread is in the middle of. Without this, an old
//! incarnation's frame could follow its successor's attach, and pass for the successor's own.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::sync::Mutex;

pub struct Succession<K> {
    turns: BTreeMap<K, Weak<Mutex<()>>>,
    /// Keys with no task left are swept once there are so many, since a sweep visits them all.
    sweep_at: usize,
}

impl<K: Ord> Succession<K> {
    pub fn new() -> Self {
        Self { turns: BTreeMap::new(), sweep_at: 0 }
    }

    /// Makes `task` wait until no other that has begun under `key` is left.
    pub fn follow<F: Future>(
        &mut self,
        key: K,
        task: F,
    ) -> impl Future<Output = F::Output> + use<K, F> {
        if self.turns.len() >= self.sweep_at {
            self.turns.retain(|_, turn| turn.strong_count() > 0);
            self.sweep_at = 2 * self.turns.len();
        }
        let turn = self.turns.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        self.turns.insert(key, Arc::downgrade(&turn));
        async move {
            let _turn = turn.lock().await;
            task.await
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_task_waits_for_its_predecessor_even_if_one_between_them_never_ran() {
        let mut succession = Succession::new();
        let mut first = Box::pin(succession.follow(1, pending::<()>()));
        assert_eq!((&mut first).now_or_never(), None);
        assert_eq!(succession.follow(1, ready("second")).now_or_never(), None);
        assert_eq!(succession.follow(2, ready("other")).now_or_never(), Some("other"));

        let mut third = Box::pin(succession.follow(1, ready("third")));
        assert_eq!((&mut third).now_or_never(), None);
        drop(first);
        assert_eq!(third.now_or_never(), Some("third"));
    }
}
