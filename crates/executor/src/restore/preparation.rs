//! A replica being built for a move or a suspected failure, which an assignment may take over.

use std::sync::Arc;

use driftwood_protocol::Checkpoint;
use driftwood_protocol::control::Occasion;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::replica::Replica;
use crate::log::demand::Demand;
use crate::progress::Progress;

/// One round of it.
pub struct Preparation {
    round: AbortOnDropHandle<Option<Replica>>,
    claimed: Demand,
    pub occasion: Occasion,
    /// Shared with the rounds before, which it may wait for, and with the restore that takes it over.
    progress: Progress,
    /// Unless it is new code: what the replica is built from, and [its claim](crate::holder::Holders::expect_replica).
    base: Option<(Checkpoint, Arc<()>)>,
}

/// Where an incarnation leaves the new code that has taken over from it.
pub struct Bequest(oneshot::Sender<Replica>);

impl Bequest {
    pub fn leave(self, successor: Replica) {
        _ = self.0.send(successor);
    }
}

impl std::fmt::Debug for Bequest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Bequest")
    }
}

impl Preparation {
    /// Starts `round`, which is given a demand that is raised once its replica is claimed.
    pub(super) fn start<F>(
        base: Option<(Checkpoint, Arc<()>)>,
        occasion: Occasion,
        progress: Progress,
        round: impl FnOnce(Demand) -> F,
    ) -> Self
    where
        F: Future<Output = Option<Replica>> + Send + 'static,
    {
        let claimed = Demand::default();
        let round = tokio::spawn(progress.track(round(claimed.clone())));
        Self { round: AbortOnDropHandle::new(round), claimed, occasion, progress, base }
    }

    /// Whether a restore from `checkpoint` could go on from its replica. If not, it is not worth waiting for.
    pub(super) fn may_serve(&self, checkpoint: &Checkpoint) -> bool {
        self.base.as_ref().is_none_or(|(base, _)| base == checkpoint)
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// One whose replica is new code, which the old code's incarnation will leave behind.
    pub fn for_successor() -> (Self, Bequest) {
        let (bequest, successor) = oneshot::channel();
        (
            Self::start(None, Occasion::Move, Progress::default(), |_| async {
                successor.await.ok()
            }),
            Bequest(bequest),
        )
    }

    /// The replica, as soon as may be, if there is one and it went well.
    pub(super) async fn finish(preparation: Option<Self>) -> Option<Replica> {
        let Self { round, claimed, .. } = preparation?;
        claimed.raise();
        round.await.ok()?
    }
}
