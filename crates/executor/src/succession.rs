//! Keeps a task from overlapping the one that it replaces.
//!
//! Aborting a task does not stop a poll that another thread is in the middle of. Without this, an old
//! incarnation's frame could follow its successor's attach, and pass for the successor's own.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::sync::Mutex;

pub struct Succession<K>(BTreeMap<K, Weak<Mutex<()>>>);

impl<K: Ord> Succession<K> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Makes `task` wait until no other that has begun under `key` is left.
    pub fn follow<F: Future>(
        &mut self,
        key: K,
        task: F,
    ) -> impl Future<Output = F::Output> + use<K, F> {
        self.0.retain(|_, turn| turn.strong_count() > 0);
        let turn = self.0.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        self.0.insert(key, Arc::downgrade(&turn));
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
