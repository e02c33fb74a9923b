//! Keeps a node from writing to a cluster that an older release may still be running.

use std::time::Duration;

use driftwood_metadata::Metadata;
use driftwood_protocol::FormatLevel;
use driftwood_protocol::timeouts::{LEASE_CONFIRM_EVERY, LEASE_EXPIRES_AFTER, LEASE_POLL_EVERY};
use tokio::time::sleep;

use crate::Unreadable;
use crate::metadata_writer::{CALL_TIMEOUT, cluster_format, retry};
use crate::records::LEASE_KEY;

/// A leader that lives renews its lease sooner, even if its cluster is quiet.
const STOPPED_AFTER: Duration = LEASE_CONFIRM_EVERY.saturating_add(LEASE_EXPIRES_AFTER);

/// Waits until the cluster, if there is one, is at this build's level. The first leader of this
/// release raises it. Fails if an older leader renews its lease meanwhile. It only reads.
pub async fn wait_until_raised(metadata: &dyn Metadata) -> Result<(), Unreadable> {
    watch_lease(metadata, Duration::MAX).await
}

/// The same for a controller, which goes on once no older leader is left. Until then it must greet
/// nobody, since a node of an older release exits when it meets a newer controller.
pub(crate) async fn wait_until_stopped(metadata: &dyn Metadata) -> Result<(), Unreadable> {
    watch_lease(metadata, STOPPED_AFTER).await
}

/// Only reads that succeed count towards `at_most`, so an outage of the store proves nothing.
async fn watch_lease(metadata: &dyn Metadata, at_most: Duration) -> Result<(), Unreadable> {
    let (mut last_seen, mut unchanged_for) = (None, Duration::ZERO);
    while unchanged_for < at_most {
        // Before the level, so that a new leader's claim is not taken for a renewal.
        let lease = retry(CALL_TIMEOUT, || metadata.get(LEASE_KEY)).await.map(|it| it.version);
        let Some(level) = cluster_format(metadata).await?.filter(|it| *it < FormatLevel::CURRENT)
        else {
            break;
        };
        match last_seen.replace(lease) {
            None => tracing::info!(%level, "waiting for the format level to be raised"),
            Some(last) if last != lease => return Err(older_leader("a controller", level)),
            Some(_) => unchanged_for += LEASE_POLL_EVERY,
        }
        sleep(LEASE_POLL_EVERY).await;
    }
    Ok(())
}

pub(crate) fn older_leader(name: &str, level: FormatLevel) -> Unreadable {
    let problem = format!(
        "{name} leads at format level {level}, and this version of Driftwood cannot run beside it\n\
         help: stop every node of the older version first; see docs/operations/upgrading.md"
    );
    Unreadable { path: LEASE_KEY.to_owned(), problem }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use driftwood_metadata::{Memory, Op};
    use tokio::time::timeout;

    use super::*;
    use crate::records::at_level;
    use crate::records::encode;

    async fn write_lease(metadata: &Memory, level: FormatLevel) {
        let expect = metadata.get(LEASE_KEY).await.unwrap().map(|it| it.version).into();
        let put = Op::Put { key: LEASE_KEY.into(), value: at_level(level, encode(&())), expect };
        metadata.commit(vec![put]).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_waits_for_a_new_leader_and_is_refused_beside_an_old_one() {
        for (leader, may_join) in [(FormatLevel::CURRENT, true), (FormatLevel::V1, false)] {
            let metadata = Memory::new();
            write_lease(&metadata, FormatLevel::V1).await;
            let mut waiting = pin!(wait_until_raised(&metadata));
            assert!(timeout(Duration::from_secs(60), &mut waiting).await.is_err());
            write_lease(&metadata, leader).await;
            assert_eq!(waiting.await.is_ok(), may_join);
        }
    }
}
