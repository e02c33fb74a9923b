//! How backups lie in a folder or a bucket.
//!
//! ```text
//!   index/ID          empty, and written first, so that backups can be listed without their parts
//!   ID/SECTION/N      a part: some items, each after its length as four little-endian bytes
//!   ID/manifest       written last
//! ```
//!
//! Each is encrypted for its own name, as in a checkpoint store. So one that is changed, cut short or taken from
//! elsewhere does not open. Backups share nothing, and no name is written by two.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use driftwood_checkpoint::{Error, Store};
use driftwood_encryption::Keys;
use driftwood_protocol::KeyRing;
use driftwood_protocol::control::Secret;
use rand::SeedableRng;
use rand::rngs::StdRng;
use ring::hmac;
use tokio::time::{Instant, sleep};

use super::contents::{Manifest, Section, Summary};
use super::transfers::Transfers;
use crate::records::{decode, encode};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Unavailable};

/// A part ends with the item that takes it past this.
const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 4;
const OUTAGE_MAX: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const INDEX: &str = "index/";

/// A place that holds backups.
pub struct Repository {
    store: Store,
}

/// One backup there.
#[derive(Clone)]
pub struct Archive {
    store: Store,
    id: String,
}

impl Repository {
    /// Opens `file:///DIR` or `s3://BUCKET/PREFIX`. `key` must be random: it is hashed, not stretched.
    pub fn open(url: &str, key: &[u8]) -> Result<Self, Refusal> {
        if !url.starts_with("file:///") && !url.starts_with("s3://") {
            return Err(
                Invalid.because(format!("`{url}` is neither file:///DIR nor s3://BUCKET/PREFIX"))
            );
        }
        let key = hmac::Key::new(hmac::HMAC_SHA256, key);
        let [data, labels] = ["backups", "labels of backups"]
            .map(|purpose| Secret(hex::encode(hmac::sign(&key, purpose.as_bytes()))));
        let keys = Keys::new(StdRng::from_os_rng());
        keys.set(&KeyRing::new(data, labels));
        Ok(Self { store: Store::open(url, None, keys).map_err(refusal)? })
    }

    /// Every backup that has been begun there, newest first.
    pub async fn list(&self) -> Result<Vec<Archive>, Refusal> {
        let keys = self.store.list(INDEX).await.map_err(refusal)?;
        let ids = keys.iter().rev().map(|key| &key[INDEX.len()..]);
        // Another place for backups may lie in a folder of that name.
        Ok(ids.filter(|id| !id.contains('/')).map(|id| self.archive(id)).collect())
    }

    /// The backup with this id, which may not exist.
    pub fn archive(&self, id: &str) -> Archive {
        Archive { store: self.store.clone(), id: id.to_owned() }
    }

    pub(super) async fn begin(&self) -> Result<Archive, Refusal> {
        if !self.store.owners().await.map_err(refusal)?.is_empty() {
            return Err(Conflict
                .because("that is a cluster's checkpoint store")
                .help("keep backups somewhere that does not fail with the cluster"));
        }
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let id = format!("{}-{:08x}", time.replace([':', '.'], "-"), rand::random::<u32>());
        self.store.put(&format!("{INDEX}{id}"), Bytes::new()).await.map_err(refusal)?;
        Ok(self.archive(&id))
    }
}

impl Archive {
    /// See [`Summary::id`].
    pub fn id(&self) -> &str {
        &self.id
    }

    /// `None` if it is unfinished, or has been deleted.
    pub async fn summary(&self) -> Result<Option<Summary>, Refusal> {
        match self.manifest().await {
            Err(refusal) if refusal.kind == NotFound => Ok(None),
            manifest => manifest.map(|it| Some(it.summary)),
        }
    }

    pub(super) async fn manifest(&self) -> Result<Manifest, Refusal> {
        let (id, key) = (&self.id, self.manifest_key());
        let stored = patiently(|| self.store.get(&key)).await.map_err(|error| match error {
            Error::NotFound(_) => NotFound
                .because(format!("backup {id} is unfinished or is not there: it has no manifest")),
            Error::Corrupt(_) => Conflict
                .because(format!(
                    "backup {id} was made with another key, or its manifest is damaged"
                ))
                .help("give the file that it was made with as --key-file"),
            error => refusal(error),
        })?;
        decode(&stored).map_err(|why| Invalid.because(format!("cannot read backup {id}: {why}")))
    }

    pub(super) async fn finish(&self, manifest: &Manifest) -> Result<(), Refusal> {
        self.clone().put(self.manifest_key(), encode(manifest)).await
    }

    /// Deletes what there is of one that will not be finished.
    pub(super) async fn discard(&self) -> Result<(), Error> {
        self.store
            .delete_all(&self.store.list_for_deletion(&format!("{}/", self.id)).await?)
            .await?;
        self.store.delete(&format!("{INDEX}{}", self.id)).await
    }

    pub(super) fn write(&self, name: &str) -> Writer<'_> {
        let section = Section { name: name.to_owned(), ..Section::default() };
        Writer { archive: self, section, part: Vec::new(), uploads: Transfers::new(PARTS_AT_ONCE) }
    }

    pub(super) fn read<'a>(&'a self, section: &'a Section) -> Reader<'a> {
        let downloads = Transfers::new(PARTS_AT_ONCE);
        Reader { archive: self, section, begun: 0, downloads, items: VecDeque::new() }
    }

    async fn put(self, key: String, contents: Bytes) -> Result<(), Refusal> {
        patiently(|| self.store.put(&key, contents.clone())).await.map_err(refusal)
    }

    async fn items(self, key: String) -> Result<VecDeque<Bytes>, Refusal> {
        let mut part = patiently(|| self.store.get(&key)).await.map_err(refusal)?;
        let mut items = VecDeque::new();
        while !part.is_empty() {
            let length =
                part.try_get_u32_le().ok().map(|it| it as usize).filter(|it| *it <= part.len());
            items.push_back(
                part.split_to(length.ok_or_else(|| refusal(Error::Corrupt(key.clone())))?),
            );
        }
        Ok(items)
    }

    fn manifest_key(&self) -> String {
        format!("{}/manifest", self.id)
    }

    fn part_key(&self, section: &Section, number: u64) -> String {
        format!("{}/{}/{number:08}", self.id, section.name)
    }
}

/// Writes a section.
pub struct Writer<'a> {
    archive: &'a Archive,
    section: Section,
    part: Vec<u8>,
    uploads: Transfers<()>,
}

impl Writer<'_> {
    pub async fn push(&mut self, item: &[u8]) -> Result<(), Refusal> {
        self.part.extend(u32::try_from(item.len()).expect("items are short").to_le_bytes());
        self.part.extend(item);
        if self.part.len() >= PART_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Returns once all of it is durable.
    pub async fn finish(mut self) -> Result<Section, Refusal> {
        if !self.part.is_empty() {
            self.flush().await?;
        }
        while self.uploads.next().await?.is_some() {}
        Ok(self.section)
    }

    async fn flush(&mut self) -> Result<(), Refusal> {
        let (bytes, key) =
            (self.part.len() as u64, self.archive.part_key(&self.section, self.section.parts));
        while self.uploads.make_room(bytes).await?.is_some() {}
        self.uploads
            .begin(bytes, self.archive.clone().put(key, std::mem::take(&mut self.part).into()));
        self.section.parts += 1;
        self.section.bytes += bytes;
        Ok(())
    }
}

/// Reads a section, a few parts ahead.
pub struct Reader<'a> {
    archive: &'a Archive,
    section: &'a Section,
    begun: u64,
    downloads: Transfers<VecDeque<Bytes>>,
    items: VecDeque<Bytes>,
}

impl Reader<'_> {
    pub async fn next(&mut self) -> Result<Option<Bytes>, Refusal> {
        while self.items.is_empty() {
            let Some(items) = self.next_part().await? else { break };
            self.items = items;
        }
        Ok(self.items.pop_front())
    }

    async fn next_part(&mut self) -> Result<Option<VecDeque<Bytes>>, Refusal> {
        while self.begun < self.section.parts {
            if let Some(items) = self.downloads.make_room(PART_BYTES as u64).await? {
                return Ok(Some(items));
            }
            let key = self.archive.part_key(self.section, self.begun);
            self.downloads.begin(PART_BYTES as u64, self.archive.clone().items(key));
            self.begun += 1;
        }
        self.downloads.next().await
    }
}

/// Waits out a short outage, which must not cost hours of copying.
async fn patiently<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    let mut failing_since = None;
    loop {
        match call().await {
            Err(Error::Unavailable(_))
                if failing_since.get_or_insert_with(Instant::now).elapsed() < OUTAGE_MAX =>
            {
                sleep(RETRY_AFTER).await
            }
            outcome => return outcome,
        }
    }
}

/// The errors' own words are of a checkpoint store.
fn refusal(error: Error) -> Refusal {
    match error {
        Error::NotFound(key) => {
            Conflict.because(format!("the backup is damaged: `{key}` is missing"))
        }
        Error::Corrupt(key) => {
            Conflict.because(format!("the backup is damaged: `{key}` is corrupt"))
        }
        Error::Unsupported(key, why) => Invalid.because(format!("cannot read `{key}`: {why}")),
        Error::Unavailable(why) => {
            Unavailable.because(format!("cannot use the place for backups: {why}"))
        }
        Error::Occupied(key) => Conflict.because(format!("`{key}` exists already")),
        Error::BadUrl { url, reason } => Invalid.because(format!("cannot use `{url}`: {reason}")),
    }
}
