//! The canonical ABI, interpreted from the types that the component itself declares.
//!
//! Those types are as untrusted as the guest's pointers. A guest that declares a function wrongly
//! gets a [`Violation`] when it calls it.

mod format;
mod lift;
mod lower;
mod types;
mod value;

pub use self::lower::LoweredResult;
pub(crate) use self::types::{Shape, Type};
pub use self::value::{Decode, Value};

/// More than this many core arguments are passed in memory.
const MAX_FLAT_PARAMS: usize = 16;

/// The guest broke the rules of a call, and must trap.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub &'static str);

impl Violation {
    const POINTER: Self = Self("a pointer is misaligned or out of bounds");
    const TYPE: Self = Self("the component declares it with the wrong type");
}

/// A function that the component imports. Its name in the flattened module encodes all of these
/// fields.
#[derive(Clone, Debug)]
pub struct Import {
    /// Such as `wasi:io/poll@0.2.3`.
    pub interface: String,
    /// Such as `[method]pollable.ready`.
    pub function: String,
    /// A record.
    pub(crate) params: Type,
    pub(crate) result: Type,
}

impl Import {
    /// The import with this name in a flattened module.
    pub fn parse(name: &str) -> Option<Self> {
        format::decode(name)
    }

    pub(crate) fn name(&self) -> String {
        format::encode(self)
    }

    /// Whether it returns a `result`.
    pub fn is_fallible(&self) -> bool {
        matches!(&self.result.shape, Shape::Variant(cases) if cases.iter().map(|case| &case.0).eq(["ok", "err"]))
    }

    /// Reads a call's arguments from its core arguments, which are zero-extended.
    pub fn lift<'a>(&'a self, words: &[u64], memory: &'a [u8]) -> Result<Value<'a>, Violation> {
        let mut lifter = lift::Lifter::new(memory);
        if self.params.words <= MAX_FLAT_PARAMS {
            return lifter.unflatten(&self.params, words);
        }
        lifter.follow(&self.params, *words.first().ok_or(Violation::TYPE)?)
    }

    /// Writes the result of the call that had these core arguments. Its lists and strings are
    /// written later, by [`LoweredResult::place`].
    pub fn lower(
        &self,
        result: Value<'_>,
        words: &[u64],
        memory: &mut [u8],
    ) -> Result<LoweredResult, Violation> {
        let mut lowered = LoweredResult::pack(&self.result, result)?;
        if self.result.words > 1 {
            lowered.write(*words.last().ok_or(Violation::TYPE)?, memory)?;
        }
        Ok(lowered)
    }

    /// The core parameters and results.
    pub(crate) fn core_type(&self) -> [Vec<wasm_encoder::ValType>; 2] {
        let pointer = wasm_encoder::ValType::I32;
        let (mut params, mut results) = (self.params.flatten(), self.result.flatten());
        if params.len() > MAX_FLAT_PARAMS {
            params = vec![pointer];
        }
        if results.len() > 1 {
            params.push(pointer);
            results.clear();
        }
        [params, results]
    }
}

/// The `size` bytes at `address`, as indices into a memory of `memory_bytes`.
fn span(
    address: u64,
    size: usize,
    align: usize,
    memory_bytes: usize,
) -> Result<std::ops::Range<usize>, Violation> {
    let start = (address & 0xffff_ffff) as usize;
    let end = start.checked_add(size).filter(|end| *end <= memory_bytes);
    end.filter(|_| start.is_multiple_of(align)).map(|end| start..end).ok_or(Violation::POINTER)
}

fn little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
}
