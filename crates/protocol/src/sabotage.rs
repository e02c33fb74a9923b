//! Lets a test switch off one safeguard, to show that some check then fails.
//!
//! Without the `sabotage` feature nothing can be switched off, and every question asked here is
//! compiled away. With it, a release build does not compile.

#[cfg(all(feature = "sabotage", not(debug_assertions)))]
compile_error!("the `sabotage` feature breaks Driftwood's promises, and must never be released");

/// Something that a promise rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Output waits for the journal.
    OutputGate,
    /// A draft waits for the journal.
    DraftGate,
    /// Holders keep each checkpoint that has been reported, until that is answered.
    KeepingReports,
    /// An executor syncs the files that replace another before it deletes that.
    SyncBeforeDrop,
    /// A wake waits until its memory has been reserved.
    MemoryReservation,
    /// An executor is given only the restores that it can soon finish, or else is raced for them.
    RestorePace,
    /// A bookie refuses entries for a ledger that is fenced.
    LogFencing,
    /// An anchor lets no old epoch attach.
    AnchorFencing,
    /// What a stream's receiver has had is not sent again, and is dropped if it is.
    Deduplication,
    /// A replay is compared with the journal, and with what anchors saw.
    DivergenceCheck,
    /// A bookie syncs an entry before it acknowledges it.
    Fsync,
    /// An executor tells an anchor that a program has ended, if the leader cannot.
    RetirementRelay,
    /// A new link carries nothing of a program's until the executor's log has taken another entry.
    LinkGate,
    /// An `Attach` tells the anchor which URLs have been revoked.
    AccessInAttach,
    /// An anchor forgets a program only once every link has echoed a later round.
    ForgettingBarrier,
    /// An anchor numbers a program's users above all that it has forgotten.
    IngressFloor,
    /// An anchor keeps the serials of a program that may be retried.
    RetryFloor,
    /// An anchor seeks a program that it has served, though nobody waits for it there.
    SeekingWithoutPeers,
    /// A successor waits for the anchors that have told the leader of the program's output.
    ListedWitnesses,
    /// It also waits for those that have yet to tell the leader all.
    PossibleWitnesses,
    /// It also waits for those that its replay names.
    ReplayedWitnesses,
    /// An anchor seeks the programs of an executor that echoes no rounds.
    DoubtingLinks,
    /// An anchor acknowledges a resuming user's output only once the user has confirmed it.
    Confirmation,
    /// What a resuming user sends again does not reach the guest again.
    ResumedInput,
    /// Only a later claim takes a resuming user's connection over.
    ClaimOrder,
    /// An answer whose stream breaks is taken up again on another.
    AnswerResumption,
    /// An anchor checks that a provider goes on where the answer stopped.
    SeamCheck,
}

#[cfg(feature = "sabotage")]
thread_local!(static DISABLED: std::cell::Cell<Option<Safeguard>> = Default::default());

impl Safeguard {
    /// Whether this thread does without it.
    #[inline]
    pub fn is_disabled(self) -> bool {
        #[cfg(feature = "sabotage")]
        return DISABLED.get() == Some(self);
        #[cfg(not(feature = "sabotage"))]
        false
    }

    /// Does `work` on this thread without it.
    #[cfg(feature = "sabotage")]
    pub fn without<T>(self, work: impl FnOnce() -> T) -> T {
        DISABLED.set(Some(self));
        let result = work();
        DISABLED.set(None);
        result
    }
}
