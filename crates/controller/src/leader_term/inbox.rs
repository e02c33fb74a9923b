//! The queue in which nodes' messages wait for the leader.
//!
//! A tick comes only once it is empty, so that a backlog does not look like silence. That holds only while each
//! session's reader waits for nothing but this queue. So the leader takes [lists](super::lists) out of it like any
//! message and sets them aside, and each session has its own room for those: no node's lists hold up another's vitals.

use std::sync::Arc;

use driftwood_protocol::control::{AnchorReport, Report};
use tokio::sync::{Semaphore, mpsc};

use super::lists::List;
use super::session::Incoming;
use crate::cluster::{Input, SessionId};

const MESSAGES_MAX: usize = 4_096;
/// Enough to ask about 50,000 programs, or to name half a million.
const ANCHORS_LISTS_BYTES_MAX: usize = 4 << 20;
/// Every executor may relay the same list.
const RELAYED_LISTS_BYTES_MAX: usize = 256 << 10;
/// Enough for the files of a million long sleepers.
const LEFTOVERS_BYTES_MAX: usize = 256 << 20;

pub fn channel() -> (mpsc::Sender<Incoming>, mpsc::Receiver<Incoming>) {
    mpsc::channel(MESSAGES_MAX)
}

/// One session's end.
pub struct Inbox {
    session: SessionId,
    messages: mpsc::Sender<Incoming>,
    anchors_lists: Room,
    relayed_lists: Room,
    leftovers: Room,
}

/// An executor has more leftovers unread than there is room for. It names them afresh on its next connection.
#[derive(Debug, PartialEq, Eq)]
pub struct Overrun;

/// Bytes that a session may have in unread lists.
struct Room {
    free: Arc<Semaphore>,
    bytes_max: usize,
}

impl Room {
    fn new(bytes_max: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(bytes_max)), bytes_max }
    }

    /// A list that is larger than all the room takes all of it.
    fn share(&self, bytes: usize) -> u32 {
        u32::try_from(bytes.min(self.bytes_max)).expect("no room is so large")
    }
}

impl Inbox {
    pub fn new(session: SessionId, messages: mpsc::Sender<Incoming>) -> Self {
        Self {
            session,
            messages,
            anchors_lists: Room::new(ANCHORS_LISTS_BYTES_MAX),
            relayed_lists: Room::new(RELAYED_LISTS_BYTES_MAX),
            leftovers: Room::new(LEFTOVERS_BYTES_MAX),
        }
    }

    pub async fn send(&self, message: Incoming) {
        _ = self.messages.send(message).await;
    }

    /// Passes on what a node has said in so many bytes. Only an anchor ever waits for room, and only for its own.
    pub async fn send_report(&self, message: Incoming, bytes: usize) -> Result<(), Overrun> {
        let Incoming::Input(input) = message else {
            self.send(message).await;
            return Ok(());
        };
        let bytes = bytes + size_of::<List>();
        let take = |room: &Room| room.free.clone().try_acquire_many_owned(room.share(bytes)).ok();
        let room = match &input {
            Input::Report(_, Report::Leftovers(_)) => take(&self.leftovers).ok_or(Overrun)?,
            Input::Report(_, Report::Inquire(..) | Report::LookUp(..) | Report::Errand(..)) => {
                // The anchor repeats these.
                let Some(room) = take(&self.relayed_lists) else { return Ok(()) };
                room
            }
            Input::AnchorReport(
                _,
                AnchorReport::Inquire(_) | AnchorReport::Witness(_) | AnchorReport::LookUp(..),
            ) => {
                let room = &self.anchors_lists;
                let taken = room.free.clone().acquire_many_owned(room.share(bytes)).await;
                taken.expect("it is never closed")
            }
            _ => {
                self.send(Incoming::Input(input)).await;
                return Ok(());
            }
        };
        self.send(Incoming::List(List { session: self.session, input, room })).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Boot;
    use futures::FutureExt;

    use super::*;

    const ANCHOR: SessionId = SessionId(1);
    const EXECUTOR: SessionId = SessionId(2);

    /// A leader that takes every message at once, and reads no list.
    struct Leader {
        messages: mpsc::Receiver<Incoming>,
        lists: Vec<List>,
        others: usize,
    }

    impl Leader {
        fn with<const N: usize>(sessions: [SessionId; N]) -> (Self, [Inbox; N]) {
            let (sender, messages) = channel();
            let inboxes = sessions.map(|it| Inbox::new(it, sender.clone()));
            (Self { messages, lists: Vec::new(), others: 0 }, inboxes)
        }

        /// None if the reader would have to wait.
        fn hear(&mut self, from: &Inbox, it: Input, bytes: usize) -> Option<Result<(), Overrun>> {
            let sent = from.send_report(Incoming::Input(it), bytes).now_or_never();
            match self.messages.try_recv() {
                Ok(Incoming::List(list)) => self.lists.push(list),
                Ok(_) => self.others += 1,
                Err(_) => {}
            }
            sent
        }
    }

    fn witness(anchor: SessionId) -> Input {
        Input::AnchorReport(anchor, AnchorReport::Witness(Vec::new()))
    }

    fn leftovers() -> Input {
        Input::Report(EXECUTOR, Report::Leftovers(Vec::new()))
    }

    #[test]
    fn no_number_of_lists_comes_before_a_tick_or_holds_up_an_executors_own_reports() {
        let (mut leader, [executor]) = Leader::with([EXECUTOR]);
        for _ in 0..2 * MESSAGES_MAX {
            let relayed = Input::Report(EXECUTOR, Report::Inquire(Boot(1), Vec::new()));
            assert_eq!(leader.hear(&executor, relayed, 100), Some(Ok(())));
        }
        let relayed = leader.lists.len();
        assert_eq!(relayed, RELAYED_LISTS_BYTES_MAX / (100 + size_of::<List>()));
        assert_eq!(leader.hear(&executor, leftovers(), 100), Some(Ok(())));
        let leaving = Input::Report(EXECUTOR, Report::Leaving);
        assert_eq!(leader.hear(&executor, leaving, 100), Some(Ok(())));
        assert_eq!((leader.others, leader.lists.len()), (1, relayed + 1));
    }

    /// Its vitals would wait unread behind them: see `journal/bugs/a-full-fleet-evicts-itself.md`.
    #[test]
    fn an_executors_leftovers_do_not_wait_for_other_nodes_lists() {
        let other = SessionId(3);
        let (mut leader, [anchor, executor, second]) = Leader::with([ANCHOR, EXECUTOR, other]);
        while leader.hear(&anchor, witness(ANCHOR), 20).is_some() {}
        assert!(leader.lists.len() > MESSAGES_MAX, "a burst of users must fit");
        assert_eq!(leader.hear(&executor, leftovers(), 20), Some(Ok(())));
        assert_eq!(leader.hear(&second, witness(other), 20), Some(Ok(())));

        leader.lists.swap_remove(0);
        assert_eq!(leader.hear(&anchor, witness(ANCHOR), 20), Some(Ok(())));
    }

    #[test]
    fn an_executor_does_not_even_wait_for_its_own_leftovers() {
        let (mut leader, [executor]) = Leader::with([EXECUTOR]);
        assert_eq!(leader.hear(&executor, leftovers(), 2 * LEFTOVERS_BYTES_MAX), Some(Ok(())));
        assert_eq!(leader.hear(&executor, leftovers(), 20), Some(Err(Overrun)));
    }
}
