//! Reads and stores the stdout and stderr of programs that have no owner: long sleepers, and those that have ended.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Claim;
use driftwood_protocol::Offset;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Assignment, Incarnation, Report};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared};
use tokio::time::timeout;

use crate::restore::Restorer;

/// Whoever still wants the answer has asked again by then.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const REBUILD_TIMEOUT: Duration = Duration::from_hours(1);
/// A write that went on for long could replace the console of a later end.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// An order beyond that is ignored, and comes again.
const REBUILDS_MAX: usize = 256;

type Rebuild = BoxFuture<'static, Option<Excerpt>>;

pub struct Consoles {
    restorer: Arc<Restorer>,
    /// A repeated order joins the work of the first, so that may take longer than anybody waits.
    under_way: BTreeMap<Incarnation, WeakShared<Rebuild>>,
}

impl Consoles {
    pub fn new(restorer: Arc<Restorer>) -> Self {
        Self { restorer, under_way: BTreeMap::new() }
    }

    pub fn read(
        &mut self,
        request: u64,
        past: Assignment,
        from: Offset,
        claim: Claim,
    ) -> impl Future<Output = Option<Report>> + use<> {
        let rebuild = self.rebuild(past, Some(claim));
        async move {
            let excerpt = timeout(READ_TIMEOUT, rebuild?).await.ok()??.since(from);
            Some(Report::Console { request, excerpt })
        }
    }

    /// Stores the last output of a program that has ended.
    pub fn save(&mut self, past: Assignment) -> impl Future<Output = Option<Report>> + use<> {
        let (layers, spec, epoch) = (self.restorer.layers.clone(), past.spec.clone(), past.epoch);
        let rebuild = self.rebuild(past, None);
        async move {
            if let Some(excerpt) = timeout(REBUILD_TIMEOUT, rebuild?).await.ok()? {
                timeout(WRITE_TIMEOUT, layers.save_console(&spec, epoch, excerpt)).await.ok()?;
            }
            Some(Report::ConsoleSaved(spec.id))
        }
    }

    /// The leader limits those that it asks for itself.
    fn rebuild(&mut self, past: Assignment, mut claim: Option<Claim>) -> Option<Shared<Rebuild>> {
        let (id, restorer) = (past.incarnation(), self.restorer.clone());
        self.under_way.retain(|_, it| it.upgrade().is_some());
        let earlier = self.under_way.get(&id).and_then(WeakShared::upgrade);
        if earlier.is_some() || self.under_way.len() >= REBUILDS_MAX {
            return earlier;
        }
        let rebuild = async move {
            OptionFuture::from(claim.as_mut().map(Claim::granted)).await;
            restorer.console(&past).await
        };
        let rebuild = rebuild.boxed().shared();
        self.under_way.insert(id, rebuild.downgrade()?);
        Some(rebuild)
    }
}
