//! Keeps a request from overtaking one that its program has already closed.
//!
//! A guest's `connect` never waits, so a closed request may still lack a connection. Nothing tells
//! whether the guest gave it up or takes it for sent. Either way it must not arrive after a request
//! that the guest has made since, whose work it could undo.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftwood_net::watch;
use driftwood_protocol::egress::split_key;
use driftwood_protocol::{ProgramId, Target};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::offers::FULL_FOR_MAX;
use crate::hub::Port;
use crate::switchboard::{STREAMS_PER_PROGRAM_MAX, Slot};

/// Closed requests must leave their program as many streams as its guest can have open.
pub const WAITING_MAX: usize = STREAMS_PER_PROGRAM_MAX - 256;
/// By how many effects a closed call may get ahead of another to the same child. A host remembers 512 keys, beside
/// 256 open calls, and cannot always tell an older call from a repeat.
const LEAD_MAX: u64 = 128;

/// The requests that have no connection yet, oldest first. This is locked before the switchboard.
#[derive(Default)]
pub struct Unsent(Mutex<BTreeMap<ProgramId, Vec<Entry>>>);

struct Entry {
    slot: Slot,
    to: Target,
    /// Which of the program's effects it is.
    number: u64,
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

impl Reach {
    fn child(&self) -> Option<&str> {
        match self {
            Self::Child(name) | Self::FullChild(name) => Some(name),
            Self::All | Self::None => None,
        }
    }
}

fn number_of(key: &str) -> u64 {
    split_key(key).map_or(0, |(_, number)| number)
}

/// Requests that wait behind this one go on when it is dropped, or turns out not to reach them.
pub type Turn = Arc<watch::Sender<Reach>>;

impl Unsent {
    /// It must be [removed](Self::remove) before `port` is dropped.
    pub fn add(&self, port: &Port, to: Target, key: &str) -> Turn {
        self.put_back(port, to, key, None)
    }

    /// The same for a request that may have `kept` its turn, and whoever waits behind it.
    pub fn put_back(&self, port: &Port, to: Target, key: &str, kept: Option<Turn>) -> Turn {
        let turn = kept.unwrap_or_else(|| Turn::new(watch::channel(Reach::All).0));
        let entry = Entry { slot: port.slot(), to, number: number_of(key), turn: turn.clone() };
        self.with(port, |entries| {
            entries.insert(entries.partition_point(|it| it.number <= entry.number), entry);
        });
        turn
    }

    pub fn is_full(&self, port: &Port) -> bool {
        let mut count = 0;
        self.with(port, |entries| count = entries.len());
        count > WAITING_MAX
    }

    /// How many of the program's requests wait for a child's room, and how many for anything else.
    pub fn counts(&self, port: &Port) -> (usize, usize) {
        let (mut for_room, mut all) = (0, 0);
        self.with(port, |entries| {
            let waits = |it: &&Entry| matches!(*it.turn.borrow(), Reach::FullChild(_));
            (for_room, all) = (entries.iter().filter(waits).count(), entries.len());
        });
        (for_room, all - for_room)
    }

    pub fn narrow(&self, port: &Port, reach: Reach) {
        self.with(port, |entries| {
            if let Some(entry) = entries.iter().find(|it| it.slot == port.slot()) {
                entry.turn.send_replace(reach);
            }
        });
    }

    pub fn remove(&self, port: &Port) {
        self.with(port, |entries| {
            let removed = entries.extract_if(.., |it| it.slot == port.slot());
            removed.for_each(|it| it.turn.send_modify(|_| {}));
        });
    }

    /// Keeps a closed call from getting far ahead of the closed ones that wait for the same child. Returns false if
    /// it would have to wait, and too many do. Cancel safe.
    pub async fn wait_for_older(&self, port: &Port, to: &Target, child: &str, key: &str) -> bool {
        if !port.with(|stream| stream.is_closed_by_program()) {
            return true;
        }
        let before = number_of(key).saturating_sub(LEAD_MAX);
        let mut is_full = false;
        while let Some(mut older) = self.latest_closed(port, to, child, before) {
            if self.is_surplus(port) {
                return false;
            }
            if !is_full && matches!(*older.borrow(), Reach::FullChild(_)) {
                is_full = true;
                self.narrow(port, Reach::FullChild(child.into()));
            }
            _ = older.changed().await;
        }
        true
    }

    fn is_surplus(&self, port: &Port) -> bool {
        let mut is_surplus = false;
        self.with(port, |entries| {
            is_surplus = entries.iter().skip(WAITING_MAX).any(|it| it.slot == port.slot());
        });
        is_surplus
    }

    fn latest_closed(
        &self,
        port: &Port,
        to: &Target,
        child: &str,
        before: u64,
    ) -> Option<watch::Receiver<Reach>> {
        let mut found = None;
        self.with(port, |entries| {
            let mut older = entries.iter().rev().filter(|it| it.number < before && it.to == *to);
            let latest = older.find(|entry| {
                let is_for_child = entry.turn.borrow().child() == Some(child);
                is_for_child
                    && port.hub.switchboard().with(entry.slot, |it| it.is_closed_by_program())
            });
            found = latest.map(|it| it.turn.subscribe());
        });
        found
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
