//! The lists that the leader has set aside: anchors' of programs, and executors' of files.
//!
//! They grow with the cluster and show nobody to be alive, so no verdict waits for them. But users do, so they have
//! a share of each tick, which comes before API calls.
//!
//! Each session's lists are read in order, and sessions get equal numbers of bytes. So a question about one program
//! does not wait for other nodes' pages of thousands.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;

use crate::cluster::{Input, SessionId};

pub struct List {
    pub session: SessionId,
    pub input: Input,
    /// Its bytes, which its session gets back once it has been read.
    pub room: OwnedSemaphorePermit,
}

pub struct Lists {
    /// By the value that `turn` is to have when each is read, and with the time at which it was set aside.
    waiting: BTreeMap<(usize, SessionId), (List, Duration)>,
    /// How many bytes a session that always had a list waiting would have had read by now.
    turn: usize,
    last_turns: BTreeMap<SessionId, usize>,
    share: Duration,
    /// Since the last tick. None if no list has been read.
    spent: Option<Duration>,
}

impl Lists {
    /// They may take `share` of the time between two ticks.
    pub fn new(share: Duration) -> Self {
        let (waiting, last_turns) = Default::default();
        Self { waiting, turn: 0, last_turns, share, spent: None }
    }

    pub fn set_aside(&mut self, list: List, now: Duration) {
        let turn = self.last_turns.entry(list.session).or_default();
        *turn = self.turn.max(*turn) + list.room.num_permits();
        self.waiting.insert((*turn, list.session), (list, now));
    }

    /// A node says all of it again on its next connection.
    pub fn forget(&mut self, session: SessionId) {
        if self.last_turns.remove(&session).is_some_and(|it| it >= self.turn) {
            self.waiting.retain(|(_, of), _| *of != session);
        }
    }

    pub fn handle_tick(&mut self) {
        self.spent = None;
    }

    /// Whether the next tick must wait for some to be read. A leader that is always late would read none otherwise.
    pub fn are_owed(&self) -> bool {
        self.spent.is_none() && !self.waiting.is_empty()
    }

    pub fn are_due(&self) -> bool {
        self.spent.is_none_or(|it| it < self.share) && !self.waiting.is_empty()
    }

    /// Say how long it took to read with [`Self::handle_read`].
    pub fn poll(&mut self) -> Option<Input> {
        let ((turn, _), (list, _)) = self.are_due().then(|| self.waiting.pop_first())??;
        self.turn = turn;
        Some(list.input)
    }

    pub fn handle_read(&mut self, took: Duration) {
        *self.spent.get_or_insert_default() += took;
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// When the list that is read next was set aside.
    pub fn next_waits_since(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|(_, (_, since))| *since)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    const SHARE: Duration = Duration::from_millis(25);

    /// Each is a session, a name and a size.
    fn set_aside(lists: &mut Lists, all: &[(u64, &str, u32)]) {
        for &(session, name, bytes) in all {
            let room = Arc::new(Semaphore::new(1 << 20)).try_acquire_many_owned(bytes).unwrap();
            let list =
                List { session: SessionId(session), input: Input::Follower(name.into()), room };
            lists.set_aside(list, Duration::ZERO);
        }
    }

    fn read(lists: &mut Lists, each_takes: Duration) -> String {
        let mut names = String::new();
        while let Some(Input::Follower(name)) = lists.poll() {
            names += &name;
            lists.handle_read(each_takes);
        }
        names
    }

    #[test]
    fn a_short_list_passes_other_sessions_pages_but_not_its_own() {
        let mut lists = Lists::new(SHARE);
        set_aside(&mut lists, &[(1, "A", 9_000), (1, "b", 1), (2, "C", 9_500), (3, "d", 100)]);
        assert_eq!(read(&mut lists, Duration::ZERO), "dAbC");
    }

    #[test]
    fn short_lists_without_end_do_not_keep_a_page_waiting() {
        let mut lists = Lists::new(SHARE);
        set_aside(&mut lists, &[(1, "A", 250)]);
        set_aside(&mut lists, &[(2, "b", 100); 4]);
        assert_eq!(read(&mut lists, Duration::ZERO), "bbAbb");
    }

    #[test]
    fn lists_get_their_share_of_each_tick_and_no_more() {
        let mut lists = Lists::new(SHARE);
        set_aside(&mut lists, &[(1, "a", 100); 7]);
        for _ in 0..2 {
            assert!(lists.are_owed());
            assert_eq!(read(&mut lists, SHARE * 2 / 5), "aaa");
            assert!(!lists.are_owed() && !lists.are_due());
            lists.handle_tick();
        }
        assert_eq!(read(&mut lists, 9 * SHARE), "a");
        lists.handle_tick();
        assert!(!lists.are_owed());
    }

    #[test]
    fn the_lists_of_a_session_end_with_it() {
        let mut lists = Lists::new(SHARE);
        set_aside(&mut lists, &[(1, "a", 100), (2, "b", 100), (3, "c", 100)]);
        assert_eq!(read(&mut lists, SHARE), "a");
        lists.forget(SessionId(2));
        lists.handle_tick();
        assert_eq!(read(&mut lists, Duration::ZERO), "c");
    }
}
