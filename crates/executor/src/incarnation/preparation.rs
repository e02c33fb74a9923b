//! A replica being built for a move or a suspected failure, which an assignment may take over.

use std::sync::Arc;

use driftwood_protocol::control::{Assignment, Report};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::replica::{Replica, Setback};
use crate::services::Services;

/// One round of it.
pub struct Preparation {
    round: AbortOnDropHandle<Option<Replica>>,
    hurry: CancellationToken,
}

impl Preparation {
    /// Each round takes over the replica of the round before.
    pub fn start(services: Arc<Services>, assignment: Assignment, earlier: Option<Self>) -> Self {
        let hurry = CancellationToken::new();
        let is_hurried = hurry.clone();
        let round = async move {
            let mut earlier = Self::finish(earlier).await;
            // Only a planned move has a second round, and its user is not waiting yet.
            if let Some(replica) = &mut earlier {
                replica.finish_loading(&services, &is_hurried).await;
            }
            let Assignment { spec, history, .. } = &assignment;
            let built = Replica::build(&services, spec, &history.latest, earlier).await;
            // What is missing may have been deleted since the controller gave this replica up.
            if let Err(Setback::Unfaithful(why) | Setback::Corrupt(why)) = &built {
                services.report_revocation(spec, assignment.epoch, why);
            }
            let outcome = built.as_ref().map(drop).map_err(ToString::to_string);
            _ = services.reports.send(Report::Prepared(assignment.incarnation(), outcome));
            built.ok()
        };
        Self { round: AbortOnDropHandle::new(tokio::spawn(round)), hurry }
    }

    /// The replica, as soon as may be, if there is one and it went well.
    pub(super) async fn finish(preparation: Option<Self>) -> Option<Replica> {
        let Self { round, hurry } = preparation?;
        hurry.cancel();
        round.await.ok()?
    }
}
