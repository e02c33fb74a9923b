//! Turns a URL into an object store.

use std::error::Error;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;

use driftwood_bookkeeper::{NamedLedgers, ZooKeeper, transport};
use driftwood_tls::Credentials;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use url::Url;

use crate::http::Connector;
use crate::ledgers::Ledgers;
use crate::mount::Root;

type Opened = Result<Arc<dyn ObjectStore>, Box<dyn Error>>;

/// What sort of store it is, for the little that not all do alike.
#[derive(Clone, Debug)]
pub(crate) enum Kind {
    StoreNodes(Arc<Ledgers>),
    Files(Root),
    S3,
    Other,
}

pub(crate) fn open(
    url: &str,
    tls: Option<&Credentials>,
) -> Result<(Arc<dyn ObjectStore>, Kind), Box<dyn Error>> {
    match url.split_once("://") {
        Some(("file", dir)) if !dir.is_empty() => {
            let (files, root) = (files(dir)?, Root::new(dir)?);
            Ok((root.bound(files), Kind::Files(root)))
        }
        Some(("s3", _)) => Ok((s3(&Url::parse(url)?, tls)?, Kind::S3)),
        Some(("bk", _)) => {
            let expected = "expected bk://HOST:PORT,...[?copies=N], where N is at least 2";
            let ledgers = Arc::new(Ledgers(store_nodes(url, tls).ok_or(expected)?));
            Ok((ledgers.clone(), Kind::StoreNodes(ledgers)))
        }
        _ => Err("expected file:///dir, bk://HOST:PORT,... or s3://bucket?endpoint=URL".into()),
    }
}

/// A client of the store nodes, if `url` is `bk://HOST:PORT,...[?copies=N]`.
pub fn store_nodes(url: &str, tls: Option<&Credentials>) -> Option<NamedLedgers> {
    let rest = url.strip_prefix("bk://")?;
    let (servers, copies) = match rest.split_once('?') {
        Some((servers, query)) => (servers, query.strip_prefix("copies=")?.parse().ok()?),
        None => (rest, NamedLedgers::MIN_COPIES),
    };
    NamedLedgers::new(ZooKeeper::new(servers)?.with_tls(tls), transport(tls)).with_copies(copies)
}

fn files(dir: &str) -> Opened {
    create_durably(dir.as_ref())?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(dir)?.with_fsync(true)))
}

fn create_durably(dir: &Path) -> io::Result<()> {
    std::fs::create_dir_all(dir)?;
    // An object is only as durable as the entries of the directories above it.
    for ancestor in std::fs::canonicalize(dir)?.ancestors() {
        if let Ok(directory) = File::open(ancestor) {
            directory.sync_all().ok();
        }
    }
    Ok(())
}

/// The files under the directory that is at `root` now, for as long as that is kept open.
pub(crate) fn pin(root: &Path) -> io::Result<(Arc<dyn ObjectStore>, Option<File>)> {
    let directory = match File::open(root) {
        // As with any other handle, no directory is an empty store.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok((Arc::new(InMemory::new()), None));
        }
        opened => opened?,
    };
    let link = link_to(&directory);
    // Without `/proc`, every object would seem to be missing.
    std::fs::metadata(&link).map_err(|error| io::Error::other(format!("{link}: {error}")))?;
    // `new_with_prefix` would resolve the link, once and for all, to the directory's name.
    let files = PrefixStore::new(LocalFileSystem::new().with_fsync(true), link);
    Ok((Arc::new(files), Some(directory)))
}

/// The same, made again if it is gone. It fails if that is only the mount point of the store's disk,
/// where whatever is written would be hidden as soon as the disk is back.
pub(crate) fn pin_for_writing(root: &Root) -> io::Result<(Arc<dyn ObjectStore>, File)> {
    if !root.path.try_exists()? {
        // Some file systems refuse a mount point that is not empty.
        if let Some((height, above)) = root.path.ancestors().enumerate().find(|it| it.1.exists()) {
            root.check_mounted(above, height)?;
        }
        create_durably(&root.path)?;
    }
    let (files, Some(directory)) = pin(&root.path)? else {
        return Err(io::ErrorKind::NotFound.into());
    };
    root.check_mounted(link_to(&directory).as_ref(), 0)?;
    Ok((files, directory))
}

pub(crate) fn link_to(directory: &File) -> String {
    format!("/proc/self/fd/{}", directory.as_raw_fd())
}

/// Whether a read failed for a fault in the file: a bad sector, damage that the file system has noticed,
/// or a link that leads nowhere. A lack of permission, of memory or of descriptors is none.
pub(crate) fn is_bad_file(error: &(dyn Error + 'static)) -> bool {
    let mut causes = std::iter::successors(Some(error), |&error| error.source());
    let code = causes.find_map(|cause| cause.downcast_ref::<io::Error>()?.raw_os_error());
    matches!(code, Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::ELOOP))
}

/// The same for S3: the server fails on the object, has archived it, or lacks the key or the permission for it.
/// `object_store` passes the status on only as text.
pub(crate) fn is_bad_object(error: &object_store::Error) -> bool {
    let error = error.to_string();
    ["500 Internal Server Error", "403 Forbidden", "<Code>KMS."].iter().any(|it| error.contains(it))
}

fn s3(url: &Url, tls: Option<&Credentials>) -> Opened {
    // This fails only if a provider is installed already.
    #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let tls = tls.filter(|_| url.query_pairs().any(|(name, _)| name == "endpoint"));
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(url.host_str().ok_or("it names no bucket")?)
        .with_http_connector(Connector::new(tls)?)
        // `Store` gives a transfer up when it stops, however long it has taken.
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
        // Signing a payload hashes all of it, which would hold up an async thread for tens of
        // milliseconds.
        .with_unsigned_payload(true)
        // Enough to get past a connection that has died, so that a long upload repeats only one part.
        // Outages are for callers to wait out.
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
    for (name, value) in url.query_pairs() {
        builder = match &*name {
            "endpoint" => builder.with_allow_http(value.starts_with("http:")).with_endpoint(value),
            "region" => builder.with_region(value),
            _ => return Err(format!("`{name}` is neither `endpoint` nor `region`").into()),
        };
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, url.path())))
}
