//! Gets the stdout and stderr of a program that runs nowhere out of its history.

use std::sync::Arc;

use driftwood_checkpoint::Urgency;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::Assignment;
use driftwood_protocol::{Lineage, Offset, Spec};
use driftwood_worker::{Command, Event};

use super::{RestoreError, Restorer, Waiting};

impl Restorer {
    /// Nothing if no lineage can be replayed here. It waits out an outage of the stores.
    pub async fn console(&self, Assignment { spec, history, .. }: &Assignment) -> Option<Excerpt> {
        if let Some(excerpt) = self.long_sleepers_console(spec, &history.latest).await {
            return Some(excerpt);
        }
        for (lineage, use_drafts) in [
            (Some(&history.latest), true),
            (Some(&history.latest), false),
            (history.fallback.as_ref(), false),
        ] {
            match self.replay_console(spec, lineage?, use_drafts).await {
                Ok(excerpt) => return Some(excerpt),
                Err(error) => {
                    tracing::warn!(spec.name, %error, "cannot rebuild a console this way")
                }
            }
        }
        None
    }

    /// It needs only the top layer, and not the module.
    async fn long_sleepers_console(&self, spec: &Arc<Spec>, lineage: &Lineage) -> Option<Excerpt> {
        let top = [*lineage.checkpoint.layers.last().filter(|_| lineage.spans.is_empty())?];
        let top = self.layers.fetch(spec.id, &top, Urgency::User).await.ok()?.pop()?;
        Some(self.layers.sleeper(spec, &top).await?.console(Offset(0)))
    }

    async fn replay_console(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        use_drafts: bool,
    ) -> Result<Excerpt, RestoreError> {
        let mut replica = self.build(spec, lineage, use_drafts, None, &Waiting::default()).await?;
        if let Some(sleeper) = &replica.restored.sleeper {
            return Ok(sleeper.console(Offset(0)));
        }
        let worker = replica.worker.as_mut().expect("it is no sleeper");
        worker.send(Command::ReadConsole(Offset(0)));
        loop {
            if let Event::Console(excerpt) = worker.recv().await? {
                return Ok(excerpt);
            }
        }
    }
}
