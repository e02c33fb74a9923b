//! Reading an object's ciphertext, by ranges or whole.

use std::ops::Range;

use bytes::Bytes;
use driftwood_bookkeeper::NamedLedgers;
use driftwood_encryption::{Place, TRAILER_BYTES};
use driftwood_image::Buffer;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Extensions, GetOptions, GetRange, GetResult, ObjectStoreExt};
use parking_lot::Mutex;

use super::{Error, Store, TIMEOUT, classify, path, unavailable, within};
use crate::backend::Kind;
use crate::refusal::Action;
use crate::{Turn, Urgency, ciphertext};

/// S3 services limit each connection to far less than a machine's bandwidth, so a large object is
/// fetched in parts.
pub(crate) const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 4;
const OBJECT_BYTES_MAX: usize = 16 << 30;
/// Half of what a client of the API takes in one answer.
const LONG_PART_BYTES: usize = 512 << 20;

/// How best to read an object of which some parts are needed sooner than others.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    /// A read of less than this takes about as long.
    pub unit_bytes: usize,
    /// How many units to ask for in one request, when many are wanted.
    pub units: usize,
    /// How many such requests it takes to fill a link.
    pub at_once: usize,
}

impl Stride {
    /// For a source that answers within a millisecond, and charges nothing.
    pub const NEAR: Self = Self { unit_bytes: 256 << 10, units: 1, at_once: 1 };

    pub(super) fn of(kind: &Kind) -> Self {
        match kind {
            Kind::StoreNodes(_) => Self { unit_bytes: NamedLedgers::ENTRY_BYTES, ..Self::NEAR },
            Kind::S3 => Self { unit_bytes: PART_BYTES / 4, units: 4, at_once: PARTS_AT_ONCE },
            Kind::Files(_) | Kind::Other => Self::NEAR,
        }
    }
}

/// Reads ranges of one object's ciphertext, and checks none.
pub struct Ranges {
    store: Store,
    key: String,
    bytes: usize,
    /// That of the version to read, if it matters.
    e_tag: Option<String>,
    /// Store nodes say here where the object is, so that it is looked up only once.
    whereabouts: Mutex<Extensions>,
}

impl Store {
    /// Waits until this node may begin a read, from the store or from another node.
    pub async fn admit(&self, urgency: Urgency) -> Turn {
        self.lanes.admit(urgency).await
    }

    /// How best to read its objects by ranges.
    pub fn stride(&self) -> Stride {
        self.stride
    }

    /// The same store with another stride, as for a simulation, whose objects are tiny.
    #[must_use]
    pub fn with_stride(self, stride: Stride) -> Self {
        Self { stride, ..self }
    }

    /// For the ciphertext at `key`. It counts as corrupt unless it has so many `bytes`.
    pub fn ranges(&self, key: &str, bytes: usize) -> Ranges {
        let (store, key) = (self.clone(), key.to_owned());
        Ranges { store, key, bytes, e_tag: None, whereabouts: Mutex::default() }
    }

    /// Reads an object from the start of `range` on, and says how large the whole is. It stops at the end
    /// of the range, unless the object is of level 1, which is read whole each time.
    pub async fn get_part(&self, key: &str, range: Range<usize>) -> Result<(usize, Bytes), Error> {
        self.objects(key)?;
        let turn = self.admit(Urgency::Bulk).await;
        let options = GetOptions::new().with_range(Some(GetRange::Suffix(TRAILER_BYTES as u64)));
        let end = self.explain(Action::Get, self.request(key, options, &turn).await)?;
        let bytes = usize::try_from(end.meta.size).map_err(|error| unavailable(key, error))?;
        let ranges = Ranges { e_tag: end.meta.e_tag.clone(), ..self.ranges(key, bytes) };
        let end = within(TIMEOUT, key, end.bytes()).await?;
        let error = |why| ciphertext::error(key, why);
        let Some(cipher) = self.keys.for_ranges(Place::Object(key), bytes, &end).map_err(error)?
        else {
            drop(turn);
            let whole = self.get(key).await?;
            return Ok((whole.len(), whole.slice(long_part(range.start, whole.len()))));
        };
        let size = cipher.plaintext_bytes();
        let range = range.start.min(range.end).min(size)..range.end.min(size);
        let stored = cipher.stored_range(&range);
        let mut part = ciphertext::buffer(key, stored.len())?;
        ranges.read(stored.start, &mut part, &turn).await?;
        Ok((size, Bytes::copy_from_slice(cipher.open(range, &mut part).map_err(error)?)))
    }

    pub(crate) async fn download(&self, key: &str, urgency: Urgency) -> Result<Buffer, Error> {
        self.objects(key)?;
        let turn = self.admit(urgency).await;
        let first = self.explain(Action::Get, self.request(key, GetOptions::new(), &turn).await)?;
        let size = usize::try_from(first.meta.size).ok().filter(|size| *size <= OBJECT_BYTES_MAX);
        let size = size.ok_or_else(|| unavailable(key, "it is too large to be ours"))?;
        let (e_tag, whereabouts) = (first.meta.e_tag.clone(), first.extensions.clone().into());
        let ranges = &Ranges { e_tag, whereabouts, ..self.ranges(key, size) };
        let mut contents = ciphertext::buffer(key, size)?;

        // The first response offers the whole object, and is abandoned after one part.
        let (mut first, mut parts) = (Some((first, turn)), Vec::new());
        for (index, part) in contents.chunks_mut(PART_BYTES).enumerate() {
            let begun = first.take();
            parts.push(async move {
                match begun {
                    Some((first, turn)) => ranges.resume(Some(first), 0, part, &turn).await,
                    None => ranges.read(index * PART_BYTES, part, &self.admit(urgency).await).await,
                }
            });
        }
        stream::iter(parts).buffer_unordered(self.stride.at_once).try_collect::<()>().await?;
        Ok(contents)
    }

    async fn request(
        &self,
        key: &str,
        mut options: GetOptions,
        turn: &Turn,
    ) -> Result<GetResult, Error> {
        options.extensions.insert(turn.1);
        within(TIMEOUT, key, self.objects.get_opts(&path(key)?, options)).await
    }
}

impl Ranges {
    /// Fills `buffer` with the bytes from `offset` on.
    pub async fn read(&self, offset: usize, buffer: &mut [u8], turn: &Turn) -> Result<(), Error> {
        self.store.objects(&self.key)?;
        self.resume(None, offset, buffer, turn).await
    }

    /// Asks again for the rest of a response that breaks off, for as long as each brings something.
    async fn resume(
        &self,
        mut begun: Option<GetResult>,
        offset: usize,
        mut unfilled: &mut [u8],
        turn: &Turn,
    ) -> Result<(), Error> {
        let end = offset + unfilled.len();
        loop {
            let range = end - unfilled.len()..end;
            let outcome = self.receive(begun.take(), &range, &mut unfilled, turn).await;
            if outcome.is_ok() || unfilled.is_empty() {
                return Ok(());
            }
            self.whereabouts.lock().clear();
            if unfilled.len() == range.len() {
                return self.store.explain(Action::Get, outcome);
            }
        }
    }

    async fn receive(
        &self,
        begun: Option<GetResult>,
        range: &Range<usize>,
        unfilled: &mut &mut [u8],
        turn: &Turn,
    ) -> Result<(), Error> {
        let (key, range) = (&*self.key, range.start as u64..range.end as u64);
        let response = match begun {
            Some(begun) => begun,
            None => self.request(range.clone(), turn).await?,
        };
        if self.e_tag.is_some() && response.meta.e_tag != self.e_tag {
            return Err(unavailable(key, "it was replaced while being read"));
        }
        self.check_size(response.meta.size)?;
        self.whereabouts.lock().clone_from(&response.extensions);
        let offers_more = response.range.end > range.end;
        let mut chunks = response.into_stream();
        // Reading a response to its end lets its connection be used again.
        while !(unfilled.is_empty() && offers_more) {
            let chunk = match self.store.kind {
                // Their chunks are large, and their client sees whether bytes are still moving.
                Kind::StoreNodes(_) => classify(key, chunks.try_next().await),
                _ => within(TIMEOUT, key, chunks.try_next()).await,
            };
            let Some(chunk) = chunk? else { break };
            let bytes = chunk.len().min(unfilled.len());
            unfilled
                .split_off_mut(..bytes)
                .expect("it has so many")
                .copy_from_slice(&chunk[..bytes]);
        }
        if unfilled.is_empty() { Ok(()) } else { Err(unavailable(key, "the response ended early")) }
    }

    async fn request(&self, range: Range<u64>, turn: &Turn) -> Result<GetResult, Error> {
        let Self { store, key, .. } = self;
        let options = GetOptions::new().with_extensions(self.whereabouts.lock().clone());
        let response = store.request(key, options.with_range(Some(range)), turn).await;
        // A range past the end of an object that was cut short fails as an outage does.
        if let (Err(Error::Unavailable(_)), None) = (&response, &self.e_tag)
            && let Ok(found) = within(TIMEOUT, key, store.objects.head(&path(key)?)).await
        {
            self.check_size(found.size)?;
        }
        response
    }

    fn check_size(&self, bytes: u64) -> Result<(), Error> {
        if bytes == self.bytes as u64 { Ok(()) } else { Err(Error::Corrupt(self.key.clone())) }
    }
}

/// What to hand out from `start` on, of an object of `size` bytes that has had to be read whole.
fn long_part(start: usize, size: usize) -> Range<usize> {
    start.min(size)..start.saturating_add(LONG_PART_BYTES).min(size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_object_of_level_1_comes_in_a_few_parts_of_under_a_gibibyte() {
        const SIZE: usize = 1_200 << 20;
        let next = |last: &Range<usize>| (last.end < SIZE).then(|| long_part(last.end, SIZE));
        let parts = std::iter::successors(Some(long_part(0, SIZE)), next);
        assert_eq!(Vec::from_iter(parts.map(|it| it.len() >> 20)), [512, 512, 176]);
    }
}
