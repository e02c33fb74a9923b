//! Checks a backup, and restores it.

use bytes::Bytes;
use driftwood_protocol::Boot;
use serde::{Deserialize, Serialize};

use super::contents::{Manifest, Section, unpack};
use super::logs::{LogCopy, Relocation};
use super::transfers::Transfers;
use super::{Archive, OBJECTS_AT_ONCE, PIECE_BYTES, Progress, Summary, check_format_level};
use crate::api::Client;
use crate::view::Refusal;
use crate::view::RefusalKind::{Invalid, NotFound};

/// How often to begin an upload, of which each new leader has nothing.
const ATTEMPTS: usize = 5;

/// How far earlier attempts have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStage {
    LacksObjects,
    HasObjects,
    /// Only the modules may still have to be compiled.
    Finished,
}

/// Reads every byte of a backup, and fails if any is missing or has changed.
pub async fn verify(archive: &Archive, progress: &Progress) -> Result<Summary, Refusal> {
    let Manifest { summary, records, logs, objects, .. } = archive.manifest().await?;
    progress.begin("verifying the backup", summary.bytes);
    for section in [&records, &objects].into_iter().chain(logs.iter().map(|it| &it.entries)) {
        let mut items = archive.read(section);
        while let Some(item) = items.next().await? {
            progress.advance(item.len());
        }
    }
    Ok(summary)
}

/// Restores a backup into the cluster of `client`, or goes on with that. A damaged one leaves a new
/// cluster as it is.
pub async fn restore(
    client: &Client,
    archive: &Archive,
    progress: &Progress,
) -> Result<Summary, Refusal> {
    let (id, manifest) = (archive.id(), archive.manifest().await?);
    let restore = Restore { client, archive, progress };
    check_format_level(client).await?;
    let stage = client.check_may_restore(id).await?;
    if stage == RestoreStage::LacksObjects {
        verify(archive, progress).await?;
        client.begin_restore(id).await?;
        restore.send_objects(&manifest.objects).await?;
    }
    if stage != RestoreStage::Finished {
        let relocation = restore.send_logs(&manifest.logs).await?;
        restore.send_records(&manifest, &relocation).await?;
        client.restore_catalog(id, &manifest.catalog).await?;
    }
    progress.begin("compiling modules", 1);
    client.finish_restore(id, manifest.catalog.apps.len()).await.map(|()| manifest.summary)
}

struct Restore<'a> {
    client: &'a Client,
    archive: &'a Archive,
    progress: &'a Progress,
}

impl Restore<'_> {
    async fn send_objects(&self, objects: &Section) -> Result<(), Refusal> {
        self.progress.begin("restoring checkpoints", objects.bytes);
        let (mut items, mut uploads) =
            (self.archive.read(objects), Transfers::new(OBJECTS_AT_ONCE));
        while let Some(key) = items.next().await? {
            let (mut pieces, mut bytes) = (Vec::new(), 0);
            while let Some(piece) = items.next().await?.filter(|it| !it.is_empty()) {
                bytes += piece.len() as u64;
                self.progress.advance(piece.len());
                pieces.push(piece);
                while uploads.make_room(bytes).await?.is_some() {}
            }
            pieces.resize(pieces.len().max(1), Bytes::new());
            let (client, id) = (self.client.clone(), self.archive.id().to_owned());
            let key = String::from_utf8_lossy(&key).into_owned();
            uploads.begin(bytes, async move {
                until_whole(|| client.restore_object(&id, &key, &pieces)).await
            });
        }
        while uploads.next().await?.is_some() {}
        Ok(())
    }

    async fn send_logs(&self, logs: &[LogCopy]) -> Result<Relocation, Refusal> {
        self.progress.begin("restoring the journal", logs.iter().map(LogCopy::entry_count).sum());
        let mut relocation = Relocation::default();
        for copy in logs {
            relocation.add(copy, until_whole(|| self.send_log(copy)).await?);
        }
        Ok(relocation)
    }

    /// A log has one writer for life, so each attempt draws a new name. The cluster deletes those that no record has.
    async fn send_log(&self, copy: &LogCopy) -> Result<Boot, Refusal> {
        let (name, size) = (Boot(rand::random()), copy.entry_count());
        let (mut items, mut from) = (self.archive.read(&copy.entries), 0);
        while from < size {
            let (mut entries, mut bytes) = (Vec::new(), 0);
            while bytes < PIECE_BYTES && from + (entries.len() as u64) < size {
                let entry = items.next().await?.ok_or_else(lacks_entries)?;
                bytes += entry.len();
                entries.push(entry);
            }
            self.client.restore_entries(self.archive.id(), (name, size), from, &entries).await?;
            self.progress.advance(entries.len());
            from += entries.len() as u64;
        }
        Ok(name)
    }

    async fn send_records(
        &self,
        manifest: &Manifest,
        relocation: &Relocation,
    ) -> Result<(), Refusal> {
        self.progress.begin("restoring records", manifest.summary.programs as u64);
        let mut pages = self.archive.read(&manifest.records);
        while let Some(page) = pages.next().await? {
            let mut programs = unpack(&page)?;
            for program in &mut programs {
                relocation.apply(&mut program.record.history).ok_or_else(lacks_entries)?;
                let mut has_all = true;
                program
                    .record
                    .archive
                    .change_spans(|it| has_all &= relocation.relocate(it).is_some());
                has_all.then_some(()).ok_or_else(lacks_entries)?;
            }
            self.client.restore_programs(self.archive.id(), &programs).await?;
            self.progress.advance(programs.len());
        }
        Ok(())
    }
}

fn lacks_entries() -> Refusal {
    Invalid.because("the backup lacks log entries that it should have; this is a bug")
}

async fn until_whole<T, F: Future<Output = Result<T, Refusal>>>(
    upload: impl Fn() -> F,
) -> Result<T, Refusal> {
    for _ in 1..ATTEMPTS {
        match upload().await {
            Err(refusal) if refusal.kind == NotFound => {}
            outcome => return outcome,
        }
    }
    upload().await
}
