//! A cache of the last few seconds' lookups, for work that can detect a stale value.
//!
//! When a rack dies, hundreds of readers each want a dozen pieces of a few logs. If every piece
//! began with a question to ZooKeeper, the seals would queue behind thousands of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Long enough for a failover or a move.
const LIFETIME: Duration = Duration::from_secs(3);

type Answer<V> = Arc<OnceCell<Arc<V>>>;

/// What was looked up lately, or is being looked up.
pub struct Recent<K, V> {
    answers: Mutex<BTreeMap<K, (Instant, Answer<V>)>>,
    own: Mutex<BTreeMap<K, Weak<V>>>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { answers: Mutex::default(), own: Mutex::default() }
    }
}

impl<K: Copy + Ord, V> Recent<K, V> {
    /// Does `work` with a recent answer for `key`. If the work fails or is incomplete with a cached
    /// answer, it is repeated with a fresh one.
    pub async fn with<T, E, Asking, Working>(
        &self,
        key: K,
        ask: impl Fn() -> Asking,
        work: impl Fn(Arc<V>) -> Working,
        is_complete: impl FnOnce(&T) -> bool,
    ) -> Result<T, E>
    where
        Asking: Future<Output = Result<V, E>>,
        Working: Future<Output = Result<T, E>>,
    {
        let (shared, mut is_own) = (self.answer(key), false);
        let answer = shared.get_or_try_init(|| async {
            is_own = true;
            ask().await.map(Arc::new)
        });
        let outcome = work(answer.await?.clone()).await;
        if is_own || outcome.as_ref().is_ok_and(is_complete) {
            return outcome;
        }
        work(self.put(key, ask().await?)).await
    }

    /// A recent answer for `key`. A failure is not remembered.
    pub async fn get<E>(
        &self,
        key: K,
        ask: impl Future<Output = Result<V, E>>,
    ) -> Result<Arc<V>, E> {
        self.answer(key).get_or_try_init(|| async { ask.await.map(Arc::new) }).await.cloned()
    }

    /// Replaces the answer for `key`.
    pub fn put(&self, key: K, fresh: V) -> Arc<V> {
        let fresh = Arc::new(fresh);
        self.current().insert(key, (Instant::now(), Arc::new(fresh.clone().into())));
        fresh
    }

    /// What this process has itself written needs no lookup. It is the answer for as long as the result is held.
    #[must_use]
    pub fn put_own(&self, key: K, written: V) -> Arc<V> {
        let (written, mut own) = (Arc::new(written), self.own.lock());
        own.retain(|_, it| it.strong_count() > 0);
        own.insert(key, Arc::downgrade(&written));
        drop(own);
        self.answers.lock().remove(&key);
        written
    }

    /// The answer for `key` if there is one already, which nobody else will then get.
    pub fn take(&self, key: K) -> Option<V> {
        let (_, answer) = self.current().remove(&key)?;
        Arc::into_inner(Arc::into_inner(answer)?.into_inner()?)
    }

    /// Drops the answer for `key`, which is known to have changed.
    pub fn forget(&self, key: K) {
        self.answers.lock().remove(&key);
        self.own.lock().remove(&key);
    }

    fn answer(&self, key: K) -> Answer<V> {
        let own = self.own.lock().get(&key).and_then(Weak::upgrade);
        let first = || (Instant::now(), Arc::new(OnceCell::new_with(own)));
        self.current().entry(key).or_insert_with(first).1.clone()
    }

    fn current(&self) -> MutexGuard<'_, BTreeMap<K, (Instant, Answer<V>)>> {
        let mut answers = self.answers.lock();
        answers.retain(|_, (since, _)| since.elapsed() < LIFETIME);
        answers
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Its answer is how often it has been asked.
    #[derive(Default)]
    struct Counter {
        recent: Recent<(), u32>,
        asked: Cell<u32>,
    }

    impl Counter {
        async fn at_least(&self, wanted: u32) -> Result<u32, ()> {
            let ask = || async {
                sleep(Duration::from_millis(1)).await;
                self.asked.update(|count| count + 1);
                Ok(self.asked.get())
            };
            self.recent.with((), ask, async |answer| Ok(*answer), |&it| it >= wanted).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_one_answer_until_it_is_old() {
        let counter = Counter::default();
        assert_eq!(join_all([1; 10].map(|wanted| counter.at_least(wanted))).await, [Ok(1); 10]);
        sleep(LIFETIME).await;
        assert_eq!(counter.at_least(1).await, Ok(2));
    }

    #[tokio::test(start_paused = true)]
    async fn work_falls_short_only_on_an_answer_of_its_own() {
        let counter = Counter::default();
        assert_eq!(counter.at_least(9).await, Ok(1));
        assert_eq!(counter.at_least(9).await, Ok(2));
        assert_eq!(counter.at_least(2).await, Ok(2));
    }
}
