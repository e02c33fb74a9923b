//! A program's older points, a few to a page. Each page has a key of its own in the metadata store.
//!
//! ```text
//!   programs/7    the last few points, and the digest of ─┐
//!   points/7-0    the oldest ◀────────────────────────────┤
//!   points/7-3    the next   ◀────────────────────────────┘
//! ```
//!
//! A page is written or deleted only in the same commit as its program's record, so no crash can part them.
//! In memory it is immutable and shared, and is not decoded until one of its points is asked for.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use driftwood_protocol::{Layer, ModuleHash};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::KeptPoint;
use crate::records::{decode, encode_compactly};

#[derive(Clone)]
pub struct Page {
    stored: Arc<StoredPage>,
    points: OnceLock<Arc<[KeptPoint]>>,
}

struct StoredPage {
    /// Later points have higher ones.
    number: u64,
    value: Bytes,
    hash: u64,
    outline: Outline,
    modules: Box<[ModuleHash]>,
}

/// All that a failover has to know of some points.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Outline {
    pub count: usize,
    pub has_spans: bool,
    pub has_parents: bool,
    pub has_unread: bool,
    /// Of all in their own checkpoints.
    pub newest_layer: Option<Layer>,
}

impl Outline {
    pub fn of(points: &[KeptPoint]) -> Self {
        points.iter().map(Self::of_one).fold(Self::default(), Self::and)
    }

    fn of_one(kept: &KeptPoint) -> Self {
        let lineage = &kept.point.lineage;
        let checkpoints = kept.shortcuts.iter().map(|it| &it.0).chain([&lineage.checkpoint]);
        Self {
            count: 1,
            has_spans: kept.has_spans() || !lineage.spans.is_empty(),
            has_parents: lineage.parent.is_some() || kept.is_inherited,
            has_unread: kept.is_unread(),
            newest_layer: checkpoints.flat_map(|it| &it.layers).max().copied(),
        }
    }

    pub fn and(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            has_spans: self.has_spans || other.has_spans,
            has_parents: self.has_parents || other.has_parents,
            has_unread: self.has_unread || other.has_unread,
            newest_layer: self.newest_layer.max(other.newest_layer),
        }
    }
}

impl Page {
    pub(super) fn new(number: u64, points: Vec<KeptPoint>) -> Self {
        let page = Self::undecoded(number, encode_compactly(&points), &points);
        Self { points: Arc::<[_]>::from(points).into(), ..page }
    }

    /// Checks a value of the metadata store.
    pub fn read(number: u64, value: &[u8]) -> Result<Self, String> {
        let points: Vec<KeptPoint> = decode(value)?;
        Ok(Self::undecoded(number, Bytes::copy_from_slice(value), &points))
    }

    fn undecoded(number: u64, value: Bytes, points: &[KeptPoint]) -> Self {
        let modules = BTreeSet::from_iter(points.iter().map(|it| &it.point.module));
        let stored = StoredPage {
            number,
            hash: xxh3_64_with_seed(&value, number),
            value,
            outline: Outline::of(points),
            modules: modules.into_iter().cloned().collect(),
        };
        Self { stored: stored.into(), points: OnceLock::new() }
    }

    pub(super) fn number(&self) -> u64 {
        self.stored.number
    }

    pub(super) fn outline(&self) -> &Outline {
        &self.stored.outline
    }

    pub(super) fn modules(&self) -> &[ModuleHash] {
        &self.stored.modules
    }

    pub(super) fn points(&self) -> &[KeptPoint] {
        self.points.get_or_init(|| {
            let points: Vec<_> =
                decode(&self.stored.value).expect("it was decoded when it was read");
            points.into()
        })
    }
}

/// All of one program's, in order. They are equal if the metadata store would hold the same bytes for them.
#[derive(Clone, Default)]
pub struct Pages(Option<Arc<Volume>>);

struct Volume {
    pages: Vec<Page>,
    digest: u64,
    bytes: usize,
    outline: Outline,
}

impl PartialEq for Pages {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Pages {}

impl Pages {
    pub(super) fn new(pages: Vec<Page>) -> Self {
        let stored = pages.iter().map(|it| &it.stored);
        let digest = stored.clone().map(|it| it.hash).fold(0, u64::wrapping_add);
        let bytes = stored.clone().map(|it| it.value.len()).sum();
        let outline = stored.map(|it| it.outline).fold(Outline::default(), Outline::and);
        Self((!pages.is_empty()).then(|| Volume { pages, digest, bytes, outline }.into()))
    }

    pub(super) fn all(&self) -> &[Page] {
        self.0.as_ref().map_or(&[], |it| &it.pages)
    }

    /// Nothing, if there are none.
    pub(super) fn digest(&self) -> Option<u64> {
        self.0.as_ref().map(|it| it.digest)
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.bytes)
    }

    pub(super) fn outline(&self) -> Outline {
        self.0.as_ref().map(|it| it.outline).unwrap_or_default()
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.all().iter().map(Page::number)
    }

    /// Puts the page with this `number`, or removes it.
    pub fn set(&mut self, number: u64, page: Option<Page>) {
        let mut all = self.all().to_vec();
        all.retain(|it| it.number() != number);
        if let Some(page) = page {
            all.insert(all.partition_point(|it| it.number() < number), page);
        }
        *self = Self::new(all);
    }

    /// The same pages, which share nothing that has been decoded, or will be.
    pub fn undecoded(&self) -> Self {
        let each = |it: &Page| Page { stored: it.stored.clone(), points: OnceLock::new() };
        Self::new(self.all().iter().map(each).collect())
    }

    /// What to put or delete under each number, if the metadata store has the `saved` ones.
    pub fn changes_since(&self, saved: &Self) -> Vec<(u64, Option<Bytes>)> {
        if self == saved {
            return Vec::new();
        }
        let gone = saved.numbers().filter(|it| self.hash_of(*it).is_none()).map(|it| (it, None));
        let stored = self.all().iter().map(|it| &it.stored);
        let new = stored.filter(|it| saved.hash_of(it.number) != Some(it.hash));
        gone.chain(new.map(|it| (it.number, Some(it.value.clone())))).collect()
    }

    fn hash_of(&self, number: u64) -> Option<u64> {
        let all = self.all();
        Some(all[all.binary_search_by_key(&number, Page::number).ok()?].stored.hash)
    }

    #[cfg(test)]
    pub fn decoded(&self) -> usize {
        self.all().iter().filter(|it| it.points.get().is_some()).count()
    }
}
