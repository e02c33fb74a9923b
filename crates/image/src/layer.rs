//! One layer, opened: where its parts are, whichever level [stored](crate::format) it.
//!
//! A layer has a part for each of a program's memories, and one state. Each part names its parent by
//! an id, which is a digest of a capture and of the id before. So it identifies the memory's contents
//! rather than the stored bytes: a merged layer takes the ids of the last layer that it replaces, and
//! later layers chain onto it unchanged.

use std::sync::Arc;

use driftwood_protocol::FormatLevel;

use crate::block::{self, Block};
use crate::frame::Frame;
use crate::section::Section;
use crate::table::Table;
use crate::{Corrupt, PAGE_BYTES, Source, format};

pub(crate) const MAX_MEMORIES: usize = 8;
pub(crate) const MAX_MEMORY_BYTES: usize = 64 << 30;
pub(crate) const MAX_STATE_BYTES: usize = 1 << 30;

/// Names one memory's contents at one capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Id(pub u128);

impl Id {
    /// The parent of a base.
    pub const BASELINE: Self = Self(0);
}

/// What a layer says of one memory as a whole.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub id: Id,
    pub parent: Id,
    pub baseline_bytes: usize,
    pub memory_bytes: usize,
    /// Of [all its pages](crate::page_sums), those in the layers beneath included.
    pub sum: u64,
}

impl Header {
    pub fn is_base(&self) -> bool {
        self.parent == Id::BASELINE
    }

    /// A memory that the layer beneath does not have must begin here.
    fn builds_on(&self, parent: Option<&Self>) -> bool {
        parent.map_or(self.is_base(), |parent| {
            self.parent == parent.id
                && self.baseline_bytes == parent.baseline_bytes
                && self.memory_bytes >= parent.memory_bytes
        })
    }

    /// Whether `page` would read as zeros if this layer left it out.
    pub fn is_zero_beneath(&self, page: u32) -> bool {
        self.is_base() && page as usize >= self.baseline_bytes / PAGE_BYTES
    }

    pub fn pages(&self) -> usize {
        self.memory_bytes / PAGE_BYTES
    }
}

/// What a layer has of one memory.
pub(crate) struct Part {
    pub header: Header,
    pub blocks: Table<Block>,
    /// Its other blocks.
    pub sections: Vec<Section>,
    /// The pages of which it has only some [words](crate::words).
    pub words: Frame,
}

/// One layer that has been verified. Cheap to clone.
#[derive(Clone)]
pub struct Layer {
    pub(crate) level: FormatLevel,
    /// There is at least one.
    pub(crate) parts: Arc<[Part]>,
    pub(crate) state: Frame,
    pub(crate) source: Source,
}

impl Layer {
    /// Verifies every byte, without decompressing any.
    pub fn open(source: impl Into<Source>) -> Result<Self, Corrupt> {
        let (layer, mut buffer) = (Self::reopen(source)?, Vec::new());
        for (memory, part) in layer.parts.iter().enumerate() {
            for section in &part.sections {
                let blocks = format::v2::read_section(section, &layer, memory)?;
                block::verify_all(&blocks, &layer.source, &mut buffer)?;
            }
            block::verify_all(&part.blocks, &layer.source, &mut buffer)?;
            part.words.verified(&layer.source)?;
        }
        layer.state.verified(&layer.source)?;
        Ok(layer)
    }

    /// Reads only the index, of bytes that [`Layer::open`] has accepted before. A block that has
    /// gone bad since is found out when it is used.
    pub fn reopen(source: impl Into<Source>) -> Result<Self, Corrupt> {
        format::read(source.into())
    }

    /// Where its bytes are.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// The size of the first memory that it was taken from.
    pub fn memory_bytes(&self) -> usize {
        self.parts[0].header.memory_bytes
    }

    /// Whether this builds on `below`, or is a base if there is none.
    pub fn follows(&self, below: Option<&Self>) -> bool {
        builds_on(&self.headers(), &below.map(Self::headers).unwrap_or_default())
    }

    /// Names what it builds on. A merge has the parent of the first layer that it replaces.
    pub fn parent(&self) -> u128 {
        self.parts[0].header.parent.0
    }

    /// Names the contents that `memory` has with this layer, unless there is no such memory.
    pub fn id_of(&self, memory: usize) -> Option<u128> {
        Some(self.parts.get(memory)?.header.id.0)
    }

    /// The state given to the last capture that it holds. This may block on the disk.
    pub fn state(&self) -> Result<Vec<u8>, Corrupt> {
        self.state.inflate(&self.source)
    }

    pub(crate) fn headers(&self) -> Vec<Header> {
        self.parts.iter().map(|part| part.header).collect()
    }
}

/// What decides where a layer fits in a chain, without its bytes.
#[derive(Default)]
pub struct Joints(Vec<Header>);

impl Joints {
    /// Those of `layer`. The default is what a base builds on.
    pub fn of(layer: &Layer) -> Self {
        Self(layer.headers())
    }

    /// See [`Layer::follows`].
    pub fn follow(&self, below: &Self) -> bool {
        builds_on(&self.0, &below.0)
    }
}

/// Whether a layer with the memories `above` can come straight after one with those `below`.
///
/// One memory may begin again while another goes on, as when new code has a new heap and the old files.
pub(crate) fn builds_on(above: &[Header], below: &[Header]) -> bool {
    let fits = |(memory, header): (usize, &Header)| {
        header.builds_on(below.get(memory)) || above.len() > 1 && header.is_base()
    };
    above.len() >= below.len() && above.iter().enumerate().all(fits)
}

/// Checks that each layer builds on the one before, and returns the first and the last.
pub(crate) fn ends_of_chain(layers: &[Layer]) -> Result<(&Layer, &Layer), Corrupt> {
    match layers.windows(2).position(|pair| !pair[1].follows(Some(&pair[0]))) {
        Some(index) => Err(Corrupt::BrokenChain { index: index + 1 }),
        None => layers.first().zip(layers.last()).ok_or(Corrupt::NoBase),
    }
}
