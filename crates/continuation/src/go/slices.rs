//! Time slices for goroutines, which nothing preempts in WebAssembly.
//!
//! The Go SDK's runtime (`sdk/go/std/runtime`) sets a *deadline*, in [steps](crate::StepCounter). The
//! top of each loop compares the two, and so does the start of a function on each cycle of calls. Past
//! the deadline, the function does to itself what a signal does to it natively:
//!
//! ```text
//!   its frame │ return address: this loop │ its registers │
//!             ▲ SP                        └─ the frame of `asyncPreempt`, which it then calls
//! ```
//!
//! When that returns, at once or after other goroutines have run, the function is entered at the loop
//! and reads its registers back. So no value has to survive a call, and a loop pays only for the test.
//!
//! The host has no part in this, and nothing is journaled: a replay takes the same steps. A module that
//! was built without that runtime is left alone.

use std::collections::BTreeSet;

use memchr::memmem;
use rayon::prelude::*;
use wasm_encoder::{
    BlockType, ConstExpr, ExportKind, Function, GlobalType, InstructionSink, MemArg, Module,
    RawSection, SectionId,
};
use wasmparser::{FunctionBody, KnownCustom, Name, Operator as Op, Parser, Payload, ValType};

use super::headers;
use super::routine::{MAX_REGISTERS, PC, Piece, Routine, SP_GLOBAL, SP_LOCAL};
use super::sections::{encoded, extended};
use super::switch::Table;
use crate::abi::STEPS_VIEW;

/// The constants by which `slices.s` marks `beginSlice` and `asyncPreempt`.
const BEGIN_MARK: i64 = i64::from_be_bytes(*b"dw:slice");
const PREEMPT_MARK: i64 = i64::from_be_bytes(*b"dw:prmpt");

/// Two `drop`s, which no compiled code has after a constant.
const DROPS: &[u8] = &[0x1a, 0x1a];

/// Go's globals for the closure that is being called, and for the goroutine.
const CONTEXT_GLOBAL: u32 = 1;
const GOROUTINE_GLOBAL: u32 = 2;

/// The return address and the registers.
const SAVED_BYTES: i32 = 392;
const _: () = assert!(SAVED_BYTES as usize == 8 + 8 * MAX_REGISTERS);
/// What an interruption needs of the goroutine's stack: those, and a few small frames.
const ROOM_BYTES: i32 = SAVED_BYTES + 184;

/// Copying or filling this much memory takes about as long as a step, and brings the deadline one nearer.
const BYTES_PER_STEP: i32 = 32;
/// A constant length below this is not worth the arithmetic.
const FREE_BYTES: i32 = 1024;

/// What [`add`] has added to a module.
pub(super) struct Slices {
    /// Globals.
    steps: u32,
    deadline: u32,
    /// `(func (param $pc i32) (param $slot i32) (result i32))`
    interrupt: u32,
    table: Table,
    /// The code that tests whether a write needs a barrier.
    barrier: Vec<u8>,
    /// The address of the goroutine that the scheduler runs on.
    scheduler: i64,
    /// The runtime's own functions, which refuse to be interrupted and need not ask.
    runtime: BTreeSet<u32>,
}

/// Where one function tests the deadline.
pub(super) struct Checks<'a> {
    slices: &'a Slices,
    slot: i32,
    registers: &'a [ValType],
    /// By segment. The first stands for the function's start.
    pub at: Vec<bool>,
}

/// Adds the deadline to a module whose last function is its [switch](super::switch).
pub(super) fn add(wasm: &[u8]) -> Option<(Vec<u8>, Slices)> {
    let payloads: Vec<_> = Parser::new(0).parse_all(wasm).collect::<Result<_, _>>().ok()?;
    let (mut types, mut imported, mut globals, mut table) = (0, 0, 0, None);
    let (mut bodies, mut runtime) = (Vec::new(), BTreeSet::new());
    for payload in &payloads {
        match payload {
            Payload::TypeSection(section) => types = section.count(),
            Payload::ImportSection(section) => imported = section.count(),
            Payload::GlobalSection(section) => globals = section.count(),
            Payload::ElementSection(segments) => table = Table::read(segments),
            Payload::CodeSectionEntry(body) => bodies.push(body),
            Payload::CustomSection(custom) => runtime.extend(runtime_functions(custom.as_known())),
            _ => {}
        }
    }
    let mut indexed = (imported..).zip(&bodies);
    let (preempt, [flag, scheduler]) =
        indexed.find_map(|(index, body)| Some((index, addresses_in(body)?)))?;
    let interrupt = imported.checked_add(bodies.len().try_into().ok()?)?;
    let slices = Slices {
        steps: globals,
        deadline: globals.checked_add(1)?,
        interrupt,
        table: table?,
        barrier: code(|code| _ = code.i64_const(flag).i32_wrap_i64()),
        scheduler,
        runtime,
    };
    let mut bodies: Vec<_> =
        bodies.par_iter().map(|body| slices.keep_deadline(wasm, body)).collect::<Option<_>>()?;
    bodies.push(slices.interrupt_function(preempt).into_raw_body());

    let global = |val_type, mutable, value| {
        [encoded(&GlobalType { val_type, mutable, shared: false }), encoded(&value)].concat()
    };
    let steps = global(wasm_encoder::ValType::I64, false, ConstExpr::i64_const(0));
    let deadline = global(wasm_encoder::ValType::I64, true, ConstExpr::i64_const(i64::MAX));
    let length = global(wasm_encoder::ValType::I32, true, ConstExpr::i32_const(0));
    let export = [encoded(STEPS_VIEW), encoded(&ExportKind::Global), encoded(&globals)].concat();
    let switch_type = encoded(&types.checked_sub(1)?);

    let mut module = Module::new();
    for (id, range) in payloads.iter().filter_map(Payload::as_section) {
        let section = wasm.get(range)?;
        let data = &match id {
            _ if id == SectionId::Function as u8 => extended(section, &[&switch_type])?,
            _ if id == SectionId::Global as u8 => extended(section, &[&steps, &deadline, &length])?,
            _ if id == SectionId::Export as u8 => extended(section, &[&export])?,
            _ if id == SectionId::Code as u8 => {
                encoded(&bodies.iter().map(Vec::as_slice).collect::<Vec<_>>()[..])
            }
            _ => section.to_vec(),
        };
        module.section(&RawSection { id, data });
    }
    Some((module.finish(), slices))
}

/// If `body` is `asyncPreempt`, the addresses that it gives: of the barrier's flag, and of `g0`.
fn addresses_in(body: &FunctionBody) -> Option<[i64; 2]> {
    let mark = code(|code| _ = code.i64_const(PREEMPT_MARK));
    let after = memmem::find(body.as_bytes(), &mark)? + mark.len();
    let rest = wasmparser::BinaryReader::new(&body.as_bytes()[after..], 0);
    let ops = wasmparser::OperatorsReader::new(rest).into_iter().map_while(Result::ok);
    match ops.take(4).collect::<Vec<_>>()[..] {
        [Op::I64Const { value: flag }, Op::I64Const { value: g0 }, Op::Drop, Op::Drop] => {
            Some([flag, g0])
        }
        _ => None,
    }
}

/// Whether it begins by comparing with the goroutine's stack. Its callers then expect it to unwind.
fn checks_stack(routine: &Routine) -> bool {
    let check = code(|code| _ = code.local_get(SP_LOCAL).global_get(GOROUTINE_GLOBAL));
    matches!(routine.segments[0].pieces[..], [Piece::Plain(first), Piece::RareIf, ..] if first.starts_with(&check))
}

fn runtime_functions(section: KnownCustom) -> Vec<u32> {
    let KnownCustom::Name(names) = section else { return Vec::new() };
    let functions = names.map_while(Result::ok).filter_map(|names| match names {
        Name::Function(functions) => Some(functions.into_iter().map_while(Result::ok)),
        _ => None,
    });
    let is_runtime =
        |name: &str| ["runtime.", "internal_runtime_"].iter().any(|it| name.starts_with(it));
    functions.flatten().filter(|it| is_runtime(it.name)).map(|it| it.index).collect()
}

fn code(write: impl FnOnce(&mut InstructionSink)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut InstructionSink::new(&mut bytes));
    bytes
}

fn at(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: 0 }
}

impl Slices {
    /// `None` if the function needs none.
    pub fn checks<'a>(&'a self, function: u32, routine: &'a Routine) -> Option<Checks<'a>> {
        if self.runtime.contains(&function) {
            return None;
        }
        let place = self.table.functions.binary_search(&function).ok()?;
        let slot = self.table.first_slot.checked_add(place.try_into().ok()?)?;
        let mut at = headers::find(routine, &self.barrier);
        // Some call on every cycle goes to a function that is not an earlier one. The switch is last.
        let mut pieces = routine.segments.iter().flat_map(|segment| &segment.pieces);
        let is_onward =
            |it: &Piece| matches!(it, Piece::Call { callee: Some(to), .. } if *to >= function);
        at[0] = checks_stack(routine) && pieces.any(is_onward);
        let registers = routine.registers.as_deref()?;
        at.contains(&true).then_some(Checks { slices: self, slot, registers, at })
    }

    /// A body in which `beginSlice` sets the deadline, and large copies bring it nearer.
    fn keep_deadline(&self, wasm: &[u8], body: &FunctionBody) -> Option<Vec<u8>> {
        let (mut changed, mut copied) = (Vec::new(), body.range().start);
        let (mut ops, mut is_short) = (body.get_operators_reader().ok()?, false);
        let length = self.deadline.checked_add(1)?;
        while !ops.eof() {
            let (op, at) = ops.read_with_offset().ok()?;
            match op {
                Op::MemoryCopy { .. } | Op::MemoryFill { .. } if !is_short => {
                    changed.extend_from_slice(&wasm[copied..at]);
                    let mut code = InstructionSink::new(&mut changed);
                    code.global_set(length).global_get(self.deadline);
                    code.global_get(length)
                        .i32_const(BYTES_PER_STEP)
                        .i32_div_u()
                        .i64_extend_i32_u();
                    code.i64_sub().global_set(self.deadline).global_get(length);
                    copied = at;
                }
                Op::I64Const { value: BEGIN_MARK }
                    if wasm[ops.original_position()..].starts_with(DROPS) =>
                {
                    changed.extend_from_slice(&wasm[copied..at]);
                    let mut code = InstructionSink::new(&mut changed);
                    code.global_get(self.steps).i64_add().global_set(self.deadline);
                    DROPS.iter().try_for_each(|_| ops.read().ok().map(drop))?;
                    copied = ops.original_position();
                }
                _ => {}
            }
            is_short = matches!(op, Op::I32Const { value: 0..FREE_BYTES });
        }
        changed.extend_from_slice(wasm.get(copied..body.range().end)?);
        Some(changed)
    }

    /// Calls `preempt` as if from the function in `$slot`, and has Go's main loop enter that again.
    ///
    /// A tail call could enter it too, but then the transform would take every function with a loop
    /// for one that may lead anywhere, and count the frames of all its callers.
    fn interrupt_function(&self, preempt: u32) -> Function {
        let (pc, slot, context) = (0, 1, 2);
        let mut function = Function::new([(1, wasm_encoder::ValType::I64)]);
        let mut code = function.instructions();
        code.global_get(SP_GLOBAL).i32_const(8).i32_sub().global_set(SP_GLOBAL);
        code.global_get(SP_GLOBAL).local_get(slot).i64_extend_i32_u().i64_const(16).i64_shl();
        code.local_get(pc).i64_extend_i32_u().i64_or().i64_store(at(0));
        // A closure that is interrupted at its start has yet to read this. It is never descheduled there.
        code.global_get(CONTEXT_GLOBAL).local_set(context);
        code.i32_const(0).call(preempt).if_(BlockType::Empty).i32_const(1).return_().end();
        code.local_get(context).global_set(CONTEXT_GLOBAL);
        code.i32_const(1).end();
        function
    }
}

impl Checks<'_> {
    /// Leaves whether the slice is over.
    pub fn is_due(&self, code: &mut InstructionSink) {
        code.global_get(self.slices.steps).global_get(self.slices.deadline).i64_ge_s();
    }

    /// Leaves whether this is an ordinary goroutine, with room above its first field: its stack's bottom.
    pub fn is_interruptible(&self, code: &mut InstructionSink) {
        code.global_get(SP_GLOBAL).i32_const(ROOM_BYTES).i32_sub();
        code.global_get(GOROUTINE_GLOBAL).i32_wrap_i64().i32_load(at(0)).i32_gt_u();
        code.global_get(GOROUTINE_GLOBAL).i64_const(self.slices.scheduler).i64_ne().i32_and();
    }

    /// Saves the registers, and interrupts the function at `$pc`.
    pub fn interrupt(&self, code: &mut InstructionSink) {
        for (local, ty, place) in self.places() {
            Self::base(code).local_get(local);
            match ty {
                ValType::F32 => code.f32_store(place),
                ValType::F64 => code.f64_store(place),
                _ => code.i64_store(place),
            };
        }
        code.local_get(PC).i32_const(self.slot).return_call(self.slices.interrupt);
    }

    /// Reads the registers back. After an ordinary call this reads rubbish, but none is live there.
    pub fn restore(&self, code: &mut InstructionSink) {
        for (local, ty, place) in self.places() {
            Self::base(code);
            match ty {
                ValType::F32 => code.f32_load(place),
                ValType::F64 => code.f64_load(place),
                _ => code.i64_load(place),
            };
            code.local_set(local);
        }
    }

    /// Leaves the address of the first register, under the return address.
    fn base<'a, 'b>(code: &'a mut InstructionSink<'b>) -> &'a mut InstructionSink<'b> {
        code.global_get(SP_GLOBAL).i32_const(SAVED_BYTES).i32_sub()
    }

    /// Only loops have live registers.
    fn places(&self) -> impl Iterator<Item = (u32, ValType, MemArg)> {
        let live = if self.at[1..].contains(&true) { self.registers } else { &[] };
        let places = (0..MAX_REGISTERS).rev().map(|index| at(8 * index));
        (SP_LOCAL + 1..).zip(live).zip(places).map(|((local, ty), place)| (local, *ty, place))
    }
}
