//! Keeps a request from overtaking one that its program has already closed.
//!
//! A guest's `connect` never waits, so a closed request may still lack a connection. Nothing tells
//! whether the guest gave it up or takes it for sent. Either way it must not arrive after a request
//! that the guest has made since, whose work it could undo.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftwood_net::watch;
use driftwood_protocol::{ProgramId, Target};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::offers::FULL_FOR_MAX;
use crate::hub::Port;
use crate::switchboard::{STREAMS_PER_PROGRAM_MAX, Slot};

/// Closed requests must leave their program as many streams as its guest can have open.
const WAITING_MAX: usize = STREAMS_PER_PROGRAM_MAX - 256;

/// The requests that have no connection yet. This is locked before the switchboard.
#[derive(Default)]
pub struct Unsent(Mutex<BTreeMap<ProgramId, Vec<Entry>>>);

struct Entry {
    slot: Slot,
    to: Target,
    turn: Turn,
}

/// Which later requests to the same target a request could undo.
pub enum Reach {
    /// Those to a server. For an app, the request has yet to be read.
    All,
    Child(String),
    /// The same, for a call that this child has turned away.
    FullChild(String),
    None,
}

/// Requests that wait behind this one go on when it is dropped, or turns out not to reach them.
pub type Turn = Arc<watch::Sender<Reach>>;

impl Unsent {
    /// It must be [removed](Self::remove) before `port` is dropped.
    pub fn add(&self, port: &Port, to: Target) -> Turn {
        self.put_back(port, to, None)
    }

    /// The same for a request that may have `kept` its turn, and whoever waits behind it.
    pub fn put_back(&self, port: &Port, to: Target, kept: Option<Turn>) -> Turn {
        let turn = kept.unwrap_or_else(|| Turn::new(watch::channel(Reach::All).0));
        let entry = Entry { slot: port.slot(), to, turn: turn.clone() };
        self.with(port, |entries| entries.push(entry));
        turn
    }

    pub fn is_full(&self, port: &Port) -> bool {
        let mut count = 0;
        self.with(port, |entries| count = entries.len());
        count > WAITING_MAX
    }

    pub fn narrow(&self, port: &Port, reach: Reach) {
        self.with(port, |entries| {
            if let Some(entry) = entries.iter().find(|it| it.slot == port.slot()) {
                entry.turn.send_replace(reach);
            }
        });
    }

    pub fn remove(&self, port: &Port) {
        self.with(port, |entries| entries.retain(|it| it.slot != port.slot()));
    }

    /// Waits for the program's closed requests to the same server or child. One that is closed itself
    /// waits for none, since nobody is told that it has succeeded. Returns false if some are left,
    /// because their child stays full. Cancel safe.
    pub async fn wait_for_closed(&self, port: &Port, to: &Target, child: Option<&str>) -> bool {
        if port.with(|stream| stream.is_closed_by_program()) {
            return true;
        }
        let mut ahead = Vec::new();
        self.with(port, |entries| {
            for entry in entries.iter().filter(|it| it.to == *to && it.slot != port.slot()) {
                if port.hub.switchboard().with(entry.slot, |it| it.is_given_up_by_program()) {
                    ahead.push(entry.turn.subscribe());
                }
            }
        });
        let is_apart = |reach: &Reach| match reach {
            Reach::All => false,
            Reach::Child(theirs) | Reach::FullChild(theirs) => Some(&**theirs) != child,
            Reach::None => true,
        };
        let waiting = async {
            let (mut deadline, mut is_clear) = (None, true);
            for mut turn in ahead {
                let is_known = |it: &Reach| is_apart(it) || matches!(it, Reach::FullChild(_));
                if turn.wait_for(is_known).await.is_ok() && !is_apart(&turn.borrow()) {
                    let deadline = *deadline.get_or_insert_with(|| Instant::now() + FULL_FOR_MAX);
                    is_clear &= timeout_at(deadline, turn.wait_for(is_apart)).await.is_ok();
                }
            }
            is_clear
        };
        tokio::select! {
            biased;
            () = port.until(|stream| stream.is_closed_by_program().then_some(())) => true,
            is_clear = waiting => is_clear,
        }
    }

    fn with(&self, port: &Port, act: impl FnOnce(&mut Vec<Entry>)) {
        let program = port.with(|stream| stream.program());
        let mut all = self.0.lock();
        let entries = all.entry(program).or_default();
        act(entries);
        if entries.is_empty() {
            all.remove(&program);
        }
    }
}
