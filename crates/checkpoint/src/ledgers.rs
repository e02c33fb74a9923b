//! Objects as named ledgers on the cluster's own store nodes.
//!
//! This is as much of an object store as [`Store`](crate::Store) uses, and no more.

use std::fmt;

use async_trait::async_trait;
use driftwood_bookkeeper::{self as bookkeeper, Listed, NamedLedger, NamedLedgers};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    Attributes, CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result,
};

const DELETIONS_AT_ONCE: usize = 64;
/// The version that a listing gives an object with no copy left.
const LOST: &str = "lost by the store nodes";

pub(crate) struct Ledgers(pub NamedLedgers);

#[async_trait]
impl ObjectStore for Ledgers {
    async fn put_opts(&self, key: &Path, contents: PutPayload, _: PutOptions) -> Result<PutResult> {
        self.0.write(key.as_ref(), contents.into()).await.map_err(failure)?;
        Ok(PutResult { e_tag: None, version: None, extensions: <_>::default() })
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let ledger = match options.extensions.get::<NamedLedger>() {
            Some(opened) => Some(opened.clone()),
            None => self.0.open(key.as_ref()).await.map_err(failure)?,
        };
        let ledger = ledger.ok_or_else(|| not_found(key, "there is no such name".into()))?;
        let size = ledger.length();
        let range = options.range.map_or(Ok(0..size), |range| range.as_range(size));
        let range = range.map_err(failure)?;
        let meta = ObjectMeta { size, e_tag: Some(ledger.id().to_string()), ..named(key.clone()) };
        let (key, mut extensions) = (key.clone(), options.extensions);
        extensions.insert(ledger.clone());
        let is_urgent = extensions.get() == Some(&crate::Urgency::User);
        let contents =
            ledger.urgent(is_urgent).read(range.clone()).map_err(move |error| match error {
                bookkeeper::Error::Lost(_) => not_found(&key, error.into()),
                error => failure(error),
            });
        let payload = GetResultPayload::Stream(contents.boxed());
        Ok(GetResult { payload, meta, range, attributes: Attributes::new(), extensions })
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let ledgers = self.0.clone();
        let delete = move |keys: Vec<Result<Path>>| {
            let ledgers = ledgers.clone();
            async move {
                let names: Vec<_> = keys.iter().flatten().map(Path::to_string).collect();
                ledgers.delete(&names).await.map(|()| stream::iter(keys)).map_err(failure)
            }
        };
        keys.ready_chunks(DELETIONS_AT_ONCE).then(delete).try_flatten().boxed()
    }

    /// The listing has names only: sizes would cost a request each.
    fn list(&self, directory: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let directory = directory.filter(|directory| !directory.as_ref().is_empty());
        let prefix = directory.map(|directory| format!("{directory}/")).unwrap_or_default();
        let ledgers = self.0.clone();
        let listing = async move {
            let names = ledgers.list(&prefix).await.map_err(failure)?;
            let describe = |Listed { name, is_lost }| {
                Ok(ObjectMeta {
                    version: is_lost.then(|| LOST.into()),
                    ..named(Path::parse(name)?)
                })
            };
            Ok::<_, Error>(stream::iter(names).map(describe))
        };
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(failure("store nodes take no uploads in parts"))
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(failure("store nodes do not list directories"))
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(failure("store nodes do not copy objects"))
    }
}

impl fmt::Display for Ledgers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "store nodes, with {} copies", self.0.copies())
    }
}

impl fmt::Debug for Ledgers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub(crate) fn is_lost(object: &ObjectMeta) -> bool {
    object.version.as_deref() == Some(LOST)
}

type Cause = Box<dyn std::error::Error + Send + Sync>;

fn named(location: Path) -> ObjectMeta {
    ObjectMeta { location, last_modified: <_>::default(), size: 0, e_tag: None, version: None }
}

fn not_found(key: &Path, source: Cause) -> Error {
    Error::NotFound { path: key.to_string(), source }
}

fn failure(cause: impl Into<Cause>) -> Error {
    Error::Generic { store: "BookKeeper", source: cause.into() }
}
