//! Bounds the connections that are kept open for another request.
//!
//! The oldest makes room for the newest. Otherwise one program's users could take every place, and
//! all others' connections would be closed just as their next request was on its way.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct IdleUsers {
    limit: usize,
    /// The last number that was given out, and the places by theirs.
    places: Mutex<(u64, BTreeMap<u64, oneshot::Sender<()>>)>,
}

struct Place<'a>(&'a IdleUsers, u64);

impl IdleUsers {
    pub fn new(limit: usize) -> Self {
        Self { limit, places: Mutex::default() }
    }

    /// Holds a place until it is needed for another, or this is dropped.
    pub async fn until_displaced(&self) {
        let (keep, displaced) = oneshot::channel();
        let _place = {
            let (last, places) = &mut *self.places.lock();
            *last += 1;
            places.insert(*last, keep);
            if places.len() > self.limit {
                places.pop_first();
            }
            Place(self, *last)
        };
        _ = displaced.await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.places.lock().1.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const IDLE_USERS_MAX: usize = 8192;

    #[test]
    fn the_oldest_idle_user_makes_room_and_one_that_has_left_takes_none() {
        let users = IdleUsers::new(IDLE_USERS_MAX);
        let arrive = || {
            let mut user = Box::pin(users.until_displaced());
            assert!((&mut user).now_or_never().is_none());
            user
        };
        let mut all = Vec::from_iter((0..IDLE_USERS_MAX).map(|_| arrive()));
        all.pop();
        all.extend([arrive(), arrive()]);
        let displaced = all.iter_mut().map(|user| user.now_or_never().is_some());
        assert!(displaced.enumerate().all(|(index, is_displaced)| is_displaced == (index == 0)));
    }
}
