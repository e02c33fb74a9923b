//! From a value to memory.
//!
//! Each list and string in a result needs memory from the guest's allocator. If the host called
//! that allocator, host frames would sit between guest frames, on a second fiber, and the stack
//! could not be saved. So the host only lays the result out in blocks and returns. The guest then
//! asks for the size of each block, and allocates it.

use super::types::{Shape, Type, placed, tag_size};
use super::{Value, Violation, little_endian, span};

/// The result of a host call, laid out in blocks that are waiting to be written to guest memory.
#[derive(Debug)]
pub struct LoweredResult {
    /// The result itself, and then its lists, each before those inside it. That is the order in
    /// which the specification allocates them, and some allocators count on it.
    blocks: Vec<Block>,
    /// Where the blocks that have been written are.
    addresses: Vec<usize>,
    /// Whether the guest has been given the size and alignment of the next block.
    announced: bool,
}

#[derive(Debug)]
struct Block {
    bytes: Vec<u8>,
    align: usize,
    /// Where the block's address must be written once it is known.
    pointer: Option<Location>,
}

#[derive(Clone, Copy, Debug)]
struct Location {
    block: usize,
    offset: usize,
}

impl LoweredResult {
    /// The result itself, without its pointers and what they lead to.
    pub fn head(&self) -> &[u8] {
        &self.blocks[0].bytes
    }

    /// The core result, for a function that has one.
    pub fn word(&self) -> u64 {
        little_endian(&self.head()[..self.head().len().min(8)])
    }

    /// Whether the guest has yet to allocate for it.
    pub fn needs_placing(&self) -> bool {
        self.addresses.len().max(1) < self.blocks.len()
    }

    /// Writes the block that was last announced, if any, to `address`. Returns the alignment and
    /// size of the next.
    pub fn place(
        &mut self,
        address: u32,
        memory: &mut [u8],
    ) -> Result<Option<(u32, u32)>, Violation> {
        if self.announced {
            self.write(address.into(), memory)?;
        }
        let next = self.blocks.get(self.addresses.len());
        self.announced = next.is_some();
        next.map(|block| Ok((narrow(block.align)?, narrow(block.bytes.len())?))).transpose()
    }

    pub(super) fn pack(ty: &Type, value: Value<'_>) -> Result<Self, Violation> {
        let head = Block { bytes: vec![0; ty.size], align: ty.align, pointer: None };
        let mut lowered = Self { blocks: vec![head], addresses: Vec::new(), announced: false };
        lowered.store(ty, value, Location { block: 0, offset: 0 })?;
        Ok(lowered)
    }

    pub(super) fn write(&mut self, address: u64, memory: &mut [u8]) -> Result<(), Violation> {
        let Block { bytes, align, pointer } = &self.blocks[self.addresses.len()];
        let span = span(address, bytes.len(), *align, memory.len())?;
        self.addresses.push(span.start);
        memory[span].copy_from_slice(bytes);
        if let Some(Location { block, offset }) = *pointer {
            // That block was in bounds, and memory never shrinks.
            memory[self.addresses[block] + offset..][..4]
                .copy_from_slice(&address.to_le_bytes()[..4]);
        }
        Ok(())
    }

    fn store(&mut self, ty: &Type, value: Value<'_>, at: Location) -> Result<(), Violation> {
        let after = |bytes| Location { offset: at.offset + bytes, ..at };
        match (&ty.shape, value) {
            (Shape::U8 | Shape::U16 | Shape::U32 | Shape::U64, Value::Integer(integer)) => {
                self.put(at, integer, ty.size);
            }
            (Shape::Bytes, Value::Bytes(bytes)) => {
                self.put(after(4), bytes.len() as u64, 4);
                self.blocks.push(Block { bytes: bytes.into_owned(), align: 1, pointer: Some(at) });
            }
            (Shape::List(element), Value::Items(items)) => {
                self.put(after(4), items.len() as u64, 4);
                let (block, bytes) = (self.blocks.len(), vec![0; items.len() * element.size]);
                self.blocks.push(Block { bytes, align: element.align, pointer: Some(at) });
                for (index, item) in items.into_iter().enumerate() {
                    self.store(element, item, Location { block, offset: index * element.size })?;
                }
            }
            (Shape::Record(fields), Value::Items(items)) if fields.len() == items.len() => {
                for ((offset, field), item) in placed(fields).zip(items) {
                    self.store(field, item, after(offset))?;
                }
            }
            (Shape::Variant(cases), Value::Case(name, payload)) => {
                let tag = cases.iter().position(|case| case.0 == name).ok_or(Violation::TYPE)?;
                self.put(at, tag as u64, tag_size(cases.len()));
                self.store(&cases[tag].1, *payload, after(ty.align))?;
            }
            _ => return Err(Violation::TYPE),
        }
        Ok(())
    }

    fn put(&mut self, at: Location, integer: u64, size: usize) {
        self.blocks[at.block].bytes[at.offset..][..size]
            .copy_from_slice(&integer.to_le_bytes()[..size]);
    }
}

fn narrow(size: usize) -> Result<u32, Violation> {
    u32::try_from(size).map_err(|_| Violation("its result cannot fit in memory"))
}
