//! Reads a function in the form that Go's assembler gives it.
//!
//! ```text
//! global.get $sp; local.set $sp
//! block $unwind                        if it makes calls
//!   loop $top                          if it has jumps:  i32.const N; local.set $pc; br $top
//!     block … block  local.get $pc; br_table  end
//!     (segment 0) end (segment 1) end … (last segment)
//!   end
//!   unreachable
//! end
//! i32.const 1
//! ```

use std::ops::Range;

use wasmparser::{BlockType, FunctionBody, Operator as Op, ValType};

/// The parameter that says where to enter.
pub(super) const PC: u32 = 0;
/// The stack pointer is a global, with a copy in a local. The locals after that are registers.
pub(super) const SP_GLOBAL: u32 = 0;
pub(super) const SP_LOCAL: u32 = 1;
pub(super) const MAX_REGISTERS: usize = 48;

pub(super) struct Routine<'a> {
    /// The declarations of locals, and the first reading of the stack pointer.
    pub preamble: &'a [u8],
    pub caches_sp: bool,
    /// The types of the locals after [`SP_LOCAL`], if there are no more than Go has registers.
    pub registers: Option<Vec<ValType>>,
    /// The segment of each program counter. The values never decrease, and skip no segment.
    pub table: Vec<usize>,
    pub segments: Vec<Segment<'a>>,
    /// If not, it can only panic or run for ever.
    pub returns: bool,
}

#[derive(Default)]
pub(super) struct Segment<'a> {
    pub pieces: Vec<Piece<'a>>,
    pub reads_registers: bool,
    pub falls_through: bool,
}

impl Segment<'_> {
    pub fn jumps(&self) -> impl Iterator<Item = usize> {
        self.pieces.iter().filter_map(|piece| match piece {
            Piece::Jump { to, .. } => Some(*to),
            _ => None,
        })
    }
}

/// `nesting` counts the segment's own labels that are open.
pub(super) enum Piece<'a> {
    Plain(&'a [u8]),
    /// A check for nil or for the end of the stack, which holds the call that handles it.
    RareIf,
    Jump {
        to: usize,
        is_conditional: bool,
        nesting: u32,
    },
    /// A call, and then a branch to `$unwind` if the goroutine is being switched.
    Call {
        callee: Option<u32>,
        code: &'a [u8],
        nesting: u32,
    },
}

impl<'a> Routine<'a> {
    pub fn parse(wasm: &'a [u8], body: &FunctionBody<'a>) -> Option<Self> {
        let (mut ops, mut offsets) = (Vec::new(), Vec::new());
        for op in body.get_operators_reader().ok()?.into_iter_with_offsets() {
            let (op, offset) = op.ok()?;
            ops.push(op);
            offsets.push(offset);
        }
        offsets.push(body.range().end);

        let caches_sp = reloads_sp(&ops);
        let start = if caches_sp { 2 } else { 0 };
        let opens = |op: &&Op| matches!(op, Op::Block { blockty } | Op::Loop { blockty } if *blockty == BlockType::Empty);
        let labels = ops[start..].iter().take_while(opens).count();
        let (opened, rest) = ops[start..].split_at(labels);
        let [Op::LocalGet { local_index: PC }, Op::BrTable { targets }, Op::End, ..] = rest else {
            return None;
        };
        let table = targets.targets().chain([Ok(targets.default())]);
        let table: Vec<_> = table.map(|to| Some(to.ok()? as usize)).collect::<Option<_>>()?;
        let is_orderly = table[0] == 0 && table.is_sorted_by(|a, b| *a == *b || a + 1 == *b);
        let count = targets.default() as usize + 1;
        let (outer, inner) = opened.split_at(labels.checked_sub(count)?);
        if !is_orderly || inner.iter().any(|op| matches!(op, Op::Loop { .. })) {
            return None;
        }
        let (loops, unwinds, ending): (_, _, &[Op]) = match outer {
            [] => (false, false, &[]),
            [Op::Loop { .. }] => (true, false, &[Op::Unreachable, Op::End]),
            [Op::Block { .. }] => (false, true, &[Op::I32Const { value: 1 }, Op::End]),
            [Op::Block { .. }, Op::Loop { .. }] => {
                (true, true, &[Op::Unreachable, Op::End, Op::I32Const { value: 1 }, Op::End])
            }
            _ => return None,
        };

        let at = start + labels + 3;
        let mut reader = Reader { wasm, ops: &ops, offsets: &offsets, table: &table, at };
        let segments = (0..u32::try_from(count).ok()?).rev().map(|later| {
            let unwind = later + u32::from(loops);
            reader.segment(loops.then_some(later), unwinds.then_some(unwind))
        });
        let segments = segments.collect::<Option<_>>()?;
        (ops[reader.at..] == *ending).then(|| Self {
            preamble: &wasm[body.range().start..offsets[start]],
            caches_sp,
            registers: registers(body),
            table,
            segments,
            returns: ops.contains(&Op::Return),
        })
    }

    /// The program counters of these segments.
    pub fn counters(&self, segments: Range<usize>) -> Range<usize> {
        let first = |segment| self.table.partition_point(|&other| other < segment);
        first(segments.start)..first(segments.end)
    }
}

fn registers(body: &FunctionBody) -> Option<Vec<ValType>> {
    let declared: Vec<_> =
        body.get_locals_reader().ok()?.into_iter().collect::<Result<_, _>>().ok()?;
    let locals = declared.into_iter().flat_map(|(count, ty)| (0..count).map(move |_| ty));
    let registers: Vec<_> = locals.skip(1).take(MAX_REGISTERS + 1).collect();
    let is_plain = |ty: &ValType| matches!(ty, ValType::I64 | ValType::F32 | ValType::F64);
    (registers.len() <= MAX_REGISTERS && registers.iter().all(is_plain)).then_some(registers)
}

fn reloads_sp(ops: &[Op]) -> bool {
    matches!(
        ops,
        [Op::GlobalGet { global_index: SP_GLOBAL }, Op::LocalSet { local_index: SP_LOCAL }, ..]
    )
}

struct Reader<'a, 'b> {
    wasm: &'a [u8],
    ops: &'b [Op<'a>],
    /// Where each instruction starts, and where the last one ends.
    offsets: &'b [usize],
    table: &'b [usize],
    at: usize,
}

impl<'a> Reader<'a, '_> {
    /// Reads through the segment's `end`. `top` and `unwind` are those labels' depths from it.
    fn segment(&mut self, top: Option<u32>, unwind: Option<u32>) -> Option<Segment<'a>> {
        let mut segment = Segment::default();
        // Where the segment's own open labels began, and where plain code did.
        let (mut open, mut plain) = (Vec::new(), self.at);
        loop {
            let nesting = u32::try_from(open.len()).ok()?;
            let deeper = |label: Option<u32>| label.map(|depth| depth + nesting);
            let special = self.jump(deeper(top), nesting).or(self.call(deeper(unwind), nesting));
            if let Some((piece, length)) = special {
                if let (Piece::Call { .. }, Some(&opened)) = (&piece, open.last())
                    && opened >= plain
                    && self.ops[opened] == (Op::If { blockty: BlockType::Empty })
                {
                    segment.pieces.extend(self.plain(plain..opened));
                    segment.pieces.push(Piece::RareIf);
                    plain = opened + 1;
                }
                segment.pieces.extend(self.plain(plain..self.at));
                segment.pieces.push(piece);
                self.at += length;
                plain = self.at;
                continue;
            }
            match self.ops.get(self.at)? {
                Op::Block { .. } | Op::Loop { .. } | Op::If { .. } => open.push(self.at),
                Op::End if open.pop().is_none() => break,
                Op::Br { relative_depth } | Op::BrIf { relative_depth }
                    if *relative_depth >= nesting =>
                {
                    return None;
                }
                Op::BrTable { .. } => return None,
                Op::LocalGet { local_index } => segment.reads_registers |= *local_index > SP_LOCAL,
                _ => {}
            }
            self.at += 1;
        }
        segment.pieces.extend(self.plain(plain..self.at));
        segment.falls_through =
            !matches!(self.ops[self.at - 1], Op::Br { .. } | Op::Return | Op::Unreachable);
        self.at += 1;
        Some(segment)
    }

    fn jump(&self, top: Option<u32>, nesting: u32) -> Option<(Piece<'a>, usize)> {
        let (is_conditional, ops) = match &self.ops[self.at..] {
            [Op::If { blockty: BlockType::Empty }, _, _, _, Op::End, ..] => {
                (true, &self.ops[self.at + 1..])
            }
            ops => (false, ops),
        };
        match *ops {
            [
                Op::I32Const { value },
                Op::LocalSet { local_index: PC },
                Op::Br { relative_depth },
                ..,
            ] if relative_depth == top? + u32::from(is_conditional) => {
                let to = *self.table.get(usize::try_from(value).ok()?).or(self.table.last())?;
                let length = if is_conditional { 5 } else { 3 };
                Some((Piece::Jump { to, is_conditional, nesting }, length))
            }
            _ => None,
        }
    }

    fn call(&self, unwind: Option<u32>, nesting: u32) -> Option<(Piece<'a>, usize)> {
        let ops = self.ops.get(self.at..self.at + 4)?;
        let callee = match ops[0] {
            Op::Call { function_index } => Some(function_index),
            Op::CallIndirect { .. } => None,
            _ => return None,
        };
        (reloads_sp(&ops[1..]) && ops[3] == Op::BrIf { relative_depth: unwind? })
            .then(|| (Piece::Call { callee, code: self.bytes(self.at..self.at + 3), nesting }, 4))
    }

    fn plain(&self, ops: Range<usize>) -> Option<Piece<'a>> {
        (!ops.is_empty()).then(|| Piece::Plain(self.bytes(ops)))
    }

    fn bytes(&self, ops: Range<usize>) -> &'a [u8] {
        &self.wasm[self.offsets[ops.start]..self.offsets[ops.end]]
    }
}
