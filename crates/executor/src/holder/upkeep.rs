//! Carries out the merges and writes that chains ask for.

use std::convert::Infallible;
use std::time::Duration;

use driftwood_checkpoint::Trust;
use driftwood_image::{Corrupt, Source};
use driftwood_protocol::ProgramId;
use driftwood_protocol::feed::Label;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::chain::Job;
use super::part::{self, Part, Place, merged_label, total_bytes};
use super::{Holders, Spare, Upkeep};
use crate::layers::LayerError;
use crate::scheduler::{LARGE_BYTES, Work};

/// A job that has failed is not tried again sooner. Each try may download a corrupt layer.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// A disk that takes longer over one part counts as full, so that drafts are merged and stored instead.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

impl Holders {
    pub(super) async fn run_jobs(&self) -> Infallible {
        let mut running = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = running.join_next() => {}
                () = self.shared.has_jobs.notified() => {
                    for (program, job) in std::mem::take(&mut self.shared.book.lock().jobs) {
                        running.spawn(self.clone().run_job(program, job));
                    }
                }
            }
        }
    }

    /// One program at a time, so that syncs leave the disk's other threads to restores.
    pub(super) async fn drop_replaced_files(&self) -> Infallible {
        loop {
            self.shared.has_unneeded_files.notified().await;
            let programs = std::mem::take(&mut self.shared.book.lock().with_unneeded_files);
            for program in programs {
                if let Some(spare) = Spare::replaced(self, program).await {
                    spare.delete();
                }
            }
        }
    }

    async fn run_job(self, program: ProgramId, job: Job) {
        let made = self.make_part(program, job).await;
        self.change(program, |entry| {
            entry.upkeep = match made {
                Ok(Some(part)) => {
                    entry.held.chain.add(part);
                    Upkeep::Idle
                }
                Ok(None) => Upkeep::Refused(Instant::now() + RETRY_AFTER),
                Err(LayerError::Replaced) => Upkeep::Idle,
                Err(error) => {
                    tracing::warn!(%program, %error, "cannot put part of a chain on this disk");
                    Upkeep::Failed(Instant::now() + RETRY_AFTER)
                }
            };
        });
    }

    /// Returns nothing if the disk does not take it.
    async fn make_part(&self, program: ProgramId, job: Job) -> Result<Option<Part>, LayerError> {
        let (Job::Write(run) | Job::Shrink(run)) = &job;
        let borrowing = self.look(program, |held| held.borrowing.clone());
        if let Some(borrowing) =
            borrowing.filter(|it| !it.is_cancelled() && run[0].stored_layer().is_some())
        {
            _ = timeout(super::REVIEW_EVERY, borrowing.cancelled()).await;
            return Err(LayerError::Replaced);
        }
        let takes_memory = !matches!(&run[..], [part] if part.is_in_memory());
        let _room = match run.iter().any(Part::is_in_memory) {
            // Drafts leave memory that way, so they wait for nothing.
            true => None,
            false => self.layers.scheduler.room_for(program, total_bytes(run)).await,
        };
        let _ticket = match takes_memory && total_bytes(run) > LARGE_BYTES {
            true => Some(self.layers.scheduler.admit(Work::Maintenance).await),
            false => None,
        };
        let object = match &run[0].place {
            Place::Store(layer) => self.layers.fetch_once(program, *layer).await?,
            // What a standby has was verified when it came.
            Place::Memory(object)
                if !takes_memory && self.look(program, |it| it.line().is_some()) =>
            {
                object.clone()
            }
            _ => self.merge(program, run).await?,
        };
        let label = merged_label(run, &object);
        Ok(match job {
            Job::Shrink(_) => {
                let shared = self.layers.scheduler.run(Work::Bulk, || object.in_file().share());
                Some(Part { label, place: Place::Memory(shared.await.map_err(Corrupt::from)?) })
            }
            Job::Write(_) => {
                let is_written = self.write(program, label, &object).await;
                is_written.then_some(Part { label, place: Place::Disk })
            }
        })
    }

    async fn write(&self, program: ProgramId, label: Label, object: &Source) -> bool {
        let (cache, writes) = (self.layers.cache.clone(), self.shared.writes.clone());
        let (holders, key, object) = (self.clone(), part::key(program, &label), object.clone());
        self.layers.meters.held_bytes.add(object.size());
        let (done, written) = tokio::sync::oneshot::channel();
        let write = async {
            let turn = writes.acquire_owned().await;
            tokio::spawn(async move {
                cache.insert(&key, object, Trust::Verified).await;
                // A file that comes too late joins the chain all the same, or nothing would delete it.
                if done.send(cache.contains(&key)) == Err(true) {
                    holders.adopt(program, vec![Part { label, place: Place::Disk }]);
                }
                drop(turn);
            });
            written.await == Ok(true)
        };
        timeout(WRITE_TIMEOUT, write).await == Ok(true)
    }
}
