//! Writing an object, whose ciphertext is made as it is sent.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::Contents;
use driftwood_encryption::{TRAILER_BYTES, ciphertext_bytes};
use driftwood_image::{Buffer, Source};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{MultipartUpload, ObjectStoreExt};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, timeout};

use super::read::PART_BYTES;
use super::{Error, Store, TIMEOUT, path, unavailable, within};
use crate::backend::Kind;
use crate::refusal::Action;
use crate::{Ciphertext, Urgency, ciphertext};

/// A larger object goes to S3 in parts of this size. It is more than most heaps take, since requests cost money.
pub(crate) const UPLOAD_PART_BYTES: usize = 128 << 20;

impl Store {
    /// Writes an object, which is durable on return. But see [`set_custody`](Self::set_custody).
    pub async fn put(&self, key: &str, contents: Bytes) -> Result<(), Error> {
        self.put_from(key, contents.into()).await
    }

    /// The same, for contents that need not be in memory.
    pub async fn put_from(&self, key: &str, contents: Source) -> Result<(), Error> {
        let objects = self.objects(key)?;
        self.check_room(key, contents.size() as u64).await?;
        if !self.has_custody() {
            let path = path(key)?;
            match self.explain(Action::Get, within(TIMEOUT, key, objects.head(&path)).await) {
                Err(Error::NotFound(_)) => {}
                Err(error) => return Err(error),
                Ok(_) => return self.check_unchanged(key, contents).await,
            }
        }
        let contents = Ciphertext::new(&self.keys, key, contents)?;
        self.upload(key, Outgoing(contents.into())).await
    }

    /// Succeeds unless this is a store of files with no room for so many `bytes`.
    pub async fn check_room(&self, key: &str, bytes: u64) -> Result<(), Error> {
        self.with_files(key, move |root| crate::space::check_room(&root.path, bytes)).await
    }

    /// Unlike [`Self::read_back`], it accepts an object of any format level.
    async fn check_unchanged(&self, key: &str, contents: Source) -> Result<(), Error> {
        let contents = contents.read_all().map_err(|error| unavailable(key, error))?;
        match self.get(key).await {
            Ok(stored) if stored == contents => Ok(()),
            Ok(_) | Err(Error::Corrupt(_)) => Err(Error::Occupied(key.to_owned())),
            Err(error) => Err(error),
        }
    }

    /// Succeeds if every byte of the object is as in `contents`. It holds only a few parts in memory.
    pub async fn read_back(&self, key: &str, contents: Source) -> Result<(), Error> {
        let bytes = ciphertext_bytes(contents.size());
        let ranges = &self.ranges(key, bytes);
        let read = |range: Range<usize>| async move {
            let turn = self.admit(Urgency::Bulk).await;
            let mut part = ciphertext::buffer(key, range.len())?;
            ranges.read(range.start, &mut part, &turn).await.map(|()| (range, part))
        };
        let last_start = (bytes - TRAILER_BYTES) / PART_BYTES * PART_BYTES;
        let last = read(last_start..bytes).await?;
        let expected = Outgoing(Ciphertext::expected(&self.keys, key, contents, &last.1)?.into());
        let others =
            Vec::from_iter((0..last_start).step_by(PART_BYTES).map(|at| read(at..at + PART_BYTES)));
        let mut parts = stream::iter([Ok(last)])
            .chain(stream::iter(others).buffer_unordered(self.stride.at_once));
        while let Some((range, part)) = parts.try_next().await? {
            if expected.part(range).await.map_err(|error| unavailable(key, error))? != part[..] {
                return Err(Error::Corrupt(key.to_owned()));
            }
        }
        Ok(())
    }

    pub(crate) async fn upload(
        &self,
        key: &str,
        contents: impl Contents + 'static,
    ) -> Result<(), Error> {
        // The clients of S3 and of store nodes give up once bytes stop moving. A file shows no progress.
        let slowest_bytes_per_ms = match self.kind {
            Kind::S3 | Kind::StoreNodes(_) => 10,
            Kind::Files(_) | Kind::Other => 1000,
        };
        let limit = TIMEOUT + Duration::from_millis(contents.size() as u64 / slowest_bytes_per_ms);
        let name = key.to_owned();
        let put = move |store: Self| async move {
            store.send(&name, &contents).await.map_err(|error| unavailable(&name, error))
        };
        let outcome = self.unless_late(limit, key, self.change(key, put)).await.flatten();
        self.explain(Action::Put, outcome)
    }

    /// Work that waits for its turn with busy metadata nodes is not late: repeating it would add to their load.
    async fn unless_late<T>(
        &self,
        limit: Duration,
        key: &str,
        work: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let mut work = pin!(work);
        loop {
            let since = Instant::now();
            match (timeout(limit, &mut work).await, &self.kind) {
                (Ok(outcome), _) => return Ok(outcome),
                (Err(_), Kind::StoreNodes(it)) if it.0.catalog().has_been_busy_since(since) => {}
                (Err(_), _) => {
                    return Err(unavailable(key, format_args!("no answer in {limit:.0?}")));
                }
            }
        }
    }

    async fn send(&self, key: &str, contents: &dyn Contents) -> io::Result<()> {
        let (path, size) = (path(key).map_err(io::Error::other)?, contents.size());
        if let Kind::StoreNodes(ledgers) = &self.kind {
            return ledgers.0.write_from(key, contents).await.map_err(io::Error::other);
        }
        // Each part is a copy in memory, and those of a file cost nothing.
        let part_bytes =
            if matches!(self.kind, Kind::Files(_)) { PART_BYTES } else { UPLOAD_PART_BYTES };
        if size <= part_bytes {
            return Ok(self
                .objects
                .put(&path, contents.part(0..size).await?.into())
                .await
                .map(drop)?);
        }
        let mut upload = self.objects.put_multipart(&path).await?;
        let send_parts = async {
            for start in (0..size).step_by(part_bytes) {
                let part = contents.part(start..size.min(start + part_bytes)).await?;
                // Others may have begun to write into the same room.
                self.check_room(key, part.len() as u64).await.map_err(io::Error::other)?;
                upload.put_part(part.into()).await?;
            }
            Ok(upload.complete().await.map(drop)?)
        };
        let outcome: io::Result<()> = send_parts.await;
        if outcome.is_err() {
            _ = timeout(TIMEOUT, upload.abort()).await;
        }
        outcome
    }
}

struct Outgoing(Arc<Ciphertext>);

#[async_trait]
impl Contents for Outgoing {
    fn size(&self) -> usize {
        self.0.size()
    }

    async fn part(&self, range: Range<usize>) -> io::Result<Bytes> {
        let (ciphertext, mut part) = (self.0.clone(), Buffer::with_capacity(range.len()));
        if !ciphertext.is_in_memory() {
            return spawn_blocking(move || ciphertext.read(range)).await?;
        }
        for piece in ciphertext.pieces(range) {
            part.extend(&piece?);
            yield_now().await;
        }
        Ok(part.freeze())
    }
}
