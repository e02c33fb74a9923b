//! Keeps a request from overtaking one that its program has already closed.
//!
//! A guest's `connect` never waits, so a closed request may still lack a connection. Nothing tells
//! whether the guest gave it up or takes it for sent. Either way it must not arrive after a request
//! that the guest has made since, whose work it could undo.

use std::collections::BTreeMap;

use driftwood_protocol::{ProgramId, Target};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::hub::Port;
use crate::switchboard::Slot;

/// The requests that have no connection yet. This is locked before the switchboard.
#[derive(Default)]
pub struct Unsent(Mutex<BTreeMap<ProgramId, Vec<Entry>>>);

struct Entry {
    slot: Slot,
    to: Target,
    /// Which child it is for, if `to` is an app and the request has been read.
    child: Option<String>,
    turn: watch::Receiver<()>,
}

/// Requests that wait behind this one go on when it is dropped.
pub type Turn = watch::Sender<()>;

impl Unsent {
    /// It must be [removed](Self::remove) before `port` is dropped.
    pub fn add(&self, port: &Port, to: Target) -> Turn {
        let (sender, turn) = watch::channel(());
        let entry = Entry { slot: port.slot(), to, child: None, turn };
        self.with(port, |entries| entries.push(entry));
        sender
    }

    pub fn remove(&self, port: &Port) {
        self.with(port, |entries| entries.retain(|it| it.slot != port.slot()));
    }

    /// Waits for the program's closed requests to the same server or child. One that is closed itself
    /// waits for none, since nobody is told that it has succeeded. Cancel safe.
    pub async fn wait_for_closed(&self, port: &Port, to: &Target, child: Option<&str>) {
        let mut ahead = Vec::new();
        self.with(port, |entries| {
            for entry in entries.iter_mut().filter(|it| it.to == *to) {
                if entry.slot == port.slot() {
                    entry.child = child.map(Into::into);
                } else if (entry.child.is_none() || entry.child.as_deref() == child)
                    && port.hub.switchboard().with(entry.slot, |it| it.is_closed_by_program())
                {
                    ahead.push(entry.turn.clone());
                }
            }
        });
        for mut turn in ahead {
            tokio::select! {
                biased;
                () = port.until(|stream| stream.is_closed_by_program().then_some(())) => return,
                _ = turn.changed() => {}
            }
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
