//! The routes to which a backup is written, and the client's calls to them.

use std::collections::VecDeque;

use axum::Extension;
use axum::extract::{Path, Query};
use bytes::Bytes;
use driftwood_image::Buffer;
use driftwood_journal::{LogWriter, MAX_ENTRY_BYTES};
use driftwood_protocol::{Boot, Position};
use http::{Method, StatusCode};
use serde::Deserialize;

use super::backups::journal_refusal;
use super::filter::Filtered;
use super::patience::PENDING_FOR_MAX;
use super::replay::{check_key, store_refusal};
use super::routes::{Done, Reply, parse};
use super::{Api, Client};
use crate::Command;
use crate::backup::{Catalog, OBJECTS_AT_ONCE, RestoreStage, SavedProgram};
use crate::cluster::RestoreStep;
use crate::records::to_json;
use crate::view::Refusal;
use crate::view::RefusalKind::{Invalid, NotFound, Overloaded};

/// What has arrived in part. Only this controller has it, and a caller that is told `NotFound` begins again.
#[derive(Default)]
pub struct Uploads {
    /// The one that was last added to comes last.
    objects: parking_lot::Mutex<VecDeque<Object>>,
    log: tokio::sync::Mutex<Option<Log>>,
}

struct Object {
    upload: u64,
    contents: Buffer,
    filled_bytes: usize,
}

struct Log {
    name: Boot,
    writer: LogWriter,
    appended: Position,
    durable: Position,
}

#[derive(Deserialize)]
pub struct Place {
    /// Chosen by the caller, for all pieces of one object.
    #[serde(default)]
    upload: u64,
    /// In bytes, or in entries.
    from: usize,
    size: usize,
}

fn lost() -> Refusal {
    NotFound.because("the leader does not have the start of this upload")
}

impl Uploads {
    /// Returns the object, if this is its last piece.
    fn add_piece(&self, place: &Place, piece: Bytes) -> Result<Option<Bytes>, Refusal> {
        let Place { upload, from, size } = *place;
        if (from, piece.len()) == (0, size) {
            return Ok(Some(piece));
        }
        let mut object = match self.take_object(upload) {
            Some(object) if from <= object.filled_bytes => object,
            None if from == 0 => {
                let no_room =
                    |error| Overloaded.because(format!("no room for {size} bytes: {error}"));
                Object {
                    upload,
                    contents: Buffer::for_overwriting(size).map_err(no_room)?,
                    filled_bytes: 0,
                }
            }
            _ => return Err(lost()),
        };
        let end = from + piece.len();
        let room = object.contents.get_mut(from..end);
        room.ok_or_else(|| Invalid.because("the piece lies past the end"))?.copy_from_slice(&piece);
        object.filled_bytes = object.filled_bytes.max(end);
        if end == object.contents.len() {
            return Ok(Some(object.contents.freeze()));
        }
        let mut objects = self.objects.lock();
        objects.push_back(object);
        if objects.len() > OBJECTS_AT_ONCE {
            objects.pop_front();
        }
        Ok(None)
    }

    fn take_object(&self, upload: u64) -> Option<Object> {
        let mut objects = self.objects.lock();
        objects.iter().position(|it| it.upload == upload).and_then(|at| objects.remove(at))
    }
}

impl Api {
    async fn check_restoring(&self, id: String) -> Result<(), Refusal> {
        self.handle.read(move |it| it.check_restoring(&id)).await?
    }
}

pub async fn check(Extension(api): Extension<Api>, Path(id): Path<String>) -> Reply<RestoreStage> {
    api.handle.read(move |it| it.check_may_restore(&id)).await?.map(Filtered)
}

pub async fn begin(Extension(api): Extension<Api>, Path(id): Path<String>) -> Done {
    let done = api.carry_out(Command::Restore(id, RestoreStep::Begin)).await;
    done.inspect(|_| api.uploads.objects.lock().clear())
}

pub async fn piece(
    Extension(api): Extension<Api>,
    Path((id, key)): Path<(String, String)>,
    Query(place): Query<Place>,
    body: Bytes,
) -> Done {
    check_key(&key).and(api.check_restoring(id).await)?;
    if let Some(object) = api.uploads.add_piece(&place, body)? {
        api.stores.store.put(&key, object).await.map_err(store_refusal)?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Adds entries to a new log, which is sealed after its last.
pub async fn entries(
    Extension(api): Extension<Api>,
    Path((id, name)): Path<(String, Boot)>,
    Query(Place { from, size, .. }): Query<Place>,
    body: Bytes,
) -> Done {
    api.check_restoring(id).await?;
    let entries = postcard::from_bytes::<Vec<Bytes>>(&body).ok();
    let entries = entries.filter(|all| all.iter().all(|it| it.len() <= MAX_ENTRY_BYTES));
    let entries = entries.ok_or_else(|| Invalid.because("these are not a log's entries"))?;
    let (journal, mut slot) = (&api.stores.journal, api.uploads.log.lock().await);
    if from == 0 && slot.as_ref().is_none_or(|log| log.name != name) {
        let writer = journal.create(name).await.map_err(|why| NotFound.because(why.to_string()))?;
        *slot = Some(Log { name, writer, appended: Position(0), durable: Position(0) });
    }
    let log = slot.as_mut().filter(|log| log.name == name && from as u64 <= log.appended.0);
    let log = log.ok_or_else(lost)?;
    for (position, entry) in (from as u64..).map(Position).zip(entries) {
        if position == log.appended {
            log.appended = log.writer.append(entry).next();
        }
    }
    while log.durable < log.appended {
        log.durable = log.writer.committed().await.map_err(|_| lost())?;
    }
    if log.durable.0 >= size as u64 {
        journal.seal(name).await.map_err(journal_refusal)?;
        *slot = None;
    }
    Ok(StatusCode::NO_CONTENT)
}

pub async fn programs(Extension(api): Extension<Api>, Path(id): Path<String>, body: Bytes) -> Done {
    api.carry_out(Command::Restore(id, RestoreStep::Programs(parse(&body)?))).await
}

pub async fn catalog(Extension(api): Extension<Api>, Path(id): Path<String>, body: Bytes) -> Done {
    api.carry_out(Command::Restore(id, RestoreStep::Catalog(parse(&body)?))).await
}

pub async fn finish(Extension(api): Extension<Api>, Path(id): Path<String>) -> Done {
    let done = api.carry_out(Command::Restore(id, RestoreStep::Finish)).await;
    done.inspect(|_| api.uploads.objects.lock().clear())
}

impl Client {
    /// How far earlier attempts have got. It fails if the cluster cannot take this backup.
    pub(crate) async fn check_may_restore(&self, id: &str) -> Result<RestoreStage, Refusal> {
        self.get(&format!("/v1/restores/{id}")).await
    }

    pub(crate) async fn begin_restore(&self, id: &str) -> Result<(), Refusal> {
        self.restore(Method::PUT, id, "", Bytes::new()).await
    }

    pub(crate) async fn restore_object(
        &self,
        id: &str,
        key: &str,
        pieces: &[Bytes],
    ) -> Result<(), Refusal> {
        let size: usize = pieces.iter().map(Bytes::len).sum();
        let (upload, mut from) = (rand::random::<u64>(), 0);
        for piece in pieces {
            let path = format!("/objects/{key}?upload={upload}&from={from}&size={size}");
            self.restore(Method::PUT, id, &path, piece.clone()).await?;
            from += piece.len();
        }
        Ok(())
    }

    /// Writes `entries` at position `from` of a log that is to have so many as `size`.
    pub(crate) async fn restore_entries(
        &self,
        id: &str,
        (log, size): (Boot, u64),
        from: u64,
        entries: &[Bytes],
    ) -> Result<(), Refusal> {
        let path = format!("/journal/{}?from={from}&size={size}", log.0);
        let body = postcard::to_stdvec(entries).expect("entries are plain data");
        self.restore(Method::PUT, id, &path, body.into()).await
    }

    pub(crate) async fn restore_programs(
        &self,
        id: &str,
        programs: &[SavedProgram],
    ) -> Result<(), Refusal> {
        self.restore(Method::POST, id, "/programs", to_json(&programs)).await
    }

    pub(crate) async fn restore_catalog(&self, id: &str, catalog: &Catalog) -> Result<(), Refusal> {
        self.restore(Method::PUT, id, "/catalog", to_json(catalog)).await
    }

    /// Executors get as long for each app's module as after a deploy.
    pub(crate) async fn finish_restore(&self, id: &str, app_count: usize) -> Result<(), Refusal> {
        let ms = PENDING_FOR_MAX.as_secs() * 1000 * app_count as u64;
        self.waiting(Some(ms)).restore(Method::POST, id, "/finish", Bytes::new()).await
    }

    async fn restore(
        &self,
        method: Method,
        id: &str,
        rest: &str,
        body: Bytes,
    ) -> Result<(), Refusal> {
        self.call(method, &format!("/v1/restores/{id}{rest}"), body).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_is_whole_only_if_no_piece_is_missing_however_often_each_comes() {
        let uploads = Uploads::default();
        let add = |upload, from, piece: &'static str| {
            uploads.add_piece(&Place { upload, from, size: 6 }, piece.into()).map_err(|it| it.kind)
        };
        for (from, piece) in [(0, "ab"), (2, "cd"), (0, "ab")] {
            assert_eq!(add(1, from, piece), Ok(None));
        }
        assert_eq!((add(2, 0, "AB"), add(2, 4, "EF")), (Ok(None), Err(NotFound)));
        assert_eq!((add(3, 0, "AB"), add(3, 2, "CDEFG")), (Ok(None), Err(Invalid)));
        assert_eq!(add(1, 4, "ef"), Ok(Some("abcdef".into())));
        assert_eq!(add(1, 4, "ef"), Err(NotFound));
    }
}
