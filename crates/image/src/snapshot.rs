//! Changed pages, copied out of a memory so that its guest can carry on.

use std::collections::BTreeMap;

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::layer::{Header, Id, MAX_MEMORIES, MAX_STATE_BYTES};
use crate::merge::copy_live_pages;
use crate::page_sums::PageSum;
use crate::plan::{Newer, Plan};
use crate::savings::Loan;
use crate::shadow::Shadow;
use crate::survey::Survey;
use crate::words::WordsByPage;
use crate::writer::{StoredState, Writer};
use crate::{Buffer, Corrupt, Layer, PAGE_BYTES, Source, Spool};

/// Enough that the pass during the pause seldom has to map another buffer.
const BUFFER_PAGES: usize = 2048;
/// Fewer pages than this may be in a layer twice.
const REPACK_ABOVE_PAGES: usize = 4096;

/// The pages that a capture has read so far.
///
/// A large first pass is compressed as it is read, so a new heap is never held twice. Of what is read
/// after that, the latest copy of each page is kept as it is. A guest that rewrites its pages as fast
/// as they are copied thus costs one more copy of its memory, however many passes are made.
#[derive(Default)]
pub(crate) struct Copies {
    compressed: Option<Writer<Spool>>,
    compressed_pages: usize,
    /// The other pages.
    slots: BTreeMap<u32, Slot>,
    buffers: Vec<Buffer>,
    /// There is one once the capture has all its pages.
    pub loan: Option<Loan>,
    /// Of every page's number and hash so far.
    digest: Sha256,
    /// Of the whole memory's pages, once the capture has them all.
    pub sum: u64,
    pub references: References,
}

/// Whether a capture stores text that it has already as references.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum References {
    #[default]
    Off,
    /// If a [`Survey`] finds at least this much of its pages repeated.
    FromPercent(usize),
    On,
}

impl References {
    pub fn decide(&mut self, survey: impl FnOnce() -> Survey) {
        if let Self::FromPercent(least) = *self {
            *self = if survey().repeated_percent() >= least { Self::On } else { Self::Off };
        }
    }
}

struct Slot {
    /// Where the page is, counting pages through the buffers.
    index: usize,
    sum: PageSum,
    /// Whether a recent capture had the page too, and much as it is now.
    is_hot: bool,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.compressed.is_none() && self.slots.is_empty()
    }

    /// How many pages are kept as they are.
    pub fn uncompressed(&self) -> usize {
        self.slots.len()
    }

    /// Takes a page of the first pass.
    pub fn compress(&mut self, page: u32, sum: PageSum, contents: &[u8]) {
        let writer = self.compressed.get_or_insert_with(|| Writer::new(Spool::default()));
        if self.references == References::On {
            writer.find_repeats();
        }
        writer.push_page(page, sum, contents);
        self.compressed_pages += 1;
    }

    pub fn push(&mut self, page: u32, sum: PageSum, contents: &[u8], is_hot: bool) {
        let next = self.slots.len();
        let slot = self.slots.entry(page).or_insert(Slot { index: next, sum, is_hot });
        slot.sum = sum;
        if slot.index == self.buffers.len() * BUFFER_PAGES {
            self.buffers.push(Buffer::with_capacity(BUFFER_PAGES * PAGE_BYTES));
        }
        let buffer = &mut self.buffers[slot.index / BUFFER_PAGES];
        if slot.index == next {
            buffer.extend(contents);
        } else {
            buffer[slot.index % BUFFER_PAGES * PAGE_BYTES..][..PAGE_BYTES]
                .copy_from_slice(contents);
        }
    }

    /// Adds a page's number, or the state's length, to the digest with the hash of those bytes.
    pub fn add_to_digest(&mut self, number: usize, hash: u64) {
        self.digest.update([number as u64, hash].map(u64::to_le_bytes).as_flattened());
    }

    /// Brings `shadow` up to date. Returns the changed words of the pages that it had.
    fn compare(&self, shadow: &mut Shadow) -> WordsByPage {
        let words = self.pages().filter_map(|(page, slot, contents)| {
            Some((page, shadow.update(page, contents, slot.sum, slot.is_hot)?))
        });
        let words = words.collect();
        shadow.end_capture(self.compressed_pages + self.slots.len());
        words
    }

    /// In the order of their numbers.
    fn pages(&self) -> impl Iterator<Item = (u32, &Slot, &[u8])> {
        self.slots.iter().map(|(&page, slot)| {
            let buffer = &self.buffers[slot.index / BUFFER_PAGES];
            (page, slot, &buffer[slot.index % BUFFER_PAGES * PAGE_BYTES..][..PAGE_BYTES])
        })
    }

    /// Adds all but the words that it returns to `writer`, or to one of its own if there is none yet.
    fn write(
        mut self,
        header: &Header,
        writer: Option<Writer<Spool>>,
    ) -> (Writer<Spool>, WordsByPage) {
        let mut loan = self.loan.take();
        let words = self.compare(loan.as_mut().map_or(&mut Shadow::default(), |it| &mut it.shadow));
        loan.into_iter().for_each(Loan::give_back);
        let mut references = self.references;
        references.decide(|| {
            let mut survey = Survey::of(self.slots.len() - words.len());
            let whole = self.pages().filter(|it| !words.contains_key(&it.0));
            whole.for_each(|(_, _, contents)| survey.add(contents));
            survey
        });
        let is_wasteful = self.slots.len() > REPACK_ABOVE_PAGES.max(self.compressed_pages / 4)
            && self.compressed_pages > REPACK_ABOVE_PAGES;
        let mut first_pass = self.compressed.take();
        first_pass.iter_mut().for_each(|it| it.supersede(|page| self.slots.contains_key(&page)));
        let own = first_pass.take_if(|_| writer.is_none() && !is_wasteful);
        let mut writer = writer.or(own).unwrap_or_else(|| Writer::new(Spool::default()));
        if references == References::On {
            writer.find_repeats();
        }
        if let Some(first_pass) = first_pass {
            repack(first_pass, header, &mut writer).expect("a file in memory can be read");
        }
        for (page, slot, contents) in self.pages().filter(|it| !words.contains_key(&it.0)) {
            writer.push_page(page, slot.sum, contents);
        }
        (writer, words)
    }
}

/// A layer that has not been finished yet.
pub struct Snapshot {
    /// There is at least one.
    memories: Vec<(Header, Copies)>,
    state: Vec<u8>,
}

impl Snapshot {
    pub(crate) fn new(
        parent: Id,
        baseline_bytes: usize,
        memory_bytes: usize,
        state: Vec<u8>,
        copies: Copies,
    ) -> Self {
        assert!(state.len() <= MAX_STATE_BYTES, "a state of {} bytes is too large", state.len());
        let digest = (copies.digest.clone())
            .chain_update(parent.0.to_le_bytes())
            .chain_update(memory_bytes.to_le_bytes())
            .finalize();
        let id = Id(u128::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")));
        let header = Header { id, parent, baseline_bytes, memory_bytes, sum: copies.sum };
        Self { memories: vec![(header, copies)], state }
    }

    /// One that has no page and no state.
    pub(crate) fn empty(header: Header) -> Self {
        let memories = vec![(header, Copies::default())];
        Self { memories, state: Vec::new() }
    }

    /// Adds the program's next memory, as it was at the same moment. Every later layer of the chain must
    /// have it too.
    ///
    /// # Panics
    ///
    /// If `next` has a state, or there are too many.
    #[must_use]
    pub fn and(mut self, next: Self) -> Self {
        self.memories.extend(next.memories);
        assert!(next.state.is_empty() && self.memories.len() <= MAX_MEMORIES);
        self
    }

    pub(crate) fn id(&self) -> Id {
        self.memories[0].0.id
    }

    /// The size of the first memory that this was taken from.
    pub fn memory_bytes(&self) -> usize {
        self.memories[0].0.memory_bytes
    }

    /// How many bytes of changed pages this holds. One that was read twice may count twice.
    pub fn changed_bytes(&self) -> usize {
        let pages = self.memories.iter().map(|(_, it)| it.compressed_pages + it.slots.len());
        pages.sum::<usize>() * PAGE_BYTES
    }

    /// Compresses what is left to compress. That takes a millisecond or two per megabyte, so do it
    /// where no guest waits.
    pub fn finish(self) -> Source {
        let (mut writer, mut memories) = (None::<Writer<Spool>>, Vec::new());
        for (memory, (header, copies)) in self.memories.into_iter().enumerate() {
            writer.iter_mut().for_each(|writer| writer.turn_to(memory));
            let (written, words) = copies.write(&header, writer);
            writer = Some(written);
            memories.push((header, words));
        }
        let mut writer = writer.expect("there is a memory");
        let state = writer.compress_state(&self.state);
        writer.finish(&memories, &state).finish()
    }

    /// The same, as bytes in this process.
    pub fn encode(self) -> Bytes {
        self.finish().read_all().expect("a file in memory can be read")
    }
}

/// Copies what has not been superseded. A heap that was rewritten after its first pass would otherwise
/// make a layer of twice its size.
fn repack(
    first_pass: Writer<Spool>,
    header: &Header,
    writer: &mut Writer<Spool>,
) -> Result<(), Corrupt> {
    let memory = [(*header, WordsByPage::new())];
    let layer = first_pass.finish(&memory, &StoredState::default());
    let layer = Layer::reopen(layer.finish())?;
    let plan = Plan::beneath(&[layer], 0, &mut Newer::none(header.pages()))?;
    copy_live_pages(&plan, header.memory_bytes, writer)
}
