//! The queues in which nodes' messages wait for the leader.
//!
//! A tick comes after all that may show a node to be alive, or a backlog would look like silence. Anchors'
//! lists of programs, and executors' lists of files, show nothing of the kind and grow with the cluster. So they have
//! a queue of their own, which the leader reads only while it has nothing else to do, and no verdict waits for them.

use driftwood_protocol::control::{AnchorReport, Report};
use tokio::sync::mpsc;

use super::session::Incoming;
use crate::cluster::Input;

const MESSAGES_MAX: usize = 4_096;
/// Enough for the files of a million long sleepers.
const LISTS_MAX: usize = 1_024;

/// The sessions' end.
#[derive(Clone)]
pub struct Inbox {
    messages: mpsc::Sender<Incoming>,
    lists: mpsc::Sender<Input>,
}

/// The leader's end.
pub struct Queues {
    pub messages: mpsc::Receiver<Incoming>,
    pub lists: mpsc::Receiver<Input>,
}

impl Inbox {
    pub fn new() -> (Self, Queues) {
        let (messages, lists) = (mpsc::channel(MESSAGES_MAX), mpsc::channel(LISTS_MAX));
        let queues = Queues { messages: messages.1, lists: lists.1 };
        (Self { messages: messages.0, lists: lists.0 }, queues)
    }

    /// Waits for room, unless an executor only relays the message. The anchor will repeat such a one, and
    /// the executor's own reports must not wait behind it.
    pub async fn send(&self, message: Incoming) {
        match message {
            Incoming::Input(
                list @ Input::Report(
                    _,
                    Report::Inquire(..) | Report::LookUp(..) | Report::Errand(..),
                ),
            ) => {
                _ = self.lists.try_send(list);
            }
            Incoming::Input(
                list @ (Input::AnchorReport(
                    _,
                    AnchorReport::Inquire(_) | AnchorReport::Witness(_) | AnchorReport::LookUp(..),
                )
                | Input::Report(_, Report::Leftovers(_))),
            ) => _ = self.lists.send(list).await,
            message => _ = self.messages.send(message).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Boot;
    use futures::FutureExt;

    use super::*;
    use crate::cluster::SessionId;

    #[test]
    fn no_number_of_lists_comes_before_a_tick_or_holds_up_an_executors_own_reports() {
        let (inbox, queues) = Inbox::new();
        let send = |input| inbox.send(Incoming::Input(input)).now_or_never().is_some();
        let (session, programs) = (SessionId(1), Vec::new());
        assert!(send(Input::AnchorReport(session, AnchorReport::Inquire(programs.clone()))));
        assert!(send(Input::Report(session, Report::Leftovers(Vec::new()))));
        for _ in 0..2 * MESSAGES_MAX {
            assert!(send(Input::Report(session, Report::Inquire(Boot(1), programs.clone()))));
        }
        assert!(send(Input::Report(session, Report::Leaving)));
        assert_eq!((queues.messages.len(), queues.lists.len()), (1, LISTS_MAX));
    }

    /// Its vitals would wait unread behind them: see `journal/bugs/a-full-fleet-evicts-itself.md`.
    #[test]
    #[should_panic = "a known issue"]
    fn an_executors_leftovers_do_not_wait_for_other_nodes_lists() {
        let (inbox, _queues) = Inbox::new();
        let send = |input| inbox.send(Incoming::Input(input)).now_or_never().is_some();
        for _ in 0..LISTS_MAX {
            send(Input::AnchorReport(SessionId(1), AnchorReport::Witness(Vec::new())));
        }
        let leftovers = Input::Report(SessionId(2), Report::Leftovers(Vec::new()));
        assert!(send(leftovers), "a known issue");
    }
}
