//! Makes a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::Error as StoreError;
use driftwood_protocol::{Boot, Position, ProgramId};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::archive::Writer;
use super::contents::{Manifest, Page, SavedProgram, Section, Wanted, pack, unpack};
use super::families::{Families, Original};
use super::logs::{LogCopy, Needs};
use super::transfers::Transfers;
use super::{
    Archive, OBJECTS_AT_ONCE, PIECE_BYTES, Progress, Repository, Summary, check_format_level,
};
use crate::api::Client;
use crate::records::Pinned;
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, NotFound};

const RENEW_EVERY: Duration = Duration::from_secs(10);
const ENTRIES_PER_READ: u64 = 32;
const JOURNAL_READS_AT_ONCE: usize = 8;
/// No record has a module's size. This is that of an interpreter with many libraries.
const MODULE_BYTES: u64 = 64 << 20;

/// Backs up the cluster of `client`. If it fails or is `interrupted`, it deletes what it has written.
pub async fn create(
    client: &Client,
    repository: &Repository,
    progress: &Progress,
    interrupted: impl Future,
) -> Result<Summary, Refusal> {
    check_format_level(client).await?;
    let archive = &repository.begin().await?;
    let backup = Backup { client, archive, progress };
    let copied = match client.begin_backup(archive.id()).await {
        Ok(()) => backup.copy_while_pinned(interrupted).await,
        Err(refusal) => Err(refusal),
    };
    if copied.is_err() {
        _ = archive.discard().await;
    }
    let manifest = copied?;
    archive.finish(&manifest).await.map(|()| manifest.summary)
}

struct Backup<'a> {
    client: &'a Client,
    archive: &'a Archive,
    progress: &'a Progress,
}

/// What is kept in memory of the records. Long sleepers add nothing to it.
#[derive(Default)]
struct Survey {
    programs: usize,
    spans: Needs,
    shared_objects: BTreeSet<Wanted>,
    layer_bytes: u64,
}

impl Backup<'_> {
    async fn copy_while_pinned(&self, interrupted: impl Future) -> Result<Manifest, Refusal> {
        let copied = tokio::select! {
            biased;
            _ = interrupted => Err(Conflict.because("the backup was interrupted")),
            copied = self.copy() => copied,
            Err(refusal) = self.keep_pinned() => Err(refusal),
        };
        // If this fails, the cluster forgets the backup by itself.
        _ = self.client.end_backup(self.archive.id()).await;
        copied
    }

    async fn keep_pinned(&self) -> Result<Infallible, Refusal> {
        loop {
            sleep(RENEW_EVERY).await;
            // A renewal never pins more than the last did.
            self.client.renew_backup(self.archive.id(), Pinned::StoreAndJournal).await?;
        }
    }

    async fn copy(&self) -> Result<Manifest, Refusal> {
        let (id, mut survey) = (self.archive.id(), Survey::default());
        let records = self.copy_records(&mut survey).await?;
        let logs = self.plan_logs(std::mem::take(&mut survey.spans)).await?;
        let catalog = self.client.backup_catalog(id).await?;
        survey.shared_objects.extend(catalog.modules.iter().map(|it| Wanted::Module(it.key())));
        // The journal goes first, since its disks would be the first to fill up.
        let logs = self.copy_logs(logs).await?;
        self.client.renew_backup(id, Pinned::Store).await?;
        let objects = self.copy_objects(&records, &survey).await?;
        self.client.renew_backup(id, Pinned::Store).await?;
        let bytes =
            records.bytes + objects.bytes + logs.iter().map(|it| it.entries.bytes).sum::<u64>();
        let summary = Summary {
            id: id.to_owned(),
            programs: survey.programs,
            apps: catalog.apps.len(),
            bytes,
        };
        Ok(Manifest { summary, catalog, records, logs, objects })
    }

    async fn copy_records(&self, survey: &mut Survey) -> Result<Section, Refusal> {
        let (mut records, mut next) = (self.archive.write("records"), Some(ProgramId(0)));
        let mut families = Families::default();
        while let Some(from) = next {
            let page = families.page(self, from).await?;
            if survey.programs == 0 {
                self.progress.begin("copying records", page.total);
            }
            for program in &page.programs {
                survey.programs += 1;
                survey.spans.add(program.record.spans());
                survey.shared_objects.extend(program.shared_objects());
                survey.layer_bytes += program.own_objects().iter().map(Wanted::bytes).sum::<u64>();
            }
            records.push(&pack(&page.programs)).await?;
            self.progress.advance(page.programs.len());
            next = page.next;
        }
        records.finish().await
    }

    /// The ends are found after the last record was read, so each is past all that any record rests on.
    async fn plan_logs(&self, spans: Needs) -> Result<Vec<LogCopy>, Refusal> {
        let ends = self.log_ends(spans.open_logs()).await?;
        Ok(spans.plan(&ends))
    }

    async fn copy_logs(&self, mut logs: Vec<LogCopy>) -> Result<Vec<LogCopy>, Refusal> {
        self.progress.begin("copying the journal", logs.iter().map(LogCopy::entry_count).sum());
        for copy in &mut logs {
            let mut writer = self.archive.write(&format!("log-{}", copy.log));
            let mut reads = Transfers::new(JOURNAL_READS_AT_ONCE);
            for Range { mut start, end } in copy.ranges.clone() {
                while start < end {
                    if let Some(entries) = reads.make_room(0).await? {
                        self.write_entries(&mut writer, entries).await?;
                    }
                    let next = end.min(Position(start.0 + ENTRIES_PER_READ));
                    reads.begin(0, read_entries(self.client.clone(), copy.log, start..next));
                    start = next;
                }
            }
            while let Some(entries) = reads.next().await? {
                self.write_entries(&mut writer, entries).await?;
            }
            copy.entries = writer.finish().await?;
        }
        Ok(logs)
    }

    async fn write_entries(
        &self,
        writer: &mut Writer<'_>,
        entries: Vec<Bytes>,
    ) -> Result<(), Refusal> {
        for entry in &entries {
            writer.push(entry).await?;
        }
        self.progress.advance(entries.len());
        Ok(())
    }

    /// It reads the records back, so as not to keep a list of every object.
    async fn copy_objects(&self, records: &Section, survey: &Survey) -> Result<Section, Refusal> {
        self.progress.begin("copying checkpoints", survey.layer_bytes);
        let (mut writer, mut reads) =
            (self.archive.write("objects"), Transfers::new(OBJECTS_AT_ONCE));
        let (mut pages, shared) = (self.archive.read(records), &survey.shared_objects);
        let mut batch = Vec::from_iter(shared.iter().cloned());
        loop {
            for wanted in batch {
                let bytes =
                    if let Wanted::Module(_) = wanted { MODULE_BYTES } else { wanted.bytes() };
                while let Some(object) = reads.make_room(bytes).await? {
                    self.write_object(&mut writer, object).await?;
                }
                reads.begin(bytes, read_object(self.client.clone(), wanted));
            }
            let Some(page) = pages.next().await? else { break };
            batch = unpack(&page)?.iter().flat_map(SavedProgram::own_objects).collect();
            batch.retain(|it| !shared.contains(it));
        }
        while let Some(object) = reads.next().await? {
            self.write_object(&mut writer, object).await?;
        }
        writer.finish().await
    }

    async fn write_object(
        &self,
        writer: &mut Writer<'_>,
        object: Option<Object>,
    ) -> Result<(), Refusal> {
        let Some((wanted, contents)) = object else { return Ok(()) };
        writer.push(wanted.key().as_bytes()).await?;
        for bytes in &contents {
            for piece in bytes.chunks(PIECE_BYTES) {
                writer.push(piece).await?;
                self.progress.advance(piece.len());
            }
        }
        writer.push(&[]).await
    }
}

impl Original for Backup<'_> {
    async fn page(&self, from: ProgramId) -> Result<Page, Refusal> {
        self.client.backup_page(self.archive.id(), from).await
    }

    async fn log_ends(&self, logs: BTreeSet<Boot>) -> Result<BTreeMap<Boot, Position>, Refusal> {
        let locate = |log| async move { self.client.log_end(log).await.map(|end| (log, end)) };
        stream::iter(logs).map(locate).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
    }

    async fn freeze(&self, members: &BTreeSet<ProgramId>) -> Result<(), Refusal> {
        self.client.freeze_families(self.archive.id(), members).await
    }
}

type Object = (Wanted, Vec<Bytes>);

async fn read_entries(
    client: Client,
    log: Boot,
    range: Range<Position>,
) -> Result<Vec<Bytes>, Refusal> {
    let entries = client.entries(log, range.clone()).await?;
    match entries.len() as u64 == range.end.0 - range.start.0 {
        true => Ok(entries),
        false => Err(Conflict.because(format!("the leader left out entries of log {log}"))),
    }
}

async fn read_object(client: Client, wanted: Wanted) -> Result<Option<Object>, Refusal> {
    match client.object_in_pieces(wanted.key(), wanted.bytes()).try_collect().await {
        Ok(contents) => Ok(Some((wanted, contents))),
        Err(refusal) if may_leave_out(&wanted, &refusal) => Ok(None),
        Err(refusal) if matches!(refusal.kind, NotFound | Conflict) => Err(refusal.help(
            "the cluster repairs its store by itself: see `driftwood status`, and try again",
        )),
        Err(refusal) => Err(refusal),
    }
}

/// Only a console or old history that the store itself lacks, or has spoilt. Nothing may be left to repair that from,
/// and the restored cluster rebuilds it or reports it, as this one does.
fn may_leave_out(wanted: &Wanted, refusal: &Refusal) -> bool {
    let (Wanted::Console(key) | Wanted::Archived(key, _)) = wanted else { return false };
    // Other refusals are of the same kinds, so only the words tell.
    [StoreError::NotFound, StoreError::Corrupt]
        .iter()
        .any(|loss| refusal.error == loss(key.clone()).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_console_is_left_out_only_if_the_store_has_lost_it() {
        let console = Wanted::Console("c".into());
        let corrupt = Conflict.because("the checkpoint store's copy of `c` is corrupt");
        let missing = NotFound.because("the checkpoint store has no object `c`");
        assert!(may_leave_out(&console, &corrupt) && may_leave_out(&console, &missing));
        assert!(!may_leave_out(&Wanted::Layer("c".into(), 1), &corrupt));
        for kind in [Conflict, NotFound] {
            assert!(!may_leave_out(&console, &kind.because("another cluster has answered")));
        }
    }
}
