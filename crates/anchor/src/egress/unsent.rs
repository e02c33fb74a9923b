//! Keeps a request from overtaking one that its program has already closed.
//!
//! A guest's `connect` never waits, so a closed request may still lack a connection. Nothing tells
//! whether the guest gave it up or takes it for sent. Either way it must not arrive after a request
//! that the guest has made since, whose work it could undo.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::{ProgramId, Target};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::hub::Port;
use crate::switchboard::{Slot, Stream};

/// How long a closed request to a child may hold a later one up. Unlike a dial, its wait for a controller has
/// no end of its own.
const CHILD_TRY: Duration = Duration::from_secs(1);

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
                    && port.hub.switchboard().with(entry.slot, |it| it.is_given_up_by_program())
                {
                    ahead.push((entry.slot, entry.turn.clone()));
                }
            }
        });
        for (slot, mut turn) in ahead {
            loop {
                tokio::select! {
                    biased;
                    () = port.until(|stream| stream.is_closed_by_program().then_some(())) => return,
                    _ = turn.changed() => break,
                    () = sleep(CHILD_TRY), if child.is_some() => {
                        if !self.hurry(port, slot, &turn, child) {
                            break;
                        }
                    }
                }
            }
        }
    }

    /// Ends a request that still has no connection to `child`. Returns false if it has turned out to be for another.
    fn hurry(
        &self,
        port: &Port,
        slot: Slot,
        turn: &watch::Receiver<()>,
        child: Option<&str>,
    ) -> bool {
        let mut is_ahead = true;
        self.with(port, |entries| {
            let entry = entries.iter().find(|it| it.turn.same_channel(turn));
            match entry.and_then(|it| it.child.as_deref()) {
                None => {}
                theirs if theirs == child => port.hub.switchboard().with(slot, Stream::call_off),
                Some(_) => is_ahead = false,
            }
        });
        is_ahead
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
