//! Waits out an outage of the checkpoint store.

use std::time::Duration;

use driftwood_checkpoint::Error;
use driftwood_protocol::audit::Object;
use futures::TryFutureExt;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::audit::Auditor;
use crate::meters::Meters;

pub const PAUSE_MIN: Duration = Duration::from_millis(50);
pub const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Asking whether one object is at fault may read all of it.
const DIAGNOSE_EVERY: Duration = Duration::from_secs(10);

/// Repeats a call to the store for as long as the store is unavailable, which `meters` show meanwhile.
pub async fn retry<T, F>(meters: &Meters, call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (mut pause, mut waiting) = (PAUSE_MIN, None);
    loop {
        meters.store_requests.add(1);
        match call().await {
            Err(Error::Unavailable(error)) if !meters.is_store_down() => {
                tracing::warn!(error, "the checkpoint store is down; programs run on the journal");
            }
            Err(Error::Unavailable(_)) => {}
            answer => return answer,
        }
        waiting.get_or_insert_with(|| meters.wait_for_store());
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// The same for a read of `object`. If the store fails on that alone, it is reported as damaged, so that a
/// holder replaces it or an operator hears of it, and the controller is told of no outage.
pub async fn retry_read<T, F>(
    meters: &Meters,
    auditor: &Auditor,
    object: &Object,
    call: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let failed = Notify::new();
    let diagnose = async {
        let mut blame = None;
        loop {
            failed.notified().await;
            if Box::pin(auditor.cache.store().is_given_up(&object.key())).await {
                blame.get_or_insert_with(|| meters.blame_object());
                auditor.report(object.clone());
            } else {
                blame = None;
            }
            sleep(DIAGNOSE_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        answer = retry(meters, || call().inspect_err(|_| failed.notify_one())) => answer,
        never = diagnose => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_outage_is_reported_only_while_somebody_waits_for_it_to_end() {
        let meters = Meters::default();
        let fail = async || Err::<(), _>(Error::Unavailable("no answer".into()));
        let mut call = Box::pin(retry(&meters, fail));
        assert!(futures::poll!(&mut call).is_pending() && meters.is_store_down());
        drop(call);
        assert!(!meters.is_store_down());
    }
}
