//! A function body being written, and the few idioms that all bodies share.

use wasm_encoder::{
    BlockType, BranchHint, Encode, HeapType, Instruction, InstructionSink, ValType,
};

use super::count;
use super::layout::Layout;
use crate::abi::{Kind, PerKind};

#[derive(Default)]
pub(super) struct Code {
    bytes: Vec<u8>,
    /// The offsets of the branches that go mostly one way, and whether they are then taken.
    hints: Vec<(usize, bool)>,
}

/// A finished function.
pub(super) struct Body {
    pub ty: u32,
    pub bytes: Vec<u8>,
    pub hints: Vec<BranchHint>,
}

impl Code {
    pub fn emit(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.bytes)
    }

    pub fn raw(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn constant(&mut self, n: u32) -> InstructionSink<'_> {
        self.emit().i32_const(n.cast_signed());
        self.emit()
    }

    /// The last depth is the default.
    pub fn br_table(&mut self, mut depths: Vec<u32>) {
        let default = depths.pop().expect("a branch table has a default");
        self.emit().br_table(depths, default);
    }

    /// Says which way the next instruction will mostly go.
    pub fn hint(&mut self, is_taken: bool) {
        self.hints.push((self.bytes.len(), is_taken));
    }

    /// Opens an `if` whose contents the compiler should keep out of the hot path.
    pub fn unlikely_if(&mut self) {
        self.hint(false);
        self.emit().if_(BlockType::Empty);
    }

    /// The compiler moves the whole target of this branch out of the hot path.
    pub fn unlikely_br_if(&mut self, depth: u32) -> InstructionSink<'_> {
        self.hint(false);
        self.emit().br_if(depth);
        self.emit()
    }

    /// With a site's number on the stack, hands the slots to the host as a frame of `function`.
    pub fn push_frame(&mut self, layout: &Layout, function: u32, slots_used: PerKind<u32>) {
        let copy = layout.copies[&function];
        self.constant(copy.shape);
        self.constant(copy.place);
        self.constant(slots_used.into_iter().max().unwrap_or(0)).call(layout.push());
    }

    pub fn zeros(&mut self, kinds: &[Kind]) {
        kinds.iter().for_each(|&kind| zero(kind).encode(&mut self.bytes));
    }

    pub fn finish(self, ty: u32, locals: &[(u32, Kind)]) -> Body {
        let mut bytes = Vec::with_capacity(self.bytes.len() + 4 * locals.len() + 4);
        locals.len().encode(&mut bytes);
        for &(count, kind) in locals {
            count.encode(&mut bytes);
            ValType::from(kind).encode(&mut bytes);
        }
        let hint = |(at, is_taken): (usize, bool)| BranchHint {
            branch_func_offset: count(bytes.len() + at),
            branch_hint_value: is_taken.into(),
        };
        let hints = self.hints.into_iter().map(hint).collect();
        bytes.extend(self.bytes);
        Body { ty, bytes, hints }
    }
}

pub(crate) fn zero(kind: Kind) -> Instruction<'static> {
    match kind {
        Kind::I32 => Instruction::I32Const(0),
        Kind::I64 => Instruction::I64Const(0),
        Kind::F32 => Instruction::F32Const(0.0.into()),
        Kind::F64 => Instruction::F64Const(0.0.into()),
        Kind::V128 => Instruction::V128Const(0),
        Kind::FuncRef => Instruction::RefNull(HeapType::FUNC),
        Kind::ExternRef => Instruction::RefNull(HeapType::EXTERN),
    }
}

impl From<Kind> for ValType {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::I32 => Self::I32,
            Kind::I64 => Self::I64,
            Kind::F32 => Self::F32,
            Kind::F64 => Self::F64,
            Kind::V128 => Self::V128,
            Kind::FuncRef => Self::FUNCREF,
            Kind::ExternRef => Self::EXTERNREF,
        }
    }
}
