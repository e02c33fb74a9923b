//! A backend of local files whose reads and listings keep to a share of the [threads](crate::threads).
//!
//! Changes pass through, since the store bounds each as a whole.

use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::threads::Threads;

/// Each piece has the store's whole timeout.
const PIECE_BYTES: usize = 64 << 10;
const NAMES_AT_ONCE: usize = 1_024;

#[derive(Debug)]
pub(crate) struct BoundedReads {
    pub files: Arc<dyn ObjectStore>,
    pub threads: Threads,
}

impl BoundedReads {
    fn pieces(
        threads: Threads,
        file: File,
        range: Range<u64>,
    ) -> BoxStream<'static, Result<Bytes>> {
        let (file, end) = (Arc::new(file), range.end);
        let read = move |start: u64| {
            let (file, threads) = (file.clone(), threads.clone());
            let bytes = usize::try_from(end - start).unwrap_or(usize::MAX).min(PIECE_BYTES);
            async move {
                let mut piece = vec![0; bytes];
                let read = move || file.read_exact_at(&mut piece, start).map(|()| piece.into());
                let piece = threads.run(read).await?;
                piece.map_err(|error| Error::Generic { store: "file", source: error.into() })
            }
        };
        stream::iter(range.step_by(PIECE_BYTES)).then(read).boxed()
    }
}

#[async_trait]
impl ObjectStore for BoundedReads {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let (files, key) = (self.files.clone(), key.clone());
        let threads = self.threads.for_object(key.as_ref());
        let found = threads.drive(async move { files.get_opts(&key, options).await }).await??;
        let GetResultPayload::File(file, _) = found.payload else { return Ok(found) };
        let payload = GetResultPayload::Stream(Self::pieces(threads, file, found.range.clone()));
        Ok(GetResult { payload, ..found })
    }

    fn list(&self, directory: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (threads, names) = (self.threads.clone(), self.files.list(directory));
        let batches = stream::try_unfold(names.ready_chunks(NAMES_AT_ONCE), move |names| {
            let threads = threads.clone();
            async move {
                let (batch, rest) = threads.drive(StreamExt::into_future(names)).await?;
                Ok::<_, Error>(batch.map(|batch| (stream::iter(batch), rest)))
            }
        });
        batches.try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, directory: Option<&Path>) -> Result<ListResult> {
        let (files, directory) = (self.files.clone(), directory.cloned());
        let list = async move { files.list_with_delimiter(directory.as_ref()).await };
        self.threads.drive(list).await?
    }

    async fn put_opts(
        &self,
        key: &Path,
        contents: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        self.files.put_opts(key, contents, how).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(keys)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, how).await
    }
}

impl fmt::Display for BoundedReads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.files, f)
    }
}
