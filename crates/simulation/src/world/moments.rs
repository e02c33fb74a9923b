//! Short windows for targeted faults, which a fault at a random time would hardly ever hit.

use std::cell::RefCell;

use tokio::sync::oneshot;

use super::{Host, Pid, schedule_turn};

/// What a node has just asked of a store, or heard from or told a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    SavesProgram,
    /// It writes or deletes a failover's record.
    ChangesFailover,
    ChangesChain,
    ChangesLedger,
    StoresLayer,
    FetchesLayer,
    FencesLedger,
    ReadsLog,
    StartsSuccessor,
    AsksForState,
    GetsState,
    JournalsSuccessor,
    Forks,
    Reviews,
    /// It has ended a worker, or deleted a file.
    DropsCopy,
}

impl Moment {
    pub const OF_STORES: [Self; 7] = [
        Self::SavesProgram,
        Self::ChangesChain,
        Self::ChangesLedger,
        Self::StoresLayer,
        Self::FetchesLayer,
        Self::FencesLedger,
        Self::ReadsLog,
    ];
    /// Each step of a rewind.
    pub const OF_REWINDS: [Self; 4] =
        [Self::Reviews, Self::SavesProgram, Self::Forks, Self::StoresLayer];
    /// Each step of an upgrade and of a fork.
    pub const OF_CHANGES: [Self; 7] = [
        Self::StartsSuccessor,
        Self::AsksForState,
        Self::GetsState,
        Self::JournalsSuccessor,
        Self::SavesProgram,
        Self::Forks,
        Self::StoresLayer,
    ];
}

thread_local!(static WAITERS: RefCell<Vec<(Moment, oneshot::Sender<Host>)>> = RefCell::default());

/// Waits, outside the cluster, for the next such moment. Returns whose it is.
pub async fn next(moment: Moment) -> Option<Host> {
    let (notify, notified) = oneshot::channel();
    WAITERS.with_borrow_mut(|waiters| waiters.push((moment, notify)));
    notified.await.ok()
}

pub fn announce(moment: Moment, host: Host) {
    WAITERS.with_borrow_mut(|waiters| {
        for (_, notify) in waiters.extract_if(.., |(awaited, _)| *awaited == moment) {
            _ = notify.send(host);
            schedule_turn(Pid::OUTSIDE);
        }
    });
}

/// For a destructor, which may outlive the kernel. Waiters go on when their process next has a turn.
pub fn announce_drop() {
    WAITERS.with_borrow_mut(|waiters| waiters.retain(|(awaited, _)| *awaited != Moment::DropsCopy));
}

pub fn clear_waiters() {
    WAITERS.take();
}
